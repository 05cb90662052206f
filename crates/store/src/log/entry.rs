//! The entries of the log, byte by byte.
//!
//! An entry is a whole number of 16-byte units. Its first four bytes, little-endian, are a tag (4 bits), its number
//! of units (20 bits), and a parity byte that makes all its bytes XOR to zero. Parity is checked on every read, so a
//! bit that flips while the node runs stops it instead of changing a verdict.
//!
//! | Tag | Entry | Content |
//! |---|---|---|
//! | 0 | Start | The version and the segment's header. It is first, and alone in its group. |
//! | 1 | Commit | A CRC-32 of its group, which goes on from the last commit's, and `kestrel\n`; or `kestrel+` in the middle of a bundle. |
//! | 2 | Caught up | Whether the node has had all that a peer had, since it was empty or damaged. |
//! | 3 | Address | 32 bytes. |
//! | 4 | Checkpoint | The checkpoint. If all its heads are held, it has none, and their numbers follow as ascending differences. One with the number 0 has the heads of a roll-up, which comes last. |
//! | 5 to 8 | Open, mint, send, receive | A record of 64 bytes: account, sequence number, previous block, payee or source, and minute (4 bytes each), amount (8), hash (32). |
//! | 9 | Proof | After a record: the block's signatures, or the number of an aggregate. |
//! | 10 | Whole block | After a record that cannot rebuild its block: an `open`, a `close`, a block with a purpose, an order tag or a due date, or one that names a block that was not held. |
//! | 11 | Aggregate | The heads and the sum of their BLS signatures. It is in the segment of the blocks that it proves. |
//! | 12 | Close | A record as above, with the heir in the place of a payee. |

use kestrel_lattice::{Acct, Amount, Hash, LocalBody, Record, Ref};
use serde::{Deserialize, Serialize};

use crate::checksum::parity;

pub const UNIT: usize = 16;
/// The bytes of a block's record.
pub const RECORD: usize = 64;
const HEADER: usize = 4;
const NONE: u32 = u32::MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Tag {
    /// The format's version and the segment's header. Always first.
    Start,
    /// The CRC of all that is before it. Nothing after the last good one is believed.
    Commit,
    /// Whether the node has caught up with a peer since it was empty or damaged.
    CaughtUp,
    Address,
    Checkpoint,
    Open,
    Mint,
    Send,
    Receive,
    /// These two follow a block's record, when it has them.
    StoredProof,
    Whole,
    /// Comes before the blocks that it proves.
    Aggregate,
    Close,
}

impl Tag {
    const ALL: [Self; 13] = {
        use Tag::*;
        [Start, Commit, CaughtUp, Address, Checkpoint, Open, Mint, Send, Receive, StoredProof, Whole, Aggregate, Close]
    };
}

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub tag: Tag,
    pub bytes: &'a [u8],
}

impl<'a> Entry<'a> {
    /// The entry at the start of `bytes`, if there is room for what its header says.
    #[inline]
    pub fn at(bytes: &'a [u8]) -> Option<Self> {
        let header = u32::from_le_bytes(*bytes.first_chunk()?);
        let tag = *Tag::ALL.get(header as usize & 0xf)?;
        let units = header as usize >> 4 & 0xf_ffff;
        Some(Self { tag, bytes: bytes.get(..units * UNIT).filter(|_| units > 0)? })
    }

    #[inline]
    pub fn is_intact(&self) -> bool {
        parity(self.bytes) == 0
    }

    pub fn value<T: Deserialize<'a>>(&self) -> Option<T> {
        postcard::from_bytes(&self.bytes[HEADER..]).ok()
    }

    /// The first `N` bytes after the header.
    pub fn array<const N: usize>(&self) -> Option<[u8; N]> {
        self.bytes[HEADER..].first_chunk().copied()
    }

    #[inline]
    pub fn record(&self) -> Option<Record> {
        let bytes: &[u8; RECORD] = self.bytes.try_into().ok()?;
        let word = |at: usize| u32::from_le_bytes(std::array::from_fn(|i| bytes[at + i]));
        let held = |at: usize| Some(Ref(word(at))).filter(|held| held.0 != NONE);
        let cents = u64::from_le_bytes(std::array::from_fn(|i| bytes[24 + i]));
        let body = match self.tag {
            Tag::Open => LocalBody::Open,
            Tag::Mint => LocalBody::Mint { amount: Amount::try_from(cents).ok()? },
            Tag::Send => {
                LocalBody::Send { to: Acct(word(16)), amount: Amount::try_from(cents).ok()?, minute: word(20) }
            }
            Tag::Receive => LocalBody::Receive { source: held(16), offered: cents },
            Tag::Close => LocalBody::Close { heir: Acct(word(16)) },
            _ => return None,
        };
        Some(Record { hash: Hash(*bytes.last_chunk()?), account: Acct(word(4)), seq: word(8), prev: held(12), body })
    }
}

pub fn write_record(out: &mut Vec<u8>, record: &Record) {
    let number = |held: Option<Ref>| held.map_or(NONE, |held| held.0);
    let (tag, other, minute, cents) = match record.body {
        LocalBody::Open => (Tag::Open, 0, 0, 0),
        LocalBody::Mint { amount } => (Tag::Mint, 0, 0, amount.cents()),
        LocalBody::Send { to, amount, minute } => (Tag::Send, to.0, minute, amount.cents()),
        LocalBody::Receive { source, offered } => (Tag::Receive, number(source), 0, offered),
        LocalBody::Close { heir } => (Tag::Close, heir.0, 0, 0),
    };
    let words = [record.account.0, record.seq, number(record.prev), other, minute].map(u32::to_le_bytes);
    write(out, tag, &[words.as_flattened(), &cents.to_le_bytes(), &record.hash.0]);
}

pub fn write_value(out: &mut Vec<u8>, tag: Tag, value: &impl Serialize) {
    write(out, tag, &[&postcard::to_stdvec(value).expect("plain data always serialises")]);
}

#[inline]
pub fn write(out: &mut Vec<u8>, tag: Tag, parts: &[&[u8]]) {
    let start = out.len();
    let units = (HEADER + parts.iter().map(|part| part.len()).sum::<usize>()).div_ceil(UNIT);
    assert!(units < 1 << 20, "an entry is under 16 MiB");
    out.extend((tag as u32 | (units as u32) << 4).to_le_bytes());
    parts.iter().for_each(|part| out.extend_from_slice(part));
    out.resize(start + units * UNIT, 0);
    out[start + HEADER - 1] = parity(&out[start..]);
}

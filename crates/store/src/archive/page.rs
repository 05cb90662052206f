//! Sixteen consecutive blocks in an archive file.
//!
//! | Part | Bytes |
//! |---|---|
//! | descriptors | one for each block: its kind, whether it has a hash and attachments, and the length of its row |
//! | base minute | four |
//! | rows | each block's fields as variable-length integers, and then one parity byte for all so far |
//! | hashes | for each block that has one, 32 and a parity byte |
//! | attachments | for each block that has some, a length of two bytes, the whole block and the proof, and a parity byte |
//!
//! A row has how far back the previous block is, the sequence number, and then:
//!
//! | Kind | Fields |
//! |---|---|
//! | open | account |
//! | close | account, heir |
//! | mint | account, amount |
//! | send | account, payee, amount, minute less the base minute (zigzag) |
//! | receive of a held send to its account | twice how far back that is, plus 1. The account and amount are the send's. |
//! | any other receive | twice how far back its source is, or 0; account; amount |

use kestrel_lattice::{Acct, Amount, Block, Fields, Hash, LocalBody, Ref, StoredProof};

use super::{checked, push_parity};
use crate::format::CORRUPTED;

/// How many blocks a page has. The last page of a file may have fewer.
pub const BLOCKS: u32 = 16;
const ROWS_START: usize = BLOCKS as usize + size_of::<u32>();
const HASH: usize = size_of::<Hash>() + 1;

// The bits of a descriptor. The highest two are the kind.
const LENGTH: u8 = 0b1111;
const HAS_HASH: u8 = 1 << 4;
const HAS_ATTACHMENTS: u8 = 1 << 5;
const KIND_SHIFT: u8 = 6;
/// A row is padded to the next of these lengths. Only a place that holds no block has the first.
const LENGTHS: [u8; 16] = [0, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 17, 35];

/// A `close` has this kind too. Only an `open` has sequence number 0.
const OPEN: u8 = 0;
const MINT: u8 = 1;
const SEND: u8 = 2;
const RECEIVE: u8 = 3;

/// What a block has besides its record.
pub type Attachments = (Option<Block>, Option<StoredProof>);

/// What is kept of one block.
pub struct Row {
    pub fields: Fields,
    pub hash: Option<Hash>,
    pub attachments: Attachments,
    /// It is a receive whose account and amount are those of its source, so they are left out.
    pub is_claim: bool,
}

/// What a row says.
pub enum Decoded {
    Fields(Fields),
    /// The rest is in the send.
    Claim {
        seq: u32,
        prev: Option<Ref>,
        send: Ref,
    },
}

/// Encodes the page whose first block is `first`.
pub fn encode(first: Ref, rows: &[Row]) -> Vec<u8> {
    let minute = |row: &Row| if let LocalBody::Send { minute, .. } = row.fields.body { Some(minute) } else { None };
    let base = rows.iter().find_map(minute).unwrap_or(0);
    let mut out = [&[0; BLOCKS as usize][..], &base.to_le_bytes()].concat();
    for (index, row) in rows.iter().enumerate() {
        let start = out.len();
        let kind = encode_row(&mut out, Ref(first.0 + index as u32), row, base);
        let length = LENGTHS.partition_point(|length| usize::from(*length) < out.len() - start);
        out.resize(start + usize::from(LENGTHS[length]), 0);
        let hash = if row.hash.is_some() { HAS_HASH } else { 0 };
        let attachments = if row.attachments == (None, None) { 0 } else { HAS_ATTACHMENTS };
        out[index] = kind << KIND_SHIFT | hash | attachments | length as u8;
    }
    push_parity(&mut out, 0);
    for hash in rows.iter().filter_map(|row| row.hash) {
        let start = out.len();
        out.extend(hash.0);
        push_parity(&mut out, start);
    }
    for row in rows.iter().filter(|row| row.attachments != (None, None)) {
        let (start, bytes) = (out.len(), postcard::to_stdvec(&row.attachments).expect("plain data always serialises"));
        out.extend(u16::try_from(bytes.len()).expect("a block is under a kilobyte").to_le_bytes());
        out.extend(bytes);
        push_parity(&mut out, start);
    }
    out
}

fn encode_row(out: &mut Vec<u8>, at: Ref, row: &Row, base: u32) -> u8 {
    let Fields { account, seq, prev, body } = row.fields;
    let back = |earlier: Option<Ref>| earlier.map_or(0, |earlier| u64::from(at.0 - earlier.0));
    let account = u64::from(account.0);
    let (kind, rest): (u8, &[u64]) = match body {
        LocalBody::Open => (OPEN, &[account]),
        LocalBody::Close { heir } => (OPEN, &[account, heir.0.into()]),
        LocalBody::Mint { amount } => (MINT, &[account, amount.cents()]),
        LocalBody::Send { to, amount, minute } => {
            let later = minute.wrapping_sub(base) as i32;
            (SEND, &[account, to.0.into(), amount.cents(), u64::from((later << 1 ^ later >> 31) as u32)])
        }
        LocalBody::Receive { source, .. } if row.is_claim => (RECEIVE, &[back(source) << 1 | 1]),
        LocalBody::Receive { source, offered } => (RECEIVE, &[back(source) << 1, account, offered]),
    };
    for mut number in [back(prev), seq.into()].into_iter().chain(rest.iter().copied()) {
        while number >= 0x80 {
            out.push(number as u8 | 0x80);
            number >>= 7;
        }
        out.push(number as u8);
    }
    kind
}

/// One block in a page whose rows have passed their parity check.
pub struct Reader<'a> {
    at: Ref,
    descriptors: &'a [u8; BLOCKS as usize],
    base: u32,
    /// What is unread of its row.
    row: &'a [u8],
    /// The hashes, and all that follows them.
    after_rows: &'a [u8],
    index: usize,
}

impl<'a> Reader<'a> {
    /// `page` starts with the page in which block `at` has this index.
    #[inline]
    pub fn new(page: &'a [u8], index: u32, at: Ref) -> Self {
        let (descriptors, index) = (page.first_chunk::<{ BLOCKS as usize }>().expect(CORRUPTED), index as usize);
        let (mut start, mut end) = (ROWS_START, ROWS_START);
        for (other, descriptor) in descriptors.iter().enumerate() {
            let length = usize::from(LENGTHS[usize::from(descriptor & LENGTH)]);
            start += if other < index { length } else { 0 };
            end += length;
        }
        let rows = checked(page, end + 1);
        let base = u32::from_le_bytes(std::array::from_fn(|byte| rows[BLOCKS as usize + byte]));
        Self { at, descriptors, base, row: &rows[start..], after_rows: &page[end + 1..], index }
    }

    /// The block before it, which is all that a walk along a chain needs.
    #[inline]
    pub fn prev(&mut self) -> Option<Ref> {
        let back = self.number();
        self.earlier(back)
    }

    #[inline]
    pub fn decode(mut self) -> Decoded {
        let (prev, seq, third) = (self.prev(), self.number() as u32, self.number());
        let amount = |cents| Amount::try_from(cents).expect(CORRUPTED);
        let (account, body) = match self.descriptors[self.index] >> KIND_SHIFT {
            OPEN if seq == 0 => (third, LocalBody::Open),
            OPEN => (third, LocalBody::Close { heir: Acct(self.number() as u32) }),
            MINT => (third, LocalBody::Mint { amount: amount(self.number()) }),
            SEND => {
                let (to, amount, later) = (Acct(self.number() as u32), amount(self.number()), self.number() as u32);
                let minute = self.base.wrapping_add(later >> 1 ^ (later & 1).wrapping_neg());
                (third, LocalBody::Send { to, amount, minute })
            }
            _ if third & 1 == 1 => {
                return Decoded::Claim { seq, prev, send: self.earlier(third >> 1).expect(CORRUPTED) };
            }
            _ => (self.number(), LocalBody::Receive { source: self.earlier(third >> 1), offered: self.number() }),
        };
        Decoded::Fields(Fields { account: Acct(account as u32), seq, prev, body })
    }

    /// Its hash, if that was kept.
    #[inline]
    pub fn hash(&self) -> Option<Hash> {
        let bytes = checked(&self.after_rows[HASH * self.rank(HAS_HASH)?..], HASH);
        Some(Hash(*bytes.first_chunk().expect(CORRUPTED)))
    }

    pub fn attachments(&self) -> Attachments {
        let Some(rank) = self.rank(HAS_ATTACHMENTS) else { return (None, None) };
        let mut rest = &self.after_rows[HASH * count(self.descriptors, HAS_HASH)..];
        let mut next = || {
            let len = usize::from(u16::from_le_bytes(*rest.first_chunk().expect(CORRUPTED))) + 3;
            let bytes = &checked(rest, len)[2..];
            rest = &rest[len..];
            bytes
        };
        (0..rank).for_each(|_| _ = next());
        postcard::from_bytes(next()).expect(CORRUPTED)
    }

    /// If this block has that flag, how many before it have.
    #[inline]
    fn rank(&self, flag: u8) -> Option<usize> {
        (self.descriptors[self.index] & flag != 0).then(|| count(&self.descriptors[..self.index], flag))
    }

    #[inline]
    fn earlier(&self, back: u64) -> Option<Ref> {
        (back > 0).then(|| Ref(self.at.0 - back as u32))
    }

    #[inline]
    fn number(&mut self) -> u64 {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = *self.row.split_off_first().expect(CORRUPTED);
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number;
            }
            shift += 7;
        }
    }
}

#[inline]
fn count(descriptors: &[u8], flag: u8) -> usize {
    descriptors.iter().filter(|descriptor| *descriptor & flag != 0).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_and_smallest_values_read_back() {
        let (first, amount) = (Ref(u32::MAX - BLOCKS), Amount::try_from(Amount::MOST).unwrap());
        let (far, last) = (Some(Ref(0)), Acct(u32::MAX));
        let sends = [0, 1 << 31, u32::MAX].map(|minute| LocalBody::Send { to: last, amount, minute });
        let receives = [far, None].map(|source| LocalBody::Receive { source, offered: Amount::MOST });
        let bodies =
            sends.into_iter().chain(receives).chain([LocalBody::Close { heir: last }, LocalBody::Mint { amount }]);
        let rows = bodies.flat_map(|body| {
            let large = Fields { account: last, seq: u32::MAX, prev: far, body };
            let body = if let LocalBody::Close { .. } = body { LocalBody::Open } else { body };
            let small = Fields { account: Acct(0), seq: 0, prev: None, body };
            [
                Row { fields: large, hash: Some(Hash::MAX), attachments: (None, None), is_claim: false },
                Row { fields: small, hash: None, attachments: (None, Some(StoredProof::default())), is_claim: false },
            ]
        });
        let rows: Vec<Row> = rows.collect();
        let page = encode(first, &rows);
        for (index, row) in (0..).zip(&rows) {
            let reader = Reader::new(&page, index, Ref(first.0 + index));
            assert_eq!((reader.hash(), &reader.attachments()), (row.hash, &row.attachments));
            assert!(matches!(reader.decode(), Decoded::Fields(fields) if fields == row.fields));
        }
    }
}

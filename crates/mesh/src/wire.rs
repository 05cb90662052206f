//! What crosses a link.
//!
//! A link is reliable and ordered, and carries [`Frame`]s. Inside those run three byte streams, each a sequence of [`Item`]s.
//! So an item can be larger than the link's credit, and a large one holds up only its own stream.
//!
//! **Invariant.** A [`Reader`] keeps no more than one frame and one item of the size that its stream allows.

use serde::{Deserialize, Serialize};

pub use crate::search::{Key, Search};
use crate::{Ask, Distances, Heartbeat, MOST_CREDENTIAL_BYTES, Renewal};

/// The most bytes of the streams that a link may have sent and not had credited.
pub const CREDIT: usize = 8 << 10;

/// The most bytes in a small body, and in a large one. That has room for 256 KB of evidence and a report.
pub(crate) const SMALL_BYTES: usize = 16 << 10;
pub(crate) const LARGE_BYTES: usize = 288 << 10;

/// Names an ask on one link. The end that sends the ask chooses it, and never uses it again.
pub type Label = u64;

/// All that a device has for one neighbour at one moment.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// I have read so many more bytes of your streams.
    pub credit: u32,
    /// How far I am from each kind of node, by my other links.
    pub distances: Option<Distances>,
    /// The ledger is in reach.
    pub heartbeat: Option<Heartbeat>,
    /// The next bytes of each [`Stream`].
    pub chunks: [Vec<u8>; 3],
}

/// The streams of a link. They take turns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    /// What a person is waiting for.
    Urgent,
    /// What every phone asks after a start, and so what comes in crowds.
    Routine,
    /// What is large.
    Bulk,
}

/// One message of a stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    /// Answer this, or pass it on. Keep it until one of us closes the label.
    Ask {
        /// Its name from now on.
        label: Label,
        /// How many links it has crossed before this one, by the sender's word.
        links: u8,
        /// The seconds since its asker last renewed it, by the same word. Relays in a loop would otherwise keep it for ever.
        idle_seconds: u16,
        /// The ask.
        ask: Ask,
        /// How far it may spread from the receiver, if at all.
        search: Option<Search>,
    },
    /// My ask is in a later round, or has more radius.
    Widen(Label, Search),
    /// An answer to your ask.
    Answer {
        /// The ask.
        label: Label,
        /// Whether it closes the label.
        is_last: bool,
        /// See [`crate::Answer`].
        is_held: bool,
        /// See [`crate::Answer`].
        follows: u8,
        /// None stands for the last that this stream has carried.
        signer: Option<Vec<u8>>,
        /// See [`crate::Answer`].
        body: Vec<u8>,
    },
    /// Pass this on along the watches that its signer has answered.
    Renewal(Renewal),
    /// I no longer want my ask answered by you.
    Cancel(Label),
    /// I do not have your ask, or no longer.
    Closed(Label),
}

/// What no honest neighbour does. The host should end the link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Offence {
    /// It does not decode, or contradicts what the link has carried.
    #[error("a malformed message")]
    Malformed,
    /// It is over its limit.
    #[error("a message that is too large")]
    TooLarge,
    /// The link's share of the table is used up.
    #[error("more open asks than a link may have")]
    TooManyAsks,
    /// Each may make a device look at its whole table.
    #[error("distances that change faster than a device announces them")]
    TooManyDistances,
}

/// Puts one stream's items together again.
#[derive(Default)]
pub struct Reader {
    bytes: Vec<u8>,
}

impl Frame {
    /// The bytes that it takes of the link's credit.
    pub fn stream_bytes(&self) -> usize {
        self.chunks.iter().map(Vec::len).sum()
    }
}

impl Stream {
    /// In the order of [`Frame::chunks`].
    pub const ALL: [Self; 3] = [Self::Urgent, Self::Routine, Self::Bulk];

    pub(crate) const fn most_body_bytes(self) -> usize {
        match self {
            Self::Urgent => SMALL_BYTES,
            Self::Routine | Self::Bulk => LARGE_BYTES,
        }
    }

    pub(crate) const fn most_item_bytes(self) -> usize {
        self.most_body_bytes() + MOST_CREDENTIAL_BYTES + 256
    }
}

impl Item {
    /// Its bytes in a stream, which begin with their number.
    pub fn to_bytes(&self) -> Vec<u8> {
        let bytes = encode(self);
        [encode(&bytes.len()), bytes].concat()
    }
}

impl Reader {
    /// The items that this chunk completes.
    pub fn read(&mut self, stream: Stream, chunk: &[u8]) -> Result<Vec<Item>, Offence> {
        if chunk.is_empty() {
            return Ok(Vec::new());
        }
        self.bytes.extend_from_slice(chunk);
        let (mut items, mut unread) = (Vec::new(), &self.bytes[..]);
        loop {
            let (length, rest) = match postcard::take_from_bytes::<usize>(unread) {
                Ok(found) => found,
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(_) => return Err(Offence::Malformed),
            };
            if length > stream.most_item_bytes() {
                return Err(Offence::TooLarge);
            }
            let Some((item, rest)) = rest.split_at_checked(length) else { break };
            items.push(postcard::from_bytes(item).map_err(|_| Offence::Malformed)?);
            unread = rest;
        }
        if !items.is_empty() {
            self.bytes = unread.to_vec();
        }
        Ok(items)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always serialises")
}

//! The frames that the two ends exchange, and how a large one is split into messages.

use serde::{Deserialize, Serialize};

use super::account_list::ListReply;
use super::cut::{Cut, Sketches};
use super::heights::Changed;
use super::iblt::Cell;
use super::{Asker, Error, Key};

/// Small enough that a session sees progress on the slowest link.
const MOST_MESSAGE: usize = 16_000;
/// Room to list a million accounts. Only enrolment makes a frame grow: no number of blocks or rivals does.
const MOST_FRAME: usize = 8 << 20;
/// Several times what the longest honest reconciliation needs.
const MOST_FRAMES: u32 = 256;

/// An `Address::prefix` as bytes, since a random number only grows as a varint.
pub(super) type Prefix = [u8; 8];
/// Its first bytes. Of a thousand forks among 400,000 accounts, one is taken for another account's in one merge of 2,700.
pub(super) type Start = [u8; 5];

/// In the order in which they are used. Each is described where its type is, or in `docs/protocol.md`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Frame {
    Open {
        key: Key,
        asker: Asker,
        digest: u64,
        hello: Hello,
        sketches: Sketches,
    },
    /// With the digest, if the numbers of blocks are equal.
    Hello(Hello, Option<u64>),
    Sketches(Sketches),
    Cut(Cut),
    List(Vec<Prefix>),
    ListReply(ListReply),
    Changed(Changed),
    Cells(Vec<Cell>),
    Answer(Vec<u8>),
    Reply(Vec<u8>),
    /// With the number of its step, from 1.
    Ranges(u32, Vec<u8>),
    /// With the number of `Ranges` sent before it.
    Confirm(u32, Confirm),
}

/// How much an end holds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Hello {
    pub blocks: u32,
    pub slots: u32,
    pub checkpoint: u64,
}

/// What an end believes that both hold.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Confirm {
    pub blocks: u32,
    pub digest: u64,
    /// Where the sender has a block that is not shared, at a sequence number that both hold: the account, and the lowest
    /// such number. To take another account for it makes a bundle a little longer, and that account's payments wait.
    pub forked: Vec<(Start, u32)>,
}

/// Up to 16 KB of a frame. Whoever carries these keeps them in order, and apart from another reconciliation's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    ends_frame: bool,
    bytes: Vec<u8>,
}

impl Frame {
    pub fn split(&self) -> Vec<Message> {
        let bytes = postcard::to_stdvec(self).expect("plain data always serialises");
        let last = (bytes.len() - 1) / MOST_MESSAGE;
        let message = |(index, part): (usize, &[u8])| Message { ends_frame: index == last, bytes: part.to_vec() };
        bytes.chunks(MOST_MESSAGE).enumerate().map(message).collect()
    }
}

/// Joins messages into frames, and bounds how much a peer can send.
#[derive(Default)]
pub(super) struct Reassembly {
    frames: u32,
    partial: Vec<u8>,
}

impl Reassembly {
    /// Returns a frame once its last message has come.
    pub fn push(&mut self, Message { ends_frame, bytes }: Message) -> Result<Option<Frame>, Error> {
        if bytes.len() > MOST_MESSAGE || (bytes.len() < MOST_MESSAGE && !ends_frame) {
            return Err(Error::Malformed);
        }
        if self.partial.len() + bytes.len() > MOST_FRAME || self.frames == MOST_FRAMES {
            return Err(Error::TooLong);
        }
        self.partial.extend(bytes);
        if !ends_frame {
            return Ok(None);
        }
        self.frames += 1;
        match postcard::take_from_bytes(&std::mem::take(&mut self.partial)) {
            Ok((frame, [])) => Ok(Some(frame)),
            _ => Err(Error::Malformed),
        }
    }
}

//! What the two ends say to each other, and how it is split into messages.

use serde::{Deserialize, Serialize};

use super::cut::{Cut, Ladder};
use super::heights::Changed;
use super::rateless::Cell;
use super::roster::Strangers;
use super::{Asker, Error, Key};

/// Small enough for urgent traffic to pass between messages.
const MOST_MESSAGE: usize = 16_000;
/// Room for the roster of a million accounts.
const MOST_NOTE: usize = 8 << 20;
/// Several times what the longest honest round needs.
const MOST_NOTES: u32 = 256;

/// An `Address::prefix` as bytes, since a random number only grows as a varint.
pub(super) type Prefix = [u8; 8];

/// One end's turn to speak, in the order of a round.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Note {
    Open {
        key: Key,
        asker: Asker,
        digest: u64,
        hello: Hello,
        ladder: Ladder,
    },
    /// With the digest, if the numbers of blocks are equal.
    Hello(Hello, Option<u64>),
    Ladder(Ladder),
    Cut(Cut),
    Roster(Vec<Prefix>),
    Strangers(Strangers),
    Changed(Changed),
    Cells(Vec<Cell>),
    Answer(Vec<u8>),
    Reply(Vec<u8>),
    Rows(Vec<u8>),
    Confirm(Confirm),
}

/// The size of a view.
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
    /// Where the sender has a branch that no row has shown.
    pub forked: Vec<Prefix>,
}

/// Part of a round, at most about 16 KB. It does not say which round: that is the carrier's business.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Each end numbers its messages from 0.
    number: u32,
    ends_note: bool,
    bytes: Vec<u8>,
}

impl Message {
    /// Whether this is a leader's first message, to which the answer is [`super::Round::follow`].
    pub fn opens(&self) -> bool {
        // Postcard writes an enum's variant first.
        self.number == 0 && self.bytes.first() == Some(&0)
    }
}

/// Turns notes into messages and back.
#[derive(Default)]
pub(super) struct Post {
    sent: u32,
    received: u32,
    notes: u32,
    partial: Vec<u8>,
}

impl Post {
    pub fn send(&mut self, note: &Note) -> Vec<Message> {
        let bytes = postcard::to_stdvec(note).expect("a note has no part that cannot be written");
        let parts = bytes.chunks(MOST_MESSAGE);
        let first = self.sent;
        self.sent += parts.len() as u32;
        let message =
            |(number, part): (u32, &[u8])| Message { number, ends_note: number + 1 == self.sent, bytes: part.to_vec() };
        (first..).zip(parts).map(message).collect()
    }

    /// Returns a note once its last message has come.
    pub fn receive(&mut self, message: Message) -> Result<Option<Note>, Error> {
        if message.number != self.received {
            return Err(Error::OutOfTurn);
        }
        if message.bytes.len() > MOST_MESSAGE || (message.bytes.len() < MOST_MESSAGE && !message.ends_note) {
            return Err(Error::Malformed);
        }
        if self.partial.len() + message.bytes.len() > MOST_NOTE || self.notes == MOST_NOTES {
            return Err(Error::TooLong);
        }
        self.received += 1;
        self.partial.extend(message.bytes);
        if !message.ends_note {
            return Ok(None);
        }
        self.notes += 1;
        match postcard::take_from_bytes(&std::mem::take(&mut self.partial)) {
            Ok((note, [])) => Ok(Some(note)),
            _ => Err(Error::Malformed),
        }
    }
}

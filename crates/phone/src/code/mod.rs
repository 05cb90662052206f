//! What one phone shows to another's camera when there is no radio.
//!
//! A code holds a few of a link's own messages, and the credential that a link's handshake would have. Unlike a link it can be
//! shown again, and to anybody. So its type allows only messages that stay true, or that name a challenge.

mod frames;

use kestrel_device::NoteMessage;
use kestrel_lattice::{Address, Network, PublicKey};
use kestrel_wallet::{Credential, HeadReply, Identity, Keep, Receipt};
use serde::{Deserialize, Serialize};

use self::frames::Assembled;
use crate::VERSIONS;

/// Why a code cannot be shown or taken. Nothing was paid or lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadCode {
    /// It is some other QR code.
    #[error("that is not a Kestrel payment or receipt")]
    NotACode,
    /// A checksum fails, or it does not parse.
    #[error("that code is damaged: have it shown again")]
    Damaged,
    /// It would take over a minute to show.
    #[error("that is too much for a QR code: the two phones need a radio link")]
    TooLarge,
    /// Its author speaks another version of the protocol.
    #[error("that code is from another version of Kestrel: one of the phones needs an update")]
    OtherVersion,
    /// No key that is enrolled here has signed it.
    #[error("that code is not from a phone of this network")]
    OtherNetwork,
    /// It is a payment to somebody else, answers somebody else's code, or is the owner's own.
    #[error("that code is meant for another phone")]
    NotForThisPhone,
    /// The device could not hold the payment, or its proof is false.
    #[error("this phone could not check and keep that payment, so do not count it as paid")]
    NotKept,
    /// The device does not hold all of the payment that is to be shown.
    #[error("this phone cannot show that payment as a code")]
    Unavailable,
}

/// What a code says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// A payment and its proof of funds.
    Payment {
        /// Its payee.
        to: Address,
        /// The payer's latest blocks, for a full node that may lack them.
        chain: Option<Keep>,
        /// The request for a receipt.
        keep: Keep,
        /// Its note, if it has one.
        note: Option<NoteMessage>,
    },
    /// The payee's answer.
    Receipt {
        /// For the payment.
        receipt: Receipt,
        /// For its note.
        note: Option<NoteMessage>,
        /// The payee's own, if she has yet to catch up.
        question: Option<Question>,
    },
    /// A question by itself.
    HeadRequest(Question),
    /// The answer to that.
    HeadReply {
        /// The question's.
        challenge: u64,
        /// The answer.
        reply: HeadReply,
        /// The author's own, if she too has yet to catch up.
        question: Option<Question>,
    },
}

/// After a start: what do you hold of my chain?
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// New at each start.
    pub challenge: u64,
    /// The length of the chain that the author holds.
    pub height: u32,
}

/// How far the reading of a code has got.
#[derive(Debug, PartialEq, Eq)]
pub enum Reading {
    /// More frames are needed.
    Partly {
        /// How many of its fragments are known.
        read: usize,
        /// How many it has.
        of: usize,
    },
    /// What it says, and the enrolled key that has signed that.
    Whole(PublicKey, Box<Content>),
}

impl Content {
    /// Signs it, and gives the texts of the QR codes to show in turn.
    pub fn frames(&self, network: &Network, author: &Identity) -> Result<Vec<String>, BadCode> {
        let content = postcard::to_stdvec(self).expect("plain data always serialises");
        let credential = author.credential(network, &subject(&content));
        let head = postcard::to_stdvec(&(VERSIONS.newest, credential)).expect("plain data always serialises");
        frames::split(&[head, content].concat())
    }

    /// Reads the frames that a camera has seen so far. The last one says which code is meant.
    pub fn read(network: &Network, frames: &[String]) -> Result<Reading, BadCode> {
        let bytes = match frames::assemble(frames)? {
            Assembled::Partly { read, of } => return Ok(Reading::Partly { read, of }),
            Assembled::Whole(bytes) => bytes,
        };
        let (version, rest) = postcard::take_from_bytes::<u16>(&bytes).map_err(|_| BadCode::Damaged)?;
        if !(VERSIONS.oldest..=VERSIONS.newest).contains(&version) {
            return Err(BadCode::OtherVersion);
        }
        let (credential, content) = postcard::take_from_bytes::<Credential>(rest).map_err(|_| BadCode::Damaged)?;
        match credential.check(network, &subject(content)) {
            Some(author) if author != *network.ledger() => {
                Ok(Reading::Whole(author, postcard::from_bytes(content).map_err(|_| BadCode::Damaged)?))
            }
            _ => Err(BadCode::OtherNetwork),
        }
    }
}

/// What the credential vouches for. It is longer than a link's key, so neither can pass for the other.
fn subject(content: &[u8]) -> Vec<u8> {
    [b"code".as_slice(), blake3::hash(content).as_bytes()].concat()
}

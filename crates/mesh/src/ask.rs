//! Questions, the signed asks that carry them, and answers.
//!
//! **Invariant.** An ask's signature covers all of it but the signature, and an answer names the question and not the ask. So a
//! relay can change neither, and a wallet that signs the same question again needs no new answer from the ledger.

use serde::{Deserialize, Serialize};

use crate::search::Key;
use crate::wire::{LARGE_BYTES, SMALL_BYTES, Stream, encode};

/// A hash.
pub type Digest = [u8; 32];

/// The most bytes in a seal, or in a signer's key and certificate.
pub const MOST_CREDENTIAL_BYTES: usize = 1 << 10;

/// The address of an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Asker(pub [u8; 32]);

/// A kind of node that can answer. Each also counts as the kinds before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// Any full node. It can supply proofs.
    Full,
    /// A full node whose word counts.
    Certified,
    /// The ledger, or a gateway that keeps up with it.
    Ledger,
}

/// What a question is for. An asker has one open question of each kind, so that none holds up another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// News of the asker's account. It stays open for later answers.
    Watch,
    /// Where the asker's chain ends. It stays open, since a later block revokes the answer.
    Head,
    /// Whether some payments are good.
    Check,
    /// Whether some payees are enrolled.
    Payee,
    /// Large evidence, in either direction.
    Page,
    /// The head of an asker who has lost her chain. It spreads over 16 links at once, even with no node in reach.
    LostChain,
    /// The blocks of a full node whose circuits bring nothing. It stays open, so that its relays know whose bundles to carry.
    Starved,
}

/// What a wallet wants to know.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Who asks.
    pub asker: Asker,
    /// What for.
    pub kind: Kind,
    /// The least node that may answer.
    pub needs: Tier,
    /// Fresh and unguessable.
    pub challenge: [u8; 16],
    /// Only the hosts read it.
    pub body: Vec<u8>,
}

/// A question that its asker has signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The question.
    pub question: Question,
    /// The asker's calendar in milliseconds. An ask replaces one of the same asker and kind with a lower serial.
    pub serial: u64,
    /// The end of the hash chain with which the asker widens it.
    pub anchor: Key,
    /// The asker's enrolment, and her signature of [`Ask::subject`]. Only the hosts read it.
    pub seal: Vec<u8>,
}

/// A node's word on a question.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// Whether it says only that the node holds the question, and will answer when it can.
    pub is_held: bool,
    /// How many full answers it adds to. Those reach the asker first. With none it is the node's whole word, and replaces them.
    pub follows: u8,
    /// The node's key and certificate. They cross a link again only when they change.
    pub signer: Vec<u8>,
    /// What it says, and its signature, which must cover the question, `is_held` and `follows`.
    pub body: Vec<u8>,
}

/// A node's signed list of the watches that have changed, from which a wallet sees that no relay has withheld an answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// As in the node's answers.
    pub signer: Vec<u8>,
    /// Only the hosts read it.
    pub body: Vec<u8>,
}

impl Tier {
    pub(crate) const ALL: [Self; 3] = [Self::Full, Self::Certified, Self::Ledger];
}

impl Kind {
    /// The most bytes in the body of such a question. Each link on its way holds it until it ends.
    pub fn most_bytes(self) -> usize {
        if self.stream() == Stream::Bulk { LARGE_BYTES } else { SMALL_BYTES }
    }

    /// The same for its answer. An asker cannot know how much news a watch will bring.
    pub fn most_answer_bytes(self) -> usize {
        self.stream().most_body_bytes()
    }

    /// The stream that carries all about such a question.
    pub fn stream(self) -> Stream {
        match self {
            Self::Check | Self::Payee | Self::LostChain => Stream::Urgent,
            Self::Watch | Self::Head => Stream::Routine,
            Self::Page | Self::Starved => Stream::Bulk,
        }
    }

    /// Whether it stays open after its first full answer.
    pub(crate) fn stands(self) -> bool {
        matches!(self, Self::Watch | Self::Head | Self::LostChain | Self::Starved)
    }
}

impl Question {
    /// What an answer must name.
    pub fn digest(&self) -> Digest {
        blake3::derive_key("kestrel 2027 mesh question", &encode(self))
    }
}

impl Ask {
    /// What the asker signs.
    pub fn subject(&self) -> Digest {
        blake3::derive_key("kestrel 2027 mesh ask", &encode(&(&self.question, self.serial, self.anchor)))
    }

    pub(crate) fn minute(&self) -> u64 {
        self.serial / 60_000
    }

    /// About its size, on a link or in memory.
    pub(crate) fn bytes(&self) -> usize {
        80 + self.question.body.len() + self.seal.len()
    }

    pub(crate) fn fits(&self) -> bool {
        self.question.body.len() <= self.question.kind.most_bytes() && self.seal.len() <= MOST_CREDENTIAL_BYTES
    }
}

impl Answer {
    pub(crate) fn digest(&self) -> Digest {
        *blake3::hash(&encode(self)).as_bytes()
    }

    pub(crate) fn fits(&self, kind: Kind) -> bool {
        self.body.len() <= kind.most_answer_bytes() && self.signer.len() <= MOST_CREDENTIAL_BYTES
    }
}

impl Renewal {
    pub(crate) fn fits(&self) -> bool {
        self.body.len() <= SMALL_BYTES && self.signer.len() <= MOST_CREDENTIAL_BYTES
    }
}

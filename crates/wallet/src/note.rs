//! What a payer says about a payment to its payee. It is no part of the send, so no bundle or ledger ever holds it.
//!
//! A payer can sign a new note for an old send. A note therefore says which request a payment is for, and never proves
//! that the payment is new.

use std::fmt;
use std::str::FromStr;

use kestrel_lattice::{Address, BlockId, Domain, Hash, Network, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

const MOST_CHARACTERS: usize = 100;

/// Text that cannot be part of a note.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadNote {
    /// It is no [`RequestName`].
    #[error("the name of a request is 16 hexadecimal digits")]
    RequestName,
    /// It is no [`Words`].
    #[error("a note is one line of at most {MOST_CHARACTERS} characters")]
    Words,
}

/// Tells one of a payee's requests from the others. Its QR code has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestName([u8; 8]);

impl RequestName {
    /// The name of the request that a client has opened under this key.
    pub fn of_key(key: &[u8]) -> Self {
        let hash = blake3::derive_key("kestrel 2027 request name", key);
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Display for RequestName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for RequestName {
    type Err = BadNote;

    fn from_str(text: &str) -> Result<Self, BadNote> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| BadNote::RequestName)
    }
}

/// One sale: a request of one payee's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sale {
    /// Who asks to be paid.
    pub payee: Address,
    /// The request's name.
    pub request: RequestName,
}

/// The payer's own words. They have no control character, so they cannot steer a terminal or pass for another line.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Words(String);

impl Words {
    /// The text, which may be empty.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Words {
    type Error = BadNote;

    fn try_from(text: String) -> Result<Self, BadNote> {
        let is_forbidden = |character: char| character.is_control() || matches!(character, '\u{2028}' | '\u{2029}');
        if text.chars().count() > MOST_CHARACTERS || text.contains(is_forbidden) {
            return Err(BadNote::Words);
        }
        Ok(Self(text))
    }
}

/// What a note says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// The payment.
    pub send: BlockId,
    /// Its payee.
    pub payee: Address,
    /// The request that it answers.
    pub request: Option<RequestName>,
    /// The payer's clock, in seconds since 1970. It is only ever shown.
    pub time: u64,
    /// The payer's words.
    pub words: Words,
}

impl Note {
    fn subject(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("plain data always serialises"))
    }
}

/// A note that any device can check, even one that knows neither the payer nor the payment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNote {
    /// What it says.
    pub note: Note,
    key: PublicKey,
    signature: Signature,
}

impl SignedNote {
    /// Signs a note as its payer.
    pub fn sign(network: &Network, payer: &SecretKey, note: Note) -> Self {
        Self { signature: payer.sign(Domain::Note, &note.subject(network)), key: payer.public(), note }
    }

    /// Whether the payer of its send signed it.
    pub fn is_authentic(&self, network: &Network) -> bool {
        self.key.address() == self.note.send.account
            && self.key.signed(Domain::Note, &self.note.subject(network), &self.signature)
    }
}

/// The payee's word that a note for this send is on the payee's disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteReceipt {
    /// The payment.
    pub send: BlockId,
    key: PublicKey,
    signature: Signature,
}

impl NoteReceipt {
    /// Signs it as the payee. It must not leave the device before it is true.
    pub fn sign(payee: &SecretKey, send: BlockId) -> Self {
        Self { send, key: payee.public(), signature: payee.sign(Domain::NoteReceipt, &send.hash) }
    }

    /// Whether this payee signed it.
    pub fn is_from(&self, payee: &Address) -> bool {
        self.key.address() == *payee && self.key.signed(Domain::NoteReceipt, &self.send.hash, &self.signature)
    }
}

//! What a notice says, and the agency's signature on it.

use std::cmp::Reverse;

use kestrel_lattice::{Domain, Hash, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};

/// The most characters in a notice's text. The whole notice is then under 2 KB.
pub const LONGEST_TEXT: usize = 400;

/// What the agency has decided, apart from the text.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The currency's code, such as `BDT`.
    pub currency: String,
    /// In cents, the limit of every owner who has never set one. With none, that is the built-in default.
    pub first_limit: Option<u64>,
    /// The name of the agency's time zone, such as `Asia/Dhaka`.
    pub time_zone: String,
    /// A payment that arrives after this day is risky.
    pub last_selling_day: Option<LastDay>,
    /// The agency does not promise to pay for money that is handed in after this day.
    pub last_cash_out_day: Option<LastDay>,
}

/// A day in the agency's time zone. It has its end too, so that a phone needs no table of time zones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastDay {
    /// Its year, month and day.
    pub date: (u16, u8, u8),
    /// The first minute after it, counted from 1970.
    pub ends: u32,
}

/// A notice under the agency's signature. That covers only a hash of the text, so a QR code can leave the text out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNotice {
    content: Content,
    signature: Signature,
    text: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Content {
    serial: u64,
    minute: u32,
    terms: Terms,
    text_hash: [u8; 16],
}

/// Orders notices. The higher serial number wins, then the lower hash, and then the copy that has its text.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    serial: u64,
    hash: Reverse<[u8; 8]>,
    has_text: bool,
}

impl SignedNotice {
    /// `minute` is the signer's clock.
    pub fn sign(network: &Network, agency: &SecretKey, serial: u64, minute: u32, terms: Terms, text: String) -> Self {
        let content = Content { serial, minute, terms, text_hash: short_hash(text.as_bytes()) };
        Self { signature: agency.sign(Domain::Notice, &content.subject(network)), content, text: Some(text) }
    }

    /// Whether this network's agency has signed all of it.
    pub fn is_authentic(&self, network: &Network) -> bool {
        self.text.as_ref().is_none_or(|text| short_hash(text.as_bytes()) == self.content.text_hash)
            && network.agency().signed(Domain::Notice, &self.content.subject(network), &self.signature)
    }

    /// The same notice in fewer bytes. A device that takes it gets the text from its first neighbour.
    pub fn without_text(&self) -> Self {
        Self { text: None, ..self.clone() }
    }

    /// Its place among notices.
    pub fn version(&self) -> Version {
        let hash = Reverse(short_hash(&self.content.bytes()));
        Version { serial: self.content.serial, hash, has_text: self.text.is_some() }
    }

    /// A later notice has a higher one.
    pub fn serial(&self) -> u64 {
        self.content.serial
    }

    /// When it was signed, in minutes since 1970 by the agency's clock.
    pub fn minute(&self) -> u32 {
        self.content.minute
    }

    /// What the agency has decided.
    pub fn terms(&self) -> &Terms {
        &self.content.terms
    }

    /// Its text, unless this copy lacks that.
    pub fn text(&self) -> Option<&str> {
        self.text.as_deref()
    }
}

impl Content {
    fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always serialises")
    }

    fn subject(&self, network: &Network) -> Hash {
        network.subject(&self.bytes())
    }
}

fn short_hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("it is no longer than a hash")
}

//! Agreeing on a version of the protocol that runs over a link.
//!
//! Each end puts the range of versions that it speaks into its certificate, so agreeing takes no round trip and TLS
//! authenticates it. ALPN would choose a version too, but it fails before either end has proved its key, and does not
//! say which end is behind.

use std::fmt;

/// The versions that one end speaks, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The oldest that it still speaks.
    pub oldest: u16,
    /// The newest that it knows.
    pub newest: u16,
}

impl Versions {
    /// One version alone.
    pub const fn only(version: u16) -> Self {
        Self { oldest: version, newest: version }
    }

    /// The newest version that both ends speak. Both get the same answer.
    pub fn agree(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|version| *version >= self.oldest.max(other.oldest))
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        [self.oldest, self.newest].map(u16::to_le_bytes).concat()
    }

    pub(crate) fn decode([a, b, c, d]: [u8; 4]) -> Option<Self> {
        let (oldest, newest) = (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]));
        (oldest <= newest).then_some(Self { oldest, newest })
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.oldest == self.newest {
            write!(f, "{}", self.newest)
        } else {
            write!(f, "{} to {}", self.oldest, self.newest)
        }
    }
}

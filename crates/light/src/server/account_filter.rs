//! A set of accounts that has one size however many there are.

use kestrel_lattice::Address;

const BYTES: usize = 256;

/// A Bloom filter with one hash function, which is the start of the address. It never misses an account that was inserted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountFilter([u8; BYTES]);

impl Default for AccountFilter {
    fn default() -> Self {
        Self([0; BYTES])
    }
}

impl AccountFilter {
    /// Reads a peer's bytes. Any that follow the filter are ignored.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.first_chunk().copied().map(Self)
    }

    /// The bytes for the link.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Adds an account.
    pub fn insert(&mut self, account: &Address) {
        let (byte, bit) = position(account);
        self.0[byte] |= bit;
    }

    /// Whether the account may have been added.
    pub fn contains(&self, account: &Address) -> bool {
        let (byte, bit) = position(account);
        self.0[byte] & bit != 0
    }

    /// The accounts of both.
    pub fn union(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|byte| self.0[byte] | other.0[byte]))
    }

    /// Whether nothing has been added.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

fn position(account: &Address) -> (usize, u8) {
    (account.0[0].into(), 1 << (account.0[1] % 8))
}

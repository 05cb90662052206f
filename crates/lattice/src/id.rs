//! The names of things, and how people write them.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use serde::{Deserialize, Serialize};

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("kes");

/// Text or a number that does not name what it should.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadText {
    /// It is no [`Address`].
    #[error("not a Kestrel address: check it for a mistyped character")]
    Address,
    /// It is no [`BlockId`].
    #[error("not a block id, which looks like ADDRESS.SEQ.HASH")]
    BlockId,
    /// It is no [`Amount`].
    #[error("an amount is a whole number of cents from 1 to 2^63-1")]
    Amount,
}

/// A BLAKE3 hash. The rule orders hashes as their hex text is ordered.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// Sorts after every other hash.
    pub const MAX: Self = Self([0xff; 32]);
}

/// An account: the hash of the public key that its `open` reveals.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address(pub [u8; 32]);

impl Address {
    /// The first eight bytes, as a number that sorts as addresses do.
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|i| self.0[i]))
    }
}

/// Gives a name of 32 bytes the order of those bytes. The derived order is the same, but calls `memcmp` at each step of each
/// look-up in a map.
macro_rules! order_as_bytes {
    ($name:ty) => {
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                for (ours, theirs) in self.0.as_chunks().0.iter().zip(other.0.as_chunks().0) {
                    if ours != theirs {
                        return u64::from_be_bytes(*ours).cmp(&u64::from_be_bytes(*theirs));
                    }
                }
                Ordering::Equal
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }
    };
}

order_as_bytes!(Hash);
order_as_bytes!(Address);

/// Names one block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// Whose chain it is in.
    pub account: Address,
    /// Its place there, from 0.
    pub seq: u32,
    /// See [`crate::Network::id`].
    pub hash: Hash,
}

impl BlockId {
    /// Sorts before every other id.
    pub const FIRST: Self = Self { account: Address([0; 32]), seq: 0, hash: Hash([0; 32]) };
}

/// Cents that a block moves: at least 1, at most [`Amount::MOST`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Amount(u64);

impl Amount {
    /// The most money that can exist, so that any sum fits a signed SQL integer.
    pub const MOST: u64 = i64::MAX as u64;
    /// One cent.
    pub const MIN: Self = Self(1);
    /// [`Amount::MOST`] cents.
    pub const MAX: Self = Self(Self::MOST);

    /// The number of cents.
    pub fn cents(self) -> u64 {
        self.0
    }
}

impl TryFrom<u64> for Amount {
    type Error = BadText;

    fn try_from(cents: u64) -> Result<Self, BadText> {
        if (1..=Self::MOST).contains(&cents) { Ok(Self(cents)) } else { Err(BadText::Amount) }
    }
}

impl From<Amount> for u64 {
    fn from(amount: Amount) -> u64 {
        amount.0
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(blake3::Hash::from(self.0).to_hex().as_str())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_lower_to_fmt::<Bech32m, _>(f, ADDRESS_PREFIX, &self.0).map_err(|_| fmt::Error)
    }
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.account, self.seq, self.hash)
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..10])
    }
}

impl fmt::Debug for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}.{}.{:?}", self.account, self.seq, self.hash)
    }
}

impl FromStr for Address {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| BadText::Address)?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let address = Self(bytes.try_into().map_err(|_| BadText::Address)?);
        // Writing it out again checks the prefix and the padding, so that an account has one spelling.
        if address.to_string().eq_ignore_ascii_case(text) { Ok(address) } else { Err(BadText::Address) }
    }
}

impl FromStr for BlockId {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        let [account, seq, hash] = text.splitn(3, '.').collect::<Vec<_>>()[..] else { return Err(BadText::BlockId) };
        Ok(Self {
            account: account.parse()?,
            seq: seq.parse().map_err(|_| BadText::BlockId)?,
            hash: Hash(hex::FromHex::from_hex(hash).map_err(|_| BadText::BlockId)?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn hashes_and_addresses_sort_as_their_bytes_do(ours: [u8; 32], mut theirs: [u8; 32], shared in 0..=32_usize) {
            theirs[..shared].copy_from_slice(&ours[..shared]);
            assert_eq!(Hash(ours).cmp(&Hash(theirs)), ours.cmp(&theirs));
            assert_eq!(Address(ours).cmp(&Address(theirs)), ours.cmp(&theirs));
        }
    }

    #[test]
    fn an_id_reads_back_and_any_mistyped_character_of_an_address_is_noticed() {
        let id = BlockId { account: Address([7; 32]), seq: 5, hash: Hash([9; 32]) };
        assert_eq!(id.to_string().parse(), Ok(id));
        let text = id.account.to_string();
        for (at, right) in text.char_indices() {
            let mut mistyped = text.clone();
            mistyped.replace_range(at..=at, if right == 'q' { "p" } else { "q" });
            assert_eq!(mistyped.parse::<Address>(), Err(BadText::Address));
        }
    }

    #[test]
    fn amounts_are_positive_and_fit_a_signed_integer() {
        assert!(Amount::try_from(0).is_err() && Amount::try_from(Amount::MOST + 1).is_err());
        assert!(Amount::try_from(1).is_ok() && Amount::try_from(Amount::MOST).is_ok());
    }
}

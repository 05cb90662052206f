//! One signature for many heads: BLS on BLS12-381, with signatures in G1.
//!
//! This is the basic scheme of draft-irtf-cfrg-bls-signature, which is safe from rogue keys as long as the messages
//! differ. They do: each names its account, and an aggregate has one head for an account. So no proof of possession is needed.

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;
use serde::{Deserialize, Serialize};
use serde_big_array::BigArray;

use crate::{BlockId, PublicKey, Signature};

const SUITE: &[u8] = b"KESTREL-BLOCK-V1-BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// What shows that a block is its owner's, and so all before it in its account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredProof {
    /// Its own signature.
    Signed(Signed),
    /// An aggregate names it: this one, among those kept in the same place.
    Aggregated(u32),
}

/// A [`StoredProof`] that stands alone, to be sent or kept elsewhere.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// The block's own signature.
    Signed(Signed),
    /// An aggregate that names it: 4 to 9 KB, and 20 to 40 ms to check.
    Aggregated(Aggregate),
}

impl Default for StoredProof {
    fn default() -> Self {
        Self::Signed(Signed::default())
    }
}

/// The two signatures that an owner puts on a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// The one that is checked.
    pub signature: Signature,
    /// Carried along unchecked, since checking takes twenty times as long. It may be missing or garbled.
    pub bls: Option<BlsSignature>,
}

/// A BLS signature on one block, or the sum of several.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlsSignature(#[serde(with = "BigArray")] pub [u8; 48]);

impl Default for BlsSignature {
    fn default() -> Self {
        Self([0; 48])
    }
}

impl BlsSignature {
    /// Adds shares up. None if there are none, or one is not even a point on the curve.
    pub fn sum(shares: impl IntoIterator<Item = Self>) -> Option<Self> {
        let mut points = shares.into_iter().map(|share| bls::Signature::uncompress(&share.0).ok());
        let mut sum = bls::AggregateSignature::from_signature(&points.next()??);
        for point in points {
            sum.add_signature(&point?, false).ok()?;
        }
        Some(Self(sum.to_signature().compress()))
    }
}

/// The word of many owners at once. It cannot be taken apart, so it is kept and passed on whole.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    /// In order of address, and one for an account.
    pub heads: Vec<BlockId>,
    /// The sum of their shares.
    pub sum: BlsSignature,
}

impl Aggregate {
    /// The most heads in an aggregate.
    pub const MOST_HEADS: usize = 128;

    /// Whether every head was signed by its owner. `keys` are theirs, in order, from enrolments that were admitted.
    pub fn holds(&self, keys: &[PublicKey]) -> bool {
        let well_formed = self.heads.len() <= Self::MOST_HEADS
            && self.heads.is_sorted_by(|a, b| a.account < b.account)
            && self.heads.iter().map(|head| head.account).eq(keys.iter().map(PublicKey::address));
        let points = keys.iter().map(|key| bls::PublicKey::uncompress(key.bls()));
        let Some((Ok(sum), Ok(keys))) =
            well_formed.then(|| (bls::Signature::uncompress(&self.sum.0), points.collect::<Result<Vec<_>, _>>()))
        else {
            return false;
        };
        let messages: Vec<_> = self.heads.iter().map(message).collect();
        let messages: Vec<&[u8]> = messages.iter().map(Vec::as_slice).collect();
        sum.aggregate_verify(true, &messages, SUITE, &keys.iter().collect::<Vec<_>>(), false) == BLST_SUCCESS
    }
}

/// The BLS half of a secret key.
#[derive(Clone)]
pub(crate) struct BlsKey(bls::SecretKey);

impl BlsKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let material = blake3::derive_key("kestrel 2027 BLS key", seed);
        Self(bls::SecretKey::key_gen(&material, &[]).expect("32 bytes are enough"))
    }

    pub fn public(&self) -> [u8; 96] {
        self.0.sk_to_pk().compress()
    }

    pub fn sign(&self, id: &BlockId) -> BlsSignature {
        BlsSignature(self.0.sign(&message(id), SUITE, &[]).compress())
    }
}

/// Whether a public key is in the right group, and is not the one under which anybody can sign.
pub(crate) fn is_sound(key: &[u8]) -> bool {
    bls::PublicKey::uncompress(key).is_ok_and(|key| key.validate().is_ok())
}

/// The hash covers the account too, but whoever checks an aggregate may not hold the block, and cannot tell.
fn message(id: &BlockId) -> Vec<u8> {
    [&id.account.0[..], &id.seq.to_le_bytes(), &id.hash.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, SecretKey};

    fn signers(count: u8) -> (Vec<PublicKey>, Vec<BlockId>, Vec<BlsSignature>) {
        let mut keys: Vec<_> = (0..count).map(|n| SecretKey::from_seed([n; 32])).collect();
        keys.sort_by_key(|key| key.public().address());
        let heads: Vec<_> =
            keys.iter().map(|key| BlockId { account: key.public().address(), seq: 1, hash: Hash([7; 32]) }).collect();
        let shares = keys.iter().zip(&heads).map(|(key, head)| key.sign_block(head).bls.unwrap()).collect();
        (keys.iter().map(SecretKey::public).collect(), heads, shares)
    }

    #[test]
    fn an_aggregate_holds_for_exactly_its_heads() {
        let (keys, heads, shares) = signers(3);
        let aggregate = Aggregate { heads: heads.clone(), sum: BlsSignature::sum(shares.clone()).unwrap() };
        assert!(aggregate.holds(&keys));
        assert!(!aggregate.holds(&[keys[1], keys[0], keys[2]]) && !aggregate.holds(&keys[..2]));
        assert!(!Aggregate { heads: heads[..2].to_vec(), ..aggregate }.holds(&keys[..2]));
        for changed in [BlockId { seq: 2, ..heads[2] }, BlockId { hash: Hash::MAX, ..heads[2] }] {
            assert!(!Aggregate { heads: vec![heads[0], heads[1], changed], ..aggregate }.holds(&keys));
        }
        let twice = Aggregate { heads: vec![heads[0]; 2], sum: BlsSignature::sum([shares[0]; 2]).unwrap() };
        assert!(!twice.holds(&[keys[0]; 2]));
        let mut nothing = BlsSignature::default();
        nothing.0[0] = 0xc0;
        assert!(!Aggregate { heads: Vec::new(), sum: nothing }.holds(&[]));
    }

    #[test]
    fn a_key_that_cancels_its_victim_s_forges_nothing() {
        let (keys, heads, _) = signers(1);
        let mut rogue = keys[0];
        rogue.0[32] ^= 0x20; // the other square root, which is the negative of the point
        assert!(rogue.is_sound());
        let mut pairs = [(heads[0], keys[0]), (BlockId { account: rogue.address(), ..heads[0] }, rogue)];
        pairs.sort_by_key(|(head, _)| *head);
        let mut zero = BlsSignature::default();
        zero.0[0] = 0xc0;
        assert!(
            !Aggregate { heads: pairs.map(|(head, _)| head).to_vec(), sum: zero }.holds(&pairs.map(|(_, key)| key))
        );
    }

    #[test]
    fn the_key_under_which_anybody_can_aggregate_is_not_sound() {
        let mut key = signers(1).0[0];
        key.0[32..].fill(0);
        key.0[32] = 0xc0;
        assert!(!key.is_sound());
    }
}

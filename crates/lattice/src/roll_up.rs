//! The ledger's word on what a range of checkpoints anchors, for a node that is catching up.
//!
//! **Invariant:** counting a roll-up gives the same verdicts and balances as counting its checkpoints one by one. The ledger
//! signs none for a range in which order decides anything ([`crate::RollUpSigner`]).

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{BlockId, Chain, Domain, Hash, Network, Ref, SecretKey, Signature};

/// Stands for some consecutive checkpoints. Its *heads* are the last that those name in each account, and travel beside it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RollUp {
    /// The number of its first checkpoint.
    pub first: u64,
    /// The number of its last.
    pub last: u64,
    /// The hash of the checkpoint before its first.
    pub prev: Hash,
    /// The hash of its last.
    pub hash: Hash,
    /// [`RollUp::hash_heads`] of its heads.
    pub heads_hash: Hash,
    /// The ledger's signature on all the above.
    pub signature: Signature,
}

/// A roll-up's heads, each in another account.
#[derive(Debug, Clone, Copy)]
pub enum RollUpHeads<'a> {
    /// Where they are, in any order.
    Held(&'a [Ref]),
    /// Their ids in order of address, since some are not held.
    Named(&'a [BlockId]),
}

impl RollUp {
    /// A roll-up begins after a multiple of this and ends at one, since those checkpoints always have their signatures.
    pub const STEP: u64 = Chain::SIGNED_EVERY;
    /// The most checkpoints in one: 68 minutes' worth.
    pub const MOST_CHECKPOINTS: u64 = 4096;
    /// The most blocks that one anchors. A node counts it in one piece of work, and fetches its checkpoints in one message.
    pub const MOST_BLOCKS: usize = 1 << 16;

    /// Signs one. `heads` are in order of address.
    pub fn sign(
        network: &Network,
        ledger: &SecretKey,
        numbers: RangeInclusive<u64>,
        [prev, hash]: [Hash; 2],
        heads: &[BlockId],
    ) -> Self {
        let ((first, last), heads_hash) = (numbers.into_inner(), Self::hash_heads(network, heads));
        let unsigned = Self { first, last, prev, hash, heads_hash, signature: Signature::default() };
        Self { signature: ledger.sign(Domain::RollUp, &unsigned.subject(network)), ..unsigned }
    }

    /// Covers a list of heads.
    pub fn hash_heads(network: &Network, heads: &[BlockId]) -> Hash {
        let mut hasher = network.hasher(b'R');
        for head in heads {
            hasher.update(&head.account.0).update(&head.seq.to_le_bytes()).update(&head.hash.0);
        }
        Hash(hasher.finalize().into())
    }

    /// The numbers of its checkpoints.
    pub fn numbers(&self) -> RangeInclusive<u64> {
        self.first..=self.last
    }

    /// Whether a roll-up may have these checkpoints. None has a replaced ledger key's, nor the new key's repeats of those.
    pub fn may_cover(network: &Network, numbers: &RangeInclusive<u64>) -> bool {
        let (first, last) = (*numbers.start(), *numbers.end());
        let is_aligned = first % Self::STEP == 1 && last.is_multiple_of(Self::STEP);
        let follows_repeats = network.successors().last().is_none_or(|key| first > key.repeats_to.max(key.after + 1));
        is_aligned && follows_repeats && first < last && last - first < Self::MOST_CHECKPOINTS
    }

    /// Whether the ledger's present key has signed it, for a range that a roll-up may have.
    pub fn is_authentic(&self, network: &Network) -> bool {
        Self::may_cover(network, &self.numbers())
            && network.ledger().signed(Domain::RollUp, &self.subject(network), &self.signature)
    }

    fn subject(&self, network: &Network) -> Hash {
        let mut hasher = network.hasher(b'r');
        hasher.update(&self.first.to_le_bytes()).update(&self.last.to_le_bytes());
        hasher.update(&self.prev.0).update(&self.hash.0).update(&self.heads_hash.0);
        Hash(hasher.finalize().into())
    }
}

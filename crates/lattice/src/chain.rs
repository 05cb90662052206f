//! A checkpoint's hash covers the one before, and so does its signature. So in bulk, most travel without their own.

use std::collections::BTreeSet;

use crate::{Checkpoint, Hash, Network, ResolvedCheckpoint};

/// More than one is loose at a time only in an equivocation.
const MOST_LOOSE: usize = 64;

/// Tells whether some checkpoints, each listed before the one that follows it, all lead up to a signature.
/// Checking those signatures is the caller's business.
#[derive(Debug, Default)]
pub struct Chain {
    /// The unsigned ones that nothing has followed yet, by number and hash. Only the next number can follow one, or
    /// else a ledger key that has been replaced could vouch for its successor's numbers.
    loose: BTreeSet<(u64, Hash)>,
    /// One has come without a signature that it must have.
    is_broken: bool,
}

impl Chain {
    /// A checkpoint whose number is a multiple of this is always signed, so that any has a short proof.
    pub const SIGNED_EVERY: u64 = 8;
    /// So is one with more heads than this, and the one before it: the signature is then a trifle, and the proof long.
    pub const FEW_HEADS: usize = 128;

    /// Takes the next checkpoint, which has this hash.
    pub fn add(&mut self, checkpoint: &Checkpoint, hash: Hash) {
        self.add_with_heads(checkpoint, hash, checkpoint.heads.len());
    }

    /// The same for one that is held.
    pub fn add_resolved(&mut self, ResolvedCheckpoint { checkpoint, hash, held }: &ResolvedCheckpoint) {
        self.add_with_heads(checkpoint, *hash, checkpoint.heads.len() + held.len());
    }

    fn add_with_heads(&mut self, checkpoint: &Checkpoint, hash: Hash, heads: usize) {
        let is_small = heads <= Self::FEW_HEADS;
        if is_small {
            self.loose.remove(&(checkpoint.number.wrapping_sub(1), checkpoint.prev));
        }
        if !checkpoint.is_signed() {
            self.is_broken |= !is_small || checkpoint.number.is_multiple_of(Self::SIGNED_EVERY);
            self.is_broken |= self.loose.len() == MOST_LOOSE;
            self.loose.extend((!self.is_broken).then_some((checkpoint.number, hash)));
        }
    }

    /// Whether each so far is signed, or leads up to one that is.
    pub fn is_closed(&self) -> bool {
        self.loose.is_empty() && !self.is_broken
    }

    /// The number of one of these that leads up to no signature, if there is any.
    pub fn uncovered(network: &Network, checkpoints: &[Checkpoint]) -> Option<u64> {
        let mut chain = Self::default();
        for checkpoint in checkpoints {
            chain.add(checkpoint, checkpoint.hash(network));
            if chain.is_broken {
                return Some(checkpoint.number);
            }
        }
        chain.loose.first().map(|(number, _)| *number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Fixture;
    use crate::{Address, BlockId, Signature};

    #[test]
    fn a_signature_covers_only_the_few_small_checkpoints_that_lead_up_to_it() {
        let Fixture { network, ledger, .. } = Fixture::new(1);
        let head = |n| BlockId { account: Address([n; 32]), seq: 1, hash: Hash::MAX };
        let unsigned_but_the_last = |first: u64, sizes: &[u8]| {
            let mut chain: Vec<Checkpoint> = Vec::new();
            for (size, number) in sizes.iter().zip(first..) {
                let prev = chain.last().map_or(Hash::MAX, |last| last.hash(&network));
                chain.iter_mut().for_each(|earlier| earlier.signature = Signature::default());
                chain.push(Checkpoint::sign(&network, &ledger, number, prev, (0..*size).map(head).collect()));
            }
            chain
        };
        let mut chain = unsigned_but_the_last(1, &[1, 128, 1]);
        assert_eq!([&chain[..], &chain[..2]].map(|part| Chain::uncovered(&network, part)), [None, Some(2)]);
        chain[0].heads[0].seq = 2;
        assert_eq!(Chain::uncovered(&network, &chain), Some(1));
        let earlier = Checkpoint::sign(&network, &ledger, 1, chain[1].hash(&network), Vec::new());
        assert_eq!(Chain::uncovered(&network, &[chain[1].clone(), earlier]), Some(2));
        for (first, sizes) in [(8, [1, 1]), (1, [129, 1]), (1, [1, 129])] {
            assert_eq!(Chain::uncovered(&network, &unsigned_but_the_last(first, &sizes)), Some(first));
        }
    }
}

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

/// What [`Chain::thin`] needs to know of a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChainLink {
    /// Its number.
    pub number: u64,
    /// How many heads it has.
    pub heads: usize,
    /// Whether it has its own signature.
    pub is_signed: bool,
}

impl Chain {
    /// A checkpoint whose number is a multiple of this is always signed, so that any has a bounded proof.
    pub const SIGNED_EVERY: u64 = 64;
    /// So is one with more heads than this, and the one before it: the signature is then a trifle, and the proof long.
    pub const FEW_HEADS: usize = 128;
    /// A sender keeps enough signatures that none covers more heads than this, which is a proof of 70 KB.
    const HEADS_A_SIGNATURE: usize = 1024;

    /// Clears `is_signed` wherever a later signature can stand for that checkpoint's. These must follow each other.
    ///
    /// Signatures go in order of how many times 2 divides their numbers. So which are kept depends little on where the
    /// list starts, or on which had gone before, and two nodes that send the same checkpoints send the same bytes.
    pub fn thin(links: &mut [ChainLink]) {
        for level in 0..Self::SIGNED_EVERY.ilog2() {
            // The last signature so far, how many heads it covers, and how many have come since.
            let (mut last, mut covered, mut loose) = (None, 0, 0);
            for index in 0..links.len() {
                loose += links[index].heads;
                if !links[index].is_signed {
                    continue;
                }
                if let Some(last) = last
                    && let [before, after, ..] = &mut links[last..]
                    && before.number.trailing_zeros() == level
                    && before.heads.max(after.heads) <= Self::FEW_HEADS
                    && covered + loose <= Self::HEADS_A_SIGNATURE
                {
                    before.is_signed = false;
                    loose += covered;
                }
                (last, covered, loose) = (Some(index), loose, 0);
            }
        }
    }

    /// Takes the next checkpoint, which has this hash.
    pub fn add(&mut self, checkpoint: &Checkpoint, hash: Hash) {
        self.add_with_heads(checkpoint, hash, checkpoint.heads.len());
    }

    /// The same for one that is held.
    pub fn add_resolved(&mut self, ResolvedCheckpoint { checkpoint, hash, held, .. }: &ResolvedCheckpoint) {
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
        for (first, sizes) in [(64, [1, 1]), (1, [129, 1]), (1, [1, 129])] {
            assert_eq!(Chain::uncovered(&network, &unsigned_but_the_last(first, &sizes)), Some(first));
        }
    }

    #[test]
    fn a_signature_is_kept_for_about_a_thousand_heads_wherever_the_list_starts() {
        let thinned = |mut links: Vec<ChainLink>| {
            Chain::thin(&mut links);
            links
        };
        let links = |numbers: std::ops::RangeInclusive<u64>, heads: fn(u64) -> usize| {
            Vec::from_iter(numbers.map(|number| ChainLink { number, heads: heads(number), is_signed: true }))
        };
        let signed = |links| Vec::from_iter(thinned(links).iter().filter(|it| it.is_signed).map(|it| it.number));
        assert_eq!(signed(links(1..=130, |_| 16)), [64, 128, 130]);
        assert_eq!(signed(links(1..=64, |_| 46)), [16, 32, 48, 64]);
        assert_eq!(signed(links(1..=16, |_| 128)), [8, 16]);
        assert_eq!(signed(links(1..=9, |number| if number == 5 { 129 } else { 1 })), [4, 5, 9]);

        let uneven = |number| (number * number % 89) as usize;
        let all = thinned(links(1..=300, uneven));
        assert!(all.split_inclusive(|it| it.is_signed).all(|run| run.iter().map(|it| it.heads).sum::<usize>() <= 1024));
        assert_eq!(thinned(all.clone()), all);
        assert_eq!(thinned(links(21..=300, uneven))[44..], all[64..]);
    }
}

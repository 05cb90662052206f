//! A few of a bundle's blocks, by which a device that has not seen the bundle can judge it.

use std::collections::BTreeSet;

use kestrel_lattice::{BlockStore, Hash, Lattice, Ref};
use serde::{Deserialize, Serialize};

use super::Name;

const NEWS: usize = 32;
const PAST: usize = 16;

/// The blocks with the lowest tags among those that a bundle brings, and among those that it builds on.
///
/// Two bundles of nearly the same blocks have nearly the same sample. It is a hint: a packer can lie, and a cheat can
/// grind blocks into it. Either costs time, and no more.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    news: Vec<Token>,
    past: Vec<Token>,
    /// The last block of what its packer had to leave for other bundles, and the sum of all their tags. Two series may
    /// begin and end alike and yet differ in between, and then their bundles must not share a name.
    rest: Option<(Token, u64)>,
    /// The bundle that it is a sequel to.
    pub(super) follows: Option<Name>,
}

/// Enough of a block's id to look it up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Token {
    account: [u8; 4],
    seq: u32,
    tag: u64,
}

impl Sample {
    /// Samples `blocks`, and the blocks outside them that they name.
    pub fn of<S: BlockStore>(lattice: &Lattice<S>, blocks: &[Ref]) -> Self {
        let mut inside = vec![false; lattice.len() as usize];
        blocks.iter().for_each(|at| inside[at.0 as usize] = true);
        let (mut news, mut past) = (Lowest::<NEWS>::default(), Lowest::<PAST>::default());
        for &at in blocks {
            let record = lattice.record(at);
            news.see(&record.hash, at);
            // A missing source only makes a block wait, but without the block before it, it cannot be held at all.
            if let Some(prev) = record.prev.filter(|prev| !inside[prev.0 as usize]) {
                past.see(&lattice.record(prev).hash, prev);
            }
        }
        Self { news: news.tokens(lattice), past: past.tokens(lattice), ..Self::default() }
    }

    /// Says that the bundle is one of a series: which bundle comes before it, with its last block, and which blocks are
    /// still to come.
    pub fn between<S: BlockStore>(mut self, lattice: &Lattice<S>, after: Option<(Name, Ref)>, rest: &[Ref]) -> Self {
        self.past.extend(after.map(|(_, at)| Token::of(lattice, at)));
        self.follows = after.map(|(name, _)| name);
        let sum = rest.iter().fold(0, |sum: u64, at| sum.wrapping_add(tag(&lattice.record(*at).hash)));
        Self { rest: rest.last().map(|at| (Token::of(lattice, *at), sum)), ..self }
    }

    pub(super) fn has_sequel(&self) -> bool {
        self.rest.is_some()
    }

    /// Whether the bundle is of a series whose end is not held.
    pub(super) fn has_rest<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        self.rest.is_some_and(|(token, _)| !token.is_held(lattice))
    }

    /// About what share of the bundle's blocks is not held, in hundredths.
    pub(super) fn lacking<S: BlockStore>(&self, lattice: &Lattice<S>) -> u32 {
        let lacking = self.news.iter().filter(|token| !token.is_held(lattice));
        (100 * lacking.count() / self.news.len().max(1)) as u32
    }

    /// Whether what the bundle builds on seems to be held.
    pub(super) fn is_usable<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        self.past.iter().all(|token| token.is_held(lattice))
    }

    /// Whether about three quarters of the other bundle's blocks, or more, are in this one.
    pub(super) fn covers(&self, other: &Self) -> bool {
        // Above the highest tag here, this sample says nothing.
        let highest = self.news.last().map_or(0, |token| token.tag);
        let telling = || other.news.iter().filter(|token| token.tag <= highest);
        telling().count() >= 4
            && 4 * telling().filter(|token| self.news.contains(token)).count() >= 3 * telling().count()
    }

    /// Whether more than about a tenth of the two bundles' blocks are in both.
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        other.news.iter().filter(|token| self.news.contains(token)).count() > NEWS / 10
    }

    pub(super) fn is_bounded(&self) -> bool {
        self.news.len() <= NEWS && self.past.len() <= PAST + 1
    }
}

impl Token {
    fn of<S: BlockStore>(lattice: &Lattice<S>, at: Ref) -> Self {
        let id = lattice.id(at);
        Self { account: std::array::from_fn(|i| id.account.0[i]), seq: id.seq, tag: tag(&id.hash) }
    }

    fn is_held<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        let mut blocks = lattice.accounts_starting(&self.account).flat_map(|account| lattice.at_seq(account, self.seq));
        blocks.any(|at| tag(&lattice.record(at).hash) == self.tag)
    }
}

/// Not the hash's first bytes, which every double spender has a reason to grind low.
fn tag(hash: &Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|i| hash.0[8 + i])) >> 16
}

#[derive(Default)]
struct Lowest<const K: usize>(BTreeSet<(u64, Ref)>);

impl<const K: usize> Lowest<K> {
    fn see(&mut self, hash: &Hash, at: Ref) {
        let seen = (tag(hash), at);
        if self.0.len() < K {
            self.0.insert(seen);
        } else if self.0.last().is_some_and(|highest| seen < *highest) && self.0.insert(seen) {
            self.0.pop_last();
        }
    }

    fn tokens<S: BlockStore>(&self, lattice: &Lattice<S>) -> Vec<Token> {
        self.0.iter().map(|(_, at)| Token::of(lattice, *at)).collect()
    }
}

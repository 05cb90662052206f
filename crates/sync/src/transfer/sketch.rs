//! A bottom-k MinHash sketch of a bundle's blocks, by which a device that has not seen the bundle can judge it.

use std::collections::BTreeSet;

use kestrel_lattice::{BlockStore, Hash, Lattice, Ref};
use serde::{Deserialize, Serialize};

use super::Pieces;

const NEWS: usize = 32;
const PAST: usize = 16;

/// The blocks with the lowest tags among those that a bundle brings, and among those that it builds on.
///
/// Two bundles of nearly the same blocks have nearly the same sketch. It is a hint: a packer can lie, and a cheat can
/// grind blocks into it. Either costs time, and no more.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    news: Vec<ShortId>,
    past: Vec<ShortId>,
    /// The last of the blocks that its packer had to leave for continuations.
    last: Option<ShortId>,
}

/// Enough of a block's id to look it up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShortId {
    account: [u8; 4],
    seq: u32,
    tag: u64,
}

/// A sketch that is made a slice at a time, since the hash of an archived block has to be recomputed.
pub struct Sketcher {
    /// Which blocks it is of, counted from the first.
    inside: Pieces,
    seen: usize,
    news: Lowest<NEWS>,
    past: Lowest<PAST>,
}

impl Sketcher {
    /// Starts on these blocks, which ascend.
    pub fn new(blocks: &[Ref]) -> Self {
        let mut inside = Pieces::default();
        blocks.iter().rev().for_each(|at| inside.insert(at.0 - blocks[0].0));
        Self { inside, seen: 0, news: Lowest::default(), past: Lowest::default() }
    }

    /// Reads so many more of the blocks, and returns [`Sketch::of`] them once that is all.
    pub fn advance<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        blocks: &[Ref],
        last: Option<Ref>,
        slice: usize,
    ) -> Option<Sketch> {
        let is_inside = |at: &Ref| at.0.checked_sub(blocks[0].0).is_some_and(|offset| self.inside.contains(offset));
        for &at in blocks[self.seen..].iter().take(slice) {
            let record = lattice.record(at);
            self.news.see(&record.hash, at);
            // A missing source only makes a block wait, but without the block before it, it cannot be held at all.
            if let Some(prev) = record.prev.filter(|prev| !is_inside(prev)) {
                self.past.see(&lattice.record(prev).hash, prev);
            }
            self.seen += 1;
        }
        if self.seen < blocks.len() {
            return None;
        }
        Some(Sketch {
            news: self.news.ids(lattice),
            past: self.past.ids(lattice),
            last: last.map(|at| ShortId::of(lattice, at)),
        })
    }
}

impl Sketch {
    /// Sketches `blocks`, which ascend, and the blocks outside them that they follow. `last` is the last block of the
    /// continuations, if there are to be any.
    pub fn of<S: BlockStore>(lattice: &Lattice<S>, blocks: &[Ref], last: Option<Ref>) -> Self {
        Sketcher::new(blocks).advance(lattice, blocks, last, usize::MAX).expect("that slice has room for everything")
    }

    /// Whether the bundle has continuations whose end is not held.
    pub(super) fn has_more<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        self.last.is_some_and(|id| !id.is_held(lattice))
    }

    /// About what percentage of the bundle's blocks is not held.
    pub(super) fn missing_percent<S: BlockStore>(&self, lattice: &Lattice<S>) -> u32 {
        let missing = self.news.iter().filter(|id| !id.is_held(lattice));
        (100 * missing.count() / self.news.len().max(1)) as u32
    }

    /// Whether what the bundle builds on seems to be held.
    pub(super) fn is_usable<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        self.past.iter().all(|id| id.is_held(lattice))
    }

    /// Whether about three quarters of the other bundle's blocks, or more, are in this one.
    pub(super) fn covers(&self, other: &Self) -> bool {
        // Above the highest tag here, this sketch says nothing.
        let highest = self.news.last().map_or(0, |id| id.tag);
        let telling = || other.news.iter().filter(|id| id.tag <= highest);
        telling().count() >= 4 && 4 * telling().filter(|id| self.news.contains(id)).count() >= 3 * telling().count()
    }

    /// Whether more than about a tenth of the two bundles' blocks are in both.
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        other.news.iter().filter(|id| self.news.contains(id)).count() > NEWS / 10
    }

    pub(super) fn is_bounded(&self) -> bool {
        self.news.len() <= NEWS && self.past.len() <= PAST
    }
}

impl ShortId {
    pub fn of<S: BlockStore>(lattice: &Lattice<S>, at: Ref) -> Self {
        let id = lattice.id(at);
        Self { account: std::array::from_fn(|i| id.account.0[i]), seq: id.seq, tag: tag(&id.hash) }
    }

    pub fn is_held<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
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

    fn ids<S: BlockStore>(&self, lattice: &Lattice<S>) -> Vec<ShortId> {
        self.0.iter().map(|(_, at)| ShortId::of(lattice, *at)).collect()
    }
}

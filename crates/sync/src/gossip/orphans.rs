//! Authentic runs from one peer whose parent is not held yet.
//!
//! A long stretch under one proof arrives as pages, newest first. Each page is authentic because the one
//! after it names its last block. They all go into the lattice in one step, so no block is held without its proof.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};

use super::Name;
use crate::{Run, VerifiedRun};

/// The most orphans of one link. Their blocks are limited for all links together, by [`MOST_WEIGHT`].
const MOST_ORPHANS: usize = 8192;
/// What an orphan weighs beside its blocks.
const OVERHEAD: usize = 32;
/// Room for three of the longest stretches at once, which is about 130 MB.
pub(super) const MOST_WEIGHT: usize = 3 * (Run::LONGEST_STRETCH as usize + MOST_ORPHANS * OVERHEAD / 8);

pub(super) struct Orphan {
    pub run: VerifiedRun,
    /// The block that was wanted, if the run came as an answer.
    pub wanted: Option<Name>,
    /// How many blocks follow it up to the proof or the checkpoint that vouches for it.
    pub following: u32,
    /// Whether a checkpoint names its last block, or one that this leads to.
    pub is_anchored: bool,
    /// Who has claimed one of its blocks, or one that it leads to.
    pub claimant: Option<Address>,
}

impl Orphan {
    fn stretch(&self) -> u32 {
        self.following + self.run.run().bodies.len() as u32
    }
}

#[derive(Default)]
pub(super) struct Orphans {
    /// By the id of the parent, and then of the last block.
    runs: BTreeMap<BlockId, BTreeMap<BlockId, Orphan>>,
    count: usize,
    weight: usize,
    /// When the last one came.
    pub added_at: Duration,
}

impl Orphans {
    /// Keeps a run until `parent` is held. Returns false if there is no room.
    pub fn add(&mut self, now: Duration, parent: BlockId, orphan: Orphan) -> bool {
        if self.count == MOST_ORPHANS {
            return false;
        }
        (self.count, self.weight, self.added_at) = (self.count + 1, self.weight + weight(&orphan), now);
        let replaced = self.runs.entry(parent).or_default().insert(orphan.run.last(), orphan);
        self.count_out(replaced.iter());
        true
    }

    /// Removes and returns those that follow this block, with the one that is nearest to a proof last. That must go in
    /// first, since a block that another has brought without its proof cannot be given the proof afterwards.
    pub fn take_children(&mut self, parent: &BlockId) -> Vec<Orphan> {
        let mut children: Vec<_> = self.runs.remove(parent).into_iter().flat_map(BTreeMap::into_values).collect();
        children.sort_by_key(|child| Reverse(child.stretch()));
        self.count_out(children.iter());
        children
    }

    /// A run, and those that lead from it to the nearest proof. They are the next that [`Orphans::take_children`] gives.
    pub fn way_to_proof<'a>(&'a self, first: &'a Orphan) -> Vec<&'a Orphan> {
        let next = |orphan: &&'a Orphan| match orphan.following {
            0 => None,
            _ => self.runs.get(&orphan.run.last())?.values().rev().min_by_key(|child| child.stretch()),
        };
        std::iter::successors(Some(first), next).collect()
    }

    /// The claimants of the orphans that follow this block.
    pub fn claimants_after(&self, parent: &BlockId) -> impl Iterator<Item = Address> {
        self.runs.get(parent).into_iter().flat_map(BTreeMap::values).filter_map(|child| child.claimant)
    }

    /// Drops all of an account's, since none can go in without the others.
    pub fn drop_account(&mut self, account: &Address) {
        let dropped: Vec<_> = self.runs.extract_if(.., |parent, _| parent.account == *account).collect();
        self.count_out(dropped.iter().flat_map(|(_, children)| children.values()));
    }

    /// Whether an orphan follows this block, which shows that the block is authentic.
    pub fn awaits(&self, parent: &BlockId) -> bool {
        self.runs.contains_key(parent)
    }

    /// Whether an orphan that a checkpoint needs follows this block.
    pub fn leads_to_anchor(&self, parent: &BlockId) -> bool {
        self.runs.get(parent).is_some_and(|children| children.values().any(|child| child.is_anchored))
    }

    /// The fewest blocks from this one's children up to a proof, if an orphan follows it.
    pub fn stretch_after(&self, parent: &BlockId) -> Option<u32> {
        self.runs.get(parent)?.values().map(Orphan::stretch).min()
    }

    /// Whether this block is the last of an orphan.
    pub fn ends_at(&self, last: &BlockId) -> bool {
        self.runs.values().any(|children| children.contains_key(last))
    }

    /// Whether any is of the account that this name is in.
    pub fn has_account_of(&self, name: &Name) -> bool {
        let mut account = Address::default();
        account.0[..8].copy_from_slice(&name.slot().0);
        let first = self.runs.range(BlockId { account, seq: 0, hash: Default::default() }..).next();
        first.is_some_and(|(parent, _)| parent.account.prefix() == account.prefix())
    }

    /// About how many blocks there are.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// The same for one account.
    pub fn weight_of(&self, account: &Address) -> usize {
        let own = self.runs.iter().filter(|(parent, _)| parent.account == *account);
        own.flat_map(|(_, children)| children.values()).map(weight).sum()
    }

    fn count_out<'a>(&mut self, orphans: impl Iterator<Item = &'a Orphan>) {
        orphans.for_each(|orphan| (self.count, self.weight) = (self.count - 1, self.weight - weight(orphan)));
    }
}

fn weight(orphan: &Orphan) -> usize {
    OVERHEAD + orphan.run.run().bodies.len()
}

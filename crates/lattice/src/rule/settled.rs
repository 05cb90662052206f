//! Milestones: the checkpoints at which a snapshot can be taken.
//!
//! Every device finds the same milestones, because they follow from what each checkpoint anchors.

use std::collections::{BTreeMap, BTreeSet};

use super::{Lattice, Verdict};
use crate::{Acct, Deed, Hash, Record, Ref, Shelf, Stamp};

/// A checkpoint is a milestone once this many blocks for each account have been anchored since the last. Its heights
/// then cost two bytes a block to remember.
const BLOCKS_AN_ACCOUNT: u64 = 2;

/// About all anchored blocks, pruned or not.
#[derive(Default)]
pub(super) struct Settled {
    pub blocks: u64,
    pub accounts: u64,
    /// The places of those that moved no money, and whether each is a receive.
    pub rejected: BTreeMap<(Acct, u32), bool>,
    /// Applied sends that no anchored receive has taken.
    pub unclaimed: BTreeSet<Ref>,
    /// The sends that the checkpoint at hand anchors, and those that it claims. Most are listed twice, and cancel.
    touched: Vec<Ref>,
    milestones: BTreeMap<u64, Milestone>,
}

impl Settled {
    /// Forgets the milestones before this one, and returns its heights.
    pub fn raise_floor(&mut self, floor: u64) -> Vec<u32> {
        self.milestones = self.milestones.split_off(&floor);
        self.milestones[&floor].heights.clone()
    }
}

struct Milestone {
    checkpoint: Hash,
    blocks: u64,
    heights: Vec<u32>,
}

impl<S: Shelf> Lattice<S> {
    /// How many blocks are anchored, pruned or not.
    pub fn settled(&self) -> u64 {
        self.settled.blocks
    }

    /// The number of the last milestone that counts, and how many blocks were anchored by then; or zeros.
    pub fn last_milestone(&self) -> (u64, u64) {
        self.settled.milestones.last_key_value().map_or((0, 0), |(number, milestone)| (*number, milestone.blocks))
    }

    /// Whether the milestone of this stamp counts here, and is not pruned.
    pub fn knows_milestone(&self, stamp: &Stamp) -> bool {
        self.settled.milestones.get(&stamp.number).is_some_and(|milestone| milestone.checkpoint == stamp.checkpoint)
    }

    /// How many blocks of each account were anchored at a milestone that counts and is not pruned. Accounts past the
    /// end had none.
    pub fn heights_at(&self, milestone: u64) -> Option<&[u32]> {
        Some(&self.settled.milestones.get(&milestone)?.heights)
    }

    /// The hash of a milestone's checkpoint, and how many blocks were anchored by then.
    pub(crate) fn milestone(&self, number: u64) -> Option<(Hash, u64)> {
        self.settled.milestones.get(&number).map(|milestone| (milestone.checkpoint, milestone.blocks))
    }

    /// Among these is every anchored send that no anchored receive held here has taken.
    pub(crate) fn loose_ends(&self) -> impl Iterator<Item = Ref> {
        self.settled.unclaimed.iter().copied().chain(self.whole_relics())
    }

    /// Whether the block that is anchored at this place moved no money. It need not be held.
    pub fn is_rejected(&self, account: Acct, seq: u32) -> bool {
        self.settled.rejected.contains_key(&(account, seq))
    }

    /// A block has just been anchored.
    pub(super) fn note_settled(&mut self, at: Ref, record: &Record) {
        self.settled.blocks += 1;
        self.settled.accounts += u64::from(record.seq == 0);
        let toggled = match (self.standing(at).verdict, record.deed) {
            (Verdict::Applied, Deed::Send { .. }) => Some(at),
            (Verdict::Applied, _) => self.source(at, record),
            (verdict, _) => {
                self.settled.rejected.insert((record.account, record.seq), verdict == Verdict::BadSource);
                None
            }
        };
        self.settled.touched.extend(toggled);
    }

    /// A checkpoint has just started to count.
    pub(super) fn note_counted(&mut self) {
        let mut touched = std::mem::take(&mut self.settled.touched);
        touched.sort_unstable();
        for once in touched.chunk_by(|a, b| a == b).filter(|same| same.len() == 1) {
            if !self.settled.unclaimed.remove(&once[0]) {
                self.settled.unclaimed.insert(once[0]);
            }
        }
        if self.settled.blocks - self.last_milestone().1 >= BLOCKS_AN_ACCOUNT * self.settled.accounts.max(1) {
            self.mark_milestone();
        }
    }

    pub(super) fn mark_milestone(&mut self) {
        let (number, checkpoint) = self.last_checkpoint();
        let known = self.accounts.iter().rposition(|account| account.anchored > 0).map_or(0, |last| last + 1);
        let heights = self.accounts[..known].iter().map(|account| account.anchored).collect();
        self.settled.milestones.insert(number, Milestone { checkpoint, blocks: self.settled.blocks, heights });
    }
}

//! Steps through the checkpoints that anchor a backlog, for a subscriber that already holds its blocks.
//!
//! Such a step names the heads, at a few bytes each, and brings only the other blocks. It leaves a block out only if that came in a
//! large bundle which the subscriber says that it has admitted too. See `journal/uploading-gateway.md`.

use std::collections::VecDeque;

use kestrel_lattice::{BlockStore, Fields, Lattice, RECENTLY_ANCHORED, Ref, RefRanges};

use super::LARGEST_STEP;
use crate::MissingSet;
use crate::bundle::{Draft, NextCheckpoints};

/// What each of so many checkpoints has anchored is remembered. That is a quarter of an hour, or a valley's backlog.
const REMEMBERED_CHECKPOINTS: usize = 1024;
/// They may take so many ranges in all, of eight bytes each.
const REMEMBERED_RANGES: usize = 1 << 18;
/// A step ends once it has so many heads, so many blocks that the subscriber lacks, or so many checkpoints.
const STEP_HEADS: usize = 2048;
const STEP_BLOCKS: usize = 2048;
const STEP_CHECKPOINTS: usize = 64;
/// A delta is as small if the subscriber holds fewer of its blocks than this.
const LEAST_HELD: usize = 256;
/// The gateways of one valley want the same steps, and so many are kept for them.
const KEPT_STEPS: usize = 16;

/// Some checkpoints, and the blocks of theirs that the subscriber lacks, as a bundle.
#[derive(Clone)]
pub(super) struct BacklogStep {
    pub last: u64,
    pub bundle: Vec<u8>,
}

#[derive(Default)]
pub(super) struct BacklogSteps {
    /// What each checkpoint has anchored, up to the one with the number `last`. The lattice remembers only 65,536 blocks.
    anchored: VecDeque<RefRanges>,
    ranges: usize,
    last: u64,
    /// [`Lattice::resets`] at that time.
    resets: u32,
    /// Each after the checkpoint that it follows, and the blocks that it leaves out.
    kept: VecDeque<(u64, RefRanges, BacklogStep)>,
}

impl BacklogSteps {
    /// Notes the checkpoints that have begun to count. After a gap it starts afresh.
    pub fn follow(&mut self, lattice: &Lattice<impl BlockStore>) {
        let counted = lattice.last_checkpoint().0;
        if self.resets != lattice.resets() || lattice.anchored_since(self.last).is_none() {
            *self = Self { last: counted, resets: lattice.resets(), ..Self::default() };
        }
        for number in self.last + 1..=counted {
            let blocks = RefRanges::from_iter(lattice.anchored_by(number).iter().map(|at| at.0..at.0 + 1));
            self.ranges += blocks.ranges().len();
            self.anchored.push_back(blocks);
        }
        self.last = counted;
        while self.anchored.len() > REMEMBERED_CHECKPOINTS || self.ranges > REMEMBERED_RANGES {
            self.ranges -= self.anchored.pop_front().map_or(0, |oldest| oldest.ranges().len());
        }
    }

    /// The step after a checkpoint, for a subscriber that holds the blocks in `held`. None if a session would do better.
    pub fn after(&mut self, lattice: &Lattice<impl BlockStore>, after: u64, held: &RefRanges) -> Option<BacklogStep> {
        if let Some((.., step)) = self.kept.iter().find(|(number, left_out, _)| *number == after && left_out == held) {
            return Some(step.clone());
        }
        let step = self.pack(lattice, after, held)?;
        self.kept.truncate(KEPT_STEPS - 1);
        self.kept.push_front((after, held.clone(), step.clone()));
        Some(step)
    }

    fn pack(&self, lattice: &Lattice<impl BlockStore>, after: u64, held: &RefRanges) -> Option<BacklogStep> {
        if lattice.equivocation().is_some() || lattice.is_switching() {
            return None;
        }
        let behind = usize::try_from(self.last.checked_sub(after)?).ok()?;
        let later = self.anchored.range(self.anchored.len().checked_sub(behind)?..);
        let later = RefRanges::from_iter(later.flat_map(|blocks| blocks.ranges().iter().cloned()));
        let is_missing = |at: Ref, _: &Fields| !held.contains(at) && (later.contains(at) || !lattice.is_anchored(at));

        let all = MissingSet { mark: lattice.len(), checkpoint: after, ..MissingSet::default() };
        let mut search = NextCheckpoints::new(&all, STEP_BLOCKS).within(STEP_HEADS, STEP_CHECKPOINTS.min(behind));
        let missing = search.advance(lattice, &all, is_missing, usize::MAX)?;
        if missing.blocks.len() > RECENTLY_ANCHORED {
            return None;
        }
        let draft = Draft::extract(lattice, &missing);
        let last = after + draft.checkpoints() as u64;
        let bundle = draft.encode();
        if last > after && bundle.len() <= LARGEST_STEP { Some(BacklogStep { last, bundle }) } else { None }
    }
}

/// Whether a subscriber that holds those blocks is better served by such steps after this checkpoint than by a delta.
pub(super) fn takes_steps(lattice: &Lattice<impl BlockStore>, after: u64, held: &RefRanges) -> bool {
    if held.ranges().is_empty() {
        return false;
    }
    let Some(anchored) = lattice.anchored_since(after) else { return true };
    anchored.filter(|at| held.contains(*at)).take(LEAST_HELD).count() == LEAST_HELD
}

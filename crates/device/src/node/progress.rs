//! Whether a full node is in step with the ledger. Only what the ledger has signed counts, since no neighbour can forge that.

use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref, Verdict};
use kestrel_sync::{Clock, Timer};

/// What a full node has lately had from the ledger.
#[derive(Default)]
pub(crate) struct Progress {
    /// Its last checkpoint that counts.
    counted: u64,
    goal: Goal,
}

/// What was outstanding at one moment. Checkpoints alone prove too little: a neighbour could pass them on ever later, or
/// keep this node's blocks out of them.
#[derive(Default)]
struct Goal {
    set_at: Duration,
    /// The blocks that were held then, from the first that the ledger has yet to anchor.
    blocks: Range<u32>,
    /// The number of the newest state root then.
    checkpoint: u64,
}

impl Progress {
    /// Says whether there is new evidence: another checkpoint counts, and nothing older is overdue.
    pub fn observe(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, newest_root: u64) -> bool {
        let counted = lattice.last_checkpoint().0;
        if counted == self.counted {
            return false;
        }
        self.counted = counted;

        // The ledger may rightly leave a waiting block alone for ever.
        let is_outstanding =
            |at: &Ref| !lattice.status(*at).is_final && lattice.status(*at).verdict != Verdict::Waiting;
        let blocks = &mut self.goal.blocks;
        let first = lattice.refs(blocks.start.max(lattice.evicted())..blocks.end).find(is_outstanding);
        blocks.start = first.map_or(blocks.end, |at| at.0);
        // A new ledger key may have voided that root.
        if first.is_none() && counted >= self.goal.checkpoint.min(newest_root) {
            self.goal = Goal { set_at: clock.now(), blocks: blocks.end..lattice.len(), checkpoint: newest_root };
        }
        clock.now() < self.goal.set_at + Timer::OverdueFinality.period()
    }
}

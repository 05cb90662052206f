//! The owner's losing blocks that only her wallet log has, and that fork too far back to be held.
//!
//! The ledger must get them all the same: a payee may have claimed one, and that receive waits until its send has come. So
//! the wallet keeps them as a witness keeps a chain that has lost its base, and hands them to the next full node.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockId, Run};
use kestrel_proof::Evidence;
use kestrel_sync::Clock;

use super::{LightWallet, Record};

/// Runs from the wallet log, by their last blocks. A start reads them from there again.
#[derive(Default)]
pub(super) struct Losers {
    /// Those in the gap, until its pages show what was anchored in their place.
    pub undecided: BTreeMap<BlockId, Run>,
    /// Those that have lost, until [`LightWallet::keep_losers`].
    pub lost: BTreeMap<BlockId, Run>,
    /// The last blocks of the branches that a leaf has shown to be dead.
    pub dead_tips: BTreeSet<BlockId>,
}

impl Losers {
    /// Takes note of an anchored block of the owner's. They come from the top down.
    pub fn note_anchored(&mut self, anchored: BlockId) {
        let mut decided = self.undecided.split_off(&BlockId { hash: BlockId::FIRST.hash, ..anchored });
        decided.retain(|id, _| id.seq == anchored.seq && *id != anchored);
        self.lost.extend(decided);
    }
}

impl LightWallet {
    /// Binds itself to deliver those that have lost. This must be in the log before the gap that showed it is recorded as read.
    pub(super) fn keep_losers(&mut self, clock: &Clock) {
        let mut branches = BTreeMap::<BlockId, Evidence>::new();
        for (last, run) in std::mem::take(&mut self.losers.lost) {
            let mut branch = run.prev_id().and_then(|prev| branches.remove(&prev)).unwrap_or_default();
            match branch.runs.last_mut() {
                Some(page) if page.bodies.len() + run.bodies.len() <= Run::PAGE as usize && run.proof.is_some() => {
                    page.bodies.extend(run.bodies);
                    page.proof = run.proof;
                }
                _ => branch.runs.push(run),
            }
            branches.insert(last, branch);
        }
        for (last, runs) in branches {
            if !self.holdings.is_witnessed(&last) {
                self.holdings.add_witnessed(last, 0);
                self.holdings.add_unrooted(last, runs.clone());
                self.records.extend([Record::Witnessed(last, 0), Record::Unrooted(last, runs)]);
                self.watch(clock, last);
            }
        }
    }
}

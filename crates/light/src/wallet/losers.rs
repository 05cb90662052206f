//! Losing blocks that only the owner's wallet log or a cut-off neighbour has, and that may fork too far back to be held.
//!
//! The ledger must get them all the same: a payee may have claimed one, and that receive waits until its send has come. So
//! the wallet keeps them as a witness keeps a chain that has lost its base, and hands them to the next full node.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockId, Keyring, Run};
use kestrel_proof::{Evidence, Verified};
use kestrel_sync::Clock;

use super::{LightWallet, Record};

/// A wallet takes a neighbour's loser only while it keeps fewer unrooted chains than this, and only up to so many bytes.
const MOST_UNROOTED: usize = 64;
const UNROOTED_BYTES: usize = 16 << 10;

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
    /// Whether a block that a held leaf has passed may have lost, and the wallet could take it to the ledger. Its payee is
    /// repaid only once the ledger has it. Most such blocks are anchored, so one that is not shown to have lost needs an errand.
    pub(super) fn may_carry_loser(&self, id: &BlockId) -> bool {
        let may_have_lost = match self.held().anchor(&id.account, id.seq) {
            Some(anchored) => anchored != id.hash,
            None => self.errands.has(id),
        };
        may_have_lost && !self.holdings.is_witnessed(id) && self.holdings.unrooted().len() < MOST_UNROOTED
    }

    /// Keeps the signed runs of such a block, if a neighbour has supplied them with nothing that they could rest on here.
    pub(super) fn keep_unrooted_loser(&mut self, clock: &Clock, id: &BlockId, supplied: &Verified) {
        if self.held().holds(id) || !self.may_carry_loser(id) || !supplied.runs().iter().any(|run| run.last() == *id) {
            return;
        }
        let mut runs = Evidence::default();
        for run in supplied.runs().iter().filter(|run| run.last().account == id.account && run.last().seq <= id.seq) {
            if !self.held().is_anchored(&run.last()) {
                runs.runs.push(run.run().clone());
            }
        }
        if runs.bytes() <= UNROOTED_BYTES {
            self.witness_unrooted(clock, *id, runs);
        }
    }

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
            self.witness_unrooted(clock, last, runs);
        }
    }

    fn witness_unrooted(&mut self, clock: &Clock, last: BlockId, runs: Evidence) {
        if !self.holdings.is_witnessed(&last) {
            self.holdings.add_witnessed(last, 0);
            self.holdings.add_unrooted(last, runs.clone());
            self.records.extend([Record::Witnessed(last, 0), Record::Unrooted(last, runs)]);
            self.watch(clock, last);
        }
    }
}

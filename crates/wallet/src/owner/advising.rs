//! What the owner keeps so that her advice never improves for want of knowledge.

use kestrel_lattice::BlockId;
use kestrel_sync::Clock;

use super::Owner;
use crate::advice::Reach;
use crate::{Check, LogEntry, Trace, View};

impl Owner {
    /// Tells her which nodes are in reach. Call it before each [`Owner::poll`]. Returns the payments to check again, since
    /// the road has returned while they wait for finality.
    pub fn follow_reach(&mut self, clock: &Clock, reach: Reach) -> Vec<BlockId> {
        self.claims.follow_reach(clock, reach, |send| self.incomes.is_served(send))
    }

    /// All that she knows for and against a payment to her.
    pub fn trace(&self, view: &dyn View, send: &BlockId) -> Trace {
        // A new store takes each receive that it has not seen her sign for another disk's. Her wallet log knows better,
        // but only of sales: it copies another disk's receive of a grant with no mark.
        if self.is_sale(view, send) && self.has_claimed_as_new(send) {
            return self.claims.weigh(view, send, view.trace_as_new(send));
        }
        let mut trace = self.claims.weigh(view, send, view.trace(send));
        if self.may_have_accepted_before(view, send) {
            trace.check = Check::MaybeClaimed;
        }
        trace
    }

    /// The entries that her advice rests on, and that her wallet log lacks. They go before any receive.
    pub fn unlogged_for_advice(&self) -> Vec<LogEntry> {
        let of_claims = self.claims.doubts.unlogged().chain(self.claims.waits.unlogged());
        self.incomes.unlogged().chain(of_claims).chain(self.losses.unlogged()).collect()
    }

    /// The new payments that she is not told to accept unless they are final, even if she has claimed them.
    pub fn awaiting_finality(&self) -> impl Iterator<Item = &BlockId> {
        self.claims.waits.recent()
    }

    /// Whether this payment is new, and the ledger may well decide it within seconds.
    pub(crate) fn expects_finality(&self, send: &BlockId) -> bool {
        self.claims.waits.expects_finality(send)
    }

    /// How the wait of such a payment stands.
    pub fn finality_wait(&self, send: &BlockId) -> crate::advice::FinalityWait {
        self.claims.waits.wait_of(send)
    }

    /// Whether a neighbour claims a way to the ledger now.
    pub(crate) fn has_road(&self) -> bool {
        self.claims.waits.has_road()
    }

    /// She is claiming this send. Some checks spare a claimed payment, but her own claim is no evidence for it.
    pub(super) fn keep_doubt(&mut self, view: &dyn View, send: BlockId) {
        if self.is_withheld(&send) || self.may_have_accepted_before(view, &send) {
            let (check, basis) = (self.trace(view, &send).check, view.basis(&send).once_claimed());
            match check {
                Check::Passed | Check::Unchecked => {}
                Check::Pending | Check::Delayed => self.claims.doubts.note(basis, send, Check::Unanswered),
                Check::Failed | Check::Unanswered | Check::Outdated | Check::MaybeClaimed => {
                    self.claims.doubts.note(basis, send, check);
                }
            }
        }
    }
}

//! Which payments the owner claims by herself.
//!
//! She traces each first. Provisional money that rests on a known cheat's send can be undone at his will, and money that
//! can be made to wait would freeze whomever she paid with it. Such a payment stays unclaimed until it is final, or she
//! says otherwise. It does not count against her limit meanwhile, so a cheat's mule cannot use that up.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash};
use kestrel_sync::{Clock, Meter, Timer};

use crate::advice::{Basis, Doubts, Reach, Waits};
use crate::due_dates::NotDue;
use crate::provenance::Origin;
use crate::{Check, Trace, View};

/// So many payments are traced at a time, so that a heap of small ones cannot hold up the rest.
const TRACED_AT_ONCE: usize = 256;
/// While no more than this many are withheld, one whose check is pending is traced again at once. The advice waits for that.
const FEW_WITHHELD: usize = 16;
/// Every receive must reach a witness before her next payment can be saved. So after this many, one payer's payments are
/// claimed no faster than a radio link can carry the claims.
const BURST: u32 = 2048;

/// The sends to her that move money and are unclaimed. Each is in one of the three sets, or is not due.
pub(crate) struct Claims {
    untraced: BTreeSet<BlockId>,
    due: BTreeSet<BlockId>,
    withheld: BTreeSet<BlockId>,
    /// The [`View::revision`] at which `due` was traced.
    due_as_of: u64,
    /// The same for `withheld`, and when that was.
    withheld_as_of: (u64, Duration),
    /// Whether one of `withheld` had a pending check then.
    awaits_check: bool,
    rate: Meter,
    pub waits: Waits,
    pub doubts: Doubts,
    pub not_due: NotDue,
}

impl Claims {
    pub fn new() -> Self {
        Self {
            untraced: BTreeSet::new(),
            due: BTreeSet::new(),
            withheld: BTreeSet::new(),
            due_as_of: 0,
            withheld_as_of: (0, Duration::ZERO),
            awaits_check: false,
            rate: Meter::new(BURST, Timer::ClaimRefill.period()),
            waits: Waits::default(),
            doubts: Doubts::default(),
            not_due: NotDue::default(),
        }
    }

    /// Forgets the sends that a store has listed, since another will list them again.
    pub fn forget_listed(&mut self) {
        self.untraced.clear();
        self.due.clear();
        self.withheld.clear();
        self.awaits_check = false;
    }

    /// Whether she means to claim this send.
    pub fn is_due(&self, send: &BlockId) -> bool {
        self.due.contains(send)
    }

    /// Whether there are sends that she has yet to trace or to claim.
    pub fn has_backlog(&self) -> bool {
        !self.due.is_empty() || !self.untraced.is_empty()
    }

    /// Whether she has traced this send, and found it too risky to claim.
    pub fn is_withheld(&self, send: &BlockId) -> bool {
        self.withheld.contains(send)
    }

    fn is_listed(&self, send: &BlockId) -> bool {
        self.is_due(send) || self.is_withheld(send) || self.untraced.contains(send)
    }

    /// See [`Waits::poll`].
    pub fn follow_reach(&mut self, clock: &Clock, reach: Reach, is_served: impl Fn(&BlockId) -> bool) -> Vec<BlockId> {
        let unclaimed = self.untraced.iter().chain(&self.due).chain(&self.withheld);
        self.waits.poll(clock, reach, unclaimed.copied(), is_served)
    }

    /// The store's trace of a payment, with what she remembers of it.
    pub fn weigh(&self, view: &dyn View, send: &BlockId, mut trace: Trace) -> Trace {
        trace.check = self.doubts.weigh(view, send, trace.check);
        let is_interrupted =
            self.waits.is_check_interrupted(send) && is_claimable(view, send) && !view.is_reported(send);
        if trace.check == Check::Unchecked && is_interrupted && view.basis(send) == Basis::Nothing {
            trace.check = Check::Pending;
        }
        trace
    }

    /// Keeps the doubts that have arisen since the last review, so that none is shown and then forgotten.
    pub fn note_new_doubts(&mut self, view: &dyn View) {
        if !self.awaits_check {
            return;
        }
        for send in self.withheld.iter().take(FEW_WITHHELD) {
            if view.trace(send).check == Check::Unanswered {
                self.doubts.note(view.basis(send), *send, Check::Unanswered);
            }
        }
    }

    /// Has the next review look at a send.
    pub fn trace_again(&mut self, send: BlockId) {
        self.untraced.insert(send);
    }

    /// Traces the sends that are new, and the others again if something has changed.
    pub fn review(&mut self, clock: &Clock, view: &dyn View, new: Vec<BlockId>) {
        for send in new {
            if !self.is_listed(&send) && !self.not_due.contains(&send) {
                self.waits.begin(clock, send);
            }
            self.due.remove(&send);
            self.withheld.remove(&send);
            self.untraced.insert(send);
        }
        for send in self.not_due.released(clock, view) {
            if !self.is_listed(&send) {
                self.untraced.insert(send);
            }
        }
        let revision = view.revision() + u64::from(!self.waits.has_just_started());
        if self.due_as_of != revision {
            self.due_as_of = revision;
            self.untraced.append(&mut self.due);
        }
        let (withheld_revision, withheld_at) = self.withheld_as_of;
        // A report can end an interrupted check, and change nothing else.
        let may_be_reported = self.awaits_check && self.waits.has_just_started();
        let is_stale = !self.withheld.is_empty() && (withheld_revision != revision || may_be_reported);
        let is_urgent = self.awaits_check && self.withheld.len() <= FEW_WITHHELD;
        if is_stale && (is_urgent || clock.expired(Timer::Retrace, withheld_at)) {
            (self.withheld_as_of, self.awaits_check) = ((revision, clock.now()), false);
            self.untraced.append(&mut self.withheld);
        }

        for send in self.take_turns() {
            if !is_claimable(view, &send) || self.not_due.keep_back(clock, view, send) {
                continue;
            }
            if view.is_payer_far_ahead(&send) || view.awaits_finality(&send) {
                self.withheld.insert(send);
                continue;
            }
            let trace = if view.is_all_clean() { None } else { Some(self.weigh(view, &send, view.trace(&send))) };
            // A delay that no node has spoken of is for a backlog, which may never come.
            let is_backlog = |check| check == Check::Delayed && view.basis(&send) == Basis::Nothing;
            if trace.is_some_and(|trace| trace.check == Check::Unanswered || is_backlog(trace.check)) {
                self.doubts.note(view.basis(&send), send, Check::Unanswered);
            }
            match trace {
                Some(trace) if !is_safe_to_claim(&trace) => {
                    self.awaits_check |=
                        matches!(trace.check, Check::Pending | Check::Delayed) && trace.funds.origin == Origin::Clean;
                    self.withheld.insert(send)
                }
                _ => self.due.insert(send),
            };
        }
        if !self.untraced.is_empty() {
            clock.wake_after(Timer::NextSlice);
        }
    }

    /// The next send to claim, from a payer whose turn it is. It stays due until it is seen to be claimed or `accepted`.
    pub fn next(&mut self, clock: &Clock, view: &dyn View, accepted: &BTreeSet<BlockId>) -> Option<BlockId> {
        let mut after = BlockId::FIRST;
        loop {
            let send = *self.due.range(after..).next()?;
            if !is_claimable(view, &send) || accepted.contains(&send) {
                self.due.remove(&send);
            } else if self.rate.take(clock.now(), send.account) {
                return Some(send);
            } else {
                clock.wake_after(Timer::FollowUp);
                after = last_of(send.account);
            }
        }
    }

    /// The untraced sends to look at now. The payers take turns.
    fn take_turns(&mut self) -> Vec<BlockId> {
        let (mut taken, mut after) = (Vec::new(), BlockId::FIRST);
        while taken.len() < TRACED_AT_ONCE
            && let Some(&send) = self.untraced.range(after..).next().or(self.untraced.first())
        {
            self.untraced.remove(&send);
            taken.push(send);
            after = last_of(send.account);
        }
        taken
    }
}

/// Whether a receive of this send would bring her money. No send is claimed twice in one chain, since the first receive
/// gets whatever its send moves later too.
pub(crate) fn is_claimable(view: &dyn View, send: &BlockId) -> bool {
    let Some(payment) = view.payment(send) else { return false };
    let is_to_another = view.head().is_some_and(|head| head.account != payment.payee);
    !is_to_another && payment.shown().moved > 0 && payment.claimed_at.is_none()
}

/// Whether she claims a payment with this trace by herself.
pub(crate) fn is_safe_to_claim(trace: &Trace) -> bool {
    trace.funds.origin == Origin::Clean && trace.check.allows_accepting()
}

/// Sorts after all of an account's ids.
fn last_of(account: Address) -> BlockId {
    BlockId { account, seq: u32::MAX, hash: Hash::MAX }
}

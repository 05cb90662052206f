//! What a device holds against the neighbours through which queries have gone unanswered.
//!
//! Congestion makes answers late, and each change of route adds queries, so lateness alone must not change routes. A
//! neighbour fails only if it answers nothing at all in time, if it leaves several queries of one asker unanswered in a
//! row, or if the answer comes from a lesser node than its route claims.
//!
//! A failure has two effects. The neighbour is avoided, until it answers a later query or some time has passed. And the
//! cost of its link doubles, which only time undoes, so a liar cannot keep its place by letting some answers through.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// So many unanswered queries of one asker in a row are held against a neighbour that answers others.
pub(crate) const MOST_MISSES: u32 = 3;
/// Failures are counted up to this, at which a link costs as much as the longest route.
const MOST_FAILURES: u32 = 8;

/// By address, so that neither a new route nor a new link clears anything.
#[derive(Default)]
pub(crate) struct Penalties {
    penalties: BTreeMap<Address, Penalty>,
    /// When each neighbour that has been sent a query must have answered one.
    answers_due: BTreeMap<Address, Duration>,
    has_changed: bool,
}

struct Penalty {
    failures: u32,
    failed_at: Duration,
    /// It is avoided until then.
    avoided_until: Option<Duration>,
    /// One failure is forgotten then.
    fades_at: Duration,
}

impl Penalties {
    pub fn is_avoided(&self, address: &Address) -> bool {
        self.penalties.get(address).is_some_and(|penalty| penalty.avoided_until.is_some())
    }

    /// What a neighbour's link adds to the cost of a route.
    pub fn cost(&self, address: &Address) -> u16 {
        1 << self.penalties.get(address).map_or(0, |penalty| penalty.failures)
    }

    pub fn expect_answer(&mut self, clock: &Clock, address: Address, due_at: Duration) {
        let earliest = self.answers_due.entry(address).or_insert(due_at);
        *earliest = due_at.min(*earliest);
        clock.reached(*earliest);
    }

    /// A query that was sent at `sent_at` has been answered. `proves_route` says whether that was by the kind of node at
    /// which the neighbour's route claims to end.
    pub fn note_answer(&mut self, address: &Address, sent_at: Duration, proves_route: bool) {
        self.answers_due.remove(address);
        if let Some(penalty) = self.penalties.get_mut(address)
            && proves_route
            && penalty.failed_at <= sent_at
        {
            self.has_changed |= penalty.avoided_until.is_some();
            penalty.avoided_until = None;
        }
    }

    /// Further failures while a neighbour is avoided are most likely the same one.
    pub fn note_failure(&mut self, now: Duration, address: Address) {
        if self.is_avoided(&address) {
            return;
        }
        let earlier = self.penalties.get(&address).map_or(0, |penalty| penalty.failures);
        let period = (Timer::RoutePenalty.period() * 3u32.pow(earlier)).min(Timer::LongestRoutePenalty.period());
        let penalty = Penalty {
            failures: (earlier + 1).min(MOST_FAILURES),
            failed_at: now,
            avoided_until: Some(now + period),
            fades_at: now + period + Timer::RouteCostFades.period(),
        };
        self.penalties.insert(address, penalty);
        self.has_changed = true;
    }

    /// Does what is due, and says whether any penalty has changed since the last call.
    pub fn poll(&mut self, clock: &Clock) -> bool {
        for (address, _) in Vec::from_iter(self.answers_due.extract_if(.., |_, due_at| clock.reached(*due_at))) {
            self.note_failure(clock.now(), address);
        }
        for penalty in self.penalties.values_mut() {
            if penalty.avoided_until.is_some_and(|until| clock.reached(until)) {
                penalty.avoided_until = None;
                self.has_changed = true;
            }
            if clock.reached(penalty.fades_at) {
                penalty.failures -= 1;
                penalty.fades_at = clock.now() + Timer::RouteCostFades.period();
                self.has_changed = true;
            }
        }
        self.penalties.retain(|_, penalty| penalty.failures > 0);
        std::mem::take(&mut self.has_changed)
    }
}

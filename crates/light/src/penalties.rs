//! What a device has seen of the queries that it has sent through each neighbour.
//!
//! Congestion makes every answer late, so lateness alone must not change a route. Two things can:
//!
//! - A link's cost rises when another link has answered a query that it had first. Only time lowers the cost again, so a liar
//!   cannot keep its place by letting some answers through.
//! - A neighbour has *failed* while it answers nothing at all, or after a lesser node has answered than its route claims. The
//!   device makes do with a lesser destination only when every route to the better one has failed.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// A link costs at most as much as the longest route.
const MOST_COST: u16 = 256;
/// Failures are counted up to this, by when each lasts for [`Timer::LongestRoutePenalty`].
const MOST_FAILURES: u32 = 5;

/// By address, so that neither a new route nor a new link clears anything.
#[derive(Default)]
pub(crate) struct Penalties {
    penalties: BTreeMap<Address, Penalty>,
    has_changed: bool,
}

struct Penalty {
    cost: u16,
    failures: u32,
    failed_until: Option<Duration>,
    /// The cost is halved then, and one failure is forgotten.
    fades_at: Duration,
}

impl Penalties {
    pub fn has_failed(&self, address: &Address) -> bool {
        self.penalties.get(address).is_some_and(|penalty| penalty.failed_until.is_some())
    }

    /// What a neighbour's link adds to the cost of a route.
    pub fn cost(&self, address: &Address) -> u16 {
        self.penalties.get(address).map_or(1, |penalty| penalty.cost)
    }

    /// Doubles the cost of a neighbour's link, and makes it at least so much.
    pub fn raise_cost(&mut self, clock: &Clock, address: Address, at_least: u16) {
        let penalty = self.penalise(clock, address);
        penalty.cost = (2 * penalty.cost).max(at_least).min(MOST_COST);
    }

    /// Further failures while one lasts are most likely the same one.
    pub fn note_failure(&mut self, clock: &Clock, address: Address) {
        if self.has_failed(&address) {
            return;
        }
        let penalty = self.penalise(clock, address);
        let period = Timer::RoutePenalty.period() * 3u32.pow(penalty.failures);
        let until = clock.now() + period.min(Timer::LongestRoutePenalty.period());
        penalty.failures = (penalty.failures + 1).min(MOST_FAILURES);
        penalty.failed_until = Some(until);
        penalty.fades_at = until + Timer::RouteCostFades.period();
    }

    /// The kind of node at which the neighbour's route claims to end has answered through it.
    pub fn note_success(&mut self, address: &Address) {
        if let Some(penalty) = self.penalties.get_mut(address) {
            self.has_changed |= penalty.failed_until.is_some();
            penalty.failed_until = None;
        }
    }

    /// Does what is due, and says whether any penalty has changed since the last call.
    pub fn poll(&mut self, clock: &Clock) -> bool {
        for penalty in self.penalties.values_mut() {
            if penalty.failed_until.is_some_and(|until| clock.reached(until)) {
                penalty.failed_until = None;
                self.has_changed = true;
            }
            if penalty.failed_until.is_none() && clock.reached(penalty.fades_at) {
                penalty.cost = penalty.cost.div_ceil(2);
                penalty.failures = penalty.failures.saturating_sub(1);
                penalty.fades_at = clock.now() + Timer::RouteCostFades.period();
                self.has_changed = true;
            }
        }
        self.penalties.retain(|_, penalty| penalty.failures > 0 || penalty.cost > 1);
        std::mem::take(&mut self.has_changed)
    }

    fn penalise(&mut self, clock: &Clock, address: Address) -> &mut Penalty {
        self.has_changed = true;
        clock.wake_after(Timer::NextSlice);
        let fades_at = clock.now() + Timer::RouteCostFades.period();
        let penalty =
            self.penalties.entry(address).or_insert(Penalty { cost: 1, failures: 0, failed_until: None, fades_at });
        penalty.fades_at = penalty.fades_at.max(fades_at);
        penalty
    }
}

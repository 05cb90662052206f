//! What a device has seen of the queries that it has sent through each neighbour.
//!
//! Congestion makes every answer late, so lateness alone must not change a route. Two things can:
//!
//! - A neighbour is *demoted* when another has answered the same query much faster, or a lesser node has answered than its
//!   route claims. Its route then comes after the others to the same kind of node, however short it claims to be. Only time
//!   or the others' demotion undoes that, so a liar cannot keep its place by letting some answers through.
//! - A neighbour has *failed* while it answers nothing at all, or after such a lesser answer. The device makes do with a lesser
//!   destination only when every route to the better one has failed.
//!
//! Neither is announced. Like BGP's local preference, each is one device's own choice among its neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// By address, so that neither a new route nor a new link clears anything.
#[derive(Default)]
pub(crate) struct Penalties {
    demoted_at: BTreeMap<Address, Duration>,
    failures: BTreeMap<Address, Failure>,
    has_changed: bool,
}

struct Failure {
    at: Duration,
    /// How many came shortly before it.
    repeats: u32,
    /// None once it is over.
    until: Option<Duration>,
}

impl Penalties {
    /// When a neighbour was last demoted, if that still counts. The earlier, the better.
    pub fn demoted_at(&self, address: &Address) -> Option<Duration> {
        self.demoted_at.get(address).copied()
    }

    pub fn has_failed(&self, address: &Address) -> bool {
        self.failures.get(address).is_some_and(|failure| failure.until.is_some())
    }

    pub fn demote(&mut self, clock: &Clock, address: Address) {
        self.demoted_at.insert(address, clock.now());
        self.note_change(clock);
    }

    /// Further failures while one lasts are most likely the same one.
    pub fn note_failure(&mut self, clock: &Clock, address: Address) {
        if self.has_failed(&address) {
            return;
        }
        let repeats = self.failures.get(&address).map_or(0, |failure| failure.repeats + 1);
        let until = clock.now() + Timer::RouteFailure.backoff(Timer::LongestRouteFailure, repeats);
        self.failures.insert(address, Failure { at: clock.now(), repeats, until: Some(until) });
        self.note_change(clock);
    }

    /// The kind of node at which the neighbour's route claims to end has answered through it.
    pub fn note_success(&mut self, clock: &Clock, address: &Address) {
        if self.has_failed(address) {
            self.failures.entry(*address).and_modify(|failure| failure.until = None);
            self.note_change(clock);
        }
    }

    /// Does what is due, and says whether any penalty has changed since the last call.
    pub fn poll(&mut self, clock: &Clock) -> bool {
        for failure in self.failures.values_mut() {
            if failure.until.is_some_and(|until| clock.reached(until)) {
                failure.until = None;
                self.has_changed = true;
            }
        }
        self.failures.retain(|_, failure| !clock.expired(Timer::RoutePenalty, failure.at));
        let demoted = self.demoted_at.len();
        self.demoted_at.retain(|_, at| !clock.expired(Timer::RoutePenalty, *at));
        self.has_changed |= self.demoted_at.len() < demoted;
        std::mem::take(&mut self.has_changed)
    }

    fn note_change(&mut self, clock: &Clock) {
        self.has_changed = true;
        clock.wake_after(Timer::NextSlice);
    }
}

//! What a device has seen of the queries that it has sent through each neighbour.
//!
//! Congestion makes every answer late, so lateness alone must not change a route. Two things can:
//!
//! - A neighbour is *demoted* when another has answered the same query much faster, or a lesser node has answered than its
//!   route claims. Its route then comes after the others to the same kind of node, however short it claims to be. Only time
//!   or the others' demotion undoes that, so a liar cannot keep its place by letting some answers through.
//! - A neighbour has *failed* while it answers nothing at all, or after such a lesser answer. The device makes do with a lesser
//!   destination only when every route to the better one has failed, and has had time to recover.
//!
//! Neither is announced. Like BGP's local preference, each is one device's own choice among its neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// By address, so that neither a new route nor a new link clears anything.
#[derive(Default)]
pub(crate) struct Penalties {
    demotions: BTreeMap<Address, Penalty>,
    failures: BTreeMap<Address, Penalty>,
    has_changed: bool,
}

/// An honest neighbour earns one now and then when links change, so the first is short. Each that soon follows is longer.
struct Penalty {
    at: Duration,
    /// How many came shortly before it.
    repeats: u32,
    /// Each is None once it is over. Only a failure has a grace period.
    grace_until: Option<Duration>,
    until: Option<Duration>,
}

impl Penalty {
    fn is_in_force(&self) -> bool {
        self.until.is_some()
    }
}

impl Penalties {
    /// When a neighbour was last demoted, if that still counts. The earlier, the better.
    pub fn demoted_at(&self, address: &Address) -> Option<Duration> {
        self.demotions.get(address).filter(|demotion| demotion.is_in_force()).map(|demotion| demotion.at)
    }

    pub fn has_failed(&self, address: &Address) -> bool {
        self.failures.get(address).is_some_and(Penalty::is_in_force)
    }

    /// Whether it has failed, and some device further on has had time to hedge its way round a liar. To give up sooner would
    /// end the very queries that are finding the true route.
    pub fn is_given_up(&self, address: &Address) -> bool {
        self.failures.get(address).is_some_and(|failure| failure.is_in_force() && failure.grace_until.is_none())
    }

    /// A demotion that is still in force starts again, and grows no longer.
    pub fn demote(&mut self, clock: &Clock, address: Address) {
        let repeats = match self.demotions.get(&address) {
            None => 0,
            Some(last) if last.is_in_force() => last.repeats,
            Some(last) => last.repeats + 1,
        };
        let until = clock.now() + Timer::RouteFailure.backoff(Timer::LongestDemotion, 3 * repeats);
        self.demotions.insert(address, Penalty { at: clock.now(), repeats, grace_until: None, until: Some(until) });
        self.note_change(clock);
    }

    /// Further failures while one lasts are most likely the same one.
    pub fn note_failure(&mut self, clock: &Clock, address: Address) {
        if self.has_failed(&address) {
            return;
        }
        let repeats = self.failures.get(&address).map_or(0, |failure| failure.repeats + 1);
        let grace_until = clock.now() + Timer::RouteGrace.period();
        let until = grace_until + Timer::RouteFailure.backoff(Timer::LongestRouteFailure, repeats);
        let failure = Penalty { at: clock.now(), repeats, grace_until: Some(grace_until), until: Some(until) };
        self.failures.insert(address, failure);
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
        for penalties in [&mut self.demotions, &mut self.failures] {
            for penalty in penalties.values_mut() {
                for deadline in [&mut penalty.grace_until, &mut penalty.until] {
                    if deadline.is_some_and(|at| clock.reached(at)) {
                        *deadline = None;
                        self.has_changed = true;
                    }
                }
            }
            penalties.retain(|_, penalty| penalty.is_in_force() || !clock.expired(Timer::RoutePenalty, penalty.at));
        }
        std::mem::take(&mut self.has_changed)
    }

    fn note_change(&mut self, clock: &Clock) {
        self.has_changed = true;
        clock.wake_after(Timer::NextSlice);
    }
}

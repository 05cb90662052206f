//! What a device has seen of the queries that it has sent through each neighbour.
//!
//! Congestion makes every answer late, so lateness alone must not change a route. Three things can:
//!
//! - A neighbour has *failed* while it answers nothing at all, or after a lesser node has answered than its route claims. If
//!   that lasts, it is *given up*. The device makes do with a lesser destination only when it has given up every route to
//!   the better one.
//! - A neighbour is *demoted* when it is given up without having withdrawn its claim, brings such a lesser answer, or has
//!   failed while another answers. Its route then comes after the others to the same kind of node, however short it claims
//!   to be, until time or the others' demotion undoes that. A liar that drops only some queries is not demoted.
//! - A neighbour that has forged a report is used only if there is no other route of any kind.
//!
//! A device that is [overloaded](Clock::is_overloaded) takes no neighbour to have failed.
//!
//! None of this is announced. Like BGP's local preference, each is one device's own choice among its neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

/// A failure gets one [`Timer::RouteGrace`] for each so many links of the route, up to so many. A long route has more queues, and
/// the devices nearest to a fault then act first. A liar must claim a short route to attract anybody.
const LINKS_A_GRACE: usize = 4;
const MOST_GRACES: usize = 6;

/// By address, so that neither a new route nor a new link clears anything.
#[derive(Default)]
pub(crate) struct Penalties {
    demotions: BTreeMap<Address, Demotion>,
    failures: BTreeMap<Address, Failure>,
    forged_at: BTreeMap<Address, Duration>,
    has_changed: bool,
}

struct Demotion {
    at: Duration,
    /// None once it is over.
    until: Option<Duration>,
}

struct Failure {
    at: Duration,
    /// When its grace ends.
    given_up_at: Duration,
    /// How many came shortly before it.
    repeats: u32,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Some device further on may yet hedge its way round a liar. To give up now would end the very query that does so.
    Grace,
    GivenUp,
    Over,
}

impl Penalties {
    /// When a neighbour's demotion ends, if it is demoted. The earlier, the better.
    pub fn demoted_until(&self, address: &Address) -> Option<Duration> {
        self.demotions.get(address)?.until
    }

    pub fn has_failed(&self, address: &Address) -> bool {
        self.failures.get(address).is_some_and(|failure| failure.stage != Stage::Over)
    }

    pub fn is_given_up(&self, address: &Address) -> bool {
        self.is_forger(address) || self.failures.get(address).is_some_and(|failure| failure.stage == Stage::GivenUp)
    }

    /// This happens to an honest neighbour too when a liar has drawn its route, so the first demotion is short.
    pub fn demote(&mut self, clock: &Clock, address: Address) {
        let was_demoted = self.demotions.get(&address).is_some_and(|last| last.until.is_none());
        let timer = if was_demoted { Timer::RepeatedDemotion } else { Timer::FirstDemotion };
        let until = self.demoted_until(&address).max(Some(clock.now() + timer.period()));
        self.demotions.insert(address, Demotion { at: clock.now(), until });
        self.note_change(clock);
    }

    /// No honest neighbour does this.
    pub fn note_forgery(&mut self, clock: &Clock, address: Address) {
        self.forged_at.insert(address, clock.now());
        self.note_change(clock);
    }

    pub fn is_forger(&self, address: &Address) -> bool {
        self.forged_at.contains_key(address)
    }

    /// Further failures while one lasts are most likely the same one. The neighbour claims a route of so many links.
    pub fn note_failure(&mut self, clock: &Clock, address: Address, links: usize) {
        if self.has_failed(&address) || clock.is_overloaded() {
            return;
        }
        let repeats = self.failures.get(&address).map_or(0, |failure| failure.repeats + 1);
        let periods = (links / LINKS_A_GRACE).clamp(1, MOST_GRACES);
        let given_up_at = clock.now() + Timer::RouteGrace.period() * periods as u32;
        self.failures.insert(address, Failure { at: clock.now(), given_up_at, repeats, stage: Stage::Grace });
        self.note_change(clock);
    }

    /// The kind of node at which the neighbour's route claims to end has answered through it.
    pub fn note_success(&mut self, clock: &Clock, address: &Address) {
        if self.has_failed(address) {
            self.failures.entry(*address).and_modify(|failure| failure.stage = Stage::Over);
            self.note_change(clock);
        }
    }

    /// Gives up the neighbours whose grace is over. Returns each, with the time when it failed.
    pub fn give_up_failures(&mut self, clock: &Clock) -> Vec<(Address, Duration)> {
        let mut given_up = Vec::new();
        for (address, failure) in &mut self.failures {
            if failure.stage == Stage::Grace && clock.is_overloaded() {
                // Word of an overload may come only after the first answer is overdue.
                failure.stage = Stage::Over;
            } else if failure.stage == Stage::Grace && clock.reached(failure.given_up_at) {
                failure.stage = Stage::GivenUp;
                self.has_changed = true;
                given_up.push((*address, failure.at));
            }
        }
        given_up
    }

    /// Ends the penalties whose time is up, and says whether any has changed since the last call.
    pub fn poll(&mut self, clock: &Clock) -> bool {
        for failure in self.failures.values_mut() {
            let period = Timer::RouteFailure.backoff(Timer::LongestRouteFailure, failure.repeats);
            if failure.stage == Stage::GivenUp && clock.reached(failure.given_up_at + period) {
                failure.stage = Stage::Over;
                self.has_changed = true;
            }
        }
        for demotion in self.demotions.values_mut() {
            if demotion.until.is_some_and(|until| clock.reached(until)) {
                demotion.until = None;
                self.has_changed = true;
            }
        }
        self.failures.retain(|_, failure| !clock.expired(Timer::RoutePenalty, failure.at));
        self.demotions.retain(|_, demotion| !clock.expired(Timer::RoutePenalty, demotion.at));
        self.forged_at.retain(|_, at| !clock.expired(Timer::RoutePenalty, *at));
        std::mem::take(&mut self.has_changed)
    }

    fn note_change(&mut self, clock: &Clock) {
        self.has_changed = true;
        clock.wake_after(Timer::NextSlice);
    }
}

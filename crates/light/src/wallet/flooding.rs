//! When a light wallet floods the query that it has sent on its route.
//!
//! Every device pays for a flooded query, and a long road is slow without any liar. So the wallet floods only when the best
//! node in reach has been silent for a long time. Routes can shorten that time, and never lengthen it. A route that has
//! lately failed gets less, or a relay that lets one answer through now and then could put off every flood.

use std::time::Duration;

use kestrel_lattice::{Hash, Keyring};
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use super::queries::{Asked, Heard};
use crate::{Answer, Destination, Floor, Purpose};

/// A relay may pass every query but those that want evidence. The wallet floods those after losing so many in a row.
const LOST_WITH_WANTS: u32 = 3;

#[derive(Default)]
pub(super) struct Flooding {
    /// Since when its queries have waited for the best node in reach.
    silent_since: Option<Duration>,
    /// The kind of node that has answered by the floor, until the route does as well.
    relies_on: Option<Destination>,
    /// When a silence last ended that no crowd explains, and that had outlasted a check.
    failed_at: Option<Duration>,
    /// When that node last answered, or renewed its answer.
    heard_at: Duration,
    last: Option<Flooded>,
}

struct Flooded {
    digest: Hash,
    at: Duration,
    /// How many before it had no answer. It gets twice as long for each.
    losses: u32,
    /// Whether it asks only for the owner's leaf, her head and the payments to her.
    is_bare: bool,
    asked: Asked,
    answered_by: Option<Destination>,
}

impl Flooded {
    fn is_answered_by(&self, best: Destination) -> bool {
        self.answered_by.is_some_and(|by| by <= best)
    }
}

impl Flooding {
    /// The newest query has had an answer on the route. Says whether the wallet is to go by it. While the floor reaches a
    /// better node, a lesser one could only mislead it about what to deliver and to ask for.
    pub fn hear_on_route(&mut self, clock: &Clock, by: Destination, best: Option<Destination>) -> bool {
        if self.relies_on.is_some_and(|node| node < by) {
            return false;
        }
        self.relies_on = None;
        self.note_answered(clock, by, best);
        true
    }

    /// The newest query has had an answer by either way.
    pub fn note_answered(&mut self, clock: &Clock, by: Destination, best: Option<Destination>) {
        if best.is_some_and(|best| by > best) {
            return;
        }
        self.heard_at = clock.now();
        let silence = self.silent_since.take().map_or(Duration::ZERO, |since| clock.now() - since);
        if silence >= Timer::LongestCheck.period() && !clock.was_overloaded() {
            self.failed_at = Some(clock.now());
        }
    }

    pub fn note_renewal(&mut self, clock: &Clock) {
        self.heard_at = clock.now();
    }

    /// Takes an answer that the floor has brought, if it is to the last flooded query.
    pub fn hear(&mut self, answer: &Answer) -> Option<Heard> {
        let last = self.last.as_mut().filter(|last| last.digest == answer.report.signed.confirmation.query)?;
        last.answered_by = Some(answer.destination);
        if self.relies_on.is_some_and(|node| node < answer.destination) {
            return Some(Heard::Retry(last.asked.payees.clone()));
        }
        self.relies_on = Some(answer.destination);
        Some(Heard::Routed(last.asked.clone()))
    }

    /// Whether the route has had its time.
    fn is_route_silent(&mut self, clock: &Clock, has_route: bool) -> bool {
        let since = *self.silent_since.get_or_insert(clock.now());
        let has_failed = self.failed_at.is_some_and(|at| since < at + Timer::RepeatedDemotion.period());
        let patience = match (self.relies_on.is_some(), has_route) {
            (false, true) if has_failed && !clock.was_overloaded() => Timer::FloodAgain,
            (false, true) => Timer::SilentRoute,
            (false, false) => Timer::LostQuery,
            (true, true) => Timer::FloodAgain,
            (true, false) => Timer::NoRoute,
        };
        clock.expired(patience, since)
    }

    /// If a new query may replace the last one: how many in a row will then have been lost.
    fn losses_if_free(&self, clock: &Clock, best: Destination) -> Option<u32> {
        let Some(last) = &self.last else { return Some(0) };
        if last.is_answered_by(best) {
            return Some(if last.is_bare { last.losses } else { 0 });
        }
        let is_lost = clock.reached(last.at + Timer::LostQuery.backoff(Timer::LongestFlood, last.losses));
        if is_lost { Some(last.losses + 1) } else { None }
    }
}

impl LightWallet {
    /// Gives the floor the queries on which the route has been silent. Call it after [`LightWallet::ask`].
    pub fn flood(&mut self, clock: &Clock, floor: &mut Floor) {
        self.flood_if_silent(clock, floor);
        self.flood_checks_if_silent(clock, floor);
    }

    /// The number of the checkpoint at which the owner's settled balance was proved.
    pub fn balance_checkpoint(&self) -> u64 {
        self.held().leaves(&self.me).next().map_or(0, |proof| proof.number)
    }

    /// Whether a heartbeat has named a later checkpoint than that, and an answer or its renewal is long overdue.
    pub fn is_balance_stale(&self, now: Duration, floor: &Floor) -> bool {
        let is_unanswered = self.flooding.silent_since.is_some_and(|since| now >= since + Timer::FloodAgain.period());
        let is_unrenewed = now >= self.flooding.heard_at + Timer::Renewal.period() + Timer::Heartbeat.period();
        (is_unanswered || is_unrenewed) && floor.ledger_checkpoint() > Some(self.balance_checkpoint())
    }

    /// Whether any route to a certified node has lately been claimed. Under congestion routes come and go, and a distance
    /// to the ledger outlasts its route, so a wallet that has had one must not take itself for cut off by a liar.
    pub(super) fn has_had_route(&self, clock: &Clock) -> bool {
        self.routed_at.is_some_and(|at| !clock.expired(Timer::LongestCheck, at))
    }

    fn flood_if_silent(&mut self, clock: &Clock, floor: &mut Floor) {
        let Some(best) = self.distances.best() else {
            (self.flooding.silent_since, self.flooding.relies_on) = (None, None);
            return;
        };
        self.flooding.relies_on.take_if(|node| *node < best);
        let Some((query, asked, sent_at)) = self.queries.unanswered_by(best) else { return };
        let has_route = self.has_had_route(clock);
        let is_starved = !asked.wants.is_empty()
            && self.queries.losses_with_wants() >= LOST_WITH_WANTS
            && clock.expired(Timer::FloodAgain, sent_at);
        if !self.flooding.is_route_silent(clock, has_route) && !is_starved {
            return;
        }
        let Some(losses) = self.flooding.losses_if_free(clock, best) else { return };
        let was_answered = self.flooding.last.as_ref().is_some_and(|last| last.is_answered_by(best));
        if !floor.may_flood_again(clock, Purpose::Watch, was_answered) {
            return;
        }

        // A distance is only a claim. Until an answer has borne it out, it must not make the mesh carry much.
        let (query, asked) = if was_answered && self.flooding.relies_on.is_some() {
            (query.clone(), asked.clone())
        } else {
            self.flooding.relies_on = None;
            (self.bare_query(), Asked::default())
        };
        let is_bare = self.flooding.relies_on.is_none();
        let digest = query.digest(self.held().network());
        self.queries.remember(digest);
        self.flooding.last = Some(Flooded { digest, at: clock.now(), losses, is_bare, asked, answered_by: None });
        floor.flood(clock, self.holdings.held.network(), query);
    }
}

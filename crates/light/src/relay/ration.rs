//! The share of the route's first link that neighbours' queries get while a backlog needs the rest.
//!
//! However many wallets ask, the queries that are let through and the reports on them stay within one rate, or for a while twice that. New payments go
//! first, and otherwise the neighbours take turns. See `journal/merge-with-phones.md` and `journal/whole-valley.md`.

use std::time::Duration;

use kestrel_lattice::Network;
use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::Relay;
use crate::{Query, Report, Way};

/// So many milliseconds of a ration can be saved up.
const BURST_MILLIS: u32 = 1_333;
/// A report has about so many bytes without its evidence. They are counted when its query leaves.
const BARE_REPORT_BYTES: usize = 512;

/// What a full node lets through to its next hop.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ration {
    /// It is a gateway that asks the ledger only until it has caught up. The reports get so many bytes a second.
    Uplink(u32),
    /// A large bundle is crossing that link. The queries get so many bytes a second, and so do the reports.
    Bridge(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Direction {
    Queries,
    Reports,
}

pub(super) struct Rationing {
    ration: Option<Ration>,
    /// In milliseconds of the ration.
    spent: Meter<Direction>,
    /// The same for checks alone. At a bridge they wait for nothing else, since one large report can use up a minute.
    spent_by_checks: Meter<Direction>,
    /// The neighbour whose query was last let through.
    last_turn: Peer,
    /// Since when some query has always been waiting for the ration.
    short_since: Option<Duration>,
}

impl Default for Rationing {
    fn default() -> Self {
        let [spent, spent_by_checks] = [(); 2].map(|()| Meter::new(BURST_MILLIS, Duration::from_millis(1)));
        Self { ration: None, spent, spent_by_checks, last_turn: Peer(0), short_since: None }
    }
}

impl Rationing {
    /// Whether a query must wait for its turn. An owner whose head query is late may sign without its answer, so a bridge
    /// passes those at once. Payee queries have their own small budget.
    pub fn covers(&self, query: &Query) -> bool {
        match self.ration {
            None => false,
            Some(Ration::Uplink(_)) => true,
            Some(Ration::Bridge(_)) => {
                query.way == Way::Route && !query.question.is_head_query() && !query.may_overtake()
            }
        }
    }

    /// A query of so many bytes has been let through. A check brings its payer's chain, and is four times the size of its
    /// report. It counts half, so that a catchment's peak of sales fits.
    pub fn note_query(&mut self, clock: &Clock, query: &Query, bytes: usize) {
        let is_check = query.question.is_check();
        if matches!(self.ration, Some(Ration::Bridge(_))) {
            self.spend(clock, Direction::Queries, is_check, if is_check { bytes / 2 } else { bytes });
        }
        self.spend(clock, Direction::Reports, is_check, BARE_REPORT_BYTES);
    }

    /// A report has come for a neighbour.
    pub fn note_report(&mut self, clock: &Clock, report: &Report, is_check: bool) {
        let bytes = match self.ration {
            None => return,
            Some(Ration::Uplink(_)) => report.evidence.bytes(),
            Some(Ration::Bridge(_)) if report.signed.confirmation.counter > 1 => report.bytes(),
            Some(Ration::Bridge(_)) => report.bytes().saturating_sub(BARE_REPORT_BYTES),
        };
        self.spend(clock, Direction::Reports, is_check, bytes);
    }

    fn spend(&mut self, clock: &Clock, direction: Direction, is_check: bool, bytes: usize) {
        if let Some(Ration::Uplink(rate) | Ration::Bridge(rate)) = self.ration {
            let millis = 1000 * bytes as u64 / u64::from(rate);
            self.spent.spend(clock.now(), direction, millis);
            if is_check {
                self.spent_by_checks.spend(clock.now(), direction, millis);
            }
        }
    }

    fn has_room(&self, clock: &Clock, is_check: bool) -> bool {
        let has_own_meter = is_check && matches!(self.ration, Some(Ration::Bridge(_)));
        let spent = if has_own_meter { &self.spent_by_checks } else { &self.spent };
        [Direction::Queries, Direction::Reports].iter().all(|direction| spent.left(clock.now(), direction) > 0)
    }
}

impl Relay {
    /// Sets or ends the ration.
    pub fn set_ration(&mut self, ration: Option<Ration>) {
        self.rationing.ration = ration;
    }

    /// Whether queries have waited for a bridge's ration for so long that their askers must be told.
    pub(super) fn is_ration_short(&self, clock: &Clock) -> bool {
        matches!(self.rationing.ration, Some(Ration::Bridge(_)))
            && self.rationing.short_since.is_some_and(|since| clock.expired(Timer::QueryTimeout, since))
    }

    /// Admits as many of the queries that the ration covers as it has room for.
    pub(super) fn admit_rationed(&mut self, clock: &Clock, network: &Network) {
        if self.rationing.ration.is_none() {
            self.rationing.short_since = None;
            return;
        }
        while self.rationing.has_room(clock, true) && self.take_turn(clock, network, |it| it.question.is_check()) {}
        while self.rationing.has_room(clock, false) && self.take_turn(clock, network, |it| !it.question.is_check()) {}
        if self.links.values().any(|link| link.has_queue()) {
            self.rationing.short_since.get_or_insert(clock.now());
        } else {
            self.rationing.short_since = None;
        }
    }

    /// Admits such a query of the next neighbour in turn that has one. Says whether any had.
    fn take_turn(&mut self, clock: &Clock, network: &Network, is_wanted: fn(&Query) -> bool) -> bool {
        let mut waiting = Vec::from_iter(self.links.iter().filter(|(_, it)| it.has_queue()).map(|(peer, _)| *peer));
        waiting.sort_by_key(|peer| *peer <= self.rationing.last_turn);
        for peer in waiting {
            if self.admit_one(clock, network, peer, |rationing, query| rationing.covers(query) && is_wanted(query)) {
                self.rationing.last_turn = peer;
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_report_on_a_watch_holds_up_no_check_at_a_bridge() {
        let (clock, later) = (Clock::at(Duration::ZERO), Clock::at(Duration::from_secs(30)));
        let mut rationing = Rationing { ration: Some(Ration::Bridge(2_000)), ..Rationing::default() };
        rationing.spend(&clock, Direction::Reports, false, 100_000);
        assert!(rationing.has_room(&clock, true) && !rationing.has_room(&later, false));
        rationing.spend(&clock, Direction::Reports, true, 4_000);
        assert!(!rationing.has_room(&clock, true) && rationing.has_room(&later, true));
    }
}

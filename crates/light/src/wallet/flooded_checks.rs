//! Which node a check waits for, whatever the routes say, and when the check is flooded. The look-up of a payee is
//! treated as a check.
//!
//! A check waits for the best node whose distance is finite, until that node has answered it or a flooded check has gone
//! unanswered. A distance may be a lie, so the wallet then doubts it until such a node answers anything.

use std::time::Duration;

use kestrel_lattice::{Address, Hash, Keyring};
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use super::queries::Heard;
use crate::{Answer, Destination, Distances, Floor, Purpose};

/// A flooded check asks about so many payments, so that it stays small.
const MOST_CHECKED: usize = 16;
const TRUSTED: [Destination; 2] = [Destination::Ledger, Destination::Certified];

#[derive(Default)]
pub(super) struct FloodedChecks {
    /// One for each of [`TRUSTED`]. They are doubted apart, or a false distance to the ledger would hide a village's kiosk.
    nodes: [Node; 2],
    followed_at: Duration,
    /// When a check was first flooded, if pauses have cut short every flood since, and the awaited node has not answered.
    interrupted_since: Option<Duration>,
    open: Option<Open>,
}

/// What is known of one kind of node.
#[derive(Default)]
struct Node {
    is_in_reach: bool,
    last_in_reach_at: Duration,
    /// Whether it is in reach, and the query on the route waits for it.
    is_asked: bool,
    /// For how long it has been asked in vain since it last answered on a route.
    silence: Duration,
    /// Whether the open check was flooded while it was in reach, and it has answered nothing since.
    owes_answer: bool,
    is_doubted: bool,
}

struct Open {
    digest: Hash,
    at: Duration,
    payees: Vec<Address>,
    answered_by: Option<Destination>,
    has_timed_out: bool,
}

impl FloodedChecks {
    /// `is_asked` says whether the query on the route waits for a kind of node.
    pub fn follow(&mut self, clock: &Clock, distances: Distances, is_asked: impl Fn(Destination) -> bool) {
        let now = clock.now();
        for (node, kind) in self.nodes.iter_mut().zip(TRUSTED) {
            if node.is_asked {
                node.silence += now.saturating_sub(clock.listening_since(self.followed_at));
            }
            if node.is_in_reach {
                node.last_in_reach_at = now;
            } else if now >= node.last_in_reach_at + Timer::DoubtedDistance.period() {
                node.is_doubted = false;
            }
            node.is_in_reach = distances.reaches(kind);
            node.is_asked = node.is_in_reach && is_asked(kind);
        }
        self.followed_at = now;

        // Its answer may have come during a pause, so it is flooded again.
        if let Some(open) = self.open.take_if(|open| !open.has_timed_out && clock.listening_since(open.at) > open.at) {
            self.interrupted_since.get_or_insert(open.at);
        }
        if self.awaited().is_none_or(|kind| !self.nodes[kind as usize].owes_answer) {
            self.interrupted_since = None;
        }
        // Even if the distance has been withdrawn, or a liar could make every check wait for almost its whole time.
        if let Some(open) = &mut self.open
            && !open.has_timed_out
            && clock.has_listened(Timer::FloodedCheck, self.interrupted_since.unwrap_or(open.at))
        {
            open.has_timed_out = true;
            self.nodes.iter_mut().for_each(|node| node.is_doubted |= node.owes_answer);
        }
    }

    /// The node that a check waits for.
    pub fn awaited(&self) -> Option<Destination> {
        let mut nodes = self.nodes.iter().zip(TRUSTED);
        nodes.find(|(node, _)| node.is_in_reach && !node.is_doubted).map(|(_, kind)| kind)
    }

    /// A node of this kind has answered some query on a route.
    pub fn note_routed_answer(&mut self, by: Destination) {
        self.no_better_than(by).for_each(|node| (node.is_asked, node.silence) = (false, Duration::ZERO));
        self.note_answer(by);
    }

    /// It has answered by any way.
    pub fn note_answer(&mut self, by: Destination) {
        self.no_better_than(by).for_each(|node| (node.owes_answer, node.is_doubted) = (false, false));
    }

    /// Takes an answer that the floor has brought, if it is to the last flooded check.
    pub fn hear(&mut self, answer: &Answer) -> Option<Heard> {
        let digest = answer.report.signed.confirmation.query;
        let open = self.open.as_mut().filter(|open| open.digest == digest)?;
        open.answered_by = Some(answer.destination);
        Some(Heard::Retry(open.payees.clone()))
    }

    fn no_better_than(&mut self, by: Destination) -> impl Iterator<Item = &mut Node> {
        self.nodes.iter_mut().skip(by as usize)
    }

    /// Whether this kind of node has answered nothing on a route for so long that it is not merely slow. That leaves a
    /// flooded check just its time within [`Timer::LongestCheck`].
    fn is_silent(&self, clock: &Clock, kind: Destination) -> bool {
        let patience = Timer::LongestCheck.period() - Timer::FloodJitter.period() - Timer::FloodedCheck.period();
        let left = patience.saturating_sub(self.nodes[kind as usize].silence);
        clock.reached(self.followed_at + left)
    }

    fn is_free(&self, awaited: Destination) -> bool {
        self.open.as_ref().is_none_or(|open| open.has_timed_out || open.answered_by.is_some_and(|by| by <= awaited))
    }
}

impl LightWallet {
    pub(super) fn flood_checks_if_silent(&mut self, clock: &Clock, floor: &mut Floor) {
        let Some(awaited) = self.flooded_checks.awaited() else { return };
        let mut overdue = self.checks.overdue(clock);
        if overdue.is_empty() && !self.payees.is_overdue(clock) || !self.flooded_checks.is_free(awaited) {
            return;
        }
        let has_route = self.has_had_route(clock);
        if has_route && !self.flooded_checks.is_silent(clock, awaited) || !floor.may_flood(clock, Purpose::Check) {
            return;
        }
        overdue.truncate(MOST_CHECKED);
        let query = self.query_for_checks(overdue);
        let digest = query.digest(self.held().network());
        self.queries.remember(digest);
        let payees = query.question.payees().to_vec();
        self.flooded_checks.open =
            Some(Open { digest, at: clock.now(), payees, answered_by: None, has_timed_out: false });
        self.flooded_checks.nodes.iter_mut().for_each(|node| node.owes_answer = node.is_in_reach);
        clock.wake_after(Timer::FloodedCheck);
        floor.flood(clock, self.holdings.held.network(), query);
    }
}

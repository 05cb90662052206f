//! A light wallet's own queries, while they can still be answered.
//!
//! It has one query open on its route. A full node goes on reporting changes to that, so a new one replaces it only when
//! there is something new to ask, and never before the last has had its answer or its time. If the route is silent, the
//! wallet also asks once through every neighbour that claims to have a route.
//!
//! When the route changes, the query is repeated, since a link that it crossed may be gone. That is not done at once. Most
//! changes leave the old path standing, and a congested route changes faster than any answer comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, Network};
use kestrel_sync::{Clock, Peer, Timer};

use crate::penalties::MOST_MISSES;
use crate::query::MOST_REPORTS;
use crate::route::Expected;
use crate::{Destination, Message, Query, Report, Router, Want};

/// The labels of the query on the route, and of those through every neighbour.
const ROUTED: u32 = 0;
const RETRY: u32 = 1;
/// The time allowed for an answer is doubled after each silence, at most so many times.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct Queries {
    /// By label and link.
    sent: BTreeMap<(u32, Peer), Sent>,
    /// The next hop, and the epoch of its route, when it last looked.
    route: Option<(Peer, u32, Destination)>,
    /// Whether that has changed since the last query on the route.
    is_rerouted: bool,
    /// How many queries in a row have had no answer on the route.
    silences: u32,
    /// Whether the route has failed since it last asked through every neighbour.
    has_failed: bool,
}

struct Sent {
    digest: Hash,
    expected: Expected,
    /// That of the route on which it was sent.
    epoch: u32,
    /// None once it has been answered, or its time is up.
    due_at: Option<Duration>,
    reports: u32,
    asked: Asked,
}

/// What a query did, which bears on what its first report means.
#[derive(Clone, Default)]
pub(super) struct Asked {
    /// The blocks that were due, each with the end of the page of its chain that went with the query.
    pub blocks: BTreeMap<BlockId, Option<BlockId>>,
    pub wants: Vec<Want>,
    pub payees: Vec<Address>,
}

/// Whether a new query may replace the one on the route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    /// There is no route, or the last query still has time.
    Wait,
    /// It may, if there is something to ask.
    Free,
    /// It must, since no more reports can be expected.
    Due,
}

/// An authentic report.
pub(super) struct Answer {
    pub destination: Destination,
    /// Empty unless it is the first on its query.
    pub asked: Asked,
}

impl Queries {
    /// Follows the router. Returns whether the route now ends at another kind of node.
    pub fn follow_route(&mut self, router: &Router) -> bool {
        let route = router.next_hop().zip(router.route()).map(|(peer, it)| (peer, it.epoch, it.destination));
        if route == self.route {
            return false;
        }
        if route.map(|(peer, ..)| peer) != self.route.map(|(peer, ..)| peer) {
            // The time that one neighbour has wasted is not granted to the next.
            self.silences = self.silences.min(1);
        }
        let is_other_kind = route.map(|(.., destination)| destination) != self.route.map(|(.., it)| it);
        self.route = route;
        self.is_rerouted = true;
        is_other_kind
    }

    /// Gives up on the queries whose time is up.
    pub fn expire(&mut self, clock: &Clock, router: &mut Router) {
        self.sent.retain(|(_, peer), _| router.heard(*peer).is_some());
        for ((label, peer), sent) in &mut self.sent {
            let has_expired = sent.due_at.take_if(|at| clock.reached(*at)).is_some();
            if has_expired && *label == ROUTED {
                self.silences += 1;
                self.has_failed = true;
                if self.silences >= MOST_MISSES {
                    router.note_failure(clock.now(), *peer);
                }
            }
        }
    }

    pub fn turn(&self, clock: &Clock) -> Turn {
        let Some((next_hop, ..)) = self.route else { return Turn::Wait };
        let Some(sent) = self.routed() else { return Turn::Due };
        // Another neighbour is tried before the last one's penalty is over, however often that one has been silent.
        let (is_same_hop, pause) = (self.sent.contains_key(&(ROUTED, next_hop)), Timer::QueryAgain.period());
        let pause = if is_same_hop { self.with_backoff(pause) } else { pause };
        if self.is_rerouted && clock.reached(sent.expected.sent_at() + pause) {
            return Turn::Due;
        }
        if sent.due_at.is_some() || !clock.expired(Timer::QueryGap, sent.expected.sent_at()) {
            Turn::Wait
        } else if sent.reports == 0
            || sent.reports == MOST_REPORTS
            || clock.expired(Timer::IdleQuery, sent.expected.sent_at())
        {
            Turn::Due
        } else {
            Turn::Free
        }
    }

    /// Whether the route has failed since the last call.
    pub fn take_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failed)
    }

    /// What the queries that have no answer yet want proved.
    pub fn awaited(&self) -> impl Iterator<Item = &Want> {
        self.sent.values().filter(|sent| sent.due_at.is_some()).flat_map(|sent| &sent.asked.wants)
    }

    /// Sends a query on the route, or through every neighbour if it is a retry.
    pub fn send(
        &mut self,
        clock: &Clock,
        network: &Network,
        router: &mut Router,
        query: &Query,
        asked: &Asked,
    ) -> Vec<(Peer, Message)> {
        let (label, digest) = (if query.question.is_retry { RETRY } else { ROUTED }, query.digest(network));
        if label == ROUTED {
            if self.routed().is_some_and(|sent| sent.due_at.is_some()) {
                self.silences += 1;
            }
            self.sent.retain(|(label, _), _| *label == RETRY);
            self.is_rerouted = false;
        }
        let mut out = Vec::new();
        let expectations = router
            .routed_neighbours()
            .map(|(peer, route)| (peer, route.epoch, Expected::of(clock.now(), route, query)));
        for (peer, epoch, expected) in Vec::from_iter(expectations) {
            // A neighbour's route gets one retry at a time, and no second one until its answer could have been late.
            let is_recent =
                |sent: &Sent| sent.due_at.is_some() || !clock.expired(Timer::Check, sent.expected.sent_at());
            let is_open = self.sent.get(&(label, peer)).is_some_and(|sent| sent.epoch == epoch && is_recent(sent));
            if is_open || label == ROUTED && Some(peer) != router.next_hop() {
                continue;
            }
            let due_at = clock.now() + self.with_backoff(router.note_query(clock, peer, query));
            clock.reached(due_at);
            let asked = asked.clone();
            self.sent.insert((label, peer), Sent { digest, expected, epoch, due_at: Some(due_at), reports: 0, asked });
            out.push((peer, Message::Query { label, hops_left: u8::MAX, query: Box::new(query.clone()) }));
        }
        out
    }

    /// Checks that a report answers one of the queries. `minute` is the ledger's clock.
    pub fn hear(
        &mut self,
        clock: &Clock,
        network: &Network,
        router: &mut Router,
        (peer, label): (Peer, u32),
        report: &Report,
        minute: u32,
    ) -> Option<Answer> {
        let sent = self.sent.get_mut(&(label, peer))?;
        let destination = report.verify(network, &sent.digest, sent.reports, minute)?;
        (sent.reports, sent.due_at) = (report.signed.confirmation.counter, None);
        let is_as_expected = router.note_answer(clock.now(), peer, &sent.expected, destination);
        if label == ROUTED {
            self.silences = 0;
            self.has_failed |= !is_as_expected;
        }
        Some(Answer { destination, asked: std::mem::take(&mut sent.asked) })
    }

    /// The last query that was sent on the route.
    fn routed(&self) -> Option<&Sent> {
        self.sent.iter().find(|((label, _), _)| *label == ROUTED).map(|(_, sent)| sent)
    }

    fn with_backoff(&self, time: Duration) -> Duration {
        time * (1 << self.silences.min(MOST_DOUBLINGS))
    }
}

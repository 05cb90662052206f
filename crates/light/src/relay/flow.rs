//! One query at one device, from when it is passed on until its reports end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::Hash;
use kestrel_sync::{Clock, Peer};

use crate::{Destination, Message, Query, Router};

/// A query that has gone out on one link goes out on any other with half of the hops that it has left, and only if it has so many.
/// So a copy can be copied once more, which gets it out of a neighbourhood that one liar has drawn, but it cannot flood the
/// mesh, however routes change.
const HOPS_TO_COPY: u8 = 64;
/// One link has outrun another if it brings the answer to the same query so many times as fast.
const OUTRUN: u32 = 4;

/// Who waits for a query's reports.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Asker {
    /// This device's wallet, which asks along its route.
    Wallet,
    /// The same, asking through this neighbour and no other.
    WalletThrough(Peer),
    /// A neighbour, with its label for the query.
    Neighbour(Peer, u32),
}

pub(super) struct Flow {
    pub digest: Hash,
    pub since: Duration,
    pub is_retry: bool,
    pub askers: BTreeSet<Asker>,
    /// The links on which it has been sent, and that have not answered.
    pub attempts: BTreeMap<Peer, Attempt>,
    pub state: State,
}

pub(super) enum State {
    Unanswered(Unanswered),
    Answered(Answered),
}

pub(super) struct Unanswered {
    pub held: Held,
    /// When the answer on the first link became overdue, or will. Neither a new route nor a new link puts that off.
    pub due_at: Option<Duration>,
}

/// A query that may have to be sent on.
#[derive(Clone)]
pub(super) struct Held {
    pub query: Box<Query>,
    pub hops_left: u8,
    pub bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Answered {
    /// The link that answered first. Only its later reports are taken, since they say what has changed since its first.
    pub source: Peer,
    /// When the query was sent on that link, and how long its answer took.
    pub sent_at: Duration,
    pub took: Duration,
    pub reports: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sent_at: Duration,
    /// Where the neighbour's route claimed to end.
    pub claimed: Destination,
    /// None once that time has passed, or a worthless answer has come.
    pub due_at: Option<Duration>,
}

impl Asker {
    /// The link to which its queries should go now, if they do not end here.
    pub fn next_hop(self, router: &Router) -> Option<Peer> {
        match self {
            Self::Wallet => router.next_hop(),
            Self::WalletThrough(peer) => Some(peer),
            Self::Neighbour(peer, _) => router.next_hop_for(peer),
        }
    }

    pub fn neighbour(self) -> Option<Peer> {
        match self {
            Self::Neighbour(peer, _) => Some(peer),
            Self::Wallet | Self::WalletThrough(_) => None,
        }
    }
}

impl Held {
    /// Whether its report may be large.
    pub fn wants_proofs(&self) -> bool {
        !self.query.question.wants.is_empty()
    }
}

impl Unanswered {
    pub fn is_overdue(&self, clock: &Clock) -> bool {
        self.due_at.is_some_and(|at| at <= clock.now())
    }
}

impl Answered {
    /// Until when another link is waited for: one that had the query earlier until it has been outrun, and any other for as
    /// long as it can still outrun this one.
    pub fn race_ends_at(&self, other: &Attempt) -> Duration {
        if other.sent_at < self.sent_at {
            other.sent_at + self.took * OUTRUN
        } else {
            other.sent_at + self.took / OUTRUN
        }
    }
}

impl Flow {
    pub fn new(now: Duration, digest: Hash, held: Held) -> Self {
        let is_retry = held.query.question.is_retry;
        let state = State::Unanswered(Unanswered { held, due_at: None });
        Self { digest, since: now, is_retry, askers: BTreeSet::new(), attempts: BTreeMap::new(), state }
    }

    /// An earlier asker must not be able to keep the query from going as far as this one's may.
    pub fn add_asker(&mut self, asker: Asker, hops_left: u8) {
        self.askers.insert(asker);
        if let State::Unanswered(Unanswered { held, .. }) = &mut self.state {
            held.hops_left = held.hops_left.max(hops_left);
        }
    }

    /// The least that an honest route to this destination gives. A retry is answered by the first certified node on the way.
    pub fn least_answer(&self, claimed: Destination) -> Destination {
        if self.is_retry { claimed.max(Destination::Certified) } else { claimed }
    }

    /// The message that sends it on a link, unless it is there already.
    pub fn send(&mut self, clock: &Clock, router: &Router, peer: Peer, label: u32) -> Option<(Peer, Message)> {
        let is_copy = !self.attempts.is_empty();
        let State::Unanswered(Unanswered { held, due_at }) = &mut self.state else { return None };
        if self.attempts.contains_key(&peer) || is_copy && held.hops_left < HOPS_TO_COPY {
            return None;
        }
        let (route, hops_left) = (router.heard(peer)?, if is_copy { held.hops_left / 2 } else { held.hops_left });
        let answer_due_at = clock.now() + router.patience(peer, &held.query);
        due_at.get_or_insert(answer_due_at);
        let attempt = Attempt { sent_at: clock.now(), claimed: route.destination, due_at: Some(answer_due_at) };
        self.attempts.insert(peer, attempt);
        Some((peer, Message::Query { label, hops_left: hops_left.saturating_sub(1), query: held.query.clone() }))
    }

    /// The times at which it may need attention.
    pub fn deadlines(&self) -> impl Iterator<Item = Duration> {
        let of_attempts = self.attempts.values().filter_map(|attempt| match &self.state {
            State::Unanswered(_) => attempt.due_at,
            State::Answered(answered) => Some(answered.race_ends_at(attempt)),
        });
        of_attempts.chain(self.unanswered().and_then(|unanswered| unanswered.due_at))
    }

    /// Whether two links are still being compared on it. That goes on without askers, or one could cancel to shield a liar.
    pub fn is_racing(&self) -> bool {
        match &self.state {
            State::Unanswered(_) => self.attempts.len() > 1 && self.attempts.values().any(|it| it.due_at.is_some()),
            State::Answered(_) => !self.attempts.is_empty(),
        }
    }

    pub fn unanswered(&self) -> Option<&Unanswered> {
        match &self.state {
            State::Unanswered(unanswered) => Some(unanswered),
            State::Answered(_) => None,
        }
    }

    pub fn is_asked_by(&self, peer: Peer) -> bool {
        self.askers.iter().any(|asker| asker.neighbour() == Some(peer))
    }

    /// Whether it may go through any neighbour.
    pub fn may_be_hedged(&self) -> bool {
        !self.askers.iter().any(|asker| matches!(asker, Asker::WalletThrough(_)))
    }

    /// The best node that its askers can expect to reach now.
    pub fn best_destination(&self, router: &Router) -> Option<Destination> {
        let next_hops = self.askers.iter().filter_map(|asker| asker.next_hop(router));
        next_hops.filter_map(|peer| router.heard(peer)).map(|route| route.destination).min()
    }

    /// The links that it has not been on, and that claim to lead to as good an answer as can be had. There are none while
    /// it seems only to be waiting its turn.
    ///
    /// A path that lists this device is most likely a loop. But it may be a lie, so the wallet here tries those too.
    pub fn alternatives(&self, clock: &Clock, router: &Router) -> Vec<Peer> {
        let has_hops = self.unanswered().is_some_and(|unanswered| unanswered.held.hops_left >= HOPS_TO_COPY);
        let is_queued = self.attempts.iter().any(|(peer, attempt)| router.is_queued(clock, *peer, attempt.sent_at));
        if !self.may_be_hedged() || !has_hops || is_queued {
            return Vec::new();
        }
        let Some(best) = self.best_destination(router) else { return Vec::new() };
        let mut alternatives = Vec::new();
        for (peer, route) in router.routed_neighbours() {
            // A neighbour that asks for it too may only be echoing it, and may have another way.
            let is_new =
                !self.attempts.contains_key(&peer) && self.askers.iter().any(|it| it.neighbour() != Some(peer));
            let may_lead_on = !router.is_loop(peer) || self.askers.contains(&Asker::Wallet) && router.has_all_failed();
            if is_new && may_lead_on && route.destination <= self.least_answer(best) {
                alternatives.push(peer);
            }
        }
        alternatives
    }

    /// Whether some neighbour that has it may yet bring as good an answer as can be had.
    pub fn is_under_way(&self, router: &Router) -> bool {
        let best = self.best_destination(router).unwrap_or(Destination::Full);
        let leads_on = |peer: Peer| router.heard(peer).is_some_and(|route| route.destination <= best);
        self.attempts.iter().any(|(peer, it)| it.due_at.is_some() && leads_on(*peer) && !self.is_asked_by(*peer))
    }

    /// The links on which others still keep it.
    pub fn links(&self) -> impl Iterator<Item = Peer> {
        let source = match self.state {
            State::Answered(answered) => Some(answered.source),
            State::Unanswered(_) => None,
        };
        self.attempts.keys().copied().chain(source)
    }
}

//! One flooded query at one device, with its answers and what each link has had of them.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::Hash;
use kestrel_sync::{Clock, Peer, Timer};
use serde::Serialize;

use super::{Age, FloodedQuery, Purpose};
use crate::{Destination, Message, Report};

/// After so many answers, a slot takes only one from a better kind of node.
const MOST_ANSWERS: usize = 8;

pub(super) struct Slot {
    pub flooded: Box<FloodedQuery>,
    pub digest: Hash,
    pub query_bytes: usize,
    /// What it was when it came.
    pub age: Age,
    since: Duration,
    /// Whether its asker's budget has paid for it. Until then it goes nowhere.
    pub is_paid: bool,
    /// What this device will answer it as, if it has taken it on.
    pub taken_as: Option<Destination>,
    /// Those that no other makes needless: one, or for a head query up to two. The latest head comes first.
    answers: Vec<HeldAnswer>,
    answers_taken: usize,
    /// The links on which it has come. They are owed its answers.
    pub askers: BTreeSet<Peer>,
    /// The links on which an older one has come. They are shown this one, so that an asker who has restarted learns how
    /// far its numbers had got.
    pub behind: BTreeSet<Peer>,
    sent: BTreeSet<Peer>,
}

struct HeldAnswer {
    report: Box<Report>,
    by: Destination,
    bytes: usize,
    /// The links that have it, or one that is as good.
    known_to: BTreeSet<Peer>,
}

/// What a slot has to send on a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Due {
    Query,
    Answer(usize),
}

impl Slot {
    pub fn new(clock: &Clock, flooded: Box<FloodedQuery>, digest: Hash, age: Age) -> Self {
        Self {
            query_bytes: size(&flooded),
            flooded,
            digest,
            age,
            since: clock.now(),
            is_paid: false,
            taken_as: None,
            answers: Vec::new(),
            answers_taken: 0,
            askers: BTreeSet::new(),
            behind: BTreeSet::new(),
            sent: BTreeSet::new(),
        }
    }

    /// An asker that has restarted may use a number again, so the digest breaks ties.
    pub fn version(&self) -> (u64, Hash) {
        (self.flooded.number, self.digest)
    }

    pub fn answered_by(&self) -> Option<Destination> {
        self.answers.iter().map(|answer| answer.by).min()
    }

    pub fn is_recent(&self, clock: &Clock) -> bool {
        self.is_paid && self.age == Age::Fresh && clock.now() < self.since + Timer::FloodCrowd.period()
    }

    pub fn has_expired(&self, clock: &Clock) -> bool {
        // Nobody waits longer for a check, and those of a whole outage would be flooded again when the ledger came back.
        let is_check = self.flooded.query.question.is_check();
        let lifetime = if is_check { Timer::LongestCheck } else { Timer::FloodLifetime };
        clock.now() >= self.since + lifetime.period()
    }

    /// Whether a node of this kind could add to its answers. Any certified node may know a later head than the others.
    pub fn has_use_for(&self, clock: &Clock, node: Destination) -> bool {
        let needed = if self.is_for_head() { Destination::Ledger } else { node };
        let mut answerers = self.answered_by().into_iter().chain(self.taken_as);
        !self.has_expired(clock) && answerers.all(|by| by > needed)
    }

    /// Whether its asker has lost her chain, and the ledger has not answered.
    pub fn seeks_lost_chain(&self, clock: &Clock) -> bool {
        self.flooded.query.question.is_for_lost_chain() && self.has_use_for(clock, Destination::Ledger)
    }

    /// Whether an answer would add to those that it has.
    pub fn lacks(&self, by: Destination, report: &Report) -> bool {
        if self.answered_by().is_none_or(|best| by < best) {
            return true;
        }
        let is_as_good = |held: &HeldAnswer| held.by <= by && self.height(&held.report) >= self.height(report);
        self.answers_taken < MOST_ANSWERS && !self.answers.iter().any(is_as_good)
    }

    /// Keeps an answer that it lacks, and returns its size.
    pub fn add_answer(&mut self, by: Destination, report: Box<Report>) -> usize {
        let (height, bytes) = (self.height(&report), size(&report));
        let mut answers = std::mem::take(&mut self.answers);
        answers.retain(|held| held.by < by || self.height(&held.report) > height);
        answers.push(HeldAnswer { report, by, bytes, known_to: BTreeSet::new() });
        answers.sort_by_key(|held| std::cmp::Reverse(self.height(&held.report)));
        self.answers = answers;
        self.answers_taken += 1;
        bytes
    }

    /// A neighbour has sent this answer, so it needs none that is no better.
    pub fn note_known(&mut self, peer: Peer, by: Destination, report: &Report) {
        for index in 0..self.answers.len() {
            let held = &self.answers[index];
            if by <= held.by && self.height(report) >= self.height(&held.report) {
                self.answers[index].known_to.insert(peer);
            }
        }
    }

    /// What to send next on a link through which this kind of node may be in reach, and its size.
    pub fn due(&self, clock: &Clock, peer: Peer, in_reach: Option<Destination>) -> Option<(Due, usize)> {
        if !self.is_paid {
            return None;
        }
        if self.askers.contains(&peer)
            && let Some(index) = self.answers.iter().position(|answer| !answer.known_to.contains(&peer))
        {
            return Some((Due::Answer(index), self.answers[index].bytes));
        }
        // Any light wallet may hold blocks of a lost chain.
        let is_for_all = !self.askers.contains(&peer) && self.seeks_lost_chain(clock);
        let is_of_use =
            is_for_all || self.behind.contains(&peer) || in_reach.is_some_and(|node| self.has_use_for(clock, node));
        if is_of_use && !self.sent.contains(&peer) { Some((Due::Query, self.query_bytes)) } else { None }
    }

    pub fn send(&mut self, peer: Peer, due: Due) -> Message {
        match due {
            Due::Query => {
                self.sent.insert(peer);
                Message::FloodedQuery(self.flooded.clone())
            }
            Due::Answer(index) => {
                self.answers[index].known_to.insert(peer);
                Message::FloodedReport(self.flooded.key(), self.answers[index].report.clone())
            }
        }
    }

    pub fn link_down(&mut self, peer: Peer) {
        let known_to = self.answers.iter_mut().map(|answer| &mut answer.known_to);
        for links in known_to.chain([&mut self.askers, &mut self.behind, &mut self.sent]) {
            links.remove(&peer);
        }
    }

    /// Whether it is kept only to spot replays.
    pub fn is_finished(&self, clock: &Clock) -> bool {
        let is_delivered =
            !self.answers.is_empty() && self.answers.iter().all(|answer| answer.known_to.is_superset(&self.askers));
        self.has_expired(clock) || is_delivered && clock.now() >= self.since + Timer::LostQuery.period()
    }

    pub fn bytes(&self) -> usize {
        self.query_bytes + self.answers.iter().map(|answer| answer.bytes).sum::<usize>()
    }

    fn is_for_head(&self) -> bool {
        self.flooded.key().purpose == Purpose::Head
    }

    /// How far an answer takes the asker's chain, if that is what was asked, and then whether it has the signature that she wants.
    fn height(&self, report: &Report) -> (u32, bool) {
        let is_signed = |asker| report.evidence.runs.iter().any(|run| run.proof.is_some() && run.account == asker);
        match report.signed.confirmation.head {
            Some(head) if self.is_for_head() => {
                (head.seq, is_signed(head.account) && self.flooded.query.question.is_for_signature())
            }
            _ => (0, false),
        }
    }
}

fn size(value: &impl Serialize) -> usize {
    postcard::to_stdvec(value).expect("plain data always serialises").len()
}

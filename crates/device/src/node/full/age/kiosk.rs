//! The head queries that a certified node answers in the ledger's name, though it is no gateway.
//!
//! It does so only on a stamp whose challenge left after the query had come, and in which the ledger says that it has no later
//! block of the asker's. The root that it names tells an old disk how much has been settled. So the node waits until it proves
//! accounts at that stamp's checkpoint, or names that checkpoint if it has a backlog.
//! If any node on the way has a later block, the answer is in this node's own name.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::Hash;
use kestrel_light::{Arrival, LedgerWord, Question};
use kestrel_sync::{Peer, Timer};

use crate::message::age::{Ask, Asker, MOST_ACCOUNTS};

/// So many may wait. The askers of older ones go to the gateway.
const MOST_WAITING: usize = 8192;

#[derive(Default)]
pub(crate) struct KioskQueries {
    queue: VecDeque<KioskQuery>,
    /// Whether the last stamp said nothing of the askers. The next ask then has only one.
    is_ledger_unready: bool,
}

pub(super) struct KioskQuery {
    pub arrival: Arrival,
    pub question: Question,
    pub digest: Hash,
    asker: Asker,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    New,
    /// Its asker is in the challenge that left on this link at this time.
    Challenged(Peer, Duration),
    /// The ledger had no later block when it stamped that challenge, at this checkpoint.
    Stamped(Duration, u64),
    Outdated,
}

impl KioskQuery {
    /// What lets the answer be in the ledger's name.
    pub fn word(&self) -> Option<LedgerWord> {
        let Stage::Stamped(asked_at, checkpoint) = self.stage else { return None };
        Some(LedgerWord { asked_at, checkpoint, leased_to: Some(self.asker.seq) })
    }

    fn wants_challenge(&self, now: Duration, upstream: Peer) -> bool {
        match self.stage {
            Stage::New => true,
            Stage::Challenged(peer, at) => peer != upstream || is_stale(now, at),
            Stage::Stamped(at, _) => is_stale(now, at),
            Stage::Outdated => false,
        }
    }
}

fn is_stale(now: Duration, sent_at: Duration) -> bool {
    now >= sent_at + Timer::StaleAge.period()
}

impl KioskQueries {
    pub(super) fn push(&mut self, arrival: Arrival, question: Question, digest: Hash, asker: Asker) {
        if self.queue.len() == MOST_WAITING {
            self.queue.pop_front();
        }
        self.queue.push_back(KioskQuery { arrival, question, digest, asker, stage: Stage::New });
    }

    pub fn forget(&mut self, is_over: impl Fn(&Arrival) -> bool) {
        self.queue.retain(|query| !is_over(&query.arrival));
    }

    pub(super) fn wants_challenge(&self, now: Duration, upstream: Peer) -> bool {
        self.queue.iter().any(|query| query.wants_challenge(now, upstream))
    }

    /// The askers to name in the challenge that leaves now.
    pub(super) fn challenge(&mut self, now: Duration, upstream: Peer) -> Ask {
        let most = if self.is_ledger_unready { 1 } else { MOST_ACCOUNTS };
        let mut askers = BTreeSet::new();
        for query in self.queue.iter_mut().filter(|query| query.wants_challenge(now, upstream)) {
            if askers.len() < most || askers.contains(&query.asker) {
                askers.insert(query.asker);
                query.stage = Stage::Challenged(upstream, now);
            }
        }
        Ask(askers.into_iter().collect())
    }

    /// Takes the stamp on the challenge that left at this time, with its checkpoint if it covers the askers. Any earlier
    /// challenge has been lost.
    pub(super) fn hear(&mut self, sent_at: Duration, checkpoint: Option<u64>) {
        for query in &mut self.queue {
            let Stage::Challenged(_, at) = query.stage else { continue };
            if at == sent_at {
                self.is_ledger_unready = checkpoint.is_none();
                query.stage = checkpoint.map_or(Stage::New, |checkpoint| Stage::Stamped(at, checkpoint));
            } else if at < sent_at {
                query.stage = Stage::New;
            }
        }
    }

    pub(super) fn note_outdated(&mut self, askers: &BTreeSet<Asker>) {
        for query in self.queue.iter_mut().filter(|query| askers.contains(&query.asker)) {
            query.stage = Stage::Outdated;
        }
    }

    /// Those that may be answered by a node that proves accounts at this checkpoint.
    pub(super) fn take_ready(&mut self, now: Duration, root: u64) -> Vec<KioskQuery> {
        let is_ready = |query: &KioskQuery| match query.stage {
            Stage::Stamped(at, checkpoint) => checkpoint <= root && !is_stale(now, at),
            Stage::Outdated => true,
            Stage::New | Stage::Challenged(..) => false,
        };
        if !self.queue.iter().any(is_ready) {
            return Vec::new();
        }
        let (ready, waiting): (Vec<_>, Vec<_>) = self.queue.drain(..).partition(is_ready);
        self.queue = waiting.into();
        ready
    }
}

//! The head queries that a full node has taken on, and cannot answer yet.
//!
//! Any node keeps them waiting while it may lack blocks. A gateway, which answers in the ledger's name, also waits for the
//! ledger's own word on each asker. That comes in the response to a challenge which left after the query had come.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash};
use kestrel_light::{Arrival, Question};
use kestrel_sync::{Clock, Peer, Timer};

use super::age::{Heads, MOST_ACCOUNTS};

/// So many may wait. The askers of older ones ask again.
const MOST_WAITING: usize = 8192;

#[derive(Default)]
pub(super) struct WaitingHeadQueries {
    queue: VecDeque<HeadQuery>,
    /// Whether the ledger's last response named no heads. The next challenge then asks about one account only.
    is_ledger_unready: bool,
    /// At the ledger: when it last gave a gateway such a response, unless that gateway has had time to ask again.
    refused_at: Option<Duration>,
}

pub(super) struct HeadQuery {
    pub arrival: Arrival,
    pub question: Question,
    pub digest: Hash,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    New,
    /// Its asker is in the challenge that left on this link at this time.
    Challenged(Peer, Duration),
    /// The ledger has answered, and has named this block if the gateway lacked it.
    Vouched(Option<BlockId>),
}

impl Stage {
    fn wants_challenge(self, uplink: Peer) -> bool {
        match self {
            Self::New => true,
            Self::Challenged(peer, _) => peer != uplink,
            Self::Vouched(_) => false,
        }
    }
}

impl WaitingHeadQueries {
    pub fn push(&mut self, arrival: Arrival, question: Question, digest: Hash) {
        if self.queue.len() == MOST_WAITING {
            self.queue.pop_front();
        }
        self.queue.push_back(HeadQuery { arrival, question, digest, stage: Stage::New });
    }

    pub fn forget(&mut self, is_over: impl Fn(&Arrival) -> bool) {
        self.queue.retain(|query| !is_over(&query.arrival));
    }

    /// Whether any owner waits for this node's answer, here or at a gateway.
    pub fn has_owners_waiting(&self) -> bool {
        !self.queue.is_empty() || self.refused_at.is_some()
    }

    pub fn note_refusal(&mut self, clock: &Clock) {
        self.refused_at = Some(clock.now());
    }

    pub fn expire_refusal(&mut self, clock: &Clock) {
        self.refused_at.take_if(|at| clock.expired(Timer::DatabaseRead, *at));
    }

    pub fn wants_challenge(&self, uplink: Peer) -> bool {
        self.queue.iter().any(|query| query.stage.wants_challenge(uplink))
    }

    /// The askers to name in the challenge that leaves now.
    pub fn challenge(&mut self, uplink: Peer, now: Duration) -> Vec<Address> {
        let most = if self.is_ledger_unready { 1 } else { MOST_ACCOUNTS };
        let mut askers = BTreeSet::new();
        for query in self.queue.iter_mut().filter(|query| query.stage.wants_challenge(uplink)) {
            if askers.len() < most || askers.contains(&query.question.asker) {
                askers.insert(query.question.asker);
                query.stage = Stage::Challenged(uplink, now);
            }
        }
        askers.into_iter().collect()
    }

    /// Takes the response to the challenge that left at this time. Any earlier one has been lost.
    pub fn hear(&mut self, sent_at: Duration, heads: &Heads) {
        for query in &mut self.queue {
            let Stage::Challenged(_, at) = query.stage else { continue };
            self.is_ledger_unready = *heads == Heads::Unknown;
            match heads {
                Heads::Later(heads) if at == sent_at => {
                    query.stage =
                        Stage::Vouched(heads.iter().find(|head| head.account == query.question.asker).copied());
                }
                _ if at <= sent_at => query.stage = Stage::New,
                _ => {}
            }
        }
    }

    /// All of them, for a node that answers in its own name.
    pub fn take_all(&mut self) -> VecDeque<HeadQuery> {
        std::mem::take(&mut self.queue)
    }

    /// Those that a gateway may answer. `has_reached` says whether its copy of a chain is at least as long as that block's.
    pub fn take_vouched(&mut self, has_reached: impl Fn(&BlockId) -> bool) -> VecDeque<HeadQuery> {
        let is_ready = |query: &HeadQuery| matches!(query.stage, Stage::Vouched(head) if head.iter().all(&has_reached));
        let ready;
        (ready, self.queue) = self.take_all().into_iter().partition(is_ready);
        ready
    }
}

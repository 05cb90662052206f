//! The head queries that a full node has taken on, and cannot answer yet.
//!
//! Any node keeps them waiting while it may lack blocks. A gateway, which answers in the ledger's name, also waits for the
//! ledger's own word on each asker. That comes in the response to a challenge which left after the query had come. The ledger in
//! turn waits for notaries, or a shared database, that it has asked after the query or the challenge had come.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash};
use kestrel_light::{Arrival, LedgerWord, Question};
use kestrel_sync::Peer;

use crate::message::age::{Heads, MOST_ACCOUNTS};

/// So many may wait. The askers of older ones ask again.
const MOST_WAITING: usize = 8192;

#[derive(Default)]
pub(super) struct WaitingHeadQueries {
    queue: VecDeque<HeadQuery>,
    /// Whether the ledger's last response named no heads. The next challenge then asks about one account only.
    is_ledger_unready: bool,
    /// How many questions have come, and at a ledger that must confirm each, how many it has confirmed.
    questions: u64,
    confirmed: Option<u64>,
}

pub(super) struct HeadQuery {
    pub arrival: Arrival,
    pub question: Question,
    pub digest: Hash,
    number: u64,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    New,
    /// Its asker is in the challenge that left on this link at this time.
    Challenged(Peer, Duration),
    /// The ledger has answered, and has named this block if the gateway lacked it.
    Vouched(LedgerWord, Option<BlockId>),
}

impl Stage {
    fn wants_challenge(self, now: Duration, uplink: Peer) -> bool {
        match self {
            Self::New => true,
            Self::Challenged(peer, _) => peer != uplink,
            Self::Vouched(word, _) => word.is_stale(now),
        }
    }
}

impl WaitingHeadQueries {
    pub fn push(&mut self, arrival: Arrival, question: Question, digest: Hash) {
        if self.queue.len() == MOST_WAITING {
            self.queue.pop_front();
        }
        let number = self.count_question();
        self.queue.push_back(HeadQuery { arrival, question, digest, number, stage: Stage::New });
    }

    pub fn forget(&mut self, is_over: impl Fn(&Arrival) -> bool) {
        self.queue.retain(|query| !is_over(&query.arrival));
    }

    pub fn questions(&self) -> u64 {
        self.questions
    }

    /// Returns the new question's number.
    pub fn count_question(&mut self) -> u64 {
        self.questions += 1;
        self.questions
    }

    /// Takes [`crate::SettlementReport::confirmed_questions`].
    pub fn confirm(&mut self, confirmed: Option<u64>) {
        self.confirmed = confirmed;
    }

    pub fn needs_confirmation(&self) -> bool {
        self.confirmed.is_some()
    }

    pub fn is_confirmed(&self, question: u64) -> bool {
        self.confirmed.is_none_or(|confirmed| question <= confirmed)
    }

    pub fn wants_challenge(&self, now: Duration, uplink: Peer) -> bool {
        self.queue.iter().any(|query| query.stage.wants_challenge(now, uplink))
    }

    /// The askers to name in the challenge that leaves now.
    pub fn challenge(&mut self, uplink: Peer, now: Duration) -> Vec<Address> {
        let most = if self.is_ledger_unready { 1 } else { MOST_ACCOUNTS };
        let mut askers = BTreeSet::new();
        for query in self.queue.iter_mut().filter(|query| query.stage.wants_challenge(now, uplink)) {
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
                    let head = heads.iter().find(|head| head.account == query.question.asker).copied();
                    query.stage = Stage::Vouched(LedgerWord { asked_at: at, checkpoint: 0, leased_to: None }, head);
                }
                _ if at <= sent_at => query.stage = Stage::New,
                _ => {}
            }
        }
    }

    /// Those that a node may answer in its own name.
    pub fn take_confirmed(&mut self) -> VecDeque<HeadQuery> {
        let confirmed = self.queue.partition_point(|query| self.is_confirmed(query.number));
        self.queue.drain(..confirmed).collect()
    }

    /// Those that a gateway may answer. `has_reached` says whether its copy of a chain is at least as long as that block's.
    pub fn take_vouched(
        &mut self,
        now: Duration,
        has_reached: impl Fn(&BlockId) -> bool,
    ) -> Vec<(HeadQuery, LedgerWord)> {
        let mut ready = Vec::new();
        for query in std::mem::take(&mut self.queue) {
            match query.stage {
                Stage::Vouched(word, head) if !word.is_stale(now) && head.iter().all(&has_reached) => {
                    ready.push((query, word))
                }
                _ => self.queue.push_back(query),
            }
        }
        ready
    }
}

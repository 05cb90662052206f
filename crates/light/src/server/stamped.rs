//! The head queries that a node answers in the ledger's name.
//!
//! **Invariant.** No node but the ledger does so without a [`LedgerWord`] for that very query, whatever its route has become.

use std::time::Duration;

use kestrel_lattice::{Address, Hash};
use kestrel_sync::{Clock, Peer, Timer};

use super::{Arrival, Server};
use crate::{Message, Question};

/// The ledger has said how far an asker's chain goes, in a verified answer to a challenge that left after her query had come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LedgerWord {
    /// When that challenge left.
    pub asked_at: Duration,
    /// The checkpoint that the ledger had signed by then. A report names no earlier root. A gateway needs none.
    pub checkpoint: u64,
    /// The last sequence number that the word covers, if the node is to be told when the ledger gets a later block.
    pub leased_to: Option<u32>,
}

impl LedgerWord {
    /// Whether it is too old to answer on.
    pub fn is_stale(&self, now: Duration) -> bool {
        now >= self.asked_at + Timer::StaleAge.period()
    }
}

impl Server {
    /// Takes on a head query, to be answered in the ledger's name.
    pub fn add_with_word(
        &mut self,
        clock: &Clock,
        arrival: Arrival,
        question: Question,
        digest: Hash,
        word: LedgerWord,
    ) {
        self.add(clock, arrival, question, digest);
        if let Some(subscription) = self.subscriptions.get_mut(&(arrival.peer, arrival.label)) {
            subscription.word = Some(word);
        }
    }

    /// Gives back the head queries that have had no report, and that it could answer only in the node's own name.
    pub fn take_back_head_queries(&mut self, now: Duration) -> Vec<(Arrival, Question, Hash)> {
        let mut taken = Vec::new();
        for (_, key) in self.by_neighbour.values().flat_map(|share| &share.unanswered) {
            let subscription = &self.subscriptions[key];
            if subscription.question.is_head_query() && subscription.word.is_none_or(|word| word.is_stale(now)) {
                taken.push((subscription.arrival, subscription.question.clone(), subscription.digest));
            }
        }
        taken.iter().for_each(|(arrival, ..)| self.remove((arrival.peer, arrival.label)));
        taken
    }

    /// Closes those whose leases have ended. One that has had no report yet loses its word.
    pub fn revoke_stamped(&mut self, is_outdated: impl Fn(&Address, u32) -> bool) -> Vec<(Peer, Message)> {
        let mut closed = Vec::new();
        for (key, subscription) in &mut self.subscriptions {
            let leased_to = subscription.word.and_then(|word| word.leased_to);
            if leased_to.is_some_and(|seq| is_outdated(&subscription.question.asker, seq)) {
                subscription.word = None;
                if subscription.is_answered() {
                    closed.push(*key);
                }
            }
        }
        closed.iter().for_each(|key| self.remove(*key));
        closed.into_iter().map(|(peer, label)| (peer, Message::Closed(label))).collect()
    }

    /// How many signed blocks the node has been shown and could not take.
    pub fn unrooted_count(&self) -> u64 {
        self.unrooted.revision
    }

    /// The accounts and sequence numbers of those after the first so many.
    pub fn unrooted_since(&self, count: u64) -> impl Iterator<Item = (Address, u32)> {
        self.unrooted.latest((self.unrooted.revision - count) as usize)
    }
}

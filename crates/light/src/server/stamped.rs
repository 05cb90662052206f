//! The head queries that a node answers in the ledger's name, because the ledger has lately said how far the asker's chain goes.

use kestrel_lattice::Address;
use kestrel_sync::Peer;

use super::{Arrival, Server};
use crate::Message;

impl Server {
    /// Since the head query that has just been added came, the ledger has said that it has no block of the asker's after `seq`.
    /// It had then signed this checkpoint.
    pub fn note_stamped(&mut self, arrival: &Arrival, seq: u32, checkpoint: u64) {
        if let Some(subscription) = self.subscriptions.get_mut(&(arrival.peer, arrival.label)) {
            (subscription.stamped_to, subscription.least_root) = (Some(seq), checkpoint);
        }
    }

    /// Closes those for which that no longer holds. One that has had no report yet gets it in the node's own name.
    pub fn revoke_stamped(&mut self, is_outdated: impl Fn(&Address, u32) -> bool) -> Vec<(Peer, Message)> {
        let mut closed = Vec::new();
        for (key, subscription) in &mut self.subscriptions {
            if subscription.stamped_to.is_some_and(|seq| is_outdated(&subscription.question.asker, seq)) {
                subscription.stamped_to = None;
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

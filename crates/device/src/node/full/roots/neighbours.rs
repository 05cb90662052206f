//! When one full node sends another a state root.

use std::time::Duration;

use kestrel_sync::{Clock, Peer, Timer};

/// A linked full node.
#[derive(Debug, Clone, Copy)]
pub struct FullNeighbour {
    /// Its link.
    pub peer: Peer,
    /// The number of its last checkpoint that counts, by its own word, or 0 until it has said.
    pub counted: u64,
    /// Whether it gets its checkpoints from this node.
    pub is_fed: bool,
}

/// The numbers of the roots that have crossed one link.
#[derive(Default)]
pub(super) struct Link {
    /// The highest in either direction.
    highest: u64,
    last_received: u64,
    /// The highest that was sent when the neighbour had counted its checkpoint.
    highest_usable: u64,
    sent_at: Option<Duration>,
}

impl Link {
    pub fn note_received(&mut self, number: u64) {
        self.highest = self.highest.max(number);
        self.last_received = number;
    }

    pub fn note_sent(&mut self, clock: &Clock, neighbour: &FullNeighbour, number: u64) {
        self.highest = self.highest.max(number);
        if number <= neighbour.counted {
            self.highest_usable = self.highest_usable.max(number);
        }
        self.sent_at = Some(clock.now());
    }

    /// Whether to send the root with this number now. `checked_at` is when it passed its check here, if it has.
    pub fn is_due(&self, clock: &Clock, neighbour: &FullNeighbour, number: u64, checked_at: Option<Duration>) -> bool {
        let has_been_quiet = || self.sent_at.is_none_or(|at| clock.expired(Timer::RootToPeer, at));
        if number > self.highest {
            let is_at_rest = || checked_at.is_some_and(|at| clock.expired(Timer::RootAtRest, at));
            return neighbour.is_fed || is_at_rest() || has_been_quiet();
        }
        // The neighbour has had this root or a newer one. But a newer one may be of no use to it yet, and it may have
        // dropped one that came before its checkpoint.
        let may_lack = number > self.highest_usable && number != self.last_received;
        may_lack && number <= neighbour.counted && has_been_quiet()
    }
}

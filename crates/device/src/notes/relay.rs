//! The notes that a device has passed on lately, so that each goes on once and its receipt finds the way back.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_sync::{Clock, Peer, Timer};
use kestrel_wallet::note::{Note, NoteReceipt};

const MOST_REMEMBERED: usize = 256;

/// Oldest first.
#[derive(Default)]
pub(super) struct RelayedNotes(VecDeque<Relayed>);

struct Relayed {
    send: BlockId,
    payee: Address,
    /// The link that it came by, until a receipt has gone back there.
    from: Option<Peer>,
    relays_left: u8,
    at: Duration,
}

impl RelayedNotes {
    /// Whether this is a copy of a note that has just been passed on. A retry is none, nor is a copy that may go further.
    pub fn is_duplicate(&self, clock: &Clock, send: &BlockId, relays_left: u8) -> bool {
        let Some(earlier) = self.0.iter().find(|it| it.send == *send) else { return false };
        let pause = if relays_left == earlier.relays_left { Timer::NoteRetry } else { Timer::NoteEcho };
        relays_left <= earlier.relays_left && !clock.expired(pause, earlier.at)
    }

    pub fn insert(&mut self, clock: &Clock, note: &Note, from: Peer, relays_left: u8) {
        self.0.retain(|it| it.send != note.send);
        if self.0.len() == MOST_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back(Relayed {
            send: note.send,
            payee: note.payee,
            from: Some(from),
            relays_left,
            at: clock.now(),
        });
    }

    /// The link on which to pass a receipt back, if it is the payee's and the first for that note.
    pub fn take_way_back(&mut self, receipt: &NoteReceipt) -> Option<Peer> {
        let relayed = self.0.iter_mut().find(|it| it.send == receipt.send && it.from.is_some())?;
        if receipt.is_from(&relayed.payee) { relayed.from.take() } else { None }
    }
}

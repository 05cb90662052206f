//! The reports that [can wait](Report::can_wait), until their link has room for them.
//!
//! **Invariant:** the reports on one query leave in order, and one that cannot wait is never held.
//!
//! When the ledger anchors a valley's backlog, a thousand wallets behind one road each need a leaf. Their node cannot see what
//! that road carries, so it sends them all. They queue at whichever link is slowest, and there they yield to every sale.
//! See `journal/finality-on-the-phones.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_sync::{Clock, Timer};

use crate::{Message, Report};

/// These reports fill a link's queue up to half a second of its rate, or so many bytes if that is less. The rate may be a guess.
const MOST_QUEUED_BYTES: u64 = 32 << 10;
/// However long that queue is, they get one part in so many of the rate. So no flood of other messages can stop them.
const LEAST_SHARE: u32 = 4;
/// One link holds reports that take so much memory, which is a leaf for each query that it may have. Any more leave at once.
const MOST_HELD_BYTES: usize = 8 << 20;

/// What a link has yet to send.
#[derive(Debug, Clone, Copy)]
pub struct LinkQueue {
    /// The bytes that a new report would wait behind.
    pub bytes: u64,
    /// The link's rate, in bytes a second.
    pub rate: u64,
}

/// The reports that wait for one link.
#[derive(Default)]
pub struct Deferred {
    /// By their query's label, oldest first.
    held: BTreeMap<u32, Vec<Held>>,
    held_bytes: usize,
    /// The labels that have yet to have their turn in this round.
    round: VecDeque<u32>,
    /// When the next may leave even if the queue is full.
    share_due_at: Duration,
}

struct Held {
    report: Box<Report>,
    bytes: usize,
}

impl Deferred {
    /// Takes a message for the link, and returns those that must leave now.
    pub fn push(&mut self, message: Message) -> Vec<Message> {
        let has_room = self.held_bytes < MOST_HELD_BYTES;
        match message {
            Message::Report(label, report) if report.can_wait() && has_room => {
                let bytes = report.bytes();
                self.held_bytes += size_of::<Report>() + bytes;
                self.held.entry(label).or_default().push(Held { report, bytes });
                Vec::new()
            }
            Message::Report(label, _) | Message::Closed(label) => {
                let earlier = self.take(label).into_iter().map(|held| Message::Report(label, held.report));
                earlier.chain([message]).collect()
            }
            _ => vec![message],
        }
    }

    /// The neighbour wants no more reports under this label.
    pub fn cancel(&mut self, label: u32) {
        self.take(label);
    }

    /// The reports for which the link has room. All leave if its queue is not known.
    pub fn poll(&mut self, clock: &Clock, queue: Option<LinkQueue>) -> Vec<Message> {
        let mut room = queue.map_or(u64::MAX, |it| (it.rate / 2).min(MOST_QUEUED_BYTES).saturating_sub(it.bytes));
        let mut messages = Vec::new();
        while room > 0 || clock.now() >= self.share_due_at {
            let Some(label) = self.next_label() else { break };
            for Held { report, bytes } in self.take(label) {
                room = room.saturating_sub(bytes as u64);
                let sending =
                    Duration::from_secs_f64(bytes as f64 / queue.map_or(u64::MAX, |it| it.rate.max(1)) as f64);
                self.share_due_at = clock.now() + LEAST_SHARE * sending;
                messages.push(Message::Report(label, report));
            }
        }
        if !self.held.is_empty() {
            clock.wake_after(Timer::FollowUp);
        }
        messages
    }

    /// A round goes in the order of the state tree, so that each leaf [shares](crate::Repeats) most of its path with the last.
    fn next_label(&mut self) -> Option<u32> {
        if self.round.is_empty() {
            let mut labels = Vec::from_iter(self.held.keys().copied());
            labels.sort_by_key(|label| {
                let confirmation = &self.held[label][0].report.signed.confirmation;
                (confirmation.root, confirmation.head)
            });
            self.round = labels.into();
        }
        self.round.pop_front()
    }

    fn take(&mut self, label: u32) -> Vec<Held> {
        let reports = self.held.remove(&label).unwrap_or_default();
        self.held_bytes -= reports.iter().map(|held| size_of::<Report>() + held.bytes).sum::<usize>();
        reports
    }
}

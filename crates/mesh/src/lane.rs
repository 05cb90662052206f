//! Whose turn it is on one stream of one link, and how much of the neighbour's table this device may fill.
//!
//! **Invariant.** A queue holds each slot once and none of its bytes, so an asker gets one turn however often she asks. An
//! ask leaves only if the neighbour has room for it, so no honest relay drops an ask for lack of memory.

use std::collections::{BTreeMap, VecDeque};

use crate::entry::{Age, Slot};
use crate::rate::{Bucket, Rate};
use crate::timer::Clock;
use crate::wire::{Item, Label, Offence, Stream};

/// Who is offered each turn first, so that no queue starves. If that one is empty, they go in the order of [`Queue::ALL`].
const FIRST_OFFERS: [Queue; 8] = [
    Queue::Answers,
    Queue::Asks(Age::Fresh),
    Queue::Answers,
    Queue::Copies(Age::Fresh),
    Queue::Answers,
    Queue::Asks(Age::Stale),
    Queue::Answers,
    Queue::Copies(Age::Stale),
];
/// Stale asks get this fraction of the room that fresh ones have.
const STALE_SHARE: usize = 4;
const MOST_RENEWALS: usize = 4;

/// What one link may have open on one stream.
pub(crate) struct Limits {
    /// Asks that were sent to it as the next hop, and have had no answer. The rest wait nearer their askers.
    window: usize,
    asks: usize,
    bytes: usize,
    /// The bytes of copies. Routine ones get less, since they come in crowds.
    copies: Rate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    Answers,
    /// Those for which this link is the next hop.
    Asks(Age),
    /// Those that have been widened.
    Copies(Age),
}

/// Some open asks.
#[derive(Default, Clone, Copy)]
struct Load {
    asks: usize,
    bytes: usize,
}

#[derive(Default)]
struct Turns {
    order: BTreeMap<u64, Slot>,
    places: BTreeMap<Slot, u64>,
    next_place: u64,
}

pub(crate) struct Lane {
    limits: Limits,
    queues: [Turns; 5],
    turn: usize,
    sent: [Load; 2],
    in_window: [usize; 2],
    copies: [Bucket; 2],
    received: Load,
    /// The labels to cancel and to close. They go before any ask, since they make room for it.
    cancels: Vec<Label>,
    closings: Vec<Label>,
    /// Whether the cancels are worth waking the neighbour for.
    is_hurried: bool,
    renewals: VecDeque<Item>,
    pub signer_sent: Vec<u8>,
    pub signer_heard: Vec<u8>,
}

impl Limits {
    pub const fn of(stream: Stream) -> Self {
        match stream {
            Stream::Urgent => Self { window: 128, asks: 512, bytes: 512 << 10, copies: Rate::new(4 << 10, 1) },
            Stream::Routine => Self { window: 256, asks: 8192, bytes: 4 << 20, copies: Rate::new(2 << 10, 4) },
            Stream::Bulk => Self { window: 8, asks: 32, bytes: 1200 << 10, copies: Rate::new(4 << 10, 1) },
        }
    }

    /// The most asks that a neighbour can have open here, of both ages.
    pub const fn most_asks(&self) -> usize {
        self.asks + self.asks / STALE_SHARE
    }

    /// The same in bytes.
    pub const fn most_bytes(&self) -> usize {
        self.bytes + self.bytes / STALE_SHARE
    }
}

impl Queue {
    const ALL: [Self; 5] = [
        Self::Answers,
        Self::Asks(Age::Fresh),
        Self::Asks(Age::Stale),
        Self::Copies(Age::Fresh),
        Self::Copies(Age::Stale),
    ];

    fn index(self) -> usize {
        match self {
            Self::Answers => 0,
            Self::Asks(age) => 1 + age as usize,
            Self::Copies(age) => 3 + age as usize,
        }
    }
}

impl Turns {
    fn remove(&mut self, slot: Slot) {
        if let Some(place) = self.places.remove(&slot) {
            self.order.remove(&place);
        }
    }
}

impl Lane {
    pub fn new(stream: Stream) -> Self {
        let (queues, sent, in_window, copies, received) = Default::default();
        let (cancels, closings, renewals, signer_sent, signer_heard) = Default::default();
        let (limits, turn, is_hurried) = (Limits::of(stream), 0, false);
        Self {
            limits,
            queues,
            turn,
            sent,
            in_window,
            copies,
            received,
            cancels,
            closings,
            is_hurried,
            renewals,
            signer_sent,
            signer_heard,
        }
    }

    /// A slot that is waiting already keeps its place.
    pub fn enqueue(&mut self, queue: Queue, slot: Slot) {
        let turns = &mut self.queues[queue.index()];
        if !turns.places.contains_key(&slot) {
            turns.places.insert(slot, turns.next_place);
            turns.order.insert(turns.next_place, slot);
            turns.next_place += 1;
        }
    }

    pub fn dequeue(&mut self, queue: Queue, slot: Slot) {
        self.queues[queue.index()].remove(slot);
    }

    pub fn forget(&mut self, slot: Slot) {
        for turns in &mut self.queues {
            turns.remove(slot);
        }
    }

    pub fn first(&self, queue: Queue) -> Option<Slot> {
        self.queues[queue.index()].order.first_key_value().map(|(_, slot)| *slot)
    }

    pub fn has_queue(&self) -> bool {
        self.queues.iter().any(|turns| !turns.order.is_empty())
    }

    /// The queues, in the order in which they are offered the next turn.
    pub fn offers(&self) -> impl Iterator<Item = Queue> + use<> {
        std::iter::once(FIRST_OFFERS[self.turn]).chain(Queue::ALL)
    }

    pub fn end_turn(&mut self) {
        self.turn = (self.turn + 1) % FIRST_OFFERS.len();
    }

    /// Whether the neighbour has room for one more ask of so many bytes.
    pub fn has_room(&self, age: Age, bytes: usize, is_in_window: bool) -> bool {
        let share = if age == Age::Fresh { 1 } else { STALE_SHARE };
        let sent = self.sent[age as usize];
        let fits_window = !is_in_window || self.in_window[age as usize] < self.limits.window / share;
        fits_window && sent.asks < self.limits.asks / share && sent.bytes + bytes <= self.limits.bytes / share
    }

    pub fn add_sent(&mut self, age: Age, bytes: usize, is_in_window: bool) {
        let sent = &mut self.sent[age as usize];
        (sent.asks, sent.bytes) = (sent.asks + 1, sent.bytes + bytes);
        self.in_window[age as usize] += usize::from(is_in_window);
    }

    pub fn leave_window(&mut self, age: Age) {
        self.in_window[age as usize] -= 1;
    }

    pub fn remove_sent(&mut self, age: Age, bytes: usize) {
        let sent = &mut self.sent[age as usize];
        (sent.asks, sent.bytes) = (sent.asks - 1, sent.bytes - bytes);
    }

    /// Fails if the neighbour may not send one more ask of so many bytes, or does not read what is said of its asks.
    pub fn check_received(&self, bytes: usize) -> Result<(), Offence> {
        let has_room = self.received.asks < self.limits.most_asks()
            && self.received.bytes + bytes <= self.limits.most_bytes()
            && self.closings.len() < 2 * self.limits.most_asks();
        if has_room { Ok(()) } else { Err(Offence::TooManyAsks) }
    }

    pub fn add_received(&mut self, bytes: usize) {
        (self.received.asks, self.received.bytes) = (self.received.asks + 1, self.received.bytes + bytes);
    }

    pub fn remove_received(&mut self, bytes: usize) {
        (self.received.asks, self.received.bytes) = (self.received.asks - 1, self.received.bytes - bytes);
    }

    pub fn may_copy(&self, clock: &mut Clock, age: Age) -> bool {
        clock.reached(self.copies[age as usize].ready_at(self.limits.copies))
    }

    pub fn note_copy(&mut self, clock: &Clock, age: Age, bytes: usize) {
        self.copies[age as usize].spend(self.limits.copies, clock.now, bytes);
    }

    /// It waits for a frame that is leaving in any case, or for [`Self::hurry`].
    pub fn cancel(&mut self, label: Label) {
        self.cancels.push(label);
    }

    pub fn hurry(&mut self) {
        self.is_hurried = !self.cancels.is_empty();
    }

    pub fn has_cancels(&self) -> bool {
        !self.cancels.is_empty()
    }

    pub fn close(&mut self, label: Label) {
        self.closings.push(label);
    }

    /// The next label to cancel or to close. `must_cancel` says that the neighbour is being woken in any case.
    pub fn take_notice(&mut self, must_cancel: bool) -> Option<Item> {
        if (must_cancel || self.is_hurried)
            && let Some(label) = self.cancels.pop()
        {
            self.is_hurried &= !self.cancels.is_empty();
            return Some(Item::Cancel(label));
        }
        self.closings.pop().map(Item::Closed)
    }

    pub fn push_renewal(&mut self, renewal: Item) {
        if self.renewals.len() == MOST_RENEWALS {
            self.renewals.pop_front();
        }
        self.renewals.push_back(renewal);
    }

    /// A renewal waits for the answers that it lists, or its wallets would take those for withheld.
    pub fn take_renewal(&mut self) -> Option<Item> {
        if self.first(Queue::Answers).is_none() { self.renewals.pop_front() } else { None }
    }
}

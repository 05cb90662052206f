//! How long each send has waited for money that may never come, and which of them must be anchored all the same.
//!
//! Time is counted only while the ledger runs, and is kept in the database. So a restart does not reset the wait, and
//! neither an outage nor a wrong calendar can cut it short.

use std::time::Duration;

use kestrel_lattice::{BlockId, BlockStore, Hash, Lattice, Ref};

use crate::database::{Note, NoteCache};

/// The clock is saved after this share of the deadline, which is the most that a crash can add to a wait.
const SAVES_A_DEADLINE: u32 = 20_000;

pub(crate) struct Deadline {
    limit: Duration,
    /// When this process started, by its own clock and by the ledger's.
    started: Duration,
    offset: Duration,
    looked_at: Option<Duration>,
    clock: Duration,
    /// The sends that waited at the last look, each with the time since which it has, oldest first.
    waiting: Vec<(Duration, BlockId)>,
}

impl Deadline {
    pub fn new(limit: Duration, now: Duration) -> Self {
        Self {
            limit,
            started: now,
            looked_at: None,
            offset: Duration::ZERO,
            clock: Duration::ZERO,
            waiting: Vec::new(),
        }
    }

    /// Sets the clock by the notes that have just been read.
    pub fn resume(&mut self, cache: &NoteCache) {
        self.offset = time_of(cache, Note::Clock).unwrap_or_default();
    }

    /// Notes the sends that have begun to wait, and forgets those that are final. It does so once in a `gap`.
    pub fn look<S: BlockStore>(&mut self, lattice: &Lattice<S>, cache: &mut NoteCache, now: Duration, gap: Duration) {
        if self.looked_at.is_some_and(|at| now < at + gap) {
            return;
        }
        (self.looked_at, self.clock) = (Some(now), self.offset + (now - self.started));
        // A send that is not held keeps its note: the block log may have been lost, and gateways will bring it again.
        let is_over = |note: &Note| match note {
            Note::Waiting(id) | Note::Forced(id) => lattice.find(id).is_some_and(|at| lattice.status(at).is_final),
            _ => false,
        };
        let over: Vec<Note> = cache.notes.keys().copied().filter(is_over).collect();
        over.into_iter().for_each(|note| cache.remove(note));

        let mut has_news = false;
        self.waiting.clear();
        for id in lattice.waiting_sends().map(|at| lattice.id(at)) {
            let since = time_of(cache, Note::Waiting(id));
            has_news |= since.is_none();
            cache.set(Note::Waiting(id), millis(since.unwrap_or(self.clock)));
            self.waiting.push((since.unwrap_or(self.clock), id));
        }
        self.waiting.sort_unstable();
        let is_due = self.clock >= time_of(cache, Note::Clock).unwrap_or_default() + self.limit / SAVES_A_DEADLINE;
        if has_news || is_due && !self.waiting.is_empty() {
            cache.set(Note::Clock, millis(self.clock));
        }
    }

    /// Whether this waiting send is to be anchored now. Forcing a send forces those before it in its account.
    pub fn is_overdue<S: BlockStore>(&self, lattice: &Lattice<S>, cache: &NoteCache, send: Ref) -> bool {
        let id = lattice.id(send);
        let last = BlockId { seq: u32::MAX, hash: Hash::MAX, ..id };
        lattice.is_cheat(lattice.record(send).account)
            || cache.notes.range(Note::Forced(id)..=Note::Forced(last)).next().is_some()
            || time_of(cache, Note::Waiting(id)).is_some_and(|since| self.clock >= since + self.limit)
    }

    /// The sends that wait, oldest first, each with how long it has.
    pub fn waiting(&self) -> impl ExactSizeIterator<Item = (BlockId, Duration)> {
        self.waiting.iter().map(|(since, id)| (*id, self.clock.saturating_sub(*since)))
    }
}

fn time_of(cache: &NoteCache, note: Note) -> Option<Duration> {
    cache.notes.get(&note).copied().map(Duration::from_millis)
}

fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}

//! One neighbour's queries at a relay: those that wait their turn, and those that have been admitted.
//!
//! A neighbour may stand for a third of a gateway's wallets, so no step here looks at all of its admitted queries.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Timer};

use super::flow::Held;
use crate::Way;

/// So many of one neighbour's queries may be under way at once, and so many of those may want proofs. That bounds how long
/// its queries can keep any other neighbour's waiting, here and at every device further on.
///
/// Head queries have a window of their own. A node holds them for minutes during a merge, and they then fill no link.
/// A kiosk holds a crowd's until one stamp answers them all, so each of those counts only for the time that it needs to get there.
const WINDOW: usize = 256;
const WINDOW_FOR_PROOFS: usize = 24;
/// A link may have so many queries that can still get reports, and so many bytes of those that have had none.
const MOST_FLOWS: usize = 4096;
const MOST_HELD_BYTES: usize = 1 << 20;

/// Its queries go by the labels that the neighbour has given them.
pub(super) struct Link {
    pub address: Address,
    pub told_overloaded_until: Duration,
    queue: VecDeque<(u32, Held)>,
    /// When the queue is next worth a look.
    look_at: Duration,
    /// By the time of admission.
    admitted: BTreeSet<(Duration, u32)>,
    unanswered: BTreeMap<u32, Unanswered>,
    /// The bytes of the queued and the unanswered queries.
    held_bytes: usize,
}

struct Unanswered {
    since: Duration,
    /// Until when it takes a place in the window.
    counts_until: Duration,
    bytes: usize,
    wants_proofs: bool,
    is_head_query: bool,
}

impl Link {
    pub fn new(address: Address) -> Self {
        let (queue, look_at, admitted, unanswered, held_bytes) = Default::default();
        Self { address, told_overloaded_until: Duration::ZERO, queue, look_at, admitted, unanswered, held_bytes }
    }

    /// Queues a query, and returns those that must go to make room: the largest, and of equal ones the oldest. Otherwise some
    /// that are never answered could shut out all others.
    pub fn push(&mut self, label: u32, held: Held) -> Vec<u32> {
        if self.queue.len() == MOST_FLOWS {
            self.take_queued(0);
        }
        (self.held_bytes, self.look_at) = (self.held_bytes + held.bytes, Duration::ZERO);
        self.queue.push_back((label, held));
        let mut excess = self.held_bytes.saturating_sub(MOST_HELD_BYTES);
        if excess == 0 {
            return Vec::new();
        }
        let unanswered = self.unanswered.iter().map(|(label, it)| (it.bytes, it.since, *label));
        let queued = self.queue.iter().map(|(label, held)| (held.bytes, Duration::MAX, *label));
        let (mut queries, mut victims) = (Vec::from_iter(unanswered.chain(queued)), Vec::new());
        queries.sort_by_key(|(bytes, since, _)| (Reverse(*bytes), *since));
        for (bytes, _, label) in queries {
            if excess > 0 {
                victims.push(label);
                excess = excess.saturating_sub(bytes);
            }
        }
        victims
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether any of its queries has had no answer.
    pub fn is_waiting(&self) -> bool {
        self.has_queue() || !self.unanswered.is_empty()
    }

    /// Whether a queued query may have its turn.
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.has_queue() && clock.reached(self.look_at)
    }

    /// Admits the first queued query that `is_wanted`, if the window has room for it or it `is_urgent`.
    pub fn admit(
        &mut self,
        clock: &Clock,
        is_wanted: impl Fn(&Held) -> bool,
        is_urgent: impl Fn(&Held) -> bool,
    ) -> Option<(u32, Held)> {
        let (mut for_heads, mut others, mut for_proofs) = (0, 0, 0);
        for query in self.unanswered.values().filter(|it| clock.now() < it.counts_until) {
            for_heads += usize::from(query.is_head_query);
            others += usize::from(!query.is_head_query);
            for_proofs += usize::from(query.wants_proofs);
        }
        let has_room = |held: &Held| {
            let under_way = if held.query.question.is_head_query() { for_heads } else { others };
            under_way < WINDOW && (for_proofs < WINDOW_FOR_PROOFS || !held.wants_proofs())
        };
        let index = self.queue.iter().position(|(_, held)| is_wanted(held) && (has_room(held) || is_urgent(held)))?;
        let (label, held) = self.queue.remove(index)?;
        self.admitted.insert((clock.now(), label));
        let (since, bytes, wants_proofs) = (clock.now(), held.bytes, held.wants_proofs());
        let is_head_query = held.query.question.is_head_query();
        let waits_at_kiosk = is_head_query && held.query.way == Way::Shortcut;
        let counts_until = since + if waits_at_kiosk { Timer::QueryTimeout } else { Timer::LostQuery }.period();
        self.unanswered.insert(label, Unanswered { since, counts_until, bytes, wants_proofs, is_head_query });
        Some((label, held))
    }

    /// No queued query can have its turn now.
    pub fn wait(&mut self, clock: &Clock) {
        self.look_at = clock.now() + Timer::FollowUp.period();
        if self.has_queue() {
            clock.wake_by(self.look_at);
        }
    }

    /// Takes out the oldest admitted query, if it is too old or there are too many.
    pub fn pop_excess(&mut self, clock: &Clock) -> Option<u32> {
        let (since, _) = *self.admitted.first()?;
        let must_go = self.admitted.len() > MOST_FLOWS || clock.now() > since + 2 * Timer::RenewedWatch.period();
        if must_go { self.admitted.pop_first().map(|(_, label)| label) } else { None }
    }

    /// An admitted query has had its first report.
    pub fn note_answer(&mut self, label: u32) {
        if let Some(query) = self.unanswered.remove(&label) {
            (self.held_bytes, self.look_at) = (self.held_bytes - query.bytes, Duration::ZERO);
        }
    }

    /// Forgets a query that was admitted at this time.
    pub fn forget_admitted(&mut self, label: u32, since: Duration) {
        self.note_answer(label);
        self.admitted.remove(&(since, label));
    }

    pub fn forget_queued(&mut self, label: u32) {
        if let Some(index) = self.queue.iter().position(|(queued, _)| *queued == label) {
            self.take_queued(index);
        }
    }

    pub fn take_queue(&mut self) -> VecDeque<(u32, Held)> {
        self.held_bytes -= self.queue.iter().map(|(_, held)| held.bytes).sum::<usize>();
        std::mem::take(&mut self.queue)
    }

    fn take_queued(&mut self, index: usize) {
        self.held_bytes -= self.queue.remove(index).map_or(0, |(_, held)| held.bytes);
    }
}

//! The ledger's exchange with one notary. One request is out at a time, so nothing piles up behind a slow notary.

use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::Signature;

use super::message::{Ballot, NotaryState};
use crate::Entry;

/// A notary that has not answered for this long is reported as away. Its answer still counts when it comes.
pub(super) const AWAY_AFTER: Duration = Duration::from_secs(5);
/// If the database cannot supply an entry that a notary lacks, it is tried again after this long.
const BACKFILL_RETRY: Duration = Duration::from_secs(60);

/// What the ledger wants of a notary.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    Report,
    Promise(Ballot),
    Vote(Ballot),
    Proposal,
    Entries(u64),
    Backfill,
}

#[derive(Default)]
pub(super) struct Contact {
    pub is_linked: bool,
    last_request: Option<Sent>,
    is_awaiting_answer: bool,
    heard: Option<Heard>,
    /// The entries that it is to be sent next.
    backfill: Vec<Entry>,
    backfill_paused_until: Duration,
    /// The last entry that it was asked for and did not have.
    pub lacks_entry: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub need: Need,
    /// Identifies the progress that the request carried.
    pub progress: Option<Signature>,
    /// How many questions the ledger had been asked by then.
    pub questions: u64,
    pub at: Duration,
}

/// A notary's last answer on its present link.
pub(super) struct Heard {
    pub state: NotaryState,
    pub last_gap: Range<u64>,
    pub missing: u64,
    /// See [`Sent::questions`]. The answer is later than each of those.
    pub questions: u64,
}

impl Contact {
    pub fn linked() -> Self {
        Self { is_linked: true, ..Self::default() }
    }

    pub fn heard(&self) -> Option<&Heard> {
        self.heard.as_ref()
    }

    pub fn state(&self) -> Option<&NotaryState> {
        Some(&self.heard.as_ref()?.state)
    }

    /// Its state, unless it is away.
    pub fn present_state(&self, now: Duration) -> Option<&NotaryState> {
        let is_overdue = self.is_awaiting_answer && now >= self.last_request?.at + AWAY_AFTER;
        if is_overdue { None } else { self.state() }
    }

    /// Whether to send this request: one that says something new, or the last one again after `repeat_after`.
    pub fn is_due(&self, next: Sent, repeat_after: Duration) -> bool {
        if !self.is_linked || self.is_awaiting_answer {
            return false;
        }
        let Some(last) = self.last_request else { return true };
        let is_new_step = match next.need {
            Need::Report => false,
            Need::Backfill => true,
            _ => next.need != last.need,
        };
        is_new_step
            || (next.progress, next.questions) != (last.progress, last.questions)
            || next.at >= last.at + repeat_after
    }

    pub fn note_sent(&mut self, request: Sent) {
        self.last_request = Some(request);
        self.is_awaiting_answer = true;
    }

    /// The request that has not been answered.
    pub fn open_request(&self) -> Option<Sent> {
        if self.is_awaiting_answer { self.last_request } else { None }
    }

    pub fn note_answer(&mut self, heard: Heard) {
        self.heard = Some(heard);
        self.is_awaiting_answer = false;
    }

    /// The numbers of the entries that should be read from the database for it.
    pub fn wanted_backfill(&self, tip: u64, now: Duration) -> Option<Range<u64>> {
        // A distant notary is asked for its next report as soon as it answers, so it is never without an open request.
        let is_busy = self.open_request().is_some_and(|request| request.need != Need::Report);
        if is_busy || self.has_backfill() || now < self.backfill_paused_until {
            return None;
        }
        let gap = self.heard.as_ref()?.last_gap.clone();
        let is_in_database = !gap.is_empty() && gap.start >= 1 && gap.end <= tip + 1;
        if is_in_database { Some(gap) } else { None }
    }

    /// The entry that it lacks next, if the database could not supply that.
    pub fn unsupplied_entry(&self, now: Duration) -> Option<u64> {
        if now < self.backfill_paused_until { self.heard.as_ref()?.last_gap.clone().next_back() } else { None }
    }

    pub fn has_backfill(&self) -> bool {
        !self.backfill.is_empty()
    }

    pub fn set_backfill(&mut self, entries: Vec<Entry>, now: Duration) {
        self.backfill_paused_until = if entries.is_empty() { now + BACKFILL_RETRY } else { now };
        self.backfill = entries;
    }

    pub fn take_backfill(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.backfill)
    }
}

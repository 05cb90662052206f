//! Grants that are paid ahead. The owner claims none before its day, and loses none by waiting.
//!
//! The rule ignores a due date, so it is only this wallet that keeps to one. A clock that is ahead gets a grant early, and never twice.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Timer};

use crate::View;
use crate::claims::is_claimable;

/// No more sends than this wait at once for their dates to be verified, since anybody can make one.
const MOST_UNVERIFIED: usize = 16;

/// The due date of a send to the owner, in minutes since 1970. Any payer can write one, but only the agency's counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DueDate {
    /// The agency has set it, in this send or in the grant that the ledger forwards with this send.
    Verified(u32),
    /// The send looks like one that the ledger has forwarded, but the news of its payer's closing has not come.
    Unverified(u32),
}

/// The sends that she would claim, but for their dates.
#[derive(Default)]
pub(crate) struct NotDue {
    /// The later of her clock and the newest state root's.
    pub today: u32,
    /// Each with when it began to wait.
    waiting: BTreeMap<BlockId, Duration>,
}

impl NotDue {
    /// The date of a send, if that counts and is yet to come.
    pub fn awaited_date(&self, view: &dyn View, send: &BlockId) -> Option<u32> {
        match self.future_date(view, send)? {
            DueDate::Verified(date) if is_claimable(view, send) => Some(date),
            _ => None,
        }
    }

    fn future_date(&self, view: &dyn View, send: &BlockId) -> Option<DueDate> {
        let due @ (DueDate::Verified(date) | DueDate::Unverified(date)) = view.due_date(send)?;
        if date > self.today.max(view.date_reported_due()) { Some(due) } else { None }
    }

    pub fn sends(&self) -> impl Iterator<Item = &BlockId> {
        self.waiting.keys()
    }

    pub fn contains(&self, send: &BlockId) -> bool {
        self.waiting.contains_key(send)
    }

    /// Keeps a send back if its day has not come, and says whether it did.
    pub fn keep_back(&mut self, clock: &Clock, view: &dyn View, send: BlockId) -> bool {
        let has_room = match self.future_date(view, &send) {
            None => return false,
            Some(DueDate::Verified(_)) => true,
            Some(DueDate::Unverified(_)) => self.contains(&send) || self.unverified(view) < MOST_UNVERIFIED,
        };
        if has_room {
            self.waiting.entry(send).or_insert(clock.now());
        }
        self.must_wait(clock, view, &send)
    }

    /// The sends that need wait no longer. One whose date was never verified stays listed until it is claimed, so that it waits only once.
    pub fn released(&mut self, clock: &Clock, view: &dyn View) -> Vec<BlockId> {
        self.waiting.retain(|send, _| is_claimable(view, send));
        if !self.waiting.is_empty() {
            clock.wake_after(Timer::DueDate);
        }
        self.waiting.keys().copied().filter(|send| !self.must_wait(clock, view, send)).collect()
    }

    fn must_wait(&self, clock: &Clock, view: &dyn View, send: &BlockId) -> bool {
        match (self.future_date(view, send), self.waiting.get(send)) {
            (Some(DueDate::Verified(_)), _) => true,
            (Some(DueDate::Unverified(_)), Some(since)) => !clock.expired(Timer::ClosingNews, *since),
            _ => false,
        }
    }

    fn unverified(&self, view: &dyn View) -> usize {
        self.sends().filter(|send| matches!(view.due_date(send), Some(DueDate::Unverified(_)))).count()
    }
}

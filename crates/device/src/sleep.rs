//! When the device next wants waking.
//!
//! Each flush looks at everything that could be due, and so books every timer that is running: see [`kestrel_sync::Clock`]. What
//! one part of the device leaves for another needs no timer of its own, since any activity earns one more flush.

use std::time::Duration;

use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::View;

use crate::Device;

pub(crate) struct Sleep {
    /// Something has happened since the last flush.
    pub has_news: bool,
    /// The same for messages that only [pass through](crate::transit).
    pub has_transit: bool,
    /// See [`Device::await_callers`].
    pub callers_due_at: Duration,
    /// How many blocks a full node held after the last flush.
    blocks: u32,
    follow_up_at: Option<Duration>,
}

impl Sleep {
    pub fn new() -> Self {
        Self { has_news: true, has_transit: false, callers_due_at: Duration::ZERO, blocks: 0, follow_up_at: None }
    }

    /// Makes the next flush a whole one.
    pub fn count_transit_as_news(&mut self) {
        self.has_news |= self.has_transit;
        self.has_transit = false;
    }
}

impl<D: Disk> Device<D> {
    /// Tells it the time. After a sleep, call this before anything else.
    pub fn set_time(&mut self, now: Duration) {
        self.cx.clock.advance(now);
    }

    /// See [`kestrel_sync::Clock::note_waking`]. No check's time runs until then.
    pub fn note_waking(&mut self, until: Duration) {
        self.cx.clock.note_waking(until);
    }

    /// See [`kestrel_sync::Clock::is_overloaded`].
    pub fn note_overload(&mut self) {
        if !self.cx.clock.is_overloaded() {
            tracing::info!("this device is short of processor time, so it waits longer for answers");
        }
        self.cx.clock.note_overload();
    }

    /// A resting peer may link up again as late as this, and be the only one with the owner's last block. She signs nothing sooner.
    pub fn await_callers(&mut self, until: Duration) {
        self.sleep.callers_due_at = until;
    }

    /// Grows with each payment from or to a light wallet's owner. A check may begin with one, so the links must wake.
    pub fn payments_seen(&self) -> u32 {
        self.role.wallet().map_or(0, |wallet| wallet.view().next_number())
    }

    /// Whether its links may rest when nobody uses it. The ledger's never do.
    pub fn may_rest(&self) -> bool {
        self.role.has_owner() && self.unsaved() == 0
    }

    /// Whether it is a light wallet in a mesh that is starting up or overloaded.
    pub fn spares_work(&self) -> bool {
        let clock = &self.cx.clock;
        self.role.light().is_some() && (self.cx.start_up.is_village_starting(clock) || clock.is_overloaded())
    }

    /// When to call [`Device::flush`] if nothing else happens first. `None` means that nothing will ever be due.
    pub fn wake_at(&self) -> Option<Duration> {
        if self.sleep.has_news || self.sleep.has_transit || self.has_new_work() {
            return Some(self.cx.clock.now());
        }
        self.next_timer()
    }

    fn next_timer(&self) -> Option<Duration> {
        self.cx.clock.wake_at().into_iter().chain(self.sleep.follow_up_at).min()
    }

    /// Whether there is nothing to do but to pass messages on.
    pub(crate) fn has_only_transit(&self, now: Duration) -> bool {
        let is_due = self.next_timer().is_some_and(|at| at <= now);
        let has_more = self.sleep.has_news || is_due || !self.cx.is_sound();
        self.sleep.has_transit && !has_more
    }

    /// Whether a light wallet's last flush has earned one more. That costs less at once than after a wake-up of its own.
    pub(crate) fn follows_up_at_once(&self) -> bool {
        self.sleep.follow_up_at.is_some() && self.role.light().is_some()
    }

    /// A flush begins, and will book its wake-ups afresh.
    pub(crate) fn wake(&mut self, now: Duration) {
        self.sleep.count_transit_as_news();
        let clock = &mut self.cx.clock;
        clock.advance(now);
        self.sleep.has_news |= clock.wake_at().is_some_and(|at| at <= clock.now());
        clock.clear();
    }

    /// A flush ends.
    pub(crate) fn fall_asleep(&mut self) {
        let was_active = self.sleep.has_news || !self.cx.actions.is_empty() || self.has_new_work();
        let follow_up_at = if was_active { Some(self.cx.clock.now() + Timer::FollowUp.period()) } else { None };
        let blocks = self.full().map_or(0, |full| full.lattice.len());
        self.sleep = Sleep { has_news: false, blocks, follow_up_at, ..self.sleep };
        if self.cx.storage_full {
            self.cx.clock.wake_after(Timer::Retry);
        }
    }

    fn has_new_work(&self) -> bool {
        self.full().is_some_and(|full| full.has_jobs() || full.lattice.len() != self.sleep.blocks)
    }
}

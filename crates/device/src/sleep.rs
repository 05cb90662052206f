//! When the device next wants waking.
//!
//! Each flush looks at everything that could be due, and so books every timer that is running: see [`Clock`]. What
//! one part of the device leaves for another needs no timer of its own, since any activity earns one more flush.

use std::time::Duration;

use kestrel_store::Disk;
use kestrel_sync::{Clock, Timer};

use super::Device;

pub(super) struct Sleep {
    /// Something has happened since the last flush.
    pub has_news: bool,
    /// How many blocks were held after it.
    blocks: u32,
    follow_up_at: Option<Duration>,
}

impl Sleep {
    pub fn new() -> Self {
        Self { has_news: true, blocks: 0, follow_up_at: None }
    }
}

impl<D: Disk> Device<D> {
    /// Tells it the time. After a sleep, call this before anything else.
    pub fn set_time(&mut self, now: Duration) {
        self.clock.advance(now);
    }

    /// When to call [`Device::flush`] if nothing else happens first. `None` means that nothing will ever be due.
    pub fn wake_at(&self) -> Option<Duration> {
        if self.sleep.has_news || self.sleep.blocks != self.lattice.len() || !self.jobs.is_empty() {
            return Some(self.clock.now());
        }
        self.clock.wake_at().into_iter().chain(self.sleep.follow_up_at).min()
    }

    /// A flush begins, and will book its wake-ups afresh.
    pub(super) fn wake(&mut self, now: Duration) {
        let now = now.max(self.clock.now());
        self.sleep.has_news |= self.clock.wake_at().is_some_and(|at| at <= now);
        self.clock = Clock::at(now);
    }

    /// A flush ends.
    pub(super) fn fall_asleep(&mut self) {
        let has_output = !self.actions.is_empty() || !self.jobs.is_empty() || self.sleep.blocks != self.lattice.len();
        let follow_up_at = (self.sleep.has_news || has_output).then(|| self.clock.now() + Timer::FollowUp.period());
        self.sleep = Sleep { has_news: false, blocks: self.lattice.len(), follow_up_at };
        if self.storage_full {
            self.clock.wake_after(Timer::Retry);
        }
    }
}

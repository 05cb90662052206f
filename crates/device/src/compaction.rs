//! When the log is compacted: a slice at a time, and never while a large bundle is going in.

use std::io;
use std::time::Duration;

use kestrel_store::{Compactor, Disk};
use kestrel_sync::Timer;

use super::Device;

/// A device's background work on its log.
pub(super) struct Compaction<F> {
    compactor: Compactor<F>,
    /// The timer that must run out before the next slice, and when it started.
    pause: (Timer, Duration),
}

impl<F> Default for Compaction<F> {
    fn default() -> Self {
        Self { compactor: Compactor::default(), pause: (Timer::CompactionSlice, Duration::ZERO) }
    }
}

impl<D: Disk> Device<D> {
    /// Whether the log has work left to do in the background.
    pub fn is_compacting(&self) -> bool {
        self.compaction.compactor.has_work(&self.lattice, &self.config)
    }

    /// Syncs, and prepares for a quick start. Call it last of all, at a clean stop.
    pub fn close(&mut self) -> io::Result<()> {
        self.sync()?;
        self.compaction.compactor.save(&mut self.disk, &mut self.lattice, &self.config)
    }

    /// Does one slice, if it is time for one. The log must have just been committed.
    pub(super) fn compact(&mut self) -> io::Result<()> {
        if self.is_admitting() {
            self.compaction.pause = (Timer::CompactionAfterMerge, self.clock.now());
        }
        let (timer, since) = self.compaction.pause;
        if self.is_compacting() && self.clock.expired(timer, since) {
            self.compaction.compactor.step(&mut self.disk, &mut self.lattice, &self.config)?;
            self.compaction.pause = (Timer::CompactionSlice, self.clock.now());
            // Asking books the wake-up for the next slice.
            _ = self.is_compacting() && self.clock.expired(Timer::CompactionSlice, self.clock.now());
        }
        Ok(())
    }
}

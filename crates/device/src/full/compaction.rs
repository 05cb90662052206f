//! When the log is compacted: a slice at a time, and never while a large bundle is going in.

use std::io;
use std::time::Duration;

use kestrel_store::{Compactor, Disk};
use kestrel_sync::Timer;

use super::Full;
use crate::{Context, Device};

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
        self.full().is_some_and(|full| full.is_compacting(&self.cx))
    }
}

impl<D: Disk> Full<D> {
    /// Prepares for a quick start. The log must have just been synced.
    pub fn save_snapshot(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        self.compaction.compactor.save(&mut cx.disk, &mut self.lattice, &cx.config)
    }

    /// Does one slice, if it is time for one. The log must have just been committed.
    pub(super) fn compact(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        if self.sessions.is_admitting() {
            self.compaction.pause = (Timer::CompactionAfterMerge, cx.clock.now());
        }
        let (timer, since) = self.compaction.pause;
        if self.is_compacting(cx) && cx.clock.expired(timer, since) {
            self.compaction.compactor.step(&mut cx.disk, &mut self.lattice, &cx.config)?;
            self.compaction.pause = (Timer::CompactionSlice, cx.clock.now());
            if self.is_compacting(cx) {
                cx.clock.wake_after(Timer::CompactionSlice);
            }
        }
        Ok(())
    }

    fn is_compacting(&self, cx: &Context<D>) -> bool {
        self.compaction.compactor.has_work(&self.lattice, &cx.config)
    }
}

//! When the log is compacted: a slice at a time, and never while a large bundle is going in or an export is going out.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kestrel_store::{Compactor, Disk};
use kestrel_sync::{Config, Timer};

use super::Full;
use crate::{Context, Node};

/// A device's background work on its log.
pub(super) struct Compaction<F> {
    compactor: Compactor<F>,
    /// The timer that must run out before the next slice, and when it started.
    pause: (Timer, Duration),
    /// Each [`CompactionPause`] has a clone.
    readers: Arc<()>,
}

/// No log is compacted while one of these exists.
pub struct CompactionPause {
    _reader: Arc<()>,
}

impl<F> Default for Compaction<F> {
    fn default() -> Self {
        Self {
            compactor: Compactor::default(),
            pause: (Timer::CompactionSlice, Duration::ZERO),
            readers: Arc::default(),
        }
    }
}

impl<D: Disk> Node<D> {
    /// Whether the log has work left to do in the background.
    pub fn is_compacting(&self, cx: &Context<D>) -> bool {
        self.full().is_some_and(|full| full.is_compacting(cx))
    }

    /// For a reader that takes many turns. Compaction drops a block's signature once a later block or checkpoint proves
    /// it, and the reader may stop short of those.
    pub fn pause_compaction(&self) -> Option<CompactionPause> {
        Some(CompactionPause { _reader: self.full()?.compaction.readers.clone() })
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
        if Arc::strong_count(&self.compaction.readers) > 1 {
            cx.clock.wake_after(Timer::Retry);
            return Ok(());
        }
        let (timer, since) = self.compaction.pause;
        if self.is_compacting(cx) && cx.clock.expired(timer, since) {
            self.compaction.compactor.keeps_last_signatures = self.account.is_none() || self.has_certificate();
            let sizes = self.sizes(cx);
            self.compaction.compactor.step(&mut cx.disk, &mut self.lattice, &sizes)?;
            self.compaction.pause = (Timer::CompactionSlice, cx.clock.now());
            if self.is_compacting(cx) {
                cx.clock.wake_after(Timer::CompactionSlice);
            }
        }
        Ok(())
    }

    fn is_compacting(&self, cx: &Context<D>) -> bool {
        self.compaction.compactor.has_work(&self.lattice, &self.sizes(cx))
    }

    /// The ledger archives later than a phone, so that it can serve three days' backlog to all its gateways at full speed.
    fn sizes(&self, cx: &Context<D>) -> Config {
        let times = if self.ledger.is_some() { 2 } else { 1 };
        Config { recent_blocks: cx.config.recent_blocks.saturating_mul(times), ..cx.config }
    }
}

//! When to start a session on a link that light wallets relay.
//!
//! Such a link has no gossip and no feed, since relays could not bear a message for each block. Each end starts a session
//! when it has news for the other: soon if news is rare, and otherwise once a batch has gathered.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use crate::bundle::Admitted;
use crate::{Clock, Meter, Timer};

/// So many sessions may start early at once, and then one in each [`Timer::EarlyBatchRefill`].
const EARLY_SESSIONS: u32 = 16;

pub(super) struct Batch {
    /// What this end held when the last session started, and what the other end has brought since.
    shared: Size,
    /// What it holds now, and since when.
    held: (Size, Duration),
    /// Since when it has held more than `shared`.
    news_since: Option<Duration>,
    /// By whether the news has a checkpoint. A busy village must not delay the finality of those beyond it.
    early: Meter<bool>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Size {
    blocks: u32,
    checkpoints: u64,
}

impl Batch {
    pub fn new() -> Self {
        let early = Meter::new(EARLY_SESSIONS, Timer::EarlyBatchRefill.period());
        Self { shared: Size::default(), held: Default::default(), news_since: None, early }
    }

    pub fn observe(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>) {
        let size = Size { blocks: lattice.len(), checkpoints: lattice.last_checkpoint().0 };
        if size != self.held.0 {
            self.held = (size, clock.now());
        }
        let has_news = size.blocks > self.shared.blocks || self.has_checkpoint();
        self.news_since = if has_news { self.news_since.or(Some(clock.now())) } else { None };
    }

    pub fn is_due(&self, clock: &Clock) -> bool {
        let Some(since) = self.news_since else { return false };
        if clock.expired(Timer::LongestBatch, since) || clock.expired(Timer::QuietBatch, self.held.1) {
            return true;
        }
        let may_be_early = self.early.left(clock.now(), &self.has_checkpoint()) > 0;
        if !may_be_early {
            clock.wake_after(Timer::EarlyBatchRefill);
        }
        may_be_early && clock.expired(Timer::StillBatch, self.held.1)
    }

    /// Either end has started a session.
    pub fn started(&mut self, now: Duration) {
        if self.news_since.take().is_some() {
            self.early.take(now, self.has_checkpoint());
        }
        self.shared = self.held.0;
    }

    /// The other end has brought this, so it is no news to it.
    pub fn note_brought(&mut self, admitted: Admitted) {
        self.shared.blocks += admitted.blocks;
        self.shared.checkpoints += u64::from(admitted.checkpoints);
    }

    fn has_checkpoint(&self) -> bool {
        self.held.0.checkpoints > self.shared.checkpoints
    }
}

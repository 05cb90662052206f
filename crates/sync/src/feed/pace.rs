//! When the ledger pushes to one gateway.
//!
//! Signatures, headers and acknowledgements cost about 400 bytes a push, and a second of an ordinary day's payments only 140.
//! Every byte of an uplink is paid for. So while checkpoints keep coming, they go several at a time. See `journal/thin-uplink.md`.

use std::time::Duration;

use crate::{Clock, Meter, Timer};

/// A gateway gets so many pushes without waiting, so that a quiet network is not slowed.
const PROMPT_PUSHES: u32 = 64;
/// Nor does it wait once it has brought so many blocks since its last push. Enough of its people are then waiting.
const ENOUGH_BROUGHT: u32 = 8;
/// The same if it has brought one in so many of the push's blocks. There are then few uplinks to pay for.
const ONE_IN: usize = 4;

pub(super) struct Pace {
    prompt: Meter<()>,
    pushed_at: Duration,
    /// Whether the last push had waited, or the next one is waiting.
    has_waited: bool,
    is_waiting: bool,
    brought: u32,
    /// How many checkpoints counted at the last call of [`Pace::is_due`].
    counted: u64,
}

impl Default for Pace {
    fn default() -> Self {
        let prompt = Meter::new(PROMPT_PUSHES, Timer::PromptPush.period());
        Self { prompt, pushed_at: Duration::ZERO, has_waited: false, is_waiting: false, brought: 0, counted: 0 }
    }
}

impl Pace {
    pub fn note_brought(&mut self, blocks: u32) {
        self.brought = self.brought.saturating_add(blocks);
    }

    /// Whether the next push is likely to wait, and to come soon.
    pub fn is_paced(&self, clock: &Clock) -> bool {
        (self.has_waited || self.is_waiting) && !clock.expired(Timer::LastPush, self.pushed_at)
    }

    /// Whether to push the checkpoints that the gateway lacks, which anchor so many blocks. If so, the caller must.
    pub fn is_due(&mut self, clock: &Clock, counted: u64, blocks: usize) -> bool {
        // A push that leaves just before a checkpoint would make that one wait longest.
        let timer = if counted == self.counted { Timer::LastPush } else { Timer::PacedPush };
        self.counted = counted;
        let is_due = self.brought >= ENOUGH_BROUGHT
            || self.brought as usize * ONE_IN >= blocks
            || clock.expired(timer, self.pushed_at)
            || self.prompt.take(clock.now(), ());
        if is_due {
            self.pushed_at = clock.now();
            // A heap of blocks is anchored by the checkpoints after this push, so it earns those too.
            self.brought = self.brought.saturating_sub(ENOUGH_BROUGHT).min(2 * ENOUGH_BROUGHT);
            self.has_waited = self.is_waiting;
        }
        self.is_waiting = !is_due;
        is_due
    }
}

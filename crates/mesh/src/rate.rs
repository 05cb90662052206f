//! Token buckets.
//!
//! **Invariant.** In any period, a bucket gives its burst and its rate, and at most one spending more.

use std::time::Duration;

/// So many tokens at once, and then one in each `refill`.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    burst: u32,
    refill: Duration,
}

/// What has been spent at some [`Rate`]. A new one is full.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bucket {
    full_at: Duration,
}

impl Rate {
    pub const fn new(burst: u32, refill_millis: u64) -> Self {
        Self { burst, refill: Duration::from_millis(refill_millis) }
    }
}

impl Bucket {
    /// From when on it has a token.
    pub fn ready_at(&self, rate: Rate) -> Duration {
        self.full_at.saturating_sub(rate.refill * (rate.burst - 1))
    }

    pub fn is_ready(&self, rate: Rate, now: Duration) -> bool {
        now >= self.ready_at(rate)
    }

    pub fn is_full(&self, now: Duration) -> bool {
        now >= self.full_at
    }

    /// Leaves it in debt if it has too few.
    pub fn spend(&mut self, rate: Rate, now: Duration, tokens: usize) {
        self.full_at = self.full_at.max(now) + rate.refill * u32::try_from(tokens).unwrap_or(u32::MAX);
    }

    /// Takes a token if there is one.
    pub fn take(&mut self, rate: Rate, now: Duration) -> bool {
        let is_ready = self.is_ready(rate, now);
        if is_ready {
            self.spend(rate, now, 1);
        }
        is_ready
    }
}

//! The only uses of time that stands still while the system is suspended: what work has cost, and how long a caller has
//! waited. No answer may rest on these. Everything else uses the host's [`Clock`](crate::Clock).
#![expect(clippy::disallowed_methods, reason = "a sleeping phone does no work, and keeps nobody waiting")]

use std::time::{Duration, Instant};

/// Measures time awake.
pub struct Stopwatch(Instant);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn elapsed(&self) -> Duration {
        self.0.elapsed()
    }
}

pub async fn sleep(duration: Duration) {
    tokio::time::sleep(duration).await;
}

/// None if `work` has not ended within `limit`.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::time::timeout(limit, work).await.ok()
}

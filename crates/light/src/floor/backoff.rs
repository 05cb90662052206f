//! How long an asker waits before it floods.
//!
//! Congestion silences many routes at once, and if all those askers flooded, that would make it worse. So each waits for a
//! random part of a window that grows with the number that it has lately heard, as on Ethernet. The floods of `n` askers
//! then grow only as the square root of `n`.

use std::time::Duration;

use kestrel_sync::{Clock, Timer};

/// So many other askers do not widen the window.
const FEW: usize = 8;

#[derive(Default)]
pub(super) struct Backoff {
    /// Since when a flood has been due, and when it last was.
    due: Option<(Duration, Duration)>,
}

impl Backoff {
    /// A flood is due, and `crowd` other askers have lately flooded. Says whether it may go, and starts afresh if so.
    pub fn is_over(&mut self, clock: &Clock, crowd: usize, draw: &[u8; 32]) -> bool {
        let now = clock.now();
        let since = match self.due {
            Some((since, last)) if now < last + Timer::SilentRoute.period() => since,
            _ => now,
        };
        let window = Timer::FloodJitter.period() + Timer::FloodBackoff.period() * crowd.saturating_sub(FEW) as u32;
        let wait = window * u32::from(u16::from_le_bytes([draw[0], draw[1]])) / (1 << 16);
        if clock.reached(since + wait) {
            self.due = None;
            return true;
        }
        self.due = Some((since, now));
        // The crowd may thin out.
        clock.wake_after(Timer::FloodBackoff);
        false
    }
}

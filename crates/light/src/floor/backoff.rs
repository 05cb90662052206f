//! How long an asker waits before it floods.
//!
//! Congestion silences many routes at once, and if all those askers flooded, that would make it worse. So each waits for a
//! random part of a window that grows with the number that it has lately heard, as on Ethernet. The floods of `n` askers
//! then grow only as the square root of `n`.

use std::time::Duration;

use kestrel_sync::{Clock, Timer};

use super::Purpose;

/// So many other askers do not widen the window.
const FEW: usize = 8;
/// While heartbeats come, a larger crowd than this is nearly always congestion. Each asker beyond it counts as so many.
const MANY: usize = 16;
const WEIGHT_IN_REACH: usize = 50;

/// The other askers that have lately flooded.
pub(super) struct Crowd {
    pub askers: usize,
    pub hears_ledger: bool,
}

#[derive(Default)]
pub(super) struct Backoff {
    /// Since when a flood has been due, and when it last was.
    due: Option<(Duration, Duration)>,
}

impl Backoff {
    /// A flood is due. Says whether it may go, and starts afresh if so.
    pub fn is_over(&mut self, clock: &Clock, purpose: Purpose, crowd: Crowd, draw: &[u8; 32]) -> bool {
        let now = clock.now();
        let since = match self.due {
            Some((since, last)) if now < last + Timer::SilentRoute.period() => since,
            _ => now,
        };
        let mut excess = crowd.askers.saturating_sub(FEW);
        if crowd.hears_ledger {
            excess += crowd.askers.saturating_sub(MANY) * WEIGHT_IN_REACH;
        }
        let mut window = Timer::FloodJitter.period() + Timer::FloodBackoff.period() * excess as u32;
        // The owner cannot sign meanwhile.
        if purpose == Purpose::Head {
            window = window.min(Timer::LongestHeadBackoff.period());
        }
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

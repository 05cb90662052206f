//! Delayed acknowledgement during a long download over a satellite.
//!
//! Acknowledgements, reports and requests each took a datagram, which came to a fortieth of what was downloaded. For
//! sixty gateways that is more than a copy of it, and every byte is paid for. So while data streams in and next to
//! nothing goes out, all that is due leaves together, once a period.

use std::time::{Duration, Instant};

/// A little under the silence after which the peer begins to ping.
pub(crate) const PERIOD: Duration = Duration::from_secs(3);
/// No radio link takes this long, with its queues empty.
pub(crate) const SATELLITE: Duration = Duration::from_secs(1);
/// A period is part of a download if it brought this much, which is more than the feed does at a peak.
const STREAM: u64 = 15_000;
/// The sender has found the link's rate after so many such periods.
const WARM: u32 = 4;

pub(crate) struct DelayedAck {
    /// When this period began, and the bytes received and sent by then.
    since: Instant,
    counts: (u64, u64),
    pings: u64,
    streak: u32,
    has_flushed: bool,
}

impl DelayedAck {
    pub(crate) fn new(now: Instant) -> Self {
        Self { since: now, counts: (0, 0), pings: 0, streak: 0, has_flushed: false }
    }

    /// Takes note of all the bytes and pings so far. A ping means that the peer has missed us, and is answered.
    pub(crate) fn observe(&mut self, now: Instant, received: u64, sent: u64, pings: u64) {
        self.has_flushed &= std::mem::replace(&mut self.pings, pings) == pings;
        if now >= self.since + PERIOD {
            let (down, up) = (received - self.counts.0, sent - self.counts.1);
            let streak = if down >= STREAM && up < down / 10 { self.streak.saturating_add(1) } else { 0 };
            *self = Self { since: now, counts: (received, sent), pings, streak, has_flushed: false };
        }
    }

    /// There is nothing more to send just now.
    pub(crate) fn flushed(&mut self) {
        self.has_flushed = true;
    }

    /// Until when nothing is to be sent.
    pub(crate) fn until(&self) -> Option<Instant> {
        (self.streak >= WARM && self.has_flushed).then_some(self.since + PERIOD)
    }
}

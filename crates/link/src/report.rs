//! The receiver's half of pacing: saying when a datagram arrived.
//!
//! A round trip mixes the queues of both directions, so with bulk flowing both ways it cannot tell whose fault a delay
//! is. An arrival time can. Reports ride in QUIC's unreliable datagram frames, mostly beside data.

use std::time::{Duration, Instant};

use crate::delayed_ack::SATELLITE;

/// What IPv4 and UDP add to a datagram. The link carries these too.
const HEADERS: usize = 28;

/// Fewer bytes than this are not worth a report. It also keeps reports from causing reports.
const LEAST_BYTES: u32 = 1000;
/// The same by satellite, where a report and its acknowledgement are paid for.
const LEAST_PAID_BYTES: u32 = 4000;
/// On a fast link, this many bytes are reported without waiting.
const MOST_BYTES: u32 = 24_000;
const LONGEST_GAP: Duration = Duration::from_millis(200);
/// The first reports are sent at once, since the peer is still guessing its rate.
const PROMPT_REPORTS: u32 = 6;

/// A datagram's cost to the link.
pub(crate) fn wire_size(datagram: &[u8]) -> usize {
    datagram.len() + HEADERS
}

/// A name for a datagram that costs nothing to send: the end of its authentication tag, which is as good as random.
pub(crate) fn tag(datagram: &[u8]) -> u32 {
    datagram.last_chunk().map_or(0, |&end| u32::from_le_bytes(end))
}

/// The latest datagram to arrive. The counts wrap, and only their differences mean anything.
#[derive(Clone, Copy, Default)]
pub(crate) struct Report {
    pub(crate) tag: u32,
    /// When it arrived, by the receiver's clock.
    pub(crate) micros: u32,
    /// All bytes received, up to and including it.
    pub(crate) bytes: u32,
}

impl Report {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[tag, micros, bytes], []) = bytes.as_chunks() else { return None };
        let [tag, micros, bytes] = [tag, micros, bytes].map(u32::from_le_bytes);
        Some(Self { tag, micros, bytes })
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        [self.tag, self.micros, self.bytes].map(u32::to_le_bytes).concat()
    }
}

/// Decides when a report is worth its bytes.
pub(crate) struct Reporter {
    epoch: Instant,
    latest: Report,
    reported_at: Instant,
    reported_bytes: u32,
    reports: u32,
}

impl Reporter {
    pub(crate) fn new(now: Instant) -> Self {
        Self { epoch: now, latest: Report::default(), reported_at: now, reported_bytes: 0, reports: 0 }
    }

    pub(crate) fn arrived(&mut self, now: Instant, datagram: &[u8]) {
        let bytes = self.latest.bytes.wrapping_add(wire_size(datagram) as u32);
        self.latest = Report { tag: tag(datagram), micros: (now - self.epoch).as_micros() as u32, bytes };
    }

    /// The report to put in the next datagram, if one is due.
    pub(crate) fn take(&mut self, now: Instant, round_trip: Duration) -> Option<Report> {
        let fresh = self.latest.bytes.wrapping_sub(self.reported_bytes);
        // Over a satellite, a few reports a round trip are as good as many, and each is paid for.
        let waited = now - self.reported_at >= LONGEST_GAP.min(round_trip / 2).max(round_trip * 2 / 5);
        let is_paid = round_trip >= SATELLITE && self.reports >= PROMPT_REPORTS;
        let least = if is_paid { LEAST_PAID_BYTES } else { LEAST_BYTES };
        if fresh < least || !(waited || fresh >= MOST_BYTES || self.reports < PROMPT_REPORTS) {
            return None;
        }
        (self.reported_at, self.reported_bytes) = (now, self.latest.bytes);
        self.reports = self.reports.saturating_add(1);
        Some(self.latest)
    }
}

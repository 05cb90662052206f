//! Getting a handshake through loss, without clogging a slow link.
//!
//! Each of its three flights is about one full datagram, which takes 4 s at 300 B/s. So no timeout can tell a lost flight from a
//! slow one. Instead the dialler sends probes after its flight. They cannot overtake it, so if one is answered and the flight is
//! not, something was lost. The dialler then repeats its flight, byte for byte. The listener repeats its own when it sees a repeat.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

/// The first probe follows a flight after so long, or after a quarter of the round trip. The gaps then grow, up to the longest.
const FIRST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// A listener that was busy answers a probe just ahead of its own flight.
const REORDERING: Duration = Duration::from_millis(80);

/// QUIC pads a dialler's flights to at least this size.
const FLIGHT_BYTES: usize = 1200;
/// QUIC lets a listener send three times what it has got.
const MOST_DATAGRAMS: usize = 3;

/// A dialler responds to a challenge at most this often, since the listener may never accept its proof.
const RESPONSE_GAP: Duration = Duration::from_millis(500);

/// One end's last flight, kept until the handshake is known to be done.
#[derive(Default)]
pub(crate) struct Flight {
    /// A long proof takes two.
    datagrams: Vec<Vec<u8>>,
    /// The frames of TLS that had been received and sent when the last was.
    frames: (u64, u64),
    /// How many of them the present repeat has sent.
    repeated: usize,
    /// A listener sends no probes.
    first_gap: Option<Duration>,
    /// When it was last sent or repeated.
    sent_at: Option<Instant>,
    probing: Option<Probing>,
    repeat_at: Option<Instant>,
    challenged_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Probing {
    next: Instant,
    gap: Duration,
}

impl Flight {
    pub(crate) fn of_dialler(round_trip: Duration) -> Self {
        Self { first_gap: Some((round_trip / 4).clamp(FIRST_GAP, LONGEST_GAP)), ..Self::default() }
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.repeat_at.or(self.probing.map(|probing| probing.next))
    }

    pub(crate) fn sent_at(&self) -> Option<Instant> {
        self.sent_at
    }

    pub(crate) fn sent(&mut self, now: Instant, connection: &Connection, datagram: &[u8]) {
        let frames = (connection.stats().frame_rx.crypto, connection.stats().frame_tx.crypto);
        if frames.1 == self.frames.1 {
            return;
        }
        // A first flight is one datagram, so a second is QUIC's answer to a Retry.
        if frames.0 == 0 || frames.0 != self.frames.0 || self.datagrams.len() == MOST_DATAGRAMS {
            self.datagrams.clear();
        }
        self.datagrams.push(datagram.to_vec());
        self.frames = frames;
        self.start_probing(now);
    }

    /// Says whether the flight is still needed.
    pub(crate) fn received(&mut self, now: Instant, connection: &Connection, datagram: &[u8]) -> bool {
        if connection.side().is_client() {
            let frames = connection.stats().frame_rx;
            // The first may be lost, so a pacer's report will do. Repeats are not paced, and would starve a slow radio's data.
            return frames.handshake_done == 0 && frames.stream == 0 && frames.datagram == 0;
        }
        if datagram.len() >= FLIGHT_BYTES && !self.datagrams.is_empty() {
            self.repeat_at = Some(now);
        }
        connection.is_handshaking()
    }

    /// Says whether a challenge with this echo calls for a response. If so, the flight is repeated straight after that.
    pub(crate) fn challenged(&mut self, now: Instant, echo: &[u8]) -> bool {
        let is_ours = self.datagrams.iter().any(|datagram| datagram.ends_with(echo));
        if !is_ours || self.challenged_at.is_some_and(|at| now < at + RESPONSE_GAP) {
            return false;
        }
        (self.challenged_at, self.repeat_at) = (Some(now), Some(now));
        true
    }

    /// Says whether a probe is due. If so, the caller must send one.
    pub(crate) fn take_probe(&mut self, now: Instant) -> bool {
        let Some(probing) = &mut self.probing else { return false };
        if self.repeat_at.is_some() || now < probing.next {
            return false;
        }
        probing.gap = LONGEST_GAP.min(probing.gap * 3 / 2);
        probing.next = now + probing.gap;
        true
    }

    /// A probe that left at `sent_at` has been answered.
    pub(crate) fn probe_answered(&mut self, now: Instant, sent_at: Instant) {
        if self.sent_at.is_some_and(|at| sent_at > at + FIRST_GAP / 2) {
            self.repeat_at.get_or_insert(now + REORDERING);
        }
    }

    /// The next datagram to send again, if that is due.
    pub(crate) fn repeat(&mut self, now: Instant) -> Option<&[u8]> {
        self.repeat_at.filter(|&at| at <= now)?;
        let index = self.repeated;
        self.repeated += 1;
        if self.repeated >= self.datagrams.len() {
            // The path may carry probes and no full datagram.
            self.first_gap = self.first_gap.map(|gap| LONGEST_GAP.min(gap.mul_f32(1.2)));
            self.start_probing(now);
        }
        self.datagrams.get(index).map(Vec::as_slice)
    }

    fn start_probing(&mut self, now: Instant) {
        (self.sent_at, self.repeat_at, self.repeated) = (Some(now), None, 0);
        self.probing = self.first_gap.map(|gap| Probing { next: now + gap, gap });
    }
}

//! Getting a handshake through loss.
//!
//! Each of its three flights is one datagram. QUIC would wait three round trips for a lost one, then send several
//! datagrams, and double the wait each time. Instead the dialler repeats its last flight, byte for byte, as soon as
//! the answer is overdue. The listener repeats its own when it sees a repeat, so it never sends more than it got.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

/// A probe's round trip leaves out the time that full datagrams and signatures take.
const WORK: Duration = Duration::from_millis(250);

/// Over Bluetooth two full datagrams can take half a second, and the radio itself repeats what is lost.
const RADIO_WORK: Duration = Duration::from_secs(1);

/// QUIC pads a dialler's flights to at least this size.
const FLIGHT_BYTES: usize = 1200;

/// A dialler responds to a challenge at most this often, since the listener may never accept its proof.
const RESPONSE_GAP: Duration = Duration::from_millis(500);

/// One end's last flight, kept until the handshake is known to be done.
#[derive(Default)]
pub(crate) struct Flight {
    datagram: Vec<u8>,
    frames_sent: u64,
    /// How long a dialler waits for an answer. A listener has no timer.
    timeout: Option<Duration>,
    repeat_at: Option<Instant>,
    challenged_at: Option<Instant>,
}

impl Flight {
    pub(crate) fn of_dialler(round_trip: Duration, is_by_radio: bool) -> Self {
        Self { timeout: Some(round_trip + if is_by_radio { RADIO_WORK } else { WORK }), ..Self::default() }
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.repeat_at
    }

    pub(crate) fn sent(&mut self, now: Instant, connection: &Connection, datagram: &[u8]) {
        let frames = connection.stats().frame_tx.crypto;
        if std::mem::replace(&mut self.frames_sent, frames) != frames {
            self.datagram = datagram.to_vec();
            self.repeat_at = self.timeout.map(|timeout| now + timeout);
        }
    }

    /// Says whether the flight is still needed.
    pub(crate) fn received(&mut self, now: Instant, connection: &Connection, datagram: &[u8]) -> bool {
        if connection.side().is_client() {
            return connection.stats().frame_rx.handshake_done == 0;
        }
        if datagram.len() >= FLIGHT_BYTES && !self.datagram.is_empty() {
            self.repeat_at = Some(now);
        }
        connection.is_handshaking()
    }

    /// Says whether a challenge with this echo calls for a response. If so, the flight is repeated straight after that.
    pub(crate) fn challenged(&mut self, now: Instant, echo: &[u8]) -> bool {
        if !self.datagram.ends_with(echo) || self.challenged_at.is_some_and(|at| now < at + RESPONSE_GAP) {
            return false;
        }
        (self.challenged_at, self.repeat_at) = (Some(now), Some(now));
        true
    }

    /// The datagram to send again, if that is due.
    pub(crate) fn repeat(&mut self, now: Instant) -> Option<&[u8]> {
        self.repeat_at.filter(|&at| at <= now)?;
        // The link may be slow and not lossy, and then repeats only clog it.
        self.timeout = self.timeout.map(|timeout| timeout.mul_f32(1.2));
        self.repeat_at = self.timeout.map(|timeout| now + timeout);
        Some(&self.datagram)
    }
}

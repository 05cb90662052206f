//! Telling a resting dialler that its link is gone.
//!
//! It would find that out only at its next slow ping. So a listener that has restarted, or has given a link up, sends it one byte.
//! That proves nothing, and only makes the dialler ping.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::Route;
use crate::liveness::{LONGEST_SILENCE, Pace};

/// A first byte that no QUIC packet, probe or pass has.
pub(crate) const KNOCK: [u8; 1] = [0x05];
const GAP: Duration = Duration::from_millis(500);
const MOST_CALLERS: usize = 512;

/// The callers that may not know that their links are gone.
#[derive(Default)]
pub(crate) struct Knocks {
    /// Each with the time by which it must have noticed.
    callers: BTreeMap<Route, Instant>,
    /// None while there are none.
    next_round: Option<Instant>,
    this_round: Vec<Route>,
}

impl Knocks {
    pub(crate) fn add(&mut self, now: Instant, caller: Route) {
        if self.callers.len() < MOST_CALLERS {
            self.callers.insert(caller, now + LONGEST_SILENCE);
            self.next_round.get_or_insert(now);
        }
    }

    /// It has linked up again.
    pub(crate) fn remove(&mut self, caller: &Route) {
        self.callers.remove(caller);
    }

    pub(crate) fn callers(&self) -> impl Iterator<Item = Route> {
        self.callers.keys().copied()
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.next_round
    }

    /// Where to knock now.
    pub(crate) fn next(&mut self, now: Instant, pace: Pace) -> Option<Route> {
        if self.next_round.is_some_and(|at| at <= now) {
            self.callers.retain(|_, until| now < *until);
            self.this_round = self.callers().collect();
            self.next_round = if self.callers.is_empty() { None } else { Some(pace.next_beat(now, GAP)) };
        }
        self.this_round.pop()
    }
}

//! When a link is pinged, and when its silence means that it is dead.
//!
//! Each end keeps its own pace, and neither is told the other's. An end that is awake wants to hear from its peer every 2 s.
//! One that rests wants that only after it has sent something, and otherwise at the slow ping that all its links share.

use std::time::{Duration, Instant};

/// The dialler pings after this much silence. It bounds how long an idle link takes to notice a restarted peer.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
/// Once an answer is overdue, both ends ping this often: enough tries that heavy loss does not look like death.
const PING_GAP: Duration = Duration::from_millis(200);
/// How long that goes on.
const PATIENCE: Duration = Duration::from_secs(8);
/// A resting dialler pings all its silent links together this often,
const SLOW_PING: Duration = Duration::from_secs(25);
/// and a link that has just answered a ping no sooner than this. So a silence ends within the 30 s for which NATs keep a mapping.
const LATELY: Duration = Duration::from_secs(5);
/// A link on which the peer speaks unasked this often needs no ping. The ledger's heartbeats come every 25 s.
const IN_USE: Duration = Duration::from_secs(28);
/// A resting listener leaves the pinging to the dialler for this long.
const LONGEST_REST: Duration = Duration::from_secs(35);
/// After this much silence, even a resting dialler has given its link up.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(40);

/// One end's pace, for all its links.
#[derive(Clone, Copy, Default)]
pub(crate) enum Pace {
    #[default]
    Awake,
    Resting {
        since: Instant,
    },
}

impl Pace {
    /// The first moment from `earliest` on at which work that repeats with this period is done. At rest, links and dials
    /// share those moments, and so share a wake-up of the processor and the radio.
    pub(crate) fn align(self, earliest: Instant, period: Duration) -> Instant {
        let Self::Resting { since } = self else { return earliest };
        let periods = earliest.saturating_duration_since(since).as_nanos().div_ceil(period.as_nanos());
        since + period * periods as u32
    }
}

pub(crate) struct Liveness {
    is_dialler: bool,
    heard_at: Instant,
    /// When the silence begins to count.
    due_at: Instant,
    pinged_at: Instant,
    /// This end has woken, and has heard nothing since.
    is_in_doubt: bool,
}

impl Liveness {
    pub(crate) fn new(now: Instant, is_dialler: bool) -> Self {
        Self { is_dialler, heard_at: now, due_at: now + KEEP_ALIVE, pinged_at: now, is_in_doubt: false }
    }

    pub(crate) fn heard(&mut self, now: Instant, pace: Pace) {
        let is_answer = self.pinged_at > self.heard_at;
        (self.heard_at, self.is_in_doubt) = (now, false);
        self.due_at = match pace {
            Pace::Awake => now + KEEP_ALIVE,
            Pace::Resting { .. } if self.is_dialler && is_answer => pace.align(now + LATELY, SLOW_PING),
            Pace::Resting { .. } if self.is_dialler => now + IN_USE,
            Pace::Resting { .. } => now + LONGEST_REST,
        };
    }

    /// Something was sent that the peer will acknowledge.
    pub(crate) fn sent(&mut self, now: Instant) {
        self.due_at = self.due_at.min(now + KEEP_ALIVE);
    }

    /// Expects an answer as if this end had been awake. Says whether that calls for a ping now.
    pub(crate) fn rouse(&mut self, now: Instant) -> bool {
        let due_at = now.max(self.heard_at + KEEP_ALIVE);
        if due_at >= self.due_at {
            return false;
        }
        self.due_at = due_at;
        if due_at == now {
            self.pinged_at = now;
        }
        due_at == now
    }

    /// This end has woken. A link that an end which was awake would have pinged by now may be dead.
    pub(crate) fn doubt(&mut self, now: Instant) {
        self.is_in_doubt = now >= self.heard_at + KEEP_ALIVE;
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    pub(crate) fn pinged(&mut self, now: Instant) {
        self.pinged_at = now;
    }

    /// `answer` is how long one usually takes.
    pub(crate) fn ping_at(&self, answer: Duration) -> Instant {
        if self.is_dialler && self.pinged_at < self.due_at {
            return self.due_at;
        }
        (self.due_at + answer.min(KEEP_ALIVE)).max(self.pinged_at + PING_GAP)
    }

    /// It counts from when a ping was due, so a process that has slept through that gives up as it wakes.
    pub(crate) fn dead_at(&self) -> Instant {
        self.due_at + PATIENCE
    }
}

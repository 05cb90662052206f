//! When a link is pinged, and when its silence means that it is dead.
//!
//! Each end keeps its own pace, and neither is told the other's. An end that is awake wants to hear from its peer every 2 s.
//! One that rests wants that only after it has sent something, and otherwise at the slow ping that all its links share.

use std::time::{Duration, Instant};

/// The dialler pings after this much silence. It bounds how long an idle link takes to notice a restarted peer.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
/// On a link that answers within this long, a wake-up costs more than a ping's bytes. Over a satellite it does not.
pub(crate) const NEAR: Duration = Duration::from_millis(280);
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
///
/// Work that repeats is done on a *beat*, a whole number of its periods after `since`. So links and dials share a wake-up of the
/// processor and the radio, which costs more than their datagrams do.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    pub(crate) is_resting: bool,
    /// None until the hub has been told the time.
    pub(crate) since: Option<Instant>,
}

impl Pace {
    /// The first beat from `earliest` on.
    pub(crate) fn beat_from(self, earliest: Instant, period: Duration) -> Instant {
        let since = self.since.unwrap_or(earliest);
        let periods = earliest.saturating_duration_since(since).as_nanos().div_ceil(period.as_nanos());
        since + period * periods as u32
    }

    /// The next beat, which is at most one period away.
    pub(crate) fn next_beat(self, now: Instant, period: Duration) -> Instant {
        self.beat_from(now + Duration::from_nanos(1), period)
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
        let is_near = now < self.pinged_at + NEAR;
        self.due_at = match (pace.is_resting, self.is_dialler) {
            (false, true) if is_answer && is_near => pace.next_beat(now, KEEP_ALIVE),
            (false, _) => now + KEEP_ALIVE,
            (true, true) if is_answer => pace.beat_from(now + LATELY, SLOW_PING),
            (true, true) => now + IN_USE,
            (true, false) => now + LONGEST_REST,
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

    /// `answer` is how long one usually takes. See [`Pacer::slowness`](crate::pacer::Pacer::slowness).
    pub(crate) fn ping_at(&self, answer: Duration, slowness: Duration) -> Instant {
        if self.is_dialler && self.pinged_at < self.due_at {
            return self.due_at;
        }
        (self.due_at + answer.min(KEEP_ALIVE)).max(self.pinged_at + PING_GAP + slowness / 4)
    }

    /// It counts from when a ping was due, so a process that has slept through that gives up as it wakes.
    pub(crate) fn dead_at(&self, slowness: Duration) -> Instant {
        self.due_at + PATIENCE + 4 * slowness
    }
}

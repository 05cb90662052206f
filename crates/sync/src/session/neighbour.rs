//! When to begin a talk with one neighbour.
//!
//! A round reads every account, which takes a tenth of a second at full size, so rounds must be few. The live gossip
//! carries the everyday, and pulses show when it has not.

use std::time::Duration;

use kestrel_lattice::Address;

use super::message::Pulse;
use super::sequel::Sequel;
use super::talk::{Stage, Talk};
use super::watch::Watch;
use crate::reconcile::Reconciliation;

/// The end that yields waits this much longer, so that both seldom begin at once.
const YIELD: Duration = Duration::from_millis(1500);
/// A cheat can make digests collide, but not a round's keyed ones.
const AT_THE_LEAST: Duration = Duration::from_secs(600);
const LONGEST_REST: Duration = Duration::from_secs(60);
const PULSE_GAP: Duration = Duration::from_secs(1);
/// While checkpoints flow the digest never rests, and goes in the datagram that tells of the next one, if that is soon.
const FED_PULSE_GAP: Duration = Duration::from_millis(1500);
const HEARTBEAT: Duration = Duration::from_secs(10);

pub(super) struct Neighbour {
    pub key: Address,
    pub talk: Talk,
    /// Our talks have odd numbers and go first, or else even numbers and yield.
    goes_first: bool,
    /// We are catching up with it in bulk. That ends when a round finds little enough to be answered inline.
    pub hush: bool,
    /// It is told "later": see [`super::desk`].
    pub is_put_off: bool,
    /// Its last answer is not in the lattice yet, so a round would only find those blocks again.
    pub is_unpacking: bool,
    /// There is reason to think that it lacks something of ours, or we of its.
    pub is_owed: bool,
    /// How many talks in a row have come to nothing.
    pub misses: u32,
    /// How many blocks its last large bundle had, and until when it is not packed such another.
    pub packed: (usize, Duration),
    /// A round on this link has spoken of an earlier moment. One is all that can help.
    pub has_rewound: bool,
    pub sequel: Option<Sequel>,
    pub watch: Watch,
    theirs: Option<Pulse>,
    ours: Option<(Pulse, Duration)>,
    /// How many checkpoints counted when it was last asked for a pulse.
    counted: u64,
    pub talked_at: Option<Duration>,
    /// Whether it was we who began the last talk.
    led: bool,
    due_since: Option<Duration>,
    /// The two digests, since when they have stood so, and whether a talk has begun since.
    digests: ([u8; 8], [u8; 8]),
    still_since: Option<Duration>,
    /// When the digests were last the same, or a talk began.
    level_at: Duration,
}

/// What a device knows of itself, for deciding about talks.
#[derive(Clone, Copy)]
pub(super) struct Us {
    pub digest: [u8; 8],
    pub blocks: u32,
    pub caught_up: bool,
    pub vouches: bool,
}

impl Neighbour {
    pub fn new(now: Duration, key: Address, goes_first: bool, watch: Watch) -> Self {
        Self {
            key,
            talk: Talk::default(),
            goes_first,
            hush: true,
            is_put_off: false,
            is_unpacking: false,
            is_owed: true,
            misses: 0,
            packed: (0, now),
            has_rewound: false,
            sequel: None,
            watch,
            theirs: None,
            ours: None,
            counted: 0,
            talked_at: None,
            led: false,
            due_since: None,
            digests: Default::default(),
            still_since: None,
            level_at: now,
        }
    }

    pub fn hear(&mut self, now: Duration, pulse: Pulse) {
        if pulse.later {
            self.talk.bear_with(now);
        }
        self.theirs = Some(pulse);
    }

    pub fn has_sent_pulse(&self) -> bool {
        self.theirs.is_some()
    }

    /// Until it has said otherwise, it may be far behind.
    pub fn has_hushed_us(&self) -> bool {
        self.theirs.is_none_or(|pulse| pulse.hush)
    }

    /// Our pulse, if one is due. `fed_to` is how many checkpoints count, if they are flowing.
    pub fn pulse(&mut self, now: Duration, us: Us, fed_to: Option<u64>) -> Option<Pulse> {
        let fed_gap = fed_to.map(|counted| {
            if std::mem::replace(&mut self.counted, counted) == counted { FED_PULSE_GAP } else { PULSE_GAP / 2 }
        });
        let (said, heard) = self.talk.counts();
        let pulse = Pulse {
            digest: us.digest,
            caught_up: us.vouches,
            hush: self.hush,
            later: self.is_put_off,
            talk: self.talk.id,
            said,
            heard,
        };
        let is_due = self.ours.is_none_or(|(last, at)| {
            let gap = if self.talk.is_lively() || pulse != (Pulse { digest: pulse.digest, ..last }) {
                PULSE_GAP
            } else if pulse == last {
                HEARTBEAT
            } else {
                fed_gap.unwrap_or(PULSE_GAP)
            };
            (last.hush, last.later) != (pulse.hush, pulse.later) || now >= at + gap
        });
        is_due.then(|| self.ours.insert((pulse, now)).0)
    }

    /// A new uplink whose two ends are level needs no first round. After a restart, the ledger would have sixty.
    pub fn skip_first_round(&mut self, now: Duration, us: Us) {
        let is_level = self.theirs.is_some_and(|theirs| theirs.digest == us.digest && theirs.caught_up && us.vouches);
        if is_level && self.talk.id == 0 && self.talked_at.is_none() && !matches!(self.watch, Watch::Mesh) {
            (self.hush, self.is_owed, self.talked_at) = (false, false, Some(now));
        }
    }

    /// Whether to begin a talk now, unless something `blocks` it. Call it often.
    pub fn is_due(&mut self, now: Duration, us: Us, blocked: bool) -> bool {
        // Its first pulse comes after its word on the bundles that are under way, which may make a round needless.
        let Some(theirs) = self.theirs else { return false };
        if self.digests != (us.digest, theirs.digest) {
            (self.digests, self.still_since) = ((us.digest, theirs.digest), Some(now));
        }
        if us.digest == theirs.digest {
            self.level_at = now;
        }
        let still = self.still_since.map(|since| now - since);
        let differs = us.digest != theirs.digest && self.watch.calls_for_round(still, now - self.level_at, us.blocks);
        // A peer that has hushed us is known to differ, and will begin a talk itself when it is ready.
        let has_reason = self.hush
            || theirs.caught_up && !us.caught_up
            || !theirs.hush && (self.is_owed || differs)
            || self.talked_at.is_some_and(|at| now >= at + AT_THE_LEAST);
        if blocked || theirs.later || !has_reason || !self.talk.is_over() || !self.has_rested(now, us, self.misses) {
            self.due_since = None;
            return false;
        }
        let is_mutual = differs || self.hush && theirs.hush;
        let since = *self.due_since.get_or_insert(now);
        self.goes_first || !is_mutual || now >= since + YIELD
    }

    /// Whether to join a talk that the peer has begun. Joining none too soon bounds the time that it can cost us.
    pub fn may_follow(&self, now: Duration, us: Us) -> bool {
        self.has_sent_pulse() && (self.has_rested(now, us, 0) || self.led)
    }

    fn has_rested(&self, now: Duration, us: Us, misses: u32) -> bool {
        let rest = Duration::from_millis(500 + u64::from(us.blocks) / 2000) * (1 << misses.min(7));
        self.talked_at.is_none_or(|at| now >= at + rest.min(LONGEST_REST))
    }

    pub fn next_talk(&self) -> u32 {
        let next = self.talk.id.saturating_add(1);
        next.saturating_add(u32::from((next % 2 == 1) != self.goes_first))
    }

    /// The round of the current talk begins. It speaks of the blocks below `mark`.
    pub fn begin(&mut self, now: Duration, us: Us, mark: u32, round: Reconciliation, led: bool) {
        (self.talk.stage, self.led) = (Stage::Comparing(Box::new(round)), led);
        (self.talk.mark, self.talk.round_mark) = (us.blocks, mark);
        self.watch.clear();
        self.has_rewound |= mark < us.blocks;
        self.talk.caught_up = us.vouches && mark == us.blocks;
        (self.talked_at, self.level_at, self.still_since, self.is_owed) = (Some(now), now, None, false);
    }

    /// Lets the live gossip do what it can until the next try.
    pub fn miss(&mut self) {
        (self.hush, self.is_owed, self.misses) = (false, true, self.misses.saturating_add(1));
    }
}

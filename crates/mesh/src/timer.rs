//! Every timer of the transport, and the clock that reads them.
//!
//! **Invariant.** Whoever finds that a moment has not come yet has thereby asked to be woken at it. So no deadline is missed,
//! and a device with nothing to wait for is not woken.

use std::time::Duration;

/// A length of time that the protocol depends on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Timer {
    /// The silence after which an asker passes her ask to all her neighbours.
    WidenTo1,
    /// The same for all within 4 links. She waits up to twice as long, at random.
    WidenTo4,
    /// The same for 16 links.
    WidenTo16,
    /// The same for 64 links.
    WidenTo64,
    /// An asker first widens no sooner than this for each link that the nearest node is said to be away.
    LinkRoundTrip,
    /// A watch, head or page that is likely one of a crowd widens later by this, or by up to twice this.
    ColdStart,
    /// How long an asker leaves the widening to a crowd after she has last heard it, for each of its askers beyond a few.
    CrowdTurn,
    /// How long one of those askers counts.
    CrowdMemory,
    /// How long after the last sign of load a device widens and copies no routine ask.
    Calm,
    /// The most that a crowd puts off a widening.
    CrowdLimit,
    /// How long a node may hold an ask while heartbeats come, before the asker looks beyond it.
    Held,
    /// An asker renews an unanswered ask this often.
    Renew,
    /// A relay forgets an unanswered ask that has not been renewed for so long.
    Unanswered,
    /// An asker signs an answered ask again within this time.
    Refresh,
    /// A relay forgets an answered ask after so long.
    Answered,
    /// The pause before an ask that a relay has closed is signed again. It doubles while that keeps happening.
    Retry,
    /// The wallet is told of silence after so long, if nobody claims to reach a node that could answer.
    Unreachable,
    /// How long a heartbeat counts. The wallet is told of silence after that long, whatever is claimed.
    LiveHeartbeat,
    /// The ledger signs a heartbeat this often.
    Heartbeat,
    /// The least time between two heartbeats, when a new link wants one.
    HeartbeatGap,
    /// The least time between two announcements on a link.
    Announce,
    /// The same if a finite distance has only become shorter.
    AnnounceShorter,
    /// How long a device that has lost a node claims no distance to it. Rises count as a run if they come within this time.
    HoldDown,
    /// How long a device tells nobody of a rise after the link to its next hop has ended, since that may only be restarting.
    Repair,
    /// How long a lost distance still counts as claimed. It outlasts two hold-downs.
    Claim,
    /// How long a detour is used after its last answer.
    Detour,
    /// How long a relay keeps an ask that nobody wants, for copies that come late.
    Linger,
    /// The time over which a link shows that it is fast enough for all its credit.
    FastLink,
    /// The table is tidied at least this often.
    Sweep,
}

impl Timer {
    /// Its length.
    pub const fn period(self) -> Duration {
        Duration::from_millis(match self {
            Self::WidenTo1 => 1_500,
            Self::WidenTo4 => 4_000,
            Self::WidenTo16 => 10_000,
            Self::WidenTo64 => 30_000,
            Self::LinkRoundTrip => 150,
            Self::ColdStart => 20_000,
            Self::CrowdTurn | Self::Repair => 2_000,
            Self::CrowdMemory | Self::Calm => 120_000,
            Self::Held => 45_000,
            Self::Renew => 100_000,
            Self::CrowdLimit | Self::Detour => 300_000,
            Self::Unanswered => 600_000,
            Self::Refresh => 1_200_000,
            Self::Answered => 1_500_000,
            Self::Retry => 500,
            Self::Unreachable | Self::HeartbeatGap => 5_000,
            Self::LiveHeartbeat => 55_000,
            Self::Heartbeat => 25_000,
            Self::Announce => 100,
            Self::AnnounceShorter | Self::FastLink => 1_000,
            Self::HoldDown => 4_000,
            Self::Claim => 10_000,
            Self::Linger => 20_000,
            Self::Sweep => 60_000,
        })
    }

    /// Its length, and up to as much again.
    pub(crate) fn jittered(self, jitter: u8) -> Duration {
        self.period() + self.period() * u32::from(jitter) / 256
    }
}

/// The time, as the host gives it with each event.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Now {
    /// Since the device started. It never goes back, and it runs while the phone sleeps.
    pub uptime: Duration,
    /// Since 1970, by the device's calendar, which may be wrong.
    pub calendar: Duration,
}

/// What was signed counts as fresh within so many minutes of this device's calendar.
const CALENDAR_SLACK: u64 = 5;

/// The time during one call, and the earliest moment that was found not to have come.
pub(crate) struct Clock {
    pub now: Duration,
    pub calendar: Duration,
    pub wake_at: Option<Duration>,
}

impl Clock {
    pub fn at(now: Now) -> Self {
        Self { now: now.uptime, calendar: now.calendar, wake_at: None }
    }

    pub fn reached(&mut self, moment: Duration) -> bool {
        if self.now >= moment {
            return true;
        }
        self.wake_at = Some(self.wake_at.map_or(moment, |earlier| earlier.min(moment)));
        false
    }

    pub fn expired(&mut self, timer: Timer, since: Duration) -> bool {
        self.reached(since + timer.period())
    }

    /// As [`Self::expired`], for what can wait until the device is woken for another reason.
    pub fn is_older(&self, timer: Timer, since: Duration) -> bool {
        self.now >= since + timer.period()
    }

    pub fn minute(&self) -> u64 {
        self.calendar.as_secs() / 60
    }

    pub fn is_current(&self, minute: u64) -> bool {
        minute.abs_diff(self.minute()) <= CALENDAR_SLACK
    }
}

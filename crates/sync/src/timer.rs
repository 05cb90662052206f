//! The table of all the protocol's timers, and the clock that knows when the next one is due.
//!
//! No timer is ever set or cancelled. Code asks the [`Clock`] whether one has expired, and each answer of "not yet"
//! database a wake-up for the moment when it will have. So a device that has asked about nothing can sleep.

use std::cell::Cell;
use std::time::Duration;

macro_rules! timers {
    ($($(#[doc = $doc:literal])+ $name:ident = $millis:expr,)+) => {
        /// Every length of time that the protocol waits for.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Timer {
            $($(#[doc = $doc])+ $name,)+
        }

        impl Timer {
            /// How long it runs.
            pub const fn period(self) -> Duration {
                Duration::from_millis(match self {
                    $(Self::$name => $millis,)+
                })
            }
        }
    };
}

// In milliseconds.
timers! {
    // The device.

    /// After any activity the device is flushed once more, for work that one part has left for another.
    FollowUp = 100,
    /// A peer with no version in common is reported for this long. It dials again every 30 s while it is near.
    IncompatiblePeer = 120_000,

    // Witnesses and recall.

    // Gossip and the feed.

    // Budgets.

    // Sessions.

    // Transfers.

    /// A peer has this long to send a piece that it was asked for.
    PieceRequest = 15_000,
}

/// The time since a device started, and the earliest later moment that anybody has asked about.
#[derive(Debug, Default)]
pub struct Clock {
    now: Duration,
    wake_at: Cell<Option<Duration>>,
}

impl Clock {
    /// A clock that shows this time, with no wake-up booked.
    pub fn at(now: Duration) -> Self {
        Self { now, wake_at: Cell::new(None) }
    }

    /// The time. To compare it with another, use [`Clock::expired`] or [`Clock::reached`].
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Moves it on. It never goes back.
    pub fn advance(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    /// Whether a timer that started at `since` has run out. If not, a wake-up is booked for when it will.
    pub fn expired(&self, timer: Timer, since: Duration) -> bool {
        self.reached(since + timer.period())
    }

    /// Whether this moment has come. If not, a wake-up is booked for it.
    pub fn reached(&self, moment: Duration) -> bool {
        if self.now < moment {
            self.wake_at.set(Some(self.wake_at.get().map_or(moment, |earlier| earlier.min(moment))));
        }
        self.now >= moment
    }

    /// The earliest wake-up that is booked.
    pub fn wake_at(&self) -> Option<Duration> {
        self.wake_at.get()
    }
}

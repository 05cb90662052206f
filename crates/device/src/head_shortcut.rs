//! When a head query goes to the nearest certified node, which answers in the ledger's name once it has a stamp.
//!
//! Only a device that has started in a crowd asks there, and only until one query has been answered or has had its time.
//! Every later one takes the route. So a liar, or a node that gets no stamp, costs her one bounded wait.

use std::time::Duration;

use kestrel_light::Way;
use kestrel_sync::{Clock, Timer};

#[derive(Default, Clone, Copy)]
pub(crate) enum HeadShortcut {
    #[default]
    Untried,
    /// She first asked there at this time, and the way to a certified node was last open at that one.
    Asked { at: Duration, open_at: Duration },
    /// The answer stands until the query is closed.
    Answered,
    /// Since then she asks along the route.
    Left(Duration),
}

impl HeadShortcut {
    /// `is_open` says whether there is a shortcut to a certified node, and `stands` whether her last query does.
    /// Returns whether the answer has been revoked.
    pub fn review(&mut self, clock: &Clock, is_open: bool, stands: bool) -> bool {
        match self {
            Self::Asked { at, open_at } => {
                if is_open {
                    *open_at = clock.now();
                }
                let is_lost = !is_open && clock.expired(Timer::QueryAgain, *open_at);
                let delay = if kestrel_sync::x("patient") { Timer::LostQuery.period() } else { Duration::ZERO };
                let is_lost = is_lost && clock.expired(Timer::QueryAgain, *open_at + delay / 4);
                if is_lost || clock.expired(Timer::LongestQueue, *at + clock.overload_delay().max(delay)) {
                    tracing::info!("XL lost={is_lost}");
                    *self = Self::Left(clock.now());
                }
                false
            }
            Self::Answered if !stands => {
                *self = Self::Left(clock.now());
                true
            }
            _ => false,
        }
    }

    pub fn name(self) -> &'static str {
        match self { Self::Untried => "untried", Self::Asked { .. } => "asked", Self::Answered => "answered", Self::Left(_) => "left" }
    }

    /// The way for a query towards the ledger. `is_wanted` says whether she would take the shortcut for her first.
    pub fn way(self, is_wanted: bool) -> Way {
        match self {
            Self::Untried if is_wanted => Way::Shortcut,
            Self::Asked { .. } => Way::Shortcut,
            _ => Way::Route,
        }
    }

    /// She has sent a query towards the ledger.
    pub fn note_asked(&mut self, clock: &Clock, way: Way) {
        match (*self, way) {
            (Self::Untried, Way::Shortcut) => *self = Self::Asked { at: clock.now(), open_at: clock.now() },
            (Self::Answered, _) => *self = Self::Left(clock.now()),
            _ => {}
        }
    }

    /// A certified node has answered there.
    pub fn note_answer(&mut self, clock: &Clock, is_from_ledger: bool) {
        if matches!(self, Self::Asked { .. }) {
            *self = if is_from_ledger { Self::Answered } else { Self::Left(clock.now()) };
        }
    }

    /// Whether the ledger might have answered by now, had she asked along the route. She must not sign meanwhile.
    pub fn is_detour(self, clock: &Clock) -> bool {
        match self {
            Self::Untried | Self::Answered => false,
            Self::Asked { .. } => true,
            Self::Left(at) => !clock.expired(Timer::LongestQueue, at),
        }
    }
}

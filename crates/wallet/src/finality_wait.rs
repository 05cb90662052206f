//! While the ledger is in reach, or was in the last minute, "Hand it over" waits for a new payment to become final.
//!
//! No check can see a rival that is on its way to another gateway, and a link that has just dropped often returns. This wait
//! is no doubt about the payment, so when it runs out the checks decide. See `journal/waiting-for-finality.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Timer};

/// What a device knows of its way to the ledger.
#[derive(Debug, Clone, Copy, Default)]
pub struct LedgerReach {
    /// A neighbour claims a route or a distance to it.
    pub is_claimed: bool,
    /// Its heartbeats have arrived within the last minute.
    pub is_heard: bool,
}

#[derive(Default)]
pub(crate) struct FinalityWaits {
    route: Route,
    /// Whether the ledger was in reach in the minute before the last poll.
    is_ledger_near: bool,
    running: BTreeSet<BlockId>,
    /// When each of those began, oldest first.
    by_age: VecDeque<(Duration, BlockId)>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Route {
    #[default]
    None,
    Claimed,
    LostAt(Duration),
}

impl FinalityWaits {
    /// Follows the ledger's reach, and ends the waits that have run out. The `unclaimed` payments have never been
    /// accepted, so they begin to wait if the ledger has just come in reach.
    pub fn poll(&mut self, clock: &Clock, reach: LedgerReach, unclaimed: impl Iterator<Item = BlockId>) {
        if reach.is_claimed {
            self.route = Route::Claimed;
        } else if self.route == Route::Claimed {
            self.route = Route::LostAt(clock.now());
        }
        if matches!(self.route, Route::LostAt(at) if is_over(clock, at)) {
            self.route = Route::None;
        }
        if self.route == Route::None && !reach.is_heard {
            *self = Self::default();
        } else if !self.is_ledger_near {
            self.is_ledger_near = true;
            unclaimed.for_each(|send| self.begin(clock, send));
        }
        while let Some(&(since, send)) = self.by_age.front()
            && is_over(clock, since)
        {
            self.by_age.pop_front();
            self.running.remove(&send);
        }
    }

    /// A new payment waits, unless the device is simply cut off.
    pub fn begin(&mut self, clock: &Clock, send: BlockId) {
        if self.is_ledger_near && self.running.insert(send) {
            self.by_age.push_back((clock.now(), send));
            clock.wake_after(Timer::LongestCheck);
        }
    }

    pub fn is_running(&self, send: &BlockId) -> bool {
        self.running.contains(send)
    }
}

/// The minute runs while the phone sleeps, but its links then get time to come back.
fn is_over(clock: &Clock, since: Duration) -> bool {
    let has_had_links = clock.has_listened(Timer::Relink, since);
    clock.expired(Timer::LongestCheck, since) && has_had_links
}

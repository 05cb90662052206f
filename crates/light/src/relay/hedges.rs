//! How often a device may send an overdue query through its other neighbours.
//!
//! Under congestion every query is overdue at every relay, and to hedge them all would flood the mesh. So each hedge doubles
//! the pause before the next, until one proves useful. Each neighbour's queries have their own pause, as have the device's
//! own, so that one neighbour cannot keep another's from being hedged. Under overload all neighbours share one, since each hedge
//! makes this device an asker at all of them, and they would pass it on in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_sync::{Clock, Peer, Timer};

/// By the neighbour that asks, or None for the device's own wallet.
#[derive(Default)]
pub(super) struct Hedges(BTreeMap<Option<Peer>, Pause>);

struct Pause {
    since: Duration,
    length: Duration,
    /// The hedges that have gone before without being of use.
    repeats: u32,
}

impl Pause {
    fn until(&self, clock: &Clock) -> Duration {
        clock.fallback_at(self.since, self.length)
    }
}

impl Hedges {
    pub fn is_allowed(&self, clock: &Clock, asker: Option<Peer>) -> bool {
        self.allowed_at(clock, asker) <= clock.now()
    }

    /// When the asker's pause ends.
    pub fn allowed_at(&self, clock: &Clock, asker: Option<Peer>) -> Duration {
        let is_shared = asker.is_some() && clock.is_overloaded();
        let pauses = self.0.iter().filter(|(other, _)| **other == asker || is_shared && other.is_some());
        pauses.map(|(_, pause)| pause.until(clock)).max().unwrap_or_default()
    }

    pub fn note_sent(&mut self, clock: &Clock, asker: Option<Peer>) {
        self.0.retain(|_, pause| clock.now() < pause.until(clock) + Timer::LongestHedge.period());
        let repeats = self.0.get(&asker).map_or(0, |pause| pause.repeats + 1);
        let first_pause = if clock.is_overloaded() { Timer::LongestHedge } else { Timer::Hedge };
        let length = first_pause.backoff(Timer::LongestHedge, repeats);
        self.0.insert(asker, Pause { since: clock.now(), length, repeats });
    }

    /// A hedge has outrun the link that had the query first.
    pub fn note_useful(&mut self, clock: &Clock, asker: Option<Peer>) {
        if let Some(pause) = self.0.get_mut(&asker) {
            pause.repeats = 0;
            if pause.until(clock) > clock.fallback_at(clock.now(), Timer::Hedge.period()) {
                (pause.since, pause.length) = (clock.now(), Timer::Hedge.period());
            }
        }
    }
}

//! How one neighbour's wallets are told that the node's backlog is over: a few at a time.
//!
//! **Invariant:** at most [`WINDOW`] of them have been told, and have yet to ask again.
//!
//! Each then asks about all the blocks that it still watches. A thousand that did so at once would fill their road for minutes,
//! and every sale would wait behind them. A wallet's next query frees its place, so a slower road slows the pace by itself.
//! No owner waits for this, since the leaves [go ahead](crate::Deferred).
//! See `journal/sales-after-agreement.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_sync::{Clock, Timer};

use super::Key;

const WINDOW: usize = 8;

#[derive(Default)]
pub(super) struct Release {
    /// The watches that are still told of a backlog.
    waiting: BTreeSet<Key>,
    /// Those that have had their turn, and when.
    released: BTreeMap<Key, Duration>,
}

impl Release {
    pub fn add(&mut self, key: Key) {
        self.waiting.insert(key);
    }

    /// The watch has ended.
    pub fn remove(&mut self, key: &Key) {
        self.waiting.remove(key);
        self.released.remove(key);
    }

    /// The next watch to be told, if the window has room.
    pub fn take_next(&mut self, clock: &Clock) -> Option<Key> {
        if self.waiting.is_empty() {
            return None;
        }
        // A wallet may have gone.
        self.released.retain(|_, at| !clock.expired(Timer::LongestCongestion, *at));
        if self.released.len() >= WINDOW {
            return None;
        }
        let key = self.waiting.pop_first()?;
        self.released.insert(key, clock.now());
        Some(key)
    }
}

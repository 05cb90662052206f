//! While the ledger is in reach, or was in the last minute, "Hand it over" waits for a new payment to become final.
//!
//! No check can see a rival that is on its way to another gateway, and a link that has just dropped often returns. This wait
//! is no doubt about the payment, so when it runs out the checks decide. See `journal/waiting-for-finality.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Timer};

#[derive(Default)]
pub(crate) struct FinalityWaits {
    ledger: Ledger,
    /// When each running wait began.
    running: BTreeMap<BlockId, Duration>,
    /// The same, oldest first.
    by_age: BTreeSet<(Duration, BlockId)>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Ledger {
    #[default]
    Away,
    InReach,
    LostAt(Duration),
}

impl FinalityWaits {
    /// Takes note of whether the ledger is in reach, and ends the waits that have run out.
    pub fn poll(&mut self, clock: &Clock, is_ledger_in_reach: bool) {
        self.ledger = match self.ledger {
            _ if is_ledger_in_reach => Ledger::InReach,
            Ledger::InReach => Ledger::LostAt(clock.now()),
            Ledger::LostAt(at) if clock.has_listened(Timer::LongestCheck, at) => Ledger::Away,
            unchanged => unchanged,
        };
        while let Some(&(since, send)) = self.by_age.first()
            && clock.has_listened(Timer::LongestCheck, since)
        {
            self.by_age.pop_first();
            self.running.remove(&send);
        }
    }

    /// A new payment waits, unless the device is simply cut off.
    pub fn begin(&mut self, clock: &Clock, send: BlockId) {
        if self.ledger != Ledger::Away && !self.is_running(&send) {
            self.running.insert(send, clock.now());
            self.by_age.insert((clock.now(), send));
            clock.wake_after(Timer::LongestCheck);
        }
    }

    pub fn is_running(&self, send: &BlockId) -> bool {
        self.running.contains_key(send)
    }
}

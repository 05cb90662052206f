//! How much one key can make a relay do.
//!
//! **Invariant.** A key's new asks are paid for by one budget, and repeats of its old ones by another. So whoever replays an
//! asker's past cannot spend what she needs for her next ask.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::entry::Slot;
use crate::rate::{Bucket, Rate};
use crate::wire::Stream;

/// The asks of one slot that a relay takes in.
const ASKS: Rate = Rate::new(32, 200);
/// An asker signs more slowly than that, since her asks may bunch up on the way.
pub(crate) const OWN_ASKS: Rate = Rate::new(16, 250);
/// The asks of one slot that a relay copies to all its neighbours.
const SPREAD_ASKS: Rate = Rate::new(32, 180_000);
const SPREAD_PAGES: Rate = Rate::new(4, 900_000);
pub(crate) const MOST_SLOTS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Budgets {
    slots: BTreeMap<Slot, Budget>,
}

#[derive(Default)]
struct Budget {
    highest_serial: Option<u64>,
    new_asks: Bucket,
    repeats: Bucket,
    highest_spread: Option<u64>,
    spreads: Bucket,
}

impl Budgets {
    /// Whether an ask is worth a signature check.
    pub fn has_room(&self, now: Duration, slot: Slot, serial: u64) -> bool {
        let Some(budget) = self.slots.get(&slot) else { return true };
        let bucket = if Some(serial) > budget.highest_serial { budget.new_asks } else { budget.repeats };
        bucket.is_ready(ASKS, now)
    }

    /// Pays for an authentic ask.
    pub fn admit(&mut self, now: Duration, slot: Slot, serial: u64) {
        let budget = self.budget(slot);
        if Some(serial) > budget.highest_serial {
            budget.highest_serial = Some(serial);
            budget.new_asks.spend(ASKS, now, 1);
        } else {
            budget.repeats.spend(ASKS, now, 1);
        }
    }

    /// Pays for spreading an ask, if that is paid for already or can be.
    pub fn spread(&mut self, now: Duration, slot: Slot, serial: u64) -> bool {
        let budget = self.budget(slot);
        if Some(serial) <= budget.highest_spread {
            return Some(serial) == budget.highest_spread;
        }
        let is_paid =
            budget.spreads.take(if slot.kind.stream() == Stream::Bulk { SPREAD_PAGES } else { SPREAD_ASKS }, now);
        if is_paid {
            budget.highest_spread = Some(serial);
        }
        is_paid
    }

    pub fn sweep(&mut self, now: Duration) {
        self.slots.retain(|_, it| [it.new_asks, it.repeats, it.spreads].iter().any(|bucket| !bucket.is_full(now)));
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// With too many keys about, one is forgiven. The links' own rations still hold.
    fn budget(&mut self, slot: Slot) -> &mut Budget {
        if self.slots.len() >= MOST_SLOTS && !self.slots.contains_key(&slot) {
            self.slots.pop_first();
        }
        self.slots.entry(slot).or_default()
    }
}

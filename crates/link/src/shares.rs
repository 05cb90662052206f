//! Which lane goes next: weighted fair queueing, with a head start for the more urgent lanes.
//!
//! Strict priority would let a lane that is always full starve the others. A bundle in the bulk lane is often what would
//! end the congestion in the news lane, so the link would then never recover. See `journal/lane-shares.md`.

use crate::{LANES, SLOW_RATE};

/// What a byte costs in each lane. Lanes that are all busy therefore share a link 4:2:2:1.
const COSTS: [u64; LANES] = [1, 2, 2, 4];
/// News and circuits are equally urgent, so each gets half of a link however long the other's queue is.
const RANKS: [u64; LANES] = [0, 1, 1, 2];
/// The most credit that a lane can save up against the next rank while it has nothing to send. It lets a burst of 64 KB of
/// news, or 128 KB of urgent messages, go first as a whole.
const HEAD_START: u64 = 128 << 10;

/// The cost of what each lane has carried in one direction, since all were last empty.
pub(crate) struct Shares {
    spent: [u64; LANES],
}

impl Default for Shares {
    fn default() -> Self {
        Self { spent: RANKS.map(|rank| HEAD_START * rank) }
    }
}

impl Shares {
    /// The lanes in the order in which to try them.
    pub(crate) fn order(&self) -> [usize; LANES] {
        let mut lanes = std::array::from_fn(|lane| lane);
        lanes.sort_by_key(|lane| self.spent[*lane]);
        lanes
    }

    /// On a slow radio the bytes count for more, so that a head start lasts two seconds and not a minute.
    pub(crate) fn charge_at_rate(&mut self, lane: usize, bytes: usize, rate: u64) {
        let weight = if rate < SLOW_RATE { HEAD_START / (2 * rate) } else { 1 };
        self.charge(lane, bytes * weight as usize);
    }

    /// Charges a lane for so many bytes. Any lane that was ahead of it had nothing to carry, and keeps only its head start.
    pub(crate) fn charge(&mut self, lane: usize, bytes: usize) {
        let before = self.spent[lane];
        for (other, spent) in self.spent.iter_mut().enumerate() {
            let head_start = HEAD_START * RANKS[lane].saturating_sub(RANKS[other]);
            *spent = before.saturating_sub(head_start).max(*spent);
        }
        self.spent[lane] += COSTS[lane] * bytes as u64;
    }
}

//! The one source of chance. Whole numbers only, so that a seed means the same on every machine.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.within(0..=99) < chance
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.within(0..=end as u64 - 1) as usize
    }

    /// Each order of magnitude is about as likely as the next.
    pub fn skewed(&mut self, range: RangeInclusive<u64>) -> u64 {
        let span = range.end() - range.start();
        let halvings = self.within(0..=span.max(1).ilog2().into());
        range.start() + self.within(0..=span >> halvings)
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.within(range.start() * 1000..=range.end() * 1000))
    }

    /// Nothing in half of the seeds, since faults that are always on hide each other.
    pub fn sometimes(&mut self, range: RangeInclusive<u64>) -> u64 {
        if self.percent(50) { self.within(range) } else { 0 }
    }

    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.get(self.below(items.len().max(1)))
    }

    /// An index, as likely as its weight.
    pub fn weighted(&mut self, weights: &[u64]) -> Option<usize> {
        let mut left = self.within(0..=weights.iter().sum::<u64>().checked_sub(1)?);
        weights.iter().position(|weight| left.checked_sub(*weight).map(|rest| left = rest).is_none())
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }
}

//! Weights that change, and draws in proportion to them (a Fenwick tree).

use std::ops::Range;

use crate::Error;
use crate::range::{CERTAIN, Coder, MOST_TOTAL};

#[derive(Clone, Default)]
pub(crate) struct Fenwick {
    weights: Vec<u64>,
    /// `sums[i]` covers the weights from `i & (i + 1)` to `i`.
    sums: Vec<u64>,
    total: u64,
}

impl FromIterator<u64> for Fenwick {
    fn from_iter<I: IntoIterator<Item = u64>>(weights: I) -> Self {
        let mut tree = Self::default();
        tree.refill(weights);
        tree
    }
}

impl Fenwick {
    pub fn refill(&mut self, weights: impl IntoIterator<Item = u64>) {
        self.weights.clear();
        self.sums.clear();
        self.total = 0;
        weights.into_iter().for_each(|weight| self.push(weight));
    }

    #[inline]
    pub fn push(&mut self, weight: u64) {
        let index = self.weights.len();
        let covered: u64 = (0..index.trailing_ones()).map(|level| self.sums[index - (1 << level)]).sum();
        self.weights.push(weight);
        self.sums.push(covered + weight);
        self.total += weight;
    }

    #[inline]
    pub fn set(&mut self, mut index: usize, weight: u64) {
        let change = weight.wrapping_sub(std::mem::replace(&mut self.weights[index], weight));
        self.total = self.total.wrapping_add(change);
        while let Some(sum) = self.sums.get_mut(index) {
            *sum = sum.wrapping_add(change);
            index |= index + 1;
        }
    }

    pub fn len(&self) -> usize {
        self.weights.len()
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn weight(&self, index: usize) -> u64 {
        self.weights[index]
    }

    /// The sum of the weights before `index`.
    #[inline]
    pub fn before(&self, mut index: usize) -> u64 {
        let mut sum = 0;
        while index > 0 {
            sum += self.sums[index - 1];
            index &= index - 1;
        }
        sum
    }

    /// The index whose weight holds `point`, which is below the total, and the sum of the weights before it.
    #[inline]
    pub fn find(&self, point: u64) -> (usize, u64) {
        let (mut index, mut rest) = (0, point);
        for level in (0..=self.len().ilog2()).rev() {
            let sum = self.sums.get(index + (1 << level) - 1).copied().unwrap_or(u64::MAX);
            (index, rest) = std::hint::select_unpredictable(
                sum <= rest,
                (index + (1 << level), rest.wrapping_sub(sum)),
                (index, rest),
            );
        }
        (index, point - rest)
    }

    /// Codes an index, with probability in proportion to its weight.
    #[inline]
    pub fn draw(&self, coder: &mut impl Coder, index: usize) -> Result<usize, Error> {
        self.draw_within(coder, 0..self.total, index)
    }

    /// The same among some indexes, given as the sums of the weights before the first and after the last.
    #[inline]
    pub fn draw_within<C: Coder>(&self, coder: &mut C, mut points: Range<u64>, index: usize) -> Result<usize, Error> {
        if points.is_empty() {
            return Err(Error::Corrupt);
        }
        // The coder takes only so large a total, so cut near the middle until it fits.
        while points.end - points.start > MOST_TOTAL.into() {
            let (middle, before) = self.find(points.start.midpoint(points.end));
            let cut = if before > points.start { before } else { before + self.weights[middle] };
            if cut == points.end {
                return Ok(middle);
            }
            let chance = (cut - points.start) / ((points.end - points.start) / u64::from(CERTAIN));
            let lower = coder.flag(chance as u32, self.before(index) < cut);
            points = if lower { points.start..cut } else { cut..points.end };
        }
        Ok(coder.share((points.end - points.start) as u32, |point| {
            let (index, before) =
                if C::READS { self.find(points.start + u64::from(point)) } else { (index, self.before(index)) };
            (index, (before - points.start) as u32, self.weights[index] as u32)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Reader, Writer};

    #[test]
    fn weights_beyond_the_coders_precision_cost_what_they_should() {
        let weights: Fenwick = [1 << 40, 0, 1, 1 << 39, 0, 3, 1 << 39, 0].into_iter().collect();
        let draws: Vec<usize> = [0, 3, 0, 6].repeat(200).into_iter().chain([2, 5]).collect();
        let mut writer = Writer::new();
        draws.iter().for_each(|&index| assert_eq!(weights.draw(&mut writer, index), Ok(index)));
        let bytes = writer.finish();
        assert!(bytes.len() < 165, "{} bytes", bytes.len());
        let mut reader = Reader::new(&bytes);
        draws.iter().for_each(|&index| assert_eq!(weights.draw(&mut reader, 0), Ok(index)));
    }
}

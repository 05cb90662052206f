//! A set of blocks that mostly arrived one after another.
//!
//! Its ranges ascend, and no two touch. So equal sets compare equal.

use std::ops::Range;

use crate::Ref;

/// A set of [`Ref`]s, stored as ranges.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RefRanges(Vec<Range<u32>>);

impl RefRanges {
    /// Adds a range that starts no earlier than any other.
    pub fn push(&mut self, range: Range<u32>) {
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }

    /// Whether it has this block.
    pub fn contains(&self, at: Ref) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= at.0)).is_some_and(|range| range.start <= at.0)
    }

    /// The ranges, in order.
    pub fn ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    /// Drops all but the last so many ranges.
    pub fn keep_last(&mut self, ranges: usize) {
        self.0.drain(..self.0.len().saturating_sub(ranges));
    }
}

impl FromIterator<Range<u32>> for RefRanges {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable_by_key(|range| range.start);
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.push(range));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_touch_or_overlap_are_joined() {
        let set = RefRanges::from_iter([9..10, 2..4, 7..7, 4..6, 3..5]);
        assert_eq!(set.ranges(), [2..6, 9..10]);
        assert_eq!(Vec::from_iter((0..12).filter(|at| set.contains(Ref(*at)))), [2, 3, 4, 5, 9]);
    }
}

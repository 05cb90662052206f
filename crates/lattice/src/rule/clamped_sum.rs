//! A balance that goes through a list of changes and is clamped at zero after each, as a segment tree.
//!
//! Appending a change, altering an earlier one, and running through any range each take logarithmic time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// What a run of changes does to a balance: it becomes `max(floor, balance + sum)`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Segment {
    sum: i128,
    floor: i128,
}

impl Segment {
    fn apply(self, balance: i128) -> i128 {
        self.floor.max(balance + self.sum)
    }

    fn followed_by(self, next: Self) -> Self {
        Self { sum: self.sum + next.sum, floor: next.apply(self.floor) }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClampedSum {
    /// Level `k` has one segment for each complete, aligned run of `2^k` changes.
    levels: Vec<Vec<Segment>>,
}

impl ClampedSum {
    pub fn len(&self) -> usize {
        self.levels.first().map_or(0, Vec::len)
    }

    pub fn change(&self, index: usize) -> i128 {
        self.levels[0][index].sum
    }

    pub fn push(&mut self, change: i128) {
        let mut segment = Segment { sum: change, floor: 0 };
        for level in &mut self.levels {
            level.push(segment);
            if !level.len().is_multiple_of(2) {
                return;
            }
            segment = level[level.len() - 2].followed_by(segment);
        }
        self.levels.push(vec![segment]);
    }

    /// Adds to one change, and returns what that does to the total.
    pub fn add(&mut self, index: usize, cents: i128) -> i128 {
        let before = self.total();
        self.levels[0][index].sum += cents;
        for level in 1..self.levels.len() {
            let parent = index >> level;
            if parent == self.levels[level].len() {
                break;
            }
            let children = &self.levels[level - 1];
            self.levels[level][parent] = children[2 * parent].followed_by(children[2 * parent + 1]);
        }
        self.total() - before
    }

    /// What becomes of a balance that goes through these changes.
    pub fn run(&self, mut balance: i128, Range { mut start, end }: Range<usize>) -> i128 {
        while start < end {
            let level = start.trailing_zeros().min((end - start).ilog2());
            balance = self.levels[level as usize][start >> level].apply(balance);
            start += 1 << level;
        }
        balance
    }

    /// The balance after all the changes, starting from zero.
    pub fn total(&self) -> i128 {
        self.run(0, 0..self.len())
    }
}

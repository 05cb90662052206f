//! Where in a segment each numbered entry starts.

use serde::{Deserialize, Serialize};

use crate::entry::Tag;

/// The kinds of entry that are numbered, each from 0 and through all segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum List {
    Addresses,
    Keys,
    Blocks,
    Checkpoints,
    Seals,
    Floors,
}

/// A number in each list.
pub type Numbers = [u32; List::ALL.len()];

/// One list's entries in one segment.
#[derive(Default)]
pub struct Index {
    /// The number of the first that it ever had, and that of the first in the next segment.
    pub first: u32,
    pub end: u32,
    /// Which of those it has, in order. Empty if they are the first ones.
    numbers: Vec<u32>,
    /// Where they start, in units.
    pub starts: Vec<u32>,
}

impl List {
    pub const ALL: [Self; 6] =
        [Self::Addresses, Self::Keys, Self::Blocks, Self::Checkpoints, Self::Seals, Self::Floors];

    #[inline]
    pub fn of(tag: Tag) -> Option<Self> {
        match tag {
            Tag::Address => Some(Self::Addresses),
            Tag::Key => Some(Self::Keys),
            Tag::Open | Tag::Mint | Tag::Send | Tag::Receive | Tag::Pruned => Some(Self::Blocks),
            Tag::Checkpoint => Some(Self::Checkpoints),
            Tag::Seal => Some(Self::Seals),
            Tag::Floor => Some(Self::Floors),
            Tag::Layout | Tag::Start | Tag::Commit | Tag::CaughtUp | Tag::Proof | Tag::Whole => None,
        }
    }
}

impl Index {
    pub fn starting_at(first: u32) -> Self {
        Self { first, end: first, ..Self::default() }
    }

    /// Adds the entry with the next number.
    #[inline]
    pub fn push(&mut self, start: u32) {
        if self.end - self.first != self.starts.len() as u32 {
            self.numbers.extend(self.first + self.numbers.len() as u32..self.first + self.starts.len() as u32);
            self.numbers.push(self.end);
        }
        self.starts.push(start);
        self.end += 1;
    }

    /// Where an entry starts, unless it has been given up.
    #[inline]
    pub fn start(&self, number: u32) -> Option<u32> {
        let place = if self.numbers.is_empty() {
            (number - self.first) as usize
        } else {
            self.numbers.binary_search(&number).ok()?
        };
        self.starts.get(place).copied()
    }

    /// The number of the entry at a place in `starts`, or the end if that is past them.
    pub fn number(&self, place: usize) -> u32 {
        let unlisted = if place < self.starts.len() { self.first + place as u32 } else { self.end };
        self.numbers.get(place).copied().unwrap_or(unlisted)
    }

    /// The numbers that it has, in order.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.starts.len()).map(|place| self.number(place))
    }

    /// Forgets the entries from this number on.
    pub fn cut(&mut self, end: u32) {
        let listed = self.numbers.partition_point(|number| *number < end);
        self.starts.truncate(if self.numbers.is_empty() { (end - self.first) as usize } else { listed });
        self.numbers.truncate(listed);
        self.end = end;
    }

    pub fn shrink(&mut self) {
        self.numbers.shrink_to_fit();
        self.starts.shrink_to_fit();
    }
}

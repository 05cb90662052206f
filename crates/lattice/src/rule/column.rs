//! One value for each block, of which archived blocks keep only the unusual ones.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Ref;

/// A usual value never changes again. Whoever owns the column knows what it is, or how to find it.
#[derive(Serialize, Deserialize)]
pub(super) struct Column<T> {
    /// The blocks below this have been evicted.
    evicted: u32,
    /// Those of them whose values were unusual then, in order.
    exceptions: Vec<(Ref, T)>,
    /// The values of all other blocks. They are most of a snapshot, so their owner encodes them.
    #[serde(skip, default = "VecDeque::new")]
    pub recent: VecDeque<T>,
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Self { evicted: 0, exceptions: Vec::new(), recent: VecDeque::new() }
    }
}

impl<T: Copy> Column<T> {
    #[inline]
    pub fn len(&self) -> u32 {
        self.evicted + self.recent.len() as u32
    }

    /// The first block that has not been evicted.
    #[inline]
    pub fn evicted(&self) -> u32 {
        self.evicted
    }

    #[inline]
    pub fn push(&mut self, value: T) {
        if self.recent.len() == self.recent.capacity() {
            self.recent.reserve_exact(64 + self.recent.len() / 4);
        }
        self.recent.push_back(value);
    }

    /// None if the block is evicted, and its value is the usual one.
    #[inline]
    pub fn get(&self, at: Ref) -> Option<T> {
        match at.0.checked_sub(self.evicted) {
            Some(index) => Some(self.recent[index as usize]),
            None => self.exception(at).map(|index| self.exceptions[index].1),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, at: Ref) -> &mut T {
        match at.0.checked_sub(self.evicted) {
            Some(index) => &mut self.recent[index as usize],
            None => {
                let index = self.exception(at).expect("a usual value never changes");
                &mut self.exceptions[index].1
            }
        }
    }

    /// The values that are on the heap, in order.
    pub fn kept(&self) -> impl Iterator<Item = (Ref, T)> {
        self.exceptions.iter().copied().chain((self.evicted..).map(Ref).zip(self.recent.iter().copied()))
    }

    /// Evicts the next block.
    pub fn evict(&mut self, is_usual: bool) {
        let value = self.recent.pop_front().expect("only a held block is evicted");
        self.exceptions.extend((!is_usual).then_some((Ref(self.evicted), value)));
        self.evicted += 1;
        if self.recent.capacity() > 1024 + 4 * self.recent.len() {
            self.recent.shrink_to_fit();
        }
    }

    fn exception(&self, at: Ref) -> Option<usize> {
        self.exceptions.binary_search_by_key(&at, |(at, _)| *at).ok()
    }
}

//! Which keys have different values at the two ends, in about 25 bytes for each, however many there are.
//!
//! This is the rateless invertible Bloom lookup table (IBLT) of Yang, Gilad and Alizadeh (2024): an endless row of
//! cells, with each item added to cell `i` with chance `1 / (1 + i/2)`. Their items are a set, where a changed account
//! is two items. Ours are keys with values, and a cell holds the sums of `value` and of `value * key` in a prime field.
//! The difference of two cells that one changed key has reached gives that key by division, so it counts once.

use std::collections::BTreeSet;

use super::Error;
use super::view::mix;

/// The largest prime below 2^64.
const PRIME: u64 = u64::MAX - 58;
/// A trip takes about as long as sending this many cells, so a further batch is never smaller.
const LEAST_BATCH: usize = 192;
/// The estimate counts blocks, which can be far more than the accounts that they are in.
const MOST_EXPECTED: usize = 2048;
const MOST_BATCH: usize = 1 << 16;

/// The two sums, as sent.
pub(super) type Cell = [[u8; 8]; 2];

/// One end's part. Both ends send the same number of cells at each turn, and both finish at the same turn.
pub(super) struct Iblt {
    salt: u64,
    /// Ascending by key.
    ours: Vec<Item>,
    /// The next cell that each goes into.
    next: Vec<u32>,
    /// The differences found so far, which must be taken out of later cells too.
    peeled: Vec<(Item, u32)>,
    peeled_keys: BTreeSet<u64>,
    /// Ours less the peer's. The last batch is ours alone until the peer's comes.
    cells: Vec<Sums>,
    batch: usize,
}

/// The keys that differ, each list ascending.
#[derive(Default)]
pub(super) struct Found {
    pub only_ours: Vec<u64>,
    pub only_theirs: Vec<u64>,
    pub different: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Item {
    key: u64,
    value: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Sums(u64, u64);

impl Iblt {
    /// `items` are ascending keys, each with a random value. `expected` is a guess at how many differ.
    pub fn new(salt: u64, items: Vec<(u64, u64)>, expected: u32) -> Self {
        // The upper half of a value checks its key, which is how a key that only the peer has is recognised.
        let item = |(key, value): (u64, u64)| Item { key, value: check(salt, key) << 32 | value >> 32 };
        let ours: Vec<Item> = items.into_iter().map(item).collect();
        let expected = (expected as usize).min(MOST_EXPECTED);
        let batch = if expected == 0 { 1 } else { 24 + expected + expected.min(LEAST_BATCH) };
        Self {
            salt,
            next: vec![0; ours.len()],
            ours,
            peeled: Vec::new(),
            peeled_keys: BTreeSet::new(),
            cells: Vec::new(),
            batch,
        }
    }

    /// How many cells have been sent.
    pub fn cells(&self) -> usize {
        self.cells.len()
    }

    /// Our next batch.
    pub fn more(&mut self) -> Vec<Cell> {
        let start = self.cells.len();
        if start > 0 {
            self.batch = (start / 4).clamp(LEAST_BATCH, MOST_BATCH);
        }
        self.cells.resize(start + self.batch, Sums::default());
        for (item, next) in self.ours.iter().zip(&mut self.next) {
            item.spread(self.salt, next, &mut self.cells, |_| {});
        }
        self.cells[start..].iter().map(|sums| [sums.0.to_le_bytes(), sums.1.to_le_bytes()]).collect()
    }

    /// Takes the peer's batch, and returns the difference if it is now known.
    pub fn receive(&mut self, theirs: &[Cell]) -> Result<Option<Found>, Error> {
        if theirs.len() != self.batch {
            return Err(Error::Malformed);
        }
        let start = self.cells.len() - self.batch;
        for (sums, cell) in self.cells[start..].iter_mut().zip(theirs) {
            let [value, product] = cell.map(|bytes| negate(u64::from_le_bytes(bytes) % PRIME));
            *sums = Sums(add(sums.0, value), add(sums.1, product));
        }
        for (item, next) in &mut self.peeled {
            item.spread(self.salt, next, &mut self.cells, |_| {});
        }
        // Later cells hold fewer items, so trying them first wastes fewest divisions.
        let mut untried: BTreeSet<usize> = (start..self.cells.len()).collect();
        while let Some(cell) = untried.pop_last() {
            let Some(item) = self.lone_item(cell) else { continue };
            if !self.peeled_keys.insert(item.key) || self.peeled.len() == self.cells.len() {
                return Err(Error::Disagreement);
            }
            let mut next = 0;
            item.spread(self.salt, &mut next, &mut self.cells, |cell| _ = untried.insert(cell));
            self.peeled.push((item, next));
        }
        // Every item is in the first cell.
        Ok((self.cells[0] == Sums::default()).then(|| self.found()))
    }

    /// The item that cancels this cell, if only one is left in it.
    fn lone_item(&self, cell: usize) -> Option<Item> {
        let Sums(value, product) = self.cells[cell];
        if value == 0 {
            return None;
        }
        let fits = |&Item { key, value }: &Item| {
            let is_known = self.our_value(key).is_some() || value >> 32 == check(self.salt, key);
            let mut path = std::iter::successors(Some(0), |at| Some(step(self.salt, key, *at)));
            is_known && path.find(|at| *at as usize >= cell) == Some(cell as u32)
        };
        // The 59 highest keys are outside the field, and a cheat could grind an address that starts with one.
        let key = multiply(product, invert(value));
        [Some(key), key.checked_add(PRIME)]
            .into_iter()
            .flatten()
            .map(|key| Item { key, value: negate(value) })
            .find(fits)
    }

    fn our_value(&self, key: u64) -> Option<u64> {
        self.ours.binary_search_by_key(&key, |item| item.key).ok().map(|index| self.ours[index].value)
    }

    fn found(&mut self) -> Found {
        self.peeled.sort_unstable_by_key(|(item, _)| item.key);
        let mut found = Found::default();
        for (item, _) in &self.peeled {
            match self.our_value(item.key) {
                None => found.only_theirs.push(item.key),
                Some(ours) if ours == negate(item.value) => found.only_ours.push(item.key),
                Some(_) => found.different.push(item.key),
            }
        }
        found
    }
}

impl Item {
    /// Adds this item to its cells from `next` on.
    fn spread(self, salt: u64, next: &mut u32, cells: &mut [Sums], mut touched: impl FnMut(usize)) {
        if *next as usize >= cells.len() {
            return;
        }
        let product = multiply(self.value, self.key);
        while let Some(sums) = cells.get_mut(*next as usize) {
            *sums = Sums(add(sums.0, self.value), add(sums.1, product));
            touched(*next as usize);
            *next = step(salt, self.key, *next);
        }
    }
}

/// The cell after `cell` that a key goes into. The paper divides by the square root of a uniform number; the larger of
/// two uniform numbers is distributed alike, and needs no floating point.
fn step(salt: u64, key: u64, cell: u32) -> u32 {
    let random = mix((key ^ salt).wrapping_add(u64::from(cell).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let root = (random >> 40).max(random & 0xff_ffff) + 1;
    let gap = (2 * u64::from(cell) + 3) * ((1 << 24) - root) / (2 * root) + 1;
    u32::try_from(u64::from(cell) + gap).unwrap_or(u32::MAX)
}

/// 31 bits, and never zero.
fn check(salt: u64, key: u64) -> u64 {
    (mix(key ^ !salt) >> 33).max(1)
}

fn add(a: u64, b: u64) -> u64 {
    let (sum, carried) = a.overflowing_add(b);
    if carried || sum >= PRIME { sum.wrapping_sub(PRIME) } else { sum }
}

fn negate(a: u64) -> u64 {
    if a == 0 { 0 } else { PRIME - a }
}

fn multiply(a: u64, b: u64) -> u64 {
    // 2^64 is 59 in this field.
    let fold = |wide: u128| (wide >> 64) * 59 + u128::from(wide as u64);
    let small = fold(fold(u128::from(a) * u128::from(b)));
    (if small >= PRIME.into() { small - u128::from(PRIME) } else { small }) as u64
}

/// By Fermat's little theorem.
fn invert(a: u64) -> u64 {
    let (mut inverse, mut square) = (1, a);
    for bit in 0..u64::BITS {
        if (PRIME - 2) >> bit & 1 == 1 {
            inverse = multiply(inverse, square);
        }
        square = multiply(square, square);
    }
    inverse
}

//! One value for each held block.
//!
//! Blocks keep their numbers for good, so pruning leaves holes. A hole must cost nothing, or the heap would grow with
//! the days; and a lattice without holes must not pay for them.

use crate::Ref;

const PAGE: u32 = 1 << u16::BITS;

pub(super) struct Column<T> {
    pages: Vec<Page<T>>,
}

struct Page<T> {
    /// How many values the earlier pages have.
    before: u32,
    /// Which of its numbers have values, in order. Empty if they are its first ones.
    numbers: Vec<u16>,
    values: Vec<T>,
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T: Copy> Column<T> {
    /// How many values there are.
    pub fn count(&self) -> u32 {
        self.pages.last().map_or(0, |page| page.before + page.values.len() as u32)
    }

    /// Adds the value of a block that comes after all the others.
    pub fn push(&mut self, at: Ref, value: T) {
        while self.pages.len() <= (at.0 / PAGE) as usize {
            self.pages.push(Page { before: self.count(), numbers: Vec::new(), values: Vec::new() });
        }
        let page = self.pages.last_mut().expect("just made sure of");
        if !page.numbers.is_empty() || usize::from(at.0 as u16) != page.values.len() {
            page.list_numbers();
            page.numbers.push(at.0 as u16);
        }
        page.values.push(value);
    }

    #[inline]
    pub fn get(&self, at: Ref) -> Option<T> {
        let page = self.pages.get((at.0 / PAGE) as usize)?;
        page.values.get(page.find(at).ok()?).copied()
    }

    #[inline]
    pub fn get_mut(&mut self, at: Ref) -> Option<&mut T> {
        let page = self.pages.get_mut((at.0 / PAGE) as usize)?;
        let place = page.find(at).ok()?;
        page.values.get_mut(place)
    }

    /// How many values come before this number.
    #[inline]
    pub fn rank(&self, at: Ref) -> u32 {
        let within = |page: &Page<T>| page.before + page.find(at).unwrap_or_else(|place| place) as u32;
        self.pages.get((at.0 / PAGE) as usize).map_or_else(|| self.count(), within)
    }

    /// The values from this number on.
    pub fn from(&self, at: Ref) -> impl Iterator<Item = (Ref, T)> {
        let pages = (0..).step_by(PAGE as usize).zip(&self.pages).skip((at.0 / PAGE) as usize);
        pages.flat_map(move |(start, page)| {
            let first = if start < at.0 { page.find(at).unwrap_or_else(|place| place) } else { 0 };
            let number = move |place| page.numbers.get(place).map_or(place as u32, |number: &u16| u32::from(*number));
            (first..page.values.len()).map(move |place| (Ref(start + number(place)), page.values[place]))
        })
    }

    /// Makes holes of these, which are in order.
    pub fn remove(&mut self, gone: &[Ref]) {
        for gone in gone.chunk_by(|a, b| a.0 / PAGE == b.0 / PAGE) {
            let page = &mut self.pages[(gone[0].0 / PAGE) as usize];
            page.list_numbers();
            let mut gone = gone.iter().map(|at| at.0 as u16).peekable();
            let all = page.numbers.iter().copied().zip(page.values.iter().copied());
            (page.numbers, page.values) = all.filter(|(number, _)| gone.next_if_eq(number).is_none()).unzip();
            page.numbers.shrink_to_fit();
            page.values.shrink_to_fit();
        }
        let mut before = 0;
        for page in &mut self.pages {
            (page.before, before) = (before, before + page.values.len() as u32);
        }
    }
}

impl<T> Page<T> {
    /// The place of a block's value, or where that would be.
    #[inline]
    fn find(&self, at: Ref) -> Result<usize, usize> {
        match usize::from(at.0 as u16) {
            _ if !self.numbers.is_empty() => self.numbers.binary_search(&(at.0 as u16)),
            place if place < self.values.len() => Ok(place),
            _ => Err(self.values.len()),
        }
    }

    fn list_numbers(&mut self) {
        self.numbers.extend((self.numbers.len()..self.values.len()).map(|place| place as u16));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_sorted_list_whatever_holes_it_has() {
        let numbers = (0..PAGE + 9).chain((PAGE + 20..2 * PAGE + 9).step_by(3)).chain(4 * PAGE + 1..5 * PAGE + 2);
        let (mut column, mut list) = (Column::default(), numbers.map(Ref).collect::<Vec<_>>());
        list.iter().for_each(|at| column.push(*at, at.0));
        for stays in [|_| true, |n: u32| n > PAGE + 2 || n % 7 == 1, |n| n > 3 * PAGE] {
            let gone: Vec<Ref> = list.extract_if(.., |at| !stays(at.0)).collect();
            column.remove(&gone);
            assert!(column.from(Ref(0)).eq(list.iter().map(|at| (*at, at.0))));
            for at in (0..7 * PAGE).map(Ref) {
                let rank = list.partition_point(|held| *held < at);
                assert_eq!(
                    (column.rank(at), column.get(at)),
                    (rank as u32, list.binary_search(&at).ok().map(|_| at.0))
                );
                assert_eq!(column.from(at).next().map(|(at, _)| at), list.get(rank).copied());
            }
        }
    }
}

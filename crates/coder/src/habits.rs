//! A cache model. An owner picks items, and tends to pick the same again: a payer its payees, and a payee its prices.
//!
//! Each item's *degree* (how many owners ever pick it) is known beforehand. A pick is either one of the owner's
//! [`Habits`], or is new to the owner and uses up one of the item's degree, which the [`Pool`] counts.

use crate::Error;
use crate::adaptive::{half_octave, octave};
use crate::fenwick::Fenwick;
use crate::lift::{Guess, LEVEL, Lift};
use crate::range::{CERTAIN, Coder, known};
use crate::shape::Spans;

/// Counts each item's degree, given each owner's picks.
pub(crate) fn count_degrees<'a>(items: usize, owners: impl Iterator<Item = &'a [u32]>) -> Vec<u32> {
    let mut counts = vec![(0, 0); items];
    for (owner, picks) in (1u32..).zip(owners) {
        for &item in picks {
            let (degrees, last) = &mut counts[item as usize];
            (*degrees, *last) = (*degrees + u32::from(*last != owner), owner);
        }
    }
    counts.into_iter().map(|(degrees, _)| degrees).collect()
}

/// The degrees that are not used up, in groups of like items. An item is out of the pool while it is a habit.
pub(crate) struct Pool {
    groups: Vec<Fenwick>,
    spans: Spans,
    items: Vec<u32>,
    /// Each item's group, and its place there.
    places: Vec<(u32, u32)>,
    /// Group, place, and the degree left.
    taken: Vec<(u32, u32, u32)>,
}

impl Pool {
    pub fn new(groups: usize, degrees: &[u32], group_of: impl Fn(usize) -> usize) -> Self {
        let (spans, items) = Spans::gather(groups, (0..degrees.len()).map(|item| (group_of(item) as u32, item as u32)));
        let mut places = vec![(0, 0); degrees.len()];
        let weights = |group: usize| {
            let weights = (0..).zip(&items[spans.of(group)]).map(|(place, &item)| {
                places[item as usize] = (group as u32, place);
                u64::from(degrees[item as usize])
            });
            weights.collect()
        };
        Self { groups: (0..groups).map(weights).collect(), spans, items, places, taken: Vec::new() }
    }

    pub fn group_of(&self, item: u32) -> usize {
        self.places[item as usize].0 as usize
    }

    pub fn mass(&self, group: usize) -> u64 {
        self.groups[group].total()
    }

    /// Codes an item of `group`, and takes it out.
    pub fn take(&mut self, coder: &mut impl Coder, group: usize, item: u32) -> Result<u32, Error> {
        let weights = &mut self.groups[group];
        let place = weights.draw(coder, known(coder, || self.places[item as usize].1 as usize))?;
        self.taken.push((group as u32, place as u32, weights.weight(place) as u32 - 1));
        weights.set(place, 0);
        Ok(self.items[self.spans.of(group).start + place])
    }

    /// Puts back what one owner took, each item with its degree one lower.
    pub fn put_back(&mut self) {
        for (group, place, degrees) in self.taken.drain(..) {
            self.groups[group as usize].set(place as usize, degrees.into());
        }
    }
}

/// Counts above the last of these share its lifts.
const COUNTS: usize = 12;
const NOT_A_HABIT: u32 = u32::MAX;

/// What the present owner has picked, and what all owners so far have shown about picking again.
///
/// An item picked `count` times in `picks` is expected again `count / picks` of the time. Its lift is learnt by the
/// count, by the item's *sort* (such as how popular it is), and by the *stage*, which is the picks to half an octave.
pub(crate) struct Habits {
    habits: Vec<Habit>,
    /// Each habit's count times its lift.
    weights: Fenwick,
    /// For a writer, where each item is among the habits.
    index_of: Vec<u32>,
    picks: usize,
    stage: usize,
    /// The sum of `1 / picks` so far, times 2^32, so that what was expected of a habit can be added up late.
    clock: u64,
    last: usize,
    /// The last two picks, a bit each: one if it was a habit.
    history: usize,
    /// Held back to the end of the stage, or hits would be learnt before the misses beside them.
    lessons: Vec<(usize, bool, u64)>,
    classes: usize,
    by_class: Vec<Lift>,
    by_stage_and_class: Vec<Lift>,
    again: [[[Guess; 8]; 8]; 16],
    same_as_last: [[Guess; 2]; 4],
}

struct Habit {
    item: u32,
    count: u32,
    sort: usize,
    since: u64,
}

impl Habit {
    fn class(&self) -> usize {
        self.sort * COUNTS + half_octave(self.count as usize).min(COUNTS) - 1
    }
}

impl Habits {
    pub fn new<C: Coder>(_: &C, items: usize, sorts: usize) -> Self {
        Self {
            habits: Vec::new(),
            weights: Fenwick::default(),
            index_of: vec![NOT_A_HABIT; if C::READS { 0 } else { items }],
            picks: 0,
            stage: 0,
            clock: 0,
            last: 0,
            history: 0,
            lessons: Vec::new(),
            classes: sorts * COUNTS,
            by_class: vec![Lift::default(); sorts * COUNTS],
            by_stage_and_class: Vec::new(),
            again: Default::default(),
            same_as_last: Default::default(),
        }
    }

    /// How many picks the owner has made.
    pub fn picks(&self) -> usize {
        self.picks
    }

    /// Codes a pick. `akin` says that it has some cause in common with the last. If the item is new to the owner,
    /// `code_new` codes it, and returns it with its sort.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        item: u32,
        akin: bool,
        code_new: impl FnOnce(&mut C) -> Result<(u32, usize), Error>,
    ) -> Result<u32, Error> {
        let again = if self.picks == 0 { None } else { self.code_again(coder, item, akin)? };
        self.history = (self.history << 1 | usize::from(again.is_some())) & 3;
        if let Some(index) = again {
            self.note(index, true);
            self.habits[index].count += 1;
            self.last = index;
        } else {
            let (item, sort) = code_new(coder)?;
            self.last = self.habits.len();
            self.habits.push(Habit { item, count: 1, sort, since: self.clock });
            if !C::READS {
                self.index_of[item as usize] = self.last as u32;
            }
        }
        self.picks += 1;
        if half_octave(self.picks) > self.stage + 1 || self.picks == 1 {
            self.start_stage();
        } else if again.is_some() {
            self.weights.set(self.last, self.weight(self.last));
        } else {
            self.weights.push(self.weight(self.last));
        }
        Ok(self.habits[self.last].item)
    }

    /// Ends one owner's picks.
    pub fn next_owner(&mut self) {
        self.learn();
        for habit in self.habits.drain(..) {
            if let Some(index) = self.index_of.get_mut(habit.item as usize) {
                *index = NOT_A_HABIT;
            }
        }
        (self.picks, self.clock, self.history) = (0, 0, 0);
    }

    fn code_again(&mut self, coder: &mut impl Coder, item: u32, akin: bool) -> Result<Option<usize>, Error> {
        let index = known(coder, || self.index_of[item as usize]);
        let (total, whole) = (self.weights.total(), self.picks as u64 * LEVEL);
        self.clock += (1 << 32) / self.picks as u64;
        let odds = (total * 8 / whole).min(7) as usize;
        let again = &mut self.again[octave(self.picks).min(15)][odds][self.history * 2 + usize::from(akin)];
        if !again.code(coder, total.min(whole - whole / 64), whole, index != NOT_A_HABIT) {
            return Ok(None);
        }
        let weight = self.weights.weight(self.last);
        let same = &mut self.same_as_last[(octave(self.habits.len()) / 3).min(3)][usize::from(akin)];
        if weight == total || same.code(coder, weight, total, index as usize == self.last) {
            return Ok(Some(self.last));
        }
        self.weights.set(self.last, 0);
        let index = self.weights.draw(coder, index as usize);
        self.weights.set(self.last, weight);
        index.map(Some)
    }

    fn note(&mut self, index: usize, picked: bool) {
        let habit = &mut self.habits[index];
        let waited = u128::from(self.clock - std::mem::replace(&mut habit.since, self.clock));
        if waited > 0 {
            let expected = (waited * u128::from(habit.count) * u128::from(CERTAIN)) >> 32;
            self.lessons.push((habit.class(), picked, expected as u64));
        }
    }

    fn learn(&mut self) {
        (0..self.habits.len()).for_each(|index| self.note(index, false));
        for (class, picked, expected) in self.lessons.drain(..) {
            self.by_class[class].learn(picked, expected);
            self.by_stage_and_class[self.stage * self.classes + class].learn(picked, expected);
        }
    }

    fn start_stage(&mut self) {
        self.learn();
        self.stage = half_octave(self.picks) - 1;
        let lifts = self.by_stage_and_class.len().max((self.stage + 1) * self.classes);
        self.by_stage_and_class.resize(lifts, Lift::default());
        let mut weights = std::mem::take(&mut self.weights);
        weights.refill((0..self.habits.len()).map(|index| self.weight(index)));
        self.weights = weights;
    }

    fn weight(&self, index: usize) -> u64 {
        let (habit, class) = (&self.habits[index], self.habits[index].class());
        let lift = self.by_stage_and_class[self.stage * self.classes + class];
        u64::from(habit.count) * lift.given(self.by_class[class].given(LEVEL / 2))
    }
}

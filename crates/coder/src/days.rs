//! Sends that are dated by the day alone, and the sorted batches in which their payees claim them.
//!
//! Such a send has the last minute of its day. Its payee claims it later, with the others of that day, in order of payer and
//! sequence number. So a day's claims usually cost nothing, and if she claims in several batches, only which batch each is in.

use std::ops::Range;

use crate::Error;
use crate::adaptive::{Bit, Numbers, octave};
use crate::fenwick::Fenwick;
use crate::range::{CERTAIN, Coder, known};

const MINUTES_A_DAY: u32 = 24 * 60;
/// A batch with fewer than one in so many of its day's claims names each of them, which bounds the work for one claim.
const SPARSE: u64 = 32;

/// The minute that a send has if it is dated by the day of this one.
pub fn end_of_day(minute: u32) -> u32 {
    (minute - minute % MINUTES_A_DAY).saturating_add(MINUTES_A_DAY - 1)
}

/// Whether enough of these minutes are ends of days to give them models of their own. One in 1,440 is so by chance.
pub(crate) fn are_common(minutes: &[u32]) -> bool {
    minutes.iter().filter(|&&minute| minute % MINUTES_A_DAY == MINUTES_A_DAY - 1).count() > minutes.len() / 32
}

/// One segment's claims of such sends, numbered by day, payer and sequence number.
#[derive(Default)]
pub(crate) struct Batches {
    /// The end of each claim's day.
    days: Vec<u32>,
    /// One for each claim that is not taken yet.
    waiting: Fenwick,
    /// The rest of the present batch, last first.
    batch: Vec<usize>,
    is_earliest_day: Bit,
    is_whole_day: [Bit; 16],
    sizes: Numbers,
}

impl Batches {
    /// Starts on new claims. What was learnt is kept.
    pub fn refill(&mut self, days: impl Iterator<Item = u32>) {
        self.days.clear();
        self.days.extend(days);
        self.waiting.refill(self.days.iter().map(|_| 1));
    }

    /// The earliest day that has claims outside the present batch, and how many.
    pub fn peek(&self) -> Option<(u32, u64)> {
        if self.waiting.total() == 0 {
            return None;
        }
        let day = self.days[self.waiting.find(0).0];
        Some((day, self.ranks_of(day).end))
    }

    /// The next claim of the present batch.
    pub fn pop(&mut self) -> Option<usize> {
        self.batch.pop()
    }

    /// Codes a batch: as many of the `next` claims as rise and are of one day. Some claim must be waiting.
    pub fn code<C: Coder>(&mut self, coder: &mut C, next: impl Iterator<Item = usize>) -> Result<(), Error> {
        let mut given: Vec<usize> = Vec::new();
        for claim in next {
            if given.last().is_some_and(|&last| claim < last || self.days[claim] != self.days[last]) {
                break;
            }
            given.push(claim);
        }
        let (first, mut day) = (known(coder, || given[0]), self.days[self.waiting.find(0).0]);
        if !self.is_earliest_day.code(coder, self.days[first] == day) {
            day = self.days[self.waiting.draw(coder, first)?];
        }
        let ranks = self.ranks_of(day);
        let count = (ranks.end - ranks.start) as usize;
        let context = octave(count).min(15);
        let size = if count == 1 || self.is_whole_day[context].code(coder, given.len() == count) {
            count
        } else {
            1 + self.sizes.code(coder, context, given.len().saturating_sub(1), count - 2)?
        };
        given.resize(size, 0);
        self.code_members(coder, ranks, &mut given)?;
        for claim in given.into_iter().rev() {
            self.waiting.set(claim, 0);
            self.batch.push(claim);
        }
        Ok(())
    }

    /// Codes which of the waiting claims with these ranks are in a batch.
    fn code_members(&self, coder: &mut impl Coder, mut ranks: Range<u64>, batch: &mut [usize]) -> Result<(), Error> {
        let size = batch.len() as u64;
        let is_sparse = size * SPARSE < ranks.end - ranks.start;
        for (left, claim) in (1..=size).rev().zip(batch) {
            let wanted = known(coder, || self.waiting.before(*claim));
            if is_sparse {
                ranks.start += coder.below(ranks.end - ranks.start - (left - 1), wanted.saturating_sub(ranks.start));
            }
            while !is_sparse && left < ranks.end - ranks.start {
                let chance = left * u64::from(CERTAIN) / (ranks.end - ranks.start);
                if coder.flag(chance as u32, ranks.start == wanted) {
                    break;
                }
                ranks.start += 1;
            }
            *claim = self.waiting.find(ranks.start).0;
            ranks.start += 1;
        }
        coder.check()
    }

    /// Where a day's claims are among those that wait.
    fn ranks_of(&self, day: u32) -> Range<u64> {
        let (start, end) = (self.days.partition_point(|&it| it < day), self.days.partition_point(|&it| it <= day));
        self.waiting.before(start)..self.waiting.before(end)
    }
}

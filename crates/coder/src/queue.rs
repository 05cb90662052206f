//! The order in which items are taken, when it is mostly the order of their minutes.
//!
//! A wrong clock makes one item come out of turn, and a clock that was set back makes all come from a new place.
//! So two places are expected: where the queue has been flowing, and just after the last item taken.

use std::ops::Range;

use crate::Error;
use crate::adaptive::{Bit, Numbers, octave};
use crate::fenwick::Fenwick;
use crate::lift::Guess;
use crate::range::{Coder, known};

#[derive(Default)]
pub(crate) struct Queue {
    items: Vec<Item>,
    /// One for each item not yet taken. It is kept up only where a slot has several.
    waiting: Fenwick,
    slots: Vec<Slot>,
    /// One for each slot that still has items.
    open: Fenwick,
    flow: usize,
    last: usize,
    /// The last three turns, a bit each: one if out of turn.
    history: usize,
    usual_leap: usize,
    models: Models,
}

#[derive(Default)]
struct Models {
    in_turn: [[Guess; 8]; 4],
    follows_last: [Bit; 8],
    backwards: [Guess; 8],
    leaps: Numbers,
    first_of_sender: Bit,
}

#[derive(Clone, Copy)]
struct Item {
    slot: u32,
    sender: u32,
}

/// The items of one minute.
struct Slot {
    minute: u32,
    items: Range<u32>,
    left: u32,
}

impl Queue {
    /// Starts on new items, given as minute and sender and sorted by both. What was learnt is kept.
    pub fn refill(&mut self, items: impl Iterator<Item = (u32, u32)>) {
        self.items.clear();
        self.slots.clear();
        for (index, (minute, sender)) in (0..).zip(items) {
            match self.slots.last_mut().filter(|slot| slot.minute == minute) {
                Some(slot) => (slot.items.end, slot.left) = (index + 1, slot.left + 1),
                None => self.slots.push(Slot { minute, items: index..index + 1, left: 1 }),
            }
            self.items.push(Item { slot: self.slots.len() as u32 - 1, sender });
        }
        self.waiting.refill(self.items.iter().map(|_| 1));
        self.open.refill(self.slots.iter().map(|_| 1));
        (self.flow, self.last, self.history, self.usual_leap) = (0, 0, 0, 0);
    }

    /// The minute whose turn it is, and how many items it has left. The queue must not be empty.
    pub fn peek(&self) -> (u32, u32) {
        let slot = &self.slots[self.open_from(self.flow)];
        (slot.minute, slot.left)
    }

    /// How many minutes up to this one still have items.
    pub fn open_until(&self, minute: u32) -> u64 {
        self.open.before(self.slots.partition_point(|slot| slot.minute <= minute))
    }

    /// Codes which item is taken next. The queue must not be empty.
    pub fn take(&mut self, coder: &mut impl Coder, item: usize) -> Result<usize, Error> {
        let slot = self.code_slot(coder, known(coder, || self.items[item].slot as usize))?;
        let item = self.code_thing(coder, slot, item)?;
        self.last = slot;
        self.slots[slot].left -= 1;
        if self.slots[slot].left == 0 {
            self.open.set(slot, 0);
        }
        Ok(item)
    }

    /// The first slot from `slot` on that still has items, or else the last that has.
    fn open_from(&self, slot: usize) -> usize {
        let near = (slot..self.slots.len()).take(2).find(|&slot| self.slots[slot].left > 0);
        near.unwrap_or_else(|| self.open.find(self.open.before(slot).min(self.open.total() - 1)).0)
    }

    fn code_slot(&mut self, coder: &mut impl Coder, slot: usize) -> Result<usize, Error> {
        let (turn, open, history) = (self.open_from(self.flow), self.open.total(), self.history);
        let in_turn = &mut self.models.in_turn[(octave(open as usize) / 2).saturating_sub(1).min(3)][history];
        let in_turn = open == 1 || in_turn.code(coder, 7, 8, slot == turn);
        self.history = (history << 1 | usize::from(!in_turn)) & 7;
        if in_turn {
            self.flow = turn;
            return Ok(turn);
        }
        let after_last = self.open_from(self.last);
        if after_last != turn && self.models.follows_last[history].code(coder, slot == after_last) {
            self.flow = after_last;
            return Ok(after_last);
        }
        let (from, to) = (self.open.before(turn), self.open.before(slot));
        let (behind, ahead) = (from, open - 1 - from);
        let backwards =
            ahead == 0 || behind > 0 && self.models.backwards[history].code(coder, behind, open - 1, to < from);
        let room = if backwards { behind } else { ahead } as usize;
        let context =
            (octave(room).min(15) * 8 + octave(self.usual_leap).div_ceil(2).min(7)) * 2 + usize::from(backwards);
        let leap = (to.abs_diff(from) as usize).saturating_sub(1);
        let leap = 1 + if room == 1 { 0 } else { self.models.leaps.code(coder, context, leap, room - 1)? };
        self.usual_leap = (3 * self.usual_leap + leap).div_ceil(4);
        Ok(self.open.find(if backwards { from - leap as u64 } else { from + leap as u64 }).0)
    }

    /// Within a minute any sender may be next, but one sender's items mostly keep their order.
    fn code_thing<C: Coder>(&mut self, coder: &mut C, slot: usize, item: usize) -> Result<usize, Error> {
        let Slot { items, left, .. } = &self.slots[slot];
        let (start, items) = (items.start as usize, &self.items[items.start as usize..items.end as usize]);
        if items.len() == 1 {
            return Ok(start);
        }
        let base = self.waiting.before(start);
        let senders_share = |item: usize| {
            let sender = self.items[item].sender;
            let edge = |index: usize| (self.waiting.before(start + index) - base) as u32;
            let first = edge(items.partition_point(|other| other.sender < sender));
            (first, edge(items.partition_point(|other| other.sender <= sender)) - first)
        };
        let (first, count) = if *left > crate::range::MOST_TOTAL {
            (0, *left)
        } else {
            coder.share(*left, |point| {
                let share = senders_share(if C::READS { self.waiting.find(base + u64::from(point)).0 } else { item });
                (share, share.0, share.1)
            })
        };
        let first = base + u64::from(first);
        let skipped = known(coder, || self.waiting.before(item) - first);
        let in_order = count == 1 || self.models.first_of_sender.code(coder, skipped == 0);
        let skipped = if in_order { 0 } else { 1 + coder.below(u64::from(count) - 1, skipped.saturating_sub(1)) };
        let item = self.waiting.find(first + skipped).0;
        self.waiting.set(item, 0);
        Ok(item)
    }
}

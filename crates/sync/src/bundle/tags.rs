//! The order tags of 64 bits in a bundle: which sends have one, and their values.
//!
//! A value is random, so it takes its eight bytes. Its position takes three bits or less, since a wallet tags its first send after a
//! start: that tends to follow a long pause, and has the exact minute. See `journal/bytes-of-the-order-tags.md`.

use kestrel_coder::{Bodies, Coder, Entry, Guess, end_of_day};

use super::contents::spans;
use super::format::Budget;
use super::{Error, heap};

/// Each tagged entry and its tag, in order of entry once it is sorted.
#[derive(Debug, Clone, Default)]
pub(super) struct LongTags {
    tags: Vec<(u32, u64)>,
    /// For a reader: how many tags come before each multiple of `step` entries.
    index: Vec<u32>,
    step: u32,
}

impl LongTags {
    pub fn add(&mut self, entry: u32, tag: u64) {
        self.tags.push((entry, tag));
    }

    pub fn sort(&mut self) {
        self.tags.sort_unstable();
    }

    pub fn len(&self) -> usize {
        self.tags.len()
    }

    /// An entry's tag, in a list that has been read.
    pub fn of(&self, entry: u32) -> Option<u64> {
        let &[first, end, ..] = self.index.get(entry.checked_div(self.step)? as usize..)? else { return None };
        let near = &self.tags[first as usize..end as usize];
        Some(near[near.binary_search_by_key(&entry, |(tagged, _)| *tagged).ok()?].1)
    }

    pub fn code<C: Coder>(&mut self, coder: &mut C, budget: &mut Budget, bodies: &Bodies) -> Result<(), Error> {
        budget.list(coder, &mut self.tags, heap::SPAN, |coder, _, (_, tag)| {
            *tag = coder.bits(u64::BITS, *tag);
            Ok(())
        })?;
        self.code_positions(coder, bodies)?;
        if C::READS && !self.tags.is_empty() {
            self.step = (bodies.entries.len() / self.tags.len()) as u32 + 1;
            let before = |entry: usize| self.tags.partition_point(|(tagged, _)| (*tagged as usize) < entry) as u32;
            let ends = (0..bodies.entries.len() + self.step as usize).step_by(self.step as usize);
            self.index = ends.map(before).collect();
        }
        Ok(())
    }

    /// Says of one send after another whether it has the next tag.
    fn code_positions(&mut self, coder: &mut impl Coder, bodies: &Bodies) -> Result<(), Error> {
        let dated = |entry: usize| match bodies.entries[entry] {
            Entry::Send { minute, .. } => Some((entry as u32, minute)),
            _ => None,
        };
        let mut sends_left = (0..bodies.entries.len()).filter_map(dated).count();
        if self.tags.len() > sends_left {
            return Err(Error::Corrupt);
        }
        let (mut model, mut placed) = (Model::default(), 0);
        for span in spans(bodies) {
            let mut sends = span.clone().filter_map(dated).peekable();
            let mut context = Context { later: span.filter_map(dated).count(), ..Context::default() };
            while placed < self.tags.len()
                && let Some((entry, minute)) = sends.next()
            {
                context.later -= 1;
                let (tags_left, given) = (self.tags.len() - placed, self.tags[placed].0 == entry);
                let guess = model.guess(&context, minute, sends.peek().map(|(_, minute)| *minute));
                let is_tagged =
                    tags_left == sends_left || guess.code(coder, tags_left as u64, sends_left as u64, given);
                if is_tagged {
                    self.tags[placed].0 = entry;
                    placed += 1;
                }
                context.pass(minute, is_tagged);
                sends_left -= 1;
            }
        }
        Ok(coder.check()?)
    }
}

/// Where a send stands in its segment.
#[derive(Default)]
struct Context {
    /// The minute of the send before it, and whether that is tagged.
    last: Option<(u32, bool)>,
    has_earlier_tag: bool,
    /// How many sends follow it.
    later: usize,
}

impl Context {
    fn pass(&mut self, minute: u32, is_tagged: bool) {
        self.last = Some((minute, is_tagged));
        self.has_earlier_tag |= is_tagged;
    }
}

/// By the earlier tags, the pause before the send, the octave of the later sends, and the dates of the send and the next.
#[derive(Default)]
struct Model([[[[[Guess; 3]; 2]; 6]; 7]; 3]);

impl Model {
    fn guess(&mut self, context: &Context, minute: u32, next: Option<u32>) -> &mut Guess {
        let is_by_day = |minute: u32| minute == end_of_day(minute);
        let earlier = match context.last {
            Some((_, true)) => 2,
            _ => usize::from(context.has_earlier_tag),
        };
        let pause = match context.last {
            None => 0,
            Some((last, _)) if is_by_day(last) => 1,
            Some((last, _)) => 2 + [0, 64, 256, 1024].partition_point(|most| *most < minute.abs_diff(last)),
        };
        let later = (usize::BITS - context.later.leading_zeros()).min(5) as usize;
        let next = next.map_or(2, |next| usize::from(is_by_day(next)));
        &mut self.0[earlier][pause][later][usize::from(is_by_day(minute))][next]
    }
}

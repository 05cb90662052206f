//! The order tags and due dates of a bundle's sends.
//!
//! Like [`super::extras`] they are listed apart from the bodies, so a send without them costs nothing.

use kestrel_coder::{Bodies, Coder, Entry, Number};
use kestrel_lattice::Body;

use super::format::Budget;
use super::{Error, heap};

/// The entries from `first` to `last` are sends with this value. A round of grants shares one due date.
#[derive(Debug, Clone, Copy, Default)]
struct Span {
    first: u32,
    last: u32,
    value: u32,
}

/// One field of the sends that have it, in order of entry once it is sorted.
#[derive(Debug, Clone, Default)]
struct Field(Vec<Span>);

#[derive(Debug, Clone, Default)]
pub(super) struct SendFields {
    tags: Field,
    dues: Field,
}

impl SendFields {
    /// Adds what one entry has. [`SendFields::sort`] must follow the last.
    pub fn add(&mut self, entry: u32, body: &Body) {
        if let Some(tag) = body.tag() {
            self.tags.add(entry, tag.into());
        }
        if let Some(due) = body.due() {
            self.dues.add(entry, due);
        }
    }

    /// Puts both lists in order of entry, and joins the spans that can be joined.
    pub fn sort(&mut self) {
        for Field(spans) in [&mut self.tags, &mut self.dues] {
            spans.sort_unstable_by_key(|span| span.first);
            spans.dedup_by(|next, last| last.absorb(next));
        }
    }

    /// How many items the lists have.
    pub fn spans(&self) -> usize {
        self.tags.0.len() + self.dues.0.len()
    }

    pub fn tag(&self, entry: u32) -> Option<u16> {
        self.tags.of(entry).map(|tag| tag as u16)
    }

    pub fn due(&self, entry: u32) -> Option<u32> {
        self.dues.of(entry)
    }

    pub fn code(&mut self, coder: &mut impl Coder, budget: &mut Budget, bodies: &Bodies) -> Result<(), Error> {
        self.tags.code(coder, budget, bodies, 1)?;
        self.dues.code(coder, budget, bodies, 2)
    }
}

impl Span {
    fn absorb(&mut self, next: &Self) -> bool {
        let continues = next.value == self.value && next.first == self.last + 1;
        if continues {
            self.last = next.last;
        }
        continues
    }
}

impl Field {
    fn add(&mut self, entry: u32, value: u32) {
        let span = Span { first: entry, last: entry, value };
        let is_absorbed = self.0.last_mut().is_some_and(|last| last.absorb(&span));
        if !is_absorbed {
            self.0.push(span);
        }
    }

    fn of(&self, entry: u32) -> Option<u32> {
        let span = self.0.get(self.0.partition_point(|span| span.last < entry))?;
        if span.first <= entry { Some(span.value) } else { None }
    }

    /// A value has so many `words` of 16 bits.
    fn code(&mut self, coder: &mut impl Coder, budget: &mut Budget, bodies: &Bodies, words: u32) -> Result<(), Error> {
        let (mut gaps, mut lengths, mut next) = (Number::default(), Number::default(), 0u64);
        budget.list(coder, &mut self.0, heap::SPAN, |coder, _, span| {
            let first = next.saturating_add(gaps.code(coder, u64::from(span.first).saturating_sub(next)));
            let last = first.saturating_add(lengths.code(coder, (span.last - span.first).into()));
            let mut value = 0;
            for shift in (0..words).map(|word| 16 * word) {
                value |= (coder.below(1 << 16, (span.value >> shift & 0xffff).into()) as u32) << shift;
            }
            let is_send = |entry: &Entry| matches!(entry, Entry::Send { .. });
            if last >= bodies.entries.len() as u64
                || !bodies.entries[first as usize..=last as usize].iter().all(is_send)
            {
                return Err(Error::Corrupt);
            }
            *span = Span { first: first as u32, last: last as u32, value };
            next = last + 1;
            Ok(())
        })
    }
}

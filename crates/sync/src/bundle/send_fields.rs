//! The order tags and due dates of a bundle's sends.
//!
//! Like [`super::extras`] they are listed apart from the bodies, so a send without them costs nothing.

use kestrel_coder::{Bodies, Coder, Entry, Number};
use kestrel_lattice::Body;

use super::format::Budget;
use super::tags::LongTags;
use super::{Error, heap};

/// The entries from `first` to `last` are sends with this value. A round of grants shares one due date.
#[derive(Debug, Clone, Copy, Default)]
struct Span {
    first: u32,
    last: u32,
    value: u64,
}

/// One field of the sends that have it, in order of entry once it is sorted.
#[derive(Debug, Clone, Default)]
struct Field(Vec<Span>);

#[derive(Debug, Clone, Default)]
pub(super) struct SendFields {
    /// Tags had 16 bits up to folder format 11.
    short_tags: Field,
    pub long_tags: LongTags,
    dues: Field,
}

impl SendFields {
    /// Adds what one entry has. [`SendFields::sort`] must follow the last.
    pub fn add(&mut self, entry: u32, body: &Body) {
        match body.tag() {
            Some(tag @ ..=0xffff) => self.short_tags.add(entry, tag),
            Some(tag) => self.long_tags.add(entry, tag),
            None => {}
        }
        if let Some(due) = body.due() {
            self.dues.add(entry, due.into());
        }
    }

    /// Puts the lists in order of entry, and joins the spans that can be joined.
    pub fn sort(&mut self) {
        self.long_tags.sort();
        for Field(spans) in [&mut self.short_tags, &mut self.dues] {
            spans.sort_unstable_by_key(|span| span.first);
            spans.dedup_by(|next, last| last.absorb(next));
        }
    }

    /// How many items the lists have.
    pub fn spans(&self) -> usize {
        self.short_tags.0.len() + self.long_tags.len() + self.dues.0.len()
    }

    pub fn has_long_tags(&self) -> bool {
        self.long_tags.len() > 0
    }

    pub fn has_any(&self, entry: u32) -> bool {
        self.tag(entry).is_some() || self.due(entry).is_some()
    }

    pub fn tag(&self, entry: u32) -> Option<u64> {
        self.long_tags.of(entry).or_else(|| self.short_tags.of(entry))
    }

    pub fn due(&self, entry: u32) -> Option<u32> {
        self.dues.of(entry).map(|due| due as u32)
    }

    /// Codes all but the long tags.
    pub fn code(&mut self, coder: &mut impl Coder, budget: &mut Budget, bodies: &Bodies) -> Result<(), Error> {
        self.short_tags.code(coder, budget, bodies, u16::BITS)?;
        self.dues.code(coder, budget, bodies, u32::BITS)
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
    fn add(&mut self, entry: u32, value: u64) {
        let span = Span { first: entry, last: entry, value };
        let is_absorbed = self.0.last_mut().is_some_and(|last| last.absorb(&span));
        if !is_absorbed {
            self.0.push(span);
        }
    }

    fn of(&self, entry: u32) -> Option<u64> {
        let span = self.0.get(self.0.partition_point(|span| span.last < entry))?;
        if span.first <= entry { Some(span.value) } else { None }
    }

    /// A value has `width` bits.
    fn code(&mut self, coder: &mut impl Coder, budget: &mut Budget, bodies: &Bodies, width: u32) -> Result<(), Error> {
        let (mut gaps, mut lengths, mut next) = (Number::default(), Number::default(), 0u64);
        budget.list(coder, &mut self.0, heap::SPAN, |coder, _, span| {
            let first = next.saturating_add(gaps.code(coder, u64::from(span.first).saturating_sub(next)));
            let last = first.saturating_add(lengths.code(coder, (span.last - span.first).into()));
            let value = coder.bits(width, span.value);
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

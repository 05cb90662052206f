//! Which accounts take part, their segments, how many sends each segment has, and how wrong its clock is.
//!
//! The other streams number only the accounts that have a segment or are paid (*members*), and number the sends apart
//! from the other entries. So nothing that a reader builds is larger than the count of entries allows.

use std::ops::Range;

use crate::adaptive::{Bit, Number, Numbers, Rising, octave};
use crate::range::{CERTAIN, Coder, known};
use crate::{Bodies, Entry, Error, clocks, days};

#[derive(Default)]
pub(crate) struct Shape {
    pub accounts: u32,
    pub entries: usize,
    /// The account of each member.
    pub members: Vec<u32>,
    /// Each member's segments.
    pub segments: Spans,
    /// Each segment's sends.
    pub sends: Spans,
    /// How fast each segment's clock is, or nothing if none is. The other streams see exact minutes with this taken off.
    pub skews: Vec<i32>,
    /// Whether the sends that are dated by the day have models of their own. The frame says so, and not this stream.
    pub has_days: bool,
}

/// The sends of some bodies, a column for each field.
#[derive(Default)]
pub(crate) struct Sends {
    pub entries: Vec<u32>,
    pub payees: Vec<u32>,
    pub minutes: Vec<u32>,
    /// All false unless [`Shape::has_days`].
    pub is_by_day: Vec<bool>,
}

impl Shape {
    pub fn of(bodies: &Bodies) -> (Self, Sends) {
        let mut shape = Self { accounts: bodies.accounts, entries: bodies.entries.len(), ..Self::default() };
        let count = bodies.entries.iter().filter(|entry| matches!(entry, Entry::Send { .. })).count();
        let [entries, payees, minutes] = [(); 3].map(|()| Vec::with_capacity(count));
        let mut sends = Sends { entries, payees, minutes, is_by_day: Vec::new() };
        let mut next = 0;
        for segment in &bodies.segments {
            assert!(segment.len > 0, "an empty segment");
            for index in next..next + segment.len {
                if let Entry::Send { to, minute, .. } = bodies.entries[index as usize] {
                    sends.entries.push(index);
                    sends.payees.push(to);
                    sends.minutes.push(minute);
                }
            }
            shape.sends.push(sends.entries.len() - shape.sends.total());
            next += segment.len;
        }
        assert_eq!(next as usize, bodies.entries.len(), "the segments do not add up to the entries");
        assert!(bodies.segments.is_sorted_by_key(|segment| segment.account), "the segments are not sorted");

        let mut member_of = vec![0; bodies.accounts as usize];
        let taking_part = sends.payees.iter().copied().chain(bodies.segments.iter().map(|segment| segment.account));
        taking_part.for_each(|account| member_of[account as usize] = 1);
        for (account, member) in (0..).zip(&mut member_of).filter(|(_, member)| **member == 1) {
            *member = shape.members.len() as u32;
            shape.members.push(account);
            let later = &bodies.segments[shape.segments.total()..];
            shape.segments.push(later.iter().take_while(|segment| segment.account == account).count());
        }
        sends.payees.iter_mut().for_each(|payee| *payee = member_of[*payee as usize]);

        shape.has_days = days::are_common(&sends.minutes);
        sends.is_by_day = sends.minutes.iter().map(|&it| shape.has_days && it == days::end_of_day(it)).collect();
        shape.skews = clocks::find(bodies, &shape, &sends);
        for (segment, &skew) in shape.skews.iter().enumerate() {
            for send in shape.sends.of(segment).filter(|&send| !sends.is_by_day[send]) {
                sends.minutes[send] = sends.minutes[send].wrapping_sub(skew as u32);
            }
        }
        (shape, sends)
    }

    /// The sends of all of a member's segments.
    pub fn sends_of(&self, member: usize) -> Range<usize> {
        let segments = self.segments.of(member);
        self.sends.start(segments.start)..self.sends.start(segments.end)
    }
}

pub(crate) fn code(coder: &mut impl Coder, given: &Shape, most_entries: usize) -> Result<Shape, Error> {
    let (mut sizes, mut segments, mut sends) = <(Numbers, Numbers, Numbers)>::default();
    let entries = sizes.code(coder, 0, given.entries, u32::MAX as usize)?;
    if entries > most_entries {
        return Err(Error::TooLarge);
    }
    let members = sizes.code(coder, 0, given.members.len(), entries.saturating_mul(2).min(u32::MAX as usize))?;
    let idle = sizes.code(coder, 0, given.accounts as usize - given.members.len(), u32::MAX as usize - members)?;
    let mut shape = Shape { accounts: (members + idle) as u32, entries, has_days: given.has_days, ..Shape::default() };
    let mut accounts = Rising::default();
    for member in 0..members {
        let account = known(coder, || given.members[member].into());
        let account = if idle == 0 { member as u64 } else { accounts.code(coder, account, (member + idle) as u64)? };
        shape.members.push(account as u32);
        let count = segments.code(
            coder,
            0,
            known(coder, || given.segments.of(member).len()),
            entries - shape.segments.total(),
        )?;
        shape.segments.push(count);
        for segment in shape.segments.of(member) {
            let sent = known(coder, || given.sends.of(segment).len());
            let sent = sends.code(coder, usize::from(count > 1), sent, entries - shape.sends.total())?;
            shape.sends.push(sent);
        }
    }
    if coder.flag(CERTAIN / 16, !given.skews.is_empty()) {
        shape.skews = code_skews(coder, &shape.sends, &given.skews);
    }
    coder.check().map(|()| shape)
}

fn code_skews(coder: &mut impl Coder, sends: &Spans, given: &[i32]) -> Vec<i32> {
    let (mut wrong, mut skews) = ([Bit::default(); 33], Number::default());
    let code = |segment: usize| {
        let skew = known(coder, || given[segment]);
        let wrong = wrong[octave(sends.of(segment).len())].code(coder, skew != 0);
        if wrong { skews.code_signed(coder, skew.into()) as i32 } else { 0 }
    };
    (0..sends.len()).map(code).collect()
}

/// The sends to each member, in the order of the entries.
pub(crate) struct Inboxes {
    pub spans: Spans,
    pub incoming: Vec<Incoming>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Incoming {
    pub send: u32,
    pub segment: u32,
}

impl Inboxes {
    pub fn new(shape: &Shape, payees: &[u32]) -> Self {
        let segments = 0..shape.segments.total();
        let incoming = segments.flat_map(|segment| {
            shape
                .sends
                .of(segment)
                .map(move |send| (payees[send], Incoming { send: send as u32, segment: segment as u32 }))
        });
        let (spans, incoming) = Spans::gather(shape.members.len(), incoming);
        Self { spans, incoming }
    }

    pub fn of(&self, member: usize) -> &[Incoming] {
        &self.incoming[self.spans.of(member)]
    }
}

/// Ranges that follow one another from zero.
#[derive(Default)]
pub(crate) struct Spans {
    ends: Vec<u32>,
}

impl Spans {
    /// Sorts values by their keys, which are below `keys`, and keeps their order otherwise.
    pub fn gather<T: Copy + Default>(keys: usize, pairs: impl Iterator<Item = (u32, T)> + Clone) -> (Self, Vec<T>) {
        let (mut ends, mut total) = (vec![0u32; keys], 0);
        pairs.clone().for_each(|(key, _)| ends[key as usize] += 1);
        ends.iter_mut().for_each(|end| total += std::mem::replace(end, total));
        let mut values = vec![T::default(); total as usize];
        pairs.for_each(|(key, value)| {
            values[ends[key as usize] as usize] = value;
            ends[key as usize] += 1;
        });
        (Self { ends }, values)
    }

    pub fn push(&mut self, len: usize) {
        self.ends.push((self.total() + len) as u32);
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn total(&self) -> usize {
        self.start(self.len())
    }

    #[inline]
    pub fn of(&self, index: usize) -> Range<usize> {
        self.start(index)..self.ends[index] as usize
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        if index == 0 { 0 } else { self.ends[index - 1] as usize }
    }
}

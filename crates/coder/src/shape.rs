//! Which accounts take part, their lanes, how many sends each lane has, and how wrong its clock is.
//!
//! The other streams number only the accounts that have a lane or are paid (*members*), and number the sends apart
//! from the other steps. So nothing that a reader builds is larger than the count of steps allows.

use std::ops::Range;

use crate::adaptive::{Bit, Number, Numbers, Rising, octave};
use crate::range::{CERTAIN, Coder, known};
use crate::{Bodies, Error, Step, clocks};

#[derive(Default)]
pub(crate) struct Shape {
    pub accounts: u32,
    pub steps: usize,
    /// The account of each member.
    pub members: Vec<u32>,
    /// Each member's lanes.
    pub lanes: Spans,
    /// Each lane's sends.
    pub sends: Spans,
    /// How fast each lane's clock is, or nothing if none is. The other streams see the minutes with this taken off.
    pub skews: Vec<i32>,
}

/// The sends of some bodies, a column for each field.
#[derive(Default)]
pub(crate) struct Sends {
    pub steps: Vec<u32>,
    pub payees: Vec<u32>,
    pub minutes: Vec<u32>,
}

impl Shape {
    pub fn of(bodies: &Bodies) -> (Self, Sends) {
        let mut shape = Self { accounts: bodies.accounts, steps: bodies.steps.len(), ..Self::default() };
        let count = bodies.steps.iter().filter(|step| matches!(step, Step::Send { .. })).count();
        let [steps, payees, minutes] = [(); 3].map(|()| Vec::with_capacity(count));
        let mut sends = Sends { steps, payees, minutes };
        let mut next = 0;
        for lane in &bodies.lanes {
            assert!(lane.len > 0, "an empty lane");
            for index in next..next + lane.len {
                if let Step::Send { to, minute, .. } = bodies.steps[index as usize] {
                    sends.steps.push(index);
                    sends.payees.push(to);
                    sends.minutes.push(minute);
                }
            }
            shape.sends.push(sends.steps.len() - shape.sends.total());
            next += lane.len;
        }
        assert_eq!(next as usize, bodies.steps.len(), "the lanes do not add up to the steps");
        assert!(bodies.lanes.is_sorted_by_key(|lane| lane.account), "the lanes are not sorted");

        let mut member_of = vec![0; bodies.accounts as usize];
        let taking_part = sends.payees.iter().copied().chain(bodies.lanes.iter().map(|lane| lane.account));
        taking_part.for_each(|account| member_of[account as usize] = 1);
        for (account, member) in (0..).zip(&mut member_of).filter(|(_, member)| **member == 1) {
            *member = shape.members.len() as u32;
            shape.members.push(account);
            let later = &bodies.lanes[shape.lanes.total()..];
            shape.lanes.push(later.iter().take_while(|lane| lane.account == account).count());
        }
        sends.payees.iter_mut().for_each(|payee| *payee = member_of[*payee as usize]);

        shape.skews = clocks::find(bodies, &shape, &sends);
        for (lane, &skew) in shape.skews.iter().enumerate() {
            sends.minutes[shape.sends.of(lane)]
                .iter_mut()
                .for_each(|minute| *minute = minute.wrapping_sub(skew as u32));
        }
        (shape, sends)
    }

    /// The sends of all of a member's lanes.
    pub fn sends_of(&self, member: usize) -> Range<usize> {
        let lanes = self.lanes.of(member);
        self.sends.start(lanes.start)..self.sends.start(lanes.end)
    }
}

pub(crate) fn code(coder: &mut impl Coder, given: &Shape, most_steps: usize) -> Result<Shape, Error> {
    let (mut sizes, mut lanes, mut sends) = <(Numbers, Numbers, Numbers)>::default();
    let steps = sizes.code(coder, 0, given.steps, u32::MAX as usize)?;
    if steps > most_steps {
        return Err(Error::TooLarge);
    }
    let members = sizes.code(coder, 0, given.members.len(), steps.saturating_mul(2).min(u32::MAX as usize))?;
    let idle = sizes.code(coder, 0, given.accounts as usize - given.members.len(), u32::MAX as usize - members)?;
    let mut shape = Shape { accounts: (members + idle) as u32, steps, ..Shape::default() };
    let mut accounts = Rising::default();
    for member in 0..members {
        let account = known(coder, || given.members[member].into());
        let account = if idle == 0 { member as u64 } else { accounts.code(coder, account, (member + idle) as u64)? };
        shape.members.push(account as u32);
        let count = lanes.code(coder, 0, known(coder, || given.lanes.of(member).len()), steps - shape.lanes.total())?;
        shape.lanes.push(count);
        for lane in shape.lanes.of(member) {
            let sent = known(coder, || given.sends.of(lane).len());
            let sent = sends.code(coder, usize::from(count > 1), sent, steps - shape.sends.total())?;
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
    let code = |lane: usize| {
        let skew = known(coder, || given[lane]);
        let wrong = wrong[octave(sends.of(lane).len())].code(coder, skew != 0);
        if wrong { skews.code_signed(coder, skew.into()) as i32 } else { 0 }
    };
    (0..sends.len()).map(code).collect()
}

/// The sends to each member, in the order of the steps.
pub(crate) struct Inboxes {
    pub spans: Spans,
    pub letters: Vec<Letter>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Letter {
    pub send: u32,
    pub lane: u32,
}

impl Inboxes {
    pub fn new(shape: &Shape, payees: &[u32]) -> Self {
        let lanes = 0..shape.lanes.total();
        let letters = lanes.flat_map(|lane| {
            shape.sends.of(lane).map(move |send| (payees[send], Letter { send: send as u32, lane: lane as u32 }))
        });
        let (spans, letters) = Spans::gather(shape.members.len(), letters);
        Self { spans, letters }
    }

    pub fn of(&self, member: usize) -> &[Letter] {
        &self.letters[self.spans.of(member)]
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

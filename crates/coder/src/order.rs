//! Which sends each segment receives, and how those fall among its own sends.
//!
//! A segment mostly claims all that was sent to it, in the order of the minutes, and then this stream is nearly empty.
//! It claims the sends that are dated by the day in [`Batches`].
//! Any other entry is an *extra*: a mint, a claim on something outside, a second claim, or a claim on what is not its
//! own.

use std::ops::Range;

use crate::adaptive::{Bit, Number, Numbers, octave};
use crate::amounts::MOST_AMOUNT;
use crate::days::{Batches, end_of_day};
use crate::lift::Guess;
use crate::queue::Queue;
use crate::range::{Coder, known};
use crate::shape::{Inboxes, Incoming, Sends, Shape};
use crate::{Bodies, Entry, Error, Segment};

/// A reader gets the bodies with every amount sent still blank, and the entry of each send.
pub(crate) fn code<C: Coder>(
    coder: &mut C,
    shape: &Shape,
    sends: &Sends,
    inboxes: &Inboxes,
    given: &Bodies,
) -> Result<(Bodies, Vec<u32>), Error> {
    let mut interleaver =
        Interleaver { shape, sends, given, next: 0, read: Default::default(), models: Default::default() };
    if C::READS {
        interleaver.read.bodies.entries.reserve_exact(shape.entries);
        interleaver.read.send_entries.reserve_exact(shape.sends.total());
    }
    let mut inbox = Inbox::default();
    for member in (0..shape.members.len()).filter(|&member| !shape.segments.of(member).is_empty()) {
        inbox.open(inboxes.of(member), sends);
        if !C::READS {
            inbox.find_claims(&given.segments[shape.segments.of(member)], interleaver.next, given, sends);
        }
        interleaver.code_claims(coder, &mut inbox, shape.segments.of(member).len());
        let mut claims = &inbox.claims[..];
        for (nth, segment) in shape.segments.of(member).enumerate() {
            let own;
            (own, claims) = claims.split_at(claims.partition_point(|claim| claim.segment == nth as u32));
            let len = interleaver.code_segment(coder, segment, &inbox, own)?;
            interleaver
                .read
                .bodies
                .segments
                .extend(C::READS.then_some(Segment { account: shape.members[member], len }));
        }
    }
    if interleaver.next != shape.entries {
        return Err(Error::Corrupt);
    }
    Ok(interleaver.read.finish(shape.accounts))
}

const UNCLAIMED: u32 = u32::MAX;

/// The sends to one member, and who claims each first.
#[derive(Default)]
struct Inbox<'a> {
    incoming: &'a [Incoming],
    /// One for each of them at first. Once coded, only those claimed, by segment, kind and minute.
    claims: Vec<Claim>,
    /// For a writer: the entry of each of those sends.
    sources: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Claim {
    arrival: u32,
    minute: u32,
    is_by_day: bool,
    /// Which of the member's segments.
    segment: u32,
    /// For a writer: the entry that claims it.
    entry: u32,
}

impl<'a> Inbox<'a> {
    fn open(&mut self, incoming: &'a [Incoming], sends: &Sends) {
        self.incoming = incoming;
        self.claims.clear();
        self.claims.extend((0..).zip(incoming).map(|(arrival, &Incoming { send, .. })| Claim {
            arrival,
            minute: sends.minutes[send as usize],
            is_by_day: sends.is_by_day[send as usize],
            segment: UNCLAIMED,
            entry: 0,
        }));
    }

    fn find_claims(&mut self, segments: &[Segment], first_entry: usize, given: &Bodies, sends: &Sends) {
        self.sources.clear();
        self.sources.extend(self.incoming.iter().map(|arrival| sends.entries[arrival.send as usize]));
        let segments = (0..).zip(segments).flat_map(|(nth, segment)| std::iter::repeat_n(nth, segment.len as usize));
        for (entry, segment) in (first_entry..).zip(segments) {
            if let Entry::Receive { source } = given.entries[entry]
                && let Ok(arrival) = self.sources.binary_search(&source)
                && self.claims[arrival].segment == UNCLAIMED
            {
                (self.claims[arrival].segment, self.claims[arrival].entry) = (segment, entry as u32);
            }
        }
    }
}

/// What a reader has made so far. Until the end, a receive's source is the number of a send, not of an entry.
#[derive(Default)]
struct Read {
    bodies: Bodies,
    send_entries: Vec<u32>,
    /// The receives whose source is already the number of an entry.
    strays: Vec<u32>,
}

impl Read {
    fn finish(mut self, accounts: u32) -> (Bodies, Vec<u32>) {
        let mut strays = self.strays.into_iter().peekable();
        for (index, entry) in (0..).zip(&mut self.bodies.entries) {
            if let Entry::Receive { source } = entry
                && strays.next_if_eq(&index).is_none()
            {
                *source = self.send_entries[*source as usize];
            }
        }
        (Bodies { accounts, ..self.bodies }, self.send_entries)
    }
}

struct Interleaver<'a> {
    shape: &'a Shape,
    sends: &'a Sends,
    given: &'a Bodies,
    /// The entry to code next.
    next: usize,
    read: Read,
    models: Models,
}

#[derive(Default)]
struct Models {
    claimed: [[Bit; 8]; 4],
    same_segment: Bit,
    extras: Numbers,
    is_extra: [[Guess; 2]; LASTS],
    /// By how often the minutes have misled in this segment, the last entry, and how far apart the two minutes are.
    receives: [[[Guess; 2 * FAR + 1]; LASTS]; 4],
    /// The same, for a send that is dated by the day of the incoming one.
    receives_of_day: [Guess; LASTS],
    queue: Queue,
    batches: Batches,
    /// By how the days of the next send and the next exact claim compare with the batch's, and the last entry.
    batch_starts: [[[[[Bit; 8]; 8]; 2]; 3]; 3],
    /// For a writer: the place among the segment's claims of each of its entries that is one.
    places: Vec<Option<u32>>,
    outside: Bit,
    mint: Bit,
    same_mint: Bit,
    mints: Number,
    last_mint: u64,
    own_letter: Bit,
}

/// Octaves of minutes, beyond which all distances are alike.
const FAR: usize = 12;

/// The entry before, as a context.
#[derive(Clone, Copy)]
enum Last {
    None,
    Send,
    Receive,
    Extra,
    Batch,
}

const LASTS: usize = 5;

impl Interleaver<'_> {
    fn code_claims(&mut self, coder: &mut impl Coder, inbox: &mut Inbox, segments: usize) {
        inbox.claims.sort_unstable_by_key(|claim| u64::from(claim.minute) << 32 | u64::from(claim.arrival));
        let (mut history, mut last_segment, count) = (0, 0, inbox.claims.len());
        for (nth, claim) in inbox.claims.iter_mut().enumerate() {
            let place = usize::from(nth == 0) * 2 + usize::from(nth + 1 == count);
            let claimed = self.models.claimed[place][history].code(coder, claim.segment != UNCLAIMED);
            history = (history << 1 | usize::from(!claimed)) & 7;
            if claimed && segments > 1 && !self.models.same_segment.code(coder, claim.segment == last_segment) {
                let other = claim.segment.wrapping_sub(u32::from(claim.segment > last_segment));
                let other = coder.below(segments as u64 - 1, other.into()) as u32;
                last_segment = other + u32::from(other >= last_segment);
            }
            claim.segment = if claimed { last_segment } else { UNCLAIMED };
        }
        inbox.claims.retain(|claim| claim.segment != UNCLAIMED);
        if segments > 1 || self.shape.has_days {
            inbox.claims.sort_by_key(|claim| (claim.segment, claim.is_by_day));
        }
    }

    /// Codes a segment's entries, and returns how many there are.
    fn code_segment<C: Coder>(
        &mut self,
        coder: &mut C,
        segment: usize,
        inbox: &Inbox,
        claims: &[Claim],
    ) -> Result<u32, Error> {
        let mut sends = self.shape.sends.of(segment);
        let usual = sends.len() + claims.len();
        let room = (self.shape.entries - self.next).checked_sub(usual).ok_or(Error::Corrupt)?;
        let extras = known(coder, || self.given.segments[segment].len as usize - usual);
        let mut extras = self.models.extras.code(coder, octave(usual), extras, room)?;
        let len = Some(usual + extras).filter(|&len| len > 0).ok_or(Error::Corrupt)?;

        let exact = claims.partition_point(|claim| !claim.is_by_day);
        let models = &mut self.models;
        let sender = |claim: &Claim| inbox.incoming[claim.arrival as usize].segment;
        models.queue.refill(claims[..exact].iter().map(|claim| (claim.minute, sender(claim))));
        models.batches.refill(claims[exact..].iter().map(|claim| claim.minute));
        models.places.clear();
        models.places.resize(known(coder, || len), None);
        for (place, claim) in (0..).zip(claims).filter(|_| !C::READS) {
            models.places[claim.entry as usize - self.next] = Some(place);
        }
        let receive = |place: usize| Entry::Receive { source: inbox.incoming[claims[place].arrival as usize].send };
        let (mut last, mut race, mut receives) = (Last::None, Race::default(), exact);
        for (nth, left) in (1..=len).rev().enumerate() {
            let given = if C::READS { Entry::ReceiveOutside } else { self.given.entries[self.next] };
            let place = known(coder, || self.models.places[nth]).map(|place| place as usize);
            let is_extra = place.is_none() && !matches!(given, Entry::Send { .. });
            let model = &mut self.models.is_extra[last as usize][usize::from(extras * 4 > left)];
            let entry;
            (last, entry) = if let Some(claim) = self.models.batches.pop() {
                (Last::Batch, receive(exact + claim))
            } else if extras == left || extras > 0 && model.code(coder, extras as u64, left as u64, is_extra) {
                extras -= 1;
                (Last::Extra, self.code_extra(coder, inbox, given)?)
            } else if self.code_batch_starts(coder, &sends, receives, last, place.is_some_and(|place| place >= exact)) {
                let places = self.models.places.iter().skip(nth);
                self.models.batches.code(coder, places.map_while(|place| ((*place)? as usize).checked_sub(exact)))?;
                (Last::Batch, receive(exact + self.models.batches.pop().expect("no batch is empty")))
            } else if sends.is_empty()
                || receives > 0
                    && race.code(coder, &mut self.models, (self.sends, &sends), receives, last, place.is_some())
            {
                receives -= 1;
                (Last::Receive, receive(self.models.queue.take(coder, place.unwrap_or(0))?))
            } else {
                race.tied_sends = race.tied_sends.saturating_sub(1);
                (Last::Send, self.send::<C>(segment, sends.next().expect("a send is left")))
            };
            self.read.bodies.entries.extend(C::READS.then_some(entry));
            self.next += 1;
        }
        coder.check().map(|()| len as u32)
    }

    fn send<C: Coder>(&mut self, segment: usize, send: usize) -> Entry {
        let to = self.shape.members[self.sends.payees[send] as usize];
        let skew = if self.sends.is_by_day[send] { 0 } else { self.shape.skews.get(segment).copied().unwrap_or(0) };
        self.read.send_entries.extend(C::READS.then_some(self.next as u32));
        Entry::Send { to, amount: 0, minute: self.sends.minutes[send].wrapping_add_signed(skew) }
    }

    /// Codes whether a batch comes next. One usually does when its day is over, and now and then before a send that needs it.
    fn code_batch_starts(
        &mut self,
        coder: &mut impl Coder,
        sends: &Range<usize>,
        receives: usize,
        last: Last,
        value: bool,
    ) -> bool {
        let Some((day, count)) = self.models.batches.peek() else { return false };
        if sends.is_empty() && receives == 0 {
            return true;
        }
        let compare = |minute: Option<u32>| minute.map_or(2, |it| (end_of_day(it).cmp(&day) as i8 + 1) as usize);
        let send = compare(self.sends.minutes[sends.clone()].first().copied());
        let receive = compare(if receives == 0 { None } else { Some(self.models.queue.peek().0) });
        let (after_batch, size) = (usize::from(matches!(last, Last::Batch)), octave(count as usize).min(7));
        let activity = octave(sends.len()).min(7);
        let models = &mut self.models.batch_starts[send][receive][after_batch];
        if send == 1 { models[size][activity].code(coder, value) } else { models[0][0].code(coder, value) }
    }

    fn code_extra(&mut self, coder: &mut impl Coder, inbox: &Inbox, given: Entry) -> Result<Entry, Error> {
        let models = &mut self.models;
        if models.outside.code(coder, given == Entry::ReceiveOutside) {
            return Ok(Entry::ReceiveOutside);
        }
        let (amount, source) = match given {
            Entry::Mint { amount } => (Some(amount), 0),
            Entry::Receive { source } => (None, source),
            _ => (None, 0),
        };
        if models.mint.code(coder, amount.is_some()) {
            if !models.same_mint.code(coder, amount == Some(models.last_mint)) {
                models.last_mint = models.mints.code(coder, amount.unwrap_or(0));
            }
            let amount = Some(models.last_mint).filter(|amount| (1..=MOST_AMOUNT).contains(amount));
            return Ok(Entry::Mint { amount: amount.ok_or(Error::Corrupt)? });
        }
        let arrival = inbox.sources.binary_search(&source).ok();
        if !inbox.incoming.is_empty() && models.own_letter.code(coder, arrival.is_some()) {
            let arrival = coder.below(inbox.incoming.len() as u64, arrival.unwrap_or(0) as u64);
            return Ok(Entry::Receive { source: inbox.incoming[arrival as usize].send });
        }
        self.read.strays.push(self.next as u32);
        Ok(Entry::Receive { source: coder.below(self.shape.entries as u64, source.into()) as u32 })
    }
}

/// Compares a segment's next send with the incoming send whose turn it is.
#[derive(Default)]
struct Race {
    /// How many sends from the next on share its minute, or zero if not counted yet.
    tied_sends: usize,
    /// Rises when the later of the two comes first, and fades.
    misled: u32,
}

impl Race {
    /// Codes whether the receive comes first. `left` are the segment's sends from the next on.
    fn code(
        &mut self,
        coder: &mut impl Coder,
        models: &mut Models,
        (sends, left): (&Sends, &Range<usize>),
        receives: usize,
        last: Last,
        value: bool,
    ) -> bool {
        let (is_by_day, sends) = (sends.is_by_day[left.start], &sends.minutes[left.clone()]);
        let (minute, tied_receives) = models.queue.peek();
        if self.tied_sends == 0 {
            self.tied_sends = sends.iter().take_while(|&&other| other == sends[0]).count();
        }
        if is_by_day && end_of_day(minute) == sends[0] {
            let part = models.queue.open_until(sends[0]);
            return models.receives_of_day[last as usize].code(coder, part, part + self.tied_sends as u64, value);
        }
        let (older, distance) = (minute < sends[0], octave(minute.abs_diff(sends[0]) as usize).min(FAR));
        let doubt = (octave(self.misled as usize).saturating_sub(5)).min(3);
        let (part, rest) = if distance == 0 {
            (tied_receives as usize, self.tied_sends)
        } else if doubt > 0 {
            (receives, sends.len())
        } else if older {
            (31, 1)
        } else {
            (1, 31)
        };
        let model = &mut models.receives[doubt][last as usize][if older { FAR + distance } else { FAR - distance }];
        let value = model.code(coder, part as u64, (part + rest) as u64, value);
        self.misled = self.misled - self.misled.div_ceil(16) + if distance > 0 && value != older { 48 } else { 0 };
        value
    }
}

//! Which sends each lane receives, and how those fall among its own sends.
//!
//! A lane mostly claims all that was sent to it, in the order of the minutes, and then this stream is nearly empty.
//! Any other step is an *extra*: a mint, a claim on something outside, a second claim, or a claim on what is not its own.

use crate::adaptive::{Bit, Number, Numbers, octave};
use crate::amounts::MOST_AMOUNT;
use crate::lift::Guess;
use crate::queue::Queue;
use crate::range::{Coder, known};
use crate::shape::{Inboxes, Letter, Sends, Shape};
use crate::{Bodies, Error, Lane, Step};

/// A reader gets the bodies with every amount sent still blank, and the step of each send.
pub(crate) fn code<C: Coder>(
    coder: &mut C,
    shape: &Shape,
    sends: &Sends,
    inboxes: &Inboxes,
    given: &Bodies,
) -> Result<(Bodies, Vec<u32>), Error> {
    let mut weaver = Weaver { shape, sends, given, next: 0, read: Default::default(), models: Default::default() };
    if C::READS {
        weaver.read.bodies.steps.reserve_exact(shape.steps);
        weaver.read.send_steps.reserve_exact(shape.sends.total());
    }
    let mut inbox = Inbox::default();
    for member in (0..shape.members.len()).filter(|&member| !shape.lanes.of(member).is_empty()) {
        inbox.open(inboxes.of(member), &sends.minutes);
        if !C::READS {
            inbox.find_claims(&given.lanes[shape.lanes.of(member)], weaver.next, given, sends);
        }
        weaver.code_claims(coder, &mut inbox, shape.lanes.of(member).len());
        let mut claims = &inbox.claims[..];
        for (nth, lane) in shape.lanes.of(member).enumerate() {
            let own;
            (own, claims) = claims.split_at(claims.partition_point(|claim| claim.lane == nth as u32));
            let len = weaver.code_lane(coder, lane, &inbox, own)?;
            weaver.read.bodies.lanes.extend(C::READS.then_some(Lane { account: shape.members[member], len }));
        }
    }
    if weaver.next != shape.steps {
        return Err(Error::Corrupt);
    }
    Ok(weaver.read.finish(shape.accounts))
}

const UNCLAIMED: u32 = u32::MAX;

/// One member's letters, and who claims each first.
#[derive(Default)]
struct Inbox<'a> {
    letters: &'a [Letter],
    /// One for each letter at first. Once coded, only those claimed, by lane and then by minute.
    claims: Vec<Claim>,
    /// For a writer: the step of each letter's send.
    sources: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Claim {
    letter: u32,
    minute: u32,
    /// Which of the member's lanes.
    lane: u32,
    /// For a writer: the step that claims it.
    step: u32,
}

impl<'a> Inbox<'a> {
    fn open(&mut self, letters: &'a [Letter], minutes: &[u32]) {
        self.letters = letters;
        self.claims.clear();
        self.claims.extend((0..).zip(letters).map(|(letter, &Letter { send, .. })| Claim {
            letter,
            minute: minutes[send as usize],
            lane: UNCLAIMED,
            step: 0,
        }));
    }

    fn find_claims(&mut self, lanes: &[Lane], first_step: usize, given: &Bodies, sends: &Sends) {
        self.sources.clear();
        self.sources.extend(self.letters.iter().map(|letter| sends.steps[letter.send as usize]));
        let lanes = (0..).zip(lanes).flat_map(|(nth, lane)| std::iter::repeat_n(nth, lane.len as usize));
        for (step, lane) in (first_step..).zip(lanes) {
            if let Step::Receive { source } = given.steps[step]
                && let Ok(letter) = self.sources.binary_search(&source)
                && self.claims[letter].lane == UNCLAIMED
            {
                (self.claims[letter].lane, self.claims[letter].step) = (lane, step as u32);
            }
        }
    }
}

/// What a reader has made so far. Until the end, a receive's source is the number of a send, not of a step.
#[derive(Default)]
struct Read {
    bodies: Bodies,
    send_steps: Vec<u32>,
    /// The receives whose source is already the number of a step.
    strays: Vec<u32>,
}

impl Read {
    fn finish(mut self, accounts: u32) -> (Bodies, Vec<u32>) {
        let mut strays = self.strays.into_iter().peekable();
        for (index, step) in (0..).zip(&mut self.bodies.steps) {
            if let Step::Receive { source } = step
                && strays.next_if_eq(&index).is_none()
            {
                *source = self.send_steps[*source as usize];
            }
        }
        (Bodies { accounts, ..self.bodies }, self.send_steps)
    }
}

struct Weaver<'a> {
    shape: &'a Shape,
    sends: &'a Sends,
    given: &'a Bodies,
    /// The step to code next.
    next: usize,
    read: Read,
    models: Models,
}

#[derive(Default)]
struct Models {
    claimed: [[Bit; 8]; 4],
    same_lane: Bit,
    extras: Numbers,
    is_extra: [[Guess; 2]; 4],
    /// By how often the minutes have misled in this lane, the last step, and how far apart the two minutes are.
    receives: [[[Guess; 2 * FAR + 1]; 4]; 4],
    queue: Queue,
    /// For a writer: the lane's claims in the order of their steps, each with its place in the queue.
    turns: Vec<(u32, u32)>,
    outside: Bit,
    mint: Bit,
    same_mint: Bit,
    mints: Number,
    last_mint: u64,
    own_letter: Bit,
}

/// Octaves of minutes, beyond which all distances are alike.
const FAR: usize = 12;

/// The step before, as a context.
#[derive(Clone, Copy)]
enum Last {
    None,
    Send,
    Receive,
    Extra,
}

impl Weaver<'_> {
    fn code_claims(&mut self, coder: &mut impl Coder, inbox: &mut Inbox, lanes: usize) {
        inbox.claims.sort_unstable_by_key(|claim| u64::from(claim.minute) << 32 | u64::from(claim.letter));
        let (mut history, mut last_lane, count) = (0, 0, inbox.claims.len());
        for (nth, claim) in inbox.claims.iter_mut().enumerate() {
            let place = usize::from(nth == 0) * 2 + usize::from(nth + 1 == count);
            let claimed = self.models.claimed[place][history].code(coder, claim.lane != UNCLAIMED);
            history = (history << 1 | usize::from(!claimed)) & 7;
            if claimed && lanes > 1 && !self.models.same_lane.code(coder, claim.lane == last_lane) {
                let other = claim.lane.wrapping_sub(u32::from(claim.lane > last_lane));
                let other = coder.below(lanes as u64 - 1, other.into()) as u32;
                last_lane = other + u32::from(other >= last_lane);
            }
            claim.lane = if claimed { last_lane } else { UNCLAIMED };
        }
        inbox.claims.retain(|claim| claim.lane != UNCLAIMED);
        if lanes > 1 {
            inbox.claims.sort_by_key(|claim| claim.lane);
        }
    }

    /// Codes a lane's steps, and returns how many there are.
    fn code_lane<C: Coder>(
        &mut self,
        coder: &mut C,
        lane: usize,
        inbox: &Inbox,
        claims: &[Claim],
    ) -> Result<u32, Error> {
        let (mut sends, mut receives) = (self.shape.sends.of(lane), claims.len());
        let usual = sends.len() + receives;
        let room = (self.shape.steps - self.next).checked_sub(usual).ok_or(Error::Corrupt)?;
        let extras = known(coder, || self.given.lanes[lane].len as usize - usual);
        let mut extras = self.models.extras.code(coder, octave(usual), extras, room)?;
        let len = Some(usual + extras).filter(|&len| len > 0).ok_or(Error::Corrupt)?;

        let models = &mut self.models;
        models.queue.refill(claims.iter().map(|claim| (claim.minute, inbox.letters[claim.letter as usize].lane)));
        models.turns.clear();
        models.turns.extend((0..).zip(claims).filter(|_| !C::READS).map(|(place, claim)| (claim.step, place)));
        models.turns.sort_unstable();
        let (mut last, mut race) = (Last::None, Race::default());
        for left in (1..=len).rev() {
            let given = if C::READS { Step::ReceiveOutside } else { self.given.steps[self.next] };
            let turn = self.models.turns.get(claims.len() - receives).filter(|turn| turn.0 as usize == self.next);
            let place = turn.map(|turn| turn.1 as usize);
            let is_extra = place.is_none() && !matches!(given, Step::Send { .. });
            let model = &mut self.models.is_extra[last as usize][usize::from(extras * 4 > left)];
            let step;
            (last, step) = if extras == left || extras > 0 && model.code(coder, extras as u64, left as u64, is_extra) {
                extras -= 1;
                (Last::Extra, self.code_extra(coder, inbox, given)?)
            } else if sends.is_empty()
                || receives > 0
                    && race.code(
                        coder,
                        &mut self.models,
                        &self.sends.minutes[sends.clone()],
                        receives,
                        last,
                        place.is_some(),
                    )
            {
                receives -= 1;
                let claim = claims[self.models.queue.take(coder, place.unwrap_or(0))?];
                (Last::Receive, Step::Receive { source: inbox.letters[claim.letter as usize].send })
            } else {
                let to = self.shape.members[self.sends.payees[sends.start] as usize];
                let skew = self.shape.skews.get(lane).copied().unwrap_or(0);
                let minute = self.sends.minutes[sends.start].wrapping_add_signed(skew);
                (sends.start, race.tied_sends) = (sends.start + 1, race.tied_sends.saturating_sub(1));
                self.read.send_steps.extend(C::READS.then_some(self.next as u32));
                (Last::Send, Step::Send { to, amount: 0, minute })
            };
            self.read.bodies.steps.extend(C::READS.then_some(step));
            self.next += 1;
        }
        coder.check().map(|()| len as u32)
    }

    fn code_extra(&mut self, coder: &mut impl Coder, inbox: &Inbox, given: Step) -> Result<Step, Error> {
        let models = &mut self.models;
        if models.outside.code(coder, given == Step::ReceiveOutside) {
            return Ok(Step::ReceiveOutside);
        }
        let (amount, source) = match given {
            Step::Mint { amount } => (Some(amount), 0),
            Step::Receive { source } => (None, source),
            _ => (None, 0),
        };
        if models.mint.code(coder, amount.is_some()) {
            if !models.same_mint.code(coder, amount == Some(models.last_mint)) {
                models.last_mint = models.mints.code(coder, amount.unwrap_or(0));
            }
            let amount = Some(models.last_mint).filter(|amount| (1..=MOST_AMOUNT).contains(amount));
            return Ok(Step::Mint { amount: amount.ok_or(Error::Corrupt)? });
        }
        let letter = inbox.sources.binary_search(&source).ok();
        if !inbox.letters.is_empty() && models.own_letter.code(coder, letter.is_some()) {
            let letter = coder.below(inbox.letters.len() as u64, letter.unwrap_or(0) as u64);
            return Ok(Step::Receive { source: inbox.letters[letter as usize].send });
        }
        self.read.strays.push(self.next as u32);
        Ok(Step::Receive { source: coder.below(self.shape.steps as u64, source.into()) as u32 })
    }
}

/// Compares a lane's next send with the letter whose turn it is.
#[derive(Default)]
struct Race {
    /// How many sends from the next on share its minute, or zero if not counted yet.
    tied_sends: usize,
    /// Rises when the later of the two comes first, and fades.
    misled: u32,
}

impl Race {
    /// Codes whether the receive comes first. `sends` holds the minutes of those left.
    fn code(
        &mut self,
        coder: &mut impl Coder,
        models: &mut Models,
        sends: &[u32],
        receives: usize,
        last: Last,
        value: bool,
    ) -> bool {
        let (minute, tied_receives) = models.queue.peek();
        let (older, distance) = (minute < sends[0], octave(minute.abs_diff(sends[0]) as usize).min(FAR));
        let doubt = (octave(self.misled as usize).saturating_sub(5)).min(3);
        let (part, rest) = if distance == 0 {
            if self.tied_sends == 0 {
                self.tied_sends = sends.iter().take_while(|&&other| other == minute).count();
            }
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

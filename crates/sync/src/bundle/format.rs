//! The bytes of a bundle. Each part is described once, by a function that writes what it is given or fills it in.

use kestrel_coder::{Bit, Coder, Number, Reader, Step, Writer};

use super::contents::{Contents, Place, Pointer, Stub, spans, unanchored_heads};
use super::{Error, MOST_BLOCKS, anchors};

const VERSION: u8 = 1;
/// What stops a small bundle from taking much memory. One that would be denser is padded.
const ITEMS_A_BYTE: usize = 8;
const MOST_ITEMS: usize = 6 * MOST_BLOCKS;

pub(super) fn encode(mut contents: Contents) -> Vec<u8> {
    let (bodies, mut rest) = (kestrel_coder::encode(&contents.bodies), Writer::new());
    code(&mut rest, &mut contents, Budget::of(usize::MAX)).expect("a draft is well formed");
    let rest = rest.finish();
    let padding = contents.items().div_ceil(ITEMS_A_BYTE).saturating_sub(bodies.len() + rest.len());
    let mut bytes = vec![VERSION];
    for part in [&vec![0; padding], &bodies] {
        put_length(&mut bytes, part.len());
        bytes.extend(part);
    }
    bytes.extend(rest);
    bytes
}

pub(super) fn decode(bytes: &[u8]) -> Result<Contents, Error> {
    let mut budget = Budget::of(bytes.len().saturating_mul(ITEMS_A_BYTE).min(MOST_ITEMS));
    let mut rest = bytes.strip_prefix(&[VERSION]).ok_or(Error::Corrupt)?;
    let (_padding, bodies) = (take_part(&mut rest)?, take_part(&mut rest)?);
    let bodies = kestrel_coder::decode(bodies, budget.items.min(MOST_BLOCKS))?;
    budget.spend(bodies.steps.len())?;
    let mut contents = Contents { bodies, ..Contents::default() };
    code(&mut Reader::new(rest), &mut contents, budget)?;
    Ok(contents)
}

/// Everything but the bodies, which both ends know by now.
fn code(coder: &mut impl Coder, contents: &mut Contents, mut budget: Budget) -> Result<(), Error> {
    let Contents { roster, bodies, bases, sources, checkpoints, anchors, signatures } = contents;
    roster.code(coder, &mut budget)?;
    if roster.len() != bodies.accounts as usize {
        return Err(Error::Corrupt);
    }
    let mut pointers = Pointers::new(roster.len(), bodies.steps.len());

    let mut lanes = bodies.lanes.iter().zip(spans(bodies));
    let (mut model, mut first_of_account) = (PointerModel::default(), (u32::MAX, 0));
    budget.spend(bodies.lanes.len())?;
    each(coder, bases, bodies.lanes.len(), |coder, base| {
        let (lane, span) = lanes.next().expect("a base for each lane");
        if first_of_account.0 != lane.account {
            first_of_account = (lane.account, span.start as u32);
        }
        pointers.base(coder, &mut model, lane.account, first_of_account.1..span.start as u32, base)
    })?;

    let outside = bodies.steps.iter().filter(|step| **step == Step::ReceiveOutside).count();
    let mut model = PointerModel::default();
    budget.spend(outside)?;
    each(coder, sources, outside, |coder, source| pointers.anywhere(coder, &mut model, source))?;

    let (mut model, mut starts) = (PointerModel::default(), Bit::default());
    budget.list(coder, checkpoints, |coder, budget, Stub { start, other_heads, signature }| {
        if starts.code(coder, start.is_some()) {
            let (number, prev) = start.get_or_insert_default();
            *number = Number::default().code(coder, *number);
            bytes(coder, &mut prev.0);
        }
        bytes(coder, &mut signature.0);
        pointers.ascending(coder, &mut model, budget, other_heads)
    })?;
    if !checkpoints.is_empty() {
        anchors::code(coder, bodies, checkpoints.len() as u32, anchors)?;
    }

    each(coder, signatures, unanchored_heads(bodies, anchors).count(), |coder, signature| {
        bytes(coder, &mut signature.0);
        Ok(())
    })?;
    Ok(coder.check()?)
}

/// What the pointers of one bundle have in common.
struct Pointers {
    /// The sequence number last named in each account. The next is usually near it.
    last_seq: Vec<u32>,
    steps: u64,
}

/// What is learnt about pointers that serve one purpose.
#[derive(Default)]
struct PointerModel {
    is_step: Bit,
    has_hash: Bit,
    is_whole: Bit,
    same_account: Bit,
    last_account: u32,
    gaps: Number,
    /// For an account that has not been named yet, and for one that has.
    seqs: [Number; 2],
}

impl Pointers {
    fn new(accounts: usize, steps: usize) -> Self {
        Self { last_seq: vec![0; accounts], steps: steps as u64 }
    }

    /// A lane follows a block that the reader holds, or one of the `earlier` steps of its account.
    fn base(
        &mut self,
        coder: &mut impl Coder,
        model: &mut PointerModel,
        account: u32,
        earlier: std::ops::Range<u32>,
        pointer: &mut Pointer,
    ) -> Result<(), Error> {
        let step = if let Pointer::Step(step) = pointer { Some(step.saturating_sub(earlier.start)) } else { None };
        if !earlier.is_empty() && model.is_step.code(coder, step.is_some()) {
            *pointer =
                Pointer::Step(earlier.start + coder.below(earlier.len() as u64, step.unwrap_or(0).into()) as u32);
            return Ok(());
        }
        self.within(coder, model, account.into(), pointer)?;
        if matches!(pointer, Pointer::Whole(..)) { Err(Error::Corrupt) } else { Ok(()) }
    }

    /// A block that is not a step, in any account.
    fn anywhere(
        &mut self,
        coder: &mut impl Coder,
        model: &mut PointerModel,
        pointer: &mut Pointer,
    ) -> Result<(), Error> {
        let account = pointer.place().unwrap_or_default().account;
        if !model.same_account.code(coder, account == model.last_account) {
            model.last_account = coder.below(self.last_seq.len().max(1) as u64, account.into()) as u32;
        }
        self.within(coder, model, model.last_account.into(), pointer)
    }

    /// Any blocks, in order of account but for the steps among them.
    fn ascending(
        &mut self,
        coder: &mut impl Coder,
        model: &mut PointerModel,
        budget: &mut Budget,
        pointers: &mut Vec<Pointer>,
    ) -> Result<(), Error> {
        let count = budget.count(coder, pointers.len())?;
        let noise = (self.last_seq.len() / count.max(1)).max(1).ilog2().saturating_sub(2);
        let mut account = 0u64;
        each(coder, pointers, count, |coder, pointer| {
            let step = if let Pointer::Step(step) = pointer { Some(*step) } else { None };
            if self.steps > 0 && model.is_step.code(coder, step.is_some()) {
                *pointer = Pointer::Step(coder.below(self.steps, step.unwrap_or(0).into()) as u32);
                return Ok(());
            }
            let gap = u64::from(pointer.place().unwrap_or_default().account).saturating_sub(account);
            let high = model.gaps.code(coder, gap >> noise).min(u32::MAX.into());
            account += high << noise | coder.below(1 << noise, gap & ((1 << noise) - 1));
            self.within(coder, model, account, pointer)
        })
    }

    fn within(
        &mut self,
        coder: &mut impl Coder,
        model: &mut PointerModel,
        account: u64,
        pointer: &mut Pointer,
    ) -> Result<(), Error> {
        let last = usize::try_from(account).ok().and_then(|at| self.last_seq.get_mut(at)).ok_or(Error::Corrupt)?;
        let distance = pointer.place().unwrap_or_default().seq.wrapping_sub(*last);
        *last = match *last {
            0 => model.seqs[0].code(coder, distance.into()) as u32,
            _ => last.wrapping_add(model.seqs[1].code_signed(coder, (distance as i32).into()) as u32),
        };
        let place = Place { account: account as u32, seq: *last };

        *pointer = if !model.has_hash.code(coder, !matches!(pointer, Pointer::First(_))) {
            Pointer::First(place)
        } else if model.is_whole.code(coder, matches!(pointer, Pointer::Whole(..))) {
            let mut hash = if let Pointer::Whole(_, hash) = pointer { hash.clone() } else { Box::default() };
            bytes(coder, &mut hash.0);
            Pointer::Whole(place, hash)
        } else {
            let mut tag = if let Pointer::Tagged(_, tag) = pointer { tag.clone() } else { Box::default() };
            bytes(coder, &mut *tag);
            Pointer::Tagged(place, tag)
        };
        Ok(())
    }
}

/// How many more items a bundle may hold.
pub(super) struct Budget {
    items: usize,
    counts: Number,
}

impl Budget {
    fn of(items: usize) -> Self {
        Self { items, counts: Number::default() }
    }

    fn spend(&mut self, items: usize) -> Result<(), Error> {
        self.items = self.items.checked_sub(items).ok_or(Error::TooLarge)?;
        Ok(())
    }

    fn count(&mut self, coder: &mut impl Coder, given: usize) -> Result<usize, Error> {
        let count = usize::try_from(self.counts.code(coder, given as u64)).map_err(|_| Error::TooLarge)?;
        self.spend(count).map(|()| count)
    }

    /// Codes how many items there are, and then each.
    pub fn list<C: Coder, T: Default>(
        &mut self,
        coder: &mut C,
        items: &mut Vec<T>,
        mut code: impl FnMut(&mut C, &mut Self, &mut T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let count = self.count(coder, items.len())?;
        each(coder, items, count, |coder, item| code(coder, self, item))
    }
}

/// Codes `count` items. A reader's list grows only while the bytes last.
fn each<C: Coder, T: Default>(
    coder: &mut C,
    items: &mut Vec<T>,
    count: usize,
    mut code: impl FnMut(&mut C, &mut T) -> Result<(), Error>,
) -> Result<(), Error> {
    assert_eq!(items.len(), if C::READS { 0 } else { count });
    for index in 0..count {
        if C::READS {
            items.push(T::default());
        }
        code(coder, &mut items[index])?;
        coder.check()?;
    }
    Ok(())
}

/// Codes bytes that cannot be guessed. There must be an even number.
pub(super) fn bytes(coder: &mut impl Coder, bytes: &mut [u8]) {
    for pair in bytes.as_chunks_mut().0 {
        *pair = (coder.below(1 << 16, u16::from_be_bytes(*pair).into()) as u16).to_be_bytes();
    }
}

/// Seven bits to a byte, the lowest first.
fn put_length(bytes: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        bytes.push(length as u8 | 0x80);
        length >>= 7;
    }
    bytes.push(length as u8);
}

fn take_part<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], Error> {
    let digits = rest.iter().take(5).position(|byte| *byte < 0x80).and_then(|last| rest.split_off(..=last));
    let length =
        digits.ok_or(Error::Corrupt)?.iter().rev().fold(0, |length, byte| length << 7 | u64::from(byte & 0x7f));
    usize::try_from(length).ok().and_then(|length| rest.split_off(..length)).ok_or(Error::Corrupt)
}

//! The bytes of a bundle. Each part is described once, by a function that writes what it is given or fills it in.

use kestrel_coder::{Bit, Coder, Entry, Number, Reader, Writer};
use kestrel_lattice::{RollUp, Signed, StoredProof};

use super::contents::{
    AggregateStub, CheckpointStub, Contents, ITEMS_A_NAME, ITEMS_A_PAIRING, spans, unanchored_heads,
};
use super::pointers::Pointers;
use super::{Error, LONGEST_SEGMENT, anchors, extras, heap};

/// The first byte of a bundle of ordinary blocks. Each higher version has one more part at its end.
const PLAIN: u8 = 1;
/// It has a list of [`extras`].
const WITH_EXTRAS: u8 = 2;
/// It has [order tags and due dates](super::send_fields) too.
const WITH_SEND_FIELDS: u8 = 3;
/// It has both of those, and says of each checkpoint whether it is a roll-up.
const WITH_ROLL_UPS: u8 = 4;
/// It has all that, and order tags of 64 bits.
const WITH_LONG_TAGS: u8 = 5;
/// What stops a small bundle from taking much memory. One that would be denser is padded.
const ITEMS_A_BYTE: usize = 8;
const ITEMS_A_BLOCK: usize = 16;

pub(super) fn encode(mut contents: Contents) -> Vec<u8> {
    let (bodies, mut rest) = (kestrel_coder::encode(&contents.bodies), Writer::new());
    let version = match (contents.extras.len(), contents.send_fields.spans()) {
        _ if contents.send_fields.has_long_tags() => WITH_LONG_TAGS,
        _ if contents.checkpoints.iter().any(|stub| stub.roll_up.is_some()) => WITH_ROLL_UPS,
        (0, 0) => PLAIN,
        (_, 0) => WITH_EXTRAS,
        _ => WITH_SEND_FIELDS,
    };
    code(&mut rest, &mut contents, version, Budget::of(usize::MAX, usize::MAX)).expect("a draft is well formed");
    let rest = rest.finish();
    let padding = contents.items().div_ceil(ITEMS_A_BYTE).saturating_sub(bodies.len() + rest.len());
    let mut bytes = vec![version];
    for part in [&vec![0; padding], &bodies] {
        put_length(&mut bytes, part.len());
        bytes.extend(part);
    }
    bytes.extend(rest);
    bytes
}

pub(super) fn decode(bytes: &[u8], most_blocks: usize, most_heap: usize) -> Result<Contents, Error> {
    let most_heap = most_heap.saturating_sub(heap::FIXED);
    let mut budget = Budget::of(bytes.len().saturating_mul(ITEMS_A_BYTE).min(ITEMS_A_BLOCK * most_blocks), most_heap);
    let (version, mut rest) = match bytes {
        [version @ PLAIN..=WITH_LONG_TAGS, rest @ ..] => (*version, rest),
        _ => return Err(Error::Corrupt),
    };
    let (_padding, bodies) = (take_part(&mut rest)?, take_part(&mut rest)?);
    let room = most_heap.saturating_sub(bytes.len());
    let bodies = kestrel_coder::decode_within(bodies, budget.items.min(most_blocks), room)?;
    if bodies.segments.iter().any(|segment| segment.len > LONGEST_SEGMENT) {
        return Err(Error::TooLarge);
    }
    let entries = bodies.entries.len();
    budget.spend(entries, entries * heap::ENTRY + (entries * heap::HASHING).max(bytes.len()))?;
    let mut contents = Contents { bodies, ..Contents::default() };
    code(&mut Reader::new(rest), &mut contents, version, budget)?;
    Ok(contents)
}

/// Everything but the bodies, which both ends know by now.
fn code(coder: &mut impl Coder, contents: &mut Contents, version: u8, mut budget: Budget) -> Result<(), Error> {
    let Contents { table, bodies, bases, sources, checkpoints, anchors, proofs, aggregates, extras, send_fields } =
        contents;
    table.code(coder, &mut budget)?;
    if table.len() != bodies.accounts as usize {
        return Err(Error::Corrupt);
    }
    let mut pointers = Pointers::new(bodies);

    let mut segments = bodies.segments.iter().zip(spans(bodies));
    budget.names(bodies.segments.len(), heap::SEGMENT)?;
    each(coder, bases, bodies.segments.len(), |coder, base| {
        let (segment, span) = segments.next().expect("a base for each segment");
        pointers.base(coder, segment.account, span.start as u32, base)
    })?;

    let outside = bodies.entries.iter().filter(|entry| **entry == Entry::ReceiveOutside).count();
    budget.names(outside, heap::POINTER)?;
    each(coder, sources, outside, |coder, source| pointers.source(coder, source))?;

    let [mut starts, mut signed, mut rolled_up] = [Bit::default(); 3];
    budget.list(
        coder,
        checkpoints,
        heap::CHECKPOINT,
        |coder, budget, CheckpointStub { start, other_heads, signature, roll_up }| {
            if starts.code(coder, start.is_some()) {
                budget.spend(0, heap::CHAIN_START)?;
                let (number, prev) = &mut **start.get_or_insert_default();
                *number = Number::default().code(coder, *number);
                bytes(coder, &mut prev.0);
            }
            if signed.code(coder, signature.is_some()) {
                budget.spend(0, heap::LEDGER_SIGNATURE)?;
                bytes(coder, &mut signature.get_or_insert_default().0);
            }
            if version >= WITH_ROLL_UPS && rolled_up.code(coder, roll_up.is_some()) {
                budget.spend(0, heap::ROLL_UP)?;
                let (others, hash) = &mut **roll_up.get_or_insert_default();
                *others = coder.below(RollUp::MOST_CHECKPOINTS, *others);
                bytes(coder, &mut hash.0);
            }
            pointers.heads(coder, budget, other_heads, heap::POINTER)
        },
    )?;
    if !checkpoints.is_empty() {
        budget.spend(0, bodies.entries.len() * heap::ANCHOR)?;
        anchors::code(coder, bodies, checkpoints.len() as u32, anchors)?;
    }

    let (mut model, heads) = (Proofs::default(), unanchored_heads(bodies, anchors).count());
    budget.spend(0, heads * heap::PROOF)?;
    each(coder, proofs, heads, |coder, proof| model.code(coder, &mut budget, proof))?;
    each(coder, aggregates, model.aggregates as usize, |coder, AggregateStub { other_heads, sum }| {
        bytes(coder, &mut sum.0);
        pointers.heads(coder, &mut budget, other_heads, heap::AGGREGATED_POINTER)?;
        budget.spend(other_heads.len() * ITEMS_A_PAIRING, heap::AGGREGATE)
    })?;
    if version >= WITH_EXTRAS {
        let mut model = extras::Model::default();
        budget.list(coder, extras, heap::EXTRA, |coder, _, extra| model.code(coder, bodies, extra))?;
    }
    if version >= WITH_SEND_FIELDS {
        send_fields.code(coder, &mut budget, bodies)?;
    }
    if version >= WITH_LONG_TAGS {
        send_fields.long_tags.code(coder, &mut budget, bodies)?;
    }
    Ok(coder.check()?)
}

#[derive(Default)]
struct Proofs {
    is_aggregated: Bit,
    has_bls: Bit,
    /// How many aggregates have been named. The next head's is one of the last few, or else the next.
    aggregates: u32,
    ages: Number,
}

impl Proofs {
    fn code(&mut self, coder: &mut impl Coder, budget: &mut Budget, proof: &mut StoredProof) -> Result<(), Error> {
        let (mut signed, aggregate) = match *proof {
            StoredProof::Signed(signed) => (signed, None),
            StoredProof::Aggregated(aggregate) => (Signed::default(), Some(aggregate)),
        };
        if self.is_aggregated.code(coder, aggregate.is_some()) {
            let age = self.ages.code(coder, (self.aggregates - aggregate.unwrap_or(0)).into());
            *proof = StoredProof::Aggregated(u64::from(self.aggregates).checked_sub(age).ok_or(Error::Corrupt)? as u32);
            self.aggregates += u32::from(age == 0);
            return budget.spend(ITEMS_A_PAIRING, 0);
        }
        bytes(coder, &mut signed.signature.0);
        if self.has_bls.code(coder, signed.bls.is_some()) {
            bytes(coder, &mut signed.bls.get_or_insert_default().0);
        }
        *proof = StoredProof::Signed(signed);
        Ok(())
    }
}

/// How many more items a bundle may hold, and how much more memory it may take.
pub(super) struct Budget {
    items: usize,
    heap: usize,
    counts: Number,
}

impl Budget {
    fn of(items: usize, heap: usize) -> Self {
        Self { items, heap, counts: Number::default() }
    }

    fn spend(&mut self, items: usize, heap: usize) -> Result<(), Error> {
        (self.items, self.heap) =
            self.items.checked_sub(items).zip(self.heap.checked_sub(heap)).ok_or(Error::TooLarge)?;
        Ok(())
    }

    fn names(&mut self, count: usize, heap_each: usize) -> Result<(), Error> {
        self.spend(count.saturating_mul(ITEMS_A_NAME), count.saturating_mul(heap_each))
    }

    /// Codes how many names there are, and then each.
    pub fn list<C: Coder, T: Default>(
        &mut self,
        coder: &mut C,
        items: &mut Vec<T>,
        heap_each: usize,
        mut code: impl FnMut(&mut C, &mut Self, &mut T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let count = usize::try_from(self.counts.code(coder, items.len() as u64)).map_err(|_| Error::TooLarge)?;
        self.names(count, heap_each)?;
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

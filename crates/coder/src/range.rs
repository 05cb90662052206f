//! The range coder, behind one trait for both directions, so that a model is written once and cannot disagree with
//! itself.

use std::num::NonZeroU32;

use constriction::backends::ReadWords;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{RangeDecoder, RangeEncoder};
use constriction::stream::{Code, Decode, Encode};
use constriction::{Queue, UnwrapInfallible};

use crate::Error;

/// A chance of one, as [`Coder::flag`] counts.
pub const CERTAIN: u32 = 1 << 16;

const PRECISION: usize = 28;
/// The coder wastes a little of its range at high precision, and flags are too many to afford that.
const FLAG_PRECISION: usize = 16;
/// The largest total that [`Coder::share`] takes. Each unit then has at least 16 of the coder's own.
pub(crate) const MOST_TOTAL: u32 = 1 << 24;
/// A stream's last zeros are left off, up to this many, and the reader puts them back.
const IMPLIED_ZEROS: usize = 8;
/// The reader looks this far ahead of what it has decoded.
const READ_AHEAD: usize = 8;

/// A [`Writer`] or a [`Reader`]. Each method takes the value to write and returns the value coded: a writer returns
/// what it was given, and a reader ignores that and returns what it read.
pub trait Coder {
    /// Whether this is a [`Reader`].
    const READS: bool;

    /// Codes one of several shares of `total`, which is at most 2^24. `find` returns a value, and the start and size
    /// of its share: for a writer the value to write, and for a reader the one whose share holds the point given.
    fn share<T>(&mut self, total: u32, find: impl FnOnce(u32) -> (T, u32, u32)) -> T;

    /// Codes a flag that is true with `chance` in [`CERTAIN`].
    fn flag(&mut self, chance: u32, value: bool) -> bool;

    /// Fails once a reader has met bytes that no writer makes, or has run off the end. It then yields values that are
    /// in range but meaningless, so check this in any loop whose length was itself read.
    fn check(&self) -> Result<(), Error>;

    /// Codes one of `0..count`, all equally likely. `count` is at least 1.
    fn below(&mut self, count: u64, value: u64) -> u64 {
        assert!(count > 0 && (Self::READS || value < count), "a value out of range");
        let last = count - 1;
        let (mut coded, mut at_limit) = (0, true);
        let mut shift = u64::BITS - last.leading_zeros();
        while shift > 0 {
            let width = shift.min(16);
            shift -= width;
            let digit_of = |number: u64| (number >> shift) as u32 & ((1 << width) - 1);
            let most = if at_limit { digit_of(last) } else { (1 << width) - 1 };
            let digit = self.share(most + 1, |point| {
                let digit = if Self::READS { point } else { digit_of(value) };
                (digit, digit, 1)
            });
            at_limit &= digit == most;
            coded |= u64::from(digit) << shift;
        }
        coded
    }

    /// Codes a number of so many bits, all equally likely, from its lowest. `width` is a multiple of 16.
    fn bits(&mut self, width: u32, value: u64) -> u64 {
        let mut coded = 0;
        for shift in (0..width).step_by(16) {
            coded |= self.below(1 << 16, value >> shift & 0xffff) << shift;
        }
        coded
    }
}

/// What a writer is to write. A reader has nothing there to look at, and gets a blank.
#[inline]
pub(crate) fn known<C: Coder, T: Default>(_: &C, look: impl FnOnce() -> T) -> T {
    if C::READS { T::default() } else { look() }
}

/// Writes a range-coded stream.
#[derive(Default)]
pub struct Writer(RangeEncoder<u32, u64>);

impl Writer {
    /// An empty stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// The stream. It does not mark its own end: a [`Reader`] must be given exactly these bytes.
    pub fn finish(self) -> Vec<u8> {
        let slack = ((self.0.state().range().get() >> 32) as u32).saturating_sub(1);
        let mut words = self.0.into_compressed().unwrap_infallible();
        // Any last word within the slack decodes alike, so take the one that ends in most zeros.
        if let Some(last) = words.last_mut().filter(|last| **last != 0) {
            let highest = last.saturating_add(slack);
            *last = [24, 16, 8].iter().map(|bits| highest >> bits << bits).find(|word| word >= last).unwrap_or(*last);
        }
        let mut bytes: Vec<u8> = words.iter().flat_map(|word| word.to_be_bytes()).collect();
        let zeros = bytes.iter().rev().take(IMPLIED_ZEROS).take_while(|&&byte| byte == 0).count();
        bytes.truncate(bytes.len() - zeros);
        bytes
    }

    #[inline]
    fn put<const BITS: usize>(&mut self, start: u32, size: u32) {
        self.0.encode_symbol((), Known::<BITS>(start, size)).expect("a share is never empty");
    }
}

impl Coder for Writer {
    const READS: bool = false;

    #[inline]
    fn share<T>(&mut self, total: u32, find: impl FnOnce(u32) -> (T, u32, u32)) -> T {
        let (value, start, size) = find(0);
        let (start, size) = Scale::of(total).stretch(start, size);
        self.put::<PRECISION>(start, size);
        value
    }

    #[inline]
    fn flag(&mut self, chance: u32, value: bool) -> bool {
        let (start, size) = halves(chance, value);
        self.put::<FLAG_PRECISION>(start, size);
        value
    }

    fn check(&self) -> Result<(), Error> {
        Ok(())
    }
}

/// Reads what a [`Writer`] wrote. It never panics, whatever the bytes; see [`Coder::check`].
pub struct Reader<'a> {
    decoder: RangeDecoder<u32, u64, Words<'a>>,
    broken: bool,
}

impl<'a> Reader<'a> {
    /// Starts at the head of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        let words = Words { bytes, zeros_left: IMPLIED_ZEROS + READ_AHEAD };
        Self { decoder: RangeDecoder::with_backend(words).expect("the head may be all implied"), broken: false }
    }

    /// Asks `find` exactly once, even if the stream is broken.
    #[inline]
    fn take<const BITS: usize, T>(&mut self, find: impl FnOnce(u32) -> (T, u32, u32)) -> T {
        let (mut find, mut found) = (Some(find), None);
        let model = Sought::<BITS, _>(std::cell::Cell::new(Some(|point| {
            let (value, start, size) = find.take().expect("asked once")(point);
            found = Some(value);
            (start, size)
        })));
        self.broken |= self.decoder.decode_symbol(model).is_err();
        found.unwrap_or_else(|| find.take().expect("not asked yet")(0).0)
    }
}

impl Coder for Reader<'_> {
    const READS: bool = true;

    #[inline]
    fn share<T>(&mut self, total: u32, find: impl FnOnce(u32) -> (T, u32, u32)) -> T {
        let scale = Scale::of(total);
        self.take::<PRECISION, _>(|point| {
            let (value, start, size) = find(scale.shrink(point));
            let (start, size) = scale.stretch(start, size);
            (value, start, size)
        })
    }

    #[inline]
    fn flag(&mut self, chance: u32, _: bool) -> bool {
        self.take::<FLAG_PRECISION, _>(|point| {
            let value = point >= halves(chance, true).0;
            let (start, size) = halves(chance, value);
            (value, start, size)
        })
    }

    fn check(&self) -> Result<(), Error> {
        if self.broken { Err(Error::Corrupt) } else { Ok(()) }
    }
}

/// False is the lower share, so that a stream of nothing but zeros and noes is empty.
#[inline]
fn halves(chance: u32, value: bool) -> (u32, u32) {
    let split = CERTAIN - chance.clamp(1, CERTAIN - 1);
    if value { (split, CERTAIN - split) } else { (0, split) }
}

/// Maps shares of any total onto the coder's power of two.
#[derive(Clone, Copy)]
struct Scale {
    total: u32,
    /// The coder's units in one of ours, times 2^32, rounded up.
    unit: u64,
}

impl Scale {
    #[inline]
    fn of(total: u32) -> Self {
        assert!((1..=MOST_TOTAL).contains(&total), "a total out of range");
        Self { total, unit: (1u64 << (PRECISION + 32)).div_ceil(total.into()) }
    }

    #[inline]
    fn edge(self, at: u32) -> u32 {
        ((u64::from(at) * self.unit) >> 32) as u32
    }

    #[inline]
    fn stretch(self, start: u32, size: u32) -> (u32, u32) {
        (self.edge(start), self.edge(start + size) - self.edge(start))
    }

    /// The last of our units whose edge is not above `point`.
    #[inline]
    fn shrink(self, point: u32) -> u32 {
        let below = ((u64::from(point) * u64::from(self.total)) >> PRECISION) as u32;
        below + u32::from(self.edge(below + 1) <= point)
    }
}

/// A share already chosen, as `constriction` wants it.
struct Known<const BITS: usize>(u32, u32);

impl<const BITS: usize> EntropyModel<BITS> for Known<BITS> {
    type Symbol = ();
    type Probability = u32;
}

impl<const BITS: usize> EncoderModel<BITS> for Known<BITS> {
    #[inline]
    fn left_cumulative_and_probability(&self, _: impl std::borrow::Borrow<()>) -> Option<(u32, NonZeroU32)> {
        Some((self.0, NonZeroU32::new(self.1)?))
    }
}

/// A search for a share, as `constriction` wants it.
struct Sought<const BITS: usize, F>(std::cell::Cell<Option<F>>);

impl<const BITS: usize, F> EntropyModel<BITS> for Sought<BITS, F> {
    type Symbol = ();
    type Probability = u32;
}

impl<const BITS: usize, F: FnOnce(u32) -> (u32, u32)> DecoderModel<BITS> for Sought<BITS, F> {
    #[inline]
    fn quantile_function(&self, point: u32) -> ((), u32, NonZeroU32) {
        let (start, size) = self.0.take().expect("asked once")(point);
        ((), start, NonZeroU32::new(size).expect("a share is never empty"))
    }
}

/// The stream's words, then a few of zeros, then an error.
struct Words<'a> {
    bytes: &'a [u8],
    zeros_left: usize,
}

impl ReadWords<u32, Queue> for Words<'_> {
    type ReadError = Error;

    #[inline]
    fn read(&mut self) -> Result<Option<u32>, Error> {
        let (head, rest) = self.bytes.split_at(self.bytes.len().min(4));
        let mut word = [0; 4];
        word[..head.len()].copy_from_slice(head);
        self.bytes = rest;
        self.zeros_left = self.zeros_left.checked_sub(4 - head.len()).ok_or(Error::Corrupt)?;
        Ok(Some(u32::from_be_bytes(word)))
    }
}

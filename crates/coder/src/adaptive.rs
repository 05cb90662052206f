//! Small models that learn as they code. Keep one for each context, and use them in the same order at both ends.

use crate::Error;
use crate::range::{CERTAIN, Coder};

/// A flag whose probability is learnt: quickly at first, and then from about the last thousand.
#[derive(Clone, Copy, Debug)]
pub struct Bit {
    /// The chance of true in the upper 22 bits, and how often it was used in the lower 10.
    state: u32,
}

const USES: u32 = (1 << 10) - 1;

/// 2^16 / (uses + 2), which makes the estimate Krichevsky and Trofimov's until `uses` stops growing.
static RATES: [u16; USES as usize + 1] = {
    let (mut rates, mut uses) = ([0; USES as usize + 1], 0);
    while uses < rates.len() {
        rates[uses] = (CERTAIN as usize / (uses + 2)) as u16;
        uses += 1;
    }
    rates
};

impl Default for Bit {
    fn default() -> Self {
        Self { state: 1 << 31 }
    }
}

impl Bit {
    /// Writes `value`, or reads one.
    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, value: bool) -> bool {
        let value = coder.flag(self.chance(), value);
        self.learn(value);
        value
    }

    #[inline]
    pub(crate) fn chance(self) -> u32 {
        self.state >> 16
    }

    #[inline]
    pub(crate) fn learn(&mut self, value: bool) {
        let (chance, uses) = (i64::from(self.state >> 10), self.state & USES);
        let target = if value { (1 << 22) - 1 } else { 0 };
        let chance = chance + (((target - chance) * i64::from(RATES[uses as usize])) >> 16);
        self.state = (chance as u32) << 10 | (uses + 1).min(USES);
    }
}

/// Any `u64`. It learns how long the numbers are and their first four bits, so all of a number below 16. 2 KB.
#[derive(Clone, Debug)]
pub struct Number {
    /// Is the length over 0? Over 1? From [`SHORT`] on, a binary tree instead.
    longer: [Bit; SHORT as usize],
    long: [Bit; 64],
    leading: [[Bit; 1 << LEADING]; 64],
}

const SHORT: u32 = 6;
const LEADING: u32 = 3;

impl Default for Number {
    fn default() -> Self {
        let bit = Bit::default();
        Self { longer: [bit; _], long: [bit; _], leading: [[bit; _]; _] }
    }
}

impl Number {
    /// Writes `value`, or reads one.
    pub fn code(&mut self, coder: &mut impl Coder, value: u64) -> u64 {
        let wanted = u64::BITS - value.leading_zeros();
        let mut length = 0;
        while length < SHORT && self.longer[length as usize].code(coder, wanted > length) {
            length += 1;
        }
        if length == SHORT {
            length = (SHORT + tree(coder, &mut self.long, wanted.saturating_sub(SHORT))).min(u64::BITS);
        }
        if length < 2 {
            return length.into();
        }
        let rest = (length - 1).saturating_sub(LEADING);
        let width = length - 1 - rest;
        let leading = tree(coder, &mut self.leading[length as usize - 1][..1 << width], (value >> rest) as u32);
        u64::from(1 << width | leading) << rest | coder.below(1 << rest, value & ((1 << rest) - 1))
    }

    /// Writes a number that may be negative, or reads one.
    pub fn code_signed(&mut self, coder: &mut impl Coder, value: i64) -> i64 {
        let folded = self.code(coder, (value << 1 ^ value >> 63) as u64);
        (folded >> 1) as i64 ^ -((folded & 1) as i64)
    }
}

/// A [`Number`] for each context, made when first needed, so that small bodies pay for no tables.
#[derive(Default)]
pub(crate) struct Numbers(Vec<Option<Box<Number>>>);

impl Numbers {
    /// Codes a number that a reader refuses unless it is at most `most`.
    pub fn code(&mut self, coder: &mut impl Coder, context: usize, value: usize, most: usize) -> Result<usize, Error> {
        let value = self.of(context).code(coder, value as u64);
        coder.check()?;
        usize::try_from(value).ok().filter(|&value| value <= most).ok_or(Error::Corrupt)
    }

    pub fn of(&mut self, context: usize) -> &mut Number {
        if context >= self.0.len() {
            self.0.resize(context + 1, None);
        }
        self.0[context].get_or_insert_default()
    }
}

/// Rising numbers, as gaps measured against the last few gaps.
#[derive(Default)]
pub(crate) struct Rising {
    gaps: Numbers,
    next: u64,
    usual: u64,
}

impl Rising {
    /// Codes a number above the last, and at most `most`.
    pub fn code(&mut self, coder: &mut impl Coder, value: u64, most: u64) -> Result<u64, Error> {
        let gap = value.wrapping_sub(self.next);
        let length = u64::BITS - self.usual.leading_zeros();
        let raw = length.saturating_sub(5);
        let high = self.gaps.of(length.min(5) as usize).code(coder, gap >> raw);
        let gap = u128::from(high) << raw | u128::from(coder.below(1 << raw, gap & ((1 << raw) - 1)));
        coder.check()?;
        let value = u64::try_from(gap + u128::from(self.next)).ok().filter(|&value| value <= most);
        let (value, gap) = (value.ok_or(Error::Corrupt)?, gap as u64);
        self.usual = if self.next == 0 { gap / 4 } else { self.usual - self.usual.div_ceil(8) + gap.div_ceil(8) };
        self.next = value + 1;
        Ok(value)
    }

    /// Starts again from zero, and keeps what was learnt.
    pub fn restart(&mut self) {
        (self.next, self.usual) = (0, 0);
    }
}

/// How many bits `number` has: a context that grows by one as the number doubles.
#[inline]
pub(crate) fn octave(number: usize) -> usize {
    (usize::BITS - number.leading_zeros()) as usize
}

/// A finer [`octave`]: it steps at 1, 2, 3, 4, 6, 8, 12, 16 and so on.
#[inline]
pub(crate) fn half_octave(number: usize) -> usize {
    if number < 4 { number } else { 2 * octave(number) - 2 + (number >> (octave(number) - 2) & 1) }
}

/// Codes `value` modulo the length of `nodes`, a power of two, each bit in the context of those above it.
#[inline]
fn tree(coder: &mut impl Coder, nodes: &mut [Bit], value: u32) -> u32 {
    let mut node = 1;
    for shift in (0..nodes.len().ilog2()).rev() {
        node = node << 1 | usize::from(nodes[node].code(coder, value >> shift & 1 == 1));
    }
    (node - nodes.len()) as u32
}

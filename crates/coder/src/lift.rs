//! Calibration, or secondary estimation. A *lift* is the ratio of how often something happened to how often it was
//! expected.
//!
//! A model works out probabilities as if payments were independent. Whatever a real economy does otherwise, such as
//! paying in bursts, shows as a lift other than one in some context.

use crate::range::{CERTAIN, Coder};

/// A lift of one.
pub(crate) const LEVEL: u64 = 1 << 10;
/// One event.
const EVENT: u64 = CERTAIN as u64;
/// Older events fade once there are this many.
const MEMORY: u64 = 4096 * EVENT;

#[derive(Clone, Copy, Default)]
pub(crate) struct Lift {
    seen: u64,
    expected: u64,
}

impl Lift {
    /// The lift in units of [`LEVEL`], from 1/1024 to 64. It is `prior` until there is evidence.
    #[inline]
    pub fn given(self, prior: u64) -> u64 {
        ((self.seen + 2 * EVENT) * LEVEL * prior / (self.expected * prior + 2 * EVENT * LEVEL)).clamp(1, 64 * LEVEL)
    }

    /// `expected` is in units of [`CERTAIN`].
    #[inline]
    pub fn learn(&mut self, seen: bool, expected: u64) {
        self.seen += u64::from(seen) * EVENT;
        self.expected += expected;
        if self.seen > MEMORY || self.expected > 256 * MEMORY {
            (self.seen, self.expected) = (self.seen / 2, self.expected / 2);
        }
    }
}

/// Codes one of several options, with probability in proportion to its mass times its lift. Fails if none has any mass.
pub(crate) fn choose<C: Coder, const N: usize>(
    coder: &mut C,
    lifts: &mut [Lift; N],
    masses: [u64; N],
    option: usize,
) -> Result<usize, crate::Error> {
    let total: u64 = masses.iter().sum();
    let unit = (EVENT << 32).checked_div(total).ok_or(crate::Error::Corrupt)?;
    let chances = masses.map(|mass| (mass * unit).div_ceil(1 << 32));
    let mut edges = [0; N];
    let mut end = 0;
    for at in 0..N {
        end += if chances[at] == 0 { 0 } else { (chances[at] * lifts[at].given(LEVEL)).div_ceil(LEVEL) as u32 };
        edges[at] = end;
    }
    let option = coder.share(end, |point| {
        let option = if C::READS { edges.iter().filter(|&&edge| edge <= point).count() } else { option };
        let start = if option == 0 { 0 } else { edges[option - 1] };
        (option, start, edges[option] - start)
    });
    (0..N).for_each(|at| lifts[at].learn(at == option, chances[at]));
    Ok(option)
}

/// A flag with a lift for each of its two values.
#[derive(Clone, Copy, Debug, Default)]
pub struct Guess {
    seen: [u32; 2],
    expected: [u32; 2],
}

impl Guess {
    /// Codes a flag that was guessed to be true `part` times in `whole`.
    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, part: u64, whole: u64, value: bool) -> bool {
        let guess = (part.min(whole) * EVENT / whole).clamp(1, EVENT - 1);
        let guess = [EVENT - guess, guess];
        let count = |events: u32| (u64::from(events) + EVENT) >> 8;
        let odds = |side: usize| guess[side] * count(self.seen[side]) * count(self.expected[1 - side]);
        let value = coder.flag((odds(1) / ((odds(0) + odds(1)) / EVENT)) as u32, value);
        self.seen[usize::from(value)] += CERTAIN;
        self.expected = [0, 1].map(|side| self.expected[side] + guess[side] as u32);
        if u64::from(self.seen[0] + self.seen[1]) > 4 * MEMORY {
            (self.seen, self.expected) = (self.seen.map(|sum| sum / 2), self.expected.map(|sum| sum / 2));
        }
        value
    }
}

//! How much each send pays.
//!
//! First come the amounts that occur, by how round they are, each with its degree. Then what each payee was paid: one
//! of its habits, which are its prices, or else an amount in proportion to its unused degree. Amounts that never repeat
//! cost what a sorted list and a shuffle cost, which is no more than their plain bits.

use crate::Error;
use crate::adaptive::{Numbers, Rising, half_octave, octave};
use crate::habits::{Habits, Pool, count_degrees};
use crate::lift::{Lift, choose};
use crate::range::{Coder, known};
use crate::shape::{Inboxes, Spans};

pub(crate) const MOST_AMOUNT: u64 = i64::MAX as u64;

/// An amount's *roundness* is the last of these that divides it. Each divides the next.
const UNITS: [u64; 7] = [1, 5, 10, 50, 100, 500, 1000];
const POPULARITIES: usize = 32;

/// The amounts that occur, by roundness and then by size, and which of them each send of the inboxes has.
#[derive(Default)]
pub(crate) struct Amounts {
    pub values: Vec<u64>,
    spans: Spans,
    pub picks: Vec<u32>,
}

impl Amounts {
    pub fn of(amounts: impl Iterator<Item = u64> + Clone) -> Self {
        let mut sorted: Vec<u64> = amounts.clone().collect();
        sorted.sort_unstable();
        sorted.dedup();
        sorted.shrink_to_fit();
        assert!(sorted.iter().all(|amount| (1..=MOST_AMOUNT).contains(amount)), "an amount out of range");
        let (spans, values) = Spans::gather(UNITS.len(), sorted.iter().map(|&value| (roundness(value) as u32, value)));
        let pick = |amount: u64| {
            let span = spans.of(roundness(amount));
            (span.start + values[span].partition_point(|&value| value < amount)) as u32
        };
        Self { picks: amounts.map(pick).collect(), values, spans }
    }
}

pub(crate) fn code<C: Coder>(coder: &mut C, inboxes: &Inboxes, given: &Amounts) -> Result<Amounts, Error> {
    let owners = || (0..inboxes.spans.len()).map(|payee| inboxes.spans.of(payee));
    let degrees = known(coder, || count_degrees(given.values.len(), owners().map(|incoming| &given.picks[incoming])));
    let (mut read, degrees) = code_values(coder, inboxes.incoming.len(), given, &degrees)?;
    read.picks.reserve_exact(if C::READS { inboxes.incoming.len() } else { 0 });

    let mut pool = Pool::new(UNITS.len(), &degrees, |item| roundness(read.values[item]));
    let mut habits = Habits::new(coder, degrees.len(), UNITS.len() * POPULARITIES);
    let mut lifts = [[Lift::default(); UNITS.len()]; 16];
    for incoming in owners() {
        let mut last_segment = None;
        for arrival in incoming {
            let (item, segment) = (known(coder, || given.picks[arrival]), Some(inboxes.incoming[arrival].segment));
            let lifts = &mut lifts[octave(habits.picks()).min(15)];
            let item = habits.code(coder, item, segment == last_segment, |coder| {
                let masses = std::array::from_fn(|group| pool.mass(group));
                let group = choose(coder, lifts, masses, known(coder, || pool.group_of(item)))?;
                let item = pool.take(coder, group, item)?;
                Ok((item, group * POPULARITIES + half_octave(degrees[item as usize] as usize).min(POPULARITIES) - 1))
            })?;
            read.picks.extend(C::READS.then_some(item));
            last_segment = segment;
        }
        habits.next_owner();
        pool.put_back();
        coder.check()?;
    }
    Ok(read)
}

/// Codes the amounts that occur and their degrees, which add up to `left` at most.
fn code_values(
    coder: &mut impl Coder,
    mut left: usize,
    given: &Amounts,
    given_degrees: &[u32],
) -> Result<(Amounts, Vec<u32>), Error> {
    let (mut read, mut degrees) = (Amounts::default(), Vec::new());
    let (mut sizes, mut ranks, mut counts) = <(Numbers, Rising, Numbers)>::default();
    for (group, unit) in UNITS.into_iter().enumerate() {
        read.spans.push(sizes.code(coder, 0, known(coder, || given.spans.of(group).len()), left)?);
        // Every so many multiples of the unit are rounder still, and the ranks leave those out.
        let skip = UNITS.get(group + 1).map_or(u64::MAX, |next| next / unit);
        let rank_of = |amount: u64| amount / unit - amount / unit / skip - 1;
        // Eight times the usual degree.
        let mut usual = 8;
        ranks.restart();
        for item in read.spans.of(group) {
            let rank = ranks.code(coder, known(coder, || rank_of(given.values[item])), rank_of(MOST_AMOUNT))?;
            read.values.push((rank + rank / (skip - 1) + 1) * unit);
            let most = left.checked_sub(1).ok_or(Error::Corrupt)?;
            let count = 1 + counts.code(
                coder,
                half_octave(usual / 4),
                known(coder, || given_degrees[item] as usize - 1),
                most,
            )?;
            degrees.push(count as u32);
            (usual, left) = (usual - usual / 4 + 2 * count.min(1 << 24), left - count);
        }
    }
    Ok((read, degrees))
}

#[inline]
fn roundness(amount: u64) -> usize {
    UNITS[1..].iter().filter(|&&unit| amount.is_multiple_of(unit)).count()
}

//! When each send was signed.
//!
//! First comes how many sends each minute has. Then each segment takes its share of those, earliest first. A segment
//! with few sends left waits long for the next, so its count prices every gap; lifts then learn bursts and rests.
//! The sends that are dated by the day have a calendar of their own.

use crate::Error;
use crate::adaptive::{Bit, Numbers, Rising, half_octave, octave};
use crate::fenwick::Fenwick;
use crate::lift::Guess;
use crate::queue::Queue;
use crate::range::{CERTAIN, Coder, known};
use crate::shape::{Sends, Shape, Spans};

/// After this many bands, they widen however likely they are, which bounds the work for one send.
const NARROW_BANDS: usize = 16;

/// A reader gets the minute of each send, and whether it is dated by the day.
pub(crate) fn code<C: Coder>(coder: &mut C, shape: &Shape, given: &Sends) -> Result<(Vec<u32>, Vec<bool>), Error> {
    if !shape.has_days {
        return Ok((code_minutes(coder, &shape.sends, &given.minutes)?, vec![false; shape.sends.total()]));
    }
    let is_by_day = code_kinds(coder, &shape.sends, &given.is_by_day)?;
    let mut read = vec![0; if C::READS { shape.sends.total() } else { 0 }];
    for kind in [false, true] {
        let of_kind = |send: &usize| is_by_day[*send] == kind;
        let mut spans = Spans::default();
        for segment in 0..shape.sends.len() {
            spans.push(shape.sends.of(segment).filter(of_kind).count());
        }
        let minutes = Vec::from_iter((0..given.minutes.len()).filter(of_kind).map(|send| given.minutes[send]));
        for (send, minute) in (0..read.len()).filter(of_kind).zip(code_minutes(coder, &spans, &minutes)?) {
            read[send] = minute;
        }
    }
    Ok((read, is_by_day))
}

/// Codes which sends are dated by the day, each in the context of the three before it in its segment.
fn code_kinds(coder: &mut impl Coder, segments: &Spans, given: &[bool]) -> Result<Vec<bool>, Error> {
    let (mut kinds, mut models) = (Vec::with_capacity(segments.total()), [Bit::default(); 16]);
    for segment in 0..segments.len() {
        // A one, and then a bit for each of those sends.
        let mut history = 1;
        for send in segments.of(segment) {
            let is_by_day = models[history].code(coder, known(coder, || given[send]));
            history = history << 1 | usize::from(is_by_day);
            if history >= 16 {
                history = 8 | history & 7;
            }
            kinds.push(is_by_day);
        }
    }
    coder.check().map(|()| kinds)
}

fn code_minutes<C: Coder>(coder: &mut C, segments: &Spans, given: &[u32]) -> Result<Vec<u32>, Error> {
    let (minutes, free) = code_calendar(coder, segments.total(), given)?;
    let mut urn = Urn { free, stops: Default::default() };
    let (mut queue, mut in_order) = (Queue::default(), [Bit::default(); 33]);
    let (mut read, mut sorted, mut places) =
        (Vec::with_capacity(if C::READS { segments.total() } else { 0 }), vec![], vec![]);
    for sends in (0..segments.len()).map(|segment| segments.of(segment)) {
        let given = known(coder, || &given[sends.clone()]);
        sorted.clear();
        sorted.extend(given.iter().map(|minute| minutes.partition_point(|other| other < minute) as u32));
        sorted.sort_unstable();
        sorted.resize(sends.len(), 0);
        urn.draw(coder, &mut sorted)?;
        sorted.iter_mut().for_each(|index| *index = minutes[*index as usize]);

        if sorted.first() == sorted.last() || in_order[octave(sends.len())].code(coder, given.is_sorted()) {
            read.extend(sorted.iter().filter(|_| C::READS));
            continue;
        }
        queue.refill(sorted.iter().map(|&minute| (minute, 0)));
        // Equal minutes are taken in order, so count how many of each are gone.
        places.clear();
        places.resize(sends.len(), 0);
        for minute in (0..sends.len()).map(|send| given.get(send).copied().unwrap_or(0)) {
            let place = known(coder, || {
                let first = sorted.partition_point(|&other| other < minute);
                places[first] += 1;
                first + places[first] - 1
            });
            let place = queue.take(coder, place)?;
            read.extend(C::READS.then_some(sorted[place]));
        }
    }
    coder.check().map(|()| read)
}

/// The minutes in which anything was sent, and how many sends each has.
fn code_calendar(coder: &mut impl Coder, sends: usize, given: &[u32]) -> Result<(Vec<u32>, Fenwick), Error> {
    let mut sorted = given.to_vec();
    sorted.sort_unstable();
    let mut runs = sorted.chunk_by(|a, b| a == b);
    let (mut minutes, mut free, mut rising, mut counts) = <(Vec<u32>, Fenwick, Rising, Numbers)>::default();
    // Sixteen times the usual count.
    let mut usual = 16;
    while free.total() < sends as u64 {
        let (minute, count) = runs.next().map_or((0, 1), |run| (run[0], run.len()));
        minutes.push(rising.code(coder, minute.into(), u32::MAX.into())? as u32);
        let count = 1 + counts.code(coder, half_octave(usual / 8), count - 1, sends - free.total() as usize - 1)?;
        usual = usual - usual / 4 + count.min(1 << 24) * 4;
        free.push(count as u64);
    }
    Ok((minutes, free))
}

struct Urn {
    /// For each minute, the sends that no segment has taken yet.
    free: Fenwick,
    /// By the distance so far, and the probability of the band.
    stops: [[Guess; 4]; 16],
}

impl Urn {
    /// Codes a segment's minutes, as rising indexes into the calendar.
    fn draw(&mut self, coder: &mut impl Coder, segment: &mut [u32]) -> Result<(), Error> {
        let mut last = 0;
        for sent in 0..segment.len() {
            let left = (segment.len() - sent) as u64;
            let index = self.code_next(coder, last, left, segment[sent] as usize)?;
            self.free.set(index, self.free.weight(index) - 1);
            (segment[sent], last) = (index as u32, index);
        }
        coder.check()
    }

    /// Asks of one band of minutes after another whether the next send is in it.
    fn code_next(&mut self, coder: &mut impl Coder, last: usize, left: u64, index: usize) -> Result<usize, Error> {
        let (mut start, mut before) = (last, self.free.before(last));
        for band in 0.. {
            let later = self.free.total() - before;
            if later < left {
                break;
            }
            // Within a band, early and late minutes get the same probability, so a likely band must be narrow.
            let mut end = self.free.len().min(start + 1 + (start - last) * if band < NARROW_BANDS { 7 } else { 1 });
            let mut after = self.free.before(end);
            let most = later / (2 * left - 1);
            if band < NARROW_BANDS && after - before > most && end > start + 1 {
                end = self.free.find(before + most).0.max(start + 1);
                after = self.free.before(end);
            }
            let inside = after - before;
            let stop = inside > 0
                && (later - inside < left || {
                    let chance = u64::from(CERTAIN) - chance_of_none(inside, left, later);
                    let odds = (octave(chance as usize).saturating_sub(9) / 2).min(3);
                    self.stops[octave(start - last).min(15)][odds].code(coder, chance, CERTAIN.into(), index < end)
                });
            if stop {
                return if end == start + 1 { Ok(start) } else { self.free.draw_within(coder, before..after, index) };
            }
            (start, before) = (end, after);
        }
        Err(Error::Corrupt)
    }
}

/// About the chance that `draws` from `all`, without replacement, miss `marked` of them. Exact if either is one.
fn chance_of_none(marked: u64, draws: u64, all: u64) -> u64 {
    let (mut power, share) = (marked.min(draws), marked.max(draws));
    let all = all - (power - 1) / 2;
    let (mut base, mut chance) = (((all - share) << 31) / all, 1 << 31);
    while power > 0 {
        chance = if power & 1 == 1 { (chance * base) >> 31 } else { chance };
        (base, power) = ((base * base) >> 31, power >> 1);
    }
    chance >> 15
}

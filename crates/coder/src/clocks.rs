//! Finds the segments whose clocks are fast or slow, and by how much. Only a writer does this.
//!
//! A receive is cheap only if it comes in the order of its send's minute. A wrong clock shows in the segments of its
//! payees, where its sends sit among others that say otherwise. Each segment in turn is set to agree with those
//! neighbours.

use crate::adaptive::octave;
use crate::shape::{Sends, Shape, Spans};
use crate::{Bodies, Entry, end_of_day};

/// How many neighbours on each side judge an entry, and how far to look for them.
const JUDGES: usize = 3;
const REACH: usize = 8;
const MOST_ROUNDS: usize = 8;
/// The segment of an entry that has no minute, and of the mark between two segments.
const UNTIMED: u32 = u32::MAX - 1;
const BETWEEN: u32 = u32::MAX;

/// A send or its receive: whose clock timed it, and its minute with that clock set.
#[derive(Clone, Copy)]
struct Event {
    segment: u32,
    minute: u32,
}

/// How far a clock would have to be put back for one event to fall between its neighbours.
struct Verdict {
    least: i64,
    most: i64,
    /// The usual time between events there.
    spacing: i64,
}

/// How fast each segment's clock is, or nothing if it does not pay to say.
pub(crate) fn find(bodies: &Bodies, shape: &Shape, sends: &Sends) -> Vec<i32> {
    if !is_disordered(bodies, shape) {
        return Vec::new();
    }
    let mut events = events(bodies, shape, sends);
    let timed =
        (0u32..).zip(&events).filter(|(_, event)| event.segment < UNTIMED).map(|(at, event)| (event.segment, at));
    let (spans, places) = Spans::gather(bodies.segments.len(), timed);
    let (mut skews, mut verdicts) = (vec![0i32; bodies.segments.len()], Vec::new());
    let mut round = |choose: &dyn Fn(&mut [Verdict], i32) -> i32| {
        let mut saved = 0;
        for (segment, skew) in skews.iter_mut().enumerate() {
            let places = &places[spans.of(segment)];
            verdicts.clear();
            verdicts.extend(places.iter().filter_map(|&place| judge(&events, place as usize)));
            let change = choose(&mut verdicts, *skew);
            if change != 0 {
                saved += bits(&verdicts, 0) - bits(&verdicts, change);
                *skew = skew.wrapping_add(change);
                for &place in places {
                    let minute = &mut events[place as usize].minute;
                    *minute = minute.wrapping_sub(change as u32);
                }
            }
        }
        saved
    };
    for _ in 0..MOST_ROUNDS {
        if round(&|verdicts, _| best_change(verdicts)) < (bodies.entries.len() / 32) as i64 {
            break;
        }
    }
    // While all clocks are in doubt no single skew earns its price, so the price is asked only now.
    round(&|verdicts, skew| {
        let price = 4 + octave(skew.unsigned_abs() as usize) as i64;
        if bits(verdicts, skew.wrapping_neg()) - bits(verdicts, 0) > price { 0 } else { skew.wrapping_neg() }
    });
    if skews.iter().all(|&skew| skew == 0) { Vec::new() } else { skews }
}

/// Whether, in a sample, minutes run backwards often enough to look for the cause.
fn is_disordered(bodies: &Bodies, shape: &Shape) -> bool {
    let minute = |index: u32| match bodies.entries[source(bodies, index) as usize] {
        Entry::Send { minute, .. } if !shape.has_days || minute != end_of_day(minute) => Some(minute),
        _ => None,
    };
    let (mut start, mut backwards) = (0u32, 0);
    for segment in &bodies.segments {
        let sample = (start.next_multiple_of(16)..start + segment.len - 1).step_by(16);
        backwards += sample.filter(|&index| minute(index).zip(minute(index + 1)).is_some_and(|(a, b)| a > b)).count();
        start += segment.len;
    }
    backwards * 16 > bodies.entries.len() / 200
}

/// What a receive claims, or any other entry itself.
fn source(bodies: &Bodies, index: u32) -> u32 {
    if let Entry::Receive { source } = bodies.entries[index as usize] { source } else { index }
}

fn events(bodies: &Bodies, shape: &Shape, sends: &Sends) -> Vec<Event> {
    let mut segment_of = vec![UNTIMED; bodies.entries.len()];
    for segment in 0..bodies.segments.len() {
        for send in shape.sends.of(segment).filter(|&send| !sends.is_by_day[send]) {
            segment_of[sends.entries[send] as usize] = segment as u32;
        }
    }
    let between = Event { segment: BETWEEN, minute: 0 };
    let mut events = Vec::with_capacity(bodies.entries.len() + bodies.segments.len());
    let mut entries = (0..).map(|index| source(bodies, index) as usize);
    for segment in &bodies.segments {
        events.extend(entries.by_ref().take(segment.len as usize).map(|entry| match bodies.entries[entry] {
            Entry::Send { minute, .. } => Event { segment: segment_of[entry], minute },
            _ => Event { segment: UNTIMED, minute: 0 },
        }));
        events.push(between);
    }
    events
}

/// Compares an event with as many before it as after it, all timed by other clocks.
fn judge(events: &[Event], place: usize) -> Option<Verdict> {
    let event = events[place];
    let (earlier, before) = leads(event, events[..place].iter().rev());
    let (later, after) = leads(event, events[place + 1..].iter());
    let count = before.min(after);
    let last = count.checked_sub(1)?;
    let mut leads = [0; 2 * JUDGES];
    leads[..count].copy_from_slice(&earlier[..count]);
    leads[count..2 * count].copy_from_slice(&later[..count]);
    leads[..2 * count].sort_unstable();
    // With judges to spare, the two extremes are left out: their own clocks may be wrong.
    let (low, high) = if count == JUDGES { (1, 2 * count - 2) } else { (0, 2 * count - 1) };
    Some(Verdict {
        least: leads[last],
        most: leads[count],
        spacing: 1 + (leads[high] - leads[low]) / (high - low) as i64,
    })
}

/// How far `event` is ahead of the first few others in its segment, and how many those are.
fn leads<'a>(event: Event, others: impl Iterator<Item = &'a Event>) -> ([i64; JUDGES], usize) {
    let near = others.take(REACH).take_while(|other| other.segment != BETWEEN);
    let (mut leads, mut count) = ([0; JUDGES], 0);
    for other in near.filter(|other| other.segment != UNTIMED && other.segment != event.segment).take(JUDGES) {
        leads[count] = (event.minute.wrapping_sub(other.minute) as i32).into();
        count += 1;
    }
    (leads, count)
}

/// The median of the verdicts, in which one from a busy segment weighs more. Zero unless that is better.
fn best_change(verdicts: &mut [Verdict]) -> i32 {
    let weight = |verdict: &Verdict| (1 << 20) / verdict.spacing + 1;
    verdicts.sort_unstable_by_key(|verdict| verdict.least + verdict.most);
    let mut half = verdicts.iter().map(weight).sum::<i64>() / 2;
    let median = verdicts.iter().find(|verdict| {
        half -= weight(verdict);
        half < 0
    });
    let change = median.map_or(0, |verdict| verdict.least.midpoint(verdict.most) as i32);
    if bits(verdicts, change) < bits(verdicts, 0) { change } else { 0 }
}

/// About what the events cost for being out of turn, were the clock put back by `change`.
fn bits(verdicts: &[Verdict], change: i32) -> i64 {
    let bits = |verdict: &Verdict| {
        let miss = (verdict.least - i64::from(change)).max(i64::from(change) - verdict.most);
        if miss > 0 { 2 + octave((miss / verdict.spacing).min(1 << 12) as usize) as i64 } else { 0 }
    };
    verdicts.iter().map(bits).sum()
}

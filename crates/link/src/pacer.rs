//! The sender's half of pacing: a model of the link's queue, corrected by the peer's reports.
//!
//! The model is a queue that drains at `rate`. We send whenever it is shorter than about one datagram, so the link
//! never idles and an urgent message never waits long. A report says when one datagram really left the queue, and we
//! replay all later ones from there. While the queue is busy, the spacing of arrivals is the rate. If datagrams that
//! should have queued did not, the rate is too low, and is raised ever faster. Loss alone changes nothing.
//!
//! Times are seconds since the link came up, sizes are bytes on the wire, and rates are bytes a second.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::report::{self, Report};
use crate::{DATAGRAM, delayed_ack};

const FULL: f64 = 1500.0;
const SLOWEST: f64 = 500.0;
const FASTEST: f64 = 2e9;
/// A handshake's round trip has a full datagram each way. If it takes this long, the link may be slower than [`SLOWEST`],
const SLOW_HANDSHAKE: f64 = 3.0;
/// down to this, unless it turns out to be quick.
const SLOWEST_RADIO: f64 = 200.0;
/// A full datagram takes at most so long on the links that every fixed time here is meant for.
const USUAL_DATAGRAM: f64 = 1.0;

/// The first guess at the rate, in full datagrams a round trip.
const FIRST_FLIGHT: f64 = 6.0;
/// The most that we aim to keep in the queue: what an urgent message can bear, and what a socket's buffer can hold.
const LONGEST_QUEUE: f64 = 0.2;
const LARGEST_QUEUE: f64 = 96_000.0;
/// Whatever the peer claims, we are never silent for longer.
const LONGEST_PAUSE: f64 = 1.5;
/// The longest gap between datagrams to a peer that has gone quiet. If it is dead, they are all wasted.
const LONGEST_TRICKLE: f64 = 1.0;
/// More loss than this is not the radio's doing: it is a queue too short to show as delay.
const RADIO_LOSS: f64 = 0.4;
/// How often the queue is let run dry, to see the delay without it. Clocks drift and routes change.
const FLOOR_PERIOD: f64 = 10.0;
/// How late a timer usually is.
const TIMER: f64 = 0.002;
const MOST_UNREPORTED: usize = 1 << 14;

/// A datagram that no report has covered yet.
#[derive(Clone, Copy)]
struct Sent {
    tag: u32,
    at: f64,
    size: f64,
    /// The model's rate at the time, and how long it expected the datagram to queue.
    rate: f64,
    wait: f64,
}

/// What happened between two reports.
struct Span {
    last: Sent,
    sent: f64,
    received: f64,
    /// The time between the two arrivals.
    took: f64,
    /// How much of that the link had nothing to carry.
    idle: f64,
    /// How long the last datagram queued.
    waited: f64,
}

pub(crate) struct Pacer {
    epoch: Instant,
    rate: f64,
    slowest: f64,
    /// How many seconds of measurement stand behind `rate`.
    evidence: f64,
    round_trip: f64,
    loss: f64,
    /// When the model's queue will be empty.
    empty_at: f64,
    floor: Floor,
    /// When we last sent to an empty queue, and when we last sent such a datagram that was then reported.
    emptied_at: f64,
    drained_at: f64,
    /// Since when datagrams have found no queue where we expected one.
    slack_since: Option<f64>,
    unreported: VecDeque<Sent>,
    unreported_bytes: f64,
    /// The last report, and its arrival time with the wrapping undone.
    previous: Option<(Report, f64)>,
    reported_at: f64,
}

impl Pacer {
    pub(crate) fn new(now: Instant, round_trip: Duration) -> Self {
        let round_trip = round_trip.as_secs_f64().max(1e-4);
        let (first_bytes, slowest) = if round_trip < SLOW_HANDSHAKE {
            (FIRST_FLIGHT * FULL, SLOWEST)
        } else {
            (2.0 * DATAGRAM as f64, SLOWEST_RADIO)
        };
        Self {
            epoch: now,
            rate: (first_bytes / round_trip).max(slowest),
            slowest,
            evidence: 0.0,
            round_trip,
            loss: 0.0,
            empty_at: 0.0,
            floor: Floor::default(),
            emptied_at: 0.0,
            drained_at: 0.0,
            slack_since: Some(f64::NEG_INFINITY),
            unreported: VecDeque::new(),
            unreported_bytes: 0.0,
            previous: None,
            reported_at: 0.0,
        }
    }

    pub(crate) fn rate(&self) -> u64 {
        self.rate as u64
    }

    /// How much longer a full datagram takes than on any usual link. It is zero unless the handshake was slow too.
    pub(crate) fn slowness(&self) -> Duration {
        let seconds = if self.slowest < SLOWEST { DATAGRAM as f64 / self.rate - USUAL_DATAGRAM } else { 0.0 };
        Duration::from_secs_f64(seconds.max(0.0))
    }

    /// The most bytes that can be on their way while all is well.
    pub(crate) fn flight(&self) -> u64 {
        // A report waits for more datagrams and for its turn in the other queue, and a few in a row may be lost.
        let not_due = self.rate.clamp(4.0 * FULL, 48.0 * FULL);
        let ack_delay = if self.round_trip >= delayed_ack::SATELLITE.as_secs_f64() {
            delayed_ack::PERIOD.as_secs_f64()
        } else {
            0.0
        };
        (self.rate * (2.5 * self.round_trip + ack_delay + self.target()) + not_due) as u64
    }

    /// When the next datagram may go.
    pub(crate) fn ready_at(&self) -> Instant {
        let mut at = self.empty_at - self.allowed_wait();
        if let Some(last) = self.unreported.back().filter(|_| self.unreported_bytes > self.flight() as f64) {
            // The peer has gone quiet. A trickle is enough to learn when it is back.
            at = at.max(last.at + ((last.at - self.reported_at) / 2.0).clamp(0.002, LONGEST_TRICKLE));
        }
        self.epoch + Duration::from_secs_f64(at.max(0.0))
    }

    pub(crate) fn sent(&mut self, now: Instant, datagram: &[u8]) {
        let (at, size) = (self.seconds(now), report::wire_size(datagram) as f64);
        if self.empty_at <= at {
            self.emptied_at = at;
        }
        if self.unreported.len() == MOST_UNREPORTED {
            self.unreported_bytes -= self.unreported.pop_front().map_or(0.0, |oldest| oldest.size);
        }
        let wait = self.empty_at - at;
        self.unreported.push_back(Sent { tag: report::tag(datagram), at, size, rate: self.rate, wait });
        self.unreported_bytes += size;
        self.empty_at = self.empty_at.max(at) + size / self.rate;
    }

    pub(crate) fn reported(&mut self, now: Instant, report: Report, round_trip: Duration) {
        let Some(index) = self.unreported.iter().position(|sent| sent.tag == report.tag) else { return };
        let (now, last) = (self.seconds(now), self.unreported[index]);
        let (before, arrived_before) = self.previous.unwrap_or((report, 0.0));
        let took = f64::from(report.micros.wrapping_sub(before.micros)) / 1e6;
        let arrived = arrived_before + took;
        self.round_trip = round_trip.as_secs_f64().max(1e-4);
        self.reported_at = now;
        if last.wait <= TIMER {
            self.drained_at = last.at;
        }
        self.floor.observe(now, arrived - last.at, last.size, self.rate);

        let floor = self.floor.at(self.rate);
        let sent: f64 = self.unreported.range(..=index).map(|sent| sent.size).sum();
        if took > 0.0 {
            let start = arrived_before - floor;
            let idle = self.replay(start, ..=index) - start - sent / self.rate;
            let received = f64::from(report.bytes.wrapping_sub(before.bytes)).min(sent);
            let waited = arrived - floor - last.at - last.size / self.rate;
            self.learn(&Span { last, sent, received, took, idle, waited });
        }

        self.unreported.drain(..=index);
        self.unreported_bytes -= sent;
        self.previous = Some((report, arrived));
        let longest_pause = LONGEST_PAUSE + self.slowness().as_secs_f64();
        self.empty_at = self.replay(arrived - self.floor.at(self.rate), ..).min(now + longest_pause);
    }

    fn learn(&mut self, span: &Span) {
        let weight = (span.sent / (100.0 * FULL)).min(0.25);
        self.loss += weight * (1.0 - span.received / span.sent - self.loss);
        let target = self.target();
        let overflowing = self.loss > RADIO_LOSS || span.waited > 2.0 * target + LONGEST_QUEUE;
        // A datagram also finds no queue when most of those before it were dropped.
        let slack = span.last.wait >= target / 2.0 && span.waited < target / 4.0 && span.received > span.sent / 2.0;

        if slack && !overflowing {
            let slack_for = span.last.at - *self.slack_since.get_or_insert(span.last.at);
            let gain = 1.0 + (slack_for / (2.0 * self.round_trip)).min(1.0);
            self.rate = self.rate.max(span.last.rate * gain);
            self.evidence /= 2.0;
        } else if span.idle <= span.took / 8.0 {
            // What the radio lost took its turn on the link. What a full queue dropped did not. We cannot tell which
            // it was, so a span with losses only bounds the rate, and we lean a little towards the lower bound.
            let busy = span.took - span.idle;
            let expected = if overflowing || self.evidence == 0.0 { 0.0 } else { 0.97 * self.rate * busy };
            let carried = expected.clamp(span.received, span.sent);
            let memory = (2.0 * self.round_trip).clamp(0.05, 1.0);
            // A receiver that stalls looks like a slow link, so one report can at most halve a measured rate.
            let least: f64 = if self.evidence == 0.0 { 0.0 } else { self.rate / 2.0 };
            let rate = least.max((self.rate * self.evidence + carried) / (self.evidence + busy));
            // If a short queue did the dropping, a lower rate loses that much less. So each cut needs losses of its
            // own. Otherwise one bad spell on the radio would go on cutting the rate, and the estimate be ever slower
            // to fall.
            if self.loss > RADIO_LOSS && rate < self.rate {
                self.loss = (1.0 - (1.0 - self.loss) * self.rate / rate).max(0.0);
            }
            self.rate = rate;
            self.evidence = (self.evidence + busy).min(memory);
            self.slack_since = None;
        }
        self.rate = self.rate.clamp(self.slowest, FASTEST);
        if self.rate >= 2.0 * DATAGRAM as f64 / USUAL_DATAGRAM {
            self.slowest = SLOWEST;
        }
    }

    /// When the queue is empty again, if it is done with all earlier datagrams at `start`.
    fn replay(&self, start: f64, which: impl std::ops::RangeBounds<usize>) -> f64 {
        self.unreported.range(which).fold(start, |empty_at, sent| empty_at.max(sent.at) + sent.size / self.rate)
    }

    /// How long a datagram should wait in the queue: enough to cover a late timer or a small error in the rate.
    fn target(&self) -> f64 {
        let slow = (FULL / self.rate + 0.01).min(LARGEST_QUEUE / self.rate);
        slow.max(self.round_trip / 16.0).min(LONGEST_QUEUE)
    }

    /// The target, except while draining. That takes one short gap, and then no queue until a report shows the result.
    fn allowed_wait(&self) -> f64 {
        let due = self.drained_at + FLOOR_PERIOD;
        if self.empty_at < due {
            self.target()
        } else if self.emptied_at < due {
            -self.target() / 4.0
        } else {
            TIMER.min(self.target() / 4.0)
        }
    }

    fn seconds(&self, now: Instant) -> f64 {
        (now - self.epoch).as_secs_f64()
    }
}

/// The least one-way delay of late. It includes the unknown offset between the two clocks, which cancels out.
#[derive(Default)]
struct Floor {
    /// The delay and size of the quickest datagram in this period and in the one before.
    quickest: [Option<(f64, f64)>; 2],
    period_began: f64,
}

impl Floor {
    fn observe(&mut self, now: f64, delay: f64, size: f64, rate: f64) {
        let age = now - self.period_began;
        if age > 1.5 * FLOOR_PERIOD {
            self.quickest = [None, self.quickest[0].filter(|_| age < 3.0 * FLOOR_PERIOD)];
            self.period_began = now;
        }
        if self.quickest[0].is_none_or(|(least, its_size)| delay - size / rate < least - its_size / rate) {
            self.quickest[0] = Some((delay, size));
        }
    }

    /// The delay of a datagram of no size. It depends on the rate, so it is worked out afresh.
    fn at(&self, rate: f64) -> f64 {
        self.quickest.iter().flatten().map(|(delay, size)| delay - size / rate).fold(f64::INFINITY, f64::min)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_lie_about_arrivals_breaks_the_sums_or_silences_the_link() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300 {
            let (mut now, mut report) = (Instant::now(), Report::default());
            let mut pacer = Pacer::new(now, Duration::from_micros(random.random_range(0..3) * 500_000));
            for tag in 0..300u32 {
                let mut wild = || random.random::<u32>().unbounded_shr(random.random_range(0..40));
                now = now.max(pacer.ready_at()) + Duration::from_micros(u64::from(wild()) >> 10);
                pacer.sent(now, &[&vec![0; wild() as usize % 1400][..], &tag.to_le_bytes()].concat());
                let (micros, bytes) = (report.micros.wrapping_add(wild()), report.bytes.wrapping_add(wild()));
                report = Report { tag: tag.wrapping_sub(wild() % 4), micros, bytes };
                pacer.reported(now, report, Duration::from_micros(u64::from(wild()) >> 10));
                assert!((SLOWEST..=FASTEST).contains(&pacer.rate) && pacer.ready_at() < now + Duration::from_secs(5));
            }
        }
    }
}

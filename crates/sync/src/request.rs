//! The one way to ask a peer for something, and to give up on it.
//!
//! Links are reliable, so a request is never repeated to make good a loss. It times out because the peer is slow, is
//! out of room or budget, or lies. The caller then asks somebody else.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Clock, Timer};

/// After time-outs in a row, a peer gets up to this many times the timer, so that a very slow link carries something.
const MOST_PATIENCE: u32 = 4;

/// The open requests of one kind to one peer, by what each asks for.
#[derive(Debug)]
pub struct Requests<K> {
    timer: Timer,
    /// How many times the timer the peer gets.
    patience: u32,
    open: BTreeMap<K, Request>,
}

#[derive(Debug)]
struct Request {
    asked_at: Duration,
    /// Answers queue behind each other on the link, so the timer restarts when an earlier request is answered.
    /// Answers to later ones do not count, or a peer could withhold one thing for ever.
    waiting_since: Duration,
}

impl<K: Ord + Clone> Requests<K> {
    /// No requests yet. Each will time out by this timer.
    pub fn new(timer: Timer) -> Self {
        Self { timer, patience: 1, open: BTreeMap::new() }
    }

    /// Notes a request. Returns false if it is open already, and need not be sent.
    pub fn ask(&mut self, clock: &Clock, key: K) -> bool {
        let is_new = !self.open.contains_key(&key);
        let request = self.open.entry(key).or_insert(Request { asked_at: clock.now(), waiting_since: clock.now() });
        clock.wake_by(request.waiting_since + self.timer.period() * self.patience);
        is_new
    }

    /// Closes a request, and returns how long it took. Returns `None` if it was not open.
    pub fn answered(&mut self, clock: &Clock, key: &K) -> Option<Duration> {
        let Request { asked_at, waiting_since } = self.open.remove(key)?;
        if clock.now() - waiting_since < self.timer.period() {
            self.patience = 1;
        }
        let later = self.open.values_mut().filter(|other| other.asked_at >= asked_at);
        later.for_each(|other| other.waiting_since = clock.now());
        Some(clock.now() - asked_at)
    }

    /// Gives up on the requests that have timed out, and returns them. Call it at every poll.
    pub fn expired(&mut self, clock: &Clock) -> Vec<K> {
        let patience = self.timer.period() * self.patience;
        let late = self.open.extract_if(.., |_, request| clock.reached(request.waiting_since + patience));
        let late: Vec<K> = late.map(|(key, _)| key).collect();
        if !late.is_empty() {
            self.patience = MOST_PATIENCE.min(2 * self.patience);
        }
        late
    }

    /// Gives up on them all, as when the link has ended.
    pub fn take_all(&mut self) -> Vec<K> {
        std::mem::take(&mut self.open).into_keys().collect()
    }

    /// Withdraws those that are no longer wanted.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(&K) -> bool) {
        self.open.retain(|key, _| is_wanted(key));
    }

    /// Whether this one is open.
    pub fn contains(&self, key: &K) -> bool {
        self.open.contains_key(key)
    }

    /// What is asked for, in ascending order.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> {
        self.open.keys()
    }

    /// The same, each with the time at which it was asked for.
    pub fn iter(&self) -> impl Iterator<Item = (&K, Duration)> {
        self.open.iter().map(|(key, request)| (key, request.asked_at))
    }

    /// How many are open.
    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_answer_to_an_earlier_request_buys_time_and_a_time_out_doubles_it() {
        let (timer, at) = (Timer::PieceRequest, |seconds| Clock::at(Duration::from_secs(seconds)));
        let mut requests = Requests::new(timer);
        assert!((0..3).all(|second| requests.ask(&at(second), second)) && !requests.ask(&at(3), 0));
        assert_eq!(requests.answered(&at(10), &1), Some(Duration::from_secs(9)));

        let clock = at(15);
        assert_eq!(requests.expired(&clock), [0]);
        assert_eq!(clock.wake_at(), Some(Duration::from_secs(25)));
        assert_eq!([39, 40].map(|second| requests.expired(&at(second))), [vec![], vec![2]]);
    }
}

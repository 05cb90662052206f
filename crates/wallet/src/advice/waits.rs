//! The waits that are no doubt about a payment. Each lasts at most a minute, and then the checks decide.
//!
//! While the ledger is in reach, or was in the last minute, "Hand it over" waits for a new payment to become final. No check
//! can see a rival that is on its way to another gateway, and a link that has just dropped often returns. When it does, the
//! minute begins again, once, so that no wait ends in the seconds before the gateway's answer. When a road returns after a
//! longer cut, the sales of the last minute wait too, unless a screen has already told her to hand over the goods.
//!
//! A restart breaks every link, and must not end a wait. So the wallet log says what was in reach, and a start counts that
//! as having been in reach just now. See `journal/waiting-for-finality.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Timer};
use serde::{Deserialize, Serialize};

use crate::LogEntry;

/// A phone that has slept for so long may be anywhere, so what was in reach before gets only a short time to come back.
const LONG_SLEEP: Duration = Duration::from_hours(1);
const AFTER_LONG_SLEEP: Duration = Duration::from_secs(20);

/// What a device knows now of the nodes that could judge a payment.
#[derive(Debug, Clone, Copy, Default)]
pub struct Reach {
    /// The best one to which a neighbour claims a route or a distance.
    pub claimed: Nearby,
    /// Whether the ledger's heartbeats have arrived within the last minute.
    pub hears_ledger: bool,
}

/// A node that could judge a payment. The best comes last.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Nearby {
    /// There is none.
    #[default]
    Nobody,
    /// A certified node that is cut off.
    Kiosk,
    /// The ledger.
    Ledger,
}

/// How one payment's wait for finality stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FinalityWait {
    /// Whether a neighbour claims a way to the ledger now.
    pub has_road: bool,
    /// The most that it still lasts, unless a cut road returns.
    pub left: Duration,
}

#[derive(Default)]
pub(crate) struct Waits {
    /// The best claim of the last minute, and since when it has not been made.
    claimed: (Nearby, Option<Duration>),
    polled_at: Duration,
    /// When it woke from a long sleep, if that was just now.
    woke_at: Option<Duration>,
    /// What was in reach in the minute before the last poll, and what the wallet log says of that.
    nearby: Nearby,
    logged: Nearby,
    /// The payments that wait for finality, and when each began to, oldest first.
    running: BTreeSet<BlockId>,
    by_age: VecDeque<(Duration, BlockId)>,
    /// The payments of the last minute that have had no such wait, since the device was cut off, oldest first.
    while_cut_off: VecDeque<(Duration, BlockId)>,
    /// Those whose wait has begun again.
    restarted: BTreeSet<BlockId>,
    /// When this run began, for its first minute.
    started_at: Option<Duration>,
    /// What had been in reach before that.
    before_start: Nearby,
    /// The payments that the start found unclaimed. Their checks may have been pending.
    interrupted: Option<BTreeSet<BlockId>>,
}

impl Waits {
    /// Takes in an entry of the wallet log.
    pub fn record(&mut self, nearby: Nearby) {
        self.logged = nearby;
    }

    /// The entry that the wallet log lacks, if any.
    pub fn unlogged(&self) -> Option<LogEntry> {
        if self.nearby == self.logged { None } else { Some(LogEntry::Nearby(self.nearby)) }
    }

    /// The wallet log has been read.
    pub fn start(&mut self, now: Duration) {
        self.polled_at = now;
        if self.logged != Nearby::Nobody {
            (self.claimed, self.started_at) = ((self.logged, Some(now)), Some(now));
            (self.nearby, self.before_start) = (self.logged, self.logged);
        }
    }

    /// Follows what is in reach, and ends the waits that have run out. The `unclaimed` payments have never been accepted, so
    /// they begin to wait if the ledger has just come in reach. So do the latest others that are not `is_served`.
    /// Returns the payments whose wait has begun again.
    pub fn poll(
        &mut self,
        clock: &Clock,
        reach: Reach,
        unclaimed: impl Iterator<Item = BlockId>,
        is_served: impl Fn(&BlockId) -> bool,
    ) -> Vec<BlockId> {
        let is_over = |since: Duration| is_minute_over(clock, since);
        let had_road = self.has_road();
        self.follow_sleep(clock);
        let (best, lost_at) = (self.claimed.0, self.claimed.1.unwrap_or(clock.now()));
        self.claimed =
            if reach.claimed >= best || is_over(lost_at) { (reach.claimed, None) } else { (best, Some(lost_at)) };

        let was_ledger_near = self.nearby == Nearby::Ledger;
        self.nearby = if reach.hears_ledger { Nearby::Ledger } else { self.claimed.0 };
        let mut restarted = Vec::new();
        while self.while_cut_off.pop_front_if(|(at, _)| clock.now() >= *at + Timer::LongestCheck.period()).is_some() {}
        if self.nearby != Nearby::Ledger {
            (self.running, self.by_age, self.restarted) = Default::default();
        } else if !was_ledger_near {
            let latest = std::mem::take(&mut self.while_cut_off).into_iter().map(|(_, send)| send);
            unclaimed.chain(latest.filter(|send| !is_served(send))).for_each(|send| self.begin(clock, send));
        } else if self.has_road() && !had_road {
            restarted = self.restart(clock);
        }
        while let Some(&(since, send)) = self.by_age.front()
            && is_over(since)
        {
            self.by_age.pop_front();
            self.running.remove(&send);
            self.restarted.remove(&send);
        }
        if self.started_at.is_some_and(is_over) {
            (self.started_at, self.before_start) = (None, Nearby::Nobody);
        }
        restarted
    }

    /// Each wait begins again only once, or a road that comes and goes would stop trade.
    fn restart(&mut self, clock: &Clock) -> Vec<BlockId> {
        let sends = Vec::from_iter(self.running.difference(&self.restarted).copied());
        self.by_age.retain(|(_, send)| self.restarted.contains(send));
        self.by_age.extend(sends.iter().map(|send| (clock.now(), *send)));
        self.restarted.extend(&sends);
        sends
    }

    fn follow_sleep(&mut self, clock: &Clock) {
        if clock.now() >= self.polled_at + LONG_SLEEP && self.claimed.0 != Nearby::Nobody {
            self.woke_at = Some(clock.now());
        }
        self.polled_at = clock.now();
        if self.woke_at.is_some_and(|at| clock.reached(at + AFTER_LONG_SLEEP)) {
            (self.woke_at, self.claimed) = Default::default();
        }
    }

    /// A new payment waits for finality, unless the device is simply cut off.
    pub fn begin(&mut self, clock: &Clock, send: BlockId) {
        if self.nearby != Nearby::Ledger {
            self.while_cut_off.push_back((clock.now(), send));
        } else if self.running.insert(send) {
            self.by_age.push_back((clock.now(), send));
            clock.wake_after(Timer::LongestCheck);
        }
    }

    /// Takes note of the unclaimed payments that the store has found. The first of those calls has what was on the disk.
    pub fn note_found(&mut self, sends: impl Iterator<Item = BlockId>) {
        self.interrupted.get_or_insert_with(|| sends.collect());
    }

    /// Whether a provisional payment waits for finality. After a restart any may have been waiting.
    pub fn expects_finality(&self, send: &BlockId) -> bool {
        self.running.contains(send) || self.before_start == Nearby::Ledger
    }

    /// The wait of a payment that [`Waits::expects_finality`], as of the last poll.
    pub fn wait_of(&self, send: &BlockId) -> FinalityWait {
        let began = self.by_age.iter().rfind(|(_, other)| other == send).map(|(since, _)| *since);
        let began = if self.before_start == Nearby::Ledger { began.max(self.started_at) } else { began };
        let ends_at = began.unwrap_or_default() + Timer::LongestCheck.period();
        FinalityWait { has_road: self.has_road(), left: ends_at.saturating_sub(self.polled_at) }
    }

    pub fn has_road(&self) -> bool {
        self.claimed == (Nearby::Ledger, None)
    }

    /// The payments that have begun to wait in the last minute.
    pub fn recent(&self) -> impl Iterator<Item = &BlockId> {
        self.running.iter()
    }

    /// Whether a restart may have cut this payment's check short, and the node has not had its time since.
    pub fn is_check_interrupted(&self, send: &BlockId) -> bool {
        self.has_just_started() && self.interrupted.as_ref().is_none_or(|sends| sends.contains(send))
    }

    pub fn has_just_started(&self) -> bool {
        self.started_at.is_some()
    }
}

/// The minute runs while the phone sleeps, but its links then get time to come back.
fn is_minute_over(clock: &Clock, since: Duration) -> bool {
    let has_had_links = clock.has_listened(Timer::Relink, since);
    clock.expired(Timer::LongestCheck, since) && has_had_links
}

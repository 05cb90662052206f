//! Whether a full node that has once caught up knows that it is behind again.
//!
//! What it lacks may have spent a payer's money, or enrolled a payee. So it denies no account, and while those blocks are on
//! their way it passes no new payment, for its owner or for a light wallet.
//!
//! A signed state root proves that checkpoints are missing, but a walker may have brought it, so alone it stops no trade.
//! That somebody can supply them is hearsay, which gets a bounded wait. Only catching up renews that. But a real backlog can take
//! hours, so the time in which a download goes at a useful rate is given back.

use std::time::Duration;

use kestrel_lattice::Ref;
use kestrel_light::Destination;
use kestrel_store::Disk;
use kestrel_sync::{Clock, Relinking, Timer};
use kestrel_wallet::full::Lag;

use super::Full;
use super::serving::BEHIND;
use crate::{Context, Device};

/// A download is given back at most so much time. A month of everybody's payments takes about eight hours of one radio link.
const MOST_GIVEN_BACK: Duration = Duration::from_hours(12);

/// What a node has seen of its lag in this run.
#[derive(Default)]
pub(super) struct LagWatch {
    pub lag: Lag,
    /// Its last checkpoint at the last review.
    counted: u64,
    /// The number of a state root whose checkpoint does not count yet, and since when it has held that.
    awaited: Option<(u64, Duration)>,
    /// The wait for a bundle that is arriving while a signed root is ahead.
    download: Wait,
    progress: DownloadProgress,
    /// The wait for a neighbour's claim to have that root's checkpoint, or for a bundle that no root speaks for.
    hearsay: Wait,
    /// A pause ends the links on which the backlog was coming, and that must not end the wait for it.
    relinking: Relinking,
}

/// A wait that may be interrupted, and whose parts add up.
#[derive(Default)]
struct Wait {
    spent: Duration,
    /// When there was last a reason for it, and whether there still was at the last review.
    needed_at: Duration,
    is_needed: bool,
}

/// How far the awaited download had got when it was last looked at, and the time that its progress has earned in all.
#[derive(Default)]
struct DownloadProgress {
    looked_at: Duration,
    bytes: u64,
    earned: Duration,
}

impl DownloadProgress {
    /// The time that the bytes since the last look would have taken at the least useful rate.
    fn earn(&mut self, now: Duration, bytes: u64, least_bytes_a_second: u32) -> Duration {
        let time = Duration::from_secs(bytes.saturating_sub(self.bytes)) / least_bytes_a_second;
        let time = time.min(MOST_GIVEN_BACK - self.earned);
        *self = Self { looked_at: now, bytes, earned: self.earned + time };
        time
    }
}

impl Wait {
    /// Says whether there is a reason to wait, and time left.
    fn poll(&mut self, clock: &Clock, is_needed: bool, limit: Timer) -> bool {
        let now = clock.now();
        if self.is_needed {
            self.spent += now - clock.listening_since(self.needed_at);
        }
        if self.is_needed || is_needed {
            self.needed_at = now;
        }
        self.is_needed = is_needed;
        is_needed && !clock.reached(now + limit.period().saturating_sub(self.spent))
    }
}

impl<D: Disk> Device<D> {
    /// Whether it is a full node that knows of blocks which it lacks, so that an account which it does not hold may exist.
    pub fn is_behind(&self) -> bool {
        self.full().is_some_and(|full| full.lag().is_behind)
    }

    /// Whether it is also waiting for those blocks.
    pub(crate) fn awaits_backlog(&self) -> bool {
        self.full().is_some_and(|full| full.lag().waits_from.is_some())
    }
}

impl<D: Disk> Full<D> {
    pub(super) fn lag(&self) -> Lag {
        self.lag_watch.lag
    }

    /// Call it before the owner may claim in a flush.
    pub(super) fn review_lag(&mut self, cx: &Context<D>) {
        // After an equivocation no checkpoint counts, and every payment is risky in any case.
        if self.ledger.is_some() || self.lattice.equivocation().is_some() {
            return self.lag_watch.lag.update(false, None);
        }
        let (clock, counted) = (&cx.clock, self.lattice.last_checkpoint().0);
        let signed = self.roots.newest().map_or(0, |root| root.number);
        let is_merging = self.is_merging(cx);
        let is_offered = cx.best_node_in_reach() == Some(Destination::Ledger)
            || cx.neighbours.keys().any(|peer| self.gossip.tip(*peer) > Some(counted));
        let watch = &mut self.lag_watch;
        watch.follow(clock, counted, signed);
        watch.relinking.poll(clock, watch.lag.waits_from.is_some());
        let is_offered = is_offered || watch.relinking.is_running(clock);

        // In a busy mesh some checkpoint is always on its way.
        let is_recent = |at: Duration| !clock.expired(Timer::UsualLag, at);
        let keeps_up = || self.counted.1.is_some_and(is_recent);
        let is_overdue = watch.awaited.is_some_and(|(_, since)| !keeps_up() || !is_recent(since))
            || is_merging && signed > counted + BEHIND;
        let has_backlog = is_merging && !keeps_up();

        let is_downloading = is_overdue && is_merging;
        let has_hearsay = !is_downloading && (is_overdue && is_offered || has_backlog);
        if is_downloading && clock.now() >= watch.progress.looked_at + Timer::UsualLag.period() {
            let bytes = self.sessions.progress(clock.now()).map_or(0, |progress| progress.held);
            let earned = watch.progress.earn(clock.now(), bytes, cx.config.least_backlog_rate);
            watch.download.spent = watch.download.spent.saturating_sub(earned);
        }
        let awaits_download = watch.download.poll(clock, is_downloading, Timer::ClaimedCheckpoints);
        let awaits_hearsay = watch.hearsay.poll(clock, has_hearsay, Timer::Hearsay);
        let mut waits_from = None;
        if awaits_download || awaits_hearsay {
            waits_from = watch.lag.waits_from.or(Some(Ref(self.lattice.len())));
        }
        watch.lag.update(is_overdue || has_backlog, waits_from);
    }
}

impl LagWatch {
    fn follow(&mut self, clock: &Clock, counted: u64, signed: u64) {
        // A new ledger key may have voided the awaited root.
        self.awaited.take_if(|(number, _)| counted >= signed.min(*number));
        if self.awaited.is_none() && self.counted != counted {
            (self.download, self.progress, self.hearsay) = Default::default();
        }
        // Two valleys that are both cut off may exchange many backlogs, and count no checkpoint.
        if !self.hearsay.is_needed && clock.now() >= self.hearsay.needed_at + Timer::ClaimedCheckpoints.period() {
            self.hearsay = Wait::default();
        }
        self.counted = counted;
        if signed > counted {
            self.awaited.get_or_insert((signed, clock.now()));
        }
    }
}

//! Whether a full node that has once caught up knows that it is behind again.
//!
//! What it lacks may have spent a payer's money, or enrolled a payee. So it denies no account, and while those blocks are on
//! their way it passes no new payment, for its owner or for a light wallet. Once it has reconciled with all who have them, it
//! knows which accounts they touch, and holds up only the payments that are in dispute.
//!
//! A signed state root proves that checkpoints are missing, but a walker may have brought it, so alone it stops no trade.
//! That somebody can supply them is hearsay, which gets a bounded wait. Only catching up renews that. But a real backlog can take
//! hours, so the time in which a download goes at a useful rate is given back. When a wait ends without the blocks, the payments
//! that it held up stay in doubt. So do later ones from the accounts that the backlog touches, until their heads come or the node
//! is level with the ledger.

use std::time::Duration;

use kestrel_lattice::{BlockId, Ref};
use kestrel_light::Destination;
use kestrel_store::Disk;
use kestrel_sync::{Clock, Peer, Relinking, Timer};
use kestrel_wallet::full::Lag;
use kestrel_wallet::provenance::{Horizon, Origin, Provenance, TRACE_BUDGET};

use super::Full;
use super::serving::{BEHIND, is_gateway};
use crate::{Context, Node};

/// A download is given back at most so much time. A month of everybody's payments takes about eight hours of one radio link.
const MOST_GIVEN_BACK: Duration = Duration::from_hours(12);

/// What a node has seen of its lag in this run.
#[derive(Default)]
pub(super) struct LagWatch {
    pub lag: Lag,
    /// Its last checkpoint at the last review.
    pub counted: u64,
    /// Whether a large bundle has come whole since the last review.
    pub has_bundle: bool,
    /// The number of a state root whose checkpoint does not count yet, and since when it has held that.
    awaited: Option<(u64, Duration)>,
    /// The wait for a bundle that is arriving while a signed root is ahead.
    download: Wait,
    progress: DownloadProgress,
    /// The wait for a neighbour's claim to have that root's checkpoint, or for a bundle that no root speaks for.
    hearsay: Wait,
    /// The wait for the disputes that peers have named.
    disputes: Wait,
    /// A pause ends the links on which the backlog was coming, and that must not end the wait for it.
    relinking: Relinking,
    /// Since when the ledger has been in reach.
    connected_at: Option<Duration>,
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

    fn give_back(&mut self, time: Duration) {
        self.spent = self.spent.saturating_sub(time);
    }

    fn has_lapsed(&self, clock: &Clock) -> bool {
        !self.is_needed && clock.now() >= self.needed_at + Timer::ClaimedCheckpoints.period()
    }
}

impl<D: Disk> Node<D> {
    /// Whether it is a full node that knows of blocks which it lacks, so that an account which it does not hold may exist.
    pub fn is_behind(&self) -> bool {
        self.full().is_some_and(|full| full.lag().is_behind)
    }

    /// Whether a backlog that it has heard of may reject a send, or money that the send needs.
    pub fn is_in_dispute(&self, send: &BlockId) -> bool {
        let Some(lattice) = self.lattice_if_full() else {
            return self.light_wallet().is_some_and(|wallet| wallet.is_in_dispute(send));
        };
        let Some(at) = lattice.find(send) else { return false };
        // The search ends at a flagged account, so a disputed one may lie behind that.
        lattice.dispute_revision().is_some()
            && Provenance::new(lattice, Horizon::Checkpoint, TRACE_BUDGET).of(at).origin != Origin::Clean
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

    /// See [`Lag::has_lost_warnings`].
    pub(crate) fn set_lost_warnings(&mut self, has_lost_warnings: bool) {
        self.lag_watch.lag.has_lost_warnings = has_lost_warnings;
    }

    /// The payments that it holds stay in doubt, and later ones are judged as usual.
    pub(super) fn stop_doubting_later_blocks(&mut self) {
        self.lag_watch.lag.end_doubt_at(Ref(self.lattice.len()));
    }

    /// Call it before the owner may claim in a flush.
    pub(super) fn review_lag(&mut self, cx: &Context<D>) {
        // After an equivocation no checkpoint counts, and every payment is risky in any case.
        if self.ledger.is_some() || self.lattice.equivocation().is_some() {
            self.lattice.set_merging(false);
            if self.lattice.review_disputes() {
                self.lattice.close_disputes();
            }
            return self.lag_watch.lag.update(false, None, false, false);
        }
        let (clock, counted) = (&cx.clock, self.lattice.last_checkpoint().0);
        let signed = self.roots.newest().map_or(0, |root| root.number);
        let is_merging = self.is_merging(cx) || self.sessions.awaits_described_answer();
        let is_offered =
            cx.transport.best_node_in_reach() == Some(Destination::Ledger) || self.peers_ahead(cx).next().is_some();
        // The gateway may only be restarting, or another road may be about to take over.
        let is_offered = is_offered || signed > counted && cx.transport.router.reach(clock).is_changing;
        let is_described = is_merging && self.is_backlog_described(cx);
        let watch = &mut self.lag_watch;
        let has_bundle = std::mem::take(&mut watch.has_bundle);
        let has_newest_checkpoint = counted > watch.counted && counted >= signed;
        watch.follow(clock, counted, signed);
        let is_connected = cx.transport.best_node_in_reach() == Some(Destination::Ledger);
        watch.connected_at = if is_connected { watch.connected_at.or(Some(clock.now())) } else { None };
        watch.lag.set_cut_off(watch.connected_at.is_none_or(|at| !clock.expired(Timer::LongestCheck, at)));
        watch.relinking.poll(clock, watch.lag.waits_from.is_some());
        let is_offered = is_offered || watch.relinking.is_running(clock);

        // In a busy mesh some checkpoint is always on its way.
        let is_recent = |at: Duration| !clock.expired(Timer::UsualLag, at);
        let keeps_up = || self.counted.1.is_some_and(is_recent);
        let is_overdue = watch.awaited.is_some_and(|(_, since)| !keeps_up() || !is_recent(since))
            || (is_merging || watch.lag.is_behind) && signed > counted + BEHIND;
        let has_backlog = is_merging && !keeps_up();

        let is_downloading = is_overdue && is_merging;
        let has_hearsay = !is_downloading && (is_overdue && is_offered || has_backlog);
        if is_merging && clock.now() >= watch.progress.looked_at + Timer::UsualLag.period() {
            let bytes = self.sessions.progress(clock.now()).map_or(0, |progress| progress.held);
            let earned = watch.progress.earn(clock.now(), bytes, cx.config.least_backlog_rate);
            watch.download.give_back(earned);
            watch.disputes.give_back(earned);
            watch.hearsay.give_back(earned);
        }
        let has_caught_up = (has_bundle || has_newest_checkpoint) && !is_merging && !is_overdue;
        // A backlog whose holder has gone for good must not be remembered for ever.
        if has_caught_up && is_connected {
            self.lattice.drop_moot_backlogs();
        }
        // A whole valley's checks wait for a gateway's word, and each brings its payer's head.
        self.lattice.set_merging(is_merging && !is_gateway(cx));
        let has_disputes = self.lattice.review_disputes();
        let awaits_disputes = watch.disputes.poll(clock, has_disputes, Timer::ClaimedCheckpoints);
        if has_disputes && !awaits_disputes {
            if watch.lag.awaits_disputes { self.lattice.close_disputes() } else { self.lattice.ignore_new_disputes() }
        }
        let awaits_download = watch.download.poll(clock, is_downloading, Timer::ClaimedCheckpoints);
        let awaits_hearsay = watch.hearsay.poll(clock, has_hearsay, Timer::Hearsay);
        let mut waits_from = None;
        if awaits_download || awaits_hearsay {
            waits_from = watch.lag.waits_from.or(Some(Ref(self.lattice.len())));
        } else {
            watch.lag.give_up(Ref(self.lattice.len()));
        }
        // Neither a checkpoint nor another bundle need have brought the provisional blocks of a bundle that has stalled.
        if has_caught_up
            && (is_connected || self.sessions.progress(clock.now()).is_none())
            && let Some(blocks) = watch.lag.resolve()
        {
            self.lattice.keep_in_dispute(blocks);
        }
        watch.lag.update(is_overdue || has_backlog, waits_from, is_described, awaits_disputes);
    }

    /// The owner has had no advice on these payments, so a wait for a backlog covers them even if she has claimed them.
    pub(crate) fn extend_wait_to<'a>(&mut self, sends: impl Iterator<Item = &'a BlockId>) {
        if self.lag().waits_from.is_some()
            && let Some(first) = sends.filter_map(|send| self.lattice.claim(self.lattice.find(send)?)).min()
        {
            self.lag_watch.lag.extend_wait_to(first);
        }
    }

    fn peers_ahead(&self, cx: &Context<D>) -> impl Iterator<Item = Peer> {
        let counted = self.lattice.last_checkpoint().0;
        cx.neighbours.keys().copied().filter(move |peer| self.gossip.tip(*peer) > Some(counted))
    }

    /// Whether it has reconciled with everybody who gives it cause to wait, and still heeds what they dispute. One peer's
    /// description must not end the wait for another's backlog.
    fn is_backlog_described(&self, cx: &Context<D>) -> bool {
        let has_described = |peer| self.sessions.has_described(&cx.address_of(peer));
        let is_ledger_in_reach = cx.transport.best_node_in_reach() == Some(Destination::Ledger);
        self.lag_watch.disputes.spent < Timer::ClaimedCheckpoints.period()
            && self.sessions.are_bundles_described()
            && self.peers_ahead(cx).all(has_described)
            && (!is_ledger_in_reach || cx.transport.router.next_hop().is_some_and(has_described))
    }
}

impl LagWatch {
    pub fn new(lag: Lag, counted: u64) -> Self {
        Self { lag, counted, ..Self::default() }
    }

    fn follow(&mut self, clock: &Clock, counted: u64, signed: u64) {
        // A new ledger key may have voided the awaited root.
        self.awaited.take_if(|(number, _)| counted >= signed.min(*number));
        if self.awaited.is_none() && self.counted != counted {
            (self.download, self.progress, self.hearsay) = Default::default();
        }
        // Two valleys that are both cut off may exchange many backlogs, and count no checkpoint.
        if self.hearsay.has_lapsed(clock) {
            self.hearsay = Wait::default();
        }
        if self.disputes.has_lapsed(clock) {
            self.disputes = Wait::default();
        }
        if [&self.download, &self.hearsay, &self.disputes].iter().all(|wait| wait.has_lapsed(clock)) {
            self.progress = DownloadProgress::default();
        }
        self.counted = counted;
        if signed > counted {
            self.awaited.get_or_insert((signed, clock.now()));
        }
    }
}

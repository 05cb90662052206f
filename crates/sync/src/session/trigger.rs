//! When to start a session with one peer, and the exchange of statuses that shows it.
//!
//! A reconciliation reads every account, which takes a tenth of a second at full size, so sessions must be few. The
//! gossip carries the everyday, and the statuses show when it has not.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref, STEP_BLOCKS};

use super::Context;
use super::message::Status;
use crate::{Clock, Peer, Role, Timer};

/// A reconciliation of this many accounts takes about as long again as one of none.
const ACCOUNTS_A_BACKOFF: u32 = 80_000;
/// A ledger that is slow makes a block late at every gateway, and their sessions would keep it slow. So on an uplink a late
/// block is overdue only once so many checkpoints have passed it over, or after so many times the usual wait.
const PASSING_CHECKPOINTS: u64 = 8;
const WAITS_FOR_SLOW_LEDGER: u32 = 6;
/// Every block is late while the ledger anchors a backlog, and a session would fetch the blocks that the feed has under way. That
/// shows in a large checkpoint among the last [`PASSING_CHECKPOINTS`].
const LARGE_CHECKPOINT: usize = STEP_BLOCKS / 2;

pub(super) struct Trigger {
    link: LinkKind,
    finality: FinalityWatch,
    /// When both ends have the same reason, this one waits, so that they seldom start at once.
    yields: bool,
    period: Duration,
    /// We are catching up with the peer in bulk, until an answer is small enough to come in one message.
    pub pause_gossip: bool,
    /// There is reason to think that it lacks something of ours, or we of its.
    pub is_owed: bool,
    /// The feed is bringing one end level with the other, so this end starts none yet.
    pub is_left_to_feed: bool,
    /// The ledger has said that it is busy since we fell behind it, and no session has caught us up yet.
    pub is_put_off: bool,
    /// How many sessions in a row have come to nothing.
    pub failures: u32,
    /// When the last session started.
    pub started_at: Option<Duration>,
    due_since: Option<Duration>,
    pub theirs: Option<Status>,
    /// Our last status, when it was sent, and how many checkpoints counted then.
    sent: Option<(Status, Duration, u64)>,
    /// When our own digest last changed.
    changed_at: Duration,
    /// The two digests, since when they have stood so unless a session has started since, and since when they have differed.
    digests: ([u8; 8], [u8; 8]),
    still_since: Option<Duration>,
    apart_since: Option<Duration>,
    /// The two digests when the last session started, and whether that withheld blocks. If so they cannot meet, and
    /// only a change in one of them calls for another.
    digests_at_start: ([u8; 8], [u8; 8]),
    pub has_withheld: bool,
}

/// At a peak the digests never meet. Between phones, a session now and then is the only check. But the ledger has sixty
/// links, and a circuit may be a long road. On those there is a better sign: a block that the gossip has dropped does not
/// become final.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LinkKind {
    Mesh,
    ToLedger,
    /// The ledger leaves differing digests to the gateway, which sees the same two.
    ToGateway,
    /// Between two phones, through light wallets.
    Circuit,
}

/// Watches the oldest block that is not final yet.
struct FinalityWatch {
    from: u32,
    /// Since when it has been the oldest, and how many checkpoints counted then.
    since: Option<(Duration, u64)>,
    /// Whether that has been so for too long. It ends if the block becomes final before a session can start.
    is_overdue: bool,
}

impl Trigger {
    /// `roles` are ours and the peer's. `blocks` is the length of our log. `draw` is the same at both ends.
    pub fn new(peer: Peer, roles: (Role, Role), yields: bool, blocks: u32, draw: u8) -> Self {
        // All gateways link at once when a ledger starts. Their sessions must not come at once ten minutes later.
        let mut period = Timer::PeriodicSession.period();
        if roles != (Role::Mesh, Role::Mesh) {
            period -= period / 6 * u32::from(draw) / 256;
        }
        Self {
            link: match roles {
                (Role::Mesh, Role::Ledger) => LinkKind::ToLedger,
                (Role::Ledger, Role::Mesh) => LinkKind::ToGateway,
                _ if peer.is_circuit() => LinkKind::Circuit,
                _ => LinkKind::Mesh,
            },
            finality: FinalityWatch { from: blocks, since: None, is_overdue: false },
            changed_at: Duration::ZERO,
            yields,
            period,
            pause_gossip: true,
            is_owed: true,
            is_left_to_feed: false,
            is_put_off: false,
            failures: 0,
            started_at: None,
            due_since: None,
            theirs: None,
            sent: None,
            digests: Default::default(),
            still_since: None,
            apart_since: None,
            digests_at_start: Default::default(),
            has_withheld: false,
        }
    }

    pub fn is_to_ledger(&self) -> bool {
        self.link == LinkKind::ToLedger
    }

    /// Compares the two statuses. `last_uplink` is when this device last reconciled with the ledger, on any link.
    pub fn observe<S: BlockStore>(&mut self, cx: &Context<S>, digest: [u8; 8], last_uplink: Duration) {
        let (Some(theirs), now) = (self.theirs, cx.clock.now()) else { return };
        self.is_put_off = self.is_to_ledger() && cx.health.is_behind && (self.is_put_off || theirs.busy);
        if self.digests.0 != digest {
            self.changed_at = now;
        }
        if self.digests != (digest, theirs.digest) {
            (self.digests, self.still_since) = ((digest, theirs.digest), Some(now));
        }
        self.apart_since = (digest != theirs.digest).then(|| self.apart_since.unwrap_or(now));
        // After a restart the ledger would have sixty first sessions. So on a new uplink whose ends are level, the first
        // is the periodic one. The gateway's timer for that outlives the link, or a flapping link would never have one.
        let is_level = digest == theirs.digest && theirs.caught_up && cx.health.vouches;
        if is_level && self.started_at.is_none() && self.is_uplink() {
            let started_at = if self.is_to_ledger() { last_uplink } else { now };
            (self.pause_gossip, self.is_owed, self.started_at) = (false, false, Some(started_at));
        }
    }

    /// Looks for a block that the gossip seems to have dropped. One that the ledger has told the gossip to hold back is not
    /// late, or a session that has had to wait would be the reason for the next.
    pub fn watch_finality<S: BlockStore>(&mut self, cx: &Context<S>, is_idle: bool) {
        if self.is_to_ledger() && (!is_idle || self.theirs.is_some_and(|theirs| theirs.pause_gossip)) {
            self.finality.since = None;
        }
        if matches!(self.link, LinkKind::ToLedger | LinkKind::Circuit) {
            self.finality.observe(cx.clock, cx.lattice, self.link);
        }
    }

    /// Whether to start a session now. `is_free` says whether one could.
    pub fn is_due<S: BlockStore>(&mut self, cx: &Context<S>, is_free: bool) -> bool {
        // Its first status follows its news of the bundles that are under way, which may make a session needless.
        let Some(theirs) = self.theirs.filter(|theirs| is_free && !theirs.busy && !self.is_left_to_feed) else {
            self.due_since = None;
            return false;
        };
        let differs = self.differs(cx);
        // A peer that has paused our gossip knows that it is behind, and will start a session when it is ready.
        let has_reason = self.pause_gossip
            || theirs.caught_up && !cx.health.caught_up
            || !theirs.pause_gossip && (self.is_owed || differs)
            || self.started_at.is_some_and(|at| cx.clock.reached(at + self.period));
        if !has_reason || !self.has_backed_off(cx, self.failures) {
            self.due_since = None;
            return false;
        }
        let is_mutual = differs || self.pause_gossip && theirs.pause_gossip;
        let since = *self.due_since.get_or_insert(cx.clock.now());
        !self.yields || !is_mutual || cx.clock.expired(Timer::Yield, since)
    }

    /// Whether to join a session that the peer has started. Joining none too soon bounds the time that it can cost us.
    pub fn may_join<S: BlockStore>(&self, cx: &Context<S>) -> bool {
        self.has_backed_off(cx, 0)
    }

    /// A session about the blocks below `mark` has started.
    pub fn started(&mut self, now: Duration, mark: u32) {
        (self.started_at, self.is_owed, self.digests_at_start) = (Some(now), false, self.digests);
        (self.due_since, self.still_since, self.apart_since) = (None, None, None);
        if self.finality.is_overdue {
            // One session covers all that is here, and a block that can never be final is worth no second.
            self.finality = FinalityWatch { from: mark.max(self.finality.from), since: None, is_overdue: false };
        }
    }

    /// A session has come to nothing. The gossip does what it can until the next.
    pub fn failed(&mut self) {
        (self.pause_gossip, self.is_owed, self.failures) = (false, true, self.failures.saturating_add(1));
    }

    /// Our status, if the peer should be sent it now.
    pub fn status<S: BlockStore>(&mut self, cx: &Context<S>, digest: [u8; 8], busy: bool) -> Option<Status> {
        let backlog = self.is_to_ledger().then(|| cx.lattice.provisional());
        let status = Status { digest, caught_up: cx.health.vouches, pause_gossip: self.pause_gossip, busy, backlog };
        let counted = cx.lattice.last_checkpoint().0;
        let is_due = self.sent.is_none_or(|(last, at, counted_then)| match cx.health.is_fed {
            _ if (last.pause_gossip, last.busy) != (status.pause_gossip, busy) => true,
            _ if last == status => self.is_uplink() && cx.clock.expired(Timer::UplinkHeartbeat, at),
            // Every relay pays for a status, and a digest that keeps changing says nothing.
            _ if self.link == LinkKind::Circuit && last.caught_up == status.caught_up => cx
                .clock
                .expired(if cx.health.is_paced { Timer::PacedStatus } else { Timer::FedStatus }, self.changed_at),
            true if counted != counted_then => cx.clock.reached(at + Timer::Status.period() / 2),
            true => cx.clock.expired(Timer::FedStatus, at),
            false => cx.clock.expired(Timer::Status, at),
        });
        is_due.then(|| self.sent.insert((status, cx.clock.now(), counted)).0)
    }

    /// Whether the digests differ in a way that the gossip is not about to put right.
    fn differs<S: BlockStore>(&self, cx: &Context<S>) -> bool {
        let (clock, Some(apart_since)) = (cx.clock, self.apart_since) else { return false };
        if self.has_withheld && self.digests == self.digests_at_start {
            return false;
        }
        let is_still = |timer| self.still_since.is_some_and(|since| clock.expired(timer, since));
        match self.link {
            LinkKind::ToGateway => false,
            LinkKind::ToLedger => self.finality.is_overdue || is_still(Timer::StillUplink),
            LinkKind::Circuit if cx.health.is_paced => self.finality.is_overdue,
            LinkKind::Circuit if cx.health.is_fed => self.finality.is_overdue || is_still(Timer::StillUplink),
            LinkKind::Mesh | LinkKind::Circuit => {
                is_still(Timer::StillDigests) || clock.expired(Timer::DivergedDigests, apart_since)
            }
        }
    }

    fn is_uplink(&self) -> bool {
        matches!(self.link, LinkKind::ToLedger | LinkKind::ToGateway)
    }

    fn has_backed_off<S: BlockStore>(&self, cx: &Context<S>, failures: u32) -> bool {
        let least = Timer::SessionBackoff.period() * (1 + cx.lattice.store().addresses() / ACCOUNTS_A_BACKOFF);
        let backoff = Timer::LongestBackoff.period().min(least * (1 << failures.min(7)));
        self.started_at.is_none_or(|at| cx.clock.reached(at + backoff))
    }
}

impl FinalityWatch {
    fn observe<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, link: LinkKind) {
        let Self { from, since, is_overdue } = self;
        let counted = lattice.last_checkpoint().0;
        let open = (*from..lattice.len()).find(|at| !lattice.status(Ref(*at)).is_final);
        if open != Some(*from) || since.is_none() {
            (*from, *since) = (open.unwrap_or(lattice.len()), open.map(|_| (clock.now(), counted)));
        }
        *is_overdue = since.is_some_and(|(since, counted_then)| {
            let mut latest = counted.saturating_sub(PASSING_CHECKPOINTS) + 1..=counted;
            let is_ledger_slow = link == LinkKind::ToLedger && counted < counted_then + PASSING_CHECKPOINTS
                || latest.any(|number| lattice.anchored_by(number).len() >= LARGE_CHECKPOINT);
            let waits = if is_ledger_slow { WAITS_FOR_SLOW_LEDGER } else { 1 };
            clock.reached(since + Timer::OverdueBlock.period() * waits)
        });
    }
}

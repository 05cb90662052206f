//! How stamps spread, and how a device that is too far behind for bundles gets a snapshot instead.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Lattice, Shelf, Snapshot, Stamp};

use super::job::{Job, Work};
use super::message::Reach;
use super::{Merge, Message};
use crate::Peer;
use crate::swarm::{Depot, Name, Parcel};

const ASK_AGAIN: Duration = Duration::from_secs(3);
/// Another neighbour may still have the history that this one has pruned, and gets this long to start on it.
const PATIENCE: Duration = Duration::from_secs(5);
/// Taking a snapshot holds up the device, so it is not done more often than this.
const REST: Duration = Duration::from_secs(10);
/// A neighbour that has fallen behind gets this long to go on from its milestone. If it must first fetch the snapshot,
/// it gets more for each account: a fifth of the standard link would carry that part.
const LOAN: Duration = Duration::from_secs(30);
const LOAN_AN_ACCOUNT: Duration = Duration::from_millis(18);
const MOST_STAMPS: usize = 256;
/// About what a settled block and its place in a checkpoint take on disk.
const BYTES_A_BLOCK: u64 = 132;

/// How much history is kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Retention {
    /// On a phone, the bytes past which its log is pruned. Without one, a device keeps everything.
    pub budget: Option<u64>,
    /// On the ledger, the fewest anchored blocks between two stamps.
    pub stamp_every: u64,
}

impl Retention {
    /// Nothing is pruned, and stamps are so rare that a small network never sees one.
    pub const KEEP_ALL: Self = Self { budget: None, stamp_every: 200_000 };
}

pub(super) struct Snapshots {
    retention: Retention,
    /// Of milestones that count here and are not pruned. Only that of the floor outlasts a restart.
    stamps: BTreeMap<u64, Stamp>,
    /// The snapshot that was last taken for a peer, and when another may be.
    packed: Option<(u64, Name)>,
    pack_at: Duration,
    /// The milestones that peers stood at or were offered, each with when its loan ends.
    lent: BTreeMap<u64, Duration>,
    fetched: Option<Snapshot>,
    pub owner_is_new: Option<bool>,
    /// The last checkpoint that is known to exist, and that a neighbour could not bring us to.
    missed: u64,
}

/// What one peer has said of snapshots, and been asked.
#[derive(Default)]
pub(super) struct Conversation {
    stamp: Option<Stamp>,
    /// An earlier one, kept until its milestone counts. A device that stays behind would else never have a stamp.
    awaited: Option<Stamp>,
    ask_at: Duration,
    /// Since when only a snapshot could let us merge with it.
    out_of_reach: Option<Duration>,
    is_asked: bool,
}

impl Snapshots {
    pub fn new<S: Shelf>(lattice: &Lattice<S>) -> Self {
        let stamps = lattice.stamp().map(|stamp| (stamp.number, stamp)).into_iter().collect();
        Self {
            retention: Retention::KEEP_ALL,
            stamps,
            packed: None,
            pack_at: Duration::ZERO,
            lent: BTreeMap::new(),
            fetched: None,
            owner_is_new: None,
            missed: 0,
        }
    }

    pub fn follow_floor<S: Shelf>(&mut self, lattice: &Lattice<S>) {
        self.stamps = self.stamps.split_off(&lattice.floor());
        self.stamps.extend(lattice.stamp().map(|stamp| (stamp.number, stamp)));
        self.lent = self.lent.split_off(&lattice.floor());
    }

    fn latest(&self) -> Option<Stamp> {
        self.stamps.values().next_back().copied()
    }

    fn lend<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, number: u64) {
        self.lent.insert(number, now + LOAN + LOAN_AN_ACCOUNT * lattice.shelf().addresses());
    }

    fn add(&mut self, stamp: Stamp) {
        self.stamps.insert(stamp.number, stamp);
        if self.stamps.len() > MOST_STAMPS {
            self.stamps.pop_first();
            self.lent.retain(|number, _| self.stamps.contains_key(number));
        }
    }
}

impl Conversation {
    pub fn hear<S: Shelf>(&mut self, lattice: &Lattice<S>, stamp: Stamp) {
        if self.stamp.is_none_or(|known| known.number < stamp.number) && stamp.is_authentic(lattice.network()) {
            (self.stamp, self.ask_at) = (Some(stamp), Duration::ZERO);
        }
    }

    fn may_ask(&mut self, now: Duration) -> bool {
        let is_due = now >= self.ask_at;
        self.ask_at = if is_due { now + ASK_AGAIN } else { self.ask_at };
        is_due
    }
}

/// For the device.
impl<D: Depot> Merge<D> {
    /// Changes how much history is kept.
    pub fn set_retention(&mut self, retention: Retention) {
        self.snapshots.retention = retention;
    }

    /// How much history is kept.
    pub fn retention(&self) -> Retention {
        self.snapshots.retention
    }

    /// The known stamps of milestones that count here, oldest first.
    pub fn stamps(&self) -> impl DoubleEndedIterator<Item = &Stamp> {
        self.snapshots.stamps.values()
    }

    /// The milestone past which not to prune for now. A neighbour that lags a little would need a snapshot. One that is
    /// fetching it would be out of reach again on arrival, and could go on so for ever, handing over nothing.
    pub fn oldest_loan(&self, now: Duration) -> Option<u64> {
        self.snapshots.lent.iter().find(|(_, until)| now < **until).map(|(number, _)| *number)
    }

    /// A snapshot that has come from a peer. No large bundle is unpacked until [`Merge::start_over`] or
    /// [`Merge::decline_snapshot`].
    pub fn take_snapshot(&mut self) -> Option<Snapshot> {
        self.snapshots.fetched.take()
    }

    /// Whether the ledger's stamp has shown that we lack history which a neighbour has pruned.
    pub fn is_left_behind<S: Shelf>(&self, lattice: &Lattice<S>) -> bool {
        lattice.last_checkpoint().0 < self.snapshots.missed
    }

    /// The snapshot that was taken will not be adopted.
    pub fn decline_snapshot(&mut self) {
        self.is_labouring = false;
    }
}

/// Stamps.
impl<D: Depot> Merge<D> {
    pub(super) fn reach<S: Shelf>(&self, lattice: &Lattice<S>) -> Reach {
        Reach {
            floor: lattice.floor(),
            milestone: lattice.last_milestone().0,
            stamped: self.snapshots.latest().map_or(0, |stamp| stamp.number),
            dead: lattice.dead_checksum(),
            hops: self.snapshots.latest().and_then(|_| self.hops()),
        }
    }

    /// The ledger signs stamps. Others ask for them, and keep those whose milestones count.
    pub(super) fn gather_stamps<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, is_caught_up: bool) {
        let (milestone, blocks) = lattice.last_milestone();
        let latest = self.snapshots.latest();
        let is_due = blocks - latest.map_or(0, |stamp| stamp.blocks) >= self.snapshots.retention.stamp_every.max(1);
        if is_due && is_caught_up && self.packer.is_ledger() && lattice.schism().is_none() {
            self.snapshots.add(Stamp::sign(lattice, &self.packer.key, milestone).expect("the last milestone is known"));
        }
        let ours = self.reach(lattice).stamped;
        for (&peer, neighbour) in &mut self.neighbours {
            let stamped = neighbour.reach().map_or(0, |reach| reach.stamped);
            // Each milestone is waited at only once, so that no peer can keep a phone from pruning.
            let stands_at =
                neighbour.reach().and_then(|reach| self.snapshots.stamps.range(..=reach.milestone).next_back());
            if let Some((&number, _)) = stands_at.filter(|(number, _)| **number < ours) {
                self.snapshots.lent.entry(number).or_insert(now + LOAN);
            }
            let talk = &mut neighbour.snapshots;
            let counts = |stamp: &Stamp| lattice.knows_milestone(stamp);
            talk.awaited = talk.awaited.or(talk.stamp);
            [talk.awaited.take_if(|stamp| stamp.number <= milestone), talk.stamp]
                .into_iter()
                .flatten()
                .filter(|stamp| stamp.number > ours && counts(stamp))
                .for_each(|stamp| self.snapshots.add(stamp));
            if stamped > ours.max(talk.stamp.map_or(0, |stamp| stamp.number)) && talk.may_ask(now) {
                self.out.push((peer, Message::WantStamp));
            }
        }
    }

    pub(super) fn tell_stamp(&mut self, peer: Peer) {
        self.out.extend(self.snapshots.latest().map(|stamp| (peer, Message::Stamp(stamp.into()))));
    }
}

/// Snapshots.
impl<D: Depot> Merge<D> {
    /// The milestone above which to compare blocks with this peer, or 0 for all of them. None if one end must first
    /// catch up in another way; if that is ours, this asks for a snapshot.
    pub(super) fn common_floor<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) -> Option<u64> {
        let neighbour = self.neighbours.get_mut(&peer)?;
        let (theirs, counted) = (neighbour.reach()?, lattice.last_checkpoint().0);
        let (talk, budget) = (&mut neighbour.snapshots, self.snapshots.retention.budget);
        let ahead = talk.stamp.filter(|stamp| stamp.number > counted);
        let is_pruned = theirs.floor > counted && ahead.is_some();
        talk.out_of_reach = is_pruned.then(|| talk.out_of_reach.unwrap_or(now));
        let missed = ahead.filter(|_| is_pruned).map_or(0, |stamp| stamp.number.min(theirs.floor));
        self.snapshots.missed = self.snapshots.missed.max(missed);
        let would_overflow = ahead.zip(budget).is_some_and(|(stamp, budget)| {
            stamp.blocks.saturating_sub(lattice.settled()).saturating_mul(BYTES_A_BLOCK) > budget
        });
        let has_waited = talk.out_of_reach.is_some_and(|since| now >= since + PATIENCE);
        // History would bring a new owner nothing of hers, and its `open`s alone are larger than the snapshot.
        let starts_afresh = ahead.is_some() && counted == 0 && lattice.len() <= self.packer.scale.few;
        let is_new = if starts_afresh { self.snapshots.owner_is_new } else { Some(false) };
        if budget.is_some() && (would_overflow || has_waited || is_new == Some(true)) {
            if self.has_room && !self.swarm.is_bringing(now, peer) && talk.may_ask(now) {
                talk.is_asked = true;
                self.out.push((peer, Message::WantSnapshot));
            }
            return None;
        }
        // Its stamp will tell whether all that history is worth fetching.
        if budget.is_some() && (theirs.stamped > counted && ahead.is_none() || is_new.is_none()) {
            return None;
        }
        if theirs.milestone < lattice.floor() {
            // It may take a while to catch up, and its payments need not wait for that.
            neighbour.hush = false;
            return None;
        }
        Some(theirs.floor.max(lattice.floor())).filter(|floor| *floor == 0 || lattice.heights_at(*floor).is_some())
    }

    /// If a neighbour has been out of reach for a while, a checkpoint that would put us in reach of all.
    pub(super) fn out_of_reach(&self, now: Duration) -> Option<u64> {
        let mut waits = self.neighbours.values().filter_map(|neighbour| neighbour.snapshots.out_of_reach);
        waits.any(|since| now >= since + PATIENCE).then_some(self.snapshots.missed)
    }

    pub(super) fn give_snapshot<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer) {
        let Some(stamp) = self.snapshots.latest() else { return };
        let is_resting = now < self.snapshots.pack_at || self.is_labouring;
        let will_do = |(number, _): &(u64, Name)| *number == stamp.number || is_resting && *number >= lattice.floor();
        if let Some((number, name)) = self.snapshots.packed.filter(will_do)
            && self.swarm.offer(peer, name)
        {
            self.snapshots.lend(now, lattice, number);
            self.collect_swarm();
            self.out.push((peer, Message::Snapshot(name)));
        } else if !is_resting {
            self.snapshots.pack_at = now + REST;
            let Some(snapshot) = Snapshot::take(lattice, &stamp) else { return };
            self.snapshots.lend(now, lattice, stamp.number);
            self.is_labouring = true;
            self.jobs.push(Job(Box::new(Work::Wrap(peer, snapshot, self.packer.clone().into()))));
        }
    }

    pub(super) fn offer_snapshot(&mut self, now: Duration, peer: Peer, number: u64, parcel: Option<Parcel>) {
        self.is_labouring = false;
        if let Some(parcel) = parcel.filter(|parcel| self.swarm.add(now, peer, parcel)) {
            self.snapshots.packed = Some((number, parcel.name()));
            self.collect_swarm();
            self.out.extend(self.neighbours.contains_key(&peer).then_some((peer, Message::Snapshot(parcel.name()))));
        }
    }

    pub(super) fn fetch_snapshot<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer, name: Name) {
        if self.neighbours.get_mut(&peer).is_some_and(|neighbour| std::mem::take(&mut neighbour.snapshots.is_asked)) {
            self.swarm.insist(now, lattice, peer, name, lattice.len());
        }
    }

    /// The bytes have all come, and are the ledger's or not.
    pub(super) fn keep_snapshot<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        name: Name,
        snapshot: Option<Snapshot>,
    ) {
        let may_adopt = self.snapshots.retention.budget.is_some() && lattice.schism().is_none();
        self.snapshots.fetched = snapshot.filter(|it| may_adopt && it.stamp().number > lattice.last_checkpoint().0);
        if self.snapshots.fetched.is_none() {
            self.is_labouring = false;
            self.swarm.failed(now, lattice, name);
        }
    }
}

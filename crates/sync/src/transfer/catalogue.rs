//! Which bundles a device knows, so that no packer can crowd out another's, and which of them it fetches.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice};

use super::file::{Memo, PieceFile};
use super::{BundleId, Duty, Interest, LARGEST, LARGEST_CARRIED, Manifest, PIECE, PieceStore, Swarm, Transfers};
use crate::{Clock, Peer, Timer};

/// How many bundles of one packer are taken on the word of others.
const MOST_A_PACKER: usize = 4;
const MOST_FAILURES: usize = 256;

/// A bundle that did not unpack.
pub(super) struct Failure {
    /// `None` once a session has asked for it again.
    id: Option<BundleId>,
    pub packer: Address,
    pub at: Duration,
}

impl<D: PieceStore> Transfers<D> {
    /// A bundle did not unpack. For a while it is refused, and its packer's other bundles are fetched only as answers to
    /// our own requests. Nothing waits for that packer's bundles for a day.
    pub fn failed<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, id: BundleId) {
        let Some(swarm) = self.swarms.get(&id) else { return };
        self.failures.truncate(MOST_FAILURES - 1);
        self.failures.push_front(Failure { id: Some(id), packer: swarm.packer, at: clock.now() });
        self.remove(id);
        self.choose(clock, lattice);
    }

    /// A bundle was over its packer's budget. The same bytes are still welcome from any other packer.
    pub fn decline<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, id: BundleId, packer: Address) {
        self.declined.take(clock.now(), packer);
        self.remove(id);
        self.choose(clock, lattice);
    }

    /// Adds a bundle, if it is authentic and there is room. There always is for one that a session has requested.
    pub(super) fn learn<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<S>,
        peer: Peer,
        manifest: &Manifest,
        is_requested: bool,
    ) -> BundleId {
        let (id, packer) = (manifest.id(), manifest.packer(lattice.network()));
        if is_requested {
            // It may have failed only for want of blocks that are here by now, and every peer would pack the same.
            self.failures.iter_mut().for_each(|failure| _ = failure.id.take_if(|failed| *failed == id));
        }
        if self.swarms.contains_key(&id) || self.is_refused(clock, id) || self.declined.left(clock.now(), &packer) == 0
        {
            return id;
        }
        let is_trusted = packer == self.links[&peer].address || packer == lattice.network().ledger().address();
        let theirs = self.swarms.values().filter(|swarm| swarm.packer == packer && swarm.interest != Interest::Serve);
        let has_room = is_trusted || theirs.count() < MOST_A_PACKER;
        // Or else, with more bundles about than can be known, each would push out another for ever.
        let is_worth_a_place =
            self.swarms.len() < self.role.most_bundles() || manifest.sketch.missing_percent(lattice) > 0;
        if (is_requested || has_room && is_worth_a_place) && manifest.is_authentic(lattice.network()) {
            self.insert(clock, PieceFile::empty(manifest.clone()), packer);
        }
        id
    }

    pub(super) fn is_refused(&self, clock: &Clock, id: BundleId) -> bool {
        self.failures.iter().any(|failure| failure.id == Some(id) && !clock.expired(Timer::BundleMemory, failure.at))
    }

    pub(super) fn insert(&mut self, clock: &Clock, file: PieceFile, packer: Address) -> &mut Swarm {
        if self.swarms.len() == self.role.most_bundles() {
            self.evict(clock, |_| 1);
        }
        let mut swarm = Swarm::new(clock, file, packer, self.seed, self.role);
        self.links.iter().filter(|(_, link)| !link.is_light).for_each(|(peer, _)| swarm.link_up(*peer));
        self.swarms.entry(swarm.file.id).or_insert(swarm)
    }

    pub(crate) fn remove(&mut self, id: BundleId) {
        if let Some(swarm) = self.swarms.remove(&id) {
            swarm.withdraw(&mut self.out);
            self.store.remove(id);
        }
    }

    /// Drops the bundles that have not moved for long, and as many more as the disk's allowance calls for.
    pub(super) fn expire(&mut self, clock: &Clock) {
        let is_old = |swarm: &&Swarm| {
            let is_in_use = swarm.file.held.count() > 0 || swarm.states().next().is_some();
            let kept = if swarm.duty.is_some() { Timer::CarriedKept } else { Timer::BundleKept };
            clock.expired(if is_in_use { kept } else { Timer::BundleMemory }, swarm.moved_at)
        };
        let old: Vec<BundleId> = self.swarms.values().filter(is_old).map(|swarm| swarm.file.id).collect();
        old.into_iter().for_each(|id| self.remove(id));
        let room = if self.is_carrier { LARGEST_CARRIED + PIECE } else { self.role.room() * LARGEST };
        let most_pieces = (room / PIECE) as u32;
        while self.swarms.values().map(|swarm| swarm.file.held.count()).sum::<u32>() > most_pieces {
            self.evict(clock, |swarm| swarm.file.held.count());
        }
    }

    /// Drops one bundle of the packer who takes up most, and of those, one for the reader who does. Those that somebody
    /// is waiting for go last. A carried bundle may lie still for hours, until its walker comes back.
    fn evict(&mut self, clock: &Clock, weight: impl Fn(&Swarm) -> u32) {
        let reader = |swarm: &Swarm| swarm.file.manifest.label.map(|label| label.reader);
        let (mut packers, mut readers) = (BTreeMap::<Address, u32>::new(), BTreeMap::<Option<Address>, u32>::new());
        for swarm in self.swarms.values() {
            *packers.entry(swarm.packer).or_default() += weight(swarm);
            *readers.entry(reader(swarm)).or_default() += weight(swarm);
        }
        let victim = self.swarms.values().filter(|swarm| weight(swarm) > 0).min_by_key(|swarm| {
            let is_moving = swarm.is_awaited() && !clock.expired(Timer::BundleMemory, swarm.moved_at);
            let shares = (packers[&swarm.packer], readers[&reader(swarm)]);
            (is_moving || swarm.duty.is_some(), Reverse(shares), swarm.moved_at)
        });
        victim.map(|swarm| swarm.file.id).into_iter().for_each(|id| self.remove(id));
    }

    /// Decides what to do about each bundle. Of those that hold the same blocks, neighbours all prefer the same one.
    pub(super) fn choose<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>) {
        let mut ranked: Vec<_> = self.swarms.iter().map(|(id, swarm)| (Reverse(swarm.rank()), *id)).collect();
        ranked.sort();
        let mut fetched: Vec<BundleId> = Vec::new();
        for (_, id) in ranked {
            let swarm = &self.swarms[&id];
            let is_duplicate = || fetched.iter().any(|better| self.replaces(clock, &self.swarms[better], swarm));
            // What is left of it is best asked for once, when all that overlaps it has come.
            let has_rest = || self.role.shuns_overlap() && !swarm.is_held(lattice);
            let interest = match judge(swarm, lattice) {
                _ if self.is_carrier => match swarm.duty {
                    Some(Duty::Fetch) => Interest::Fetch,
                    Some(Duty::Relay) => Interest::Serve,
                    None => Interest::Ignore,
                },
                // It was packed for another device, and may fail too. That would spend the budget that our answers need.
                Interest::Fetch if !swarm.is_solicited() && self.has_failed(clock, swarm, Timer::BundleMemory) => {
                    Interest::Ignore
                }
                Interest::Fetch if swarm.needs_endorsement() && swarm.endorsed_slices().is_none() => Interest::Ignore,
                Interest::Fetch if is_duplicate() => Interest::Wait,
                Interest::Serve if has_rest() && is_duplicate() => Interest::Wait,
                interest => interest,
            };
            fetched.extend((interest == Interest::Fetch).then_some(id));
            let swarm = self.swarms.get_mut(&id).expect("it was just ranked");
            let is_due = interest.needs() || swarm.file.memo.is_due && swarm.file.is_complete();
            swarm.file.remember(&mut self.store, Memo { is_due, ..swarm.file.memo });
            swarm.interest = interest;
            swarm.waiting_since = swarm.waiting_since.or((interest == Interest::Wait).then(|| clock.now()));
        }
        self.advance(clock);
    }

    /// Whether other things may wait for this bundle. A liar can make that so, so every such wait has a limit.
    pub(super) fn is_relied_on(&self, clock: &Clock, swarm: &Swarm) -> bool {
        swarm.is_steady(clock) && !self.has_failed(clock, swarm, Timer::BundleKept)
    }

    /// Whether any bundle of this one's packer has failed to unpack within this time.
    fn has_failed(&self, clock: &Clock, swarm: &Swarm, within: Timer) -> bool {
        self.failures.iter().any(|failure| failure.packer == swarm.packer && !clock.expired(within, failure.at))
    }

    /// Whether `other` need not be fetched while `better` is.
    fn replaces(&self, clock: &Clock, better: &Swarm, other: &Swarm) -> bool {
        let (ours, theirs) = (&better.file.manifest, &other.file.manifest);
        // On a link too slow or too crowded for either to arrive steadily, the two would only take turns.
        let links = || self.links.keys().copied();
        let shares_links = || {
            if links().any(|peer| other.is_whole_at(peer)) {
                return links().all(|peer| !other.is_whole_at(peer) || better.is_whole_at(peer));
            }
            let relays = || links().filter(|peer| other.has_more_at(*peer));
            relays().next().is_some() && relays().all(|peer| better.is_coming_over(clock, peer))
        };
        // A light wallet relays for any packer, so sharing its link says nothing of whether `better` will ever end.
        let is_carried = other.duty.is_some();
        (ours.sketch.covers(&theirs.sketch) || self.role.shuns_overlap() && ours.sketch.overlaps(&theirs.sketch))
            && ours.size / 4 <= theirs.size
            && (self.is_relied_on(clock, better) && !other.has_waited_enough(clock) || !is_carried && shares_links())
    }
}

/// What a bundle is to this device, taken by itself.
fn judge<S: BlockStore>(swarm: &Swarm, lattice: &Lattice<S>) -> Interest {
    let PieceFile { manifest, held, memo, .. } = &swarm.file;
    if swarm.admitted.is_some() {
        return Interest::Serve;
    }
    if swarm.is_requested || swarm.duty == Some(Duty::Fetch) || memo.is_due && swarm.file.is_complete() {
        return Interest::Fetch;
    }
    // Reach decides only whether to begin. It may rest on a neighbour's interest, which may rest on ours, so two devices
    // that gave up when it was lost could flip each other for ever.
    let is_begun_or_near = swarm.interest.needs() || swarm.is_within_reach();
    // A fresh bundle of just the missing blocks would be about `missing` percent of this one.
    let (missing, pieces_left) = (manifest.sketch.missing_percent(lattice), manifest.pieces() - held.count());
    if missing == 0 || missing * manifest.pieces() < 75 * pieces_left {
        Interest::Serve
    } else if is_begun_or_near && manifest.sketch.is_usable(lattice) {
        Interest::Fetch
    } else {
        Interest::Ignore
    }
}

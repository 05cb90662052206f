//! What the sessions need to know about the bundles that are on the move.

use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice};

use super::{BundleId, Interest, PIECE, PieceStore, Swarm, Transfers};
use crate::{Clock, Peer, Timer};

/// How the bundles that are being fetched are coming along.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// The bytes that are here.
    pub held: u64,
    /// The bytes that there are.
    pub total: u64,
    /// How long the rest will take at the recent rate, if pieces are arriving.
    pub left: Option<Duration>,
}

/// A bundle of blocks that are held here, which a peer is fetching.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Upload {
    /// Which.
    pub id: BundleId,
    /// If it was packed here, it was packed from the blocks below this, and knows of no later one.
    pub mark: Option<u32>,
}

/// What has become of a bundle that a peer answered with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It is still needed, and can be had.
    Pending,
    /// It had so many blocks, and they are all in the lattice.
    Admitted(usize),
    /// Another has brought most of its blocks, or the peer can no longer supply it.
    Dropped,
}

impl<D: PieceStore> Transfers<D> {
    /// What has become of a bundle that this peer answered with.
    pub fn fate(&self, peer: Peer, id: BundleId) -> Fate {
        match self.swarms.get(&id) {
            Some(Swarm { admitted: Some(blocks), .. }) => Fate::Admitted(*blocks),
            Some(it) if it.interest.needs() && (it.is_whole_at(peer) || it.file.is_complete()) => Fate::Pending,
            _ => Fate::Dropped,
        }
    }

    /// Whether much of what this peer has and we lack is already on its way, so that reconciling would be wasted.
    ///
    /// A peer can make this true of its own link at will. Of another link, a false bundle that never ends can make it
    /// true, so that counts only for a while. A session then shows what the peer really has.
    pub fn is_bringing(&self, clock: &Clock, peer: Peer) -> bool {
        let waiting_since = self.links.get(&peer).and_then(|link| link.waiting_since);
        let is_forwarded = |swarm: &Swarm| swarm.interest.needs() && swarm.is_next_slice_endorsed_by(peer);
        self.needed_from(peer).any(|swarm| swarm.is_whole_at(peer))
            || self.swarms.values().any(is_forwarded)
            || self.is_brought_by_others(clock, peer)
                && waiting_since.is_none_or(|since| !clock.expired(Timer::OthersBundle, since))
    }

    pub(super) fn is_brought_by_others(&self, clock: &Clock, peer: Peer) -> bool {
        self.needed_from(peer).any(|swarm| !swarm.is_whole_at(peer) && self.is_relied_on(clock, swarm))
    }

    /// The needed bundles whose blocks this peer believes that it holds.
    fn needed_from(&self, peer: Peer) -> impl Iterator<Item = &Swarm> {
        self.swarms.values().filter(move |it| it.interest.needs() && it.interest_of(peer) == Some(Interest::Serve))
    }

    /// Whether it is too soon to tell that, because one end has spoken of a bundle that the other does not know yet.
    pub fn is_introducing(&self, clock: &Clock, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| {
            !link.manifests.is_empty() || link.introduced_at.is_some_and(|at| !clock.expired(Timer::Introduction, at))
        })
    }

    /// The mark at which we requested a bundle that has stalled, if this peer has its blocks.
    pub fn stalled_mark(&self, clock: &Clock, peer: Peer) -> Option<u32> {
        let theirs = self.swarms.values().filter(|swarm| swarm.interest_of(peer) == Some(Interest::Serve));
        let stalled = theirs.filter(|swarm| swarm.interest == Interest::Fetch && !swarm.is_steady(clock));
        stalled.filter_map(|swarm| Some((swarm.progress(), swarm.file.memo.requested_at?))).max().map(|(_, mark)| mark)
    }

    /// Whether this peer is fetching a bundle of blocks that we hold, and that bundle has moved lately. A peer goes on
    /// wanting a bundle whose last copy is gone, so its word alone must not make us wait.
    pub fn is_behind(&self, clock: &Clock, peer: Peer) -> bool {
        self.swarms.values().any(|swarm| {
            swarm.interest == Interest::Serve
                && swarm.interest_of(peer) == Some(Interest::Fetch)
                && !clock.expired(Timer::SlowPeer, swarm.moved_at)
        })
    }

    /// What this peer is fetching, or has fetched and has yet to admit. A bundle that is forwarded to it is left out.
    pub fn uploads_to(&self, peer: Peer) -> Vec<Upload> {
        let is_fetched = |swarm: &&Swarm| match swarm.interest_of(peer) {
            Some(interest) => interest == Interest::Fetch,
            // Its requests can overtake its state.
            None => swarm.members.get(&peer).is_some_and(|member| member.served > 0),
        };
        let ours = self.swarms.values().filter(|swarm| swarm.interest == Interest::Serve);
        let ours = ours.filter(|swarm| swarm.members.get(&peer).is_none_or(|member| member.told_slices.is_none()));
        ours.filter(is_fetched).map(|swarm| Upload { id: swarm.file.id, mark: swarm.file.memo.packed_at }).collect()
    }

    /// Whether a slice of a bundle is going in or has lately brought much, and more are to come.
    pub fn is_between_slices(&self, clock: &Clock) -> bool {
        self.between_slices(clock).next().is_some()
    }

    /// Whether this peer is fetching such a bundle too. It may be a slice ahead or behind, and reconciling would be wasted.
    pub fn shares_slices(&self, clock: &Clock, peer: Peer) -> bool {
        self.between_slices(clock).any(|swarm| swarm.interest_of(peer) == Some(Interest::Fetch))
    }

    fn between_slices(&self, clock: &Clock) -> impl Iterator<Item = &Swarm> {
        self.swarms.values().filter(move |swarm| {
            let is_recent = || swarm.news_at.is_some_and(|at| !clock.expired(Timer::SlowPeer, at));
            swarm.interest == Interest::Fetch && swarm.file.slices() > 1 && (swarm.is_ready() || is_recent())
        })
    }

    /// Whether this peer has whole bundles, and the blocks of them all and of their continuations seem to be held.
    pub fn has_given_all<S: BlockStore>(&self, lattice: &Lattice<S>, peer: Peer) -> bool {
        let theirs = || self.swarms.values().filter(|swarm| swarm.is_whole_at(peer));
        theirs().next().is_some() && theirs().all(|swarm| swarm.is_spent(lattice))
    }

    /// The other peers whose bundles have some of the blocks that we lack of this one's.
    pub fn overlapping_peers<S: BlockStore>(&self, lattice: &Lattice<S>, peer: Peer) -> impl Iterator<Item = Peer> {
        let theirs = self.swarms.values().filter(|swarm| swarm.is_whole_at(peer) && !swarm.is_spent(lattice));
        let alike = theirs.flat_map(|one| self.swarms.values().filter(|other| one.sketch().overlaps(other.sketch())));
        let alike: Vec<_> = alike.filter(|swarm| !swarm.is_spent(lattice)).collect();
        self.links.keys().copied().filter(move |other| *other != peer && alike.iter().any(|it| it.is_whole_at(*other)))
    }

    /// The peers who say that they have the blocks of this bundle's next slice.
    pub fn holders(&self, id: BundleId) -> Vec<Peer> {
        let Some(swarm) = self.swarms.get(&id) else { return Vec::new() };
        let peers = swarm.members.keys().copied();
        peers.filter(|peer| swarm.is_next_slice_held_by(*peer) && !self.links[peer].is_light).collect()
    }

    /// Whether a bundle is arriving steadily from full nodes.
    pub(crate) fn is_fetching_uncarried(&self, clock: &Clock) -> bool {
        self.swarms.values().any(|swarm| swarm.duty.is_none() && self.is_relied_on(clock, swarm))
    }

    /// How many bundles are needed and all here.
    pub fn complete(&self) -> usize {
        self.swarms.values().filter(|swarm| swarm.is_ready()).count()
    }

    /// Whether some bundle is left unfetched because another has the same blocks.
    pub fn has_waiting(&self) -> bool {
        self.swarms.values().any(|swarm| swarm.interest == Interest::Wait)
    }

    /// Whether a bundle that is being fetched can be expected: it is all here, a neighbour can supply more of it, or it has
    /// moved lately. One whose source has gone is remembered for much longer than that.
    pub fn expects_bundle(&self, clock: &Clock) -> bool {
        self.swarms.values().filter(|swarm| swarm.interest == Interest::Fetch).any(|swarm| {
            let has_source = swarm.members.keys().any(|peer| swarm.has_more_at(*peer));
            let moved_at = clock.listening_since(swarm.moved_at);
            swarm.file.is_complete() || has_source || !clock.expired(Timer::SourcelessBundle, moved_at)
        })
    }

    /// Who has packed the bundles that are being fetched.
    pub fn packers_awaited(&self) -> impl Iterator<Item = Address> {
        self.swarms.values().filter(|swarm| swarm.interest == Interest::Fetch).map(|swarm| swarm.packer)
    }

    /// How the fetching is going, if there is any.
    pub fn progress(&self, now: Duration) -> Option<Progress> {
        let mut progress = Progress::default();
        for file in self.swarms.values().filter(|swarm| swarm.interest == Interest::Fetch).map(|swarm| &swarm.file) {
            let held = (1..file.manifest.pieces()).filter(|piece| file.held.contains(*piece));
            progress.held += held.map(|piece| file.manifest.place(piece).len() as u64).sum::<u64>();
            progress.total += u64::from(file.manifest.size);
        }
        let pieces_left = (progress.total - progress.held).div_ceil(PIECE as u64) as u32;
        let is_arriving = self.arrivals.back().is_some_and(|at| now < *at + Timer::SteadySlack.period());
        let since = self.arrivals.front().filter(|_| is_arriving && self.arrivals.len() > 1);
        progress.left = since.map(|since| (now - *since) * pieces_left / (self.arrivals.len() as u32 - 1));
        (progress.total > 0).then_some(progress)
    }
}

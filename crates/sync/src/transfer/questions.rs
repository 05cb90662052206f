//! What the rest of the device asks about the bundles that are on the move.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::message::Interest;
use super::schedule::Transfer;
use super::{Depot, Name, PIECE, Swarm};
use crate::Peer;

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

impl<D: Depot> Swarm<D> {
    /// Whether much of what this peer has and we lack is already on its way, so that a round would be wasted.
    ///
    /// A peer can make this true of its own link at will. Of another link, only by delivering briskly.
    pub fn is_bringing(&self, now: Duration, link: Peer) -> bool {
        let brings = |transfer: &Transfer| {
            let serves =
                transfer.stance_of(link).filter(|stance| stance.role == Interest::Serve && transfer.role.needs());
            serves.is_some_and(|stance| stance.distance == Some(0) || self.is_relied_on(now, transfer))
        };
        self.transfers.values().any(brings)
    }

    /// Whether it is too soon to tell what this peer can bring.
    pub fn is_unexplained(&self, now: Duration, link: Peer) -> bool {
        self.peers.get(&link).is_some_and(|peer| now < peer.unexplained_until)
    }

    /// The mark of the round that asked for a bundle which has stalled, if this peer has its blocks.
    pub fn asked_at(&self, now: Duration, link: Peer) -> Option<u32> {
        let has_blocks = |one: &&Transfer| one.stance_of(link).is_some_and(|stance| stance.role == Interest::Serve);
        let stalled = self.transfers.values().filter(|one| one.role == Interest::Fetch && !one.is_brisk(now));
        stalled
            .filter(has_blocks)
            .filter_map(|one| Some((one.progress(), one.stock.memo.asked_at?)))
            .max()
            .map(|(_, mark)| mark)
    }

    /// Whether all the blocks of this bundle are known to be held.
    pub fn is_admitted(&self, name: Name) -> bool {
        self.transfers.get(&name).is_some_and(|transfer| transfer.admitted)
    }

    /// Whether a sequel can be added without pushing out a bundle that is to be fetched before it. A peer that keeps up
    /// is not held back by others.
    pub fn has_room_for_sequel(&self, now: Duration, link: Peer) -> bool {
        let awaited = || self.transfers.values().filter(|one| one.is_awaited(now));
        let theirs = awaited().filter(|one| one.neighbours.get(&link).is_some_and(|them| them.awaits));
        theirs.count() <= 1 || awaited().count() < self.policy.most_bundles() / 2
    }

    /// Whether this peer is fetching a bundle of blocks that we hold.
    pub fn is_behind(&self, link: Peer) -> bool {
        let fetches = |one: &Transfer| one.stance_of(link).is_some_and(|stance| stance.role == Interest::Fetch);
        self.transfers.values().any(|one| one.role == Interest::Serve && fetches(one))
    }

    /// Whether this peer has whole bundles, and the blocks of them all and of their sequels seem to be held.
    pub fn has_given_all<S: BlockStore>(&self, lattice: &Lattice<S>, link: Peer) -> bool {
        let theirs = || self.transfers.values().filter(|one| one.is_whole_at(link));
        theirs().next().is_some() && theirs().all(|one| one.is_spent(lattice))
    }

    /// The other peers whose bundles have some of the blocks that we lack of this one's.
    pub fn rivals<S: BlockStore>(&self, lattice: &Lattice<S>, link: Peer) -> impl Iterator<Item = Peer> {
        let theirs = self.transfers.values().filter(|one| one.is_whole_at(link) && !one.is_spent(lattice));
        let overlap =
            |one: &Transfer, other: &Transfer| one.stock.manifest.sample.overlaps(&other.stock.manifest.sample);
        let alike = theirs.flat_map(|one| self.transfers.values().filter(move |other| overlap(one, other)));
        let alike: Vec<_> = alike.filter(|other| !other.is_spent(lattice)).collect();
        self.peers.keys().copied().filter(move |peer| *peer != link && alike.iter().any(|one| one.is_whole_at(*peer)))
    }

    /// The peers who say that they have this bundle's blocks.
    pub fn servers(&self, name: Name) -> impl Iterator<Item = Peer> {
        let serves = move |link: &Peer| Some(self.transfers.get(&name)?.stance_of(*link)?.role == Interest::Serve);
        self.peers.keys().copied().filter(move |link| serves(link) == Some(true))
    }

    /// How many bundles are needed and all here.
    pub fn whole(&self) -> usize {
        self.transfers.values().filter(|one| one.role.needs() && one.stock.is_complete()).count()
    }

    /// How the fetching is going, if there is any.
    pub fn progress(&self, now: Duration) -> Option<Progress> {
        let mut progress = Progress::default();
        for stock in self.transfers.values().filter(|one| one.role == Interest::Fetch).map(|one| &one.stock) {
            let held = (1..stock.manifest.pieces()).filter(|piece| stock.held.contains(*piece));
            progress.held += held.map(|piece| stock.manifest.place(piece).len() as u64).sum::<u64>();
            progress.total += u64::from(stock.manifest.size);
        }
        let pieces_left = (progress.total - progress.held).div_ceil(PIECE as u64) as u32;
        let since = self.arrivals.front().filter(|_| self.arrivals.len() > 1);
        progress.left = since.map(|since| (now - *since) * pieces_left / (self.arrivals.len() as u32 - 1));
        (progress.total > 0).then_some(progress)
    }
}

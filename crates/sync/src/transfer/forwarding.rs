//! Forwarding to the ledger a bundle that was packed for another device, piece by piece as it arrives.
//!
//! The ledger anchors a bundle as it goes in, and this one may have a loser whose rival the ledger lacks. So the ledger fetches it only
//! while a gateway *endorses* it, and admits a slice only once such a gateway has admitted that slice too, and has sent those rivals ahead.
//! See `journal/uploading-gateway.md`.

use kestrel_lattice::{BlockStore, Lattice, RefRanges};

use super::swarm::Member;
use super::{BundleId, Interest, Message, Outbox, PieceStore, Slices, Swarm, Transfers};
use crate::{Peer, Role};

/// Somebody else's bundle, which a gateway could forward to the ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Forwardable {
    /// Which.
    pub id: BundleId,
    /// How many of its slices the gateway has admitted.
    pub slices: u8,
}

impl<D: PieceStore> Transfers<D> {
    /// The bundles that the ledger, which is this peer, has heard of and is to be told more of: those that are arriving
    /// here, and those that it has begun.
    pub fn forwardable_to<S: BlockStore>(&self, lattice: &Lattice<S>, ledger: Peer) -> Vec<Forwardable> {
        let mut bundles = Vec::new();
        for swarm in self.swarms.values().filter(|swarm| swarm.duty.is_none()) {
            let Some(member) = swarm.members.get(&ledger) else { continue };
            // The gateway may pack the very bundle that it has endorsed, and the ledger still waits for its slices.
            if swarm.file.memo.packed_at.is_some() && member.told_slices.is_none() {
                continue;
            }
            let Some(state) = member.state().filter(|state| state.interest != Interest::Serve) else { continue };
            let is_begun = member.told_slices.is_some() || state.interest.needs() || member.held.count() > 1;
            let is_declined = member.told_slices.is_some_and(|told| !told.is_endorsed);
            if (swarm.interest == Interest::Fetch || is_begun) && !is_declined {
                bundles.push(Forwardable { id: swarm.file.id, slices: swarm.slices_held(lattice) });
            }
        }
        bundles
    }

    /// Tells the ledger whether it may take those slices. A bundle that is not endorsed once is not offered again on that link.
    pub fn endorse(&mut self, ledger: Peer, bundle: Forwardable, is_endorsed: bool) -> bool {
        let member = self.swarms.get_mut(&bundle.id).and_then(|swarm| swarm.members.get_mut(&ledger));
        let slices = Slices { admitted: bundle.slices, is_endorsed };
        member.is_some_and(|member| member.tell_slices(ledger, bundle.id, slices, &mut self.out))
    }

    /// Whether this peer is the ledger, and is fetching a bundle that this gateway has endorsed.
    pub fn is_forwarding_to(&self, peer: Peer) -> bool {
        let mut members = self.swarms.values().filter_map(|swarm| swarm.members.get(&peer));
        members.any(|member| member.needs() && member.told_slices.is_some_and(|told| told.is_endorsed))
    }

    /// Notes that the slice which is being unpacked has brought these blocks.
    pub fn note_brought(&mut self, id: BundleId, blocks: std::ops::Range<u32>) {
        if let Some(swarm) = self.swarms.get_mut(&id) {
            swarm.brought.resize(swarm.brought.len().max(swarm.slices_in + 1), RefRanges::default());
            swarm.brought[swarm.slices_in].push(blocks);
        }
    }

    /// The blocks that large bundles have brought in this run, and that this peer holds too, by its own word.
    pub fn brought_and_held_by(&self, peer: Peer) -> RefRanges {
        let mut ranges = Vec::new();
        for swarm in self.swarms.values().filter(|swarm| !swarm.brought.is_empty()) {
            let slices = swarm.members.get(&peer).map_or(0, Member::slices_admitted);
            ranges.extend(swarm.brought.iter().take(slices).flat_map(|blocks| blocks.ranges().iter().cloned()));
        }
        RefRanges::from_iter(ranges)
    }

    /// Tells the neighbours who know of a bundle how many of its slices are in. The ledger is told by [`Transfers::endorse`].
    pub(super) fn tell_neighbours_of_slices<S: BlockStore>(&mut self, lattice: &Lattice<S>) {
        if self.role.anchors() {
            return;
        }
        for swarm in self.swarms.values_mut().filter(|swarm| swarm.interest == Interest::Fetch && swarm.slices_in > 0) {
            let slices = Slices { admitted: swarm.slices_held(lattice), is_endorsed: false };
            for (&peer, member) in swarm.members.iter_mut().filter(|(_, member)| member.state().is_some()) {
                if !Role::of(lattice.network(), &self.links[&peer].address).anchors() {
                    member.tell_slices(peer, swarm.file.id, slices, &mut self.out);
                }
            }
        }
    }
}

impl Swarm {
    /// On the ledger, whether it is a bundle that only a gateway's endorsement lets it take.
    pub fn needs_endorsement(&self) -> bool {
        self.role.anchors() && !self.is_solicited()
    }

    /// The most slices that any gateway endorses. None if no gateway endorses the bundle.
    pub fn endorsed_slices(&self) -> Option<usize> {
        self.members.values().filter_map(Member::endorsed_slices).max()
    }

    /// Whether this neighbour says that it holds the blocks of the slice that is next here.
    pub fn is_next_slice_held_by(&self, peer: Peer) -> bool {
        self.members.get(&peer).is_some_and(|member| member.slices_admitted() > self.slices_in)
    }

    /// Whether this gateway endorses that slice.
    pub fn is_next_slice_endorsed_by(&self, peer: Peer) -> bool {
        self.members.get(&peer).and_then(Member::endorsed_slices) > Some(self.slices_in)
    }

    fn slices_held<S: BlockStore>(&self, lattice: &Lattice<S>) -> u8 {
        // After a restart, only the sketch shows that the bundle was admitted.
        let is_all_in = self.interest == Interest::Serve && self.file.is_complete() && self.is_held(lattice);
        (if is_all_in { self.file.slices() } else { self.slices_in }) as u8
    }
}

impl Member {
    fn slices_admitted(&self) -> usize {
        match self.state() {
            Some(state) if state.interest == Interest::Serve => usize::MAX,
            Some(_) => self.slices.admitted.into(),
            None => 0,
        }
    }

    fn endorsed_slices(&self) -> Option<usize> {
        if self.state().is_some() && self.slices.is_endorsed { Some(self.slices.admitted.into()) } else { None }
    }

    /// Returns whether that is news to it.
    fn tell_slices(&mut self, peer: Peer, id: BundleId, slices: Slices, out: &mut Outbox) -> bool {
        if self.told_slices == Some(slices) {
            return false;
        }
        self.told_slices = Some(slices);
        out.push((peer, Message::Slices(id, slices)));
        true
    }
}

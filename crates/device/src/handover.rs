//! The alarm when the ledger signs one number twice, and passing on the handover to a new key that ends it.

use kestrel_lattice::{BlockStore, Lattice};
use kestrel_store::Disk;
use kestrel_sync::{Peer, gossip};

use super::{Device, Message};

/// What the device last saw of its lattice.
pub(super) struct Alarm {
    is_raised: bool,
    resets: u32,
}

impl Alarm {
    pub fn new(lattice: &Lattice<impl BlockStore>) -> Self {
        Self { is_raised: false, resets: lattice.resets() }
    }
}

impl<D: Disk> Device<D> {
    /// Begins every link, so that a peer knows the new key before it meets anything that the key has signed.
    pub(super) fn tell_handover(&mut self, peer: Peer) {
        let network = self.light_wallet().map_or(self.lattice.network(), |light| light.held().network());
        if let Some(carrier) = network.handover().cloned() {
            self.send(peer, Message::Gossip(gossip::Message::Checkpoints(vec![carrier])));
        }
    }

    /// The number that the ledger is known to have signed twice, until the agency names a new key.
    pub fn equivocation(&self) -> Option<u64> {
        self.light_wallet().map_or(self.lattice.equivocation(), |light| light.equivocation().map(|(number, _)| *number))
    }

    /// Passes on the proof of that, where one end is a light wallet. Between full nodes gossip does so.
    pub(super) fn tell_equivocation(&mut self, peer: Peer) {
        let proof = match self.light_wallet() {
            Some(light) => light.equivocation().map(|(_, proof)| proof.clone()).unwrap_or_default(),
            None if self.is_light_peer(peer) => gossip::rival_checkpoints(&self.lattice).take(3).flatten().collect(),
            None => Vec::new(),
        };
        if !proof.is_empty() {
            self.send(peer, Message::Gossip(gossip::Message::Checkpoints(proof)));
        }
    }

    pub(super) fn watch_ledger(&mut self) {
        let equivocation = self.equivocation();
        if let Some(number) = equivocation.filter(|_| !self.alarm.is_raised) {
            tracing::error!(
                number,
                "ALARM: the ledger has signed two checkpoints with one number; no later one will count"
            );
            Vec::from_iter(self.neighbours.keys().copied()).into_iter().for_each(|peer| self.tell_equivocation(peer));
        }
        self.alarm.is_raised = equivocation.is_some();
        if std::mem::replace(&mut self.alarm.resets, self.lattice.resets()) != self.lattice.resets() {
            tracing::warn!(ledger = %self.lattice.network().ledger().address(), "the agency has named a new ledger key");
            // All that was said of checkpoints on each link is out of date, and so may be who is the ledger.
            self.hang_up_all();
        }
    }
}

//! The alarm when the ledger signs one number twice, and passing on the new ledger key that ends it.
//!
//! Every node sends the handover first on every link. One that learns of it keeps its links, restarts the protocol on each, and opens
//! its circuits again. A link from the old key is told of the handover, and is not heard.
//!
//! - A full node first inserts the rest of a bundle that is partly in, since its checkpoints come last. If those are no longer believed, only its
//!   signed chains go in. If the disk fills meanwhile, it says `switching_ledger` and answers 507 until it has room.
//! - It keeps its verdicts until it has every repeat, while its count goes back to the last shared checkpoint and up again.
//! - While it is behind, it cannot pass on the old checkpoints after its last milestone. Those are about 500,000 blocks apart.
//! - A light wallet takes no more roots or leaves of the old key, and keeps each leaf until one of the new key's contradicts it.

use std::io;

use kestrel_store::Disk;
use kestrel_sync::{Peer, gossip};

use crate::Device;
use crate::node::any_role::AnyRole;

/// What the device last saw of its role.
#[derive(Default)]
pub(crate) struct Alarm {
    is_raised: bool,
    /// The latest link from a ledger key that has been replaced. It is no neighbour.
    pub replaced_ledger: Option<Peer>,
}

impl<D: Disk> Device<D> {
    /// Begins every link, so that a peer knows the new key before it meets anything that the key has signed.
    pub(crate) fn tell_ledger_key(&mut self, peer: Peer) {
        if let Some(checkpoint) = self.node.role.network().handover().cloned() {
            self.cx.send(peer, gossip::Message::Checkpoints(vec![checkpoint]));
        }
    }

    /// Passes on the proof of an equivocation, where one end is a light wallet. Between full nodes gossip does so.
    pub(crate) fn tell_equivocation(&mut self, peer: Peer) {
        if self.node.role.equivocation().is_some() && self.cx.exchange.has_link(peer) {
            self.cx.send(peer, gossip::Message::Checkpoints(self.node.role.proof_of_equivocation()));
        }
    }

    pub(crate) fn watch_ledger_key(&mut self) -> io::Result<()> {
        if self.is_admitting() {
            self.wallet.sync_signed(&mut self.cx);
        }
        if let AnyRole::Full(full) = &mut self.node.role {
            full.follow_next_network(&mut self.cx);
        }
        let equivocation = self.node.role.equivocation();
        if let Some(number) = equivocation
            && !self.alarm.is_raised
        {
            tracing::error!(
                number,
                "ALARM: the ledger has signed two checkpoints with one number; no later one will count"
            );
            Vec::from_iter(self.cx.neighbours.keys().copied())
                .into_iter()
                .for_each(|peer| self.tell_equivocation(peer));
        }
        self.alarm.is_raised = equivocation.is_some();

        if !self.node.has_unheeded_ledger_key() {
            return Ok(());
        }
        self.node.heeded_ledger_keys = self.node.role.ledger_keys();
        tracing::warn!(ledger = %self.node.role.network().ledger().address(), "the agency has named a new ledger key");
        // All that was said of checkpoints on each link is out of date, and so may be who is the ledger.
        let links = self.end_epochs();
        if let Some(account) = &mut self.wallet.account {
            account.earlier_finality.follow_key_rotation();
        }
        // A light wallet has dropped the blocks that its void leaves stood for. Only her wallet log has those.
        // A full node may have dropped blocks too, which the owner's history must then forget.
        let has_dropped_blocks = match &mut self.node.role {
            AnyRole::Light(_) => true,
            AnyRole::Full(full) => full.forget_void_blocks() || full.serving_stand_in().is_some(),
        };
        if has_dropped_blocks {
            self.wallet.open_account(&mut self.node, &mut self.cx)?;
        }
        self.wallet.await_guarded_finality(&self.node);
        links.into_iter().for_each(|(link, key)| self.restart_link(link, key));
        Ok(())
    }
}

//! The owner's neighbours, and what they know of her chain.

use kestrel_lattice::{Address, BlockId, Chain, Checkpoint, Network, Proof, Run, Verdict};
use kestrel_proof::{Base, Verified};
use kestrel_sync::{Clock, Peer};

use super::Owner;
use crate::{KeepRequest, LogEntry, Unsaved, View};

impl Owner {
    /// A link or a circuit has come up. Its other end is to be sent [`crate::Message::HeadRequest`].
    pub fn link_up(&mut self, clock: &Clock, peer: Peer, address: Address) {
        self.comparison.link_up(clock.now(), peer);
        self.witnesses.link_up(peer, address);
    }

    /// A link or a circuit has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.comparison.link_down(peer);
        self.witnesses.link_down(peer);
    }

    /// A neighbour has said that it is a light wallet.
    pub fn note_light(&mut self, peer: Peer) {
        self.witnesses.note_light(peer);
    }

    /// Takes a neighbour's word for her highest block there. Returns that block if she should fetch it.
    pub fn hear_head_reply(
        &mut self,
        clock: &Clock,
        view: &dyn View,
        peer: Peer,
        is_caught_up: bool,
        head: Option<BlockId>,
    ) -> Option<BlockId> {
        let head = head.filter(|head| head.account == self.address);
        if !self.comparison.hear(clock.now(), peer, is_caught_up, head) {
            return None;
        }
        if head.is_some_and(|head| !view.holds(&head)) {
            return head;
        }
        let ours = view.head().map_or(0, |head| head.seq + 1);
        self.witnesses.note_height(peer, head.map_or(0, |head| head.seq.saturating_add(1)), ours);
        None
    }

    /// Takes note of what evidence proves of her own chain. Call it after her store has taken what it can of that.
    pub fn note_own_blocks(&mut self, view: &dyn View, evidence: &Verified) {
        for base in evidence.bases() {
            if let Base::Leaf(_, proof) = base
                && proof.account() == self.address
            {
                self.comparison.prove(proof.leaf.head);
            }
        }
        for run in evidence.runs().iter().filter(|run| run.last().account == self.address) {
            let (last, is_signed) = (run.last(), run.run().proof.is_some());
            if is_signed && Some(last) != self.last_logged {
                self.authorship.note_signature(last);
            }
            // A held block must not take the place of a lower one that she lacks, on a branch that may yet win.
            if view.holds(&last) && self.later_block().is_some() {
                continue;
            }
            if self.comparison.prove(last) && !view.holds(&last) && is_signed {
                // Its proof may be an aggregate, so she signs it again. A run that only a leaf vouches for may be a forgery.
                let proof = Some(Proof::Signed(self.key.sign_block(&last)));
                self.returned = Some(Run { proof, ..run.run().clone() });
            }
        }
    }

    /// The same for a checkpoint that names a block of hers, and those after it as far as one that is signed.
    pub fn note_own_anchors(&mut self, network: &Network, chain: &[Checkpoint]) {
        let Some(head) = chain.first().and_then(|first| first.heads.iter().find(|head| head.account == self.address))
        else {
            return;
        };
        let is_authentic = chain.len() as u64 <= Chain::SIGNED_EVERY
            && Chain::uncovered(network, chain).is_none()
            && !chain.iter().any(|checkpoint| checkpoint.is_forged(network));
        if is_authentic {
            self.comparison.prove(*head);
        }
    }

    /// The neighbours to ask for a receipt now. `next_hop` is her way to a full node.
    pub fn seek_witnesses(&mut self, clock: &Clock, view: &dyn View, next_hop: Option<Peer>) -> Vec<KeepRequest> {
        let unsaved = self.orders.unsaved();
        let Some(newest) = unsaved.keys().rev().find(|id| view.holds(id)) else { return Vec::new() };
        self.witnesses.seek(clock, *newest, unsaved, next_hop)
    }

    /// A neighbour has shown that it holds this block of hers.
    pub fn note_witnessed(&mut self, peer: Peer, id: &BlockId) {
        self.witnesses.note_height(peer, id.seq.saturating_add(1), 0);
    }

    /// A neighbour has said that it has no room to be her witness.
    pub fn note_no_room(&mut self, peer: Peer) {
        self.witnesses.note_no_room(peer);
    }

    /// If one of her payments is not saved, why that is.
    pub fn why_unsaved(&self) -> Option<Unsaved> {
        if self.orders.unsaved().is_empty() { None } else { Some(self.witnesses.why_unsaved()) }
    }

    /// The entry for another device's word that it holds this block durably, if that saves any payment.
    pub fn saved_entry(&self, view: &dyn View, id: BlockId, witness: Address) -> Option<LogEntry> {
        if id.account != self.address || witness == self.address {
            return None;
        }
        Some(LogEntry::Saved { id, except: self.orders.uncovered_by(view, &id)?, witness })
    }

    /// The entry for her oldest unsaved payment, if the ledger has anchored it.
    pub fn anchored_entry(&self, view: &dyn View) -> Option<LogEntry> {
        let mut unsaved = self.orders.unsaved().keys().filter_map(|id| Some((id, view.payment(id)?.judgement)));
        let (id, judgement) = unsaved.find(|(_, judgement)| judgement.verdict != Verdict::Lost)?;
        if judgement.is_final { self.saved_entry(view, *id, view.network().ledger().address()) } else { None }
    }
}

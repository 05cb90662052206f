//! "Saved": the payer asks her neighbours to keep her block, and the first receipt is enough. Whom she asks, and when a
//! witness answers, is decided in [`kestrel_wallet`].

use kestrel_lattice::{Address, BlockId};
use kestrel_store::Disk;
use kestrel_sync::Peer;
use kestrel_wallet::{Keep, Message, Receipt};

use crate::{Context, Node, Offence, Wallet};

/// The payer's side.
impl<D: Disk> Wallet<D> {
    pub(crate) fn seek_witnesses(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let mut requests = std::mem::take(&mut account.unsent);
        requests.retain(|request| cx.neighbours.contains_key(&request.peer));
        requests.extend(account.owner.seek_witnesses(&cx.clock, &*node.role.view(), cx.transport.router.next_hop()));
        for request in requests {
            match node.role.evidence_for_witness(cx, &request) {
                Some(evidence) => {
                    self.order_tags.leave_with(cx, &account.owner, &*node.role.view(), request.peer);
                    cx.send(request.peer, Message::Keep(Keep { id: request.id, evidence }));
                }
                None => account.unsent.push(request),
            }
        }
    }

    pub(crate) fn hear_receipt(
        &mut self,
        node: &Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        receipt: &Receipt,
    ) -> Result<(), Offence> {
        cx.neighbour(peer).room.note_receipt(&receipt.id);
        let Some(account) = &mut self.account else { return Ok(()) };
        // The signature covers only the hash, so the rest of the id must be that of a payment of hers.
        if account.owner.is_saved(&receipt.id).is_none() {
            return Ok(());
        }
        account.owner.note_witnessed(peer, &receipt.id);
        let witness = &cx.neighbours[&peer];
        let Some(entry) = account.owner.saved_entry(&*node.role.view(), receipt.id, witness.address) else {
            return Ok(());
        };
        if !receipt.is_from(&witness.key) {
            return Err(Offence::Receipt);
        }
        self.record_saved(node, cx, entry);
        Ok(())
    }

    pub(crate) fn hear_no_room(&mut self, peer: Peer) -> Result<(), Offence> {
        if let Some(account) = &mut self.account {
            account.owner.note_no_room(peer);
        }
        Ok(())
    }

    /// Another device has signed that it holds this block of the owner's durably.
    pub(crate) fn note_confirmed(&mut self, node: &Node<D>, cx: &mut Context<D>, id: BlockId, witness: Address) {
        if let Some(entry) = self.owner().and_then(|owner| owner.saved_entry(&*node.role.view(), id, witness)) {
            self.record_saved(node, cx, entry);
        }
    }
}

/// The witness's side.
impl<D: Disk> Wallet<D> {
    pub(crate) fn hear_keep(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        keep: Keep,
    ) -> Result<(), Offence> {
        if keep.id.account != cx.address_of(peer) {
            return Err(Offence::NotItsOwn);
        }
        let neighbour = cx.neighbours.get_mut(&peer).expect("only a neighbour is heard");
        neighbour.witnessing.add(&cx.clock, keep.id);
        neighbour.head_exchange.note_shown(&keep.id);
        let verified = node.role.admit_keep(cx, peer, keep)?;
        self.note_own_blocks(node, cx, &verified);
        Ok(())
    }
}

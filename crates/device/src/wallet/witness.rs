//! "Saved": the payer asks her neighbours to keep her block, and the first receipt is enough. Whom she asks, and when a
//! witness answers, is decided in [`kestrel_wallet`].

use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_proof::{Builder, Evidence, Prover, Sources, TooLarge};
use kestrel_store::Disk;
use kestrel_sync::Peer;
use kestrel_wallet::{Answer, Keep, KeepRequest, Keeping, Message, Receipt, Store};

use crate::node::role::Role;
use crate::{Action, Context, Device, Offence};

/// A larger proof of funds is not sent unasked. A certified node's confirmation gets to the payee sooner, and if none is in
/// reach, she asks for the part that she lacks.
const UNASKED_PROOF_BYTES: usize = 16 << 10;

/// The payer's side.
impl<D: Disk> Device<D> {
    pub(crate) fn seek_witnesses(&mut self) {
        let Some(account) = &mut self.account else { return };
        let mut requests = std::mem::take(&mut account.unsent);
        requests.retain(|request| self.cx.neighbours.contains_key(&request.peer));
        requests.extend(account.owner.seek_witnesses(&self.cx.clock, &*self.role.view(), self.cx.router.next_hop()));
        for request in requests {
            match self.role.evidence_for_witness(&self.cx, &request) {
                Some(evidence) => {
                    self.order_tags.leave_with(&mut self.cx, &account.owner, &*self.role.view(), request.peer);
                    self.cx.send(request.peer, Message::Keep(Keep { id: request.id, evidence }));
                }
                None => account.unsent.push(request),
            }
        }
    }

    pub(crate) fn hear_receipt(&mut self, peer: Peer, receipt: &Receipt) -> Result<(), Offence> {
        self.cx.neighbour(peer).room.note_receipt(&receipt.id);
        let Some(account) = &mut self.account else { return Ok(()) };
        // The signature covers only the hash, so the rest of the id must be that of a payment of hers.
        if account.owner.is_saved(&receipt.id).is_none() {
            return Ok(());
        }
        account.owner.note_witnessed(peer, &receipt.id);
        let witness = &self.cx.neighbours[&peer];
        let Some(entry) = account.owner.saved_entry(&*self.role.view(), receipt.id, witness.address) else {
            return Ok(());
        };
        if !receipt.is_from(&witness.key) {
            return Err(Offence::Receipt);
        }
        self.record_saved(entry);
        Ok(())
    }

    pub(crate) fn hear_no_room(&mut self, peer: Peer) -> Result<(), Offence> {
        if let Some(account) = &mut self.account {
            account.owner.note_no_room(peer);
        }
        Ok(())
    }

    /// Another device has signed that it holds this block of the owner's durably.
    pub(crate) fn note_confirmed(&mut self, id: BlockId, node: Address) {
        if let Some(entry) = self.owner().and_then(|owner| owner.saved_entry(&*self.role.view(), id, node)) {
            self.record_saved(entry);
        }
    }
}

/// What goes with a request for a receipt. The witness fetches whatever else it lacks.
///
/// A full node gets the last few blocks. A light wallet gets a base too, since it may have dropped the one that it had,
/// and if it is the payee, the proof of funds.
pub(crate) fn evidence<D>(cx: &Context<D>, prover: &impl Prover, request: &KeepRequest) -> Evidence {
    let (id, witness) = (request.id, &cx.neighbours[&request.peer]);
    let unfetched = request.lacks_from.max(cx.exchange.own_height_at(request.peer));
    let first = if witness.is_light { unfetched } else { request.first_for_full_node() };
    let mut builder = Builder::new(prover, Evidence::MOST_BYTES * 3 / 4);
    builder.skip(move |block| block.account == id.account && block.seq < first.min(id.seq));
    let add_chain = |builder: &mut Builder<_>| builder.whole(usize::MAX, |builder| builder.add_chain_page(&id));
    if !witness.is_light {
        _ = add_chain(&mut builder);
        if request.lacks_from == 0 {
            _ = builder.add_base((id.account, 0), &[], 0);
        }
        return builder.finish_message().for_full_node();
    }

    let add_funds = |builder: &mut Builder<_>| builder.add_payment(&witness.address, &id, Sources::Fewest);
    let most = cx.config.proof_bytes.min(UNASKED_PROOF_BYTES);
    let funds = if request.is_payee { builder.whole(most, add_funds) } else { Err(TooLarge) };
    if funds.is_err()
        && let Ok(page_end) = add_chain(&mut builder)
        && let Some(base) = prover.start_before(&id)
    {
        _ = builder.add_base(base.id(), &[], 0);
        // The payee then knows that the pages in between are worth their room.
        if request.is_payee && page_end != id {
            _ = builder.whole(usize::MAX, |builder| builder.add_tail(&id, 1));
        }
    }
    builder.finish_message()
}

/// The witness's side.
impl<D: Disk> Device<D> {
    pub(crate) fn hear_keep(&mut self, peer: Peer, keep: Keep) -> Result<(), Offence> {
        if keep.id.account != self.cx.address_of(peer) {
            return Err(Offence::NotItsOwn);
        }
        let neighbour = self.cx.neighbours.get_mut(&peer).expect("only a neighbour is heard");
        neighbour.witnessing.add(&self.cx.clock, keep.id);
        neighbour.head_exchange.note_shown(&keep.id);
        let verified = self.role.admit_keep(&mut self.cx, peer, keep)?;
        self.note_own_blocks(&verified);
        Ok(())
    }

    /// Signs the receipts that are due. They leave once the role's log is synced.
    pub(crate) fn give_receipts(&mut self) {
        let asking = self.cx.neighbours.iter().filter(|(_, it)| !it.witnessing.is_idle()).map(|(peer, _)| *peer);
        for peer in Vec::from_iter(asking) {
            let mut witnessing = std::mem::take(&mut self.cx.neighbour(peer).witnessing);
            let answer = witnessing.answer(&mut Witness { role: &mut *self.role, cx: &mut self.cx, peer });
            self.cx.neighbour(peer).witnessing = witnessing;
            match answer {
                Some(Answer::Receipt(id)) => {
                    let receipt = Message::Receipt(Receipt::sign(&self.cx.identity.key, id));
                    self.cx.promises.push(Action::Send(peer, receipt.into()));
                    if self.full().is_some() {
                        self.expediter.late.add(self.cx.clock.now(), id);
                    }
                }
                Some(Answer::NoRoom) => self.cx.send(peer, Message::NoRoom),
                None => {}
            }
        }
    }
}

/// A role as the witness of one neighbour.
struct Witness<'a, D: Disk> {
    role: &'a mut dyn Role<D>,
    cx: &'a mut Context<D>,
    peer: Peer,
}

impl<D: Disk> Store for Witness<'_, D> {
    fn clock(&self) -> &kestrel_sync::Clock {
        &self.cx.clock
    }

    fn holds(&self, id: &BlockId) -> bool {
        self.role.holds_for_witness(id)
    }

    fn fetch(&mut self, id: BlockId) -> Keeping {
        if self.cx.storage_full { Keeping::Full } else { self.role.fetch_for_witness(self.cx, self.peer, id) }
    }

    fn keep(&mut self, id: BlockId, since: Duration) -> Keeping {
        if self.cx.storage_full { Keeping::Full } else { self.role.keep(self.cx, self.peer, id, since) }
    }
}

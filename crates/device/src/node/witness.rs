//! What a store does to get a payment saved: it proves the owner's block to a witness, and signs receipts for its neighbours.

use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_proof::{Builder, Evidence, Prover, Sources, TooLarge};
use kestrel_store::Disk;
use kestrel_sync::Peer;
use kestrel_wallet::{Answer, KeepRequest, Keeping, Message, Receipt, Store};

use crate::node::role::Role;
use crate::{Action, Context, Node};

/// A larger proof of funds is not sent unasked. A certified node's confirmation gets to the payee sooner, and if none is in
/// reach, she asks for the part that she lacks.
const UNASKED_PROOF_BYTES: usize = 16 << 10;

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

impl<D: Disk> Node<D> {
    /// Signs the receipts that are due. They leave once the role's log is synced.
    pub(crate) fn give_receipts(&mut self, cx: &mut Context<D>) {
        let asking = cx.neighbours.iter().filter(|(_, it)| !it.witnessing.is_idle()).map(|(peer, _)| *peer);
        for peer in Vec::from_iter(asking) {
            let mut witnessing = std::mem::take(&mut cx.neighbour(peer).witnessing);
            let answer = witnessing.answer(&mut Witness { role: &mut *self.role, cx, peer });
            cx.neighbour(peer).witnessing = witnessing;
            match answer {
                Some(Answer::Receipt(id)) => {
                    let receipt = Message::Receipt(Receipt::sign(&cx.identity.key, id));
                    cx.promises.push(Action::Send(peer, receipt.into()));
                    if self.full().is_some() {
                        self.late_blocks.add(cx.clock.now(), id);
                    }
                }
                Some(Answer::NoRoom) => cx.send(peer, Message::NoRoom),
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

//! A light gateway carries unanchored blocks between two processes of the ledger.
//!
//! The two share only what is anchored. One that does not sign may hold an owner's last block, while the other tells her where
//! her chain ends. A full gateway fetches such a block and passes it on, as it does any other.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref};
use kestrel_proof::{Builder, Evidence, FullProver};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use crate::{Context, GatewayMessage, Node};

/// More unanchored blocks are a backlog, which a bundle has brought and can bring again.
const MOST_BLOCKS: u32 = 4096;
const MOST_BYTES: usize = 32 << 10;

/// How far a process has told one light gateway of the blocks that it has not anchored.
pub(crate) struct Told {
    through: u32,
    /// How many blocks it held at that time. Those are told of next, unless they are anchored by then.
    mark: u32,
    at: Duration,
}

/// The gateway's side.
impl<D: Disk> Node<D> {
    fn ledger_links(&self, cx: &Context<D>) -> Vec<Peer> {
        let ledger = self.role.network().ledger();
        let links = cx.neighbours.iter().filter(|(peer, it)| it.key == *ledger && !peer.is_circuit());
        links.map(|(peer, _)| *peer).collect()
    }

    /// Asks each process afresh whenever a further one has linked.
    pub(super) fn ask_for_unanchored(&self, cx: &mut Context<D>) {
        let links = self.ledger_links(cx);
        let is_new = |peer: &Peer| !cx.neighbours[peer].gateway.has_asked_for_unanchored;
        if links.len() < 2 || self.full().is_some() || !links.iter().any(is_new) {
            return;
        }
        for peer in links {
            cx.neighbour(peer).gateway.has_asked_for_unanchored = true;
            cx.send(peer, GatewayMessage::WantUnanchored);
        }
    }

    pub(super) fn pass_on_unanchored(&self, cx: &mut Context<D>, from: Peer, chains: &Evidence) {
        for peer in self.ledger_links(cx).into_iter().filter(|peer| *peer != from) {
            cx.send(peer, GatewayMessage::Unanchored(chains.clone()));
        }
    }
}

/// The ledger's side.
impl<D: Disk> Node<D> {
    /// Answers at once, unless it has just done so. These blocks show nothing of its checkpoints, so the link may be unchecked.
    pub(crate) fn hear_want_unanchored(&self, cx: &mut Context<D>, peer: Peer) {
        let (blocks, at) = (self.lattice().len(), cx.clock.now());
        match cx.neighbours.get_mut(&peer).map(|neighbour| &mut neighbour.gateway.told_unanchored) {
            Some(Some(told)) => return told.through = 0,
            Some(told) => *told = Some(Told { through: blocks, mark: blocks, at }),
            None => {}
        }
        self.send_unanchored(cx, peer, 0..blocks);
    }

    pub(super) fn poll_unanchored(&self, cx: &mut Context<D>) {
        let (blocks, mut due) = (self.lattice().len(), Vec::new());
        for (&peer, neighbour) in &mut cx.neighbours {
            if let Some(told) = &mut neighbour.gateway.told_unanchored
                && told.through < blocks
                && cx.clock.expired(Timer::Unanchored, told.at)
            {
                due.push((peer, told.through..told.mark));
                *told = Told { through: told.mark, mark: blocks, at: cx.clock.now() };
                cx.clock.wake_after(Timer::Unanchored);
            }
        }
        due.into_iter().for_each(|(peer, blocks)| self.send_unanchored(cx, peer, blocks));
    }

    fn send_unanchored(&self, cx: &mut Context<D>, peer: Peer, blocks: Range<u32>) {
        let chains = unanchored_chains(self.lattice(), blocks);
        if !chains.runs.is_empty() {
            cx.send(peer, GatewayMessage::Unanchored(chains));
        }
    }
}

/// The chains that end in an unanchored winner among these blocks, the newest first, as far as they fit.
fn unanchored_chains(lattice: &Lattice<impl BlockStore>, blocks: Range<u32>) -> Evidence {
    let prover = FullProver::new(lattice, None);
    let (mut builder, mut accounts) = (Builder::new(&prover, MOST_BYTES), BTreeSet::new());
    if lattice.provisional() <= MOST_BLOCKS {
        let provisional = blocks.rev().map(Ref).filter(|at| !lattice.status(*at).is_final);
        for at in provisional.take(lattice.provisional() as usize) {
            let (account, id) = (lattice.fields(at).account, lattice.id(at));
            if !lattice.is_anchored(at) && lattice.is_winner(at) && lattice.has_proof(at) && accounts.insert(account) {
                _ = builder.whole(MOST_BYTES, |builder| builder.add_tail(&id, id.seq + 1 - lattice.anchored(account)));
            }
        }
    }
    builder.finish_message().for_full_node()
}

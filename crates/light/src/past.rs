//! Gets back the owner's last anchored blocks after a lost or old disk. A leaf hides them, and without them she would
//! pay a client's retry a second time. The wallets between her and a full node do not hold them, so they ask in turn.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::BlockId;
use kestrel_proof::{Builder, PartialLattice, Prover};
use kestrel_sync::{Clock, Peer, Requests, Timer};

use crate::exchange::{RETURNED_BLOCKS, add_past, update};
use crate::{Message, Purpose, Request};

/// So many requests of one link are passed on at a time.
const MOST_RELAYED: usize = 16;

/// The latest block that is not held, of those after `known` that lead to `head` and are not far below a leaf.
pub(crate) fn missing(held: &PartialLattice, head: &BlockId, known: Option<&BlockId>) -> Option<BlockId> {
    let anchored = held.newest(&head.account).map_or(0, |base| base.head.seq).min(head.seq);
    let lineage = std::iter::successors(Some(*head), |id| held.block(id)?.prev_id());
    let mut wanted = lineage.take_while(|id| id.seq > anchored.saturating_sub(RETURNED_BLOCKS) && Some(id) != known);
    wanted.find(|id| held.block(id).is_none())
}

#[derive(Default)]
pub(crate) struct Pasts {
    /// What each link has asked for that is not held here.
    relayed: BTreeMap<Peer, BTreeSet<BlockId>>,
    /// Those that have yet to be passed on.
    unasked: BTreeSet<(Peer, BlockId)>,
    asked: BTreeMap<Peer, Requests<BlockId>>,
}

impl Pasts {
    pub fn link_down(&mut self, peer: Peer) {
        self.relayed.remove(&peer);
        self.asked.remove(&peer);
    }

    pub fn hear(&mut self, peer: Peer, message: &Message, held: &PartialLattice) {
        let Message::Want(Request::Past(id)) = message else { return };
        if missing(held, id, None).is_some() {
            let relayed = self.relayed.entry(peer).or_default();
            if relayed.len() >= MOST_RELAYED {
                relayed.pop_first();
            }
            relayed.insert(*id);
            self.unasked.insert((peer, *id));
        }
    }

    /// Answers what it now can, and asks `sources` for the rest, and again and again for the owner's `own`.
    pub fn poll(
        &mut self,
        clock: &Clock,
        held: &PartialLattice,
        own: Option<BlockId>,
        sources: &[Peer],
    ) -> Vec<(Peer, Message)> {
        let mut out = Vec::new();
        for (peer, relayed) in &mut self.relayed {
            for id in relayed.extract_if(.., |id| missing(held, id, None).is_none()) {
                let mut builder = Builder::new(held);
                add_past(&mut builder, &id);
                out.push((*peer, update(Purpose::Owners, builder, Vec::new())));
            }
        }
        let unasked = std::mem::take(&mut self.unasked);
        for &peer in sources {
            let asked = self.asked.entry(peer).or_insert_with(|| Requests::new(Timer::ProofRequest));
            asked.expired(clock);
            let relayed = unasked.iter().filter(|(from, _)| *from != peer).map(|(_, id)| *id);
            let due = own.into_iter().chain(relayed).filter(|id| asked.ask(clock, *id));
            out.extend(due.map(|id| (peer, Message::Want(Request::Past(id)))));
        }
        out
    }
}

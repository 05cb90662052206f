//! How the ledger hears of a saved block in time, although its road is congested or a circuit is still opening.
//!
//! The block's owner may be starting elsewhere on an old disk. She asks the ledger where her chain ends, and waits only seconds.
//! So a device that holds a block which is late sends its *signed head* ahead, from hop to hop in the urgent lane. That is about
//! 200 bytes whatever the chain's length, and only the owner's key can make one. The ledger names it in answer to her head
//! query, and she then waits for the chain. If she has left the witness and the chain is short, it follows the same way.

mod late;
mod queue;

use std::time::Duration;

use kestrel_lattice::{BlockId, Run};
use kestrel_light::Destination;
use kestrel_proof::{Builder, Conflict, Evidence, FullProver, Prover};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use self::late::{LateBlocks, Part};
use self::queue::Queue;
use crate::any_role::AnyRole;
use crate::full::Full;
use crate::full::conflicts::is_shown;
use crate::{Device, Message};

/// The most bytes of a head, with its account's `open`, and of a chain.
const HEAD_BYTES: usize = 512;
const CHAIN_BYTES: usize = 8 << 10;
/// The bytes of heads that a device sends in a second, and of chains. Each has its own queue, so no chain delays a head.
const HEAD_RATE: u32 = 2 << 10;
const CHAIN_RATE: u32 = 1 << 10;

pub(crate) struct Expediter {
    pub late: LateBlocks,
    heads: Queue,
    chains: Queue,
}

impl Expediter {
    pub fn new() -> Self {
        Self { late: LateBlocks::default(), heads: Queue::new(HEAD_RATE), chains: Queue::new(CHAIN_RATE) }
    }

    fn push(&mut self, now: Duration, from: Option<Peer>, evidence: Evidence) {
        let bytes = evidence.bytes();
        if evidence.runs.is_empty() || bytes > CHAIN_BYTES {
            return;
        }
        let queue = if bytes <= HEAD_BYTES { &mut self.heads } else { &mut self.chains };
        queue.push(now, from, evidence);
    }
}

impl<D: Disk> Device<D> {
    /// A light wallet passes the blocks on unread, since it lacks most keys. So a forgery is no offence of the neighbour's.
    pub(crate) fn hear_expedited(&mut self, peer: Peer, evidence: Evidence) {
        if evidence.bytes() > CHAIN_BYTES {
            return;
        }
        if self.full().is_some() {
            let Ok(verified) = self.role.admit(&mut self.cx, peer, evidence.clone()) else { return };
            self.note_own_blocks(&verified);
            self.note_proved_conflict(&verified);
        }
        if self.hop_to_ledger().is_some_and(|next_hop| next_hop != peer) && !self.has_uploaded(&evidence) {
            self.expediter.push(self.cx.clock.now(), Some(peer), evidence);
        }
    }

    /// On a full node that has just been given this proof, sends it on if its blocks could not be kept. See `standings::unheld`.
    pub(crate) fn expedite_conflict(&mut self, peer: Peer, conflict: &Conflict, proof: Evidence) {
        let Some(full) = self.full() else { return };
        if !is_shown(&full.lattice, conflict) && !full.standings.clears(conflict) {
            self.expediter.push(self.cx.clock.now(), Some(peer), proof);
        }
    }

    /// Call it once all that the owner has signed is durable.
    pub(crate) fn expedite_late_blocks(&mut self) {
        let next_hop = self.hop_to_ledger();
        let gateway = self.route().and_then(|route| route.gateway());
        self.expediter.late.follow_gateway(gateway);
        if next_hop.is_some() {
            self.review_late_blocks();
            let is_absent = |id: &BlockId| {
                id.account != self.cx.identity.address()
                    && !self.cx.neighbours.iter().any(|(peer, it)| !peer.is_circuit() && it.address == id.account)
            };
            for (id, part) in self.expediter.late.take_due(&self.cx.clock, is_absent) {
                let evidence = self.evidence_to_expedite(&id, part);
                if !self.has_uploaded(&evidence) {
                    self.expediter.push(self.cx.clock.now(), None, evidence);
                }
            }
        } else {
            self.expediter.late.lose_route();
        }
        // The nearest neighbour keeps changing then, and all would be sent again to each.
        if gateway.is_none() && self.cx.floor.is_losing_ledger(&self.cx.clock) {
            return;
        }
        for queue in [&mut self.expediter.heads, &mut self.expediter.chains] {
            for (peer, evidence) in queue.poll(&self.cx.clock, next_hop) {
                self.cx.send(peer, Message::Expedited(evidence));
            }
        }
    }

    /// Whether this is a gateway whose gossip has these blocks. They only look late, since the ledger is pacing its pushes.
    fn has_uploaded(&self, evidence: &Evidence) -> bool {
        let (Some(full), Some(uplink)) = (self.full(), self.hop_to_ledger()) else { return false };
        let is_held = |run: &Run| run.last_id(full.lattice.network()).is_ok_and(|id| full.lattice.find(&id).is_some());
        full.gossip.is_paced(uplink) && !full.sessions.is_paused_by(uplink) && evidence.runs.iter().all(is_held)
    }

    fn review_late_blocks(&mut self) {
        match &self.role {
            AnyRole::Light(light) => {
                let blocks = light.wallet.undelivered_witnessed(&self.cx.clock);
                self.expediter.late.replace_all(self.cx.clock.now(), blocks);
            }
            AnyRole::Full(full) => {
                let has_no_gossip = self.light_next_hop().is_some()
                    && self.upward_circuits().all(|peer| full.sessions.is_paused_by(peer));
                self.expediter.late.follow_lattice(&self.cx.clock, &full.lattice, has_no_gossip);
            }
        }
    }

    fn evidence_to_expedite(&self, id: &BlockId, part: Part) -> Evidence {
        match &self.role {
            AnyRole::Full(full) => {
                let anchored = full.lattice.account(&id.account).map_or(0, |account| full.lattice.anchored(account));
                let (prover, anchored) = (FullProver::new(&full.lattice, None), anchored.saturating_sub(1));
                let unshared = self.own_blocks_since_saved(full, id);
                if unshared > 1 {
                    let evidence = evidence_of(&prover, id, anchored, Some(unshared));
                    // Too many receives are most likely on their way. Too many payments that no witness has taken are not.
                    if !evidence.runs.is_empty() || self.unsaved() > 0 {
                        return evidence;
                    }
                }
                evidence_of(&prover, id, anchored, part.blocks(id, anchored))
            }
            AnyRole::Light(light) => {
                let held = light.wallet.held();
                let anchored = held.start_before(id).map_or(0, |base| base.head.seq);
                evidence_of(held, id, anchored, part.blocks(id, anchored))
            }
        }
    }

    /// How many of the owner's blocks lead from her last saved or anchored one to this. Only this disk may have them, so they go
    /// together. If it were lost, a head alone would leave her waiting for a chain that nobody has.
    fn own_blocks_since_saved(&self, full: &Full<D>, last: &BlockId) -> u32 {
        let Some(account) = full.lattice.account(&last.account) else { return 0 };
        if last.account != self.cx.identity.address() {
            return 0;
        }
        let newest_first = full.lattice.unanchored(account).iter().rev().map(|at| full.lattice.id(*at));
        let up_to_last = newest_first.skip_while(|id| id.seq > last.seq).take(Run::PAGE as usize);
        up_to_last.take_while(|id| self.is_saved(id) != Some(true)).count() as u32
    }

    /// Relays give up a route that is congested for long, and its urgent lane may work all the same.
    fn hop_to_ledger(&self) -> Option<Peer> {
        match self.route() {
            Some(route) if route.destination == Destination::Ledger => self.cx.router.next_hop(),
            _ => self.cx.floor.nearest_to_ledger(),
        }
    }
}

/// It is empty if the block has no signature of its own here, or the chain is too long. The ledger has the chain up to `anchored`.
/// It has so many blocks, or else only the signed head.
fn evidence_of(prover: &impl Prover, id: &BlockId, anchored: u32, blocks: Option<u32>) -> Evidence {
    let mut builder = Builder::new(prover, CHAIN_BYTES);
    match blocks {
        None => builder.add_signature(id, HEAD_BYTES),
        Some(blocks) => _ = builder.whole(usize::MAX, |builder| builder.add_tail(id, blocks)),
    }
    // The ledger may not know the account's key yet.
    if anchored == 0 {
        _ = builder.add_base((id.account, 0), &[], 0);
    }
    builder.finish_message().for_full_node()
}

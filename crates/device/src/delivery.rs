//! A block that a full node has witnessed goes towards the ledger at once.
//!
//! Its payer may lose her disk, and ask the ledger where her chain ends. She waits some seconds for that, and a circuit
//! batches for longer. So the witness sends the block ahead of the batch, and so does each full node after it that still has
//! a circuit on its route. Elsewhere the gossip is fast enough, and nothing is sent.
//!
//! A receive has no witness, so a full node sends its owner's receives ahead itself. Blocks that must wait their turn are
//! [announced](crate::waiting_blocks).

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_light::{AccountFilter, Query};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};
use kestrel_wallet::Message;

use crate::role::AnyRole;
use crate::{Device, Offence};

/// So many accounts' blocks are remembered, and so many go in one message. The rest are left to the batch.
const MOST_REMEMBERED: usize = 256;
const MOST_AT_ONCE: usize = 8;

/// The last block of each account that has been witnessed lately, here or further from the ledger.
#[derive(Default)]
pub(crate) struct Deliveries {
    /// Oldest first.
    blocks: VecDeque<Delivery>,
    sent_at: Option<Duration>,
}

struct Delivery {
    id: BlockId,
    /// None for a receive of the owner's.
    from: Option<Peer>,
    since: Duration,
    is_done: bool,
}

impl Deliveries {
    /// The accounts whose blocks will not be in the next two messages.
    fn queued(&self, now: Duration) -> AccountFilter {
        let unsent = self.blocks.iter().filter(|it| !it.is_done && !it.has_expired(now));
        let mut accounts = AccountFilter::default();
        unsent.skip(2 * MOST_AT_ONCE).for_each(|delivery| accounts.insert(&delivery.id.account));
        accounts
    }
}

impl Delivery {
    fn has_expired(&self, now: Duration) -> bool {
        now >= self.since + Timer::LongestBatch.period()
    }
}

/// What is known of one neighbour.
#[derive(Default)]
pub(crate) struct DeliveryLink {
    /// Whether it has said that its route has a circuit, and what it was last told of this node's.
    pub is_behind_circuit: bool,
    told: bool,
    /// The last block of its own that it has sent through this node in a query.
    queried: Option<BlockId>,
}

impl<D: Disk> Device<D> {
    /// A full node has signed a receipt for this block, or has been passed it, or its owner has signed it as a receive.
    pub(crate) fn deliver(&mut self, from: Option<Peer>, id: BlockId) {
        let blocks = &mut self.deliveries.blocks;
        let delivery = Delivery { id, from, since: self.cx.clock.now(), is_done: false };
        if let Some(index) = blocks.iter().position(|it| it.id.account == id.account) {
            if blocks[index].id.seq >= id.seq {
                return;
            }
            if !blocks[index].is_done {
                blocks[index].id = id;
                return;
            }
            blocks.remove(index);
        }
        if blocks.len() == MOST_REMEMBERED
            && let Some(oldest) = blocks.pop_front()
            && !oldest.is_done
        {
            self.cx.waiting_blocks.leave_to_batch(self.cx.clock.now(), &oldest.id.account);
        }
        blocks.push_back(delivery);
    }

    pub(crate) fn hear_witnessed(&mut self, peer: Peer, evidence: Evidence) -> Result<(), Offence> {
        let (AnyRole::Full(full), false) = (&mut self.role, self.cx.is_light(peer)) else { return Ok(()) };
        for id in full.take_witnessed(&mut self.cx, peer, evidence)? {
            self.deliver(Some(peer), id);
        }
        Ok(())
    }

    /// A light wallet's query does the same job, if it has left.
    pub(crate) fn note_delivering_query(&mut self, peer: Peer, query: &Query) {
        let neighbour = self.cx.neighbour(peer);
        if query.question.asker == neighbour.address {
            let own = query.evidence.runs.iter().rfind(|run| run.account == neighbour.address);
            let last = own.and_then(|run| run.last_id(self.role.network()).ok());
            neighbour.delivery.queried = neighbour.delivery.queried.max(last);
        }
    }

    pub(crate) fn poll_deliveries(&mut self) {
        let next_hop = self.cx.router.next_hop().filter(|peer| self.cx.neighbours.contains_key(peer));
        if let Some(wallet) = self.light_wallet() {
            let waiting = next_hop.map(|peer| wallet.waiting_accounts(&self.cx.clock, self.cx.address_of(peer)));
            return self.announce_waiting_blocks(next_hop, waiting);
        }
        let (next_full_node, is_behind_circuit) = match next_hop {
            Some(peer) if self.cx.is_light(peer) => (self.circuit_on_route(), true),
            Some(peer) => (Some(peer), self.cx.neighbours[&peer].delivery.is_behind_circuit),
            None => (None, false),
        };
        let upstream = if is_behind_circuit { next_full_node } else { None };
        let mut news = Vec::new();
        // A neighbour's first reply comes after its hello, so it is known by then whether it is light.
        for (&peer, neighbour) in self.cx.neighbours.iter_mut().filter(|(_, it)| it.head_exchange.is_caught_up) {
            if !peer.is_circuit() && !neighbour.is_light && neighbour.delivery.told != upstream.is_some() {
                neighbour.delivery.told = upstream.is_some();
                news.push((peer, Message::BehindCircuit(upstream.is_some())));
            }
        }
        self.cx.send_all(news);
        let queued = upstream.map(|_| self.deliveries.queued(self.cx.clock.now()));
        self.announce_waiting_blocks(next_full_node.or(next_hop), queued);
        if let Some(upstream) = upstream {
            self.send_deliveries(upstream);
        }
    }

    fn send_deliveries(&mut self, upstream: Peer) {
        let (AnyRole::Full(full), Deliveries { blocks, sent_at }, cx) = (&self.role, &mut self.deliveries, &self.cx)
        else {
            return;
        };
        blocks.retain(|it| !it.has_expired(cx.clock.now()));
        if blocks.iter().all(|it| it.is_done) {
            return;
        }
        // The gossip gives her receives to a neighbour at once, and she may not be there to send them after the gap.
        let is_urgent = !upstream.is_circuit() && blocks.iter().any(|it| it.from.is_none() && !it.is_done);
        if !is_urgent && sent_at.is_some_and(|at| !cx.clock.expired(Timer::DeliveryGap, at)) {
            return;
        }
        let mut due = Vec::new();
        for delivery in blocks.iter_mut().filter(|it| !it.is_done) {
            // The gossip may still be fetching the blocks before it.
            let Some(at) = full.lattice.find(&delivery.id) else { continue };
            let light_payer = delivery.from.and_then(|peer| cx.neighbours.get(&peer)).filter(|it| it.is_light);
            let is_in_query = light_payer.is_some_and(|it| it.delivery.queried >= Some(delivery.id));
            if is_in_query || delivery.from == Some(upstream) || full.lattice.is_anchored(at) {
                delivery.is_done = true;
            } else if light_payer.is_none() || cx.clock.expired(Timer::PayersQuery, delivery.since) {
                delivery.is_done = true;
                due.push(at);
            }
            if due.len() == MOST_AT_ONCE {
                break;
            }
        }
        if !due.is_empty() {
            *sent_at = Some(cx.clock.now());
            cx.clock.wake_after(Timer::DeliveryGap);
            let evidence = full.latest_runs(&due);
            self.cx.send(upstream, Message::Witnessed(evidence));
        }
    }
}

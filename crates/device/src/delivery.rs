//! A block that a full node has witnessed goes towards the ledger at once.
//!
//! Its payer may lose her disk, and ask the ledger where her chain ends. She waits some seconds for that, and a circuit
//! batches for longer. So the witness sends the block ahead of the batch, and so does each full node after it that still has
//! a circuit on its route. Elsewhere the gossip is fast enough, and nothing is sent.
//!
//! A receive has no witness, so a full node sends its owner's receives ahead itself. Blocks that must wait their turn are
//! [announced](crate::waiting_blocks), and so are all while the circuit is opening. When a node gets a new way to the ledger, it
//! sends again those that are not anchored: it may have had no route before, or one that lost them.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Ref};
use kestrel_light::{AccountFilter, Destination, Query};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};
use kestrel_wallet::Message;

use crate::role::AnyRole;
use crate::{Device, Offence};

/// So many accounts' blocks are remembered, and so many go in one message. The rest are left to the batch.
const MOST_REMEMBERED: usize = 256;
const MOST_AT_ONCE: usize = 8;
/// After a start, so many of the newest blocks in the log are searched for those that it may have witnessed.
const SEARCHED_BLOCKS: usize = 4096;

/// The last block of each account that has been witnessed lately, here or further from the ledger.
#[derive(Default)]
pub(crate) struct Deliveries {
    /// Oldest first.
    blocks: VecDeque<Delivery>,
    sent_at: Option<Duration>,
    /// The next node on its route, if that leads to the ledger and has a circuit.
    way: Option<Peer>,
    has_searched_log: bool,
}

struct Delivery {
    id: BlockId,
    /// None for a receive of the owner's, and for a block from before the start.
    from: Option<Peer>,
    since: Duration,
    is_done: bool,
}

impl Deliveries {
    /// The accounts whose blocks have yet to go, in their order.
    fn unsent(&self) -> impl Iterator<Item = Address> {
        self.blocks.iter().filter(|it| !it.is_done).map(|it| it.id.account)
    }
}

impl Delivery {
    fn has_expired(&self, now: Duration) -> bool {
        now >= self.since + Timer::LongestBatch.period()
    }
}

fn filter_of(accounts: impl Iterator<Item = Address>) -> AccountFilter {
    let mut filter = AccountFilter::default();
    accounts.for_each(|account| filter.insert(&account));
    filter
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
            let is_recent = !blocks[index].has_expired(delivery.since);
            if blocks[index].id.seq > id.seq || blocks[index].id.seq == id.seq && is_recent {
                return;
            }
            if !blocks[index].is_done && is_recent {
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
        self.search_log_for_deliveries();
        let (next_full_node, is_behind_circuit) = match next_hop {
            Some(peer) if self.cx.is_light(peer) => (self.circuit_on_route(), true),
            Some(peer) => (Some(peer), self.cx.neighbours[&peer].delivery.is_behind_circuit),
            None => (None, false),
        };
        let upstream = if is_behind_circuit { next_full_node } else { None };
        let mut news = Vec::new();
        // A neighbour's first reply comes after its hello, so it is known by then whether it is light.
        for (&peer, neighbour) in self.cx.neighbours.iter_mut().filter(|(_, it)| it.head_exchange.is_caught_up) {
            if !peer.is_circuit() && !neighbour.is_light && neighbour.delivery.told != is_behind_circuit {
                neighbour.delivery.told = is_behind_circuit;
                news.push((peer, Message::BehindCircuit(is_behind_circuit)));
            }
        }
        self.cx.send_all(news);

        let next = next_full_node.or(next_hop);
        let reaches_ledger = self.route().is_some_and(|route| route.destination == Destination::Ledger);
        self.follow_way(if is_behind_circuit && reaches_ledger { next } else { None });
        let mut queued = None;
        if upstream.is_some() {
            let now = self.cx.clock.now();
            self.deliveries.blocks.iter_mut().filter(|it| it.has_expired(now)).for_each(|it| it.is_done = true);
            // Two messages go before an announcement could.
            queued = Some(filter_of(self.deliveries.unsent().skip(2 * MOST_AT_ONCE)));
        } else if let Some(way) = self.deliveries.way {
            self.forget_needless_deliveries();
            // An owner who is the next hop has asked this node herself.
            let neighbour = self.cx.address_of(way);
            queued = Some(filter_of(self.deliveries.unsent().filter(|account| *account != neighbour)));
        }
        self.announce_waiting_blocks(next, queued);
        if let Some(upstream) = upstream {
            self.send_deliveries(upstream);
        }
    }

    /// A full node keeps no record of its receipts. After a start, any block that has its own signature and is not anchored
    /// may have one.
    fn search_log_for_deliveries(&mut self) {
        let (AnyRole::Full(full), false) = (&self.role, self.deliveries.has_searched_log) else { return };
        self.deliveries.has_searched_log = true;
        let (lattice, blocks) = (&full.lattice, &mut self.deliveries.blocks);
        for at in (0..lattice.len()).rev().take(SEARCHED_BLOCKS).map(Ref) {
            if blocks.len() == MOST_REMEMBERED {
                break;
            }
            if lattice.is_anchored(at) || lattice.signed(at).is_none() {
                continue;
            }
            let id = lattice.id(at);
            if blocks.iter().all(|it| it.id.account != id.account) {
                blocks.push_front(Delivery { id, from: None, since: self.cx.clock.now(), is_done: true });
            }
        }
    }

    /// Queues every block again if the way to the ledger is new.
    fn follow_way(&mut self, way: Option<Peer>) {
        let is_new = way.is_some() && way != self.deliveries.way;
        self.deliveries.way = way;
        if !is_new {
            return;
        }
        self.forget_needless_deliveries();
        for delivery in &mut self.deliveries.blocks {
            (delivery.since, delivery.is_done) = (self.cx.clock.now(), false);
        }
        // A light payer's query has gone the old way too.
        self.cx.neighbours.values_mut().for_each(|neighbour| neighbour.delivery.queried = None);
    }

    /// Forgets the blocks that are anchored, and those that the gossip has failed to fetch.
    fn forget_needless_deliveries(&mut self) {
        let (AnyRole::Full(full), now) = (&self.role, self.cx.clock.now()) else { return };
        self.deliveries.blocks.retain(|delivery| match full.lattice.find(&delivery.id) {
            Some(at) => !full.lattice.is_anchored(at),
            None => !delivery.has_expired(now),
        });
    }

    fn send_deliveries(&mut self, upstream: Peer) {
        let (AnyRole::Full(full), Deliveries { blocks, sent_at, .. }, cx) =
            (&self.role, &mut self.deliveries, &self.cx)
        else {
            return;
        };
        if blocks.iter().all(|it| it.is_done) {
            return;
        }
        // The gossip gives her receives to a neighbour at once, and she may not be there to send them after the gap.
        let owner = cx.identity.address();
        let is_urgent = !upstream.is_circuit() && blocks.iter().any(|it| it.id.account == owner && !it.is_done);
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

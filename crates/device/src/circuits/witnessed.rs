//! How a full node's witnessed blocks reach the ledger while the circuit to its parent is not ready.
//!
//! A payer who starts on an old disk asks the ledger where her chain ends, and waits only seconds for it. Gossip is fast enough
//! for that. But a circuit has no gossip until its handshake and its first session are over, which can take minutes. Meanwhile
//! the node does what a light witness does, and sends the blocks along its route in a query.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::{BlockId, BlockStore, Lattice};
use kestrel_light::{Destination, Query, Question, Request};
use kestrel_proof::{Builder, Evidence, FullProver};
use kestrel_store::Disk;
use kestrel_sync::{Clock, Timer};

use crate::Device;
use crate::role::AnyRole;

/// The blocks of so many accounts are remembered.
const MOST_ACCOUNTS: usize = 256;
/// A query takes no further chain once it has this many bytes. A longer chain is left to the session.
const QUERY_BYTES: usize = 8 << 10;

/// The blocks for which this node has lately signed receipts, and its owner's receives, which have no witness.
#[derive(Default)]
pub(crate) struct Witnessed {
    /// The last of each account, oldest first.
    blocks: VecDeque<BlockId>,
    /// Since when the node has had a route to the ledger, and no gossip along it.
    stalled_since: Option<Duration>,
}

impl Witnessed {
    pub fn add(&mut self, id: BlockId) {
        self.blocks.retain(|other| other.account != id.account || other.seq > id.seq);
        if self.blocks.len() == MOST_ACCOUNTS {
            self.blocks.pop_front();
        }
        self.blocks.push_back(id);
    }

    fn is_due(&mut self, clock: &Clock, is_stalled: bool) -> bool {
        if !is_stalled {
            self.stalled_since = None;
            return false;
        }
        let since = *self.stalled_since.get_or_insert(clock.now());
        !self.blocks.is_empty() && clock.expired(Timer::SlowCircuit, since)
    }

    /// The unanchored chains of the newest blocks, as many as fill a query. Those blocks are then forgotten.
    fn take_chains(&mut self, lattice: &Lattice<impl BlockStore>) -> Evidence {
        let prover = FullProver::new(lattice, None);
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        while builder.bytes() < QUERY_BYTES
            && let Some(id) = self.blocks.pop_back()
        {
            let Some(account) = lattice.account(&id.account) else { continue };
            let unanchored = (id.seq + 1).saturating_sub(lattice.anchored(account));
            if unanchored > 0 {
                _ = builder.whole(QUERY_BYTES, |builder| builder.add_tail(&id, unanchored));
            }
        }
        builder.finish_message().for_full_node()
    }
}

impl<D: Disk> Device<D> {
    /// Call it once all that the owner has signed is durable.
    pub(crate) fn deliver_witnessed_blocks(&mut self) {
        let AnyRole::Full(full) = &self.role else { return };
        let is_stalled = self.route().is_some_and(|route| route.destination == Destination::Ledger)
            && self.light_next_hop().is_some()
            && self.upward_circuits().all(|peer| full.sessions.is_paused_by(peer));
        if !self.circuits.witnessed.is_due(&self.cx.clock, is_stalled) || self.cx.relay.is_delivering() {
            return;
        }
        let evidence = self.circuits.witnessed.take_chains(&full.lattice);
        if evidence.is_empty() {
            return;
        }
        let mut challenge = [0; 16];
        self.circuits.nonces.fill(&mut challenge);
        let request = Request::Check { blocks: Vec::new(), payees: Vec::new() };
        let question = Question { challenge, asker: self.cx.identity.address(), request };
        let query = Query::sign(self.role.network(), &self.cx.identity.key, question, evidence);
        self.cx.relay.deliver(&self.cx.clock, self.role.network(), query);
    }
}

//! A wallet that runs inside a full node asks that node, when no better one is in reach.
//!
//! The queries and reports are the usual ones, over a route of no links. The wallet trusts its own device as it would a
//! certified node, with one exception. The wallet runs there because the node is behind, so the node can warn of a payment
//! but cannot pass it.

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Peer};

use super::LightWallet;
use crate::{Answer, Destination, Query, Report};

impl LightWallet {
    /// Says whether its queries go to the full node of its own device, and not along the route.
    pub fn set_asks_own_node(&mut self, clock: &Clock, asks_own_node: bool) {
        // A check that began while a better node was in reach gets all its time, and this node's word must not end it.
        if asks_own_node && self.checks.has_pending() {
            return;
        }
        if self.queries.set_asks_own_node(asks_own_node) {
            self.watches.restart(clock.now());
        }
    }

    /// Whether a node that it trusts is answering it: its own, or a certified one.
    pub(super) fn has_server(&self) -> bool {
        self.queries.asks_own_node() || self.reach.proved.is_some()
    }

    /// Whether the word that counts on a payment is that of its own node.
    pub fn is_checked_by_own_node(&self, send: &BlockId) -> bool {
        self.checks.answerer(send) == Some(self.me)
    }

    /// The query that replaces its last one at that node, if there is one.
    pub fn take_query_for_own_node(&mut self) -> Option<Query> {
        self.queries.take_for_own_node()
    }

    /// Takes a report of that node's. `peer` stands for the link, and is no real one.
    pub fn hear_own_node(&mut self, clock: &Clock, peer: Peer, report: Box<Report>) {
        // The same disk is no second copy, so what the node confirms saves no payment.
        self.hear_report(clock, (peer, self.me), Answer { report, destination: Destination::Certified });
    }
}

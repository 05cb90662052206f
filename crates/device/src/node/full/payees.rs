//! How a payee who is served by another full node hears of a payment before it is final.
//!
//! Blocks go up the tree of circuits, and come down only with their checkpoint, some seconds later. So if the node that serves a
//! payer does not serve her payee, it pushes the send along every edge of the tree. Each node passes it on, unless it serves the
//! payee. Nothing depends on this, so whatever does not fit is left to the feed. See `journal/payment-path.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Proof, Ref, Run};
use kestrel_store::Disk;
use kestrel_sync::gossip::{Answer, Message, Name};
use kestrel_sync::{Meter, Peer};

use super::Full;
use crate::Context;

/// A node passes on so many sends: at once, and then in a second. A catchment's peak has about one a second.
const PUSHES: (u32, u32) = (16, 4);
/// So many of its payer's blocks go with a send, if they are not anchored.
const MOST_BLOCKS: u32 = 8;
/// So many of the newest blocks are searched for sends, and so many sends are remembered as passed on.
const SEARCHED_BLOCKS: u32 = 1024;

pub(super) struct PayeeSearch {
    /// The blocks below this have been looked at.
    searched: u32,
    pushed: VecDeque<Ref>,
    budget: Meter<()>,
}

impl Default for PayeeSearch {
    fn default() -> Self {
        let budget = Meter::new(PUSHES.0, Duration::from_secs(1) / PUSHES.1);
        Self { searched: 0, pushed: VecDeque::new(), budget }
    }
}

impl<D: Disk> Full<D> {
    pub(super) fn push_to_payees(&mut self, cx: &mut Context<D>) {
        let (lattice, pushed_here) = (&self.lattice, self.gossip.take_for_payees());
        let first = self.serving.payees.searched.max(lattice.len().saturating_sub(SEARCHED_BLOCKS));
        self.serving.payees.searched = lattice.len();
        // While no checkpoints come, gossip takes every block to every node.
        let Some(upstream) = self.feed.upstream(&cx.clock) else { return };

        let is_served = |account: Acct| self.serving.server.is_watching(&lattice.address(account));
        let mut sends = BTreeMap::<Acct, (Ref, Option<Peer>)>::new();
        let new = lattice.refs(first..lattice.len()).map(|at| (at, None));
        for (at, from) in new.chain(pushed_here.into_iter().map(|(at, peer)| (at, Some(peer)))) {
            let fields = lattice.fields(at);
            let LocalBody::Send { to, .. } = fields.body else { continue };
            let has_arrived = is_served(to) || lattice.address(to) == cx.identity.address();
            if !lattice.is_anchored(at) && (from.is_some() || is_served(fields.account)) && !has_arrived {
                sends.insert(fields.account, (at, from));
            }
        }

        for (at, from) in sends.into_values() {
            let search = &mut self.serving.payees;
            let Some(message) = message_for(lattice, at) else { continue };
            if search.pushed.contains(&at) || !search.budget.take(cx.clock.now(), ()) {
                continue;
            }
            search.pushed.push_front(at);
            search.pushed.truncate(SEARCHED_BLOCKS as usize);
            let is_edge = |peer: &Peer| *peer == upstream || self.feed.is_feeding(*peer);
            for peer in Vec::from_iter(cx.neighbours.keys().copied().filter(is_edge)) {
                if Some(peer) != from && cx.neighbours[&peer].key != *lattice.network().ledger() {
                    cx.send(peer, message.clone());
                }
            }
        }
    }
}

fn message_for(lattice: &Lattice<impl BlockStore>, send: Ref) -> Option<Message> {
    let fields = lattice.fields(send);
    let from = lattice.anchored(fields.account).max((fields.seq + 1).saturating_sub(MOST_BLOCKS)).max(1);
    let run = Run::ending_at(lattice, send, from);
    let Some(Proof::Signed(_)) = run.proof else { return None };
    Some(Message::Runs(vec![(Name::short(&lattice.id(send), 0), Answer::ForPayee(run))]))
}

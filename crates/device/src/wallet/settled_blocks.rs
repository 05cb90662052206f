//! A light wallet gives a full node that is cut off the blocks of hers that have been settled elsewhere.
//!
//! The wallet holds only a leaf in their place, and a lattice can take no block without those before it. So the node could
//! not take her payments, nor save, check or pass them on. But her wallet log has every block that she has signed.

use std::collections::BTreeMap;

use kestrel_lattice::{Block, BlockId, Network, Proof, Run, Signed};
use kestrel_light::{Destination, Item, SignedConfirmation, Want};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Meter, Peer, Timer};
use kestrel_wallet::{Keep, LogEntry, Message};

use crate::{Context, Node, Wallet};

/// Each answer reads the whole wallet log. All neighbours together get so many at once.
const ANSWERS: u32 = 4;

pub(crate) fn meter() -> Meter<()> {
    Meter::new(ANSWERS, Timer::OwnBlockRefetch.period())
}

impl<D: Disk> Wallet<D> {
    /// Answers such a node's request for the owner's chain, if what it holds ends below her leaf.
    pub(crate) fn give_settled_blocks(&mut self, node: &Node<D>, cx: &mut Context<D>, peer: Peer, want: Want) {
        let (Item::Chain(id), Some(known)) = (want.item, want.known) else { return };
        let Some(leaf) = own_leaf_after(node, cx, known) else { return };
        if id.account != leaf.account || !cx.is_cut_off_full_node(peer) {
            return;
        }
        if cx.neighbour(peer).room.given_after.is_some_and(|seq| seq >= known.seq) {
            return;
        }
        let Some(entries) = self.read_log_within_budget(cx) else { return };
        cx.neighbour(peer).room.given_after = Some(known.seq);
        if let Some(run) = page_between(node.role.network(), entries, known, id) {
            cx.send(peer, Message::Keep(Keep { id, evidence: Evidence::of_run(run) }));
        }
    }

    /// The same for a node that is out of her range and has answered her query, if she has signed since. The blocks go with the next one.
    pub(crate) fn route_settled_blocks(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        signed: &SignedConfirmation,
    ) {
        let (answerer, confirmation) = (signed.key.address(), &signed.confirmation);
        let Some(known) = confirmation.head else { return };
        let Some(leaf) = own_leaf_after(node, cx, known) else { return };
        let Some(last) = node.role.view().head() else { return };
        let is_in_range = cx.neighbours.values().any(|it| it.address == answerer);
        let is_cut_off = confirmation.destination != Destination::Ledger;
        if is_in_range || !is_cut_off || confirmation.counter > 1 || last.seq <= leaf.seq {
            return;
        }
        let Some(entries) = self.read_log_within_budget(cx) else { return };
        let page = page_between(node.role.network(), entries, known, last);
        if let (Some(run), Some(wallet)) = (page, node.role.wallet_mut()) {
            wallet.deliver_settled_page(Evidence::of_run(run));
        }
    }

    fn read_log_within_budget(&mut self, cx: &mut Context<D>) -> Option<Vec<LogEntry>> {
        if !self.log_reads.take(cx.clock.now(), ()) {
            return None;
        }
        match self.read_wallet_log(cx) {
            Ok(entries) => Some(entries),
            Err(error) => {
                cx.note_sync(Err(error));
                None
            }
        }
    }
}

/// The head of a light wallet's own newest leaf, if that is beyond this block.
fn own_leaf_after<D: Disk>(node: &Node<D>, cx: &Context<D>, known: BlockId) -> Option<BlockId> {
    let leaf = node.light_wallet()?.held().leaves(&cx.identity.address()).next()?.leaf.head;
    if known.seq < leaf.seq { Some(leaf) } else { None }
}

/// The first page of the blocks after `known` that lead to `last`. None if the log lacks any, as it may after a lost disk.
fn page_between(network: &Network, entries: Vec<LogEntry>, known: BlockId, last: BlockId) -> Option<Run> {
    let chain = logged_chain(network, entries, known.seq, last);
    if chain.first()?.0.prev_id() == Some(known) { first_page(chain) } else { None }
}

/// The blocks after a sequence number that lead to `last`, as far back as the log has them all. Lowest first.
pub(crate) fn logged_chain(
    network: &Network,
    entries: Vec<LogEntry>,
    after: u32,
    last: BlockId,
) -> Vec<(Block, Signed)> {
    let mut logged = BTreeMap::new();
    for entry in entries {
        if let LogEntry::Signed { block, signature, .. } = entry
            && block.seq > after
        {
            logged.insert(network.id(&block), (block, signature));
        }
    }
    let (mut chain, mut next) = (Vec::new(), Some(last));
    while let Some((block, signature)) = next.and_then(|id| logged.remove(&id)) {
        next = block.prev_id();
        chain.push((block, signature));
    }
    chain.reverse();
    chain
}

pub(crate) fn first_page(mut chain: Vec<(Block, Signed)>) -> Option<Run> {
    chain.truncate(Run::PAGE as usize);
    let proof = Some(Proof::Signed(chain.last()?.1));
    let Block { account, seq, prev, .. } = chain[0].0;
    Some(Run { account, seq, prev, bodies: chain.into_iter().map(|(block, _)| block.body).collect(), proof })
}

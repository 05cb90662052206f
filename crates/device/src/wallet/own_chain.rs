//! After every start, an owner asks on each link and circuit what the other end holds of her chain. [`kestrel_wallet::Readiness`] says what she
//! makes of the answers.
//!
//! A neighbour that gets a later block of hers answers once more, since its gossip may be paused. She then asks again, unless
//! she has signed since her start.

use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_light::Destination;
use kestrel_proof::{Evidence, Forged, Verified};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};
use kestrel_wallet::{HeadReply, Message};

use crate::wallet::head_query::HeadQueries;
use crate::wallet::paying::Account;
use crate::{Context, Node, Offence, Wallet};

/// The questions and answers on one link.
#[derive(Default)]
pub(crate) struct HeadExchange {
    /// Whether the neighbour's last answer said that it has caught up.
    pub is_caught_up: bool,
    /// The best node to which the neighbour has ever claimed a route on this link.
    pub best_route: Option<Destination>,
    /// The height in the owner's last question. The neighbour proves no block below it.
    asked_from: u32,
    /// The last block of hers whose signature she has asked for.
    asked_to_prove: Option<BlockId>,
    /// The length of her chain in the neighbour's last answer.
    answered_height: Option<u32>,
    /// The neighbour's question, while this node owes it an answer: it has not caught up, or cannot prove its answer yet.
    question: Option<u32>,
    /// The length of the neighbour's chain that both ends know of. Its question is answered once more if a longer one comes.
    known_height: Option<u32>,
    /// The bytes of the answers so far. Once they would fill a message, a further question gets no evidence.
    supplied: usize,
    /// A block of the owner's that the neighbour claims to have, until it is held here, and when it was last asked for.
    lacking: Option<(BlockId, Option<Duration>)>,
}

impl HeadExchange {
    pub fn has_answered(&self) -> bool {
        self.answered_height.is_some()
    }

    /// The neighbour has itself shown this block of its owner's, so she need not be told of it.
    pub fn note_shown(&mut self, id: &BlockId) {
        self.known_height = self.known_height.map(|known| known.max(id.seq.saturating_add(1)));
    }
}

/// The owner's side.
impl<D: Disk> Wallet<D> {
    pub(crate) fn request_head(&mut self, node: &Node<D>, cx: &mut Context<D>, peer: Peer) {
        let Some(account) = &mut self.account else { return };
        account.owner.link_up(&cx.clock, peer, cx.address_of(peer));
        send_head_request(cx, peer, node.own_height());
    }

    /// Acts on a head that the owner has not signed on this disk. A wait for the ledger is durable before that block is.
    pub(crate) fn review_own_head(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let Some(Account { owner, .. }) = &mut self.account else { return };
        owner.review_head(&*node.role.view());
        let (has_lost_chain, is_overtaken) = (owner.has_lost_chain(), owner.is_overtaken(&*node.role.view()));
        if is_overtaken {
            self.compare_again(node, cx);
        }
        if has_lost_chain {
            self.retry_chain_state(node, cx);
        }
        self.ask_for_signature(node, cx);
    }

    /// Asks each neighbour once for the block that she doubts, as if she lacked it. One that has its signature sends that.
    fn ask_for_signature(&self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(head) = self.owner().and_then(|owner| owner.doubted_head(&*node.role.view())) else { return };
        let unasked = cx.neighbours.iter().filter(|(_, it)| it.head_exchange.asked_to_prove != Some(head));
        for peer in Vec::from_iter(unasked.map(|(peer, _)| *peer)) {
            cx.neighbour(peer).head_exchange.asked_to_prove = Some(head);
            cx.send(peer, Message::HeadRequest(head.seq));
        }
    }

    /// Asks every link, circuit and route again, and waits for the answers as after a start.
    pub(crate) fn compare_again(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        account.owner.compare_again(cx.clock.now());
        account.head_queries = HeadQueries::default();
        for peer in Vec::from_iter(cx.neighbours.keys().copied()) {
            send_head_request(cx, peer, node.own_height());
        }
    }

    pub(crate) fn hear_head_reply(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        reply: HeadReply,
    ) -> Result<(), Offence> {
        let own = cx.identity.address();
        let (is_caught_up, head) = (reply.is_caught_up, reply.head.filter(|head| head.account == own));
        cx.neighbour(peer).head_exchange.is_caught_up = is_caught_up;
        // The answer counts even if its evidence cannot be checked here.
        let admitted = self.take_head_proofs(node, cx, peer, reply);
        let Some(Account { owner, .. }) = &mut self.account else { return admitted };
        let lacking = owner.hear_head_reply(&cx.clock, &*node.role.view(), peer, is_caught_up, head);
        let exchange = &mut cx.neighbour(peer).head_exchange;
        let height = head.map_or(0, |head| head.seq.saturating_add(1));
        let has_grown = exchange.answered_height.is_some_and(|earlier| height > earlier.max(exchange.asked_from));
        exchange.answered_height = Some(height);
        if let Some(lacking) = lacking {
            exchange.lacking = Some((lacking, None));
            // It is on another branch than her head, and has come with no proof. That branch may yet win.
            if lacking.seq < exchange.asked_from {
                send_head_request(cx, peer, lacking.seq);
            } else {
                self.doubt_chain_until_repeats(node, cx, lacking);
            }
        }
        if has_grown && !self.owner().is_some_and(|owner| owner.has_signed()) {
            // Its proof stops her, and if its branch has lost, no node on her route will bring it.
            cx.neighbour(peer).head_exchange.lacking = head.map(|head| (head, None));
            send_head_request(cx, peer, node.own_height());
        }
        admitted
    }

    /// A settled block travels without its signature, and a new ledger key may have voided its checkpoint. An honest neighbour
    /// can then only name it, until that key's repeats have come. So a device that lacks those too asks the ledger.
    fn doubt_chain_until_repeats(&mut self, node: &mut Node<D>, cx: &mut Context<D>, named: BlockId) {
        let settled_to = match node.role.wallet() {
            Some(wallet) => wallet.own_leaf_number(),
            None => node.lattice().last_checkpoint().0,
        };
        if settled_to < node.last_repeat()
            && let Some(account) = &mut self.account
            && !account.earlier_finality.has_overruled
        {
            account.owner.hear_unprovable_block(named);
            self.retry_chain_state(node, cx);
        }
    }

    /// What an answer proves of her chain is so even if the link has been restarted since, and may never be said again.
    pub(crate) fn take_head_proofs(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        reply: HeadReply,
    ) -> Result<(), Offence> {
        let HeadReply { evidence, mut checkpoints, .. } = reply;
        if checkpoints.first().is_some_and(|first| first.handover.is_some()) {
            node.role.follow_key_rotation(cx, &checkpoints.remove(0));
        }
        let Some(account) = &mut self.account else { return Ok(()) };
        account.owner.note_own_anchors(node.role.network(), &checkpoints);
        account.owner.look_for_signature(&*node.role.view(), &evidence)?;
        // A neighbour who has yet to hear of a new ledger key may show a void leaf. Her own signature needs no leaf.
        let signed = (!evidence.roots.is_empty()).then(|| evidence.clone().for_full_node());
        let admitted = node.role.admit(cx, peer, evidence).map(|verified| self.note_own_blocks(node, cx, &verified));
        if let (Err(Offence::Forged(Forged::Root)), Some(signed)) = (&admitted, signed)
            && let Ok(verified) = node.role.admit(cx, peer, signed)
        {
            self.note_own_blocks(node, cx, &verified);
        }
        admitted
    }

    /// Shows the owner some evidence that her role has taken. It may have blocks of hers that she has forgotten.
    pub(crate) fn note_own_blocks(&mut self, node: &mut Node<D>, cx: &Context<D>, evidence: &Verified) {
        if let Some(account) = &mut self.account {
            account.owner.note_own_blocks(&*node.role.view(), evidence);
            self.insert_own_blocks(node, cx, None);
        }
    }

    pub(crate) fn poll_head_requests(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        reopen_questions(node, cx);
        let is_open = |exchange: &HeadExchange| exchange.question.is_some() || exchange.lacking.is_some();
        let peers = cx.neighbours.iter().filter(|(_, it)| is_open(&it.head_exchange)).map(|(peer, _)| *peer);
        for peer in Vec::from_iter(peers) {
            if let Some(height) = cx.neighbours[&peer].head_exchange.question
                && node.role.can_report_heads()
            {
                self.answer_head_request(node, cx, peer, height);
            }
            fetch_lacking(node, cx, peer);
        }
    }
}

fn send_head_request<D>(cx: &mut Context<D>, peer: Peer, height: u32) {
    cx.neighbour(peer).head_exchange.asked_from = height;
    cx.send(peer, Message::HeadRequest(height));
}

/// She asks again now and then, since the blocks before those that the neighbour has may have come meanwhile.
fn fetch_lacking<D: Disk>(node: &mut Node<D>, cx: &mut Context<D>, peer: Peer) {
    let Some((id, asked_at)) = cx.neighbours[&peer].head_exchange.lacking else { return };
    if node.role.view().holds(&id) {
        cx.neighbour(peer).head_exchange.lacking = None;
    } else if asked_at.is_none_or(|at| cx.clock.expired(Timer::OwnBlockRefetch, at)) {
        cx.neighbour(peer).head_exchange.lacking = Some((id, Some(cx.clock.now())));
        cx.clock.wake_after(Timer::OwnBlockRefetch);
        node.role.fetch_own(cx, peer, id);
    }
}

/// The neighbour's side.
impl<D: Disk> Wallet<D> {
    pub(crate) fn hear_head_request(&mut self, node: &mut Node<D>, cx: &mut Context<D>, peer: Peer, height: u32) {
        // An honest neighbour asks once, and its answer proves what it says even if the question has come twice.
        let has_budget = cx.neighbour(peer).head_exchange.supplied < Evidence::MOST_BYTES;
        let height = if has_budget { height } else { u32::MAX };
        let owner = cx.address_of(peer);
        let known_height = node.role.height_of(&owner).max(height);
        // The ledger's own neighbours send it no head query.
        if known_height > height
            && let Some((requests, _)) = node.full_mut().and_then(|full| full.signature_requests())
        {
            requests.askers.push(owner);
        }
        cx.neighbour(peer).head_exchange.known_height = Some(known_height);
        self.answer_head_request(node, cx, peer, height);
    }

    pub(crate) fn answer_head_request(&mut self, node: &mut Node<D>, cx: &mut Context<D>, peer: Peer, height: u32) {
        let mut reply = node.role.head_reply(cx, peer, height);
        // An owner who is ready to sign is stopped only by a proof, and that may be in a later slice of a bundle.
        let is_news = reply.head.is_some_and(|head| head.seq >= height);
        if is_news && reply.evidence.is_empty() && reply.checkpoints.is_empty() && node.is_admitting() {
            cx.neighbour(peer).head_exchange.question = Some(height);
            return;
        }
        // The owner will wait until she has that block, so a power cut here must not lose the last copy. What cannot be
        // made durable goes with the answer.
        if !reply.evidence.is_empty() && !node.role.is_durable() && self.keep_all(node, cx) {
            reply = node.role.head_reply(cx, peer, height);
        }
        // An answer brings all that it takes to check it. The new ledger key has been sent, but in a slower lane.
        if let Some(checkpoint) = node.role.network().handover()
            && (is_news || !reply.checkpoints.is_empty() || !reply.evidence.roots.is_empty())
        {
            reply.checkpoints.insert(0, checkpoint.clone());
        }
        let exchange = &mut cx.neighbour(peer).head_exchange;
        exchange.question = if reply.is_caught_up { None } else { Some(height) };
        let answer = crate::Message::from(Message::HeadReply(reply));
        exchange.supplied += answer.encode().len();
        cx.send(peer, answer);
    }
}

/// Owes another answer to each neighbour of whom a later block has come since her question.
fn reopen_questions<D: Disk>(node: &Node<D>, cx: &mut Context<D>) {
    for neighbour in cx.neighbours.values_mut() {
        let exchange = &mut neighbour.head_exchange;
        if let Some(known) = exchange.known_height
            && node.role.height_of(&neighbour.address) > known
        {
            exchange.known_height = None;
            exchange.question.get_or_insert(known);
        }
    }
}

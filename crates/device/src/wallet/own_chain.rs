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
use crate::{Device, Offence};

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
impl<D: Disk> Device<D> {
    pub(crate) fn request_head(&mut self, peer: Peer) {
        let Some(account) = &mut self.account else { return };
        account.owner.link_up(&self.cx.clock, peer, self.cx.address_of(peer));
        self.send_head_request(peer, self.own_height());
    }

    /// Acts on a head that the owner has not signed on this disk. A wait for the ledger is durable before that block is.
    pub(crate) fn review_own_head(&mut self) {
        let Some(Account { owner, .. }) = &mut self.account else { return };
        owner.review_head(&*self.role.view());
        let (has_lost_chain, is_overtaken) = (owner.has_lost_chain(), owner.is_overtaken(&*self.role.view()));
        if is_overtaken {
            self.compare_again();
        }
        if has_lost_chain {
            self.retry_chain_state();
        }
        self.ask_for_signature();
    }

    /// Asks each neighbour once for the block that she doubts, as if she lacked it. One that has its signature sends that.
    fn ask_for_signature(&mut self) {
        let Some(head) = self.owner().and_then(|owner| owner.doubted_head(&*self.role.view())) else { return };
        let unasked = self.cx.neighbours.iter().filter(|(_, it)| it.head_exchange.asked_to_prove != Some(head));
        for peer in Vec::from_iter(unasked.map(|(peer, _)| *peer)) {
            self.cx.neighbour(peer).head_exchange.asked_to_prove = Some(head);
            self.cx.send(peer, Message::HeadRequest(head.seq));
        }
    }

    /// Asks every link, circuit and route again, and waits for the answers as after a start.
    pub(crate) fn compare_again(&mut self) {
        let Some(account) = &mut self.account else { return };
        account.owner.compare_again(self.cx.clock.now());
        account.head_queries = HeadQueries::default();
        for peer in Vec::from_iter(self.cx.neighbours.keys().copied()) {
            self.send_head_request(peer, self.own_height());
        }
    }

    /// The length of the owner's chain here, as her questions state it.
    pub fn own_height(&self) -> u32 {
        self.role.view().head().map_or(1, |head| head.seq + 1)
    }

    fn send_head_request(&mut self, peer: Peer, height: u32) {
        self.cx.neighbour(peer).head_exchange.asked_from = height;
        self.cx.send(peer, Message::HeadRequest(height));
    }

    pub(crate) fn hear_head_reply(&mut self, peer: Peer, reply: HeadReply) -> Result<(), Offence> {
        let own = self.cx.identity.address();
        let (is_caught_up, head) = (reply.is_caught_up, reply.head.filter(|head| head.account == own));
        self.cx.neighbour(peer).head_exchange.is_caught_up = is_caught_up;
        // The answer counts even if its evidence cannot be checked here.
        let admitted = self.take_head_proofs(peer, reply);
        let Some(Account { owner, .. }) = &mut self.account else { return admitted };
        let lacking = owner.hear_head_reply(&self.cx.clock, &*self.role.view(), peer, is_caught_up, head);
        let exchange = &mut self.cx.neighbour(peer).head_exchange;
        let height = head.map_or(0, |head| head.seq.saturating_add(1));
        let has_grown = exchange.answered_height.is_some_and(|earlier| height > earlier.max(exchange.asked_from));
        exchange.answered_height = Some(height);
        if let Some(lacking) = lacking {
            exchange.lacking = Some((lacking, None));
            // It is on another branch than her head, and has come with no proof. That branch may yet win.
            if lacking.seq < exchange.asked_from {
                self.send_head_request(peer, lacking.seq);
            } else {
                self.doubt_chain_until_repeats(lacking);
            }
        }
        if has_grown && !self.owner().is_some_and(|owner| owner.has_signed()) {
            // Its proof stops her, and if its branch has lost, no node on her route will bring it.
            self.cx.neighbour(peer).head_exchange.lacking = head.map(|head| (head, None));
            self.send_head_request(peer, self.own_height());
        }
        admitted
    }

    /// A settled block travels without its signature, and a new ledger key may have voided its checkpoint. An honest neighbour
    /// can then only name it, until that key's repeats have come. So a device that lacks those too asks the ledger.
    fn doubt_chain_until_repeats(&mut self, named: BlockId) {
        let settled_to = match self.role.wallet() {
            Some(wallet) => wallet.own_leaf_number(),
            None => self.lattice().last_checkpoint().0,
        };
        if settled_to < self.last_repeat()
            && let Some(account) = &mut self.account
            && !account.earlier_finality.has_overruled
        {
            account.owner.hear_unprovable_block(named);
            self.retry_chain_state();
        }
    }

    /// What an answer proves of her chain is so even if the link has been restarted since, and may never be said again.
    pub(crate) fn take_head_proofs(&mut self, peer: Peer, reply: HeadReply) -> Result<(), Offence> {
        let HeadReply { evidence, mut checkpoints, .. } = reply;
        if checkpoints.first().is_some_and(|first| first.handover.is_some()) {
            self.role.follow_key_rotation(&mut self.cx, &checkpoints.remove(0));
        }
        let Some(account) = &mut self.account else { return Ok(()) };
        account.owner.note_own_anchors(self.role.network(), &checkpoints);
        account.owner.look_for_signature(&*self.role.view(), &evidence)?;
        // A neighbour who has yet to hear of a new ledger key may show a void leaf. Her own signature needs no leaf.
        let signed = (!evidence.roots.is_empty()).then(|| evidence.clone().for_full_node());
        let admitted = self.role.admit(&mut self.cx, peer, evidence).map(|verified| self.note_own_blocks(&verified));
        if let (Err(Offence::Forged(Forged::Root)), Some(signed)) = (&admitted, signed)
            && let Ok(verified) = self.role.admit(&mut self.cx, peer, signed)
        {
            self.note_own_blocks(&verified);
        }
        admitted
    }

    /// Shows the owner some evidence that her role has taken. It may have blocks of hers that she has forgotten.
    pub(crate) fn note_own_blocks(&mut self, evidence: &Verified) {
        if let Some(account) = &mut self.account {
            account.owner.note_own_blocks(&*self.role.view(), evidence);
            self.insert_own_blocks(None);
        }
    }

    pub(crate) fn poll_head_requests(&mut self) {
        self.reopen_questions();
        let is_open = |exchange: &HeadExchange| exchange.question.is_some() || exchange.lacking.is_some();
        let peers = self.cx.neighbours.iter().filter(|(_, it)| is_open(&it.head_exchange)).map(|(peer, _)| *peer);
        for peer in Vec::from_iter(peers) {
            if let Some(height) = self.cx.neighbours[&peer].head_exchange.question
                && self.role.can_report_heads()
            {
                self.answer_head_request(peer, height);
            }
            self.fetch_lacking(peer);
        }
    }

    /// She asks again now and then, since the blocks before those that the neighbour has may have come meanwhile.
    fn fetch_lacking(&mut self, peer: Peer) {
        let Some((id, asked_at)) = self.cx.neighbours[&peer].head_exchange.lacking else { return };
        if self.role.view().holds(&id) {
            self.cx.neighbour(peer).head_exchange.lacking = None;
        } else if asked_at.is_none_or(|at| self.cx.clock.expired(Timer::OwnBlockRefetch, at)) {
            self.cx.neighbour(peer).head_exchange.lacking = Some((id, Some(self.cx.clock.now())));
            self.cx.clock.wake_after(Timer::OwnBlockRefetch);
            self.role.fetch_own(&mut self.cx, peer, id);
        }
    }
}

/// The neighbour's side.
impl<D: Disk> Device<D> {
    pub(crate) fn hear_head_request(&mut self, peer: Peer, height: u32) {
        // An honest neighbour asks once, and its answer proves what it says even if the question has come twice.
        let has_budget = self.cx.neighbour(peer).head_exchange.supplied < Evidence::MOST_BYTES;
        let height = if has_budget { height } else { u32::MAX };
        let owner = self.cx.address_of(peer);
        let known_height = self.role.height_of(&owner).max(height);
        // The ledger's own neighbours send it no head query.
        if known_height > height
            && let Some((requests, _)) = self.full_mut().and_then(|full| full.signature_requests())
        {
            requests.askers.push(owner);
        }
        self.cx.neighbour(peer).head_exchange.known_height = Some(known_height);
        self.answer_head_request(peer, height);
    }

    /// Owes another answer to each neighbour of whom a later block has come since her question.
    fn reopen_questions(&mut self) {
        for neighbour in self.cx.neighbours.values_mut() {
            let exchange = &mut neighbour.head_exchange;
            if let Some(known) = exchange.known_height
                && self.role.height_of(&neighbour.address) > known
            {
                exchange.known_height = None;
                exchange.question.get_or_insert(known);
            }
        }
    }

    pub(crate) fn answer_head_request(&mut self, peer: Peer, height: u32) {
        let mut reply = self.role.head_reply(&self.cx, peer, height);
        // An owner who is ready to sign is stopped only by a proof, and that may be in a later slice of a bundle.
        let is_news = reply.head.is_some_and(|head| head.seq >= height);
        if is_news && reply.evidence.is_empty() && reply.checkpoints.is_empty() && self.is_admitting() {
            self.cx.neighbour(peer).head_exchange.question = Some(height);
            return;
        }
        // The owner will wait until she has that block, so a power cut here must not lose the last copy. What cannot be
        // made durable goes with the answer.
        if !reply.evidence.is_empty() && !self.role.is_durable() && self.keep_all() {
            reply = self.role.head_reply(&self.cx, peer, height);
        }
        // An answer brings all that it takes to check it. The new ledger key has been sent, but in a slower lane.
        if let Some(checkpoint) = self.role.network().handover()
            && (is_news || !reply.checkpoints.is_empty() || !reply.evidence.roots.is_empty())
        {
            reply.checkpoints.insert(0, checkpoint.clone());
        }
        let exchange = &mut self.cx.neighbour(peer).head_exchange;
        exchange.question = if reply.is_caught_up { None } else { Some(height) };
        let answer = crate::Message::from(Message::HeadReply(reply));
        exchange.supplied += answer.encode().len();
        self.cx.send(peer, answer);
    }
}

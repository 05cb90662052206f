//! One account's owner: what she has signed, and what she would sign next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{
    Address, Block, BlockId, Body, Chain, Checkpoint, Domain, Hash, Network, Proof, Run, SecretKey, Signed, Verdict,
};
use kestrel_proof::{Base, Verified};
use kestrel_sync::{Clock, Peer};

use crate::claims::{self, Claims};
use crate::history::{History, observe};
use crate::orders::Orders;
use crate::readiness::Comparison;
use crate::witness::Witnesses;
use crate::{Check, KeepRequest, Listing, LogEntry, Order, Readiness, Refusal, Unsaved, View};

/// The most neighbours that she remembers across a restart. With more in range, she remembers none.
const MOST_NEIGHBOURS: usize = 32;

/// One account's signing and history.
pub struct Owner {
    key: SecretKey,
    address: Address,
    orders: Orders,
    comparison: Comparison,
    claims: Claims,
    witnesses: Witnesses,
    /// The blocks in her wallet log that her store does not hold yet. She signs nothing until it does.
    not_yet_inserted: BTreeMap<BlockId, Run>,
    /// The block in the last [`LogEntry::Signed`].
    last_logged: Option<BlockId>,
    /// The highest of her blocks that a neighbour has given back, until the block before them is held. No disk may have them.
    returned: Option<Run>,
    /// The sends that were already rejected when she claimed them, and what each recovered then.
    recovered: BTreeMap<BlockId, u64>,
    /// As in the last [`LogEntry::Neighbours`].
    known_neighbours: Vec<u64>,
    history: History,
}

/// Where a run of the owner's own blocks comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RunSource {
    /// Her wallet log, which has all that she has ever signed on this disk.
    WalletLog,
    /// A neighbour.
    Neighbour,
}

/// Starting, and the wallet log.
impl Owner {
    /// The owner that a wallet log describes. `is_caught_up` is [`View::is_caught_up`], and `now` the device's clock.
    pub fn open(key: SecretKey, network: &Network, entries: Vec<LogEntry>, is_caught_up: bool, now: Duration) -> Self {
        let mut owner = Self {
            address: key.public().address(),
            key,
            orders: Orders::default(),
            comparison: Comparison::new(now, !is_caught_up, &[]),
            claims: Claims::new(),
            witnesses: Witnesses::default(),
            not_yet_inserted: BTreeMap::new(),
            last_logged: None,
            returned: None,
            recovered: BTreeMap::new(),
            known_neighbours: Vec::new(),
            history: History::default(),
        };
        for entry in entries {
            owner.record(network, entry);
        }
        owner.comparison = Comparison::new(now, !is_caught_up, &owner.known_neighbours);
        owner
    }

    /// Keeps what the same owner had seen proved of her chain, before she was started afresh in the same run.
    pub fn inherit_proven_block(&mut self, earlier: &Self) {
        if let Some(id) = earlier.comparison.proven() {
            self.comparison.prove(id);
        }
    }

    /// Her address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Takes in an entry that is on the disk. Returns the payments that it saves. After a block, [`Owner::insert_own_blocks`] is due.
    pub fn record(&mut self, network: &Network, entry: LogEntry) -> Vec<BlockId> {
        match entry {
            LogEntry::Signed { block, signature, request, recovered } => {
                let id = network.id(&block);
                self.recovered.extend(block.source_id().zip(recovered));
                match (request, &block.body) {
                    (Some(request), &Body::Send { to, amount, .. }) => self.orders.add(request, id, to, amount),
                    (Some(request), &Body::Mint { amount }) => self.orders.add(request, id, id.account, amount),
                    _ => {}
                }
                self.last_logged = Some(id);
                self.not_yet_inserted.insert(id, Run::of_block(block, signature));
            }
            LogEntry::Saved { id, except, .. } => {
                self.witnesses.note_saved();
                return self.orders.save(&id, &except);
            }
            LogEntry::Neighbours(neighbours) => self.known_neighbours = neighbours,
        }
        Vec::new()
    }

    /// Offers her store the blocks of hers that it may lack, lowest first. `insert` says whether it has dealt with a run.
    pub fn insert_own_blocks(&mut self, mut insert: impl FnMut(&Run, RunSource) -> bool) {
        // The runs of either kind may follow those of the other.
        self.not_yet_inserted.retain(|_, run| !insert(run, RunSource::WalletLog));
        let Some(run) = &self.returned else { return };
        let is_done = insert(run, RunSource::Neighbour);
        if is_done {
            self.returned = None;
            self.not_yet_inserted.retain(|_, run| !insert(run, RunSource::WalletLog));
        }
    }

    /// The entries to write before that of a new block, for the blocks before it that she did not sign on this disk.
    ///
    /// Her wallet log must lead back to an anchored block by itself. If it had a gap, and faults destroyed the other copies
    /// of the missing block, she would wait for that after every start, and never sign again.
    pub fn entries_before(&self, view: &dyn View, block: &Block) -> Vec<LogEntry> {
        let (mut entries, mut prev) = (Vec::new(), block.prev_id());
        while let Some(id) = prev
            && id.seq > 0
            && prev != self.last_logged
            && let Some(block) = view.unanchored(&id)
        {
            prev = block.prev_id();
            let signature = Signed { signature: self.key.sign(Domain::Block, &id.hash), bls: None };
            entries.push(LogEntry::Signed { block, signature, request: None, recovered: None });
        }
        entries.reverse();
        entries
    }

    /// The entry to write before she next signs, if other neighbours are in range than her log says.
    pub fn neighbours_entry(&self) -> Option<LogEntry> {
        let present: BTreeSet<u64> = self.witnesses.addresses().map(|address| address.prefix()).collect();
        if present.is_empty() {
            return None;
        }
        let remembered = if present.len() <= MOST_NEIGHBOURS { Vec::from_iter(present) } else { Vec::new() };
        if remembered == self.known_neighbours { None } else { Some(LogEntry::Neighbours(remembered)) }
    }
}

/// Her neighbours, and what they know of her chain.
impl Owner {
    /// A link has come up. The neighbour is to be sent [`crate::Message::HeadRequest`].
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.comparison.link_up(peer, address);
        self.witnesses.link_up(peer, address);
    }

    /// A circuit to a full node has come up. That is no neighbour, but it can be a witness.
    pub fn circuit_up(&mut self, peer: Peer, address: Address) {
        self.witnesses.link_up(peer, address);
    }

    /// A link or a circuit has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.comparison.link_down(peer);
        self.witnesses.link_down(peer);
    }

    /// A neighbour has said that it is a light wallet.
    pub fn note_light(&mut self, peer: Peer) {
        self.witnesses.note_light(peer);
    }

    /// Whether she may sign without a risk of forking that she could have known of.
    pub fn readiness(&self, view: &dyn View) -> Readiness {
        self.comparison.readiness(view, self.head(view))
    }

    /// Takes a neighbour's word for her highest block there. Returns that block if she should fetch it.
    pub fn hear_head_reply(
        &mut self,
        view: &dyn View,
        peer: Peer,
        is_caught_up: bool,
        head: Option<BlockId>,
    ) -> Option<BlockId> {
        let head = head.filter(|head| head.account == self.address);
        if !self.comparison.hear(peer, is_caught_up, head) {
            return None;
        }
        if head.is_some_and(|head| !view.holds(&head)) {
            return head;
        }
        let ours = view.head().map_or(0, |head| head.seq + 1);
        self.witnesses.note_height(peer, head.map_or(0, |head| head.seq.saturating_add(1)), ours);
        None
    }

    /// Takes note of what evidence proves of her own chain. Call it after her store has taken what it can of that.
    pub fn note_own_blocks(&mut self, view: &dyn View, evidence: &Verified) {
        for base in evidence.bases() {
            if let Base::Leaf(_, proof) = base
                && proof.account() == self.address
            {
                self.comparison.prove(proof.leaf.head);
            }
        }
        for run in evidence.runs().iter().filter(|run| run.last().account == self.address) {
            let last = run.last();
            let is_highest = self.comparison.prove(last);
            if is_highest && !view.holds(&last) {
                // The run is authentic, and its own proof may be an aggregate or a later block. She can sign it again.
                let proof = Some(Proof::Signed(self.key.sign_block(&last)));
                self.returned = Some(Run { proof, ..run.run().clone() });
            }
        }
    }

    /// The same for a checkpoint that names a block of hers, and those after it as far as one that is signed.
    pub fn note_own_anchors(&mut self, network: &Network, chain: &[Checkpoint]) {
        let Some(head) = chain.first().and_then(|first| first.heads.iter().find(|head| head.account == self.address))
        else {
            return;
        };
        let is_authentic = chain.len() as u64 <= Chain::SIGNED_EVERY
            && Chain::uncovered(network, chain).is_none()
            && !chain.iter().any(|checkpoint| checkpoint.is_forged(network));
        if is_authentic {
            self.comparison.prove(*head);
        }
    }

    /// The neighbours to ask for a receipt now. `next_hop` is her way to a full node.
    pub fn seek_witnesses(&mut self, clock: &Clock, view: &dyn View, next_hop: Option<Peer>) -> Vec<KeepRequest> {
        let unsaved = self.orders.unsaved();
        let Some(newest) = unsaved.keys().rev().find(|id| view.holds(id)) else { return Vec::new() };
        self.witnesses.seek(clock, *newest, unsaved, next_hop)
    }

    /// A neighbour has shown that it holds this block of hers.
    pub fn note_witnessed(&mut self, peer: Peer, id: &BlockId) {
        self.witnesses.note_height(peer, id.seq.saturating_add(1), 0);
    }

    /// A neighbour has said that it has no room to be her witness.
    pub fn note_no_room(&mut self, peer: Peer) {
        self.witnesses.note_no_room(peer);
    }

    /// If one of her payments is not saved, why that is.
    pub fn why_unsaved(&self) -> Option<Unsaved> {
        if self.orders.unsaved().is_empty() { None } else { Some(self.witnesses.why_unsaved()) }
    }

    /// The entry for another device's word that it holds this block durably, if that saves any payment.
    pub fn saved_entry(&self, view: &dyn View, id: BlockId, witness: Address) -> Option<LogEntry> {
        if id.account != self.address || witness == self.address {
            return None;
        }
        Some(LogEntry::Saved { id, except: self.orders.uncovered_by(view, &id)?, witness })
    }

    /// The entry for her oldest unsaved payment, if the ledger has anchored it.
    pub fn anchored_entry(&self, view: &dyn View) -> Option<LogEntry> {
        let mut unsaved = self.orders.unsaved().keys().filter_map(|id| Some((id, view.payment(id)?.judgement)));
        let (id, judgement) = unsaved.find(|(_, judgement)| judgement.verdict != Verdict::Lost)?;
        if judgement.is_final { self.saved_entry(view, *id, view.network().ledger().address()) } else { None }
    }
}

/// Paying and claiming.
impl Owner {
    /// The block that was signed for this order before, if one was.
    pub fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.orders.already_paid(order)
    }

    /// The latest payment that an order with an unknown key could be a retry of: one in her chain, with the same payee
    /// and amount, that her wallet log has no entry for. That means nothing until she has her chain back.
    pub fn maybe_paid(&mut self, view: &dyn View, order: &Order) -> Result<Option<BlockId>, Refusal> {
        Ok(self.orders.maybe_paid(view, self.ready_head(view)?, order))
    }

    /// All the cents that were signed for the requests that start with these bytes.
    pub fn paid_under(&self, prefix: &[u8]) -> u64 {
        self.orders.paid_under(prefix)
    }

    /// Whether another device has this payment, if she remembers making it.
    pub fn is_saved(&self, id: &BlockId) -> Option<bool> {
        self.orders.is_saved(id)
    }

    /// Her payments that no other device is known to have, oldest first.
    pub fn unsaved(&self) -> impl ExactSizeIterator<Item = &BlockId> {
        self.orders.unsaved().keys()
    }

    /// Proposes the send for an order that is not paid already.
    pub fn pay(&self, view: &dyn View, order: &Order) -> Result<LogEntry, Refusal> {
        Ok(self.sign(view, self.send(view, order)?, Some(order.request), None))
    }

    /// [`Owner::pay`] without the BLS signature, which is most of the work. That saves bytes only where many
    /// accounts have a head to prove, and all grants are in one.
    pub fn grant(&self, view: &dyn View, order: &Order) -> Result<LogEntry, Refusal> {
        let block = self.send(view, order)?;
        let signature = Signed { signature: self.key.sign(Domain::Block, &view.network().id(&block).hash), bls: None };
        Ok(LogEntry::Signed { block, signature, request: Some(order.request), recovered: None })
    }

    /// Proposes a mint, which is remembered and saved as a payment from the agency to itself would be.
    pub fn mint(&self, view: &dyn View, order: &Order) -> Result<LogEntry, Refusal> {
        assert_eq!(self.already_paid(order), Ok(None), "one request never signs two blocks");
        let block = Block::after(&self.ready_head(view)?, Body::Mint { amount: order.amount });
        assert!(order.to == block.account && view.network().admits(&block).is_ok(), "only the agency mints");
        if order.amount.cents() > view.balance().mintable {
            return Err(Refusal::TooMuch);
        }
        Ok(self.sign(view, block, Some(order.request), None))
    }

    /// Does what is due of comparing her chain and of tracing payments. `claimable` are the sends to her that may have
    /// become worth claiming since the last call.
    pub fn poll(&mut self, clock: &Clock, view: &dyn View, claimable: Vec<BlockId>) {
        self.comparison.poll(clock, view);
        self.claims.review(clock, view, claimable);
    }

    /// Proposes a receive of the next send that she should claim.
    pub fn claim_next(&mut self, clock: &Clock, view: &dyn View) -> Option<LogEntry> {
        let head = self.ready_head(view).ok()?;
        let send = self.claims.next(clock, view)?;
        self.receive(view, head, send)
    }

    /// Proposes a receive of a send that she would not claim by herself until it is final.
    pub fn claim_anyway(&self, view: &dyn View, send: BlockId) -> Result<LogEntry, Refusal> {
        let head = self.ready_head(view)?;
        let is_hers = view.payment(&send).is_some_and(|it| it.payee == self.address && it.minute.is_some());
        if !is_hers || !claims::is_claimable(view, &send) || view.trace(&send).check == Check::MaybeClaimed {
            return Err(Refusal::NotClaimable);
        }
        self.receive(view, head, send).ok_or(Refusal::NotClaimable)
    }

    fn head(&self, view: &dyn View) -> Option<BlockId> {
        if self.not_yet_inserted.is_empty() { view.head() } else { None }
    }

    fn ready_head(&self, view: &dyn View) -> Result<BlockId, Refusal> {
        match (self.readiness(view), self.head(view)) {
            (Readiness::Ready, Some(head)) => Ok(head),
            _ => Err(Refusal::NotReady),
        }
    }

    fn send(&self, view: &dyn View, order: &Order) -> Result<Block, Refusal> {
        assert_eq!(self.already_paid(order), Ok(None), "one request never signs two blocks");
        let (head, balance) = (self.ready_head(view)?, view.balance());
        if !view.is_enrolled(&order.to).ok_or(Refusal::Checking)? {
            return Err(Refusal::UnknownPayee);
        }
        let is_short = order.amount.cents() > balance.cents;
        if (is_short || balance.has_waiting_send) && view.is_proving_balance() {
            return Err(Refusal::Checking);
        }
        if balance.has_waiting_send {
            return Err(Refusal::Waiting);
        }
        if is_short {
            return Err(Refusal::TooLittle { balance: balance.cents });
        }
        Ok(Block::after(&head, Body::Send { to: order.to, amount: order.amount, minute: order.minute }))
    }

    fn receive(&self, view: &dyn View, head: BlockId, source: BlockId) -> Option<LogEntry> {
        let judgement = view.payment(&source)?.judgement;
        let recovered = if judgement.verdict == Verdict::Applied { None } else { Some(judgement.moved) };
        Some(self.sign(view, Block::after(&head, Body::Receive { source }), None, recovered))
    }

    fn sign(&self, view: &dyn View, block: Block, request: Option<Hash>, recovered: Option<u64>) -> LogEntry {
        LogEntry::Signed { signature: self.key.sign_block(&view.network().id(&block)), block, request, recovered }
    }
}

/// Her history, which is built only when somebody looks at it.
impl Owner {
    /// Her payments, as of the last review.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Brings her history up to date. `is_durable` says whether all that the store knows of her payments is on its disk.
    pub fn review_history(&mut self, view: &dyn View, listing: Listing, is_durable: bool) {
        let mut history = std::mem::take(&mut self.history);
        history.list(view, self.address, listing);
        history.review(view.balance().cents, |number, entry| observe(self, view, number, entry, is_durable));
        self.history = history;
    }

    /// Whether she is about to claim this send.
    pub(crate) fn is_due(&self, send: &BlockId) -> bool {
        self.claims.is_due(send)
    }

    /// Whether she has left this send unclaimed because it is risky.
    pub(crate) fn is_withheld(&self, send: &BlockId) -> bool {
        self.claims.is_withheld(send)
    }

    /// What a send recovered when she claimed it, if it was already rejected then.
    pub(crate) fn recovered_when_claimed(&self, send: &BlockId) -> Option<u64> {
        self.recovered.get(send).copied()
    }
}

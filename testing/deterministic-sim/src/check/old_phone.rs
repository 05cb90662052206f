//! After a run has settled, an honest owner's old phone turns up with blocks that it signed meanwhile.
//!
//! The waits before signing make honest forks rare in the fault phase, so without this hardly any owner would need clearing,
//! or would top up a short send.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Hash, Proof, Run, Verdict};
use kestrel_node::{Message, TagMessage};
use kestrel_proof::Evidence;
use kestrel_sync::gossip;
use kestrel_wallet::order_tag::OrderTag;
use kestrel_wallet::{Keep, Order};

use super::Held;
use super::debts::{priced, repaid_by};
use crate::world::World;
use crate::{Checked, Event};

/// A send that lacks some cents, with no excuse. Its payer must top it up once she has money.
#[derive(Clone, Copy)]
pub(super) struct Overspending {
    payer: usize,
    send: BlockId,
    lacks: u64,
}

impl World {
    /// The old phone leaves her chain at some block, and shows its branch to a full node. Says whether it had any to show.
    pub(super) fn bring_old_phone(&mut self) -> bool {
        let host = self.random.below(self.plan.wallets);
        let owner = self.hosts[host].address;
        let anchored = Vec::from_iter(self.oracle.anchors.keys().copied().filter(|id| id.account == owner));
        let Some(&backup) = self.random.pick(&anchored[..anchored.len().saturating_sub(1)]) else { return false };

        let (mut head, mut bodies) = (backup, Vec::new());
        for _ in 0..self.random.skewed(1..=8) {
            let Some(body) = self.next_on_old_phone(&head) else { break };
            head = self.sign_on_old_phone(host, &head, body.clone());
            if let Body::Send { .. } = body {
                self.oracle.requests.entry(head).or_default().insert(head.hash);
            }
            bodies.push(body);
        }
        if bodies.is_empty() {
            return false;
        }
        self.show_branch(host, &backup, bodies, head);
        true
    }

    /// The old phone shows a witness a rival of its owner's last anchored block, if that is later than her first grant.
    pub fn rival_last_anchored_block(&mut self, host: usize, witness: usize) {
        let owner = self.hosts[host].address;
        let last = self.oracle.anchors.keys().rfind(|id| id.account == owner && id.seq > 1);
        let Some(backup) = last.and_then(|last| self.oracle.blocks[last].prev_id()) else { return };
        let body = kestrel_lattice::fixture::send(self.hosts[0].address, 1);
        let head = self.sign_on_old_phone(host, &backup, body.clone());
        self.oracle.requests.entry(head).or_default().insert(head.hash);
        self.show_branch_to(witness, host, &backup, vec![body], head);
    }

    /// The old phone has a send with the payee and amount of an anchored one, for the same order or for another.
    /// Says whether the other devices have been left the tags of both. None if there is no such send.
    pub(super) fn bring_look_alike(&mut self) -> Option<bool> {
        let host = self.random.below(self.plan.wallets);
        let (owner, oracle) = (self.hosts[host].address, &self.oracle);
        let is_order = |id: &BlockId| oracle.requests.get(id).is_some_and(|keys| keys.len() == 1);
        let anchored = oracle.anchors.keys().copied().filter(|id| id.account == owner && is_order(id));
        let winner = *self.random.pick(&Vec::from_iter(anchored))?;
        let block = &self.oracle.blocks[&winner];
        let (&Body::Send { to, amount, minute, .. }, Some(backup)) = (&block.body, block.prev_id()) else {
            return None;
        };
        let body = Body::send(to, amount, minute ^ 1);
        if self.oracle.blocks.contains_key(&self.fixture.network.id(&Block::after(&backup, body.clone()))) {
            return None;
        }
        let loser = self.sign_on_old_phone(host, &backup, body.clone());
        let (is_retried, winners_key) = (self.random.percent(50), *self.oracle.requests[&winner].first()?);
        let losers_key = if is_retried { winners_key } else { loser.hash };
        self.oracle.requests.entry(loser).or_default().insert(losers_key);
        self.coverage.note(if is_retried { Event::RetriedOrderLost } else { Event::SecondPurchaseLost });
        self.show_branch(host, &backup, vec![body], loser);

        // The wallet needs the tag of every send that may be the retry.
        let is_alike = |id: &BlockId| priced(&self.oracle.blocks[id]).is_some_and(|(price, _)| price == (to, amount));
        if self.oracle.blocks_of(owner).filter(is_alike).count() > 2 || self.random.percent(30) {
            return Some(false);
        }
        let (key, ledger) = (self.hosts[host].identity.key.clone(), self.plan.wallets);
        let orders = [(winner, winners_key), (loser, losers_key)];
        let tags = Vec::from(orders.map(|(send, order)| OrderTag::new(&key, &send, order.into(), None)));
        let witnesses = Vec::from_iter((0..=ledger).filter(|other| *other != host));
        for witness in witnesses {
            let (tags, key) = (Message::Tags(TagMessage::Keep(tags.clone())), key.public());
            self.on(witness, Duration::ZERO, move |world| {
                world.drop_in(witness, key, &[tags]);
                Ok(())
            });
        }
        Some(true)
    }

    /// The old phone spends a little more than its owner has. None if she might have an excuse for that.
    pub(super) fn overspend_on_old_phone(&mut self) -> Option<Overspending> {
        let (payer, payee) = (self.random.below(self.plan.wallets), self.random.below(self.plan.wallets));
        let (owner, lacks) = (self.hosts[payer].address, self.random.within(1..=5));
        let blocks = Vec::from_iter(self.observed_at_ledger().by_id().filter(|held| held.id.account == owner));
        let head = blocks.last()?.id;
        let is_heir = self.oracle.closed_to(owner).next().is_some();
        if payer == payee || is_heir || blocks.iter().any(|held| held.outcome.verdict != Verdict::Applied) {
            return None;
        }
        let balance: i64 = blocks.iter().map(|held| held.change()).sum();
        let body = send(self.hosts[payee].address, balance as u64 + lacks);
        let send = self.sign_on_old_phone(payer, &head, body.clone());
        self.oracle.requests.entry(send).or_default().insert(send.hash);
        self.show_branch(payer, &head, vec![body], send);
        Some(Overspending { payer, send, lacks })
    }

    /// The payee of the short send, who has got all that its payer had, gives her enough to top it up three times.
    pub(super) fn pay_overspender(&mut self, Overspending { payer, send, lacks }: Overspending) {
        let Body::Send { to, .. } = self.oracle.blocks[&send].body else { unreachable!("it is a send") };
        let payee = self.hosts.iter().position(|host| host.address == to).expect("a wallet was paid");
        let amount = (3 * lacks).try_into().expect("it is small and positive");
        let order = Order { request: Hash(self.random.bytes()), to: self.hosts[payer].address, amount, minute: 0 };
        self.hosts[payee].orders.push(order);
        self.on(payee, Duration::ZERO, move |world| {
            world.submit(payee, order)?;
            world.flush(payee)
        });
    }

    /// Fails while the payer of the short send has money, and has not topped it up.
    pub(super) fn is_topped_up(&self, Overspending { payer, send, lacks }: Overspending) -> Checked {
        let ledger = self.observed_at_ledger();
        let blocks = Vec::from_iter(ledger.by_id().filter(|held| held.id.account == send.account));
        // A top-up that the ledger forces before its money has come is taken from her all the same.
        let forfeited = |held: &Held| ledger.forfeited.get(&held.id).copied().unwrap_or(0);
        let top_ups = blocks.iter().filter(|held| repaid_by(&held.block) == Some(send));
        let repaid: u64 = top_ups.map(|held| held.outcome.moved + forfeited(held)).sum();
        let balance: i64 = blocks.iter().map(|held| held.change()).sum();
        let name = &self.hosts[payer].name;
        // If her own phone signed at the same moment, the send may have lost, and all of it is owed (seed 1200780783).
        let terms = self.oracle.terms(&send).filter(|_| self.oracle.is_dead(&send));
        let lacks = terms.map_or(lacks, |terms| terms.amount.cents());
        ensure!(repaid == lacks || balance == 0, "{name} has {balance} cents, and has not topped up {send:?}");
        Ok(())
    }

    fn sign_on_old_phone(&mut self, host: usize, head: &BlockId, body: Body) -> BlockId {
        let id = self.oracle.register(&self.fixture.network, &Block::after(head, body));
        self.oracle.unknowable_forks.insert(id);
        self.hosts[host].forgotten.insert(id.hash);
        id
    }

    fn show_branch(&mut self, host: usize, backup: &BlockId, bodies: Vec<Body>, head: BlockId) {
        let witnesses = Vec::from_iter(self.plan.full_nodes().filter(|other| *other != host));
        let witness = *self.random.pick(&witnesses).expect("the ledger is a full node");
        self.show_branch_to(witness, host, backup, bodies, head);
    }

    fn show_branch_to(&mut self, witness: usize, host: usize, backup: &BlockId, bodies: Vec<Body>, head: BlockId) {
        trace!(self, "{}'S OLD PHONE TURNS UP with {head:?}: {bodies:?}", self.hosts[host].name);
        self.oracle.stored.insert(head.hash);
        let key = self.hosts[host].identity.key.clone();
        let proof = Some(Proof::Signed(key.sign_block(&head)));
        let run = Run { account: head.account, seq: backup.seq + 1, prev: backup.hash, bodies, proof };
        let keep = kestrel_wallet::Message::Keep(Keep { id: head, evidence: Evidence::of_run(run) });
        self.on(witness, Duration::ZERO, move |world| {
            if !world.is_ledger(witness) {
                world.drop_in(witness, key.public(), &[keep.into()]);
                return Ok(());
            }
            // A ledger that does not sign may hear nothing on a link until it has been told of that node's checkpoints.
            let tip = gossip::Message::Tip { number: 0, hash: [0; 4] };
            let checkpoints = gossip::Message::Checkpoints(Vec::new());
            world.drop_in(witness, key.public(), &[tip.into(), checkpoints.into(), keep.into()]);
            world.on(witness, Duration::ZERO, move |world| world.flush(witness));
            Ok(())
        });
    }

    /// A new block that a wallet could sign after this one: a small purchase, or the claim of a payment that its branch
    /// has not claimed.
    fn next_on_old_phone(&mut self, head: &BlockId) -> Option<Body> {
        let claimed = BTreeSet::from_iter(self.oracle.chain(head).filter_map(|(_, block)| block.source_id()));
        let payee = self.hosts[self.random.below(self.plan.wallets)].address;
        let mut bodies = vec![send(payee, self.random.skewed(1..=20))];
        for held in self.observed_at_ledger().by_id().filter(|held| !claimed.contains(&held.id)) {
            if matches!(held.block.body, Body::Send { to, .. } if to == head.account) && held.id.account != head.account
            {
                bodies.push(Body::Receive { source: held.id });
            }
        }
        let id_of = |body: &Body| self.fixture.network.id(&Block::after(head, body.clone()));
        bodies.retain(|body| !self.oracle.blocks.contains_key(&id_of(body)));
        self.random.pick(&bodies).cloned()
    }
}

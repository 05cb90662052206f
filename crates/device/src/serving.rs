//! A full node's links to light wallets: it takes their blocks, and proves their accounts and payments.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{Acct, Address, Block, BlockId, BlockStore, Lattice, LocalBody, Proof, Ref, Verdict};
use kestrel_light::{Exchange, Host, Interest, Position, Purpose};
use kestrel_proof::{Base, Evidence, FullProver, Run, RunProof};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use super::{Action, Device, Message, Offence};

/// An owner is offered so many of her latest unclaimed payments at a time.
const MOST_OFFERED: usize = 256;
/// So many signatures of one update are checked: of vouchers, of runs, and in aggregates. An honest page has fewer, and
/// a full message would hold the device's thread for many seconds.
const MOST_OPENS: usize = 128;
const MOST_RUNS: usize = 2048;
const MOST_PAIRINGS: usize = 512;

pub(super) struct Serving {
    pub exchange: Exchange,
    /// The sends that their payees have not claimed, each after its payee, as of so many blocks. It is kept only while
    /// a light wallet is linked, or lately was.
    unclaimed: Option<(BTreeSet<(Acct, Ref)>, u32)>,
    /// What was last looked at for all links: the proving root, revisions and readiness; and when.
    reviewed: ((u64, u64, bool), Duration),
    /// How many cheats there were, and how many blocks they had beside their winners.
    cheats: (usize, usize),
    /// The owner's newest payment with no witness, and since when it has had none.
    unsaved: Option<(BlockId, Duration)>,
}

impl Serving {
    pub fn new(secret: [u8; 32]) -> Self {
        let (unclaimed, reviewed, cheats, unsaved) = Default::default();
        Self { exchange: Exchange::new(false, secret), unclaimed, reviewed, cheats, unsaved }
    }

    /// Indexes the blocks that have come, and marks the accounts that they bear on.
    fn follow(&mut self, lattice: &Lattice<impl BlockStore>) {
        let payee =
            |send| if let LocalBody::Send { to, .. } = lattice.fields(send).body { Some((to, send)) } else { None };
        let start = || {
            (
                lattice.unclaimed_sends().filter(|send| !lattice.is_anchored(*send)).filter_map(payee).collect(),
                lattice.len(),
            )
        };
        let (unclaimed, indexed) = self.unclaimed.get_or_insert_with(start);
        let mut touched = BTreeSet::new();
        for at in lattice.refs(std::mem::replace(indexed, lattice.len())..lattice.len()) {
            let fields = lattice.fields(at);
            touched.insert(fields.account);
            match fields.body {
                LocalBody::Send { to, .. } => {
                    touched.insert(to);
                    unclaimed.extend(lattice.claim(at).is_none().then_some((to, at)));
                }
                LocalBody::Receive { source: Some(send), .. } => _ = unclaimed.remove(&(fields.account, send)),
                _ => {}
            }
        }
        touched.into_iter().for_each(|account| self.exchange.touch(lattice.address(account).prefix()));
    }
}

/// A full node as its [`Exchange`] sees it.
struct View<'a, S> {
    lattice: &'a Lattice<S>,
    prover: FullProver<'a, S>,
    unclaimed: &'a BTreeSet<(Acct, Ref)>,
    owner: Option<u64>,
    is_confirmed: bool,
}

impl<'a, S: BlockStore> Host for View<'a, S> {
    type Prover = FullProver<'a, S>;

    fn prover(&self) -> &Self::Prover {
        &self.prover
    }

    fn interest(&self, _: Peer, account: u64, _: Option<&Position>) -> Interest {
        if self.owner == Some(account) { Interest::Owner } else { Interest::Blocks }
    }

    fn is_confirmed(&self, _: u64) -> bool {
        self.is_confirmed
    }

    fn payments_to(&self, payee: &Address) -> Vec<(BlockId, bool)> {
        let lattice = self.lattice;
        let Some(account) = lattice.account(payee) else { return Vec::new() };
        let is_rejected = |at: &Ref| !matches!(lattice.status(*at).verdict, Verdict::Applied | Verdict::Waiting);
        let claims = lattice.unanchored(account).iter().copied().chain(lattice.unsettled_receives(account));
        let rejected = claims.filter(is_rejected).filter_map(|claim| lattice.source(claim, &lattice.record(claim)));
        // Her leaf lists those that are anchored.
        let unclaimed = self.unclaimed.range((account, Ref(0))..=(account, Ref(u32::MAX))).rev().map(|(_, send)| *send);
        let unclaimed = unclaimed.filter(|send| !lattice.is_anchored(*send) && lattice.claim(*send).is_none());
        let sends = rejected.take(MOST_OFFERED).chain(unclaimed.take(MOST_OFFERED));
        sends.map(|send| (lattice.id(send), is_rejected(&send))).collect()
    }
}

impl<D: Disk> Device<D> {
    /// Handles a light wallet's message, or any peer's state root.
    pub(super) fn serve(&mut self, peer: Peer, mut message: kestrel_light::Message) -> Result<(), Offence> {
        let address = self.neighbours[&peer].key.address();
        match &mut message {
            kestrel_light::Message::Root(root) => self.roots.receive(&self.lattice, peer, *root),
            kestrel_light::Message::Hello(hello) if hello.is_light && self.serving.exchange.hello(peer).is_none() => {
                self.gossip.link_down(peer);
                self.feed.link_down(peer);
                self.sessions.link_down(&self.clock, peer);
                self.sessions.light_link_up(&self.clock, peer, address);
                self.serving.exchange.link_up(peer, address);
                self.tell_equivocation(peer);
                self.serving.exchange.consider(peer, self.owner.is_some().then(|| self.identity.address().prefix()));
            }
            kestrel_light::Message::WatchLeaves(accounts) => self.watch_leaves(peer, accounts),
            kestrel_light::Message::Update(update) => {
                self.relay_leaves(peer, &update.evidence);
                self.take_evidence(peer, std::mem::take(&mut update.evidence))?;
                if let Purpose::Keep(id) = update.purpose {
                    (id.account == address).then(|| self.note_request(peer, id)).ok_or(Offence::NotItsOwn)?;
                }
            }
            _ => {}
        }
        let is_question = match &message {
            kestrel_light::Message::Update(update) => !update.positions.is_empty(),
            other => matches!(other, kestrel_light::Message::Want(_)),
        };
        self.serving.exchange.receive(peer, message);
        // It is answered in its sender's turn, so that the work counts against that key's share of the thread.
        if is_question {
            self.lattice.update();
            self.poll_light_peers();
        }
        Ok(())
    }

    /// Whether this peer has said that it is a light wallet.
    pub(super) fn is_light_peer(&self, peer: Peer) -> bool {
        self.serving.exchange.hello(peer).is_some()
    }

    /// Queues what is due to light wallets. A flush lets it out, once whatever the owner has signed is durable.
    pub(super) fn poll_light_peers(&mut self) {
        let (is_caught_up, serving, lattice, clock) = (self.vouches(), &mut self.serving, &self.lattice, &self.clock);
        if serving.exchange.peers().next().is_none() {
            serving.unclaimed.take_if(|(_, indexed)| lattice.len() - *indexed > 1 << 16);
            return;
        }
        if self.roots.is_busy(lattice) {
            return;
        }
        let is_ready = self.roots.is_ready(lattice);
        serving.follow(lattice);
        let prover = self.roots.prover(lattice);
        let cheats = (lattice.cheats().len(), lattice.losers());
        let root = self.roots.proving_root().map_or(0, |root| root.number);
        let state = (root, lattice.revisions(), is_ready && is_caught_up);
        if (serving.reviewed.0, serving.cheats) != (state, cheats)
            && clock.expired(Timer::WalletReview, serving.reviewed.1)
        {
            serving.reviewed = (state, clock.now());
            serving.exchange.touch_all();
            if std::mem::replace(&mut serving.cheats, cheats) != cheats {
                serving.exchange.update_cheats(&prover);
            }
        }

        let (me, unclaimed) = (self.identity.address(), &serving.unclaimed.as_ref().expect("just followed").0);
        let owner = self.owner.as_ref().map(|_| me.prefix());
        let view = View { lattice, prover, unclaimed, owner, is_confirmed: is_ready && is_caught_up };
        let peers: Vec<_> = serving.exchange.peers().collect();
        let unsaved = self.owner.iter().flat_map(|owner| owner.wallet.unsaved().iter().rev());
        if let Some((&id, at)) = { unsaved }.find_map(|id| Some((id, lattice.find(id)?))) {
            let since = serving.unsaved.filter(|(unsaved, _)| *unsaved == id).map_or(clock.now(), |(_, since)| since);
            serving.unsaved = Some((id, since));
            let payee =
                if let LocalBody::Send { to, .. } = lattice.fields(at).body { Some(lattice.address(to)) } else { None };
            let asks_all = peers.len() == self.neighbours.len() || clock.expired(Timer::MoreWitnesses, since);
            for (peer, ..) in peers.iter().filter(|(_, it, _)| *it != me && (asks_all || Some(*it) == payee)) {
                serving.exchange.ask_to_keep(clock, &view, *peer, id);
            }
        }
        for (peer, ..) in peers.iter().filter(|(peer, ..)| serving.exchange.has_no_more(&view.prover, *peer, &me)) {
            self.neighbours.entry(*peer).and_modify(|neighbour| neighbour.recall.agree());
        }
        serving.exchange.set_distance(is_caught_up.then_some(0));
        let messages = serving.exchange.poll(clock, &view, self.roots.newest());
        self.actions.extend(messages.into_iter().map(|(peer, message)| Action::Send(peer, Message::Light(message))));
    }

    /// Inserts the signed blocks that follow held ones. A light wallet sends again what is not confirmed.
    fn take_evidence(&mut self, peer: Peer, mut evidence: Evidence) -> Result<(), Offence> {
        let (sender, has_budget) = (self.neighbours[&peer].key.address(), self.sender(peer).allowance > 0);
        self.weigh_light(&evidence)?;
        if self.storage_full {
            return Ok(());
        }
        let (network, lattice) = (self.lattice.network().clone(), &mut self.lattice);
        let is_new = |open: &Base| matches!(open, Base::Open(it) if lattice.enrolled(&it.key.address()).is_none());
        evidence.roots.clear();
        evidence.bases.retain(is_new);
        evidence.runs.retain(|run| run.proof.is_some() && (has_budget || run.after.account != sender));
        evidence.truncate(MOST_OPENS, MOST_RUNS, MOST_PAIRINGS);
        let verified = evidence.verify(&network, |account| lattice.key(lattice.account(account)?), |_| false)?;
        for base in &verified.evidence().bases {
            if let Base::Open(enrolment) = base {
                let open = Block::open((**enrolment).clone());
                self.gossip.announce(lattice.insert(&network.id(&open), &open, None), None);
            }
        }
        for run in &verified.evidence().runs {
            let known = lattice.len();
            let last = insert(lattice, run).filter(|last| last.0 >= known);
            last.into_iter().for_each(|last| self.gossip.announce(last, None));
        }
        self.relay_blocks(sender, verified.evidence());
        Ok(())
    }
}

/// Inserts an authentic run, if the block before it is held, and so are the keys that check its proof.
fn insert(lattice: &mut Lattice<impl BlockStore>, run: &Run) -> Option<Ref> {
    let proof = match run.proof.clone()? {
        RunProof::Signed(signed) => Proof::Signed(signed),
        RunProof::Aggregated(aggregate, _) => {
            aggregate.heads.iter().try_for_each(|head| lattice.enrolled(&head.account).map(drop))?;
            Proof::Aggregated(aggregate)
        }
    };
    let (mut last, network) = (lattice.find(&run.after)?, lattice.network().clone());
    for (index, (id, block)) in run.blocks(&network).enumerate() {
        last = lattice.insert_with_proof(&id, &block, Some(&proof).filter(|_| index + 1 == run.bodies.len()));
    }
    Some(last)
}

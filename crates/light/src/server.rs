//! A full node's answers to queries: one report at once, and another whenever what it would say changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{
    Acct, Address, BlockId, BlockStore, Enrolment, Hash, Lattice, LocalBody, NodeCertificate, Ref, SecretKey, Verdict,
};
use kestrel_proof::{Base, Builder, Evidence, FullProver, Prover};
use kestrel_sync::{Clock, Meter, Peer, Timer};
use kestrel_wallet::provenance::{Horizon, Origin, Provenance, TRACE_BUDGET};

use crate::query::{MOST_BLOCKS, MOST_REPORTS};
use crate::{AccountStanding, Confirmation, Destination, Item, Message, Question, Report, Standing, Want};

/// The queries that can still get reports may name so many blocks in all, which takes about 30 MB.
const MOST_WEIGHT: usize = 128 << 10;
/// A query counts as so many blocks more than it names. So many are looked at again in each [`Timer::QueryReview`].
const QUERY_WEIGHT: usize = 8;
const REVIEWED_WEIGHT: usize = 16 << 10;
/// The kilobytes of evidence that are sent through one neighbour: at once, and then in a second.
const REPORTED_KB: (u32, u32) = (4 << 10, 64);
/// The cap on a proof of funds is shared among the links that it must cross, but is never less than this.
const LEAST_PROOF_BYTES: usize = 16 << 10;
/// So many items of each list of the asker's leaf are shown.
const SHOWN: usize = 32;
/// A report takes no further proof once it has this many bytes, so that the next query need not wait long.
const ENOUGH_BYTES: usize = 64 << 10;
/// The index of unclaimed sends is dropped once nobody has asked for this many blocks.
const IDLE_BLOCKS: u32 = 1 << 16;

/// A full node, as far as its reports need it.
pub struct Answerer<'a, S> {
    /// Its blocks.
    pub lattice: &'a Lattice<S>,
    /// The same, with its state tree.
    pub prover: FullProver<'a, S>,
    /// Its key.
    pub key: &'a SecretKey,
    /// Its enrolment.
    pub enrolment: Option<&'a Enrolment>,
    /// Its certificate.
    pub certificate: Option<NodeCertificate>,
    /// How far its own route goes.
    pub destination: Destination,
    /// See [`kestrel_sync::Config::proof_bytes`].
    pub proof_bytes: usize,
}

/// The queries that a full node has taken on.
pub struct Server {
    /// By link and label.
    subscriptions: BTreeMap<(Peer, u32), Subscription>,
    /// Those that have had no report yet.
    unanswered: BTreeSet<(Peer, u32)>,
    /// Those that came through each neighbour, oldest first, and their weight.
    by_neighbour: BTreeMap<Address, Share>,
    reported: Meter,
    unclaimed: Option<Unclaimed>,
    /// The state of the node when all were last looked at, and when that was.
    reviewed: Option<(NodeState, Duration)>,
}

/// Changes whenever a report may.
#[derive(Clone, Copy, PartialEq, Eq)]
struct NodeState {
    blocks: u32,
    revisions: u64,
    checkpoint: u64,
    root: Option<u64>,
}

#[derive(Default)]
struct Share {
    subscriptions: BTreeSet<(Duration, (Peer, u32))>,
    weight: usize,
}

/// How a query has come to a full node.
#[derive(Debug, Clone, Copy)]
pub struct Arrival {
    /// The link.
    pub peer: Peer,
    /// The neighbour on it.
    pub neighbour: Address,
    /// The query's label there.
    pub label: u32,
    /// How many links the query has crossed, by that neighbour's word.
    pub links: usize,
}

struct Subscription {
    question: Question,
    digest: Hash,
    arrival: Arrival,
    since: Duration,
    /// What the reports so far have said, taken together.
    last: Option<Confirmation>,
    /// The counts of cheats, losers and waiting blocks when her payments were last traced.
    traced_at: [usize; 3],
}

/// The provisional sends that their payees have not claimed, each after its payee.
struct Unclaimed {
    sends: BTreeSet<(Acct, Ref)>,
    /// It reflects the blocks below this.
    indexed: u32,
}

impl Default for Server {
    fn default() -> Self {
        Self {
            subscriptions: BTreeMap::new(),
            unanswered: BTreeSet::new(),
            by_neighbour: BTreeMap::new(),
            reported: Meter::new(REPORTED_KB.0, Duration::from_secs(1) / REPORTED_KB.1),
            unclaimed: None,
            reviewed: None,
        }
    }
}

impl Server {
    /// Takes on a question. `digest` is that of its query. Room is taken back from the neighbour that uses most.
    pub fn add(&mut self, clock: &Clock, arrival: Arrival, question: Question, digest: Hash) {
        let key = (arrival.peer, arrival.label);
        self.remove(key);
        let subscription =
            Subscription { question, digest, arrival, since: clock.now(), last: None, traced_at: [0; 3] };
        let share = self.by_neighbour.entry(arrival.neighbour).or_default();
        share.subscriptions.insert((clock.now(), key));
        share.weight += subscription.weight();
        self.subscriptions.insert(key, subscription);
        self.unanswered.insert(key);
        while self.weight() > MOST_WEIGHT {
            let greediest = self.by_neighbour.values().max_by_key(|share| share.weight);
            let Some(&(_, oldest)) = greediest.and_then(|share| share.subscriptions.first()) else { break };
            self.remove(oldest);
        }
    }

    /// Forgets a link's queries.
    pub fn link_down(&mut self, peer: Peer) {
        self.remove_all(|subscription| subscription.arrival.peer == peer);
    }

    /// A neighbour wants no more reports under this label.
    pub fn cancel(&mut self, peer: Peer, label: u32) {
        self.remove((peer, label));
    }

    /// Closes the queries that have been answered. The node has stopped being the end of their route.
    pub fn close_all(&mut self) -> Vec<(Peer, Message)> {
        let answered = self.subscriptions.iter().filter(|(_, subscription)| subscription.last.is_some());
        let messages = answered.map(|((peer, label), _)| (*peer, Message::Closed(*label))).collect();
        self.remove_all(|subscription| subscription.last.is_some());
        messages
    }

    /// The first reports on new queries. They may leave once the node's log is synced.
    pub fn answer<S: BlockStore>(&mut self, clock: &Clock, node: &Answerer<S>) -> Vec<(Peer, Message)> {
        let keys = std::mem::take(&mut self.unanswered);
        self.report_on(clock, node, keys)
    }

    /// The reports on what has changed. They may leave once the node's log is synced.
    pub fn review<S: BlockStore>(&mut self, clock: &Clock, node: &Answerer<S>) -> Vec<(Peer, Message)> {
        let lattice = node.lattice;
        if self.subscriptions.is_empty() {
            self.unclaimed.take_if(|unclaimed| lattice.len() - unclaimed.indexed > IDLE_BLOCKS);
            return Vec::new();
        }
        let (checkpoint, root) = (lattice.last_checkpoint().0, node.prover.root().map(|root| root.number));
        let state = NodeState { blocks: lattice.len(), revisions: lattice.revisions(), checkpoint, root };
        let pause = Timer::QueryReview.period() * (1 + self.weight() / REVIEWED_WEIGHT) as u32;
        if self.reviewed.is_some_and(|(old, at)| old == state || !clock.reached(at + pause)) {
            return Vec::new();
        }
        self.reviewed = Some((state, clock.now()));
        self.remove_all(|subscription| clock.now() >= subscription.since + Timer::QueryLifetime.period());
        self.report_on(clock, node, self.subscriptions.keys().copied().collect())
    }

    fn report_on<S: BlockStore>(
        &mut self,
        clock: &Clock,
        node: &Answerer<S>,
        keys: BTreeSet<(Peer, u32)>,
    ) -> Vec<(Peer, Message)> {
        let mut out = Vec::new();
        for key in keys {
            let Some(subscription) = self.subscriptions.get_mut(&key) else { continue };
            let unclaimed = self.unclaimed.get_or_insert_with(|| Unclaimed::new(node.lattice));
            unclaimed.follow(node.lattice);
            let neighbour = subscription.arrival.neighbour;
            let has_budget = self.reported.left(clock.now(), &neighbour) > 0;
            let Some(report) = subscription.report(node, unclaimed, has_budget) else { continue };
            self.reported.spend(clock.now(), neighbour, (report.evidence.bytes() >> 10) as u64);
            if subscription.question.is_retry || report.signed.confirmation.counter == MOST_REPORTS {
                self.remove(key);
            }
            out.push((key.0, Message::Report(key.1, Box::new(report))));
        }
        out
    }

    fn weight(&self) -> usize {
        self.by_neighbour.values().map(|share| share.weight).sum()
    }

    fn remove_all(&mut self, is_over: impl Fn(&Subscription) -> bool) {
        let over = self.subscriptions.iter().filter(|(_, subscription)| is_over(subscription));
        Vec::from_iter(over.map(|(key, _)| *key)).into_iter().for_each(|key| self.remove(key));
    }

    fn remove(&mut self, key: (Peer, u32)) {
        self.unanswered.remove(&key);
        let Some(subscription) = self.subscriptions.remove(&key) else { return };
        let share = self.by_neighbour.get_mut(&subscription.arrival.neighbour).expect("each query is in a share");
        share.subscriptions.remove(&(subscription.since, key));
        share.weight -= subscription.weight();
        if share.subscriptions.is_empty() {
            self.by_neighbour.remove(&subscription.arrival.neighbour);
        }
    }
}

impl Subscription {
    fn weight(&self) -> usize {
        QUERY_WEIGHT + self.question.blocks.len()
    }

    /// The next report, unless it would say nothing new. It has no evidence unless its neighbour `has_budget`.
    fn report<S: BlockStore>(
        &mut self,
        node: &Answerer<S>,
        unclaimed: &mut Unclaimed,
        has_budget: bool,
    ) -> Option<Report> {
        let (lattice, asker) = (node.lattice, self.question.asker);
        let mut incoming =
            lattice.enrolled(&asker).map_or(Vec::new(), |account| unclaimed.payments_to(lattice, account));
        incoming.retain(|send| !self.question.blocks.contains(send));
        let account = head(lattice, &asker).zip(lattice.enrolled(&asker));
        let all = Confirmation {
            query: self.digest,
            counter: self.last.as_ref().map_or(1, |last| last.counter + 1),
            destination: node.destination,
            minute: node.prover.root().map_or(0, |root| root.minute),
            account: account.map(|(head, account)| AccountStanding { head, balance: lattice.balance(account) }),
            blocks: self.standings(node),
            incoming,
            payees: self.question.payees.iter().map(|payee| lattice.enrolled(payee).is_some()).collect(),
            evidence: Hash::default(),
        };
        let leaf = node.prover.leaf_digest(&asker);
        let has_new_leaf = has_budget && !self.question.is_retry && leaf.is_some() && leaf != self.question.leaf;

        let mut news = all.clone();
        if let Some(last) = &self.last {
            news.blocks.retain(|standing| !last.blocks.contains(standing));
            news.incoming.retain(|send| !last.incoming.contains(send));
            let has_same_head = last.account.map(|it| it.head) == all.account.map(|it| it.head);
            if has_same_head && !has_new_leaf && news.blocks.is_empty() && news.incoming.is_empty() {
                return None;
            }
        }
        let mut evidence = if has_budget { self.evidence(node, has_new_leaf) } else { Evidence::default() };
        // Without a certificate, it must show that it is enrolled for its word to count as a witness's.
        let is_witness = |it: &Standing| it.id.account == asker && it.judgement.is_some_and(|it| !it.is_final);
        if node.certificate.is_none() && news.blocks.iter().any(is_witness) {
            evidence.bases.extend(node.enrolment.map(|enrolment| Base::Signer(Box::new(enrolment.clone()))));
        }
        if has_new_leaf {
            self.question.leaf = leaf;
        }
        self.last = Some(all);
        Some(Report::sign(lattice.network(), node.key, node.certificate, news, evidence))
    }

    fn standings<S: BlockStore>(&mut self, node: &Answerer<S>) -> Vec<Standing> {
        let lattice = node.lattice;
        let counts = [lattice.cheats().len(), lattice.losers(), lattice.waiting().len()];
        let traced = if counts == self.traced_at { self.last.as_ref() } else { None };
        let mut search = Provenance::new(lattice, Horizon::Checkpoint, TRACE_BUDGET);
        let asker = lattice.account(&self.question.asker);
        let mut standings = Vec::new();
        for (index, id) in self.question.blocks.iter().enumerate() {
            // A block that came in a slice of a large bundle has no proof until a later slice.
            let Some(at) = lattice.find(id).filter(|at| lattice.is_provable(*at)) else {
                let is_risky = lattice.account(&id.account).is_some_and(|account| lattice.is_cheat(account));
                standings.push(Standing { id: *id, judgement: None, is_risky, head: head(lattice, &id.account) });
                continue;
            };
            let judgement = Some(node.prover.judge(&self.question.asker, id));
            let is_hers = matches!(lattice.fields(at).body, LocalBody::Send { to, .. } if Some(to) == asker);
            let is_risky = match traced.map(|last| last.blocks[index]) {
                Some(earlier) if earlier.judgement == judgement => earlier.is_risky,
                _ => is_hers && counts != [0; 3] && search.of(at).origin != Origin::Clean,
            };
            standings.push(Standing { id: *id, judgement, is_risky, head: None });
        }
        self.traced_at = counts;
        standings
    }

    /// The asker's leaf, and in the first report what she wants proved.
    fn evidence<S: BlockStore>(&mut self, node: &Answerer<S>, has_new_leaf: bool) -> Evidence {
        let mut builder = Builder::new(&node.prover, Evidence::MOST_BYTES * 3 / 4);
        if let Some(root) = node.prover.root()
            && has_new_leaf
        {
            _ = builder.add_base((self.question.asker, root.number), &self.question.blocks, SHOWN);
        }
        for want in std::mem::take(&mut self.question.wants) {
            if builder.bytes() < ENOUGH_BYTES {
                want.add_to(&mut builder, &node.prover, self.proof_bytes(node, &want));
            }
        }
        builder.finish_message()
    }

    /// The cap on a proof of funds. Each link on the way pays for it, so a far payee gets only a small one, and otherwise
    /// waits for finality. She cannot pay without the proofs of what she has signed and claimed, so those are not cut.
    fn proof_bytes<S: BlockStore>(&self, node: &Answerer<S>, want: &Want) -> usize {
        let Item::Payment(send) = want.item else { return node.proof_bytes };
        let is_claimed = node.lattice.find(&send).is_some_and(|at| node.lattice.claim(at).is_some());
        if is_claimed || send.account == self.question.asker {
            return node.proof_bytes;
        }
        (node.proof_bytes / self.arrival.links.max(1)).max(LEAST_PROOF_BYTES).min(node.proof_bytes)
    }
}

impl Unclaimed {
    fn new(lattice: &Lattice<impl BlockStore>) -> Self {
        let mut unclaimed = Self { sends: BTreeSet::new(), indexed: lattice.len() };
        lattice.unclaimed_sends().for_each(|send| unclaimed.add(lattice, send));
        unclaimed
    }

    fn follow(&mut self, lattice: &Lattice<impl BlockStore>) {
        for at in lattice.refs(self.indexed..lattice.len()) {
            let fields = lattice.fields(at);
            match fields.body {
                LocalBody::Send { .. } => self.add(lattice, at),
                LocalBody::Receive { source: Some(send), .. } => _ = self.sends.remove(&(fields.account, send)),
                _ => {}
            }
        }
        self.indexed = lattice.len();
    }

    fn add(&mut self, lattice: &Lattice<impl BlockStore>, send: Ref) {
        if let LocalBody::Send { to, .. } = lattice.fields(send).body
            && is_open(lattice, send)
        {
            self.sends.insert((to, send));
        }
    }

    /// The latest provisional payments to an account that it has not claimed, or whose claims are rejected. Its leaf lists
    /// those that are anchored.
    fn payments_to(&mut self, lattice: &Lattice<impl BlockStore>, payee: Acct) -> Vec<BlockId> {
        let hers = (payee, Ref(0))..=(payee, Ref(u32::MAX));
        let (mut sends, mut stale) = (Vec::new(), Vec::new());
        for &(_, send) in self.sends.range(hers).rev() {
            if !is_open(lattice, send) {
                stale.push(send);
            } else if sends.len() < MOST_BLOCKS / 2 {
                sends.push(send);
            } else {
                break;
            }
        }
        stale.into_iter().for_each(|send| _ = self.sends.remove(&(payee, send)));
        if lattice.losers() > 0 {
            let is_rejected = |at: &Ref| !matches!(lattice.status(*at).verdict, Verdict::Applied | Verdict::Waiting);
            let claims = lattice.unanchored(payee).iter().rev().copied().filter(is_rejected);
            sends
                .extend(claims.filter_map(|claim| lattice.source(claim, &lattice.record(claim))).take(MOST_BLOCKS / 2));
        }
        sends.into_iter().map(|send| lattice.id(send)).collect()
    }
}

fn is_open(lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
    !lattice.status(send).is_final && lattice.claim(send).is_none()
}

fn head(lattice: &Lattice<impl BlockStore>, account: &Address) -> Option<BlockId> {
    Some(lattice.id(lattice.winners(lattice.account(account)?).last()?))
}

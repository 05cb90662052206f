//! A random economy, a ledger that hears of it late and in part, and a full node that holds all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Address, Aggregate, Block, BlockId, BlsSignature, Body, Checkpoint, Domain, Forcing, Lattice, MemoryStore, Network,
    Proof, SecretKey, Signed, Verdict,
};
use kestrel_proof::{Evidence, FullProver, Judgement, PartialLattice, State, StateRoot};
use rand::prelude::*;

pub const ACCOUNTS: usize = 5;
pub const ANY_SIZE: usize = 1 << 24;

pub type Node = Lattice<MemoryStore>;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(1));
/// Each account's key and `open`. The first is the agency's.
pub static OWNERS: LazyLock<Vec<(SecretKey, Block)>> =
    LazyLock::new(|| (0..ACCOUNTS as u64).map(|n| (FIXTURE.key(n), FIXTURE.open(n))).collect());

pub fn network() -> &'static Network {
    &FIXTURE.network
}

pub fn address(account: usize) -> Address {
    OWNERS[account].1.account
}

pub fn key_of(account: &Address) -> &'static SecretKey {
    &OWNERS.iter().find(|(_, open)| open.account == *account).unwrap().0
}

pub fn empty_node() -> Node {
    Lattice::new(network().clone(), MemoryStore::default())
}

pub fn empty_wallet() -> PartialLattice {
    PartialLattice::new(network().clone())
}

/// The evidence as it comes out of a link.
pub fn transmit(evidence: &Evidence) -> Evidence {
    postcard::from_bytes(&postcard::to_stdvec(evidence).unwrap()).unwrap()
}

/// An owner's signature without the BLS part, which is slow to make.
pub fn signature(id: &BlockId) -> Proof {
    Proof::Signed(Signed { signature: key_of(&id.account).sign(Domain::Block, &id.hash), bls: None })
}

pub fn aggregate(mut heads: Vec<BlockId>) -> Proof {
    heads.sort();
    let shares = heads.iter().map(|head| key_of(&head.account).sign_block(head).bls.unwrap());
    Proof::Aggregated(Aggregate { sum: BlsSignature::sum(shares).unwrap(), heads })
}

/// The chance of each kind of trouble. A world has only some kinds, so that they do not hide each other.
#[derive(Debug, Default)]
struct Chances {
    fork: f64,
    overspend: f64,
    /// A receive of any recent block: one that is claimed already, is another's, has lost or is no send.
    wild_receive: f64,
    invented_source: f64,
    force: f64,
    /// The ledger anchors any branch, in any order.
    wild_checkpoint: f64,
    aggregate: f64,
    checkpoint: f64,
}

pub struct World {
    pub rng: StdRng,
    chances: Chances,
    /// In the order in which they were signed.
    pub blocks: Vec<(BlockId, Block)>,
    pub full: Node,
    /// The same blocks without their proofs. The owners sign by this, since the full node gets them in batches.
    signed: Node,
    ledger: Node,
    checkpoints: Vec<Checkpoint>,
    state: State,
    root: Option<StateRoot>,
    /// The sends that were anchored short while an earlier receive had no settled source.
    forced: BTreeSet<BlockId>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut one_of = |chances: &[f64]| *chances.choose(&mut rng).unwrap();
        let chances = Chances {
            fork: one_of(&[0.0, 0.03, 0.2]),
            overspend: one_of(&[0.0, 0.05, 0.3]),
            wild_receive: one_of(&[0.0, 0.0, 0.03, 0.2]),
            invented_source: one_of(&[0.0, 0.0, 0.05]),
            force: one_of(&[0.0, 0.5]),
            wild_checkpoint: one_of(&[0.0, 0.0, 0.5]),
            aggregate: one_of(&[0.0, 0.0, 0.0, 0.15]),
            checkpoint: one_of(&[0.03, 0.15, 0.5]),
        };
        Self { rng, chances, ..Self::quiet() }
    }

    /// One in which every kind of cheating is common at once.
    pub fn of_cheats(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut one_of = |chances: &[f64]| *chances.choose(&mut rng).unwrap();
        let chances = Chances {
            fork: one_of(&[0.05, 0.15, 0.3]),
            overspend: one_of(&[0.05, 0.2]),
            wild_receive: one_of(&[0.05, 0.2, 0.4]),
            invented_source: one_of(&[0.0, 0.03]),
            force: one_of(&[0.0, 0.5]),
            wild_checkpoint: one_of(&[0.0, 0.5, 0.9]),
            aggregate: 0.0,
            checkpoint: one_of(&[0.15, 0.5]),
        };
        Self { rng, chances, ..Self::quiet() }
    }

    /// One in which the accounts are open, the agency has minted, and nothing happens by itself.
    pub fn quiet() -> Self {
        let (full, signed, ledger) = (empty_node(), empty_node(), empty_node());
        let (chances, blocks, checkpoints, root, forced) = Default::default();
        let (rng, state) = (StdRng::seed_from_u64(0), State::new(&full));
        let mut world = Self { rng, chances, blocks, full, signed, ledger, checkpoints, state, root, forced };
        for (_, open) in OWNERS.iter() {
            world.add(open.clone(), false);
        }
        world.add(Block::after(&network().open_id(address(0)), mint(300)), true);
        world
    }

    /// Gives the full node a block, with its signature or without.
    pub fn add(&mut self, block: Block, is_signed: bool) -> BlockId {
        let id = self.note(block.clone());
        let proof = if is_signed { Some(signature(&id)) } else { None };
        self.full.insert_with_proof(&id, &block, proof.as_ref());
        self.full.update();
        id
    }

    fn note(&mut self, block: Block) -> BlockId {
        let id = network().id(&block);
        if self.signed.find(&id).is_none() {
            self.signed.insert(&id, &block, None);
            self.signed.update();
            self.blocks.push((id, block));
        }
        id
    }

    /// Some trade, and perhaps a checkpoint.
    pub fn step(&mut self) {
        let first = self.blocks.len();
        for _ in 0..self.rng.random_range(1..4) {
            self.trade();
        }
        self.deliver_from(first);
        if self.rng.random_bool(self.chances.checkpoint) {
            self.settle();
        }
    }

    fn trade(&mut self) {
        let (rng, signed, chances) = (&mut self.rng, &self.signed, &self.chances);
        let who = address(rng.random_range(0..ACCOUNTS));
        let account = signed.account(&who).unwrap();
        let mut prev = signed.id(signed.winners(account).last().unwrap());
        if rng.random_bool(chances.fork) {
            prev = self.blocks.iter().rev().filter(|(id, _)| id.account == who).take(5).choose(rng).unwrap().0;
        }
        let is_hers = |block: &Block| matches!(block.body, Body::Send { to, .. } if to == who);
        let is_offer =
            |(id, block): &&(BlockId, Block)| is_hers(block) && signed.is_claimable(signed.find(id).unwrap());
        let offer = self.blocks.iter().filter(is_offer).choose(rng);
        let (payee, balance) = (address(rng.random_range(0..ACCOUNTS)), signed.balance(account));
        let body = if rng.random_bool(chances.wild_receive) {
            let is_any = rng.random_bool(0.3);
            let recent = self.blocks.iter().rev().filter(|(_, block)| is_any || is_hers(block));
            let Some((source, _)) = recent.take(6).choose(rng) else { return };
            Body::Receive { source: *source }
        } else if rng.random_bool(chances.invented_source) {
            let (recent, _) = self.blocks.iter().rev().take(8).choose(rng).unwrap();
            Body::Receive { source: BlockId { seq: recent.seq + rng.random_range(1..6), ..*recent } }
        } else if rng.random_bool(chances.overspend) {
            send(payee, balance + rng.random_range(1..30))
        } else if let Some((source, _)) = offer.filter(|_| rng.random_bool(0.7)) {
            Body::Receive { source: *source }
        } else if who == address(0) && rng.random_bool(0.2) {
            mint(50)
        } else if balance > 0 {
            send(payee, rng.random_range(1..=balance))
        } else {
            return;
        };
        self.note(Block::after(&prev, body));
    }

    /// The full node gets the new blocks as from a bundle or by gossip: only the last of a run need have a proof.
    fn deliver_from(&mut self, first: usize) {
        let new = &self.blocks[first..];
        let is_followed = |id: &BlockId| new.iter().any(|(_, block)| block.prev_id() == Some(*id));
        let mut aggregated = BTreeMap::new();
        if self.rng.random_bool(self.chances.aggregate) {
            let other = self.blocks.choose(&mut self.rng).filter(|(id, _)| id.seq > 0);
            aggregated.extend(other.into_iter().chain(new).map(|(id, _)| (id.account, *id)));
        }
        let shared = if aggregated.is_empty() { None } else { Some(aggregate(aggregated.values().copied().collect())) };
        for (id, block) in new {
            let proof = if aggregated.get(&id.account) == Some(id) {
                shared.clone()
            } else if is_followed(id) && self.rng.random() {
                None
            } else {
                Some(signature(id))
            };
            self.full.insert_with_proof(id, block, proof.as_ref());
        }
        self.full.update();
    }

    fn settle(&mut self) {
        for account in (0..ACCOUNTS).map(address) {
            let heard = self.blocks.len().saturating_sub(self.rng.random_range(0..20));
            for (id, block) in self.blocks[..heard].iter().filter(|(id, _)| id.account == account) {
                self.ledger.insert(id, block, None);
            }
        }
        self.ledger.update();
        let heads = if self.rng.random_bool(self.chances.wild_checkpoint) {
            (0..ACCOUNTS).filter_map(|account| self.any_head(account)).collect()
        } else {
            let forcing = if self.rng.random_bool(self.chances.force) { Forcing::Alone } else { Forcing::NotYet };
            self.ledger.propose_forcing(self.rng.random_range(3..30), |_| forcing).heads
        };
        self.anchor(heads);
    }

    /// A block of this account that could be anchored next, on any branch.
    fn any_head(&mut self, account: usize) -> Option<BlockId> {
        let (ledger, account) = (&self.ledger, self.ledger.account(&address(account))?);
        let losers = ledger.others(account).filter(|at| !ledger.status(*at).is_final);
        let head = ledger.unanchored(account).iter().copied().chain(losers).choose(&mut self.rng)?;
        if self.rng.random() { Some(ledger.id(head)) } else { None }
    }

    /// The ledger signs a checkpoint and its root.
    pub fn anchor(&mut self, mut heads: Vec<BlockId>) {
        heads.sort();
        let unanchored = Vec::from_iter(self.full.refs(0..self.full.len()).filter(|at| !self.full.is_anchored(*at)));
        let (number, prev) = self.full.last_checkpoint();
        let checkpoint = Checkpoint::sign(network(), &FIXTURE.ledger, number + 1, prev, heads);
        for lattice in [&mut self.ledger, &mut self.full, &mut self.signed] {
            lattice.insert_checkpoint(&checkpoint);
            lattice.update();
        }
        self.checkpoints.push(checkpoint);
        let full = &self.full;
        assert_eq!(full.last_checkpoint().0, number + 1);
        for at in unanchored.into_iter().filter(|at| full.is_anchored(*at)) {
            let fields = full.fields(at);
            let is_early = full.unsettled_receives(fields.account).any(|it| full.fields(it).seq < fields.seq);
            if is_early && full.status(at).verdict == Verdict::Unfunded {
                self.forced.insert(full.id(at));
            }
        }
        let hash = std::iter::repeat_with(|| self.state.update(full, usize::MAX)).flatten().next().unwrap();
        self.root = Some(StateRoot::sign(network(), &FIXTURE.ledger, number + 1, hash, 0));
    }

    pub fn prover(&self) -> FullProver<'_, MemoryStore> {
        FullProver::new(&self.full, self.root.map(|root| (&self.state, root)))
    }

    /// The full node's verdict on a block of any kind.
    pub fn truth(&self, id: &BlockId) -> Judgement {
        let at = self.full.find(id).unwrap();
        let status = self.full.status(at);
        Judgement { verdict: status.verdict, moved: self.full.moved(at), is_final: status.is_final }
    }

    /// Each send, after its payee.
    pub fn sends(&self) -> Vec<(Address, BlockId)> {
        let payee = |block: &Block| if let Body::Send { to, .. } = block.body { Some(to) } else { None };
        self.blocks.iter().filter_map(|(id, block)| Some((payee(block)?, *id))).collect()
    }

    /// The exceptions to promise 6: the blocks that have a rival, are a second receive or were forced, and those that
    /// have one of these in their past.
    pub fn disturbed(&self) -> BTreeSet<BlockId> {
        let full = &self.full;
        self.resting_on(|id, block| {
            let has_rival = full.at_seq(full.account(&id.account).unwrap(), id.seq).count() > 1;
            let mut earlier = full.lineage(full.find(id).unwrap()).skip(1);
            let is_second = block.source_id().is_some() && earlier.any(|at| full.block(at).body == block.body);
            has_rival || is_second || self.forced.contains(id)
        })
    }

    /// The blocks whose past has a lien on money that is not settled yet. A leaf shows only the most that it can take.
    pub fn under_lien(&self) -> BTreeSet<BlockId> {
        let full = &self.full;
        self.resting_on(|id, _| {
            let mut unsettled = full.unsettled_receives(full.account(&id.account).unwrap());
            self.forced.contains(id) && unsettled.any(|at| full.fields(at).seq < id.seq)
        })
    }

    /// The blocks that match, and those that have one of them in their past.
    fn resting_on(&self, matches: impl Fn(&BlockId, &Block) -> bool) -> BTreeSet<BlockId> {
        let mut found = BTreeSet::new();
        for (id, block) in &self.blocks {
            if matches(id, block) || block.prev_id().into_iter().chain(block.source_id()).any(|id| found.contains(&id))
            {
                found.insert(*id);
            }
        }
        found
    }

    /// A full node that holds the anchored history and nothing else.
    pub fn anchored_node(&self) -> Node {
        let mut node = empty_node();
        for (id, block) in self.blocks.iter().filter(|(id, _)| self.full.is_anchored(self.full.find(id).unwrap())) {
            node.insert(id, block, None);
        }
        for checkpoint in &self.checkpoints {
            node.insert_checkpoint(checkpoint);
        }
        node.update();
        node
    }

    /// Every block and its verdict, for the message of a failure.
    pub fn describe(&self) -> String {
        let line = |(id, block): &(BlockId, Block)| {
            let body = match block.body {
                Body::Open(_) => "open".into(),
                Body::Close(_) => "close".into(),
                Body::Mint { amount, .. } => format!("mint {}", amount.cents()),
                Body::Send { to, amount, .. } => format!("send {} to {}", amount.cents(), number(&to)),
                Body::Receive { source } => format!("receive {}", name(&source)),
            };
            let anchored = if self.full.is_anchored(self.full.find(id).unwrap()) { "anchored" } else { "" };
            format!("{} after {:02x}: {body} {:?} {anchored}\n", name(id), block.prev.0[0], self.truth(id))
        };
        let mut lines: Vec<_> =
            self.blocks.iter().map(|block| ((number(&block.0.account), block.0), line(block))).collect();
        lines.sort();
        lines.into_iter().map(|(_, line)| line).collect()
    }
}

pub fn number(account: &Address) -> usize {
    OWNERS.iter().position(|(_, open)| open.account == *account).unwrap()
}

/// A short name for a block.
pub fn name(id: &BlockId) -> String {
    format!("{}.{}.{:02x}", number(&id.account), id.seq, id.hash.0[0])
}

/// All that a wallet holds, for the message of a failure.
pub fn describe(wallet: &PartialLattice) -> String {
    let mut text = String::new();
    for account in (0..ACCOUNTS).map(address) {
        for proof in wallet.leaves(&account) {
            let leaf = &proof.leaf;
            let unclaimed = Vec::from_iter(leaf.unclaimed.items().map(|it| name(&it.send)));
            let waiting = Vec::from_iter(leaf.waiting.items().map(|it| (name(&it.source), leaf.lien_on(it))));
            let rejected = Vec::from_iter(leaf.rejected.items().map(|it| it.seq));
            let complete = [leaf.unclaimed.is_complete(), leaf.waiting.is_complete(), leaf.rejected.is_complete()];
            let (number, head, balance) = (proof.number, name(&leaf.head), leaf.balance);
            text += &format!(
                "leaf {number} at {head} has {balance}: {unclaimed:?} {waiting:?} {rejected:?} {complete:?}\n"
            );
        }
        for (id, _) in wallet.blocks_of(account) {
            let Judgement { verdict, moved, is_final } = wallet.judge_block(&id);
            text += &format!("  {} {verdict:?} {moved} {is_final}\n", name(&id));
        }
    }
    text
}

//! The rule, one file for each step: `connect`, `winner`, `effect`, and `anchor` for finality.
//!
//! Inserting a block does the cheap part at once, and marks the accounts whose past it changed. [`Lattice::update`]
//! then revisits those, and only those. Read verdicts and balances only after it.

mod anchor;
mod checkpoints;
mod connect;
mod effect;
mod propose;
mod read;
mod status;
mod winner;

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;

use checkpoints::Checkpoints;
pub use checkpoints::RECENTLY_ANCHORED;
pub use propose::Proposal;
use status::Statuses;
pub use status::{BlockStatus, Verdict};

use crate::{
    Acct, Address, Aggregate, Block, BlockId, BlockStore, Body, Hash, LocalBody, Network, Proof, Record, Ref,
    StoredProof,
};

const REPLAYED_AT_ONCE: usize = 64;

/// A set of blocks and checkpoints, and the rule's verdict on each block.
///
/// It believes what it is given: the caller checks signatures and [`Network::admits`] first.
pub struct Lattice<S> {
    network: Network,
    store: S,
    accounts: Vec<Account>,
    by_prefix: BTreeSet<(u64, Acct)>,
    statuses: Statuses,
    /// Every held block that is not in its account's `chain`: those that lost, and those that wait.
    others: BTreeMap<(Acct, u32, Hash), Ref>,
    /// Each waiting block and one id that it waits for, indexed both ways.
    waiting: BTreeMap<Ref, BlockId>,
    awaited: BTreeSet<(BlockId, Ref)>,
    /// The place in causal order of each block that connected later than it arrived.
    late: BTreeMap<Ref, u64>,
    woken: u32,
    claims: effect::Claims,
    /// Accounts whose `effected` may be short of their `chain`.
    stale: Vec<Acct>,
    /// Accounts whose `anchored` is short of their `chain`.
    unanchored: BTreeSet<Acct>,
    checkpoints: Checkpoints,
    minted: u64,
    visits: u64,
    repeats: u64,
}

#[derive(Default)]
struct Account {
    /// The winners, in order.
    chain: Vec<Ref>,
    /// How many winners are anchored.
    anchored: u32,
    /// The number of the checkpoint that anchored the last of those.
    anchored_by: u32,
    /// How many winners `balance` reflects.
    effected: u32,
    /// Wide, because until the lattice settles it may count money that is about to be rejected.
    balance: u128,
    final_balance: u64,
    forked: bool,
}

impl Account {
    fn height(&self) -> u32 {
        self.chain.len() as u32
    }

    fn at(&self, seq: u32) -> Option<Ref> {
        self.chain.get(seq as usize).copied()
    }
}

impl<S: BlockStore> Lattice<S> {
    /// The lattice of everything in `store`, with its verdicts up to date.
    pub fn new(network: Network, store: S) -> Self {
        let mut lattice = Self::unread(network, store);
        lattice.replay();
        lattice
    }

    fn unread(network: Network, store: S) -> Self {
        let addresses = store.addresses();
        Self {
            network,
            accounts: (0..addresses).map(|_| Account::default()).collect(),
            by_prefix: (0..addresses).map(Acct).map(|account| (store.address(account).prefix(), account)).collect(),
            store,
            statuses: Statuses::default(),
            others: BTreeMap::new(),
            waiting: BTreeMap::new(),
            awaited: BTreeSet::new(),
            late: BTreeMap::new(),
            woken: 0,
            claims: effect::Claims::default(),
            stale: Vec::new(),
            unanchored: BTreeSet::new(),
            checkpoints: Checkpoints::default(),
            minted: 0,
            visits: 0,
            repeats: 0,
        }
    }

    fn replay(&mut self) {
        for index in 0..self.store.checkpoints() {
            self.replay_to(self.store.blocks_before(index));
            self.note_checkpoint(&self.store.checkpoint(index), index);
            self.update();
        }
        self.replay_to(self.store.blocks());
        self.update();
    }

    /// Holds a block, unless it is held already. `id` is [`Network::id`] of `block`.
    pub fn insert(&mut self, id: &BlockId, block: &Block, proof: Option<&StoredProof>) -> Ref {
        let account = self.intern(&id.account);
        if let Some(held) = self.find_in(account, id.seq, &id.hash) {
            self.repeats += 1;
            return held;
        }
        let prev = block.prev_id().and_then(|prev| self.find_in(account, prev.seq, &prev.hash));
        let body = match block.body {
            Body::Open(_) => LocalBody::Open,
            Body::Mint { amount } => LocalBody::Mint { amount },
            Body::Send { to, amount, minute } => LocalBody::Send { to: self.intern(&to), amount, minute },
            Body::Receive { source } => self.claim_of(account, self.find(&source)),
        };
        let record = Record { hash: id.hash, account, seq: id.seq, prev, body };
        let rebuildable = prev.is_some() && !matches!(body, LocalBody::Receive { source: None, .. });
        self.store.push_block(&record, (!rebuildable).then_some(block), proof);
        self.arrive(&record)
    }

    /// [`Lattice::insert`] without the look-ups, for a caller that knows where the blocks that this one names are
    /// held. A receive's `offered` is filled in here.
    pub fn insert_after(&mut self, prev: Ref, hash: Hash, body: LocalBody, proof: Option<&StoredProof>) -> Ref {
        let Record { account, seq, .. } = self.record(prev);
        if let Some(held) = self.find_in(account, seq + 1, &hash) {
            self.repeats += 1;
            return held;
        }
        let body = match body {
            LocalBody::Open | LocalBody::Receive { source: None, .. } => panic!("{body:?} needs its whole block"),
            LocalBody::Receive { source, .. } => self.claim_of(account, source),
            other => other,
        };
        let record = Record { hash, account, seq: seq + 1, prev: Some(prev), body };
        self.store.push_block(&record, None, proof);
        self.arrive(&record)
    }

    /// Keeps an aggregate, and returns the proof to insert its heads with.
    pub fn insert_aggregate(&mut self, aggregate: &Aggregate) -> StoredProof {
        StoredProof::Aggregated(self.store.push_aggregate(aggregate))
    }

    /// [`Lattice::insert`], with a proof that came from elsewhere.
    pub fn insert_with_proof(&mut self, id: &BlockId, block: &Block, proof: Option<&Proof>) -> Ref {
        self.find(id).unwrap_or_else(|| {
            let proof = proof.map(|proof| self.store_proof(proof));
            self.insert(id, block, proof.as_ref())
        })
    }

    fn store_proof(&mut self, proof: &Proof) -> StoredProof {
        match proof {
            Proof::Signed(signed) => StoredProof::Signed(*signed),
            Proof::Aggregated(aggregate) => self.insert_aggregate(aggregate),
        }
    }

    /// The number of an address, which is given one if it has none.
    pub fn intern(&mut self, address: &Address) -> Acct {
        self.account(address).unwrap_or_else(|| {
            let account = Acct(self.accounts.len() as u32);
            self.store.push_address(address);
            self.accounts.push(Account::default());
            self.by_prefix.insert((address.prefix(), account));
            account
        })
    }

    /// Brings every verdict and balance up to date with what was inserted.
    pub fn update(&mut self) {
        while self.count_next_checkpoint() {}
        self.take_effect();
    }

    /// The store, for its owner to flush. Pushing to it would corrupt the lattice.
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    fn replay_to(&mut self, end: u32) {
        let mut batch = Vec::new();
        while self.len() < end {
            batch.extend((self.len()..end).take(REPLAYED_AT_ONCE).map(|at| self.store.record(Ref(at))));
            // Each of these two loops waits for many reads from memory at once. `arrive` would wait for each in turn.
            let accounts = || batch.iter().map(|record| self.of(record.account));
            black_box(
                accounts().fold(0, |sum, account| {
                    sum ^ account.effected ^ account.chain.len() as u32 ^ account.balance as u32
                }),
            );
            black_box(accounts().filter_map(|account| account.chain.last()).fold(0, |sum, last| sum ^ last.0));
            batch.drain(..).for_each(|record| _ = self.arrive(&record));
        }
    }

    fn arrive(&mut self, record: &Record) -> Ref {
        let at = Ref(self.len());
        assert!(at.0 < u32::MAX, "a folder lasts four billion blocks");
        self.statuses.push(&record.hash);
        self.claims.grow();
        if self.at_seq(record.account, record.seq).next().is_some() {
            self.of_mut(record.account).forked = true;
        }
        self.connect_or_wait(at, record);
        at
    }

    fn of(&self, account: Acct) -> &Account {
        &self.accounts[account.0 as usize]
    }

    fn of_mut(&mut self, account: Acct) -> &mut Account {
        &mut self.accounts[account.0 as usize]
    }
}

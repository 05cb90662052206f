//! The rule, one file for each step: `winner`, `effect`, and `anchor` and `lien` for settlement and finality.
//!
//! Inserting a block does the cheap part at once, and marks the accounts whose past it changed. [`Lattice::update`]
//! then revisits those, and only those. Read verdicts and balances only after it.

mod account_sets;
mod anchor;
mod backlogs;
mod chain;
mod checkpoints;
mod claims;
mod clamped_sum;
mod closed;
mod column;
mod conflicts;
mod counts;
mod disputes;
mod effect;
mod estates;
mod evict;
mod handover;
mod lien;
mod named;
mod order;
mod outcome;
mod postings;
mod postpone;
mod propose;
mod read;
mod refusals;
mod roll_up_signer;
mod roll_ups;
mod snapshot;
mod status;
mod succession;
mod void;
mod winner;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hint::black_box;

use account_sets::{AccountSet, PrefixIndex};
pub use backlogs::{Comparison, HeadKey, NamedHead, NamedHeads};
use chain::WinnerChain;
pub use chain::Winners;
use checkpoints::Checkpoints;
pub use checkpoints::{RECENTLY_ANCHORED, ResolvedCheckpoint, STEP_BLOCKS};
use claims::Claims;
pub use conflicts::second_receive_among;
use counts::Counts;
pub use disputes::{CountedDisputes, Dispute, Disputes};
pub use estates::{EstateProposal, Estates, FORWARDING_MINUTE, Unclosable};
use lien::Lien;
pub use outcome::Outcome;
pub use postings::PostingHistory;
pub use propose::{Forcing, Proposal};
pub use refusals::FAR_SEQ;
pub use roll_up_signer::RollUpSigner;
use serde::{Deserialize, Serialize};
use snapshot::Snapshotting;
use status::Statuses;
pub use status::{BlockStatus, Verdict};

use crate::debts::WriteOff;
use crate::{
    Acct, Address, Aggregate, Block, BlockId, BlockStore, Body, Hash, LocalBody, NamedWinners, Network, Proof, Record,
    Ref, StoredProof,
};

const REPLAYED_AT_ONCE: usize = 64;

/// A set of blocks and checkpoints, and the rule's verdict on each block.
///
/// It believes what it is given: the caller checks signatures and [`Network::admits`] first.
pub struct Lattice<S> {
    network: Network,
    store: S,
    accounts: Vec<Account>,
    /// The accounts that have blocks. Their addresses are hashes of enrolled keys, so hardly any share a prefix.
    by_prefix: PrefixIndex,
    /// The addresses that sends only name. A cheat can choose these freely, so no search by prefix sees them.
    payees: BTreeMap<Address, Acct>,
    /// For each account, how many addresses were first named by one of its sends. Those before a snapshot are not counted.
    new_payees: Counts,
    /// No send has named an address from this number on. A new one gets its number just before the block that names it.
    first_unnamed: u32,
    statuses: Statuses,
    /// Every held block that is not in its account's `chain`: losers and orphans.
    others: BTreeMap<(Acct, u32, Hash), Ref>,
    other_counts: Counts,
    /// The blocks that wait because their own account's past is missing, each after the id of the block before it.
    orphans: BTreeSet<(BlockId, Ref)>,
    claims: Claims,
    /// Claims whose source has changed since they were last looked at.
    to_review: Vec<Ref>,
    /// The anchored receives whose source is not final.
    unsettled_receives: BTreeSet<(Acct, Ref)>,
    /// Those of them whose source is held. One key can leave any number of the others, so no checkpoint may visit those.
    unsettled_of_held: BTreeSet<(Acct, Ref)>,
    /// For each account that has an anchored `unfunded` send, what decides its forfeits.
    liens: BTreeMap<Acct, Lien>,
    /// How much of the late money that a checkpoint brought an account was forfeited, unless that is zero.
    withheld: BTreeMap<(u64, Acct), u64>,
    /// Accounts whose `effective` may be short of their `chain`.
    rewound: VecDeque<Acct>,
    /// Accounts whose `anchored` is short of their `chain`.
    unanchored: AccountSet,
    /// Accounts that have forked, or that have two winning receives of one id.
    /// Each `close`, and each block that follows one.
    past_close: BTreeSet<(Acct, Ref)>,
    conflicted: BTreeSet<Acct>,
    /// Those that have had two such receives.
    repeaters: BTreeSet<Acct>,
    conflict_revision: u64,
    refusals: refusals::Refusals,
    disputes: disputes::Disputes,
    succession: succession::Succession,
    write_off: WriteOff,
    write_offs_set: u32,
    checkpoints: Checkpoints,
    named: NamedWinners,
    enforced: named::Enforced,
    /// The blocks in the store that are not held, since only a replaced ledger key vouched for them.
    void: BTreeSet<Ref>,
    merge: Option<void::Merge>,
    /// See [`Lattice::note_bulk`].
    bulk: crate::RefRanges,
    minted: u64,
    settled_minted: u64,
    visits: u64,
    repeats: u64,
    /// See [`Lattice::add_late_proof`].
    late_proofs: BTreeMap<Ref, Proof>,
    snapshotting: Option<Snapshotting>,
}

#[derive(Default, Serialize, Deserialize)]
struct Account {
    #[serde(skip)]
    chain: WinnerChain,
    /// How many winners are anchored.
    anchored: u32,
    /// The number of the checkpoint that anchored the last of those.
    anchored_by: u32,
    /// How many winners have taken effect. The next three fields are totals over those.
    effective: u32,
    /// Wide, because during an update it may count money that is about to be rejected.
    balance: u128,
    waiting_receives: u32,
    waiting_sends: u32,
    /// The balance that the anchored blocks alone give.
    settled_balance: u64,
    has_blocks: bool,
    is_rewound: bool,
    forked: bool,
}

impl<S: BlockStore> Lattice<S> {
    /// The lattice of everything in `store`, and of any handover that `network` knows, with its verdicts up to date.
    pub fn new(network: Network, store: S) -> Self {
        let mut lattice = Self::unread(network.with_handover(None), store);
        let seen = lattice.restore().unwrap_or(0);
        if let Some(first) = lattice.store.unfinished_merge() {
            lattice.begin_merge(first);
        }
        lattice.replay_winners(false);
        lattice.replay(seen);
        if let Some(carrier) = network.handover() {
            lattice.insert_checkpoint(carrier);
            lattice.update();
        }
        lattice.replay_winners(true);
        lattice.update();
        lattice
    }

    fn unread(network: Network, store: S) -> Self {
        let addresses = store.addresses();
        Self {
            network,
            accounts: (0..addresses).map(|_| Account::default()).collect(),
            by_prefix: PrefixIndex::with_capacity(addresses as usize),
            payees: BTreeMap::new(),
            new_payees: Counts::default(),
            first_unnamed: 0,
            store,
            statuses: Statuses::default(),
            others: BTreeMap::new(),
            other_counts: Counts::default(),
            orphans: BTreeSet::new(),
            claims: Claims::default(),
            to_review: Vec::new(),
            unsettled_receives: BTreeSet::new(),
            unsettled_of_held: BTreeSet::new(),
            liens: BTreeMap::new(),
            withheld: BTreeMap::new(),
            rewound: VecDeque::new(),
            unanchored: AccountSet::default(),
            past_close: BTreeSet::new(),
            conflicted: BTreeSet::new(),
            repeaters: BTreeSet::new(),
            conflict_revision: 0,
            refusals: Default::default(),
            disputes: Default::default(),
            succession: Default::default(),
            write_off: WriteOff::default(),
            write_offs_set: 0,
            checkpoints: Checkpoints::default(),
            named: NamedWinners::default(),
            enforced: Default::default(),
            void: BTreeSet::new(),
            merge: None,
            bulk: Default::default(),
            minted: 0,
            settled_minted: 0,
            visits: 0,
            repeats: 0,
            late_proofs: BTreeMap::new(),
            snapshotting: None,
        }
    }

    /// Takes in the blocks that it lacks of its store, and the checkpoints after the first `seen`.
    ///
    /// A checkpoint that forces a send rewinds its account. So the rewound accounts are played forward only at the end.
    fn replay(&mut self, seen: u32) {
        for index in seen..self.store.checkpoints() {
            self.replay_before_checkpoint(index);
            self.note_checkpoint(&self.store.checkpoint(index), index);
            self.count_checkpoints();
            self.evict_during_replay();
        }
        self.replay_to(self.store.blocks());
        self.update();
        self.index_payees();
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
            Body::Mint { amount, .. } => LocalBody::Mint { amount },
            Body::Send { to, amount, minute, .. } => LocalBody::Send { to: self.intern(&to), amount, minute },
            Body::Receive { source } => self.receive_of(account, self.find(&source)),
            Body::Close(ref order) => LocalBody::Close { heir: self.intern(&order.heir) },
        };
        let record = Record { hash: id.hash, account, seq: id.seq, prev, body };
        let needs_whole = prev.is_none()
            || block.body.has_optional_fields()
            || matches!(body, LocalBody::Receive { source: None, .. } | LocalBody::Close { .. });
        self.push(&record, needs_whole.then_some(block), proof)
    }

    /// [`Lattice::insert`] without the look-ups, for a caller that knows where the blocks that this one names are
    /// held. A receive's `offered` is filled in here. A block with optional fields must come `whole` too.
    pub fn insert_after(
        &mut self,
        prev: Ref,
        hash: Hash,
        body: LocalBody,
        whole: Option<&Block>,
        proof: Option<&StoredProof>,
    ) -> Ref {
        let Record { account, seq, .. } = self.record(prev);
        if let Some(held) = self.find_in(account, seq + 1, &hash) {
            self.repeats += 1;
            return held;
        }
        let body = match body {
            LocalBody::Open | LocalBody::Close { .. } | LocalBody::Receive { source: None, .. } => {
                panic!("{body:?} needs its whole block")
            }
            LocalBody::Receive { source, .. } => self.receive_of(account, source),
            other => other,
        };
        let record = Record { hash, account, seq: seq + 1, prev: Some(prev), body };
        self.push(&record, whole, proof)
    }

    fn push(&mut self, record: &Record, whole: Option<&Block>, proof: Option<&StoredProof>) -> Ref {
        // Whoever has a closed account's key can sign the ledger's blocks too. Peers would refuse that as their proof.
        let proof = if self.will_be_past_close(record) { None } else { proof };
        self.store.push_block(record, whole, proof);
        self.arrive(record)
    }

    fn receive_of(&self, account: Acct, source: Option<Ref>) -> LocalBody {
        LocalBody::Receive { source, offered: source.map_or(0, |source| self.sent_to(account, source)) }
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

    /// Gives a held block a proof that the caller has checked. It is kept only in memory, among the last few thousand.
    pub fn add_late_proof(&mut self, at: Ref, proof: Proof) {
        const MOST: usize = 4096;
        if self.late_proofs.len() == MOST {
            self.late_proofs.clear();
        }
        self.late_proofs.insert(at, proof);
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
            self.payees.insert(*address, account);
            account
        })
    }

    /// Brings every verdict and balance up to date with what was inserted.
    pub fn update(&mut self) {
        self.count_checkpoints();
        self.take_effect();
    }

    fn count_checkpoints(&mut self) {
        let had_counted_repeats = self.has_counted_repeats();
        while self.count_next_checkpoint() {}
        if !had_counted_repeats && self.has_counted_repeats() {
            self.finish_handover();
        }
        self.fill_gaps();
    }

    /// The store, for its owner to flush. Pushing to it would corrupt the lattice.
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    /// The blocks that came before a checkpoint may have let earlier ones count. Those must count here too before this
    /// one is seen, since it may be their rival.
    fn replay_before_checkpoint(&mut self, index: u32) {
        self.replay_to(self.store.blocks_before(index));
        if self.checkpoints.has_uncounted() {
            self.count_checkpoints();
        }
    }

    fn replay_to(&mut self, end: u32) {
        let mut batch = Vec::new();
        while self.len() < end {
            batch.extend((self.len()..end).take(REPLAYED_AT_ONCE).map(|at| self.store.record(Ref(at))));
            // Each of these two loops waits for many reads from memory at once. `arrive` would wait for each in turn.
            let accounts = || batch.iter().map(|record| self.of(record.account));
            black_box(
                accounts()
                    .fold(0, |sum, account| sum ^ account.effective ^ account.chain.len() ^ account.balance as u32),
            );
            black_box(accounts().filter_map(|account| account.chain.refs.last()).fold(0, |sum, last| sum ^ last.0));
            for record in batch.drain(..) {
                if self.is_void(Ref(self.len())) {
                    self.skip_void();
                } else {
                    self.arrive(&self.without_void_source(record.fields()).with_hash(record.hash));
                }
            }
        }
    }

    fn arrive(&mut self, record: &Record) -> Ref {
        let at = Ref(self.len());
        assert!(at.0 < u32::MAX - 2, "a folder lasts four billion blocks");
        self.statuses.push(&record.hash);
        self.claims.grow(record);
        if !std::mem::replace(&mut self.of_mut(record.account).has_blocks, true) {
            let address = self.address(record.account);
            self.payees.remove(&address);
            self.by_prefix.insert(address.prefix(), record.account);
            if address == self.network.agency_address() {
                self.succession.agency = Some(record.account);
            }
        }
        self.count_new_payee(record);
        if self.will_be_past_close(record) {
            self.past_close.insert((record.account, at));
        }
        if self.at_seq(record.account, record.seq).next().is_some() || self.is_rival_of_named(record) {
            self.note_fork(record.account);
        }
        self.compete(at, record);
        self.index_source(at);
        self.index_succession(at, record);
        self.adopt_orphans(at);
        at
    }

    fn note_fork(&mut self, account: Acct) {
        self.of_mut(account).forked = true;
        self.conflicted.insert(account);
    }

    fn count_new_payee(&mut self, record: &Record) {
        if let LocalBody::Send { to, .. } = record.body
            && to.0 >= self.first_unnamed
        {
            self.first_unnamed = to.0 + 1;
            if !self.of(to).has_blocks {
                self.new_payees.add(record.account);
            }
        }
    }

    fn of(&self, account: Acct) -> &Account {
        &self.accounts[account.0 as usize]
    }

    /// Every change to an account goes through here.
    #[inline]
    fn of_mut(&mut self, account: Acct) -> &mut Account {
        if let Some(snapshotting) = &mut self.snapshotting {
            snapshotting.preserve(account, &self.accounts[account.0 as usize]);
        }
        &mut self.accounts[account.0 as usize]
    }
}

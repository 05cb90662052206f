//! The Merkle tree of all accounts, as one of a lattice's checkpoints left them.
//!
//! It is derived data. It is built from the lattice when first needed, and moves on only when it is told to, a slice at
//! a time. It reads nothing from the lattice that a later checkpoint can change, so it can prove accounts at its own
//! checkpoint however far the lattice has gone on.

mod balances;
mod first_leaves;
mod heights;
mod lists;

use std::collections::BTreeSet;

use balances::Balances;
use first_leaves::FirstLeaves;
use heights::Heights;
use kestrel_lattice::{Acct, BlockId, BlockStore, Hash, Lattice, LocalBody, Ref};
use lists::Lists;

use crate::merkle::{Item, MerkleMap};
use crate::{AccountProof, Leaf};

/// The cost of each step, in units of reading one of a checkpoint's heads.
const BLOCK_WORK: usize = 4;
const LEAF_WORK: usize = 16;
/// The part of that which goes on inserting a leaf of a new tree.
const FIRST_INSERT_WORK: usize = 8;
/// The heads of so many accounts are fetched from memory together, since they lie all over the log.
const LEAVES_AT_ONCE: usize = 64;

/// The tree.
pub struct State {
    /// The checkpoint that it is at, or is on its way to.
    number: u64,
    /// How many of each account's blocks were anchored at checkpoint `scanned`.
    heights: Heights,
    scanned: u64,
    balances: Balances,
    lists: Lists,
    /// The accounts for which `balances` may be at another height than `heights`.
    unread: BTreeSet<Acct>,
    /// Blocks that may belong in a list, and have not been looked at yet.
    unlisted: Vec<Ref>,
    /// The accounts whose leaf must be hashed again.
    changed: BTreeSet<Acct>,
    first_leaves: FirstLeaves,
    accounts: MerkleMap<()>,
}

impl State {
    /// Starts on the tree of a lattice's last checkpoint.
    pub fn new(lattice: &Lattice<impl BlockStore>) -> Self {
        Self::at(lattice, lattice.last_checkpoint().0)
    }

    /// Starts on the tree of a checkpoint that counts. It is not ready before [`State::work`] says so.
    ///
    /// It takes the lattice's settled state as it is now, and later takes back the blocks anchored after `number`.
    pub fn at(lattice: &Lattice<impl BlockStore>, number: u64) -> Self {
        assert!(number <= lattice.last_checkpoint().0, "a tree is of a checkpoint that counts");
        let accounts = (0..lattice.store().addresses()).map(Acct);
        let changed: BTreeSet<Acct> = accounts.filter(|account| lattice.anchored(*account) > 0).collect();
        let mut state = Self {
            number,
            heights: Heights::default(),
            scanned: 0,
            balances: Balances::before_rewinding_to(lattice, number),
            lists: Lists::default(),
            unread: BTreeSet::new(),
            unlisted: lattice.anchored_exceptions().collect(),
            changed,
            first_leaves: FirstLeaves::default(),
            accounts: MerkleMap::default(),
        };
        // While the lattice switches ledger keys, it has anchored blocks that no checkpoint accounts for.
        if !lattice.is_switching()
            && let Some(later) = lattice.anchored_since(number)
        {
            (state.heights, state.scanned) = (Heights::anchored(lattice), number);
            for fields in later.map(|at| lattice.fields(at)) {
                state.heights.set(fields.account, fields.seq.min(state.heights.get(fields.account)));
                state.unread.insert(fields.account);
            }
        } else {
            // A checkpoint names only where each account ends, so the heights take a scan from the first one.
            state.unread = state.changed.clone();
        }
        state
    }

    /// The checkpoint that it is at, or is on its way to.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether it has arrived there.
    pub fn is_ready(&self) -> bool {
        let is_listed = self.unread.is_empty() && self.unlisted.is_empty() && self.lists.is_resolved();
        !self.is_scanning() && is_listed && self.changed.is_empty() && self.first_leaves.is_empty()
    }

    /// Whether it still has checkpoints to read. After [`State::at`], those may be the whole history.
    pub fn is_scanning(&self) -> bool {
        self.scanned < self.number
    }

    /// Sets a tree that is ready on its way to a later checkpoint that counts.
    pub fn advance_to(&mut self, lattice: &Lattice<impl BlockStore>, number: u64) {
        assert!(self.is_ready() && (self.number..=lattice.last_checkpoint().0).contains(&number));
        self.balances.withhold(lattice, self.number, number);
        // After many blocks, comparing every account's height is quicker than scanning the checkpoints.
        let is_long_way = lattice.anchored_since(self.number).is_none();
        if is_long_way && number == lattice.last_checkpoint().0 && !lattice.is_switching() {
            let accounts = (0..lattice.store().addresses()).map(Acct);
            self.unread = accounts.filter(|account| lattice.anchored(*account) > self.height(*account)).collect();
            (self.heights, self.scanned) = (Heights::anchored(lattice), number);
        }
        self.number = number;
    }

    /// Does about as much work as hashing `most` leaves. Returns the root of [`State::number`] if none is left.
    pub fn work(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Hash> {
        let mut budget = most.saturating_mul(LEAF_WORK);
        while !self.is_ready() && budget > 0 {
            budget = budget.saturating_sub(self.step(lattice, budget));
        }
        // Each slice hashes what it has changed, so that the last is no longer than the others.
        let root = self.accounts.root();
        if self.is_ready() { Some(root) } else { None }
    }

    /// [`State::work`] for a tree that follows the lattice. Returns the root of its last checkpoint once it is there.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Hash> {
        if !self.is_ready() {
            self.work(lattice, most)?;
        }
        self.advance_to(lattice, lattice.last_checkpoint().0);
        self.work(lattice, most)
    }

    /// Does the next piece of work, and returns its cost. Each kind needs all of the kinds before it to be done.
    fn step(&mut self, lattice: &Lattice<impl BlockStore>, budget: usize) -> usize {
        if self.is_scanning() {
            return self.scan_checkpoint(lattice);
        }
        if let Some(account) = self.unread.pop_first() {
            return BLOCK_WORK * self.read_blocks(lattice, account, budget.div_ceil(BLOCK_WORK));
        }
        if let Some(at) = self.unlisted.pop() {
            self.list(lattice, at);
            return BLOCK_WORK;
        }
        if !self.lists.is_resolved() {
            self.lists.resolve_next(lattice, &mut self.changed);
            return BLOCK_WORK;
        }
        if self.changed.is_empty() {
            return FIRST_INSERT_WORK * self.first_leaves.insert_subtree(&mut self.accounts);
        }
        let count = budget.div_ceil(LEAF_WORK).min(LEAVES_AT_ONCE);
        let accounts = Vec::from_iter(std::iter::from_fn(|| self.changed.pop_first()).take(count));
        let head_of = |account: &Acct| lattice.winner(*account, self.height(*account).checked_sub(1)?);
        lattice.store().warm(&Vec::from_iter(accounts.iter().filter_map(head_of)));
        accounts.into_iter().map(|account| self.hash_leaf(lattice, account)).sum()
    }

    /// Returns the cost.
    fn hash_leaf(&mut self, lattice: &Lattice<impl BlockStore>, account: Acct) -> usize {
        self.lists.rehash(account);
        let Some(leaf) = self.leaf(lattice, account, &[], 0) else { return LEAF_WORK };
        if self.accounts.is_empty() {
            self.first_leaves.push(&leaf);
            return LEAF_WORK - FIRST_INSERT_WORK;
        }
        self.accounts.insert(&leaf, ());
        LEAF_WORK
    }

    /// Raises the heights to the next checkpoint's heads. Returns the cost.
    fn scan_checkpoint(&mut self, lattice: &Lattice<impl BlockStore>) -> usize {
        self.scanned += 1;
        let heads = lattice.heads_anchored_by(self.scanned);
        for head in heads.iter().map(|at| lattice.fields(*at)) {
            self.heights.set(head.account, self.heights.get(head.account).max(head.seq + 1));
            self.unread.insert(head.account);
        }
        1 + heads.len()
    }

    /// Moves an account's balance up to `most` blocks towards its height, up or down. Returns how many it moved.
    fn read_blocks(&mut self, lattice: &Lattice<impl BlockStore>, account: Acct, most: usize) -> usize {
        let (from, goal) = (self.balances.height(account), self.heights.get(account));
        let count = from.abs_diff(goal).min(most.try_into().unwrap_or(u32::MAX));
        if count < from.abs_diff(goal) {
            self.unread.insert(account);
        }
        self.changed.insert(account);
        if from < goal {
            self.unlisted.extend(self.lists.take_receives_waiting_for(lattice.address(account), goal));
            for at in lattice.winners(account).take(from + count).iter_from(from) {
                self.balances.add(lattice, at);
                self.list(lattice, at);
            }
        } else {
            for at in lattice.winners(account).take(from).iter_from(from - count).rev() {
                self.balances.take_back(lattice, at);
                // Without this block, its claim is waiting again, or its source is unclaimed.
                let counterpart = match lattice.fields(at).body {
                    LocalBody::Send { .. } => lattice.claim(at),
                    _ => source(lattice, at),
                };
                if let Some(counterpart) = counterpart {
                    self.list(lattice, counterpart);
                }
            }
        }
        count as usize
    }

    fn list(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        if self.heights.includes(lattice, at) {
            self.lists.update(lattice, &self.heights, at, &mut self.changed);
        }
    }
}

/// Questions for a tree that is ready. Each answer is as of its checkpoint.
impl State {
    /// How many of an account's blocks are anchored.
    pub(crate) fn height(&self, account: Acct) -> u32 {
        self.heights.get(account)
    }

    /// Whether its payee's leaf lists this send as unclaimed.
    pub(crate) fn is_unclaimed(&self, lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
        self.heights.includes(lattice, send) && lists::is_unclaimed(lattice, &self.heights, send)
    }

    /// The blocks that an account's leaf lists as rejected.
    pub(crate) fn rejected_blocks(&self, account: Acct) -> impl Iterator<Item = Ref> {
        self.lists.rejected_blocks(account)
    }

    /// The receive for which an account's leaf lists this id as waiting.
    pub(crate) fn waiting_receive(&self, account: Acct, source: BlockId) -> Option<Ref> {
        self.lists.waiting_receive(account, source)
    }

    /// An account's leaf, if its `open` is anchored. The lists say whether they have each of `sends`, and the
    /// rejected places among the account's `recent` last ones. A list of up to `recent` items is shown whole.
    pub(crate) fn leaf(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: Acct,
        sends: &[BlockId],
        recent: usize,
    ) -> Option<Leaf> {
        let height = self.height(account);
        let head = lattice.id(lattice.winner(account, height.checked_sub(1)?)?);
        let claims = sends.iter().filter_map(|send| lattice.claim(lattice.find(send)?));
        let claims = claims.filter(|claim| self.heights.includes(lattice, *claim)).map(|claim| lattice.id(claim));
        let own = sends.iter().copied().chain(claims).filter(|id| id.account == head.account).map(|id| id.seq);
        let places = own.chain((0..height).rev().take(recent));
        Some(Leaf {
            head,
            balance: self.balances.get(account),
            shortfall: lattice.shortfall_before(account, height),
            minted: self.balances.minted_by(account),
            is_closed: lattice.close(account).is_some_and(|close| self.heights.includes(lattice, close)),
            unclaimed: self.lists.prove_unclaimed(lattice, account, sends, recent),
            waiting: self.lists.prove_waiting(lattice, account, sends, recent),
            rejected: self.lists.prove_rejected(lattice, account, places, recent),
        })
    }

    /// Gives a leaf its path.
    pub(crate) fn prove(&self, leaf: Leaf) -> AccountProof {
        AccountProof { number: self.number, path: self.accounts.path(&leaf.key()), leaf }
    }
}

/// The block that a receive names, if it is held. Unlike [`Lattice::source`], it seldom needs the receive's hash.
fn source(lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<Ref> {
    match lattice.fields(at).body {
        LocalBody::Receive { source: None, .. } => lattice.source(at, &lattice.record(at)),
        LocalBody::Receive { source, .. } => source,
        _ => None,
    }
}

//! The Merkle tree of all accounts, kept up to date with a lattice's checkpoints.
//!
//! It is derived data. It is built from the lattice when first needed, and then follows it a slice at a time.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Hash, Lattice, LocalBody, Ref, Verdict};

use crate::merkle::{Item, MerkleMap, MerkleProof};
use crate::{AccountProof, Leaf, Rejected, Unclaimed, Waiting};

/// One of a leaf's lists, for each account that has anything in it.
#[derive(Default)]
struct Lists(BTreeMap<Acct, MerkleMap<Ref>>);

/// The tree.
pub struct State {
    /// The last checkpoint whose accounts have been put in `unread`.
    number: u64,
    /// How many of each account's blocks the lists reflect.
    heights: Vec<u32>,
    /// The accounts that may have anchored blocks beyond that.
    unread: BTreeSet<Acct>,
    /// The accounts whose leaf must be hashed again.
    changed: BTreeSet<Acct>,
    accounts: MerkleMap<Acct>,
    unclaimed: Lists,
    waiting: Lists,
    rejected: Lists,
    /// The receives in `waiting`, each after the place that it waits for.
    waiting_for: BTreeSet<(Address, u32, Ref)>,
    /// For each item in `waiting`, the sequence number of its receive. Only the first receive of an id brings money.
    first_receives: BTreeMap<(Acct, BlockId), u32>,
}

impl State {
    /// Starts on the tree of a lattice. It is not ready before [`State::update`] says so.
    pub fn new(lattice: &Lattice<impl BlockStore>) -> Self {
        let accounts = (0..lattice.store().addresses()).map(Acct);
        let mut state = Self {
            number: lattice.last_checkpoint().0,
            heights: accounts.clone().map(|account| lattice.anchored(account)).collect(),
            unread: BTreeSet::new(),
            changed: accounts.filter(|account| lattice.anchored(*account) > 0).collect(),
            accounts: MerkleMap::default(),
            unclaimed: Lists::default(),
            waiting: Lists::default(),
            rejected: Lists::default(),
            waiting_for: BTreeSet::new(),
            first_receives: BTreeMap::new(),
        };
        lattice.anchored_exceptions().for_each(|at| state.list(lattice, at));
        state
    }

    /// Does about `most` accounts' worth of the work that the lattice's checkpoints have made. Returns the root if
    /// none is left.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Hash> {
        self.find_unread(lattice);
        let mut work = 0;
        while let Some(account) = self.unread.pop_first() {
            work += self.read(lattice, account);
            if work > 4 * most {
                return None;
            }
        }
        for _ in work / 4..=most {
            let Some(account) = self.changed.pop_first() else { return Some(self.accounts.root()) };
            for lists in [&mut self.unclaimed, &mut self.waiting, &mut self.rejected] {
                lists.rehash(account);
            }
            if let Some(leaf) = self.leaf(lattice, account, &[], 0) {
                self.accounts.insert(&leaf, account);
            }
        }
        self.accounts.root();
        None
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
        let head = lattice.id(lattice.winner(account, lattice.anchored(account).checked_sub(1)?)?);
        let keys =
            |lists: &Lists| sends.iter().map(Leaf::key_of_send).chain(lists.keys(account).take(recent)).collect();
        let claims = sends.iter().filter_map(|send| lattice.claim(lattice.find(send)?)).map(|claim| lattice.id(claim));
        let own = sends.iter().copied().chain(claims).filter(|id| id.account == head.account).map(|id| id.seq);
        let places = own.chain((0..=head.seq).rev().take(recent)).map(Leaf::key_of_place);
        let places = places.chain(self.rejected.keys(account).take(recent));
        Some(Leaf {
            head,
            balance: lattice.final_balance(account),
            shortfall: lattice.shortfall_before(account, lattice.anchored(account)),
            minted: if head.account == lattice.network().agency().address() { lattice.settled_minted() } else { 0 },
            unclaimed: self.unclaimed.prove(account, keys(&self.unclaimed), |at| unclaimed(lattice, at)),
            waiting: self.waiting.prove(account, keys(&self.waiting), |at| waiting(lattice, at)),
            rejected: self.rejected.prove(account, places.collect(), |at| rejected(lattice, at)),
        })
    }

    /// Gives a leaf its path. [`State::update`] must have returned the root, and no checkpoint have counted since.
    pub(crate) fn prove(&self, leaf: Leaf) -> AccountProof {
        AccountProof { number: self.number, path: self.accounts.path(&leaf.key()), leaf }
    }

    /// Whether that is so.
    pub fn is_ready(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        self.number == lattice.last_checkpoint().0 && self.unread.is_empty() && self.changed.is_empty()
    }

    fn find_unread(&mut self, lattice: &Lattice<impl BlockStore>) {
        self.heights.resize(lattice.store().addresses() as usize, 0);
        match lattice.anchored_since(self.number) {
            Some(blocks) => self.unread.extend(blocks.map(|at| lattice.record(at).account)),
            None => {
                let accounts = (0..).map(Acct).zip(&self.heights);
                self.unread.extend(accounts.filter(|(it, height)| lattice.anchored(*it) > **height).map(|(it, _)| it));
            }
        }
        self.number = lattice.last_checkpoint().0;
    }

    /// Brings the lists up to date with an account's anchored blocks. Returns how many were new.
    fn read(&mut self, lattice: &Lattice<impl BlockStore>, account: Acct) -> usize {
        let (address, end) = (lattice.address(account), lattice.anchored(account));
        let places = std::mem::replace(&mut self.heights[account.0 as usize], end)..end;
        let ended = self.waiting_for.extract_if((address, 0, Ref(0))..(address, end, Ref(0)), |_| true);
        for (.., receive) in ended.collect::<Vec<_>>() {
            self.list(lattice, receive);
        }
        places.clone().filter_map(|seq| lattice.winner(account, seq)).for_each(|at| self.list(lattice, at));
        self.changed.insert(account);
        places.len()
    }

    /// Puts an anchored block in the lists that it belongs in now, and takes it and its source out of the others.
    fn list(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        let (record, status) = (lattice.record(at), lattice.status(at));
        let account = record.account;
        match record.body {
            LocalBody::Open | LocalBody::Mint { .. } => return,
            LocalBody::Send { to, .. } => {
                if lattice.moved(at) > 0 && lattice.claim(at).is_none_or(|claim| !lattice.is_anchored(claim)) {
                    self.unclaimed.insert(to, &unclaimed(lattice, at), at);
                    self.changed.insert(to);
                }
            }
            LocalBody::Receive { .. } => {
                let is_usual = status.verdict == Verdict::Applied && status.is_final;
                if is_usual && !self.unclaimed.0.contains_key(&account) && !self.waiting.0.contains_key(&account) {
                    return;
                }
                let source = source_id(lattice, at);
                self.changed.insert(account);
                self.unclaimed.remove(account, &Leaf::key_of_send(&source));
                if lattice.account(&source.account).is_none_or(|payer| lattice.anchored(payer) <= source.seq) {
                    self.waiting_for.insert((source.account, source.seq, at));
                    let first = self.first_receives.entry((account, source)).or_insert(record.seq);
                    if record.seq <= *first {
                        *first = record.seq;
                        self.waiting.insert(account, &waiting(lattice, at), at);
                    }
                    return;
                }
                self.first_receives.remove(&(account, source));
                self.waiting.remove(account, &Leaf::key_of_send(&source));
            }
        }
        if status.verdict != Verdict::Applied {
            self.rejected.insert(account, &rejected(lattice, at), at);
        }
    }
}

fn source_id(lattice: &Lattice<impl BlockStore>, receive: Ref) -> BlockId {
    lattice.block(receive).source_id().expect("a receive has a source")
}

fn waiting(lattice: &Lattice<impl BlockStore>, at: Ref) -> Waiting {
    let fields = lattice.fields(at);
    Waiting { source: source_id(lattice, at), shortfall_before: lattice.shortfall_before(fields.account, fields.seq) }
}

fn unclaimed(lattice: &Lattice<impl BlockStore>, at: Ref) -> Unclaimed {
    let LocalBody::Send { amount, minute, .. } = lattice.record(at).body else { unreachable!("only sends are listed") };
    Unclaimed { send: lattice.id(at), amount, minute, moved: lattice.moved(at) }
}

fn rejected(lattice: &Lattice<impl BlockStore>, at: Ref) -> Rejected {
    let record = lattice.record(at);
    let send = if let LocalBody::Send { .. } = record.body { Some(at) } else { lattice.source(at, &record) };
    let (verdict, moved) = match send.filter(|send| lattice.is_anchored(*send)).map(|it| (it, lattice.record(it).body))
    {
        Some((send, LocalBody::Send { .. })) => (lattice.status(send).verdict, lattice.moved(send)),
        Some(_) => (Verdict::BadSource, 0),
        None => (Verdict::Lost, 0),
    };
    Rejected { seq: record.seq, hash: record.hash, verdict, moved }
}

impl Lists {
    fn insert(&mut self, account: Acct, item: &impl Item, at: Ref) {
        self.0.entry(account).or_default().insert(item, at);
    }

    fn remove(&mut self, account: Acct, key: &Hash) {
        if let Some(list) = self.0.get_mut(&account) {
            list.remove(key);
            if list.is_empty() {
                self.0.remove(&account);
            }
        }
    }

    fn rehash(&mut self, account: Acct) {
        self.0.get_mut(&account).map(MerkleMap::root);
    }

    fn keys(&self, account: Acct) -> impl Iterator<Item = Hash> {
        self.0.get(&account).into_iter().flat_map(MerkleMap::keys)
    }

    fn prove<T>(&self, account: Acct, keys: Vec<Hash>, item: impl Fn(Ref) -> T) -> MerkleProof<T> {
        self.0.get(&account).map_or(MerkleProof::Empty, |list| list.prove(keys, item))
    }
}

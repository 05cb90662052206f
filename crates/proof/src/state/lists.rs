//! The three lists of every leaf: unclaimed sends, waiting receives and rejected blocks.
//!
//! Which list a block is in depends on the tree's own heights. What an item says is final by the time that it is
//! listed, so a list keeps only the block's number, and the item is read from the lattice again for each proof.
//!
//! A receive that names another receive waits for as long as that one does. It is first listed as waiting, and is
//! resolved once every new block has been listed. So a receive never starts to wait again, and a cheat's chain of such
//! receives costs a constant amount of work for each, however many checkpoints it spans.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Hash, Lattice, LocalBody, Purpose, Ref, Verdict};

use super::heights::Heights;
use super::source;
use crate::merkle::{Item, MerkleMap, MerkleProof};
use crate::{Leaf, Rejected, Unclaimed, Waiting};

/// So many unclaimed sends are looked at for each one that is shown.
const CANDIDATES_AN_ITEM: usize = 4;
/// A payee is shown at least so many. A proof of funds shows fewer, and must not depend on what came after its root.
const SHOWN_TO_PAYEE: usize = 32;

#[derive(Default)]
pub(super) struct Lists {
    unclaimed: List,
    waiting: List,
    rejected: List,
    /// The receives that wait, each after the place that it waits for.
    waiting_for: BTreeSet<(Address, u32, Ref)>,
    /// The receives that name a waiting receive, each after that one.
    waiting_on: BTreeSet<(Ref, Ref)>,
    /// The receives that name an anchored receive, and that [`Lists::resolve_next`] has yet to look at.
    unresolved: Vec<Ref>,
    /// For each item in `waiting`, its receive and that one's sequence number. Only the first receive of an id waits.
    first_receives: BTreeMap<(Acct, BlockId), (u32, Ref)>,
}

/// One kind of list, for each account that has anything in it.
#[derive(Default)]
struct List(BTreeMap<Acct, MerkleMap<Ref>>);

impl Lists {
    /// Puts a block that `heights` includes in the lists that it belongs in, and takes it and its source out of the
    /// others. Adds to `changed` the accounts whose leaves that may change.
    pub fn update(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        heights: &Heights,
        at: Ref,
        changed: &mut BTreeSet<Acct>,
    ) {
        let fields = lattice.fields(at);
        let (account, is_applied) = (fields.account, lattice.status(at).verdict == Verdict::Applied);
        match fields.body {
            LocalBody::Open | LocalBody::Close { .. } | LocalBody::Mint { .. } => {}
            LocalBody::Send { to, .. } => {
                if is_unclaimed(lattice, heights, at) {
                    self.unclaimed.insert(to, &unclaimed(lattice, at), at);
                    changed.insert(to);
                }
                if !is_applied {
                    self.rejected.insert(account, &rejected(lattice, at), at);
                    changed.insert(account);
                }
            }
            LocalBody::Receive { .. } => {
                let has_items = self.unclaimed.0.contains_key(&account) || self.waiting.0.contains_key(&account);
                // Nearly every receive ends here, which spares computing its source's hash.
                if is_applied && !has_items && source(lattice, at).is_some_and(|send| heights.includes(lattice, send)) {
                    return;
                }
                self.update_receive(lattice, heights, at);
                changed.insert(account);
            }
        }
    }

    fn update_receive(&mut self, lattice: &Lattice<impl BlockStore>, heights: &Heights, at: Ref) {
        let (fields, named) = (lattice.fields(at), source_id(lattice, at));
        self.unclaimed.remove(fields.account, &Leaf::key_of_send(&named));
        let is_anchored_receive =
            |it: Ref| heights.includes(lattice, it) && matches!(lattice.fields(it).body, LocalBody::Receive { .. });
        if lattice.account(&named.account).is_none_or(|payer| heights.get(payer) <= named.seq) {
            self.waiting_for.insert((named.account, named.seq, at));
        } else if source(lattice, at).is_some_and(is_anchored_receive) {
            self.unresolved.push(at);
        } else {
            return self.stop_waiting(lattice, at, named);
        }
        let first = self.first_receives.entry((fields.account, named)).or_insert((fields.seq, at));
        if fields.seq <= first.0 {
            *first = (fields.seq, at);
            self.waiting.insert(fields.account, &waiting(lattice, at), at);
        }
    }

    /// Lists a receive whose source, `named`, is final.
    fn stop_waiting(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref, named: BlockId) {
        let account = lattice.fields(at).account;
        if let Some((_, first)) = self.first_receives.remove(&(account, named)) {
            self.waiting.remove(account, &Leaf::key_of_send(&named));
            let dependents = self.waiting_on.extract_if((first, Ref(0))..=(first, Ref(u32::MAX)), |_| true);
            self.unresolved.extend(dependents.map(|(_, receive)| receive));
        }
        if lattice.status(at).verdict != Verdict::Applied {
            self.rejected.insert(account, &rejected(lattice, at), at);
        }
    }

    /// Whether [`Lists::resolve_next`] has nothing left to do.
    pub fn is_resolved(&self) -> bool {
        self.unresolved.is_empty()
    }

    /// Decides whether one receive that names a receive still waits. Every block must have been listed by now.
    pub fn resolve_next(&mut self, lattice: &Lattice<impl BlockStore>, changed: &mut BTreeSet<Acct>) {
        let Some(at) = self.unresolved.pop() else { return };
        let named = source(lattice, at).expect("it names an anchored receive");
        if self.waiting_receive(lattice.fields(named).account, source_id(lattice, named)) == Some(named) {
            self.waiting_on.insert((named, at));
        } else {
            self.stop_waiting(lattice, at, lattice.id(named));
            changed.insert(lattice.fields(at).account);
        }
    }

    /// An account's first receive of an id, if that is waiting.
    pub fn waiting_receive(&self, account: Acct, source: BlockId) -> Option<Ref> {
        self.first_receives.get(&(account, source)).map(|(_, at)| *at)
    }

    /// The receives that wait for one of the first `height` places of this payer. The caller must update each.
    pub fn take_receives_waiting_for(&mut self, payer: Address, height: u32) -> impl Iterator<Item = Ref> {
        self.waiting_for.extract_if((payer, 0, Ref(0))..(payer, height, Ref(0)), |_| true).map(|(.., receive)| receive)
    }

    pub fn rehash(&mut self, account: Acct) {
        for list in [&mut self.unclaimed, &mut self.waiting, &mut self.rejected] {
            if let Some(items) = list.0.get_mut(&account) {
                items.root();
            }
        }
    }

    /// Of the `more` other items, a payee is first shown those that she has yet to claim. She has no use for the rest.
    pub fn prove_unclaimed(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: Acct,
        sends: &[BlockId],
        more: usize,
    ) -> MerkleProof<Unclaimed> {
        let Some(list) = self.unclaimed.0.get(&account) else { return MerkleProof::Empty };
        let mut others = Vec::from_iter(list.iter().take(more.saturating_mul(CANDIDATES_AN_ITEM)));
        if more >= SHOWN_TO_PAYEE {
            others.sort_by_cached_key(|(_, send)| lattice.claim(*send).is_some());
        }
        let others = others.into_iter().take(more).map(|(key, _)| key);
        list.prove(sends.iter().map(Leaf::key_of_send).chain(others).collect(), |at| unclaimed(lattice, at))
    }

    pub fn prove_waiting(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: Acct,
        sends: &[BlockId],
        more: usize,
    ) -> MerkleProof<Waiting> {
        self.waiting.prove(account, sends.iter().map(Leaf::key_of_send), more, |at| waiting(lattice, at))
    }

    pub fn rejected_blocks(&self, account: Acct) -> impl Iterator<Item = Ref> {
        self.rejected.0.get(&account).into_iter().flat_map(MerkleMap::iter).map(|(_, at)| at)
    }

    pub fn prove_rejected(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: Acct,
        places: impl Iterator<Item = u32>,
        more: usize,
    ) -> MerkleProof<Rejected> {
        self.rejected.prove(account, places.map(Leaf::key_of_place), more, |at| rejected(lattice, at))
    }
}

/// Whether a send that `heights` includes has moved money, and has no claim that it includes.
pub(super) fn is_unclaimed(lattice: &Lattice<impl BlockStore>, heights: &Heights, send: Ref) -> bool {
    lattice.moved(send) > 0 && lattice.claim(send).is_none_or(|claim| !heights.includes(lattice, claim))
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
    let due = lattice.due(at);
    let purpose = match lattice.purpose(at) {
        repays @ Some(Purpose::Repays { .. }) => repays,
        refunds @ Some(Purpose::Refunds(_)) if due.is_none() => refunds,
        _ => None,
    };
    Unclaimed { send: lattice.id(at), amount, minute, moved: lattice.moved(at), purpose, due }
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

impl List {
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

    /// Shows whether an account's list has each of `keys`, and shows up to `more` other items.
    fn prove<T>(
        &self,
        account: Acct,
        keys: impl Iterator<Item = Hash>,
        more: usize,
        item: impl Fn(Ref) -> T,
    ) -> MerkleProof<T> {
        let Some(list) = self.0.get(&account) else { return MerkleProof::Empty };
        list.prove(keys.chain(list.keys().take(more)).collect(), item)
    }
}

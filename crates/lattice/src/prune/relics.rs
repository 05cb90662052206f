//! Which blocks below the roots are kept.
//!
//! The rule needs each account's `open`, its root and its unclaimed sends. People need the owner's blocks, the payments
//! to her, and whatever was rejected. A lattice that is behind the snapshot cannot always tell whether a block of its
//! own was anchored or has lost. Such a block is dropped, since neither may be said of it.

use std::collections::{BTreeMap, BTreeSet};

use crate::snapshot::Holding;
use crate::{Acct, Block, BlockId, Body, Deed, Floor, Lattice, Record, Ref, Shelf, Stamp, Verdict};

const UNWRITTEN: Ref = Ref(u32::MAX);

pub(super) struct Relics {
    floor: Floor,
    owner: Option<Acct>,
    /// The sequence number of each account's root, and where that is on the new shelf.
    roots: Vec<Option<(u32, Ref)>>,
    /// Old blocks to keep. They are written last, in their old order, so that the owner's history keeps its own.
    keepsakes: BTreeSet<Ref>,
    /// Roots that are not written yet, since they may turn out to be among those.
    heads: Vec<Ref>,
    unclaimed: BTreeSet<Ref>,
    rejected: BTreeMap<(Acct, u32), bool>,
    /// The owner's anchored blocks, and the anchored sends that paid her. All of them, if the way to her root is held.
    own: BTreeSet<Ref>,
    income: BTreeSet<BlockId>,
    knows_owner: bool,
}

impl Relics {
    pub fn new(stamp: Stamp, owner: Option<Acct>) -> Self {
        let (balances, rejected, unclaimed) = Default::default();
        let floor = Floor { stamp, relics: 0, balances, rejected, unclaimed };
        let (roots, keepsakes, heads, unclaimed, rejected, own, income) = Default::default();
        Self { floor, owner, roots, keepsakes, heads, unclaimed, rejected, own, income, knows_owner: true }
    }

    /// Writes what only the snapshot knows of one account, and notes what to keep of it in `old`.
    pub fn lay<S: Shelf>(&mut self, old: &mut Lattice<S>, holding: Holding, shelf: &mut impl Shelf) {
        let (address, account) = (holding.address, old.intern(&holding.address));
        let open =
            Record { hash: old.network().open_id(address).hash, account, seq: 0, prev: None, deed: Deed::Pruned };
        let (seq, hash) = holding.head.unwrap_or((0, open.hash));
        let (index, root) = (account.0 as usize, old.find_in(account, seq, &hash));
        self.roots.resize(self.roots.len().max(index + 1), None);
        self.roots[index] = Some((seq, UNWRITTEN));
        self.floor.balances.resize(self.roots.len(), 0);
        self.floor.balances[index] = holding.balance;
        self.rejected.extend(holding.rejected.iter().map(|(seq, kind)| ((account, *seq), *kind)));

        match old.enrolment(account) {
            // Whoever restores that key will ask for its voucher.
            Some(enrolment) => self.write(old, &Block::open(enrolment), 0, shelf),
            None if seq > 0 => shelf.push_block(&open, None, None),
            // It is the root, and is named below.
            None => {}
        }
        for send in holding.unclaimed.iter().map(|send| send.block(address)) {
            let id = old.network().id(&send);
            if matches!(send.body, Body::Send { to, .. } if self.owner.is_some_and(|owner| old.address(owner) == to)) {
                self.income.insert(id);
            }
            match old.find(&id) {
                Some(at) => _ = (self.keepsakes.insert(at), self.unclaimed.insert(at)),
                None => {
                    self.floor.unclaimed.push(Ref(shelf.blocks()));
                    self.write(old, &send, 0, shelf);
                }
            }
        }
        if self.owner == Some(account) {
            self.keep_history(old, account, seq, root);
            let unsettled = old.anchored(account).max(1)..=seq;
            let known = self.own.iter().filter(|at| unsettled.contains(&old.record(**at).seq));
            self.knows_owner = known.count() == unsettled.count();
        } else if !holding.rejected.is_empty() {
            let is_rejected = |at: &Ref| self.rejected.contains_key(&(account, old.record(*at).seq));
            self.keepsakes.extend(anchored(old, account, seq, root).filter(is_rejected));
        }
        match root.filter(|_| seq > 0) {
            Some(at) => self.heads.push(at),
            None => self.name_root(Record { hash, account, seq, prev: None, deed: Deed::Pruned }, shelf),
        }
    }

    /// Writes the rest, and then the floor.
    pub fn finish<S: Shelf>(&mut self, old: &mut Lattice<S>, shelf: &mut impl Shelf) {
        let pays_owner = |at: &Ref| {
            let Record { account, seq, deed, .. } = old.record(*at);
            matches!(deed, Deed::Send { to, .. } if self.owner == Some(to))
                && self.root(account).is_some_and(|(root, _)| seq <= root)
        };
        self.keepsakes.extend(old.loose_ends().filter(pays_owner).collect::<Vec<_>>());
        for at in std::mem::take(&mut self.heads) {
            if !self.keepsakes.contains(&at) {
                self.name_root(Record { prev: None, deed: Deed::Pruned, ..old.record(at) }, shelf);
            }
        }
        for at in std::mem::take(&mut self.keepsakes) {
            self.floor.unclaimed.extend(self.unclaimed.contains(&at).then(|| Ref(shelf.blocks())));
            let offered = old.worth(at, &old.record(at)).unsigned_abs();
            self.write(old, &old.block(at), offered, shelf);
        }
        (self.floor.relics, self.floor.rejected) = (shelf.blocks(), self.rejected.clone().into_iter().collect());
        shelf.push_floor(&self.floor);
    }

    /// The sequence number of an account's root and its place on the new shelf, if the snapshot has the account.
    pub fn root(&self, account: Acct) -> Option<(u32, Ref)> {
        self.roots.get(account.0 as usize).copied().flatten()
    }

    /// Whether an old block below its account's root is known to be on a dead branch.
    pub fn has_lost<S: Shelf>(&self, old: &Lattice<S>, at: Ref) -> bool {
        let (record, standing) = (old.record(at), old.standing(at));
        if standing.is_final {
            return standing.verdict == Verdict::Lost;
        }
        if self.owner == Some(record.account) {
            return self.knows_owner && record.seq > 0 && !self.own.contains(&at);
        }
        // Had a payment to the owner been anchored, it would have been rejected, or be part of her income.
        matches!(record.deed, Deed::Send { to, .. } if self.owner == Some(to))
            && self.knows_owner
            && !self.rejected.contains_key(&(record.account, record.seq))
            && !self.income.contains(&old.id(at))
    }

    fn keep_history<S: Shelf>(&mut self, old: &Lattice<S>, owner: Acct, seq: u32, root: Option<Ref>) {
        for at in anchored(old, owner, seq, root) {
            self.own.insert(at);
            self.keepsakes.insert(at);
            let is_applied = !self.rejected.contains_key(&(owner, old.record(at).seq));
            if let Some(source) = old.block(at).source_id().filter(|_| is_applied) {
                self.income.insert(source);
                self.keepsakes.extend(old.find(&source).filter(|send| old.is_whole(*send)));
            }
        }
    }

    fn write<S: Shelf>(&mut self, old: &mut Lattice<S>, block: &Block, offered: u64, shelf: &mut impl Shelf) {
        let deed = match block.body {
            Body::Open(_) => Deed::Open,
            Body::Mint { amount } => Deed::Mint { amount },
            Body::Send { to, amount, minute } => Deed::Send { to: old.intern(&to), amount, minute },
            Body::Receive { .. } => Deed::Receive { source: None, offered },
        };
        let (hash, account) = (old.network().id(block).hash, old.intern(&block.account));
        if let Some((_, root)) = self.roots[account.0 as usize].as_mut().filter(|(seq, _)| *seq == block.seq) {
            *root = Ref(shelf.blocks());
        }
        shelf.push_block(&Record { hash, account, seq: block.seq, prev: None, deed }, Some(block), None);
    }

    /// Writes the id of a root, unless all of it is written.
    fn name_root(&mut self, record: Record, shelf: &mut impl Shelf) {
        if let Some((_, root @ UNWRITTEN)) = &mut self.roots[record.account.0 as usize] {
            *root = Ref(shelf.blocks());
            shelf.push_block(&record, None, None);
        }
    }
}

/// The blocks after an account's `open` that are held whole and known to be anchored, up to its root at `seq`.
fn anchored<S: Shelf>(old: &Lattice<S>, account: Acct, seq: u32, root: Option<Ref>) -> impl Iterator<Item = Ref> {
    let settled = old.anchored(account).min(seq + 1);
    let later = std::iter::successors(root, |at| old.prev(*at, &old.record(*at)));
    let earlier = old.history(account).take_while(move |at| old.record(*at).seq < settled);
    earlier.chain(later.take_while(move |at| old.record(*at).seq >= settled)).filter(|at| old.record(*at).seq > 0)
}

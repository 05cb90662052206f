//! Which blocks below the roots are kept.
//!
//! The rule needs each account's `open`, its root and its unclaimed sends. People need the owner's blocks, the payments
//! to her, and whatever was rejected. A lattice that is behind the snapshot cannot always tell whether a block of its
//! own was anchored or has lost. Neither may be said of such a block, so it is left out here, and the
//! device keeps it elsewhere until the ledger has ruled on it.

use std::collections::{BTreeMap, BTreeSet};

use crate::snapshot::Holding;
use crate::{Acct, Block, BlockId, Body, Deed, Floor, Lattice, Record, Ref, Shelf, Stamp, Verdict};

pub(super) struct Relics {
    floor: Floor,
    owner: Option<Acct>,
    /// The sequence number of each account's root, and where that is.
    roots: Vec<Option<(u32, Ref)>>,
    /// Held blocks to keep whole, beside the `open`s.
    keepsakes: BTreeSet<Ref>,
    rejected: BTreeMap<(Acct, u32), bool>,
    /// The owner's anchored blocks, and the anchored sends that paid her. All of them, if the way to her root is held.
    own: BTreeSet<Ref>,
    income: BTreeSet<BlockId>,
    knows_owner: bool,
}

impl Relics {
    pub fn new(stamp: Stamp, owner: Option<Acct>) -> Self {
        let (relics, named, losers, balances, rejected, unclaimed) = Default::default();
        let floor = Floor { stamp, mark: 0, relics, named, losers, balances, rejected, unclaimed };
        let (roots, keepsakes, rejected, own, income) = Default::default();
        Self { floor, owner, roots, keepsakes, rejected, own, income, knows_owner: true }
    }

    /// Shelves what only the snapshot knows of one account, and notes what to keep of it in `old`.
    pub fn lay<S: Shelf>(&mut self, old: &mut Lattice<S>, holding: Holding) {
        let (address, account) = (holding.address, old.intern(&holding.address));
        let open =
            Record { hash: old.network().open_id(address).hash, account, seq: 0, prev: None, deed: Deed::Pruned };
        let (seq, hash) = holding.head.unwrap_or((0, open.hash));
        let (index, root) = (account.0 as usize, old.find_in(account, seq, &hash));
        self.roots.resize(self.roots.len().max(index + 1), None);
        self.floor.balances.resize(self.roots.len(), 0);
        self.floor.balances[index] = holding.balance;
        self.rejected.extend(holding.rejected.iter().map(|(seq, kind)| ((account, *seq), *kind)));

        // One that is held whole has its voucher, which whoever restores that key will ask for.
        let open = old.winner(account, 0).unwrap_or_else(|| push(old, &open, None));
        self.floor.relics.push(open);
        let mut head = if seq == 0 { Some(open) } else { root };
        for send in holding.unclaimed.iter().map(|send| send.block(address)) {
            let id = old.network().id(&send);
            if matches!(send.body, Body::Send { to, .. } if self.owner.is_some_and(|owner| old.address(owner) == to)) {
                self.income.insert(id);
            }
            let at = old.find(&id).unwrap_or_else(|| shelve(old, &send));
            head = head.or((send.seq == seq).then_some(at));
            self.floor.unclaimed.push(at);
            self.floor.relics.push(at);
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
        let head =
            head.unwrap_or_else(|| push(old, &Record { hash, account, seq, prev: None, deed: Deed::Pruned }, None));
        self.roots[index] = Some((seq, head));
    }

    /// The floor, once every account has been laid.
    pub fn finish<S: Shelf>(mut self, old: &Lattice<S>) -> Floor {
        let pays_owner = |at: &Ref| {
            let Record { account, seq, deed, .. } = old.record(*at);
            matches!(deed, Deed::Send { to, .. } if self.owner == Some(to))
                && self.root(account).is_some_and(|(root, _)| seq <= root)
        };
        self.keepsakes.extend(old.loose_ends().filter(pays_owner).collect::<Vec<_>>());
        let mut losers = self.losers(old);

        let mut floor = self.floor;
        floor.relics.extend(self.keepsakes);
        floor.relics.sort_unstable();
        floor.relics.dedup();
        floor.named = self.roots.into_iter().flatten().map(|(_, root)| root).collect();
        for list in [&mut floor.named, &mut losers] {
            list.sort_unstable();
            list.retain(|at| floor.relics.binary_search(at).is_err());
        }
        Floor { mark: old.shelf().blocks(), losers, rejected: self.rejected.into_iter().collect(), ..floor }
    }

    /// The sequence number of an account's root and where that is, if the snapshot has the account.
    fn root(&self, account: Acct) -> Option<(u32, Ref)> {
        self.roots.get(account.0 as usize).copied().flatten()
    }

    /// The rivals of the roots, and the blocks below them that are known to be on a dead branch.
    fn losers<S: Shelf>(&self, old: &Lattice<S>) -> Vec<Ref> {
        let mut losers = BTreeSet::new();
        for at in old.unanchored_below(|account| self.root(account).map(|root| root.0)) {
            let record = old.record(at);
            let Some((height, _)) = self.root(record.account).filter(|(_, root)| *root != at) else { continue };
            // Even one that still waits for its source: it may be that loser's only link to a signature.
            let follows_loser = old.prev(at, &record).is_some_and(|prev| losers.contains(&prev));
            if record.seq == height || follows_loser || self.has_lost(old, at) {
                losers.insert(at);
            }
        }
        losers.into_iter().collect()
    }

    /// Whether an old block below its account's root is known to be on a dead branch.
    fn has_lost<S: Shelf>(&self, old: &Lattice<S>, at: Ref) -> bool {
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
}

/// Shelves an unclaimed send that only the snapshot knows.
fn shelve<S: Shelf>(old: &mut Lattice<S>, send: &Block) -> Ref {
    let Body::Send { to, amount, minute } = send.body else { unreachable!("only a send is unclaimed") };
    let deed = Deed::Send { to: old.intern(&to), amount, minute };
    let (hash, account) = (old.network().id(send).hash, old.intern(&send.account));
    push(old, &Record { hash, account, seq: send.seq, prev: None, deed }, Some(send))
}

/// The block is not held until the lattice starts over.
fn push<S: Shelf>(old: &mut Lattice<S>, record: &Record, whole: Option<&Block>) -> Ref {
    old.shelf_mut().push_block(record, whole, None);
    Ref(old.shelf().blocks() - 1)
}

/// The blocks after an account's `open` that are held whole and known to be anchored, up to its root at `seq`.
fn anchored<S: Shelf>(old: &Lattice<S>, account: Acct, seq: u32, root: Option<Ref>) -> impl Iterator<Item = Ref> {
    let settled = old.anchored(account).min(seq + 1);
    let later = std::iter::successors(root, |at| old.prev(*at, &old.record(*at)));
    let earlier = old.history(account).take_while(move |at| old.record(*at).seq < settled);
    earlier.chain(later.take_while(move |at| old.record(*at).seq >= settled)).filter(|at| old.record(*at).seq > 0)
}

//! Step 1. Among a winner's children the lowest hash wins, unless the ledger has chosen another.
//!
//! Only a block's own account matters here. The sources of receives play no part.

use std::ops::Bound::{Excluded, Included};
use std::ops::Range;

use super::outcome::Outcome;
use super::{Lattice, Verdict};
use crate::{Acct, BlockId, BlockStore, Hash, Record, Ref};

impl<S: BlockStore> Lattice<S> {
    /// Lets the orphans compete that descend from a block that has just arrived.
    pub(super) fn adopt_orphans(&mut self, at: Ref) {
        let mut queue = Vec::from_iter((!self.orphans.is_empty()).then_some(at));
        while let Some(parent) = queue.pop() {
            if self.is_orphan(parent) {
                continue;
            }
            let id = self.id(parent);
            let children = self.orphans.extract_if((id, Ref(0))..=(id, Ref(u32::MAX)), |_| true);
            for (_, child) in children.collect::<Vec<_>>() {
                self.compete(child, &self.record(child));
                queue.push(child);
            }
        }
    }

    /// Decides whether a block wins, loses, or is an orphan.
    pub(super) fn compete(&mut self, at: Ref, record: &Record) {
        let (winners, seq) = (self.winners(record.account), record.seq);
        let prev = self.prev(at, record);
        let follows_winner = seq == 0 || prev.is_some() && winners.get(seq - 1) == prev;
        let is_lowest = || winners.get(seq).is_none_or(|holder| record.hash < self.record(holder).hash);
        if follows_winner && seq >= self.anchored(record.account) && is_lowest() && !self.is_rival_of_named(record) {
            self.demote_from(record.account, seq);
            self.promote(at, record);
        } else if self.is_dead_or_follows_dead(at, record) {
            self.lose_for_good(at, record);
        } else if follows_winner || prev.is_some_and(|prev| self.status(prev).verdict == Verdict::Lost) {
            self.lose(at, record);
        } else {
            self.add_other(at, record);
            self.orphans.extend(self.block(at).prev_id().map(|prev| (prev, at)));
            self.set_outcome(at, record, Outcome::nothing(Verdict::Waiting));
        }
    }

    /// Makes this branch, which starts at `seq`, its account's winners. The lowest hashes win from its end on.
    pub(super) fn impose(&mut self, account: Acct, seq: u32, branch: &[Ref]) {
        let agreed = branch.iter().zip(self.of(account).chain.tail(seq)).take_while(|(a, b)| a == b).count();
        if agreed == branch.len() {
            return;
        }
        self.demote_from(account, seq + agreed as u32);
        branch[agreed..].iter().for_each(|at| self.promote(*at, &self.record(*at)));
        self.promote_successors(account);
    }

    /// Extends an account's winners by the lowest hashes that are not dead.
    pub(super) fn promote_successors(&mut self, account: Acct) {
        while let Some(head) = self.winners(account).last()
            && let Some(next) = { self.children(head).find(|child| !self.status(*child).is_final) }
        {
            self.promote(next, &self.record(next));
        }
    }

    /// Makes final the account's other blocks that the new anchors or names at `places` have killed, and all that follows them.
    ///
    /// It stops at the first later place that can have none, so a long branch above that costs nothing.
    pub(super) fn finalise_losers(&mut self, account: Acct, places: Range<u32>) {
        let (mut after, mut last_place) = (Included((account, places.start, Hash::default())), places.end);
        while let Some((&key, &at)) = self.others.range((after, Included((account, last_place, Hash::MAX)))).next() {
            after = Excluded(key);
            if self.status(at).is_final {
                continue;
            }
            let record = self.record(at);
            if self.is_dead_or_follows_dead(at, &record) {
                if let Some(prev) = self.is_orphan(at).then(|| self.block(at).prev_id()).flatten() {
                    self.orphans.remove(&(prev, at));
                }
                self.lose_for_good(at, &record);
                last_place = last_place.max(record.seq.saturating_add(1));
            }
        }
    }

    /// Whether the ledger has anchored or named another block at this id's place. Neither need be held.
    pub fn is_dead(&self, id: &BlockId) -> bool {
        let named = || Some(self.enforced_winner(&id.account, id.seq)?.hash);
        self.anchor_at(id).or_else(named).is_some_and(|hash| hash != id.hash)
    }

    /// The hash of the block that is anchored at this id's place.
    pub(super) fn anchor_at(&self, id: &BlockId) -> Option<Hash> {
        let at = self.winner(self.account(&id.account)?, id.seq)?;
        if self.is_anchored(at) { Some(self.store.hash(at)) } else { None }
    }

    /// Whether a block is waiting because some of its own account's past is missing.
    fn is_orphan(&self, at: Ref) -> bool {
        self.status(at).verdict == Verdict::Waiting && !self.is_winner(at)
    }

    /// Step 4, for a block that is no winner.
    fn is_dead_or_follows_dead(&self, at: Ref, record: &Record) -> bool {
        record.seq < self.of(record.account).anchored
            || self.is_rival_of_named(record)
            || match self.prev(at, record).map(|prev| self.status(prev)) {
                Some(prev) => prev.verdict == Verdict::Lost && prev.is_final,
                None => self.block(at).prev_id().is_some_and(|prev| self.is_dead(&prev)),
            }
    }

    /// Makes a block the next winner in its account.
    fn promote(&mut self, at: Ref, record: &Record) {
        self.visits += 1;
        if !self.others.is_empty() && self.others.remove(&(record.account, record.seq, record.hash)).is_some() {
            self.other_counts.subtract(record.account);
        }
        let account = self.of_mut(record.account);
        let (is_up_to_date, was_all_anchored) = (account.effective == record.seq, account.anchored == record.seq);
        account.chain.push(at, record.seq == 0 || record.prev.is_some());
        if was_all_anchored {
            self.unanchored.insert(record.account);
        }
        self.add_claim(at, record);
        if is_up_to_date {
            self.apply(at, record);
        }
    }

    /// Makes losers of an account's winners from `seq` on.
    pub(super) fn demote_from(&mut self, account: Acct, seq: u32) {
        self.rewind(account, seq);
        while self.height(account) > seq
            && let Some(at) = self.of_mut(account).chain.pop()
        {
            let record = self.record(at);
            self.lose(at, &record);
            self.remove_claim(at, &record);
            if record.seq == self.anchored(account) {
                self.unanchored.remove(&account);
            }
        }
    }

    fn add_other(&mut self, at: Ref, record: &Record) {
        if self.others.insert((record.account, record.seq, record.hash), at).is_none() {
            self.other_counts.add(record.account);
            self.conflict_revision += 1;
        }
    }

    fn lose(&mut self, at: Ref, record: &Record) {
        self.visits += 1;
        self.add_other(at, record);
        self.set_outcome(at, record, Outcome::nothing(Verdict::Lost));
    }

    fn lose_for_good(&mut self, at: Ref, record: &Record) {
        self.lose(at, record);
        self.set_final(at, record);
    }
}

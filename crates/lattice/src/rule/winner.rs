//! Step 2. Among a winner's connected children the lowest hash wins, unless a checkpoint has chosen another.

use super::{Lattice, Verdict};
use crate::{Acct, BlockStore, Hash, Record, Ref};

impl<S: BlockStore> Lattice<S> {
    /// Finds the place of a block that has just connected. It has no connected children yet.
    pub(super) fn compete(&mut self, at: Ref, record: &Record) {
        let (account, seq) = (self.of(record.account), record.seq);
        let holder = account.at(seq);
        if holder == Some(at) {
            // A checkpoint put it there while it still waited.
            return self.suspend(at, record);
        }
        let follows_winner = seq == 0 || self.prev(at, record).is_some_and(|prev| account.at(seq - 1) == Some(prev));
        let lowest = holder.is_none_or(|holder| record.hash < self.record(holder).hash);
        if follows_winner && lowest && record.seq >= account.anchored {
            self.dethrone(record.account, record.seq);
            self.enthrone(at, record);
        } else {
            self.lose(at, record);
            self.finalise_loser(at, record);
        }
    }

    /// Extends an account's chain with the lowest connected child, as long as there is one.
    pub(super) fn elect(&mut self, account: Acct) {
        loop {
            let (head, seq) = (self.winners(account).last().copied(), self.height(account));
            let mut rivals = self.others.range((account, seq, Hash::default())..=(account, seq, Hash::MAX));
            let is_heir = |at: Ref| self.is_connected(at) && self.prev(at, &self.record(at)) == head;
            let Some((_, &heir)) = rivals.find(|(_, at)| is_heir(**at)) else { return };
            self.enthrone(heir, &self.record(heir));
        }
    }

    /// Makes a block the next winner in its account.
    pub(super) fn enthrone(&mut self, at: Ref, record: &Record) {
        self.visits += 1;
        if !self.others.is_empty() {
            self.others.remove(&(record.account, record.seq, record.hash));
        }
        let account = self.of_mut(record.account);
        let (up_to_date, all_anchored) = (account.effected == record.seq, account.anchored == record.seq);
        if account.chain.len() == account.chain.capacity() {
            // Doubling would waste a quarter of the heap on hundreds of thousands of short chains.
            account.chain.reserve_exact(4 + account.chain.len() / 4);
        }
        account.chain.push(at);
        if all_anchored {
            self.unanchored.insert(record.account);
        }
        if self.waiting.contains_key(&at) {
            self.stale.push(record.account);
        } else if up_to_date {
            self.apply(at, record);
        } else {
            self.suspend(at, record);
        }
    }

    /// Makes losers of an account's winners from `seq` on.
    pub(super) fn dethrone(&mut self, account: Acct, seq: u32) {
        if self.height(account) <= seq {
            return;
        }
        self.rewind(account, seq);
        // Last first, and one at a time: losing rewinds claims, which may have to look up any of these by its id.
        while self.height(account) > seq
            && let Some(at) = self.of_mut(account).chain.pop()
        {
            self.lose(at, &self.record(at));
        }
    }

    /// Step 4 for a lost block: it is final if it is dead, or follows a dead one.
    pub(super) fn finalise_loser(&mut self, at: Ref, record: &Record) {
        let follows_dead = match self.prev(at, record) {
            Some(prev) => self.status(prev).verdict == Verdict::Lost && self.status(prev).is_final,
            None => true, // or it would not be connected
        };
        if follows_dead || record.seq < self.of(record.account).anchored {
            self.statuses.set_final(at, &record.hash);
        }
    }

    fn lose(&mut self, at: Ref, record: &Record) {
        self.visits += 1;
        self.others.insert((record.account, record.seq, record.hash), at);
        self.judge(at, record, Verdict::Lost);
    }

    /// Gives a new winner a verdict that moves no money, until its account's turn comes in `take_effect`.
    fn suspend(&mut self, at: Ref, record: &Record) {
        self.statuses.set_verdict(at, &record.hash, Verdict::Unfunded);
    }
}

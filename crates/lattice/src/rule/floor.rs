//! A lattice that starts from a snapshot, and what it knows of the blocks below that.

use super::{Checkpoints, Lattice, Verdict};
use crate::{Acct, BlockId, Deed, Floor, Ref, Shelf, Stamp};

impl<S: Shelf> Lattice<S> {
    /// The stamp of the snapshot that stands for all older history, if any is pruned.
    pub fn stamp(&self) -> Option<Stamp> {
        self.stamp
    }

    /// The number of that snapshot's checkpoint, or 0.
    pub fn floor(&self) -> u64 {
        self.stamp.map_or(0, |stamp| stamp.number)
    }

    /// How many times it has started over. A [`Ref`] means something only in its own era.
    pub fn era(&self) -> u32 {
        self.era
    }

    /// The sequence number of an account's head in that snapshot, or 0. No block below it can be inserted.
    pub fn root(&self, account: Acct) -> u32 {
        self.of(account).root
    }

    /// Whether this id is below its account's root and not held. It may have been anchored, or lost, or never signed.
    pub fn is_pruned(&self, id: &BlockId) -> bool {
        self.stamp.is_some()
            && self.account(&id.account).is_some_and(|account| id.seq < self.root(account))
            && self.find(id).is_none()
    }

    /// Whether all of a block is known, so that it can be passed on. A snapshot only names each `open` and each head.
    pub fn is_whole(&self, at: Ref) -> bool {
        self.record(at).deed != Deed::Pruned
    }

    /// Whether each block before this one in its account is held or anchored. A dead branch may have lost its start.
    pub fn has_its_past(&self, at: Ref) -> bool {
        let mut branch = std::iter::successors(Some(at), |at| self.prev(*at, &self.record(*at)));
        branch.any(|at| self.winner(self.record(at).account, self.record(at).seq) == Some(at))
    }

    /// All of an account's winners whose deeds are known, in order.
    pub fn history(&self, account: Acct) -> impl DoubleEndedIterator<Item = Ref> {
        let relics = self.relics.range((account, 0)..=(account, u32::MAX)).map(|(_, at)| at);
        let unknown = self.winners(account).first().is_some_and(|root| !self.is_whole(*root));
        relics.filter(|at| self.is_whole(**at)).chain(&self.winners(account)[usize::from(unknown)..]).copied()
    }

    /// Takes up the relics, which the rule has judged for good.
    pub(super) fn lay_floor(&mut self, floor: Floor) {
        let Floor { stamp, relics, balances, rejected, unclaimed } = floor;
        self.settled.rejected = rejected.into_iter().collect();
        for at in (0..relics).map(Ref) {
            let record = self.record(at);
            let verdict = match self.settled.rejected.get(&(record.account, record.seq)) {
                None => Verdict::Applied,
                Some(true) => Verdict::BadSource,
                Some(false) => Verdict::Unfunded,
            };
            self.standings.push(&record.hash);
            self.claims.grow();
            self.standings.set_verdict(at, &record.hash, verdict);
            self.standings.set_final(at, &record.hash);
            self.standings.set_claimed(at, true);
            let account = &mut self.accounts[record.account.0 as usize];
            if record.seq < account.root {
                self.relics.insert((record.account, record.seq), at);
                continue;
            }
            self.relics.extend(account.chain.pop().map(|earlier| ((record.account, account.root), earlier)));
            account.chain.push(at);
            (account.root, account.anchored, account.effected) = (record.seq, record.seq + 1, record.seq + 1);
        }
        for (account, balance) in self.accounts.iter_mut().zip(balances) {
            (account.balance, account.final_balance) = (balance.into(), balance);
            self.minted += balance;
        }
        for send in unclaimed {
            self.standings.set_claimed(send, false);
            self.minted += self.change(send).unsigned_abs();
            self.settled.unclaimed.insert(send);
        }
        (self.stamp, self.checkpoints) = (Some(stamp), Checkpoints::after(stamp.number, stamp.checkpoint));
        self.settled.blocks = stamp.blocks;
        self.settled.accounts = self.accounts.iter().filter(|account| account.anchored > 0).count() as u64;
        self.mark_milestone();
    }
}

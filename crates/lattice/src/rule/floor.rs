//! A lattice that starts from a snapshot, and what it knows of the blocks below that.

use super::{Checkpoints, Lattice, Verdict};
use crate::{Acct, BlockId, Checkpoint, Deed, Floor, Record, Ref, Shelf, Stamp};

impl<S: Shelf> Lattice<S> {
    /// The stamp of the snapshot that stands for all older history, if any is pruned.
    pub fn stamp(&self) -> Option<Stamp> {
        self.stamp
    }

    /// The number of that snapshot's checkpoint, or 0.
    pub fn floor(&self) -> u64 {
        self.stamp.map_or(0, |stamp| stamp.number)
    }

    /// How many snapshots it has adopted since it was read. What was learnt of a [`Ref`] holds only in its own era.
    pub fn era(&self) -> u32 {
        self.era
    }

    /// The sequence number of an account's head in that snapshot, or 0. Only a block that is known to be dead
    /// can be inserted below it.
    pub fn root(&self, account: Acct) -> u32 {
        self.of(account).root
    }

    /// Whether this id is below its account's root and not held. It may have been anchored, or lost, or never signed.
    pub fn is_pruned(&self, id: &BlockId) -> bool {
        self.stamp.is_some()
            && self.account(&id.account).is_some_and(|account| id.seq < self.root(account))
            && self.find(id).is_none()
    }

    /// Whether a block that has arrived is still held.
    #[inline]
    pub fn holds(&self, at: Ref) -> bool {
        self.standings.bytes.get(at).is_some()
    }

    /// Whether all of a block is known, so that it can be passed on. A snapshot only names each `open` and each head.
    pub fn is_whole(&self, at: Ref) -> bool {
        self.record(at).deed != Deed::Pruned
    }

    /// Whether each block before this one in its account is held or anchored. A dead branch may have lost its start.
    pub fn has_its_past(&self, at: Ref) -> bool {
        self.lineage(at).any(|at| self.winner(self.record(at).account, self.record(at).seq) == Some(at))
    }

    /// All of an account's winners whose deeds are known, in order.
    pub fn history(&self, account: Acct) -> impl DoubleEndedIterator<Item = Ref> {
        let relics = self.relics.range((account, 0)..=(account, u32::MAX)).map(|(_, at)| at);
        let unknown = self.winners(account).first().is_some_and(|root| !self.is_whole(*root));
        relics.filter(|at| self.is_whole(**at)).chain(&self.winners(account)[usize::from(unknown)..]).copied()
    }

    /// Whether the snapshot stands for this checkpoint.
    pub(crate) fn stands_for(&self, checkpoint: &Checkpoint) -> bool {
        let is_last =
            |stamp: Stamp| checkpoint.number == stamp.number && checkpoint.hash(&self.network) == stamp.checkpoint;
        checkpoint.number < self.floor() || self.stamp.is_some_and(is_last)
    }

    /// Whether a held block names this pruned one.
    pub(crate) fn is_mentioned(&self, at: Ref) -> bool {
        self.mentioned.contains(&at)
    }

    /// The blocks that are not anchored here, up to the sequence number that `root` gives for their account.
    pub(crate) fn unanchored_below(&self, root: impl Fn(Acct) -> Option<u32> + Copy) -> impl Iterator<Item = Ref> {
        let others = self.others.iter().filter(move |((account, seq, _), _)| root(*account) >= Some(*seq));
        let winners = self.unanchored.iter().flat_map(move |account| {
            let from = self.anchored(*account);
            self.winners_from(*account, from)
                .iter()
                .take(root(*account).map_or(0, |root| (root + 1).saturating_sub(from)) as usize)
        });
        others.map(|(_, at)| at).chain(winners).copied()
    }

    /// The shelf has a record as it was pushed, which may say more than is still held.
    pub(super) fn pruned_record(&self, at: Ref) -> Record {
        let (record, held) = (self.shelf.record(at), |named: Option<Ref>| named.filter(|at| self.holds(*at)));
        match record.deed {
            _ if self.standings.is_named(at) => Record { prev: None, deed: Deed::Pruned, ..record },
            Deed::Receive { source, offered } => {
                Record { prev: held(record.prev), deed: Deed::Receive { source: held(source), offered }, ..record }
            }
            _ => Record { prev: held(record.prev), ..record },
        }
    }

    /// Forgets what a floor leaves out, of a lattice that counts its milestone.
    pub(crate) fn raise_floor(&mut self, floor: &Floor) {
        assert_eq!(floor.mark, self.len(), "a lattice that counts a milestone holds all that its snapshot knows");
        let is_relic = |at: &Ref| floor.relics.binary_search(at).is_ok() || floor.named.binary_search(at).is_ok();
        let mut gone: Vec<Ref> = self.relics.extract_if(.., |_, at| !is_relic(at)).map(|(_, at)| at).collect();
        let heights = self.settled.raise_floor(floor.stamp.number);
        for ((number, account), height) in (0..).map(Acct).zip(&mut self.accounts).zip(heights) {
            let below = height.saturating_sub(account.root + 1);
            for (seq, at) in (account.root..).zip(account.chain.drain(..below as usize)) {
                match is_relic(&at) {
                    true => _ = self.relics.insert((number, seq), at),
                    false => gone.push(at),
                }
            }
            account.root += below;
            if account.chain.capacity() > 8 + account.chain.len() * 3 / 2 {
                account.chain.shrink_to(4 + account.chain.len() * 5 / 4);
            }
        }
        gone.sort_unstable();
        self.standings.remove(&gone);
        self.claims.remove(&gone);
        self.late.retain(|at, _| gone.binary_search(at).is_err());
        floor.named.iter().for_each(|root| self.standings.set_named(*root));
        self.checkpoints.raise_floor(floor.stamp.number);
        self.stamp = Some(floor.stamp);
        self.find_mentioned();
    }

    /// Takes up the relics, which the rule has judged for good, and makes room for the other blocks that are held
    /// below the floor's mark. Returns that.
    pub(super) fn lay_floor(&mut self, floor: Floor) -> u32 {
        let Floor { stamp, mark, relics, named, losers, balances, rejected, unclaimed } = floor;
        self.settled.rejected = rejected.into_iter().collect();
        let mut anchored = [relics.as_slice(), &named].concat();
        anchored.sort();
        anchored.iter().for_each(|at| self.place_relic(*at));
        let mut anchored = anchored.into_iter().peekable();
        // This is read for every block, and unlike the accounts it fits in a cache.
        let heights: Vec<u32> = self.accounts.iter().map(|account| account.anchored).collect();
        for at in self.shelf.stored_blocks().take_while(|at| at.0 < mark) {
            let (Record { hash, account, seq, .. }, is_relic) =
                (self.shelf.record(at), anchored.next_if_eq(&at).is_some());
            if is_relic || seq >= heights[account.0 as usize] || losers.binary_search(&at).is_ok() {
                self.standings.push(at, &hash);
                self.claims.grow(at);
            }
            if is_relic {
                let rejection = |is_receive: &bool| if *is_receive { Verdict::BadSource } else { Verdict::Unfunded };
                let verdict = self.settled.rejected.get(&(account, seq)).map_or(Verdict::Applied, rejection);
                self.standings.set_verdict(at, &hash, verdict);
                self.standings.set_final(at, &hash);
                self.standings.set_claimed(at, true);
            }
        }
        named.into_iter().for_each(|root| self.standings.set_named(root));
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
        mark
    }

    fn place_relic(&mut self, at: Ref) {
        let record = self.shelf.record(at);
        let account = &mut self.accounts[record.account.0 as usize];
        if record.seq < account.root {
            self.relics.insert((record.account, record.seq), at);
            return;
        }
        self.relics.extend(account.chain.pop().map(|earlier| ((record.account, account.root), earlier)));
        account.chain.push(at);
        (account.root, account.anchored, account.effected) = (record.seq, record.seq + 1, record.seq + 1);
    }

    /// The relics that are no `open`, and of which more than the id may be kept.
    pub(super) fn whole_relics(&self) -> impl Iterator<Item = Ref> {
        let relics = self.relics.iter().filter(|((_, seq), _)| *seq > 0).map(|(_, at)| *at);
        let roots = self.accounts.iter().filter(|account| account.root > 0).map(|account| account.chain[0]);
        relics.chain(roots.filter(|root| !self.standings.is_named(*root)))
    }

    /// An applied block above its root names only held ones, and so does every block that arrives.
    pub(super) fn find_mentioned(&mut self) {
        if self.stamp.is_none() {
            return;
        }
        let names = self.whole_relics().chain(self.standings.unapplied()).flat_map(|at| match self.shelf.record(at) {
            Record { prev, deed: Deed::Receive { source, .. }, .. } => [prev, source],
            Record { prev, .. } => [prev, None],
        });
        self.mentioned = names.flatten().filter(|at| !self.holds(*at)).collect();
    }
}

//! Step 1, for the places whose winners the ledger has named and that are not anchored here yet.
//!
//! A name kills its rivals for good, and does nothing else. So an account's winners may end just before a named place, with only dead
//! blocks at it. Once the place is anchored, the name has no more effect.
//!
//! A name and a checkpoint that contradict each other are an equivocation, and so are two such names. Whichever took effect first stands
//! until the agency names a new ledger key. That key's names take effect only once its repeats count.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::Lattice;
use crate::{Acct, Address, BlockId, BlockStore, Hash, NamedWinners, Record, Ref, WinnerBatch};

/// The named winners that are in effect.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Enforced {
    by_place: BTreeMap<(Address, u32), Hash>,
    /// The XOR of their hashes.
    sum: [u8; 32],
}

impl Enforced {
    pub fn is_empty(&self) -> bool {
        self.by_place.is_empty()
    }

    pub fn sum(&self) -> &[u8; 32] {
        &self.sum
    }

    fn toggle(&mut self, hash: &Hash) {
        self.sum = std::array::from_fn(|index| self.sum[index] ^ hash.0[index]);
    }
}

impl<S: BlockStore> Lattice<S> {
    /// The batches that the ledger's present key has signed.
    pub fn named_winners(&self) -> &NamedWinners {
        &self.named
    }

    /// The named winners whose places are not anchored here, in order. Only these bear on verdicts.
    pub fn enforced_winners(&self) -> impl Iterator<Item = BlockId> {
        self.enforced.by_place.iter().map(|(&(account, seq), &hash)| BlockId { account, seq, hash })
    }

    /// The one of those at a place.
    pub fn enforced_winner(&self, account: &Address, seq: u32) -> Option<BlockId> {
        self.enforced.by_place.get(&(*account, seq)).map(|hash| BlockId { account: *account, seq, hash: *hash })
    }

    /// The last of those in an account.
    pub fn last_enforced_winner(&self, account: Acct) -> Option<BlockId> {
        if self.enforced.is_empty() {
            return None;
        }
        let account = self.address(account);
        let (&(_, seq), &hash) = self.enforced.by_place.range((account, 0)..=(account, u32::MAX)).next_back()?;
        Some(BlockId { account, seq, hash })
    }

    /// Whether a batch would kill its rivals, now or after a change of key. The lattice must be up to date.
    pub fn would_enforce(&self, batch: &WinnerBatch) -> bool {
        self.equivocation().is_none() && !self.is_contradicted(batch)
    }

    /// Holds an authentic batch, unless it is no news. It does not go into the store: the caller keeps it for [`BlockStore::named_winners`].
    pub fn insert_winners(&mut self, batch: &WinnerBatch) {
        if self.named.is_news(&self.network, batch) {
            self.count_checkpoints();
            self.enforce(batch);
            self.named.insert(&self.network, batch);
        }
    }

    /// Reads the store's batches of the present key. Those that had no effect when they came are read only `at_last`.
    pub(super) fn replay_winners(&mut self, at_last: bool) {
        let due =
            self.store.named_winners().iter().filter(|it| it.stands(&self.network) && (it.was_enforced || at_last));
        for batch in Vec::from_iter(due.map(|stored| stored.batch.clone())) {
            if self.named.is_news(&self.network, &batch) {
                self.enforce(&batch);
                self.named.insert(&self.network, &batch);
            }
        }
    }

    /// After a change of key, or once every verdict has been worked out again.
    pub(super) fn enforce_held_winners(&mut self) {
        for batch in Vec::from_iter(self.named.batches().values().cloned()) {
            self.enforce(&batch);
        }
    }

    /// Whether a held block is at a named place, and is not the block named.
    #[inline]
    pub(super) fn is_rival_of_named(&self, record: &Record) -> bool {
        !self.enforced.is_empty()
            && self.enforced_winner(&self.address(record.account), record.seq).is_some_and(|it| it.hash != record.hash)
    }

    /// Whether a checkpoint that would anchor this branch contradicts a name.
    pub(super) fn has_rival_of_named(&self, branch: &[Ref]) -> bool {
        !self.enforced.is_empty()
            && !self.is_switching()
            && branch.iter().any(|at| self.is_rival_of_named(&self.record(*at)))
    }

    /// Whether a batch gives the next checkpoint another hash.
    pub(super) fn is_named_otherwise(&self, number: u64, hash: &Hash) -> bool {
        !self.is_changing_key()
            && self.named.of_checkpoints(number..=number).any(|batch| batch.checkpoint_hash != *hash)
    }

    /// Whether a batch names a winner that the checkpoints which have just counted should have anchored, and have not.
    pub(super) fn has_false_name(&self, numbers: RangeInclusive<u64>) -> bool {
        let mut winners = self.named.of_checkpoints(numbers).flat_map(|batch| &batch.winners);
        !self.is_changing_key() && winners.any(|winner| self.anchor_at(winner).is_none())
    }

    /// These places have been anchored.
    pub(super) fn release_names(&mut self, account: Acct, places: Range<u32>) {
        if self.enforced.is_empty() {
            return;
        }
        let account = self.address(account);
        let released = self.enforced.by_place.extract_if((account, places.start)..(account, places.end), |_, _| true);
        for (_, hash) in Vec::from_iter(released) {
            self.enforced.toggle(&hash);
        }
    }

    fn enforce(&mut self, batch: &WinnerBatch) {
        if self.is_contradicted(batch) {
            self.note_equivocation(batch.checkpoint);
        }
        if self.equivocation().is_some() || self.is_changing_key() {
            return;
        }
        for winner in &batch.winners {
            if self.anchor_at(winner).is_none() && self.enforced_winner(&winner.account, winner.seq).is_none() {
                self.enforced.by_place.insert((winner.account, winner.seq), winner.hash);
                self.enforced.toggle(&winner.hash);
                self.kill_rivals(winner);
            }
        }
    }

    fn is_contradicted(&self, batch: &WinnerBatch) -> bool {
        if self.named.contradict(batch) {
            return true;
        }
        // What is anchored here may yet turn out to be void.
        if self.is_changing_key() {
            return false;
        }
        if batch.checkpoint > self.last_checkpoint().0 {
            return batch.winners.iter().any(|winner| self.is_dead(winner));
        }
        self.counted_hash(batch.checkpoint).is_some_and(|counted| counted != batch.checkpoint_hash)
            || batch.winners.iter().any(|winner| self.anchor_at(winner) != Some(winner.hash))
    }

    fn kill_rivals(&mut self, winner: &BlockId) {
        self.bury_missing(winner.account, winner.seq..winner.seq.saturating_add(1), Some(winner.hash));
        let Some(account) = self.account(&winner.account) else { return };
        if self.at_seq(account, winner.seq).all(|at| self.store.hash(at) == winner.hash) {
            // An orphan may follow a rival that is not held.
            return self.finalise_losers(account, winner.seq..winner.seq.saturating_add(1));
        }
        self.note_fork(account);
        if self.winner(account, winner.seq).is_some_and(|at| self.store.hash(at) != winner.hash) {
            self.demote_from(account, winner.seq);
        }
        self.finalise_losers(account, winner.seq..winner.seq.saturating_add(1));
        self.promote_successors(account);
        // The next checkpoint may have been about to anchor a rival.
        self.forget_attempt();
    }
}

//! The winners that the ledger has named. Each kills its rivals, unless a leaf shows what is anchored at its place.

use kestrel_lattice::{NamedWinners, StoredWinners, WinnerBatch};

use super::{Changes, PartialLattice};

impl PartialLattice {
    /// The batches that the ledger's present key has signed.
    pub fn named_winners(&self) -> &NamedWinners {
        &self.named
    }

    /// Holds an authentic batch that is news.
    pub fn insert_winners(&mut self, batch: &WinnerBatch) -> Changes {
        self.named.insert(&self.network, batch);
        let mut changes = Changes::default();
        for winner in &batch.winners {
            // A receive may name a rival in an account of which nothing is held.
            changes.revised.insert(winner.account);
            if self.accounts.contains_key(&winner.account) {
                changes.accounts.insert(winner.account);
            }
        }
        self.forget_verdicts(&mut changes);
        changes
    }

    /// Holds those of a device's batches that stand. Returns the number of a checkpoint, if they show an equivocation.
    pub fn resume_winners(&mut self, stored: &[StoredWinners]) -> Option<u64> {
        let mut equivocation = None;
        for StoredWinners { batch, .. } in stored.iter().filter(|it| it.stands(&self.network)) {
            if self.named.contradict(batch) {
                equivocation = Some(batch.checkpoint);
            }
            if self.named.is_news(&self.network, batch) {
                self.named.insert(&self.network, batch);
            }
        }
        self.cache.take();
        for address in Vec::from_iter(self.addresses()) {
            self.find_head(&address, self.newest_base_head(&address));
        }
        equivocation
    }

    /// Drops all but the named winners.
    pub fn clear(&mut self) {
        *self = Self { named: std::mem::take(&mut self.named), ..Self::new(self.network.clone()) };
    }
}

//! A phone keeps its owner's history, even where a snapshot leaves it no place in the lattice.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Block, BlockId, Deed, Ref, Standing, Verdict};
use kestrel_store::{Counterfoils, Disk};

use super::Device;

impl<D: Disk> Device<D> {
    /// The owner's payments that are outside the lattice. Each either waits for the ledger's ruling, or is anchored.
    pub fn payments_aside(&self) -> BTreeMap<BlockId, (&Block, Standing)> {
        let aside = self.doubts.payments().chain(self.counterfoils.payments());
        aside.filter_map(|(id, block)| Some((*id, (block, self.standing_aside(id)?)))).collect()
    }

    /// How a payment stands, if it is one of those.
    pub fn standing_aside(&self, id: &BlockId) -> Option<Standing> {
        if !self.is_below_roots(id) {
            return None;
        }
        if self.counterfoils.payments().contains_key(id) {
            return Some(Counterfoils::standing(&self.lattice, id));
        }
        self.doubts.has_payment(id).then_some(Standing { verdict: Verdict::Waiting, is_final: false })
    }

    /// The owner's payments that are in the lattice.
    pub(super) fn payments_held(&self) -> BTreeMap<BlockId, Block> {
        let owner = self.owners_account();
        let is_hers = |at: &Ref| {
            let record = self.lattice.record(*at);
            matches!(record.deed, Deed::Send { to, .. } if [Some(record.account), Some(to)].contains(&owner))
        };
        let hers = self.lattice.refs(0..self.lattice.len()).filter(is_hers);
        hers.map(|at| (self.lattice.id(at), self.lattice.block(at))).collect()
    }

    /// Keeps those of these payments that the snapshot has replaced. Any such must be known to be anchored.
    pub(super) fn keep_counterfoils(&mut self, mut payments: BTreeMap<BlockId, Block>) -> io::Result<()> {
        payments.retain(|id, _| self.is_below_roots(id));
        self.counterfoils.add(&mut self.disk, payments)
    }

    /// Whether the snapshot has settled this block's place, and no more of it is held than its id.
    fn is_below_roots(&self, id: &BlockId) -> bool {
        self.lattice.is_pruned(id) || self.lattice.find(id).is_some_and(|at| !self.lattice.is_whole(at))
    }
}

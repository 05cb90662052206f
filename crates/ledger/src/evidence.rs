//! Which of the database's evidence a ledger process holds, and which of it still matters.
//!
//! At the ledger a loser must never win again, so an entry keeps the rivals that it relied on. But a process may learn a
//! checkpoint from a gateway, which does not bring those: when another process signed it, or after a lost block log. So
//! it reads the entries all the same before it signs. Each says how far back that is necessary.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockStore, Lattice, Ref, Verdict};

use crate::Entry;

#[derive(Default)]
pub(crate) struct Evidence {
    /// The lattice has all the evidence that matters from the entries up to this one.
    read_through: u64,
    /// The losers in each of those entries that had not lost for good at the last look.
    open: BTreeMap<u64, Vec<Ref>>,
}

impl Evidence {
    pub fn read_through(&self) -> u64 {
        self.read_through
    }

    /// Notes an entry whose blocks are in the lattice. So are those of all earlier entries that matter.
    pub fn add<S: BlockStore>(&mut self, lattice: &Lattice<S>, entry: &Entry) {
        self.read_through = entry.checkpoint().number;
        let held = entry.evidence().filter_map(|block| lattice.find(&lattice.network().id(block)));
        self.open.insert(self.read_through, held.filter(|at| could_win(lattice, *at)).collect());
        self.forget_settled(lattice);
    }

    /// Notes where the database ends, which is earlier than before if it has gone back in time.
    pub fn end_at(&mut self, tip: u64) {
        self.read_through = self.read_through.min(tip);
    }

    /// What the next entry is to say of the first one whose evidence still matters.
    pub fn first_needed<S: BlockStore>(&mut self, lattice: &Lattice<S>) -> u64 {
        self.forget_settled(lattice);
        self.open.keys().next().map_or(u64::MAX, |first| *first).min(self.read_through + 1)
    }

    fn forget_settled<S: BlockStore>(&mut self, lattice: &Lattice<S>) {
        while let Some(oldest) = self.open.first_entry()
            && !oldest.get().iter().any(|at| could_win(lattice, *at))
        {
            oldest.remove();
        }
    }
}

/// Whether this is a loser that would win if its rival were forgotten.
fn could_win<S: BlockStore>(lattice: &Lattice<S>, at: Ref) -> bool {
    let status = lattice.status(at);
    status.verdict == Verdict::Lost && !status.is_final
}

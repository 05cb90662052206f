//! A set of anchored blocks, given as a prefix of each account's chain.

use kestrel_lattice::{Acct, BlockStore, Lattice, Ref};

/// How many of each account's blocks are in the set. That is never more than the lattice has anchored.
#[derive(Default)]
pub(super) struct Heights(Vec<u32>);

impl Heights {
    /// All that the lattice has anchored by now.
    pub fn anchored(lattice: &Lattice<impl BlockStore>) -> Self {
        Self((0..lattice.store().addresses()).map(|account| lattice.anchored(Acct(account))).collect())
    }

    pub fn get(&self, account: Acct) -> u32 {
        self.0.get(account.0 as usize).copied().unwrap_or(0)
    }

    pub fn set(&mut self, account: Acct, height: u32) {
        *slot(&mut self.0, account) = height;
    }

    pub fn includes(&self, lattice: &Lattice<impl BlockStore>, at: Ref) -> bool {
        if !lattice.is_anchored(at) {
            return false;
        }
        let fields = lattice.fields(at);
        fields.seq < self.get(fields.account)
    }
}

/// An account's entry in a table that grows as accounts appear.
pub(super) fn slot<T: Clone + Default>(table: &mut Vec<T>, account: Acct) -> &mut T {
    let index = account.0 as usize;
    if index >= table.capacity() {
        // Doubling would waste megabytes at the first new account after a start.
        table.reserve_exact(index + 1 + index / 16 - table.len());
    }
    if index >= table.len() {
        table.resize(index + 1, T::default());
    }
    &mut table[index]
}

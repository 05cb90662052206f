//! What a full node may not say while it knows that it is behind.

use kestrel_lattice::{BlockStore, Lattice, Ref};

/// What a full node knows of the blocks that it lacks. The default is that it knows of none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Lag {
    /// Whether it knows that it lacks some, so that an account which it does not hold may be enrolled.
    pub is_behind: bool,
    /// While it waits for them: the first block that it took in after it began to.
    pub waits_from: Option<Ref>,
    /// Whether it knows which accounts they touch, so that [`Lattice::is_in_dispute`] says which payments must wait.
    is_described: bool,
    /// How often that has changed.
    pub(super) changes: u64,
}

impl Lag {
    /// Sets all three fields.
    pub fn update(&mut self, is_behind: bool, waits_from: Option<Ref>, is_described: bool) {
        let new = Self { is_behind, waits_from, is_described, changes: self.changes };
        if *self != new {
            *self = Self { changes: self.changes + 1, ..new };
        }
    }

    /// Whether the check of a payment must wait, since the missing blocks may have spent its money. A payment that was claimed
    /// before the wait began has had its advice.
    pub fn delays_check(&self, lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
        let Some(first) = self.waits_from else { return false };
        !self.is_described && !lattice.status(send).is_final && lattice.claim(send).is_none_or(|claim| claim >= first)
    }
}

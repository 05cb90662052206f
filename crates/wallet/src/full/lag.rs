//! What a full node may not say while it knows that it is behind.

use kestrel_lattice::{BlockStore, Lattice, Ref};

/// What a full node knows of the blocks that it lacks. The default is that it knows of none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Lag {
    /// Whether it knows that it lacks some, so that an account which it does not hold may be enrolled.
    pub is_behind: bool,
    /// While it waits for them: the first block that it took in after it began to.
    pub waits_from: Option<Ref>,
    /// How often that has changed.
    pub(super) changes: u64,
}

impl Lag {
    /// Sets both fields.
    pub fn update(&mut self, is_behind: bool, waits_from: Option<Ref>) {
        self.changes += u64::from((self.is_behind, self.waits_from) != (is_behind, waits_from));
        (self.is_behind, self.waits_from) = (is_behind, waits_from);
    }

    /// Whether the check of a payment must wait, since the missing blocks may have spent its money. A payment that was claimed
    /// before the wait began has had its advice.
    pub fn delays_check(&self, lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
        let Some(first) = self.waits_from else { return false };
        !lattice.status(send).is_final && lattice.claim(send).is_none_or(|claim| claim >= first)
    }
}

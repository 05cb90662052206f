//! Pruning: laying a floor, which says what outlives the history that a snapshot replaces.
//!
//! No block is moved or renumbered. The lattice forgets what the floor leaves out, and [`Needs`] tells the shelf which
//! bytes it may then give up, in its own time.

mod needs;
mod relics;

pub use needs::{Need, Needs};
use relics::Relics;

use crate::{Acct, Lattice, Shelf, Snapshot};

/// A pruning under way. Its steps are short, and the lattice is used and grows between them.
pub struct Pruning {
    snapshot: Snapshot,
    relics: Relics,
}

impl Pruning {
    /// Begins to prune a lattice's own history. The snapshot is of a milestone that counts there, above its floor.
    pub fn begin<S: Shelf>(lattice: &Lattice<S>, snapshot: Snapshot, owner: Option<Acct>) -> Self {
        let stamp = snapshot.stamp();
        assert!(stamp.number > lattice.floor() && lattice.knows_milestone(&stamp), "that history is not held");
        Self { snapshot, relics: Relics::new(stamp, owner) }
    }

    /// Looks at up to so many accounts. True if none is left.
    pub fn step<S: Shelf>(&mut self, lattice: &mut Lattice<S>, accounts: usize) -> bool {
        for _ in 0..accounts {
            let Some(holding) = self.snapshot.next_holding() else { return true };
            self.relics.lay(lattice, holding);
        }
        false
    }

    /// Lays the floor. What is no longer held was applied and final, and no other block's standing changes.
    pub fn finish<S: Shelf>(mut self, lattice: &mut Lattice<S>) {
        self.step(lattice, usize::MAX);
        let floor = self.relics.finish(lattice);
        lattice.shelf_mut().push_floor(&floor);
        lattice.raise_floor(&floor);
    }

    /// Lays the floor of a snapshot that the lattice is behind, and judges anew all that stays: a new era begins.
    ///
    /// It is one step, because the blocks that only the snapshot knows mean nothing on the shelf without their floor.
    pub fn adopt<S: Shelf>(lattice: &mut Lattice<S>, snapshot: Snapshot, owner: Option<Acct>) {
        assert!(snapshot.stamp().number > lattice.floor(), "what is pruned cannot be brought back");
        let mut pruning = Self { relics: Relics::new(snapshot.stamp(), owner), snapshot };
        pruning.step(lattice, usize::MAX);
        drop(pruning.snapshot);
        let floor = pruning.relics.finish(lattice);
        lattice.shelf_mut().push_floor(&floor);
        lattice.start_over();
    }
}

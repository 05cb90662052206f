//! Pruning: laying a floor, which says what outlives the history that a snapshot replaces.
//!
//! No block is moved or renumbered. The lattice forgets what the floor leaves out, and [`Needs`] tells the shelf which
//! bytes it may then give up, in its own time.

mod needs;
mod relics;

pub use needs::{Need, Needs};
use relics::Relics;

use crate::rule::Survey;
use crate::snapshot::state_hasher;
use crate::{Acct, Lattice, Shelf, Snapshot, Stamp};

/// A pruning under way. Its steps are short, and the lattice is used and grows between them.
pub struct Pruning {
    stamp: Stamp,
    survey: Survey,
    /// Of the state so far.
    hasher: blake3::Hasher,
    relics: Relics,
}

/// Why a pruning dropped nothing.
#[derive(Debug, thiserror::Error)]
#[error("the settled state here is not the one that the ledger stamped")]
pub struct NotAsStamped;

impl Pruning {
    /// Begins to prune a lattice's own history, up to a milestone that counts there and is above its floor.
    pub fn begin<S: Shelf>(lattice: &Lattice<S>, stamp: Stamp, owner: Option<Acct>) -> Self {
        let is_held = stamp.number > lattice.floor() && lattice.knows_milestone(&stamp);
        let survey = Survey::begin(lattice, stamp.number).filter(|_| is_held).expect("that history is held");
        Self { stamp, survey, hasher: state_hasher(lattice.network()), relics: Relics::new(stamp, owner) }
    }

    /// Looks at up to so many accounts. True if none is left.
    pub fn step<S: Shelf>(&mut self, lattice: &mut Lattice<S>, accounts: usize) -> bool {
        for _ in 0..accounts {
            let Some(found) = self.survey.step(lattice).continue_value() else { return true };
            if let Some(holding) = found {
                holding.add_to(&mut self.hasher);
                self.relics.lay(lattice, holding);
            }
        }
        false
    }

    /// Lays the floor. What is no longer held was applied and final, and no other block's standing changes.
    pub fn finish<S: Shelf>(mut self, lattice: &mut Lattice<S>) -> Result<(), NotAsStamped> {
        self.step(lattice, usize::MAX);
        if self.hasher.finalize() != self.stamp.state.0 {
            return Err(NotAsStamped);
        }
        let floor = self.relics.finish(lattice);
        lattice.shelf_mut().push_floor(&floor);
        lattice.raise_floor(&floor);
        Ok(())
    }

    /// Lays the floor of a snapshot that the lattice is behind, and judges anew all that stays: a new era begins.
    ///
    /// It is one step, because the blocks that only the snapshot knows mean nothing on the shelf without their floor.
    pub fn adopt<S: Shelf>(lattice: &mut Lattice<S>, mut snapshot: Snapshot, owner: Option<Acct>) {
        assert!(snapshot.stamp().number > lattice.floor(), "what is pruned cannot be brought back");
        let mut relics = Relics::new(snapshot.stamp(), owner);
        std::iter::from_fn(move || snapshot.next_holding()).for_each(|holding| relics.lay(lattice, holding));
        let floor = relics.finish(lattice);
        lattice.shelf_mut().push_floor(&floor);
        lattice.start_over();
    }
}

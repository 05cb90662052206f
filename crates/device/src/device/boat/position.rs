//! Which checkpoints a node counts, in a form from which any other can find the last that they share.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{BlockStore, Hash, Lattice};
use serde::{Deserialize, Serialize};

/// A node's last checkpoint, and earlier ones at doubling distances, each with its hash. A new ledger key may have voided the
/// latest of them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position(#[serde(deserialize_with = "at_most::<_, _, 65>")] Vec<(u64, Hash)>);

impl Position {
    pub(super) fn of(lattice: &Lattice<impl BlockStore>) -> Self {
        let last = lattice.last_checkpoint().0;
        let numbers = (0..u64::BITS).map(|power| last.saturating_sub((1 << power) - 1)).take_while(|it| *it > 0);
        Self(numbers.filter_map(|number| Some((number, lattice.counted_hash(number)?))).collect())
    }

    /// The number of the last.
    pub fn checkpoint(&self) -> u64 {
        self.0.first().map_or(0, |(number, _)| *number)
    }

    /// The number of the last checkpoint here that the other node is taken to count too.
    pub(super) fn last_shared(&self, lattice: &Lattice<impl BlockStore>) -> u64 {
        let last = lattice.last_checkpoint().0;
        let mut is_ahead = self.checkpoint() > last;
        for &(number, hash) in self.0.iter().filter(|(number, _)| *number <= last) {
            if lattice.counted_hash(number) == Some(hash) {
                return if is_ahead { last } else { number };
            }
            // It parted from this chain before the ledger's key was replaced, and will start again when it hears of that.
            if lattice.network().is_before_handover(number) {
                return 0;
            }
            is_ahead = false;
        }
        if is_ahead { last } else { 0 }
    }
}

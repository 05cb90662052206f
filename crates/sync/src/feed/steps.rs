//! The steps in which a subscriber that is some way behind is brought level.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockStore, Lattice};

use super::{LARGEST, STEP, delta};

/// The ledger's steps have no more blocks than this, unless a single checkpoint has. So many fit a push with room to spare.
const STEP_BLOCKS: usize = 4096;

/// Some checkpoints and their blocks.
#[derive(Clone)]
pub(super) struct Step {
    pub last: u64,
    pub delta: Vec<u8>,
}

impl Step {
    /// The checkpoints after one number, up to another and then to one that has kept its signature.
    pub fn new(lattice: &Lattice<impl BlockStore>, after: u64, at_least_to: u64) -> Option<Self> {
        let counted = lattice.last_checkpoint().0;
        let is_signed = |number: &u64| lattice.checkpoints_numbered(*number).any(|it| it.is_signed());
        let last = (at_least_to..counted).find(is_signed).unwrap_or(counted);
        let delta = delta::encode(lattice, after, last)?;
        if delta.len() <= LARGEST { Some(Self { last, delta }) } else { None }
    }
}

/// The ledger's steps, by the number that each follows. Its gateways fall behind together, and it has no time to code the
/// same blocks for each. So a step ends at a multiple of [`STEP`] at the latest, and gateways share those after their first.
#[derive(Default)]
pub(super) struct SharedSteps(BTreeMap<u64, Option<Step>>);

impl SharedSteps {
    pub fn after(&mut self, lattice: &Lattice<impl BlockStore>, after: u64) -> Option<Step> {
        self.0.retain(|number, _| lattice.anchored_since(*number).is_some());
        let step = self.0.entry(after).or_insert_with(|| {
            let (all, end) = (blocks_after(lattice, after), (after + 1).next_multiple_of(STEP));
            let fits = |last: &u64| all.saturating_sub(blocks_after(lattice, *last)) <= STEP_BLOCKS;
            Step::new(lattice, after, (after + 1..=end).rfind(fits).unwrap_or(after + 1))
        });
        step.clone()
    }
}

/// Whether the checkpoints after this number anchor more than one step can have.
pub(super) fn exceeds_a_step(lattice: &Lattice<impl BlockStore>, after: u64) -> bool {
    blocks_after(lattice, after) > STEP_BLOCKS
}

/// None are counted if that is too far back to remember.
pub(super) fn blocks_after(lattice: &Lattice<impl BlockStore>, number: u64) -> usize {
    lattice.anchored_since(number).map_or(0, Iterator::count)
}

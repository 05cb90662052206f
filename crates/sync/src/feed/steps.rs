//! The steps in which a subscriber that is some way behind is brought level.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockStore, Lattice, STEP_BLOCKS};

use super::{LARGEST, LARGEST_STEP, STEP, delta};

/// Some checkpoints and their blocks.
#[derive(Clone)]
pub(super) struct Step {
    pub last: u64,
    pub delta: Vec<u8>,
}

impl Step {
    /// [`STEP`] checkpoints after a number, and then any up to one that has kept its signature. If those are too much for a
    /// push, it ends at the first signature. A session in its place would fill the road for minutes at each level of the tree.
    pub fn for_circuit(lattice: &Lattice<impl BlockStore>, after: u64) -> Option<Self> {
        let last = next_signed(lattice, after + STEP);
        match delta::encode(lattice, after, last) {
            Some(delta) if delta.len() <= LARGEST => Some(Self { last, delta }),
            _ => Self::large(lattice, after, after + 1),
        }
    }

    /// A step that fails sends its subscribers into sessions. So this one may be larger than a push, and have any
    /// number of claims that come before their sends.
    fn large(lattice: &Lattice<impl BlockStore>, after: u64, at_least_to: u64) -> Option<Self> {
        let last = next_signed(lattice, at_least_to);
        let (delta, _) = delta::encode_any(lattice, after, last)?;
        // Larger checkpoints are part of a backlog that shared bundles bring in fewer bytes.
        let blocks = blocks_after(lattice, after).saturating_sub(blocks_after(lattice, last));
        let largest = if blocks <= STEP_BLOCKS { LARGEST_STEP } else { LARGEST };
        if delta.len() <= largest { Some(Self { last, delta }) } else { None }
    }
}

fn next_signed(lattice: &Lattice<impl BlockStore>, first: u64) -> u64 {
    let counted = lattice.last_checkpoint().0;
    let is_signed = |number: &u64| lattice.checkpoints_numbered(*number).any(|it| it.is_signed());
    (first..counted).find(is_signed).unwrap_or(counted)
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
            let several = (after + 2..=end).rfind(fits).and_then(|last| Step::large(lattice, after, last));
            several.or_else(|| Step::large(lattice, after, after + 1))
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

//! What a round has decided so far, and the check that ends it.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::note::{Confirm, Hello};
use super::view::View;
use super::{Error, Outcome};
use crate::Lack;

pub(super) struct Findings {
    /// A bit for each block: the peer lacks it.
    lacked: Vec<u64>,
    strangers: Vec<u64>,
    /// Slots where the peer has a branch that we do not, and the lowest row that has shown one.
    forked: BTreeMap<usize, u32>,
    /// Slots, with the peer's height, where we may have a branch that no row will show it.
    pub unseen: Vec<(usize, u32)>,
}

/// An account that both ends have, and that flags could not settle.
#[derive(Clone, Copy)]
pub(super) struct Suspect {
    pub slot: usize,
    /// The cut, if the peer has the same base.
    pub cut: Option<u32>,
    /// The height of that base, or 0.
    pub floor: u32,
    /// The lower of the two ends' heights: at least 1.
    pub common: u32,
}

/// What we believe that both ends hold, once every block is decided.
pub(super) struct Shared {
    pub confirm: Confirm,
    pub fork_points: Vec<Ref>,
}

impl Findings {
    pub fn new(mark: u32, strangers: Vec<u64>) -> Self {
        Self { lacked: vec![0; mark.div_ceil(64) as usize], strangers, forked: BTreeMap::new(), unseen: Vec::new() }
    }

    pub fn lacks(&mut self, blocks: impl IntoIterator<Item = Ref>) {
        for at in blocks {
            self.lacked[at.0 as usize / 64] |= 1 << (at.0 % 64);
        }
    }

    /// The peer has a block there that we do not.
    pub fn found_branch(&mut self, view: &View, slot: usize, seq: u32) {
        self.forked.entry(slot).and_modify(|lowest| *lowest = seq.min(*lowest)).or_insert(seq);
        if seq == 0 {
            // An account has one `open`, so this is a twin.
            self.strangers.push(view.prefix(slot));
        }
    }

    fn is_lacked(&self, at: Ref) -> bool {
        self.lacked[at.0 as usize / 64] >> (at.0 % 64) & 1 == 1
    }

    fn count(&self) -> u32 {
        self.lacked.iter().map(|word| word.count_ones()).sum()
    }

    /// The first blocks that the peer lacks in a slot, among those below its height.
    fn fork_points<S: BlockStore>(&mut self, lattice: &Lattice<S>, view: &View, slot: usize, height: u32) -> Vec<Ref> {
        if let Some(chain) = view.chain(lattice, slot) {
            let held = chain.partition_point(|at| !self.is_lacked(*at));
            return chain.get(held).filter(|_| (1..height).contains(&(held as u32))).into_iter().copied().collect();
        }
        let mut points = Vec::new();
        for (seq, at) in view.blocks(lattice, slot) {
            let Some(prev) = lattice.prev(at, &lattice.record(at)).filter(|prev| prev.0 < view.mark) else {
                continue;
            };
            if self.is_lacked(prev) {
                // So it is already, unless the peer lied. Whoever packs the blocks may rely on it.
                self.lacks([at]);
            } else if self.is_lacked(at) && seq < height {
                points.push(at);
            }
        }
        points
    }
}

impl Shared {
    pub fn new<S: BlockStore>(
        lattice: &Lattice<S>,
        view: &View,
        findings: &mut Findings,
        suspects: &[Suspect],
    ) -> Self {
        let (mut fork_points, mut forked) = (Vec::new(), Vec::new());
        for suspect in suspects {
            fork_points.extend(findings.fork_points(lattice, view, suspect.slot, suspect.common));
        }
        for (slot, height) in std::mem::take(&mut findings.unseen) {
            let points = findings.fork_points(lattice, view, slot, height);
            forked.extend(points.first().map(|_| view.prefix(slot).to_be_bytes()));
            fork_points.extend(points);
        }
        fork_points.sort_unstable();
        let digest = view.digest(lattice, |at| !findings.is_lacked(at));
        Self { confirm: Confirm { blocks: view.mark - findings.count(), digest, forked }, fork_points }
    }

    /// Each end has a subset of its own blocks. If those are equal, both hold all that either believes them to share.
    pub fn conclude<S: BlockStore>(
        self,
        lattice: &Lattice<S>,
        view: &View,
        mut findings: Findings,
        peer: &Hello,
        theirs: &Confirm,
    ) -> Result<Outcome, Error> {
        if (theirs.blocks, theirs.digest) != (self.confirm.blocks, self.confirm.digest) {
            return Err(Error::Disagreement);
        }
        let wanted = peer.blocks.checked_sub(theirs.blocks).ok_or(Error::Disagreement)?;
        for prefix in &theirs.forked {
            findings.forked.extend(view.find(u64::from_be_bytes(*prefix)).map(|slot| (slot, 0)));
        }
        let place = |seq: u32| move |account| (account, seq);
        let forked =
            findings.forked.iter().flat_map(|(slot, row)| view.accounts(lattice, *slot).map(place(*row))).collect();

        let mut blocks = Vec::with_capacity(findings.count() as usize);
        for (start, word) in (0u32..).step_by(64).zip(&findings.lacked).filter(|(_, word)| **word != 0) {
            blocks.extend((0..64).filter(|bit| word >> bit & 1 == 1).map(|bit| Ref(start + bit)));
        }
        let mut strangers = findings.strangers;
        strangers.sort_unstable();
        let lack = Lack { mark: view.mark, blocks, forked, strangers, checkpoint: peer.checkpoint, ..Lack::default() };
        Ok(Outcome { lack, wanted, fork_points: self.fork_points })
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::{Fixture, mint};
    use kestrel_lattice::{Block, MemoryStore};

    use super::*;

    #[test]
    fn a_peer_that_lacks_a_block_lacks_all_after_it_whatever_it_says() {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let mut insert = |block: Block| {
            let id = fixture.network.id(&block);
            lattice.insert(&id, &block, None);
            id
        };
        let open = insert(fixture.open(0));
        let trunk = insert(Block::after(&open, mint(1)));
        insert(Block::after(&trunk, mint(2)));
        insert(Block::after(&trunk, mint(3)));
        lattice.update();

        let mut findings = Findings::new(4, Vec::new());
        findings.lacks([Ref(1)]);
        let suspect = Suspect { slot: 0, cut: None, floor: 0, common: 3 };
        let shared = Shared::new(&lattice, &View::new(&lattice, [0; 16], 4), &mut findings, &[suspect]);
        assert_eq!((shared.confirm.blocks, shared.fork_points), (1, vec![Ref(1)]));
    }
}

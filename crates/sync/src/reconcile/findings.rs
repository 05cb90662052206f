//! What has been decided so far, and how that becomes an outcome.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::frame::{Confirm, Hello};
use super::view::View;
use super::{Error, Outcome};
use crate::MissingSet;

#[derive(Default)]
pub(super) struct Findings {
    /// A bit for each block: the peer is missing it, or it is deferred.
    unshared: Vec<u64>,
    pub deferred: BTreeSet<Ref>,
    /// The prefixes of accounts that only the peer has.
    pub peer_only: Vec<u64>,
    pub fork_points: Vec<Ref>,
    /// [`Confirm::forked`], by slot.
    pub forked: Vec<(usize, u32)>,
}

impl Findings {
    pub fn new(mark: u32, peer_only: Vec<u64>) -> Self {
        Self { unshared: vec![0; mark.div_ceil(64) as usize], peer_only, ..Self::default() }
    }

    pub fn unshare(&mut self, blocks: impl IntoIterator<Item = Ref>) {
        for at in blocks {
            self.unshared[at.0 as usize / 64] |= 1 << (at.0 % 64);
        }
    }

    pub fn is_unshared(&self, at: Ref) -> bool {
        self.unshared[at.0 as usize / 64] >> (at.0 % 64) & 1 == 1
    }

    /// What we believe that both ends hold, and the outcome if the peer believes the same.
    pub fn conclude(mut self, lattice: &Lattice<impl BlockStore>, view: &View, peer: &Hello) -> (Confirm, Outcome) {
        let unshared: u32 = self.unshared.iter().map(|word| word.count_ones()).sum();
        let confirm = Confirm {
            blocks: view.mark - unshared,
            digest: view.digest(lattice, |at| !self.is_unshared(at)),
            forked: self
                .forked
                .iter()
                .map(|(slot, seq)| (((view.prefix(*slot) >> 32) as u32).to_be_bytes(), *seq))
                .collect(),
        };

        let mut blocks = Vec::with_capacity(unshared as usize);
        for (start, word) in (0u32..).step_by(64).zip(&self.unshared).filter(|(_, word)| **word != 0) {
            let unshared = (0..64).filter(|bit| word >> bit & 1 == 1).map(|bit| Ref(start + bit));
            blocks.extend(unshared.filter(|at| !self.deferred.contains(at)));
        }
        self.fork_points.sort_unstable();
        let Self { deferred, peer_only, fork_points, .. } = self;
        let forked = BTreeMap::new();
        let missing = MissingSet { mark: view.mark, blocks, forked, peer_only, checkpoint: peer.checkpoint, deferred };
        let wanted = peer.blocks.saturating_sub(confirm.blocks);
        (confirm, Outcome { missing, wanted, fork_points })
    }
}

impl Confirm {
    /// Compares the peer's with ours, and adds to the outcome what it says of the peer's own branches.
    pub fn check(
        &self,
        theirs: &Self,
        lattice: &Lattice<impl BlockStore>,
        view: &View,
        missing: &mut MissingSet,
    ) -> Result<(), Error> {
        // Each end digests a subset of its own blocks. If those are equal, both hold all of that subset.
        if (theirs.blocks, theirs.digest) != (self.blocks, self.digest) {
            return Err(Error::Disagreement);
        }
        for &(start, seq) in &theirs.forked {
            for slot in view.starting_with(u32::from_be_bytes(start)) {
                for account in view.accounts(lattice, slot) {
                    missing.forked.entry(account).and_modify(|lowest| *lowest = seq.min(*lowest)).or_insert(seq);
                }
                // An account has one `open`, so a rival of that is a twin's.
                missing.peer_only.extend((seq == 0).then(|| view.prefix(slot)));
            }
        }
        missing.peer_only.sort_unstable();
        missing.peer_only.dedup();
        Ok(())
    }
}

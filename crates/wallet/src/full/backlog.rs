//! Finds one account's payments among the blocks that are already held, without reading everybody else's.
//!
//! A send to her is either named by a receive in her own chain, or unclaimed.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, BlockStore, Lattice, Ref};

#[derive(Default)]
pub(super) struct Backlog {
    /// Her winners below this sequence number have been read. They are anchored, so they cannot change meanwhile.
    read: u32,
    is_complete: bool,
    found: BTreeSet<Ref>,
}

impl Backlog {
    /// Does about `most` blocks of work, and returns the next blocks below `end` that may concern `owner`, in order of
    /// arrival. The first slices are empty. None once there are no more.
    pub fn next_slice(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        owner: Acct,
        end: u32,
        most: u32,
    ) -> Option<Vec<Ref>> {
        if self.is_complete {
            let slice: Vec<Ref> = (0..most).map_while(|_| self.found.pop_first()).collect();
            return Some(slice).filter(|slice| !slice.is_empty());
        }
        self.is_complete = lattice.anchored(owner).saturating_sub(self.read) <= most;
        let until = if self.is_complete { lattice.height(owner) } else { self.read + most };
        let mut blocks: Vec<Ref> = (self.read..until).filter_map(|seq| lattice.winner(owner, seq)).collect();
        self.read = until;
        let sources: Vec<Ref> = blocks.iter().filter_map(|at| lattice.source(*at, &lattice.record(*at))).collect();
        if self.is_complete {
            blocks.extend(lattice.others(owner).chain(lattice.unclaimed_sends()));
        }
        self.found.extend(blocks.into_iter().chain(sources).filter(|at| at.0 < end));
        Some(Vec::new())
    }
}

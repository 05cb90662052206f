//! The signed blocks that a full node has been shown and could not take, since it lacks those before them.
//!
//! A node that is cut off has no opinion of such a payment, so a payer who keeps his settled blocks from it could spend the
//! same money at every stall in its reach. But two of his blocks with one sequence number show a fork all the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::{Address, BlockId, Hash};

/// So many blocks are remembered, which takes about 10 MB. The oldest go first.
const MOST_BLOCKS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Unrooted {
    hashes: BTreeMap<(Address, u32), Hash>,
    order: VecDeque<(Address, u32)>,
    forked: BTreeSet<Address>,
}

impl Unrooted {
    /// Takes note of a block that its owner's signature covers. Says whether it is the first to show that he has forked.
    pub fn note(&mut self, id: &BlockId) -> bool {
        let slot = (id.account, id.seq);
        if let Some(hash) = self.hashes.get(&slot) {
            return *hash != id.hash && self.forked.insert(id.account);
        }
        self.hashes.insert(slot, id.hash);
        self.order.push_back(slot);
        if self.order.len() > MOST_BLOCKS
            && let Some(oldest) = self.order.pop_front()
        {
            self.hashes.remove(&oldest);
        }
        false
    }

    /// Whether the owner of this block has forked, or has signed another in its place.
    pub fn shows_fork(&self, id: &BlockId) -> bool {
        self.forked.contains(&id.account) || self.hashes.get(&(id.account, id.seq)).is_some_and(|hash| *hash != id.hash)
    }
}

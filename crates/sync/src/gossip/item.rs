//! The short names that news goes by.

use kestrel_lattice::{BlockStore, Checkpoint, Hash, Lattice, Ref};
use serde::{Deserialize, Serialize};

use crate::run::height;

/// A short name for something that a node holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// A block, and all before it in its account.
    Head {
        /// The start of the address.
        account: [u8; 8],
        /// The block's place.
        seq: u32,
        /// The start of its hash.
        hash: [u8; 4],
    },
    /// A checkpoint.
    Checkpoint {
        /// Its number.
        number: u64,
        /// The start of its hash.
        hash: [u8; 4],
    },
}

impl Item {
    /// The name of a held block.
    pub fn head(lattice: &Lattice<impl BlockStore>, at: Ref) -> Self {
        let id = lattice.id(at);
        Self::Head { account: id.account.prefix().to_be_bytes(), seq: id.seq, hash: short(&id.hash) }
    }

    /// The name of a checkpoint.
    pub fn checkpoint(lattice: &Lattice<impl BlockStore>, checkpoint: &Checkpoint) -> Self {
        Self::Checkpoint { number: checkpoint.number, hash: short(&checkpoint.hash(lattice.network())) }
    }

    /// Whether something of this name is held.
    pub fn is_held(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        self.find_block(lattice).is_some() || self.find_checkpoint(lattice).is_some()
    }

    /// The held block of this name.
    pub fn find_block(&self, lattice: &Lattice<impl BlockStore>) -> Option<Ref> {
        let Self::Head { account, seq, hash } = *self else { return None };
        lattice.accounts_starting(&account).flat_map(|account| lattice.starting_with(account, seq, &hash)).next()
    }

    pub(super) fn find_checkpoint(&self, lattice: &Lattice<impl BlockStore>) -> Option<Checkpoint> {
        let Self::Checkpoint { number, .. } = *self else { return None };
        lattice.checkpoints_numbered(number).find(|held| Self::checkpoint(lattice, held) == *self)
    }

    /// If `earlier` is a lower head of the same account, the sequence number that follows it.
    pub(super) fn after(&self, earlier: &Self) -> Option<u32> {
        let (Self::Head { account, seq, .. }, Self::Head { account: same, seq: lower, .. }) = (self, earlier) else {
            return None;
        };
        (account == same && lower < seq).then(|| lower + 1)
    }

    /// Where our copy of that account ends: the right place to start, unless it has forked.
    pub(super) fn first_missing(&self, lattice: &Lattice<impl BlockStore>) -> u32 {
        let Self::Head { account, seq, .. } = *self else { return 0 };
        lattice.accounts_starting(&account).map(|account| height(lattice, account)).max().unwrap_or(0).min(seq)
    }
}

fn short(hash: &Hash) -> [u8; 4] {
    std::array::from_fn(|i| hash.0[i])
}

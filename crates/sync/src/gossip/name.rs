//! What a block is called in announcements and requests.

use kestrel_lattice::{BlockId, BlockStore, Hash, Lattice, Ref};
use serde::{Deserialize, Serialize};

/// A short id is compared with no more held blocks than this, however many rivals a cheat has made.
const MOST_CANDIDATES: usize = 16;

/// The start of an account's address, and a sequence number. Only a cheat has two blocks in one slot.
pub(super) type Slot = ([u8; 8], u32);

/// Names a block, and with it all the blocks before it in its account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Name {
    /// For everyday announcements, in about 14 bytes. Nothing is ever lost if it is misread.
    Short {
        /// The start of the address.
        account: [u8; 8],
        /// The block's place.
        seq: u32,
        /// Drawn by each node that announces the block, so that a cheat cannot grind two rivals with one name.
        salt: u8,
        /// A hash of the salt and the block's hash.
        check: [u8; 3],
    },
    /// For a forked account, and for whatever is needed. It cannot be misread.
    Whole(BlockId),
}

impl Name {
    /// The short name of a block under this salt.
    pub fn short(id: &BlockId, salt: u8) -> Self {
        Self::Short { account: id.account.prefix().to_be_bytes(), seq: id.seq, salt, check: check(&id.hash, salt) }
    }

    /// The held block of this name.
    pub fn find(&self, lattice: &Lattice<impl BlockStore>) -> Option<Ref> {
        match self {
            Self::Whole(id) => lattice.find(id),
            Self::Short { account, seq, salt, check: wanted } => {
                let accounts = lattice.accounts_starting(account).take(MOST_CANDIDATES);
                let mut candidates = accounts.flat_map(|account| lattice.at_seq(account, *seq)).take(MOST_CANDIDATES);
                candidates.find(|at| check(&lattice.record(*at).hash, *salt) == *wanted)
            }
        }
    }

    /// Whether this is a name of that block.
    pub(super) fn matches(&self, id: &BlockId) -> bool {
        *self == if let Self::Short { salt, .. } = self { Self::short(id, *salt) } else { Self::Whole(*id) }
    }

    pub(super) fn slot(&self) -> Slot {
        match *self {
            Self::Short { account, seq, .. } => (account, seq),
            Self::Whole(id) => (id.account.prefix().to_be_bytes(), id.seq),
        }
    }

    /// The length of the longest branch that is held of the account.
    pub(super) fn height_held(&self, lattice: &Lattice<impl BlockStore>) -> u32 {
        let account = match self {
            Self::Short { account, .. } => lattice.accounts_starting(account).next(),
            Self::Whole(id) => lattice.account(&id.account),
        };
        account.map_or(0, |account| {
            let others = lattice.others(account).next_back().map_or(0, |at| lattice.fields(at).seq + 1);
            others.max(lattice.height(account))
        })
    }
}

fn check(hash: &Hash, salt: u8) -> [u8; 3] {
    let salted = blake3::keyed_hash(&hash.0, &[salt]);
    std::array::from_fn(|i| salted.as_bytes()[i])
}

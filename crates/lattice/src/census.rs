//! Every account's height at a milestone, as a hash tree whose top is in the stamp.
//!
//! A pruned phone has no signature left to show a forgetful wallet how far it had signed, and a whole snapshot is too
//! large to be evidence. One leaf of this tree and the way up from it take a few kilobytes.

use serde::{Deserialize, Serialize};

use crate::{Address, Hash, Lattice, Network, Shelf, Stamp};

/// Leaves divide the addresses by their first bits, and by no more than so many.
const MOST_LEVELS: u32 = 12;
const ACCOUNTS_A_LEAF: usize = 64;

/// The tree. Its top is node 1, and node `n` is above `2n` and `2n + 1`.
pub struct Census {
    milestone: u64,
    nodes: Vec<Hash>,
}

/// What shows one account's height to whoever has the stamp.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extract {
    leaf: Vec<(Address, u32)>,
    /// The other node at each level, from the leaf up.
    way: Vec<Hash>,
}

impl Census {
    /// That of a milestone which counts and is not pruned.
    pub fn take(lattice: &Lattice<impl Shelf>, milestone: u64) -> Option<Self> {
        let (network, heights) = (lattice.network(), lattice.heights_at(milestone)?);
        let accounts = heights.iter().filter(|height| **height > 0).count();
        let leaves = (accounts / ACCOUNTS_A_LEAF).next_power_of_two().min(1 << MOST_LEVELS);
        let mut nodes = vec![Hash::default(); leaves];
        nodes.extend((0..leaves).map(|index| hash_leaf(network, &leaf(lattice, heights, index, leaves))));
        for node in (1..leaves).rev() {
            nodes[node] = hash_pair(network, [nodes[2 * node], nodes[2 * node + 1]]);
        }
        Some(Self { milestone, nodes })
    }

    /// The number of its milestone.
    pub fn milestone(&self) -> u64 {
        self.milestone
    }

    /// The part that speaks of one address, unless the milestone has been pruned since.
    pub fn extract(&self, lattice: &Lattice<impl Shelf>, address: &Address) -> Option<Extract> {
        let leaves = self.nodes.len() / 2;
        let index = leaf_of(address, leaves);
        let way = (0..leaves.ilog2()).map(|level| self.nodes[(leaves + index) >> level ^ 1]).collect();
        Some(Extract { leaf: leaf(lattice, lattice.heights_at(self.milestone)?, index, leaves), way })
    }

    pub(crate) fn top(&self) -> Hash {
        self.nodes[1]
    }
}

impl Extract {
    /// The height that it claims for an account.
    pub fn height(&self, address: &Address) -> u32 {
        self.leaf.iter().find(|(other, _)| other == address).map_or(0, |(_, height)| *height)
    }

    /// Whether it is this address's part of the census in a stamp.
    pub fn is_of(&self, network: &Network, stamp: &Stamp, address: &Address) -> bool {
        if self.way.len() > MOST_LEVELS as usize {
            return false;
        }
        let index = leaf_of(address, 1 << self.way.len());
        let climb = |hash, (level, other): (usize, &Hash)| {
            hash_pair(network, if index >> level & 1 == 0 { [hash, *other] } else { [*other, hash] })
        };
        self.way.iter().enumerate().fold(hash_leaf(network, &self.leaf), climb) == stamp.census
    }
}

fn leaf_of(address: &Address, leaves: usize) -> usize {
    ((u128::from(address.prefix()) * leaves as u128) >> 64) as usize
}

fn leaf(lattice: &Lattice<impl Shelf>, heights: &[u32], index: usize, leaves: usize) -> Vec<(Address, u32)> {
    let start = |index: usize| ((index as u128) << 64) / leaves as u128;
    let accounts = lattice.accounts_in(start(index) as u64..=(start(index + 1) - 1) as u64);
    let entries =
        accounts.filter_map(|(_, account)| Some((lattice.address(account), *heights.get(account.0 as usize)?)));
    let mut leaf: Vec<_> = entries.filter(|(_, height)| *height > 0).collect();
    leaf.sort_unstable();
    leaf
}

fn hash_leaf(network: &Network, leaf: &[(Address, u32)]) -> Hash {
    let mut hasher = network.hasher(b'l');
    leaf.iter().for_each(|(address, height)| _ = hasher.update(&address.0).update(&height.to_le_bytes()));
    Hash(hasher.finalize().into())
}

fn hash_pair(network: &Network, [left, right]: [Hash; 2]) -> Hash {
    Hash(network.hasher(b'p').update(&left.0).update(&right.0).finalize().into())
}

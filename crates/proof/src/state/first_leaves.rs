//! The leaves of a tree that is being built, between their hashing and their insertion.
//!
//! The lattice is quick to read in the order of accounts' numbers. A tree is quick to fill in the order of keys, since each
//! subtree is then hashed once, and not once for every slice of work. So all leaves are hashed before any is inserted.

use std::collections::BTreeMap;

use kestrel_lattice::Hash;

use crate::merkle::{Item, MerkleMap};

/// By the first byte of their keys.
#[derive(Default)]
pub(super) struct FirstLeaves(BTreeMap<u8, Vec<Hashed>>);

struct Hashed {
    key: Hash,
    hash: Hash,
}

impl Item for Hashed {
    fn key(&self) -> Hash {
        self.key
    }

    fn hash(&self) -> Hash {
        self.hash
    }
}

impl FirstLeaves {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, leaf: &impl Item) {
        let (key, hash) = (leaf.key(), leaf.hash());
        self.0.entry(key.0[0]).or_default().push(Hashed { key, hash });
    }

    /// Moves one subtree's leaves into the tree. Returns how many those were.
    pub fn insert_subtree(&mut self, tree: &mut MerkleMap<()>) -> usize {
        let Some((_, leaves)) = self.0.pop_first() else { return 0 };
        tree.insert_all(&leaves, ());
        leaves.len()
    }
}

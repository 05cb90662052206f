//! Which records are like some other. The index marks all that share a rough key, and in a large register most of those are not.
//!
//! Invariant: it finds both records of every pair of which one looks for a key that the other is filed under. A collision of hashes
//! adds a record, which only costs time.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use rayon::prelude::*;

use super::index::Entry;
use super::likeness::{Key, Likeness};

/// Who has each hash, by position. `None` stands for several.
#[derive(Default)]
struct Holders(HashMap<u64, Option<usize>>);

impl Holders {
    fn add(&mut self, hashes: &[u64], holder: usize) {
        for hash in hashes {
            let only = self.0.entry(*hash).or_insert(Some(holder));
            if *only != Some(holder) {
                *only = None;
            }
        }
    }

    fn has_other(&self, hashes: &[u64], holder: usize) -> bool {
        hashes.iter().any(|hash| self.0.get(hash).is_some_and(|only| *only != Some(holder)))
    }
}

/// For each record, whether it is like another.
pub(super) fn have_twins(entries: &[Entry]) -> Vec<bool> {
    let hasher = RandomState::new();
    let hashes =
        |keys: Vec<Key>| Vec::from_iter(keys.iter().filter(|key| !key.is_named()).map(|key| hasher.hash_one(key)));
    let keys_of = |entry: &Entry| {
        let likeness = Likeness::of(&entry.details);
        (hashes(likeness.filed_under()), hashes(likeness.looks_for()))
    };
    let keys: Vec<_> = entries.par_iter().map(keys_of).collect();
    let (mut filed, mut looking) = (Holders::default(), Holders::default());
    for (at, (filed_under, looks_for)) in keys.iter().enumerate() {
        filed.add(filed_under, at);
        looking.add(looks_for, at);
    }
    let has_twin = |(at, (filed_under, looks_for)): (usize, &(Vec<u64>, Vec<u64>))| {
        filed.has_other(looks_for, at) || looking.has_other(filed_under, at)
    };
    keys.par_iter().enumerate().map(has_twin).collect()
}

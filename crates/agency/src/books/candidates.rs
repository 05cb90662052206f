//! Which records are like some other. Only those need judging, so the statuses cost little however large the register is.
//!
//! Invariant: both records of every pair of which one looks for a key that the other is filed under are marked when the second is
//! written, and [`have_twins`] keeps both. A needless mark, or a collision of hashes, only costs time.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use rayon::prelude::*;
use rusqlite::Connection;

use super::Result;
use super::index::{COLUMNS, Entry};
use super::likeness::{Key, Likeness};

/// A new row is compared with fewer rows than this for each rough key. Once a key has more, all its rows are marked.
const CROWD: usize = 16;

/// Marks the rows that a new one is like, and says whether that needs a mark too.
pub(super) fn mark_twins(db: &Connection, likeness: &Likeness) -> Result<bool> {
    let mut is_marked = false;
    for (column, key) in likeness.rough_keys() {
        let others = with_rough_key(db, (column, &key), CROWD as i64)?;
        let is_crowd = others.len() == CROWD;
        for other in others.iter().filter(|other| is_crowd || likeness.is_like(&Likeness::of(&other.details))) {
            let mark = "UPDATE households SET may_be_doubtful = 1 WHERE address = ? AND NOT may_be_doubtful";
            db.prepare_cached(mark)?.execute([&other.address])?;
            is_marked = true;
        }
    }
    Ok(is_marked)
}

/// The rows that have one of [`Likeness::rough_keys`]. A negative `limit` is none.
pub(super) fn with_rough_key(db: &Connection, (column, key): (&str, &str), limit: i64) -> Result<Vec<Entry>> {
    let mut query = db.prepare_cached(&format!("SELECT {COLUMNS} FROM households WHERE {column} = ? LIMIT {limit}"))?;
    Ok(query.query_map([key], Entry::read)?.collect::<rusqlite::Result<_>>()?)
}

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

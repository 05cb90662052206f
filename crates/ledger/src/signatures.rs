//! The owners' signatures that entries keep.
//!
//! An owner who has forgotten her last block signs after it only once she has seen its signature. So an entry has that of the
//! last block that it anchors of each account. An aggregate is large, and its heads are anchored in many entries, so only
//! the first of those has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_lattice::{Block, BlockId, BlockStore, Lattice, Posting, Proof, Ref, Signed};

use crate::{Database, DatabaseError, Entry};

/// After each entry whose number is a multiple of this, aggregates are written afresh. Some heads are never anchored.
const FORGET_EVERY: u64 = 256;
/// Settlement waits while the ledger searches for one signature.
const MOST_SEARCHED_BLOCKS: usize = 200_000;

/// The proofs in the entries so far, by the blocks that they prove and that are not anchored yet.
#[derive(Default)]
pub(crate) struct Signatures(BTreeMap<BlockId, Arc<Proof>>);

impl Signatures {
    pub fn get(&self, id: &BlockId) -> Option<&Proof> {
        self.0.get(id).map(Arc::as_ref)
    }

    /// Takes an entry's proofs, before its blocks are inserted.
    pub fn add<S: BlockStore>(&mut self, lattice: &Lattice<S>, entry: &Entry) {
        self.0.extend(entry.proofs(lattice.network()));
    }

    /// Forgets those that no entry after this one can need.
    pub fn pass<S: BlockStore>(&mut self, lattice: &Lattice<S>, entry: &Entry) {
        if entry.checkpoint().number.is_multiple_of(FORGET_EVERY) {
            return self.0.clear();
        }
        for block in entry.blocks().chain(entry.evidence()) {
            self.0.remove(&lattice.network().id(block));
        }
    }

    /// Takes an entry whose blocks the lattice holds.
    pub fn note_written<S: BlockStore>(&mut self, lattice: &Lattice<S>, entry: &Entry) {
        self.add(lattice, entry);
        self.pass(lattice, entry);
    }

    /// What an entry with these postings must add.
    pub fn missing<S: BlockStore>(
        &self,
        lattice: &Lattice<S>,
        postings: &[(Ref, Posting)],
    ) -> Vec<(Block, Option<Proof>)> {
        let last: BTreeMap<_, _> =
            postings.iter().map(|(at, posting)| (posting.id.account, (*at, posting.id))).collect();
        let (mut missing, mut aggregated) = (Vec::new(), BTreeSet::new());
        for (at, id) in last.into_values() {
            if self.0.contains_key(&id) || aggregated.contains(&id) {
                continue;
            }
            let proof = match lattice.proof(at) {
                // The BLS signature only serves to make aggregates.
                Some(Proof::Signed(signed)) => Proof::Signed(Signed { bls: None, ..signed }),
                Some(Proof::Aggregated(aggregate)) => {
                    aggregated.extend(aggregate.heads.iter().copied());
                    Proof::Aggregated(aggregate)
                }
                None => continue,
            };
            missing.push((lattice.block(at), Some(proof)));
        }
        missing
    }
}

/// The proof that a database has of a block, which the checkpoint with this number has anchored.
pub(crate) fn find_signature(database: &mut dyn Database, id: &BlockId, number: u64) -> Option<Arc<Proof>> {
    let (first, mut blocks) = (number - (number - 1) % FORGET_EVERY, 0);
    for number in (first..=number).rev() {
        let entry = database.entry(number).ok()?;
        if let Some((_, proof)) = entry.proofs(database.network()).into_iter().find(|(proved, _)| proved == id) {
            return Some(proof);
        }
        blocks += entry.weight();
        if blocks > MOST_SEARCHED_BLOCKS {
            break;
        }
    }
    None
}

/// The proofs that a database has of these blocks. An entry that cannot be read is passed over.
pub fn find_signatures(
    database: &mut dyn Database,
    mut wanted: BTreeSet<BlockId>,
) -> Result<BTreeMap<BlockId, Arc<Proof>>, DatabaseError> {
    let mut found = BTreeMap::new();
    let mut number = database.tip()?.number;
    while number > 0 && !wanted.is_empty() {
        match database.entry(number) {
            Ok(entry) => found.extend(entry.proofs(database.network()).into_iter().filter(|(id, _)| wanted.remove(id))),
            Err(error) => tracing::warn!("some owners' signatures may be missing: {error}"),
        }
        number -= 1;
    }
    Ok(found)
}

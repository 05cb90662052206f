//! Which bytes on its shelf a lattice still needs.

use crate::{Acct, Checkpoint, Deed, Lattice, Proof, Ref, Seal, Shelf};

/// A signature covers its ancestors. But a run is bounded, so every so many blocks of an account one keeps its own.
const PROOF_EVERY: u32 = 128;

/// How much is needed of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It is pruned.
    Nothing,
    /// Its record, for its id.
    Record,
    /// All but its proof.
    Unproved,
    /// All of it.
    All,
}

/// What the answers depend on, beside the lattice. They hold until its floor changes.
#[derive(Debug, Clone)]
pub struct Needs {
    /// Her blocks keep their proofs, for witnesses.
    pub owner: Option<Acct>,
    /// Past lengths of the lattice at which every head must keep its proof, in order. Nothing that arrived after the
    /// last of them is relied on.
    pub marks: Vec<u32>,
}

impl Needs {
    /// Of a block that is on the shelf.
    pub fn block<S: Shelf>(&self, lattice: &Lattice<S>, at: Ref) -> Need {
        if !lattice.holds(at) {
            return if lattice.is_mentioned(at) { Need::Record } else { Need::Nothing };
        }
        let record = lattice.record(at);
        let (account, seq) = (record.account, record.seq);
        if record.deed == Deed::Pruned {
            return Need::Record;
        }
        // A cheat's proofs are evidence.
        if self.owner == Some(account) || lattice.is_forked(account) || lattice.winner(account, seq) != Some(at) {
            return Need::All;
        }
        if seq < lattice.root(account) {
            return Need::Unproved;
        }
        let mark = self.marks.iter().find(|mark| at.0 < **mark).filter(|_| !seq.is_multiple_of(PROOF_EVERY));
        let later = lattice.winners_from(account, seq + 1);
        let head =
            mark.and_then(|mark| later[..later.partition_point(|at| at.0 < *mark)].last().filter(|at| at.0 < *mark));
        if head.is_some_and(|head| lattice.proof(*head).is_some()) { Need::Unproved } else { Need::All }
    }

    /// Whether a checkpoint is.
    pub fn checkpoint<S: Shelf>(&self, lattice: &Lattice<S>, checkpoint: &Checkpoint) -> bool {
        !lattice.stands_for(checkpoint)
    }

    /// Whether the seal with this number is. The bundle that brought it is all in the lattice.
    pub fn seal<S: Shelf>(&self, lattice: &Lattice<S>, index: u32, seal: &Seal) -> bool {
        let mut heads = seal.heads.iter().filter_map(|head| lattice.find(head));
        heads.any(|head| lattice.proof(head) == Some(Proof::Sealed(index)))
    }
}

//! How a swept segment keeps a checkpoint.
//!
//! At a checkpoint a second nearly every block is a head, and its id takes more room there than its record does. Once
//! the checkpoint counts, those records stay for as long as it does, so their numbers are enough.

use kestrel_lattice::{BlockId, Checkpoint, Lattice, Ref, Shelf};
use serde::{Deserialize, Serialize};

use crate::File;
use crate::entry::Entry;
use crate::segment::{ROT, Segment};

#[derive(Serialize, Deserialize)]
pub struct Brief {
    /// Without its heads, if they are below.
    pub checkpoint: Checkpoint,
    pub heads: Vec<Ref>,
}

impl Brief {
    pub fn read<F: File>(segment: &Segment<F>, entry: Entry) -> Self {
        let whole = |checkpoint| Self { checkpoint, heads: Vec::new() };
        if segment.head.is_swept() { entry.value() } else { entry.value().map(whole) }.expect(ROT)
    }

    /// Whether its heads may be gone, because a floor at this checkpoint stands for it.
    pub fn is_below(&self, floor: u64) -> bool {
        !self.heads.is_empty() && self.checkpoint.number <= floor
    }

    /// Puts numbers in the place of its heads, if it counts and they are all below `mark`.
    pub fn shorten<S: Shelf>(self, lattice: &Lattice<S>, mark: u32) -> Self {
        let counts = self.heads.is_empty() && self.checkpoint.number <= lattice.last_checkpoint().0;
        let held = self.checkpoint.heads.iter().map(|head| lattice.find(head).filter(|at| at.0 < mark));
        match (counts && lattice.schism().is_none()).then(|| held.collect()).flatten() {
            Some(heads) => Self { checkpoint: Checkpoint { heads: Vec::new(), ..self.checkpoint }, heads },
            None => self,
        }
    }

    /// The checkpoint as it was signed.
    pub fn spell_out(mut self, shelf: &impl Shelf) -> Checkpoint {
        let records = self.heads.iter().map(|at| shelf.record(*at));
        let ids = records.map(|it| BlockId { account: shelf.address(it.account), seq: it.seq, hash: it.hash });
        self.checkpoint.heads.extend(ids);
        self.checkpoint
    }
}

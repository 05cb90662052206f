//! The postings, worked out from any lattice that holds the whole history.

use kestrel_lattice::{BlockStore, Lattice, Posting, PostingHistory};

/// Reads them one checkpoint at a time.
pub struct Postings {
    history: PostingHistory,
    through: u64,
}

impl Postings {
    /// Those of the checkpoints that count now.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        Self { history: PostingHistory::default(), through: lattice.last_checkpoint().0 }
    }

    /// The postings of the next checkpoint, in an order to apply them in.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>) -> Option<Vec<Posting>> {
        let checkpoint = self.history.next(lattice).filter(|next| next.number <= self.through)?;
        let postings = self.history.postings(lattice, &checkpoint);
        self.history.pass(lattice, &checkpoint);
        Some(postings.into_iter().map(|(_, posting)| posting).collect())
    }
}

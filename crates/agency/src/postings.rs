//! The postings, worked out from any lattice that holds the whole history.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockStore, Lattice, Posting};

/// Reads them one checkpoint at a time.
pub struct Postings {
    read: u64,
    through: u64,
    heights: BTreeMap<Address, u32>,
}

impl Postings {
    /// Those of the checkpoints that count now.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        Self { read: 0, through: lattice.last_checkpoint().0, heights: BTreeMap::new() }
    }

    /// The postings of the next checkpoint, in an order to apply them in.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>) -> Option<Vec<Posting>> {
        let checkpoint = lattice.checkpoints_numbered(self.read + 1).next().filter(|_| self.read < self.through)?;
        self.read += 1;
        let mut anchored = Vec::new();
        for head in &checkpoint.heads {
            let account = lattice.account(&head.account).expect("an anchored block is held");
            let from = self.heights.insert(head.account, head.seq + 1).unwrap_or(0);
            anchored.extend((from..=head.seq).filter_map(|seq| lattice.at_seq(account, seq).next()));
        }
        anchored.sort_unstable_by_key(|at| lattice.order(*at));
        let posting = |at| Posting { checkpoint: self.read, id: lattice.id(at), change: lattice.change(at) };
        Some(anchored.into_iter().map(posting).collect())
    }
}

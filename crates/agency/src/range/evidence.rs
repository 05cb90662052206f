//! A range of checkpoints, each with the blocks that it anchors. The file is framed as a whole export's evidence is.
//! The latest handover, if there is one, comes before the pieces.

use kestrel_lattice::{Address, Block, BlockStore, Checkpoint, Hash, Lattice, PostingHistory};
use serde::{Deserialize, Serialize};

use crate::evidence::write_piece;

pub(super) const MAGIC: &[u8] = b"kestrel evidence of a range 1\n";
/// Looking up one account is about as much work as writing so many bytes.
const BYTES_AN_ACCOUNT: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) enum Piece {
    /// The blocks since the last checkpoint are those that this one anchors.
    Checkpoint(Checkpoint),
    Block(Block),
    /// Part of a branch that the next checkpoint repeats, but that contradicts an anchored one.
    Skipped(Block),
    /// A checkpoint after the range, on the way to a signature.
    Later(Checkpoint),
    End,
}

/// What a node needs in order to write a range. A node cannot tell cheaply where each account stood at an earlier checkpoint.
#[derive(Default, Serialize, Deserialize)]
pub struct RangeRequest {
    /// The number and hash of the checkpoint before the range.
    pub after: (u64, Hash),
    /// How many of each account's blocks were anchored then.
    pub heights: Vec<(Address, u32)>,
    /// The last checkpoint. By default, the latest.
    pub last: Option<u64>,
}

/// Why a node cannot write a range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NoRange {
    /// It may be behind, or on another network, or a new ledger key may have voided that checkpoint.
    #[error("this node does not count checkpoint {0} as the previous export has it")]
    NotContinued(u64),
    /// The range would be empty.
    #[error("there is nothing to export after checkpoint {0} yet")]
    Empty(u64),
    /// It does not count here.
    #[error("this node has only {0} checkpoints")]
    TooFar(u64),
    /// Only the new key's first checkpoint proves those of the old.
    #[error("the ledger's key has been replaced, so a range must reach checkpoint {0}")]
    BeforeHandover(u64),
}

/// Writes that file, a part at a time.
pub struct RangeEvidence {
    /// The starting heights that `history` has yet to be given.
    heights: Vec<(Address, u32)>,
    history: PostingHistory,
    last: u64,
    /// How the next part begins. None after the last.
    unwritten: Option<Vec<u8>>,
}

impl RangeRequest {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always serialises")
    }

    /// Reads those.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

impl RangeEvidence {
    /// Of the checkpoints that a request asks for.
    pub fn start(
        lattice: &Lattice<impl BlockStore>,
        RangeRequest { after: (after, hash), heights, last }: RangeRequest,
    ) -> Result<Self, NoRange> {
        let counted = lattice.last_checkpoint().0;
        let last = last.unwrap_or(counted);
        if after > counted || after > 0 && !lattice.holds_checkpoint(after, &hash) {
            return Err(NoRange::NotContinued(after));
        }
        if last > counted {
            return Err(NoRange::TooFar(counted));
        }
        if last <= after {
            return Err(NoRange::Empty(after));
        }
        let handover = lattice.network().handover();
        if let Some(carrier) = handover.filter(|carrier| last < carrier.number) {
            return Err(NoRange::BeforeHandover(carrier.number));
        }
        let mut start = MAGIC.to_vec();
        write_piece(&mut start, &handover);
        Ok(Self { heights, history: PostingHistory::after(after), last, unwritten: Some(start) })
    }

    /// The number of the last checkpoint that it has written, and of the range's last.
    pub fn progress(&self) -> (u64, u64) {
        (self.history.passed(), self.last)
    }

    /// About `most` more bytes of it. If a new ledger key voids the rest, the file is left without its end.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Vec<u8>> {
        let mut bytes = self.unwritten.take()?;
        let unread = self.heights.len().saturating_sub(most.div_ceil(BYTES_AN_ACCOUNT));
        for (address, height) in self.heights.drain(unread..) {
            if let Some(account) = lattice.account(&address) {
                self.history.set_height(account, height);
            }
        }
        while self.heights.is_empty() && bytes.len() < most {
            let checkpoint = self.history.next(lattice)?;
            for (at, _) in self.history.postings(lattice, &checkpoint) {
                write_piece(&mut bytes, &Piece::Block(lattice.block(at)));
            }
            self.history.pass(lattice, &checkpoint);
            if lattice.network().is_repeat(checkpoint.number) {
                self.write_skipped(lattice, &checkpoint, &mut bytes);
            }
            let is_signed = checkpoint.is_signed();
            write_piece(&mut bytes, &Piece::Checkpoint(checkpoint));
            if self.history.passed() == self.last {
                self.write_end(lattice, is_signed, &mut bytes);
                return Some(bytes);
            }
        }
        self.unwritten = Some(Vec::new());
        Some(bytes)
    }

    fn write_skipped(&self, lattice: &Lattice<impl BlockStore>, repeat: &Checkpoint, bytes: &mut Vec<u8>) {
        for head in repeat.heads.iter().filter_map(|head| lattice.find(head)) {
            let height = self.history.height(lattice.fields(head).account);
            for at in lattice.lineage(head).take_while(|at| lattice.fields(*at).seq >= height) {
                write_piece(bytes, &Piece::Skipped(lattice.block(at)));
            }
        }
    }

    fn write_end(&self, lattice: &Lattice<impl BlockStore>, mut is_signed: bool, bytes: &mut Vec<u8>) {
        let mut number = self.last;
        while !is_signed && let Some(later) = lattice.checkpoints_numbered(number + 1).next() {
            (number, is_signed) = (later.number, later.is_signed());
            write_piece(bytes, &Piece::Later(later));
        }
        write_piece(bytes, &Piece::End);
    }
}

//! A series of bundles for a reader of whom nothing is known but one checkpoint, and who cannot be asked.
//!
//! Any node that counts that checkpoint can read them in order, whatever else it holds. So no name in them is a guess, and
//! they have no new aggregate signature, which might need a repair. First come the later checkpoints with the blocks that those
//! anchor, and then all that is not anchored. A checkpoint that does not count at the packer is left out, since the reader
//! would wait for its blocks.

use kestrel_lattice::{Acct, BlockStore, Fields, Lattice, Ref};

use crate::bundle::{Draft, Extraction, MOST_BLOCKS, NextCheckpoints};
use crate::{Config, MissingSet};

/// A bundle ends at the first checkpoint past so many blocks, which leaves room in a reader's memory.
const ANCHORED_BLOCKS: usize = MOST_BLOCKS / 2;
/// So many blocks can be read in the time that it takes to admit one.
const READS_AN_ADMISSION: usize = 8;

/// The packing of a series, a slice at a time. It has what the lattice held when it began.
///
/// Meanwhile the log must not be compacted, and no large bundle may be partly admitted.
pub struct Series {
    config: Config,
    mark: u32,
    /// The reader's last checkpoint once it has the bundles so far, and the packer's.
    checkpoint: u64,
    last_checkpoint: u64,
    /// For each account, how many of its blocks the reader's own checkpoint anchors.
    heights: Vec<u32>,
    /// A bit for each block below the mark: an earlier bundle has it.
    packed: Vec<u64>,
    /// The blocks that are not anchored, ascending. They are taken out as the last bundles get them.
    unanchored: Vec<Ref>,
    blocks: usize,
    stage: Stage,
}

enum Stage {
    /// The heights are those of so many checkpoints.
    Scanning(u64),
    Finding(NextCheckpoints),
    Copying(Box<Extraction>),
    Ended,
}

/// What one slice of work has come to.
#[allow(clippy::large_enum_variant, reason = "it is only returned")]
pub enum Packing {
    /// More is to be done.
    Unfinished,
    /// The next bundle, for [`Series::encode`].
    Draft(Draft),
    /// There is no further bundle.
    Ended,
}

impl Series {
    /// Starts on all that the checkpoint with this number does not anchor. That checkpoint must count here.
    pub fn new(lattice: &Lattice<impl BlockStore>, checkpoint: u64, config: Config) -> Self {
        let (mark, accounts) = (lattice.len(), lattice.store().addresses());
        let (mut unanchored, mut blocks) = (Vec::new(), 0);
        for account in (0..accounts).map(Acct) {
            unanchored.extend(lattice.unanchored(account).iter().copied().chain(lattice.others(account)));
            blocks += lattice.height(account) as usize + lattice.others(account).count();
        }
        unanchored.sort_unstable();
        let mut series = Self {
            config,
            mark,
            checkpoint,
            last_checkpoint: lattice.last_provable_checkpoint(),
            heights: vec![0; accounts as usize],
            packed: vec![0; mark.div_ceil(u64::BITS) as usize],
            unanchored,
            blocks,
            stage: Stage::Scanning(0),
        };
        if checkpoint >= series.last_checkpoint {
            series.blocks = series.unanchored.len();
            series.stage = series.next_stage(lattice);
        }
        series
    }

    /// About how many blocks it has in all. That is too many until the first bundle is begun.
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// Does one slice of work.
    pub fn advance(&mut self, lattice: &Lattice<impl BlockStore>) -> Packing {
        let slice = READS_AN_ADMISSION * self.config.slice_blocks;
        self.stage = match std::mem::replace(&mut self.stage, Stage::Ended) {
            Stage::Scanning(scanned) => self.scan(lattice, scanned, slice),
            Stage::Finding(search) => self.find(lattice, search, slice),
            Stage::Copying(mut extraction) => match extraction.advance(lattice, slice) {
                Some(draft) => return self.finish_bundle(lattice, extraction.blocks(), draft),
                None => Stage::Copying(extraction),
            },
            Stage::Ended => return Packing::Ended,
        };
        Packing::Unfinished
    }

    /// The bytes of one of its bundles. This is heavy, and needs no lattice.
    pub fn encode(&self, draft: Draft) -> Vec<u8> {
        draft.encode_at(Config { aggregate_heads: usize::MAX, ..self.config })
    }

    fn scan(&mut self, lattice: &Lattice<impl BlockStore>, mut scanned: u64, slice: usize) -> Stage {
        let mut work = 0;
        while scanned < self.checkpoint && work < slice {
            scanned += 1;
            let heads = lattice.heads_anchored_by(scanned);
            work += READS_AN_ADMISSION + heads.len();
            for head in heads.into_iter().map(|at| lattice.fields(at)) {
                let height = &mut self.heights[head.account.0 as usize];
                *height = (head.seq + 1).max(*height);
            }
        }
        if scanned < self.checkpoint {
            return Stage::Scanning(scanned);
        }
        self.blocks -= self.heights.iter().map(|height| *height as usize).sum::<usize>();
        self.next_stage(lattice)
    }

    fn next_stage(&self, lattice: &Lattice<impl BlockStore>) -> Stage {
        if self.checkpoint < self.last_checkpoint {
            let most = ANCHORED_BLOCKS.min(self.config.bundle_blocks);
            return Stage::Finding(NextCheckpoints::new(&self.missing(self.checkpoint), most));
        }
        // This number leaves out every checkpoint, but those that show an equivocation.
        let missing = MissingSet { blocks: self.unanchored.clone(), ..self.missing(u64::MAX) };
        Stage::Copying(Box::new(Extraction::new(lattice, missing.cut(lattice, self.config.bundle_blocks))))
    }

    fn find(&self, lattice: &Lattice<impl BlockStore>, mut search: NextCheckpoints, slice: usize) -> Stage {
        let is_missing = |at: Ref, fields: &Fields| {
            let is_packed = self.packed[(at.0 / u64::BITS) as usize] >> (at.0 % u64::BITS) & 1 == 1;
            if self.unanchored.binary_search(&at).is_err() {
                return !is_packed && fields.seq >= self.heights[fields.account.0 as usize];
            }
            // A payee's `open` may not be anchored, and a new ledger key's checkpoints may name losers.
            !is_packed && (fields.seq == 0 || !lattice.is_winner(at))
        };
        let Some(mut part) = search.advance(lattice, &self.missing(self.checkpoint), is_missing, slice) else {
            return Stage::Finding(search);
        };
        let counted = (self.last_checkpoint - self.checkpoint) as usize;
        part.most_checkpoints = part.most_checkpoints.min(Some(counted));
        Stage::Copying(Box::new(Extraction::new(lattice, part)))
    }

    fn finish_bundle(&mut self, lattice: &Lattice<impl BlockStore>, blocks: &[Ref], draft: Draft) -> Packing {
        if self.checkpoint < self.last_checkpoint {
            // The signature that covers the next checkpoints is on one that does not count yet.
            if draft.checkpoints() == 0 {
                return Packing::Ended;
            }
            blocks.iter().for_each(|at| self.packed[(at.0 / u64::BITS) as usize] |= 1 << (at.0 % u64::BITS));
            self.checkpoint += draft.checkpoints() as u64;
            self.stage = self.next_stage(lattice);
        } else {
            self.unanchored.retain(|at| blocks.binary_search(at).is_err());
            if !blocks.is_empty() && !self.unanchored.is_empty() {
                self.stage = self.next_stage(lattice);
            }
        }
        if draft.is_empty() { Packing::Unfinished } else { Packing::Draft(draft) }
    }

    fn missing(&self, checkpoint: u64) -> MissingSet {
        MissingSet { mark: self.mark, checkpoint, has_long_names: true, ..MissingSet::default() }
    }
}

//! What all files of a data folder share: the version, their names, and how segments fit together.
//!
//! Numbers are little-endian, and a value with no layout of its own is in postcard. Addresses, blocks, checkpoints and
//! aggregate signatures are each numbered from 0, through all segments, and blocks name each other by those numbers. A
//! segment's header ties it to the network and to the segment before, so a missing or foreign file is noticed.

use kestrel_lattice::{Checkpoint, Network, PublicKey, Ref, RollUpHeads};
use serde::{Deserialize, Serialize};

/// The version of the log, the archive and the wallet log. Raise it whenever a golden test of theirs changes.
pub const FORMAT: u32 = 12;
/// The oldest version that is still read. Every record of it means the same in [`FORMAT`], which has only added others.
pub const OLDEST_FORMAT: u32 = 5;

/// Marks a folder that has files of an older version, and has been used by this one. It is named and framed as a wallet
/// log, since every version checks the format of those before it changes anything.
pub const UPGRADE_MARKER: &str = "wallet-format.log";

/// The message of a read that finds a bad parity byte.
pub const CORRUPTED: &str = "the data folder was corrupted while in use; start again, and it is repaired";

/// The segment that is being written.
pub const ACTIVE_LOG: &str = "blocks.log";
/// The state of the lattice at the start of a recent segment.
pub const SNAPSHOT: &str = "lattice.snapshot";
/// The next active segment has this name until it is durable.
pub const LOG_DRAFT: &str = "log.tmp";
/// And an archive file or a snapshot has this one.
pub const DRAFT: &str = "compaction.tmp";

/// An empty file. It is there from before a damaged log is cut until the log says that it has not caught up.
pub const CUT_MARKER: &str = "log.cut";

/// Whether files of this version can be read.
pub fn is_readable(format: u32) -> bool {
    (OLDEST_FORMAT..=FORMAT).contains(&format)
}

/// The name of a closed segment that has not been compacted.
pub fn log_name(id: u32) -> String {
    format!("{id:06}.log")
}

/// The name of a segment that has.
pub fn archive_name(id: u32) -> String {
    format!("{id:06}.archive")
}

/// The segment that a file of this name holds, if it is a closed one.
pub fn segment_id(name: &str) -> Option<u32> {
    name.strip_suffix(".log").or(name.strip_suffix(".archive"))?.parse().ok()
}

/// The kinds of item that are numbered, each from 0 and through all segments.
#[derive(Clone, Copy)]
pub enum List {
    Addresses,
    Blocks,
    Checkpoints,
    Aggregates,
}

impl List {
    pub const ALL: [Self; 4] = [Self::Addresses, Self::Blocks, Self::Checkpoints, Self::Aggregates];
}

/// A number in each list.
pub type Numbers = [u32; List::ALL.len()];

/// A segment's place in the log. It stays the same when the segment is compacted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub agency: PublicKey,
    pub ledger: PublicKey,
    pub id: u32,
    /// The number of its first item of each kind.
    pub firsts: Numbers,
    /// The CRC of the last commit before it, so that files of two folders cannot pass for one log.
    pub previous_crc: u32,
}

impl Header {
    /// That of a network's first segment.
    pub fn first_of(network: &Network) -> Self {
        Self { agency: *network.agency(), ledger: *network.ledger_for(0), ..Self::default() }
    }

    pub fn network(&self) -> Network {
        Network::new(self.agency, self.ledger)
    }

    #[inline]
    pub fn first(&self, list: List) -> u32 {
        self.firsts[list as usize]
    }
}

/// A checkpoint as it is stored. At a checkpoint a second nearly every block is a head, and an id takes 68 bytes, so
/// heads that are held go by their numbers. If it has the number 0, it has the heads of a roll-up, which follows it.
#[derive(Serialize, Deserialize)]
pub struct StoredCheckpoint {
    /// It has no heads if they are in `gaps`.
    pub checkpoint: Checkpoint,
    /// The numbers of its heads in ascending order, each as its distance from the one before.
    gaps: Vec<u32>,
}

impl StoredCheckpoint {
    /// `held` is where its heads are, if all are held.
    pub fn new(checkpoint: &Checkpoint, held: Option<&[Ref]>) -> Self {
        // Sorting by address restores the order only of a checkpoint that is well formed.
        let Some(held) = held.filter(|_| checkpoint.is_well_formed()) else {
            return Self { checkpoint: checkpoint.clone(), gaps: Vec::new() };
        };
        let mut gaps: Vec<u32> = held.iter().map(|at| at.0).collect();
        gaps.sort_unstable();
        (1..gaps.len()).rev().for_each(|index| gaps[index] -= gaps[index - 1]);
        Self { checkpoint: Checkpoint { heads: Vec::new(), ..checkpoint.clone() }, gaps }
    }

    /// What goes before a roll-up with these heads.
    pub fn for_roll_up(heads: RollUpHeads) -> Self {
        let (heads, held) = match heads {
            RollUpHeads::Held(held) => (&[][..], Some(held)),
            RollUpHeads::Named(heads) => (heads, None),
        };
        let mut stored = Self::new(&Checkpoint { number: 1, ..Checkpoint::for_roll_up(heads) }, held);
        stored.checkpoint.number = 0;
        stored
    }

    /// The heads that go by their numbers.
    pub fn held(&self) -> impl Iterator<Item = Ref> {
        self.gaps.iter().scan(0, |number, gap| {
            *number += gap;
            Some(Ref(*number))
        })
    }
}

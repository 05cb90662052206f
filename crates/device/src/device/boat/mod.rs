//! Boat files: what one full node holds, written to a file for another that it has no link to. See `docs/boat.md`.
//!
//! A file may be weeks old, so reading one only adds what proves itself. It makes no node caught up or fresh, ends no wait
//! before signing, and saves no payment. Each file has all that follows one checkpoint, so none depends on an earlier file.
//!
//! Writing and reading go in turns. The device's turn is brief, and the other is heavy and can run on any thread.
//!
//! | Module | Is |
//! |---|---|
//! | `format` | the bytes, their checksum and their signature |
//! | `position` | how a node says which checkpoints it counts |
//! | `statements` | all that a verdict or advice needs besides blocks and checkpoints |
//! | `writing`, `reading` | the two tasks |

mod format;
mod position;
mod reading;
mod statements;
mod writing;

use std::io;

pub use format::{BoatFile, LARGEST_FILE, seal};
use kestrel_store::Disk;
use kestrel_sync::bundle;
use kestrel_sync::session::FilePermit;
pub use position::Position;
pub use reading::{Reading, Summary};
pub use writing::Writing;

use crate::Device;

/// Why a file was not written, or not read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It does not start as one does.
    #[error("that is not a boat file")]
    NotABoatFile,
    /// It is of another format.
    #[error("that boat file was written by another version of Kestrel")]
    OtherVersion,
    /// It has over [`LARGEST_FILE`] bytes.
    #[error("a boat file has at most {} MiB, and that one has more", LARGEST_FILE >> 20)]
    TooLarge,
    /// Its checksum fails.
    #[error("that boat file is damaged or cut short: copy it again, or have a new one written")]
    Damaged,
    /// It is whole, and of no use here.
    #[error("that boat file is from another network")]
    OtherNetwork,
    /// No honest node writes it.
    #[error("that boat file is whole, but a signature or a part of it is false")]
    Forged,
    /// It was written for a node that is further on, or that follows other checkpoints.
    #[error(
        "that boat file starts after checkpoint {0}, which this node lacks: send its writer a file from this node, and \
         read the answer"
    )]
    Gap(u64),
    /// Its writer had not heard of the new key.
    #[error("that boat file rests on a ledger key that has been replaced: send its writer a file from this node")]
    ReplacedKey,
    /// It is a light wallet or the ledger. The ledger would make final whichever half of a fork came first in the file.
    #[error("boat files are written and read at a kiosk or a gateway")]
    WrongRole,
    /// The job permit is taken, or the ledger's key changed meanwhile.
    #[error("this node is busy with a large merge: try again when that has ended")]
    Busy,
    /// It counts some of the checkpoints that the readers lack only by a roll-up.
    #[error(
        "this node has caught up by a roll-up, and still lacks single checkpoints that the file needs: link it to a \
         gateway until they have come, or write the file there"
    )]
    LacksCheckpoints,
    /// Part of the file may have gone in.
    #[error("this node's disk is full: make room, and try again")]
    NoRoom,
    /// The file's own disk has failed.
    #[error("the boat file cannot be stored or read back: {0}")]
    Io(#[from] io::Error),
}

impl<D: Disk> Device<D> {
    /// The right to read a file, unless a large merge or another file has it.
    pub fn permit_for_file(&self) -> Result<FilePermit, Error> {
        let full = self.node.full().filter(|_| self.node.role.has_owner()).ok_or(Error::WrongRole)?;
        full.sessions.permit_for_file().ok_or(Error::Busy)
    }
}

/// Why a bundle in a file that follows the checkpoint `base` was refused.
fn refusal(error: bundle::Error, base: u64) -> Error {
    match error {
        bundle::Error::PastMissing => Error::Gap(base),
        bundle::Error::ReplacedKey => Error::ReplacedKey,
        bundle::Error::NoRoom => Error::NoRoom,
        _ => Error::Forged,
    }
}

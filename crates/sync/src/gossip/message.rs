//! Gossip's messages.

use kestrel_lattice::{Aggregate, Checkpoint};
use serde::{Deserialize, Serialize};

use super::checkpoints::MOST_CHECKPOINTS;
use super::{BACKLOG, CompactRun, Name, WINDOW};
use crate::{BadRun, Run};
use kestrel_lattice::bounded::at_most;

/// What peers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// I hold these blocks, and each has made so many hops.
    Have(#[serde(deserialize_with = "at_most::<_, _, BACKLOG>")] Vec<(Name, u8)>),
    /// Send me these blocks.
    Want(#[serde(deserialize_with = "at_most::<_, _, WINDOW>")] Vec<Want>),
    /// One answer for each block that was wanted.
    Runs(#[serde(deserialize_with = "at_most::<_, _, WINDOW>")] Vec<(Name, Answer)>),
    /// The last checkpoint that counts here. It is sent when a link comes up, and whenever it changes.
    Tip {
        /// Its number, or 0 if none counts.
        number: u64,
        /// The start of its hash, which shows when the ledger has signed one number twice.
        hash: [u8; 4],
    },
    /// Send me the checkpoints from this number on, whole. If that one does not count there, send the last up to it that is
    /// held, counted or not: a ledger that has just started compares it with its own.
    WantCheckpoints {
        /// The first one's number.
        from: u64,
        /// Stop before they name more heads than this, even if that leaves none.
        most_heads: u32,
    },
    /// Checkpoints in order. Each is signed, or leads up to one here that is.
    Checkpoints(#[serde(deserialize_with = "at_most::<_, _, MOST_CHECKPOINTS>")] Vec<Checkpoint>),
    /// Some node has refused this account's blocks, so a fork may be hidden.
    Refused {
        /// The `open` of each key that has signed `block`.
        #[serde(deserialize_with = "at_most::<_, _, { Aggregate::MOST_HEADS }>")]
        opens: Vec<Run>,
        /// One of its blocks that is not anchored, at or beyond [`kestrel_lattice::FAR_SEQ`].
        block: Box<Run>,
    },
}

/// A request for a block and those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// The block.
    pub name: Name,
    /// The sequence number from which the asker lacks its account.
    pub from: u32,
    /// What kind of answer will do.
    pub form: Form,
}

/// What kind of answer will do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// A [`CompactRun`], if one can be made.
    Compact,
    /// A [`Run`] with a proof.
    Full,
    /// A [`Run`], which needs no proof if it ends at the block: a checkpoint or a signed descendant names that.
    Trusted,
}

/// What a wanted block is answered with.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The usual case. It ends at the block.
    Compact(CompactRun),
    /// It ends where a proof is, which may be before the block or after it, and has at most [`Run::PAGE`] blocks.
    Full(Run),
    /// The block is not held, or nothing but a checkpoint proves it.
    Nothing,
    /// The answers before this one have been all the work that one request may cause. Ask again.
    Again,
    /// Nobody has asked for it. It ends at a send, and is to be passed on until it gets to the node that serves the payee.
    ForPayee(Run),
}

/// What no honest peer sends.
#[derive(Debug, thiserror::Error)]
pub enum Offence {
    /// Blocks that are not authentic, or not well formed.
    #[error("a bad run of blocks: {0}")]
    Run(#[from] BadRun),
    /// A checkpoint that is not authentic.
    #[error("a checkpoint that the ledger did not sign")]
    Checkpoint,
}

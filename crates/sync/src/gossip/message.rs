//! The gossip's messages.

use kestrel_lattice::Checkpoint;
use serde::{Deserialize, Serialize};

use super::{Brief, Item, WINDOW};
use crate::bounded::at_most;
use crate::{BadRun, Run};

/// What peers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// I hold these, and each has made so many hops.
    Have(Vec<(Item, u8)>),
    /// Send me these.
    Want(Vec<(Item, Wish)>),
    /// Blocks towards each head that was wanted.
    Runs(#[serde(deserialize_with = "at_most::<_, _, WINDOW>")] Vec<(Item, Answer)>),
    /// A checkpoint that was wanted.
    Checkpoint(Checkpoint),
}

/// How a head is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wish {
    /// The sequence number to start from.
    pub from: u32,
    /// A brief will not do, since one has been tried.
    pub whole: bool,
}

/// What a wanted head is answered with.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The usual case.
    Brief(Brief),
    /// It may stop short of the head.
    Whole(Run),
    /// I cannot vouch for any of it.
    Nothing,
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

//! What two devices say to each other in order to merge.

use serde::{Deserialize, Serialize};

use crate::transfer::{self, Name};
use crate::{bundle, reconcile};

/// Any of these may be lost, repeated or overtaken.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// How I am.
    Pulse(Pulse),
    /// One word of a talk.
    Word {
        /// Which talk.
        talk: u32,
        /// Each end numbers its words from 0.
        number: u32,
        /// What is said.
        word: Word,
    },
    /// Your pulse shows that I have missed this word of that talk.
    Again(u32, u32),
    /// A small bundle of blocks that rival some of yours, ahead of the large one that has them too.
    Forks(Vec<u8>),
    /// About large bundles.
    Swarm(transfer::Message),
    /// Some aggregates of a bundle do not hold. The number tells this plea from others.
    RepairRequest(u32, bundle::RepairRequest),
    /// The answer, unless those heads are not held here.
    Repair(u32, Option<bundle::Repair>),
}

/// Sent when it changes, and now and then.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// Of the lattice's digest, with the checksum of its dead blocks mixed in.
    pub(super) digest: [u8; 8],
    pub(super) caught_up: bool,
    /// I am catching up with you in bulk, so hold your live news.
    pub(super) hush: bool,
    /// I have you in mind, so begin no talk, and do not give up on this one.
    pub(super) later: bool,
    /// The latest talk, and how many words I have said and heard in it.
    pub(super) talk: u32,
    pub(super) said: u32,
    pub(super) heard: u32,
}

/// A talk is a round, and then each end's request and the other's answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// Part of the round.
    Round(reconcile::Message),
    /// Whether to send me what I lack.
    Want(Wish),
    /// What you lack.
    Answer {
        /// I was caught up when the round began.
        caught_up: bool,
        /// How it comes.
        bundle: Delivery,
    },
    /// I cannot make sense of this talk, and have left it.
    Stop,
}

/// What an end asks for when a round is over.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// Send nothing.
    Nothing,
    /// Send it the quickest way.
    Bundle,
    /// Send it by the swarm if it is many blocks, however few bytes: I will pass it on, or compare it with others.
    Manifest,
}

/// How a bundle comes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    /// There is nothing to send.
    Empty,
    /// Here it is.
    Inline(Vec<u8>),
    /// By the swarm.
    Swarm(Name),
    /// It does not. Ask again later.
    Refused,
}

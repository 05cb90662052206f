//! What the ledger and a notary say to each other. The ledger asks, and every answer has the notary's whole state.

use std::ops::{Deref, Range};

use kestrel_lattice::{Checkpoint, Domain, Hash, Network, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use super::configuration::Configuration;
use crate::entry::Proposal;
use crate::{Entry, Tip};

/// From the ledger to a notary.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NotaryRequest {
    /// In the first request on a link, the proof that the agency has named this key, unless it is the network's first.
    pub(super) handover: Option<Checkpoint>,
    /// Missing until the ledger has learned the configuration.
    pub(super) progress: Option<Signed<Progress>>,
    pub(super) step: Step,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Step {
    Report,
    /// Phase 1: accept no lower ballot.
    Prepare(Signed<Prepare>),
    /// Phase 2: store this proposal.
    Accept(Signed<Accept>, Box<Proposal>),
    /// Send the proposal that you have accepted.
    SendProposal,
    /// Send a batch of released entries, beginning with this number.
    SendEntries(u64),
    /// Store these released entries, which you lack.
    Backfill(Vec<Entry>),
    /// Send your record, as it is on your disk.
    SendRecord,
}

/// From a notary to the ledger. All that it reports is durable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NotaryAnswer {
    pub(super) state: NotaryState,
    /// The last run of numbers, up to its tip, whose entries it lacks.
    pub(super) last_gap: Range<u64>,
    /// How many entries it lacks in all.
    pub(super) missing: u64,
    pub(super) proposal: Option<Proposal>,
    pub(super) entries: Vec<Entry>,
    pub(super) record: Option<Vec<u8>>,
}

/// What a notary has been told, and what it has promised and accepted for the number after that tip.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct NotaryState {
    pub progress: Option<Signed<Progress>>,
    pub promised: Option<Signed<Prepare>>,
    pub accepted: Option<Signed<Accept>>,
}

/// What has been decided for good. Each part only ever advances.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub configuration: Configuration,
    /// The last checkpoint that a ledger is known to have committed.
    pub tip: Tip,
    /// That checkpoint's signature, which turns its proposal into an entry.
    pub tip_signature: Signature,
}

/// Ballots are ordered by their fields, in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Ballot {
    pub number: u64,
    pub epoch: u64,
    pub round: u64,
    /// The only checkpoint that may be proposed under this ballot.
    pub hash: Hash,
}

/// The ledger asks for promises.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Prepare {
    pub ballot: Ballot,
}

/// The ledger has had a quorum of promises, and asks for votes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Accept {
    pub ballot: Ballot,
}

/// Something that can be signed. Its kind is signed with it.
pub(super) trait Statement: Serialize {
    const KIND: &str;
}

impl Statement for Progress {
    const KIND: &str = "progress";
}

impl Statement for Prepare {
    const KIND: &str = "prepare";
}

impl Statement for Accept {
    const KIND: &str = "accept";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Signed<T> {
    pub statement: T,
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(network: &Network, key: &SecretKey, statement: T) -> Self {
        Self { signature: key.sign(Domain::Notaries, &subject(network, &statement)), statement }
    }

    pub fn is_signed_by(&self, network: &Network, key: &PublicKey) -> bool {
        key.signed(Domain::Notaries, &subject(network, &self.statement), &self.signature)
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.statement
    }
}

fn subject<T: Statement>(network: &Network, statement: &T) -> Hash {
    network.subject(&postcard::to_stdvec(&(T::KIND, statement)).expect("plain data always serialises"))
}

impl NotaryState {
    pub fn is_authentic(&self, network: &Network) -> bool {
        let ledger = network.ledger();
        self.progress.as_ref().is_none_or(|progress| progress.is_signed_by(network, ledger))
            && self.promised.as_ref().is_none_or(|promised| promised.is_signed_by(network, ledger))
            && self.accepted.as_ref().is_none_or(|accepted| accepted.is_signed_by(network, ledger))
    }

    pub fn tip(&self) -> Tip {
        self.progress.as_ref().map_or(Tip::default(), |progress| progress.tip)
    }

    /// The ballot of the proposal that it stores.
    pub fn vote(&self) -> Option<Ballot> {
        self.accepted.as_ref().map(|accepted| accepted.ballot)
    }

    /// It accepts no ballot below this one.
    pub fn highest_ballot(&self) -> Option<Ballot> {
        self.promised.as_ref().map(|promised| promised.ballot).max(self.vote())
    }

    /// The highest number that may have been released, for all that this notary knows.
    pub fn highest_number(&self) -> u64 {
        self.vote().map_or(0, |vote| vote.number).max(self.tip().number)
    }
}

impl Progress {
    /// Whether a ledger that knows this also knows all that `other` says.
    pub fn covers(&self, other: &Self) -> bool {
        let has_tip = self.tip.number > other.tip.number || self.tip == other.tip;
        has_tip && self.configuration >= other.configuration
    }
}

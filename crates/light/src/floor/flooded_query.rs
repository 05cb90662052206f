//! A query that any device can check, and so pass on to all its neighbours.

use kestrel_lattice::{Address, Domain, Enrolment, Hash, Network, SecretKey, Signature};
use kestrel_proof::Evidence;
use serde::{Deserialize, Serialize};

use crate::{Query, Request};

/// A message with no more evidence than this is small. It never waits behind one that is not.
pub const SMALL_BYTES: usize = 8 << 10;
/// A flooded query is fresh while its asker's calendar and this device's differ by no more than so many minutes.
const FRESH_MINUTES: u32 = 5;

/// A query, signed again with a sequence number, the time and its asker's enrolment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloodedQuery {
    /// The query.
    pub query: Query,
    /// One with a higher number replaces it in its slot.
    pub number: u64,
    /// Its asker's calendar when she signed it, in minutes since 1970.
    minute: u32,
    enrolment: Enrolment,
    signature: Signature,
}

/// What a query is for. An asker has a slot and a budget for each, so that none holds up another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// All that a light wallet asks on its route.
    Watch,
    /// The check of some payments to the asker.
    Check,
    /// Where the asker's chain ends.
    Head,
}

/// Whether a flooded query can be a replay of an old one. Stale ones have queues and budgets of their own, so that they
/// hold up no fresh one. They are not dropped, since a calendar may be wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Age {
    Fresh,
    Stale,
}

/// Names a slot. A device keeps one flooded query in each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotKey {
    /// Who asks.
    pub asker: Address,
    /// What for.
    pub purpose: Purpose,
}

impl FloodedQuery {
    /// Signs it. `key` is the asker's.
    pub fn sign(
        network: &Network,
        key: &SecretKey,
        enrolment: Enrolment,
        number: u64,
        minute: u32,
        query: Query,
    ) -> Self {
        let signature = key.sign(Domain::FloodedQuery, &subject(network, number, minute, &query.digest(network)));
        Self { query, number, minute, enrolment, signature }
    }

    /// Its age for a device whose calendar shows this minute.
    pub(super) fn age(&self, minute: u32) -> Age {
        if self.minute.abs_diff(minute) <= FRESH_MINUTES { Age::Fresh } else { Age::Stale }
    }

    /// Its slot.
    pub fn key(&self) -> SlotKey {
        let question = &self.query.question;
        let purpose = match question.request {
            Request::Watch(_) => Purpose::Watch,
            Request::Check { .. } | Request::Sale(_) => Purpose::Check,
            Request::Head { .. } => Purpose::Head,
        };
        SlotKey { asker: question.asker, purpose }
    }

    /// Whether an enrolled asker signed it, and it is no larger than its purpose needs. `digest` is that of its query.
    pub(super) fn is_authentic(&self, network: &Network, digest: &Hash) -> bool {
        let Query { question, evidence, .. } = &self.query;
        let fits = match self.key().purpose {
            Purpose::Watch => evidence.bytes() <= Evidence::MOST_BYTES,
            Purpose::Check => evidence.bytes() <= SMALL_BYTES,
            Purpose::Head => evidence.is_empty(),
        };
        let subject = subject(network, self.number, self.minute, digest);
        fits && self.enrolment.key.address() == question.asker
            && self.enrolment.key.signed(Domain::FloodedQuery, &subject, &self.signature)
            && network.enrols(&self.enrolment)
    }
}

fn subject(network: &Network, number: u64, minute: u32, query: &Hash) -> Hash {
    network.subject(&[&number.to_le_bytes()[..], &minute.to_le_bytes(), &query.0].concat())
}

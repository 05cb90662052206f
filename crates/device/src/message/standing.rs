//! The ledger's word on accounts, and how neighbours compare what they hold of it.

use kestrel_lattice::Network;
use kestrel_lattice::bounded::at_most;
use kestrel_proof::AccountStanding;
use serde::{Deserialize, Serialize};

/// Names the ledger key that signed some standings. Only one end of a link may know of a new key.
pub(crate) type KeyTag = u64;

pub(crate) fn key_tag(network: &Network) -> KeyTag {
    network.ledger().address().prefix()
}

pub(crate) const PARTS: usize = 16;

/// A neighbour gets so many standings and summaries at once, and then one in each [`kestrel_sync::Timer::StandingRefill`].
pub(crate) const BURST: usize = 128;

/// The most of each in a message. The last step within a budget can add one for each part.
pub(crate) const MOST_A_MESSAGE: usize = BURST + PARTS;

/// Standings, and summaries of those that the sender holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandingMessage {
    pub(crate) key: KeyTag,
    /// Standings that the receiver may lack.
    #[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")]
    pub standings: Vec<AccountStanding>,
    #[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")]
    pub(crate) summaries: Vec<(Prefix, Summary)>,
}

impl StandingMessage {
    /// A message that brings these standings of this network's ledger.
    pub fn of(network: &Network, standings: Vec<AccountStanding>) -> Self {
        Self { key: key_tag(network), standings, summaries: Vec::new() }
    }
}

/// The keys that start with some hex digits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Prefix {
    pub(crate) digits: u8,
    pub(crate) value: u64,
}

/// For each next digit, the XOR of the fingerprints of the items there. It is 0 if there are none.
pub(crate) type Summary = [u64; PARTS];

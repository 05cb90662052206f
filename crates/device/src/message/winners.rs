//! The winners that the ledger has named, and how neighbours compare what they hold of those.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Network, WinnerBatch};
use serde::{Deserialize, Serialize};

use super::standing::{KeyTag, MOST_A_MESSAGE, Prefix, Summary, key_tag};

/// A batch, or summaries of the batches that the sender holds. Each batch goes alone, so that a relay can pass it on at once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WinnerMessage {
    pub(crate) key: KeyTag,
    /// One that the receiver may lack.
    pub batch: Option<WinnerBatch>,
    #[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")]
    pub(crate) summaries: Vec<(Prefix, Summary)>,
}

impl WinnerMessage {
    /// A message that brings this batch of this network's ledger.
    pub fn of(network: &Network, batch: WinnerBatch) -> Self {
        Self { key: key_tag(network), batch: Some(batch), summaries: Vec::new() }
    }
}

impl From<WinnerMessage> for super::Message {
    fn from(message: WinnerMessage) -> Self {
        Self::Winners(message)
    }
}

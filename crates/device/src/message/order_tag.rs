//! Order tags, on their way to a witness and back.

use kestrel_lattice::bounded::at_most;
use kestrel_wallet::order_tag::{OrderTag, ShortHash};
use serde::{Deserialize, Serialize};

/// What devices say about [`OrderTag`]s.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TagMessage {
    /// Keep these for me. They go ahead of a request for a receipt.
    Keep(#[serde(deserialize_with = "at_most::<_, _, { TagMessage::MOST_TAGS }>")] Vec<OrderTag>),
    /// Who has the tags of these sends?
    Search {
        /// Random, and new for each try.
        search: ShortHash,
        /// How many more devices may pass it on.
        relays_left: u8,
        /// The sends.
        #[serde(deserialize_with = "at_most::<_, _, { TagMessage::MOST_TAGS }>")]
        sends: Vec<ShortHash>,
    },
    /// Some of them, back the way that this search came.
    Found(ShortHash, #[serde(deserialize_with = "at_most::<_, _, { TagMessage::MOST_TAGS }>")] Vec<OrderTag>),
}

impl TagMessage {
    /// In one message.
    pub const MOST_TAGS: usize = 64;
}

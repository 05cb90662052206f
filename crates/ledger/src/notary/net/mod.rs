//! Carries the notaries' protocol over the same encrypted links that nodes use. The ledger dials each notary.

pub(crate) mod client;
pub(super) mod remote;
pub(crate) mod server;

use std::time::Duration;

use kestrel_link::{Lane, LinkId, Links};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// An entry can be larger than a link's largest message, so it travels in pieces. Each starts with one of these bytes.
const MORE_FOLLOWS: u8 = 0;
const LAST_PIECE: u8 = 1;
const PIECE_BYTES: usize = 1 << 20;
/// No database takes a larger entry.
const MOST_BYTES: usize = 1 << 30;
const LANE: Lane = Lane::News;

/// Queues a message, as fast as the link has room. Returns early if the link goes down.
async fn send(links: &Links, link: LinkId, message: &impl Serialize) {
    let bytes = postcard::to_stdvec(message).expect("plain data always serialises");
    let mut pieces = bytes.chunks(PIECE_BYTES).peekable();
    while let Some(piece) = pieces.next() {
        while links.stats(link).is_some_and(|stats| stats.queued[LANE as usize] > 4 * PIECE_BYTES) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let marker = if pieces.peek().is_some() { MORE_FOLLOWS } else { LAST_PIECE };
        links.send(link, LANE, [&[marker], piece].concat());
    }
}

/// The pieces of the message that is arriving on one link.
#[derive(Default)]
pub(crate) struct Reassembly(Vec<u8>);

/// The peer has sent bytes that are no message.
pub(crate) struct Garbled;

impl Reassembly {
    /// Adds a piece, and returns the message if that was its last.
    pub(crate) fn add<T: DeserializeOwned>(&mut self, piece: &[u8]) -> Result<Option<T>, Garbled> {
        let (marker, bytes) = piece.split_first().ok_or(Garbled)?;
        self.0.extend_from_slice(bytes);
        match *marker {
            MORE_FOLLOWS if self.0.len() < MOST_BYTES => Ok(None),
            LAST_PIECE => postcard::from_bytes(&std::mem::take(&mut self.0)).map(Some).map_err(|_| Garbled),
            _ => Err(Garbled),
        }
    }
}

//! Circuits: byte streams between two full nodes that are joined only through light wallets, as in libp2p's circuit
//! relay. The two then use it as they would any link.
//!
//! | Part | Runs on | Does |
//! |---|---|---|
//! | [`Switch`] | every device | opens circuits along routes, and passes their cells on with flow control at each hop |
//! | `tree` | every device | leads a circuit towards the ledger to the nearest full node that already has one |
//! | `probe` | every device | chooses the next hop of a circuit that is to get round a false route |
//! | [`Splicer`] | light wallets | joins two full nodes that have no route to each other |
//! | [`Tunnel`] | full nodes | authenticates the far end, and every message from it |

mod probe;
mod splice;
mod switch;
mod tree;
mod tunnel;

use kestrel_lattice::bounded::at_most;
pub use probe::Salt;
use serde::{Deserialize, Serialize};
pub use splice::Splicer;
pub use switch::{Event, Leg, Switch};
pub use tree::Join;
pub use tunnel::{Broken, Heard, Side, Tunnel};

/// The most bytes in a cell. A relay passes a cell on only once it has all of it, so they are small.
const CELL_BYTES: usize = 2 << 10;

/// Names a circuit on one link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitId {
    /// Chosen by the end that opened it.
    pub number: u32,
    /// Whether that is the sender.
    pub is_senders: bool,
}

/// One message about a circuit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    /// Be its end if you are a full node that has caught up. Otherwise extend it along your route, by at most so many links.
    Open(u8),
    /// Part of a message.
    Data(Data),
    /// I have passed on so many bytes of this stream, so you may send as many more.
    Credit(Stream, u32),
    /// It is over.
    Close,
    /// As [`Cell::Open`], but extend it to the neighbour that this salt picks, whatever your route.
    Probe(u8, Salt),
    /// As [`Cell::Open`], for a full node whose route leads to the ledger. If you relay such a circuit of a nearer full node,
    /// extend this one to that node instead.
    Join(Join),
    /// Extend it backwards along the circuit that you have opened on this link under this number, to that circuit's opener.
    Follow(u32),
    /// The full node that opened this circuit can serve others.
    Serving,
    /// A full node that is nearer the ledger could serve you, so join again.
    Rejoin,
    /// The same data as the cell at this place among the link's latest. See [`crate::Repeats`].
    Repeat(u8),
}

/// Part of a message between a circuit's two ends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Data {
    /// The stream.
    pub stream: Stream,
    /// Whether the message ends here.
    pub is_last: bool,
    /// The bytes.
    #[serde(deserialize_with = "at_most::<_, _, CELL_BYTES>")]
    pub bytes: Vec<u8>,
}

/// A circuit has two ordered streams each way, so that a request does not wait behind the pieces of a bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stream {
    /// Questions and small answers.
    Control,
    /// Blocks and the pieces of bundles.
    Bulk,
}

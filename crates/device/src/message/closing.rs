//! The agency's orders to close accounts, on their way to the ledger.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, ClosingOrder};
use serde::{Deserialize, Serialize};

pub(crate) const MOST_A_MESSAGE: usize = 256;

/// What a gateway and the ledger say about closings.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClosingMessage {
    /// Close these accounts.
    Orders(#[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")] Vec<(Address, ClosingOrder)>),
    /// Whether the ledger's daily quota is holding orders up.
    OverQuota(bool),
}

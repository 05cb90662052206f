//! The agency's orders to close accounts, on their way to the ledger.

use kestrel_lattice::ClosingInstruction;
use kestrel_lattice::bounded::at_most;
use serde::{Deserialize, Serialize};

pub(crate) const MOST_A_MESSAGE: usize = 256;

/// What a gateway and the ledger say about closings.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClosingMessage {
    /// Close these accounts.
    Orders(#[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")] Vec<ClosingInstruction>),
    /// Whether the ledger's daily quota is holding orders up.
    OverQuota(bool),
    /// From the ledger to the agency's node: its entries hold these orders.
    Held(#[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")] Vec<HeldOrder>),
}

/// The latest order for one account that the ledger knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldOrder {
    /// The order.
    pub instruction: ClosingInstruction,
    /// The checkpoint at which it, and all that it has replaced, have lapsed.
    pub until: u64,
    /// False if a correction may have been lost. The order then waits until the agency's node gives it again.
    pub is_confirmed: bool,
}

//! The agency's orders to close accounts, on their way to the ledger.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, ClosingInstruction, Signature};
use serde::{Deserialize, Serialize};

pub(crate) const MOST_A_MESSAGE: usize = 256;
/// A page crosses phones' links, and is then 7 KB. One with fewer orders is the last.
pub(crate) const MOST_A_PAGE: usize = 32;

/// What a gateway and the ledger say about closings.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClosingMessage {
    /// Close these accounts.
    Orders(#[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")] Vec<ClosingInstruction>),
    /// Whether the ledger's daily quota is holding orders up.
    OverQuota(bool),
    /// From the ledger to the agency's node: its entries hold these orders.
    Held(#[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")] Vec<HeldOrder>),
    /// From the agency's node, along the route to the ledger: which orders wait?
    Ask {
        /// What it asks.
        question: OrdersQuestion,
        /// How often it may still be passed on.
        links_left: u8,
    },
    /// The ledger's answer, on the way back.
    Page(OrdersPage),
    /// From the ledger to the agency's node: its calendar, in minutes since 1970.
    Calendar(u32),
    /// From the agency's node to the ledger: these orders wait until it gives them again. It says so first on every link, and a
    /// message with room for more is the last of its list.
    Withheld(#[serde(deserialize_with = "at_most::<_, _, MOST_A_MESSAGE>")] Vec<ClosingInstruction>),
}

/// The agency's request for one page of the orders that the ledger holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrdersQuestion {
    /// It is new for each page and each start.
    pub challenge: [u8; 16],
    /// The last account of the page before.
    pub after: Option<Address>,
    /// The agency's.
    pub signature: Signature,
}

/// One such page.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrdersPage {
    /// That of the question.
    pub challenge: [u8; 16],
    /// By account.
    #[serde(deserialize_with = "at_most::<_, _, MOST_A_PAGE>")]
    pub orders: Vec<ClosingInstruction>,
    /// The ledger's, of the question and the orders.
    pub signature: Signature,
}

/// The latest order for one account that the ledger knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldOrder {
    /// The order.
    pub instruction: ClosingInstruction,
    /// The checkpoint at which it, and all that it has replaced, have lapsed.
    pub until: u64,
    /// False if a correction may have been lost, or the agency's node has withheld it. It then waits until that gives it again.
    pub is_confirmed: bool,
}

impl HeldOrder {
    /// An order that has just come, and waits.
    pub fn unconfirmed(instruction: ClosingInstruction) -> Self {
        Self { is_confirmed: false, ..instruction.into() }
    }
}

impl From<ClosingInstruction> for HeldOrder {
    fn from(instruction: ClosingInstruction) -> Self {
        Self { instruction, until: instruction.order.last_checkpoint, is_confirmed: true }
    }
}

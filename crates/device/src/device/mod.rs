//! The links, and the order of work in a flush.

pub mod boat;
pub(crate) mod circuits;
pub(crate) mod closed_relays;
pub(crate) mod expedite;
pub(crate) mod floor;
pub(crate) mod ledger_key;
pub(crate) mod links;
pub(crate) mod restarts;
pub(crate) mod revocation;
pub(crate) mod routing;
pub(crate) mod sleep;
pub(crate) mod tip_check;
pub(crate) mod transit;
pub(crate) mod versions;

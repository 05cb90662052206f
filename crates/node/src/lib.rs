//! A phone, a gateway, or the lattice half of a ledger.
//!
//! [`Device`] is the whole protocol as a state machine, with no sockets, threads or clock. [`Node`] is the shell that
//! runs one on a real disk, real links and an HTTP API. A gateway is a node that dials the ledger.

pub mod api;
mod device;
pub mod files;
mod shell;

pub use device::{Action, Device, Evidence, Message, SettlementState, Uplink};
pub use shell::{Config, Error, Handle, Node, Stopped, fetch_voucher};

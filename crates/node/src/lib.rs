//! A phone, a gateway, or the lattice half of a ledger.
//!
//! [`Device`] is the whole protocol as a state machine, with no sockets, threads or clock. [`Node`] is the shell that
//! runs one on a real disk, real links and an HTTP API. A gateway is a node that dials the ledger.

pub mod api;
pub mod files;
mod shell;
pub mod unused_key;

pub use kestrel_device::{
    Action, Device, GATEWAYS_FILE, GatewayAnswer, GatewayList, GatewayMessage, Lane, Lookup, Message, ROOTS_FILE,
    SettlementReport, SettlementState, Uplink, stand_in_log,
};
pub use shell::{Error, Handle, Node, Options, Stopped, VERSIONS, fetch_voucher, lane};

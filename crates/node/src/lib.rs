//! A phone, a gateway, or the lattice half of a ledger.
//!
//! [`Node`] hosts a [`kestrel_phone::Phone`] as a process. It adds key files, a UDP socket, discovery, signals and the
//! HTTP API. A gateway is a node that dials the ledger.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod api;
pub mod files;
pub mod first_run;
mod lasting_files;
pub mod limit_copy;
mod shell;
pub mod unused_key;

pub use kestrel_device::{
    Action, BookRecordState, ClosingRefusal, ClosingState, Device, Dispatch, EncodedRoster, GATEWAYS_FILE,
    GatewayAnswer, GatewayList, GatewayMessage, Halt, HeldOrder, Lane, Lookup, Message, NotaryReport, ROOTS_FILE,
    SettlementReport, SettlementState, TagMessage, Uplink, WaitingPayer, WinnerMessage, notice, stand_in_log,
};
pub use kestrel_phone::{Handle, RESET_SALT_FILE, Stopped, VERSIONS, fetch_voucher, lane};
pub use shell::{Error, Node, Options};

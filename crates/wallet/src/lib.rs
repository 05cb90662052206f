//! Keys, signing and receipts. No sockets, files, clocks or threads.
//!
//! A [`Wallet`] only ever proposes a [`LogEntry`]. Its caller makes the entry durable, and then lets the wallet
//! [`Wallet::record`] it; a restart records the same entries again. So nothing is signed that a crash can forget.

mod forgotten;
pub mod history;
mod identity;
mod inbox;
pub mod keystore;
pub mod provenance;
mod receipt;
mod wallet;

pub use identity::{Credential, Identity};
pub use receipt::Receipt;
pub use wallet::{LogEntry, Order, Refusal, Wallet};

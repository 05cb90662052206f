//! Keys, signing and receipts. No sockets, files, clocks or threads.
//!
//! A [`Wallet`] only ever proposes a [`Note`]. Its caller makes the note durable, and then lets the wallet
//! [`Wallet::record`] it; a restart records the same notes again. So nothing is signed that a crash can forget.

mod forgotten;
pub mod history;
mod identity;
mod inbox;
pub mod provenance;
mod receipt;
pub mod safekeeping;
mod wallet;

pub use identity::{Credential, Identity};
pub use receipt::Receipt;
pub use wallet::{Note, Order, Refusal, Wallet};

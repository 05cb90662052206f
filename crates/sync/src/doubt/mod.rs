//! Blocks below a phone's roots that it cannot judge. Each was anchored or has lost, and only the ledger's word on
//! which may make the phone drop one. `journal/doubts.md` has the reasons.
//!
//! A [`Docket`] keeps such blocks, its [`Question`] names them in a few bytes, and a [`Ruling`] answers that.

mod docket;
mod ruling;

pub use docket::Docket;
pub use ruling::{Question, Ruling};

//! An account's owner: all that she does and sees, written once for full nodes and light wallets.
//!
//! An [`Owner`] reads her account through a [`View`], which both kinds of store implement. She only ever proposes a
//! [`LogEntry`]. Her device makes the entry durable, and then lets her [`Owner::record`] it; a restart records the same
//! entries again. So nothing is signed that a crash can forget.
//!
//! | Module | Answers |
//! |---|---|
//! | [`gates`] | May she sign, and what may her device show? |
//! | `readiness` | What do her peers hold of her chain, and have they had their time to say? |
//! | `orders` | Was this request paid before, and is that payment saved? |
//! | [`names`] | What does the agency's chain say that it has paid? |
//! | [`cash_out`] | What does it say that stalls have handed in, and are owed? |
//! | [`lost_phones`] | Which phones does it say are reported lost? |
//! | [`succession`] | Which accounts share their money through closings? |
//! | [`note`] | Which request is a payment for, and what did its payer say? |
//! | `owner::repaying` | What does she owe, and what should she repay now? |
//! | `owner::refunding` | May she give back the price of a sale, and has she? |
//! | [`takings`] | What have customers paid her each day? |
//! | `claims` | Which payments to her should she claim? |
//! | `witness` | Whom does she ask for a receipt, and when does a witness give one? |
//! | [`provenance`] | Where does a payment's money come from? |
//! | [`history`], [`page`] | What does her page show, and may she hand over the goods? |
//! | [`full`] | How does a full node's lattice look as a [`View`]? |
//!
//! Nothing here touches a socket, a file, a clock or a thread.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod advice;
pub mod cash_out;
mod claims;
pub mod contest;
pub mod date;
mod due_dates;
pub mod exclusions;
pub mod full;
pub mod gates;
pub mod history;
mod identity;
pub mod keystore;
mod log;
pub mod lost_phones;
mod message;
pub mod name_key;
pub mod names;
pub mod note;
pub mod order_tag;
mod orders;
mod owner;
pub mod page;
pub mod provenance;
mod readiness;
pub mod sealed_note;
pub mod succession;
pub mod takings;
mod view;
mod witness;

pub use due_dates::DueDate;
pub use identity::{Credential, Identity};
pub use log::{LogEntry, Loss};
pub use message::{HeadReply, Keep, Message, Receipt};
pub use orders::{Order, Refusal};
pub use owner::{Arrived, MOST_IN_BATCH, Owner, RunSource, SalePaid, Served};
pub use readiness::{ChainState, Hearsay, Readiness};
pub use view::{Balance, Check, Liabilities, Listing, Payment, Repayment, Trace, View};
pub use witness::{Answer, KeepRequest, Keeping, Store, Unsaved, Witnessing};

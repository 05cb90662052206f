//! The ledger: a node that signs checkpoints, and the books that it writes them in first.
//!
//! Two different checkpoints with one number must never exist. So each takes three steps, and a crash between any
//! two is harmless:
//!
//! 1. [`Settlement::prepare`] signs it, and gathers its postings and blocks into an [`Entry`].
//! 2. [`Errand::run`] commits that to the [`Books`], which take one entry for each number.
//! 3. [`Settlement::release`] puts it in the lattice, from where it is gossiped.
//!
//! Only the second step does IO. [`run`] drives all three on a real node.

mod books;
mod entry;
mod errand;
mod gather;
mod keeper;
mod settlement;

pub use books::{Books, BooksError, Mirrored, Postgres, Replication, Sqlite, Tip, create, open};
pub use entry::Entry;
pub use errand::{Errand, Outcome, catch_up};
pub use keeper::run;
pub use kestrel_node::SettlementState as State;
pub use settlement::{Pace, Settlement};

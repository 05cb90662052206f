//! The ledger: a node that signs checkpoints, and the database that it writes them in first.
//!
//! Two different checkpoints with one number must never exist. So each takes three steps, and a crash between any
//! two is harmless:
//!
//! 1. [`Settlement::prepare`] signs it, and gathers its postings and blocks into an [`Entry`].
//! 2. [`Request::run`] commits that to the [`Database`], which takes one entry for each number.
//! 3. [`Settlement::release`] puts it in the lattice, from where it is gossiped.
//!
//! Only the second step does IO. [`run`] drives all three on a real node.

mod database;
mod driver;
mod entry;
mod gather;
mod request;
mod settlement;

pub use database::{Database, DatabaseError, Mirrored, Postgres, Replication, Sqlite, Tip, create, open};
pub use driver::run;
pub use entry::Entry;
pub use kestrel_node::SettlementState as State;
pub use request::{Request, Response, catch_up};
pub use settlement::{Settings, Settlement};

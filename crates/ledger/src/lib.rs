//! The ledger: a node that signs checkpoints, and the database that it writes them in first.
//!
//! Two different checkpoints with one number must never exist. So each takes three steps, and a crash between any
//! two is harmless:
//!
//! 1. [`Settlement::prepare`] signs it, and gathers its postings and blocks into an [`Entry`]. The ledger
//!    goes on only once a quorum of its notaries has stored that: see [`Proposer`].
//! 2. [`Request::run`] commits that to the [`Database`], which takes one entry for each number.
//! 3. [`Settlement::release`] puts it in the lattice, from where it is gossiped.
//!
//! Only the second step does IO. [`run`] drives all three on a real node.
//!
//! After any failure the ledger forgets what it signed and reads the database, from which any start can rebuild the block log.
//!
//! | For | See |
//! |---|---|
//! | What an entry keeps, and why | `entry.rs`, `evidence.rs`, `signatures.rs` |
//! | The wait after a start | `witnesses.rs`; the device's `gateways.rs` and `tip_check.rs` |
//! | A new ledger key | `handover.rs`; the device's `ledger_key.rs`; the lattice's `handover.rs` and `rule/void.rs` |
//! | The order in which sends are forced | `deadline.rs` |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod api;
mod closings;
mod database;
mod deadline;
mod decisions;
mod driver;
mod entry;
mod evidence;
mod gather;
mod handover;
mod notary;
mod request;
mod settings;
mod settlement;
mod signatures;
pub mod testing;
mod witnesses;
mod write_off;

pub use database::{
    BEGAN_EMPTY, Database, DatabaseError, Mirrored, Note, NoteChanges, Notes, Postgres, Replication, Sqlite, Tip,
    back_up, back_up_range, create, create_replacement, gateways, has_notaries, open, restore, restore_folder,
    restore_postgres,
};
pub use decisions::InheritedDecisions;
pub use driver::run;
pub use entry::Entry;
pub use handover::{Change, HandoverPlan, record_checkpoints, record_checkpoints_with};
pub use kestrel_node::SettlementState as State;
pub use notary::net::client::RosterFile;
pub use notary::net::server::{ServeError, serve_notary};
pub use notary::{
    AnyNotary, Member, Notary, NotaryAnswer, NotaryError, NotaryFolder, NotaryHistory, NotaryRequest, NotaryStore,
    Proposer, Roster, RosterError, Rosters, SqliteStore, Survey, SurveyError,
};
pub use request::{Request, Response, catch_up, check_log, count_entry};
pub use settings::Settings;
pub use settlement::Settlement;
pub use signatures::find_signatures;

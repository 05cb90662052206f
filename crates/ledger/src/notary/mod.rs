//! Notaries: the witnesses that store each entry before the ledger commits or releases it.
//!
//! For each checkpoint number, the ledger and its notaries run single-decree Paxos. The ledger is the proposer, and the
//! notaries are the acceptors. `docs/notaries.md` has the steps, and `bench/notaries_model.py` searches them
//! exhaustively. Three things differ from the textbook:
//!
//! - A ballot contains the hash of its checkpoint. So no ledger can propose two values under one ballot, even if it has
//!   forgotten everything or has been cloned.
//! - Any two quorums share two notaries. So one notary may forget what it has stored.
//! - A notary reports only statements that the ledger has signed. So the worst that it can do is to forget.
//!
//! | Module | Is |
//! |---|---|
//! | `roster` | the agency's list of notaries |
//! | `configuration` | which rosters' votes count |
//! | `message` | what the ledger and a notary say to each other |
//! | `acceptor` | a notary's logic |
//! | `history`, `survey` | reading notaries, when the agency names a new ledger key |
//! | `proposer`, `contact` | the ledger's logic, and its exchange with one notary |
//! | `store`, `net` | the only IO: a notary's disk, and the links |

mod acceptor;
mod configuration;
mod contact;
mod history;
mod message;
pub(crate) mod net;
mod proposer;
mod roster;
mod store;
mod survey;

pub use acceptor::{Notary, NotaryError, NotaryStore};
pub use history::NotaryHistory;
pub use message::{NotaryAnswer, NotaryRequest};
pub(crate) use proposer::LedgerView;
pub use proposer::Proposer;
pub use roster::{Member, Roster, RosterError, Rosters};
pub use store::SqliteStore;
pub use survey::{AnyNotary, NotaryFolder, Survey, SurveyError};

/// Past entries cross a link in batches of about so many blocks, or half a megabyte. A vote may wait behind one batch.
pub(crate) const BATCH_BLOCKS: usize = 2000;

//! The books: every checkpoint that the ledger has signed, with its postings and its blocks.

mod folder;
mod mirrored;
mod postgres;
mod primary;
mod sqlite;

pub use folder::{create, open};
use kestrel_lattice::{BlockStore, Hash, Lattice, Network, Posting};
pub use mirrored::Mirrored;
pub use postgres::{Postgres, Replication};
pub use sqlite::Sqlite;

use crate::Entry;

/// An append-only chain of entries.
///
/// *Safe* below means durable in as many places as these books keep, so that the checkpoint may be released.
pub trait Books {
    /// The network that they belong to.
    fn network(&self) -> &Network;

    /// The last checkpoint. It and all before it are safe, even if their `append` failed.
    fn tip(&mut self) -> Result<Tip, BooksError>;

    /// Reads an entry no later than the tip.
    fn entry(&mut self, number: u64) -> Result<Entry, BooksError>;

    /// Adds the entry that follows the tip, and its postings, all or nothing. On success it is safe. After an
    /// error it may or may not be there.
    fn append(&mut self, entry: &Entry) -> Result<(), BooksError>;

    /// Up to `most` postings in the order applied, leaving out the first `skip`.
    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, BooksError>;
}

/// The number and hash of the last checkpoint in some books; zeros if they have none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tip {
    /// Its number.
    pub number: u64,
    /// Its hash.
    pub hash: Hash,
}

impl Tip {
    /// Whether the lattice holds another checkpoint with this number.
    pub(crate) fn is_contradicted_by<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        !lattice.holds_checkpoint(self.number, &self.hash) && lattice.checkpoints_numbered(self.number).next().is_some()
    }
}

/// Why the books did not do as they were asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BooksError {
    /// They were never made in that place, or are gone from it.
    #[error("there is no ledger in {0}; if this network has never had one, make it with `kestrel create-ledger`")]
    Missing(String),
    /// They were to be made, and are there already.
    #[error("there is already a ledger in {0}")]
    Exists(String),
    /// They name other keys.
    #[error("the ledger in {0} belongs to another network")]
    Foreign(String),
    /// The entry does not follow the tip, as when a second process wrote first. Nothing was added.
    #[error("the books are not at the checkpoint before this one")]
    Overtaken,
    /// Neither copy continues the other, so neither can mend it.
    #[error(
        "the books and their mirror hold different checkpoints numbered {0}; keep the copy that gateways agree with"
    )]
    Diverged(u64),
    /// What was read is not what the ledger wrote.
    #[error("the books are corrupt: {0}")]
    Corrupt(String),
    /// A commit would be on one machine only.
    #[error("PostgreSQL waits for no standby (synchronous_standby_names is empty), so it could lose a checkpoint")]
    Unreplicated,
    /// The database's URL cannot be read.
    #[error("not a PostgreSQL URL such as postgres://USER@HOST1,HOST2/NAME")]
    BadUrl,
    /// Anything else, a broken constraint included.
    #[error("the books failed: {0}")]
    Failed(String),
}

//! The database: every checkpoint that the ledger has signed, with its postings and its blocks.

mod backup;
mod folder;
mod mirrored;
mod notes;
mod postgres;
mod primary;
mod spare_mirror;
mod sqlite;
mod tls;

pub use backup::{back_up, back_up_range, restore, restore_folder, restore_postgres};
pub use folder::{create, create_replacement, open};
use kestrel_lattice::{Address, BlockStore, Checkpoint, Hash, Lattice, Network, Posting, PublicKey};
pub use mirrored::Mirrored;
pub use notes::{BEGAN_EMPTY, Note, NoteChanges, Notes, gateways, has_notaries};
pub(crate) use notes::{NoteCache, awaited_version, gateway_list, is_given_up};
pub use postgres::{Postgres, Replication};
use serde::{Deserialize, Serialize};
pub use sqlite::Sqlite;
pub(crate) use sqlite::sync_write_ahead_log;

use crate::Entry;

/// The version of the schemas and of the entries' encoding. The first had no number, and followed another rule.
pub(crate) const FORMAT: u32 = 6;
/// Later formats only add kinds of blocks, notes and entries. So this one is read as it is, and is relabelled at its first write.
const OLDEST_FORMAT: u32 = 3;

/// An append-only chain of entries, and a few notes beside it.
///
/// *Safe* below means durable in as many places as this database keep, so that the checkpoint may be released.
pub trait Database {
    /// The network that it belongs to.
    fn network(&self) -> &Network;

    /// The last checkpoint. It and all before it are safe, even if their `append` failed.
    fn tip(&mut self) -> Result<Tip, DatabaseError>;

    /// The same, with proof that the database has none later. A server that has been deposed still answers reads.
    fn confirmed_tip(&mut self) -> Result<Tip, DatabaseError> {
        self.tip()
    }

    /// Reads an entry no later than the tip.
    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError>;

    /// Adds the entry that follows the tip, and its postings, all or nothing. On success it is safe. After an
    /// error it may or may not be there.
    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError>;

    /// Adds many entries in order, which must be safe elsewhere. In this database they are safe only on success.
    fn append_all(
        &mut self,
        entries: &mut dyn Iterator<Item = Result<Entry, DatabaseError>>,
    ) -> Result<(), DatabaseError> {
        for entry in entries {
            self.append(&entry?)?;
        }
        Ok(())
    }

    /// Up to `most` postings in the order applied, leaving out the first `skip`.
    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError>;

    /// All the notes.
    fn notes(&mut self) -> Result<Notes, DatabaseError>;

    /// At least the notes of witnesses and forced sends. The others may be too many to read every second.
    fn operator_notes(&mut self) -> Result<Notes, DatabaseError> {
        self.notes()
    }

    /// Gives a database that has no entries to the ledger key that `network` follows.
    fn follow_key(&mut self, _network: &Network) -> Result<(), DatabaseError> {
        Err(DatabaseError::OtherKey("that database".into()))
    }

    /// Writes and deletes notes, durably.
    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError>;
}

/// The column `handover`.
fn encode_handover(network: &Network) -> Vec<u8> {
    postcard::to_stdvec(&network.handover()).expect("plain data always serialises")
}

/// The network of a row of the table `network`.
fn decode_network(agency: [u8; 128], first_ledger: [u8; 128], handover: &[u8]) -> Result<Network, DatabaseError> {
    let network = Network::new(PublicKey(agency), PublicKey(first_ledger));
    let is_sound = |carrier: &Option<Checkpoint>| carrier.as_ref().is_none_or(|it| it.is_authentic(&network));
    let carrier = postcard::from_bytes(handover).ok().filter(is_sound);
    let carrier = carrier.ok_or_else(|| DatabaseError::Corrupt("its handover is not what the agency signed".into()))?;
    Ok(network.with_handover(carrier.as_ref()))
}

/// The number and hash of the last checkpoint in a database; zeros if it has none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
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

/// Why the database did not do as it was asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DatabaseError {
    /// It was never made in that place, or is gone from it.
    #[error("there is no ledger in {0}; if this network has never had one, make it with `kestrel create-ledger`")]
    Missing(String),
    /// It was to be made, and is there already.
    #[error("there is already a ledger in {0}")]
    Exists(String),
    /// It names other keys.
    #[error("the ledger in {0} belongs to another network")]
    Foreign(String),
    /// It is of the same network, and of the ledger before or after a handover.
    #[error("the database in {0} belongs to another of this network's ledger keys; give each key folders of its own")]
    OtherKey(String),
    /// Another version of Kestrel wrote it.
    #[error(
        "the ledger's database in {0} has format {1}, and this version of Kestrel reads only formats {OLDEST_FORMAT} to \
         {FORMAT}; it is left as it was, for the version that wrote it"
    )]
    Format(String, u32),
    /// A backup or a restore would lose checkpoints.
    #[error("the destination already has {0} checkpoints, and the source only {1}")]
    Newer(u64, u64),
    /// A restored ledger would have nobody to wait for.
    #[error("no gateway is known that could say how far the ledger had got; name each with --gateway ADDRESS")]
    NoGateways,
    /// A restored ledger would not know whether its list of gateways is whole.
    #[error(
        "a gateway that has linked since this copy was made may hold later checkpoints, and the copy lists only {}; \
         name each other one with --gateway ADDRESS, or say that there is none with --no-new-gateways",
        .0.iter().map(Address::to_string).collect::<Vec<_>>().join(", ")
    )]
    UnconfirmedGateways(Vec<Address>),
    /// The database and the block log beside it are from either side of a restore.
    #[error(
        "the database and the block log hold different checkpoints numbered {0}, so one of them is from before a \
         restore; keep the one that the gateways agree with (docs/ledger.md, \"An old disk after a restore\")"
    )]
    ContradictsLog(u64),
    /// The entry does not follow the tip, as when a second process wrote first. Nothing was added.
    #[error("the database is not at the checkpoint before this one")]
    Overtaken,
    /// Neither copy continues the other, so neither can mend it.
    #[error(
        "two copies of the database hold different checkpoints numbered {0}; keep the copy that gateways agree with"
    )]
    Diverged(u64),
    /// What was read is not what the ledger wrote.
    #[error("the database is corrupt: {0}")]
    Corrupt(String),
    /// A commit would be on one machine only.
    #[error("PostgreSQL waits for no standby (synchronous_standby_names is empty), so it could lose a checkpoint")]
    Unreplicated,
    /// A power cut could take commits that it has confirmed.
    #[error("PostgreSQL runs with fsync=off, so a power cut could lose checkpoints or corrupt it; turn fsync on")]
    Unsynced,
    /// What the URL or the environment says of TLS cannot be done.
    #[error("cannot use TLS with PostgreSQL: {0}")]
    BadTls(String),
    /// The role may not read `pg_stat_replication`, so no commit could be confirmed.
    #[error(
        "the ledger may not see how far PostgreSQL's standbys have got; as a superuser, run \
         `GRANT pg_read_all_stats TO kestrel`, with the name of the ledger's role"
    )]
    StandbysHidden,
    /// The database's URL cannot be read.
    #[error("not a PostgreSQL URL such as postgres://USER@HOST1,HOST2/NAME")]
    BadUrl,
    /// Anything else, a broken constraint included.
    #[error("the database failed: {0}")]
    Failed(String),
}

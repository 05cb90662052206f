//! A notary's disk: one SQLite file in its data folder.

use std::path::Path;

use kestrel_lattice::Address;
use rusqlite::{Connection, OptionalExtension, params};

use super::NotaryStore;
use super::acceptor::LAST_RECORD;
use crate::DatabaseError;
use crate::database::{FORMAT, sync_write_ahead_log};

const FILE: &str = "notary.sqlite";
/// Notaries came with this format. Later ones read its record and entries as they are.
const FIRST_FORMAT: u32 = 4;
const SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;";
const SCHEMA: &str = "CREATE TABLE record (id INTEGER PRIMARY KEY CHECK (id = 1), record BLOB NOT NULL) STRICT;
    CREATE TABLE entries (ledger BLOB, number INTEGER, entry BLOB NOT NULL, PRIMARY KEY (ledger, number)) STRICT;";
/// A store of format 4 lacks this table.
const OWNER_SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS owner (id INTEGER PRIMARY KEY CHECK (id = 1), address BLOB NOT NULL) STRICT;";

/// A notary's store in SQLite. It has the format number of the ledger's database, whose entries it holds.
pub struct SqliteStore(Connection);

impl SqliteStore {
    /// Whether a notary has run in this folder.
    pub fn is_in(folder: &Path) -> bool {
        folder.join(FILE).exists()
    }

    /// Opens the store in a folder that exists, or starts an empty one there.
    pub fn open(folder: &Path) -> Result<Self, DatabaseError> {
        let connection = Connection::open(folder.join(FILE))?;
        let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if format != 0 && !(FIRST_FORMAT..=FORMAT).contains(&format) {
            return Err(DatabaseError::Format(folder.display().to_string(), format));
        }
        connection.execute_batch(SETTINGS)?;
        if format == 0 {
            connection.execute_batch(&format!("BEGIN; {SCHEMA} PRAGMA user_version = {FORMAT}; COMMIT"))?;
        } else if format < FORMAT {
            connection.pragma_update(None, "user_version", FORMAT)?;
        }
        connection.execute_batch(OWNER_SCHEMA)?;
        // A process that died between its write and its fsync left a commit that can be read but is not durable.
        sync_write_ahead_log(&connection)?;
        Ok(Self(connection))
    }

    /// Records which notary uses the store, so that its folder counts towards a quorum of that notary's rosters only.
    pub(super) fn set_owner(&self, notary: Address) -> Result<(), DatabaseError> {
        if self.owner()? != Some(notary) {
            self.0.execute("REPLACE INTO owner VALUES (1, ?)", [notary.0])?;
        }
        Ok(())
    }

    pub(super) fn owner(&self) -> Result<Option<Address>, DatabaseError> {
        Ok(self.0.query_row("SELECT address FROM owner", [], |row| row.get(0)).optional()?.map(Address))
    }

    /// What the notary in a folder knew of each earlier ledger key when it heard of the next.
    pub(super) fn of_replaced_keys(folder: &Path) -> Result<Vec<ReplacedKey>, DatabaseError> {
        let Self(connection) = Self::open(folder)?;
        let mut select = connection.prepare("SELECT entry FROM entries WHERE number = ?")?;
        let records = select.query_map([LAST_RECORD as i64], |row| row.get(0))?;
        records.map(|record| Ok(ReplacedKey { record: record?, store: Self::open(folder)? })).collect()
    }
}

/// A store as it was under an earlier ledger key. It can only be read.
pub(super) struct ReplacedKey {
    record: Vec<u8>,
    store: SqliteStore,
}

impl NotaryStore for ReplacedKey {
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError> {
        Ok(Some(self.record.clone()))
    }

    fn save(&mut self, _: &[u8], _: Address, _: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError> {
        Err(super::history::read_only())
    }

    fn entry(&mut self, ledger: Address, number: u64) -> Result<Vec<u8>, DatabaseError> {
        self.store.entry(ledger, number)
    }
}

impl NotaryStore for SqliteStore {
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError> {
        Ok(self.0.query_row("SELECT record FROM record", [], |row| row.get(0)).optional()?)
    }

    fn save(&mut self, record: &[u8], ledger: Address, entries: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError> {
        let transaction = self.0.transaction()?;
        transaction.prepare_cached("REPLACE INTO record VALUES (1, ?)")?.execute([record])?;
        for (number, entry) in entries {
            let row = params![ledger.0, *number as i64, entry];
            transaction.prepare_cached("REPLACE INTO entries VALUES (?, ?, ?)")?.execute(row)?;
        }
        transaction.commit()?;
        // Otherwise SQLite does this once its log is long, in the middle of a vote, and at all notaries at once.
        if !entries.is_empty() {
            self.0.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?;
        }
        Ok(())
    }

    fn entry(&mut self, ledger: Address, number: u64) -> Result<Vec<u8>, DatabaseError> {
        let mut select = self.0.prepare_cached("SELECT entry FROM entries WHERE ledger = ? AND number = ?")?;
        Ok(select.query_row(params![ledger.0, number as i64], |row| row.get(0))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_of_any_earlier_format_opens_whole_and_a_later_one_is_refused() {
        for format in FIRST_FORMAT..=FORMAT + 1 {
            let folder = tempfile::tempdir().unwrap();
            let mut store = SqliteStore::open(folder.path()).unwrap();
            store.save(b"votes", Address::default(), &[]).unwrap();
            store.0.pragma_update(None, "user_version", format).unwrap();
            drop(store);
            let record = SqliteStore::open(folder.path()).ok().and_then(|mut store| store.record().unwrap());
            assert_eq!(record, if format <= FORMAT { Some(b"votes".to_vec()) } else { None });
        }
    }
}

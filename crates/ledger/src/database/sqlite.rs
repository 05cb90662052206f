//! The database in one SQLite file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use kestrel_lattice::{Address, BlockId, Hash, LateCredit, Network, Posting};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Transaction, TransactionBehavior, params};

use super::notes::rewrite;
use super::{
    Database, DatabaseError, FORMAT, Note, NoteChanges, Notes, OLDEST_FORMAT, Tip, decode_network, encode_handover,
};
use crate::Entry;

/// The cache holds the address index and the balances of a million accounts. The log holds several large
/// commits, so that the balances, which each of them rewrites, are copied out of it less often.
const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
    PRAGMA foreign_keys = ON; PRAGMA cache_size = -131072; PRAGMA temp_store = MEMORY;
    PRAGMA wal_autocheckpoint = 16384;";

/// The database in one SQLite file.
pub struct Sqlite {
    connection: Connection,
    network: Network,
}

impl Sqlite {
    /// Makes an empty database in a file that holds none. The path `:memory:` keeps it off the disk.
    pub fn create(file: &Path, network: &Network) -> Result<Self, DatabaseError> {
        Self::create_with(file, network, &Notes::new())
    }

    /// The same, with notes that it is never without.
    pub(super) fn create_with(file: &Path, network: &Network, notes: &Notes) -> Result<Self, DatabaseError> {
        let mut connection = Connection::open(file)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.execute_batch(SETTINGS)?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        if transaction.table_exists(None, "network")? {
            return Err(DatabaseError::Exists(file.display().to_string()));
        }
        transaction.execute_batch(include_str!("sqlite.sql"))?;
        transaction.pragma_update(None, "user_version", FORMAT)?;
        let row = params![network.agency().0, network.ledger_for(0).0, encode_handover(network)];
        transaction.execute("INSERT INTO network (agency, ledger, handover) VALUES (?, ?, ?)", row)?;
        write_notes(&transaction, &rewrite(notes))?;
        transaction.commit()?;
        Ok(Self { connection, network: network.clone() })
    }

    /// Opens a database that exists.
    pub fn open(file: &Path) -> Result<Self, DatabaseError> {
        let place = || file.parent().unwrap_or(file).display().to_string();
        if !file.try_exists()? {
            return Err(DatabaseError::Missing(place()));
        }
        let has_log = Path::new(&format!("{}-wal", file.display())).try_exists()?;
        // A read-only connection could not roll back the journal of a killed process. SQLite falls back to one on a protected disk.
        let connection = Connection::open_with_flags(file, OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE)?;
        // A database that is refused keeps its write-ahead log, for the version that wrote it.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, has_log)?;
        if !connection.table_exists(None, "network")? {
            return Err(DatabaseError::Missing(place()));
        }
        let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return Err(DatabaseError::Format(place(), format.max(1)));
        }
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
        connection.execute_batch(SETTINGS)?;
        let network = connection.query_row_and_then("SELECT agency, ledger, handover FROM network", [], |row| {
            decode_network(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?)
        })?;
        // A process that died between its write and its fsync left a commit that can be read but is not durable.
        sync_write_ahead_log(&connection)?;
        Ok(Self { connection, network })
    }

    /// Opens it as this network's, if either its format or its schema is not this release's, but not both.
    pub(super) fn open_if_mislabelled(file: &Path, network: &Network) -> Option<Self> {
        let connection =
            Connection::open_with_flags(file, OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE).ok()?;
        let has_log = Path::new(&format!("{}-wal", file.display())).exists();
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, has_log).ok()?;
        let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0)).unwrap_or(0);
        let has_schema = match schema(&connection) {
            Ok(found) => found == schema(&Self::create(":memory:".as_ref(), network).ok()?.connection).ok()?,
            Err(error) if matches!(error.sqlite_error_code(), None | Some(ErrorCode::Unknown)) => false,
            Err(_) => return None,
        };
        if has_schema == (OLDEST_FORMAT..=FORMAT).contains(&format) {
            return None;
        }
        let handover: Vec<u8> = connection
            .query_row("SELECT handover FROM network", [], |row| row.get(0))
            .unwrap_or(encode_handover(network));
        let network = decode_network(network.agency().0, network.ledger_for(0).0, &handover).ok()?;
        Some(Self { connection, network })
    }

    /// Reads it from now on as a database of this network, whichever agency and first ledger key it names.
    pub(super) fn assume_keys_of(&mut self, network: &Network) {
        self.network = network.with_handover(self.network.handover());
    }

    /// Prepares for many writes, which readers do not hold up.
    pub(super) fn use_write_ahead_log(&self) -> Result<(), DatabaseError> {
        Ok(self.connection.pragma_update(None, "journal_mode", "WAL")?)
    }

    /// Leaves the database in one file, which SQLite can then read from a read-only disk. It stays as it is if
    /// another process has it open.
    pub(super) fn close_as_one_file(self) -> Result<(), DatabaseError> {
        match self.connection.pragma_update(None, "journal_mode", "DELETE") {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => Ok(()),
            changed => Ok(changed?),
        }
    }

    /// Reads every page and every entry.
    pub(super) fn verify(&mut self) -> Result<(), DatabaseError> {
        self.verify_pages()?;
        (1..=self.tip()?.number).try_for_each(|number| self.entry(number).map(drop))
    }

    /// Reads every page, and the notes.
    pub(super) fn verify_pages(&mut self) -> Result<(), DatabaseError> {
        let verdict: String = self.connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        if verdict != "ok" {
            return Err(DatabaseError::Corrupt(verdict));
        }
        self.notes().map(drop)
    }

    /// Checks the postings against the entries, and the balances against the postings. SQLite has no checksums.
    pub(super) fn verify_postings(&mut self) -> Result<(), DatabaseError> {
        let (mut posted, mut totals) = (0, BTreeMap::<Address, (u32, i64)>::new());
        for number in 1..=self.tip()?.number {
            let signed = Vec::from_iter(self.entry(number)?.postings(&self.network));
            if self.postings(posted, signed.len() as u32)? != signed {
                return Err(DatabaseError::Corrupt(format!("the postings of checkpoint {number} are not its own")));
            }
            posted += signed.len() as u64;
            for Posting { id, change, late, .. } in signed {
                let (height, balance) = totals.entry(id.account).or_default();
                (*height, *balance) = (*height + 1, *balance + change);
                if let Some(late) = late {
                    totals.entry(late.payee).or_default().1 += late.cents as i64;
                }
            }
        }
        let mut select =
            self.connection.prepare("SELECT address, height, balance FROM balances JOIN accounts ON id = account")?;
        let rows = select.query_map([], |row| Ok((Address(row.get(0)?), (row.get(1)?, row.get(2)?))))?;
        if rows.collect::<Result<BTreeMap<_, _>, _>>()? != totals {
            return Err(DatabaseError::Corrupt("the balances are not those of the postings".into()));
        }
        Ok(())
    }
}

impl Database for Sqlite {
    fn network(&self) -> &Network {
        &self.network
    }

    fn follow_key(&mut self, network: &Network) -> Result<(), DatabaseError> {
        self.connection.execute("UPDATE network SET handover = ?", [encode_handover(network)])?;
        self.network = network.clone();
        Ok(())
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        tip(&self.connection)
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        let mut select = self.connection.prepare_cached("SELECT entry FROM checkpoints WHERE number = ?")?;
        let bytes: Vec<u8> = select.query_row([number as i64], |row| row.get(0))?;
        Entry::decode(&bytes, number, &self.network)
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        let (checkpoint, hash) = (entry.checkpoint(), entry.tip(&self.network).hash);
        let transaction = begin_write(&mut self.connection)?;
        if tip(&transaction)? != (Tip { number: checkpoint.number - 1, hash: checkpoint.prev }) {
            return Err(DatabaseError::Overtaken);
        }
        let number = checkpoint.number as i64;
        transaction.prepare_cached("INSERT INTO checkpoints VALUES (?, ?, ?, ?)")?.execute(params![
            number,
            checkpoint.prev.0,
            hash.0,
            entry.encode()
        ])?;
        {
            // `OR ROLLBACK` spares SQLite from preparing to undo each statement by itself.
            let mut enrol = transaction.prepare_cached("INSERT OR ROLLBACK INTO accounts (address) VALUES (?)")?;
            let mut post = transaction.prepare_cached(
                "INSERT OR ROLLBACK INTO postings (checkpoint, account, seq, hash, change, late_payee, late, forfeited)
                 VALUES (?, (SELECT id FROM accounts WHERE address = ?), ?, ?, ?,
                         (SELECT id FROM accounts WHERE address = ?), ?, ?)",
            )?;
            for Posting { id, change, late, .. } in entry.postings(&self.network) {
                if id.seq == 0 {
                    enrol.execute([id.account.0])?;
                }
                let forfeited = late.map_or(0, |late| late.forfeited as i64);
                let (payee, late) = (late.map(|late| late.payee.0), late.map_or(0, |late| late.cents as i64));
                post.execute(params![number, id.account.0, id.seq, id.hash.0, change, payee, late, forfeited])?;
            }
        }
        Ok(transaction.commit()?)
    }

    /// Syncs once at the end. A month has millions of entries, and a crash meanwhile only loses the last of them.
    fn append_all(
        &mut self,
        mut entries: &mut dyn Iterator<Item = Result<Entry, DatabaseError>>,
    ) -> Result<(), DatabaseError> {
        self.connection.execute_batch("PRAGMA synchronous = NORMAL")?;
        let appended = (&mut entries).try_for_each(|entry| self.append(&entry?));
        self.connection.execute_batch("PRAGMA synchronous = FULL")?;
        sync_write_ahead_log(&self.connection)?;
        appended
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        let mut select = self.connection.prepare_cached(
            "SELECT checkpoint, owner.address, seq, hash, change, payee.address, late, forfeited FROM postings
             JOIN accounts owner ON owner.id = account LEFT JOIN accounts payee ON payee.id = late_payee
             WHERE position > ? ORDER BY position LIMIT ?",
        )?;
        let rows = select.query_map(params![skip as i64, most], |row| {
            let id = BlockId { account: Address(row.get(1)?), seq: row.get(2)?, hash: Hash(row.get(3)?) };
            let (payee, cents) = (row.get::<_, Option<_>>(5)?.map(Address), row.get::<_, i64>(6)? as u64);
            let forfeited = row.get::<_, i64>(7)? as u64;
            let late = payee.map(|payee| LateCredit { payee, cents, forfeited });
            Ok(Posting { checkpoint: row.get::<_, i64>(0)? as u64, id, change: row.get(4)?, late })
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        read_notes(&self.connection, "SELECT kind, subject, value FROM notes")
    }

    fn operator_notes(&mut self) -> Result<Notes, DatabaseError> {
        read_notes(
            &self.connection,
            "SELECT kind, subject, value FROM notes WHERE kind IN ('gateway', 'notaries', 'forced')",
        )
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        let transaction = begin_write(&mut self.connection)?;
        write_notes(&transaction, changes)?;
        Ok(transaction.commit()?)
    }
}

/// Makes every commit durable. SQLite's own checkpoint would too, but it gives up while another connection is busy.
pub(crate) fn sync_write_ahead_log(connection: &Connection) -> std::io::Result<()> {
    let Some(file) = connection.path().filter(|path| !path.is_empty()) else { return Ok(()) };
    match File::open(format!("{file}-wal")) {
        Ok(log) => log.sync_all().and_then(|()| File::open(Path::new(file).with_file_name(""))?.sync_all()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

fn schema(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut select = connection.prepare("SELECT sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY name")?;
    select.query_map([], |row| row.get(0))?.collect()
}

/// Starts a transaction, in which a database of an earlier format is relabelled.
fn begin_write(connection: &mut Connection) -> Result<Transaction<'_>, DatabaseError> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if transaction.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? < FORMAT {
        transaction.pragma_update(None, "user_version", FORMAT)?;
    }
    Ok(transaction)
}

fn read_notes(connection: &Connection, select: &str) -> Result<Notes, DatabaseError> {
    let mut select = connection.prepare_cached(select)?;
    let rows = select.query_and_then([], |row| {
        Ok((Note::decode(&row.get::<_, String>(0)?, &row.get::<_, String>(1)?)?, row.get::<_, i64>(2)? as u64))
    })?;
    rows.collect()
}

fn write_notes(transaction: &Connection, changes: &NoteChanges) -> Result<(), DatabaseError> {
    let mut write = transaction.prepare_cached("REPLACE INTO notes VALUES (?, ?, ?)")?;
    let mut delete = transaction.prepare_cached("DELETE FROM notes WHERE kind = ? AND subject = ?")?;
    for (note, value) in changes {
        let (kind, subject) = note.encode();
        match value {
            Some(value) => write.execute(params![kind, subject, *value as i64])?,
            None => delete.execute([kind, &subject])?,
        };
    }
    Ok(())
}

fn tip(connection: &Connection) -> Result<Tip, DatabaseError> {
    let mut select = connection.prepare_cached("SELECT number, hash FROM checkpoints ORDER BY number DESC LIMIT 1")?;
    let tip = select.query_row([], |row| Ok(Tip { number: row.get::<_, i64>(0)? as u64, hash: Hash(row.get(1)?) }));
    Ok(tip.optional()?.unwrap_or_default())
}

impl From<rusqlite::Error> for DatabaseError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{
            FromSqlConversionFailure, IntegralValueOutOfRange, InvalidColumnType, QueryReturnedNoRows,
        };
        let is_corrupt =
            matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
                || matches!(
                    error,
                    FromSqlConversionFailure(..)
                        | InvalidColumnType(..)
                        | IntegralValueOutOfRange(..)
                        | QueryReturnedNoRows
                );
        if is_corrupt { Self::Corrupt(error.to_string()) } else { Self::Failed(error.to_string()) }
    }
}

impl From<std::io::Error> for DatabaseError {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

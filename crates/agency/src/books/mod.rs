//! The office's books, in SQLite: what the agency and its kiosks know that is in no block.
//!
//! The chain alone says what has been paid. So books that are lost or old cost names and details, and never a second payment.
//!
//! | Module | Holds |
//! |---|---|
//! | `details` | what a kiosk asks of a household |
//! | `spelling`, `likeness`, `candidates` | how two answers are compared |
//! | `desk` | a kiosk's record of whom it has enrolled, and the list that it sends to the agency |
//! | `records` | what goes into the agency's register: records, corrections, decisions and closings |
//! | `index`, `statuses`, `status_cache`, `touched` | what is derived from those: each account's details, and whether it is paid |
//! | `heirs`, `earlier_merges` | whether a closed account and its heir are one household |
//! | `second_households` | further households that have shown one key |
//! | `households`, `grants_file` | reading and searching the register, and the file of grants that is made from it |
//! | `lost_phones` | the phones that are reported lost, and not yet ordered closed |
//! | `exclusion_steps` | how the agency's chain and the books tell each other of exclusions and erasures |
//! | `kiosks`, `account_names` | the kiosks' names, and whose any account is |
//! | `uplink` | a kiosk's health and its list, as the agency fetches them |
//! | `erasure`, `erased_references`, `tombstones` | removing a household's details, here and at its kiosks |
//! | `returned_keys` | erased households that enrol the same phone again |
//! | `rounds` | the names of programmes and mints, and each file that has been paid |
//! | `bank` | the files for the bank, and which it has paid |
//! | `staff`, `proposals` | who may do what, what waits for a second person, and who did what |
//! | `jobs` | what has been approved, until the node has carried it out |
//! | `files` | putting new books in the place of others, safely |
//! | `backup`, `sealing` | copies and lists that only the agency's key opens |

mod account_names;
mod backup;
mod bank;
mod candidates;
mod desk;
mod details;
mod earlier_merges;
mod erased_references;
mod erasure;
mod exclusion_steps;
mod files;
mod grants_file;
mod heirs;
mod households;
mod index;
mod jobs;
mod kiosks;
mod likeness;
mod lost_phones;
mod overpayments;
mod proposals;
mod records;
mod returned_keys;
mod rounds;
mod sealing;
mod second_households;
mod spelling;
mod staff;
mod status_cache;
mod statuses;
mod tombstones;
mod touched;
mod uplink;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io};

use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::types::Value;
use rusqlite::{Batch, Connection, ErrorCode, OptionalExtension, Row, TransactionBehavior};

pub use self::account_names::AccountName;
pub use self::desk::{Desk, Enrolled, KioskList, Registration};
pub use self::details::{Correction, Details};
pub use self::erasure::Erasure;
pub use self::files::remove_drafts;
pub use self::grants_file::{GrantScale, Place};
pub use self::households::{Doubtful, Household, Replacement, Status, Tally};
pub use self::jobs::{JobOrder, JobReport, JobState};
pub use self::kiosks::Kiosk;
pub use self::overpayments::EarlierGrant;
pub use self::proposals::{Call, LogLine, Proposal};
pub use self::records::Imported;
pub use self::rounds::{LeftOut, RoundRow, RoundSummary};
pub use self::sealing::seal;
pub use self::staff::{Member, Role, StaffChange, hash_password};
pub use self::status_cache::StatusCache;
pub use self::tombstones::{ErasureProgress, UnerasedAtKiosk};
pub use self::uplink::{Cursor, KioskAnswer, KioskHealth, KioskQuery, Page};

/// The books' file in a data folder.
pub const FILE: &str = "office.sqlite";

/// Each brings the books to the next version. Never edit one that has been released: add another.
const MIGRATIONS: &[&str] = &[
    include_str!("schema/1-books.sql"),
    include_str!("schema/2-cash-out.sql"),
    include_str!("schema/3-staff.sql"),
    include_str!("schema/4-bank-accounts.sql"),
    include_str!("schema/5-records.sql"),
    include_str!("schema/6-transfers.sql"),
    include_str!("schema/7-checks.sql"),
    include_str!("schema/8-approvals.sql"),
    include_str!("schema/9-held-sums.sql"),
    include_str!("schema/10-heirs.sql"),
    include_str!("schema/11-jobs.sql"),
    include_str!("schema/12-kiosk-payments.sql"),
    include_str!("schema/13-ended-reports.sql"),
    include_str!("schema/14-list-cursors.sql"),
    include_str!("schema/15-erasures.sql"),
    include_str!("schema/16-register-version.sql"),
    include_str!("schema/17-seen-reasons.sql"),
    include_str!("schema/18-exclusion-steps.sql"),
    include_str!("schema/19-returned-keys.sql"),
];
/// Books of an earlier version have their `index` rebuilt. Raise it, with a migration, whenever that, `spelling` or `likeness` changes.
const INDEXED_SINCE: usize = 17;
/// In bytes.
const SMALLEST_PAGE: u64 = 512;
/// A write waits this long for another to end. Reads never wait.
const WAIT_FOR_WRITER: Duration = Duration::from_secs(120);

/// One connection to the books. It is cheap to open, so each job has its own.
pub struct Books {
    db: Connection,
    /// A long reading sees an earlier moment than other connections do, so it keeps its own.
    own_statuses: StatusCache,
    shared_statuses: StatusCache,
    erasure_key: Option<erasure::ErasureKey>,
}

/// Why the books did not do something. Nothing has changed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// SQLite cannot read the file.
    #[error("{FILE} is damaged: restore a backup of the books")]
    Damaged,
    /// A later version has migrated it.
    #[error("a newer version of Kestrel has written these books: update this one")]
    Newer,
    /// SQLite failed in another way, as on a full disk.
    #[error("the books cannot be used: {0}")]
    Database(rusqlite::Error),
    /// So did a file.
    #[error("the books cannot be used: {0}")]
    Io(#[from] io::Error),
    /// The register cannot say where to pay this stall.
    #[error("{0} is in that batch, and has no bank account in the register or is not in order: mend that first")]
    NoBank(kestrel_lattice::Address),
    /// The request cannot be met. It has a code for programs, and words for a person.
    #[error("{1}")]
    Refused(&'static str, &'static str),
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{FromSqlConversionFailure, InvalidColumnType, Utf8Error};
        if matches!(error, FromSqlConversionFailure(..) | InvalidColumnType(..) | Utf8Error(..)) {
            return Self::Damaged;
        }
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Self::Damaged,
            _ => Self::Database(error),
        }
    }
}

type Result<T> = std::result::Result<T, Error>;

/// A currency's code as it is stored.
pub fn currency_code(code: &str) -> Result<String> {
    let code = code.trim().to_ascii_uppercase();
    if code.len() != 3 || !code.bytes().all(|letter| letter.is_ascii_uppercase()) {
        return Err(Error::Refused("bad-currency", "a currency's code has three letters, such as KES"));
    }
    Ok(code)
}

impl Books {
    /// Opens the books in this file, which it creates or migrates if need be.
    pub fn open(path: &Path) -> Result<Self> {
        if !path.try_exists()? {
            Self::create(path)?;
        }
        // SQLite would take a file that has lost all its pages for new books, which have no staff.
        if fs::metadata(path)?.len() < SMALLEST_PAGE {
            return Err(Error::Damaged);
        }
        Self::connect(path)
    }

    /// New books get their name only once they are whole.
    fn create(path: &Path) -> Result<()> {
        static CREATING: Mutex<()> = Mutex::new(());
        let _creating = CREATING.lock().unwrap_or_else(PoisonError::into_inner);
        if path.try_exists()? {
            return Ok(());
        }
        let draft = files::draft(files::folder_of(path))?;
        drop(Self::connect(draft.path())?);
        files::install(draft, path, 0)
    }

    fn connect(path: &Path) -> Result<Self> {
        let mut db = Connection::open(path)?;
        db.busy_timeout(WAIT_FOR_WRITER)?;
        db.execute_batch("PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA cache_size = -65536")?;
        // Stale copies in the free space of pages would go into backups, where no check reads them.
        db.execute_batch("PRAGMA secure_delete = FAST")?;
        db.set_prepared_statement_cache_capacity(32);
        db.set_transaction_behavior(TransactionBehavior::Immediate);
        migrate(&mut db, MIGRATIONS)?;
        Ok(Self {
            db,
            own_statuses: StatusCache::default(),
            shared_statuses: StatusCache::default(),
            erasure_key: None,
        })
    }

    /// Reads every page, and fails with [`Error::Damaged`] if one is.
    pub fn check(&self) -> Result<()> {
        let _reading = self.one_moment()?;
        self.forget_statuses();
        self.check_integrity("1")?;
        let mut new = Connection::open_in_memory()?;
        migrate(&mut new, MIGRATIONS)?;
        if schema(&self.db)? != schema(&new)? {
            return Err(Error::Damaged);
        }
        // SQLite does not notice a text that is no longer UTF-8.
        let tables = "SELECT name FROM pragma_table_list WHERE schema = 'main' AND strict";
        for table in self.list(tables, [], |row| row.get::<_, String>(0))? {
            let mut query = self.db.prepare(&format!("SELECT * FROM \"{table}\""))?;
            let columns = query.column_count();
            let read = |row: &Row| (0..columns).try_for_each(|at| row.get::<_, Value>(at).map(drop));
            query.query_map([], read)?.collect::<rusqlite::Result<()>>()?;
        }
        index::check(&self.db)?;
        self.held_back().map(drop)
    }

    /// The same for the part that decides whom a round pays.
    pub fn check_register(&self) -> Result<()> {
        let _reading = self.one_moment()?;
        self.forget_statuses();
        let said = ["records", "corrections", "decisions", "heirs", "ended_reports", "erased_hashes", "erased_twins"];
        for table in
            said.into_iter().chain(["second_households", "exclusion_steps", "registrars", "households", "names"])
        {
            self.check_integrity(table)?;
        }
        index::check(&self.db)
    }

    /// Of the table with this name, or with a number, of all.
    fn check_integrity(&self, table: &str) -> Result<()> {
        let verdict: String = self.db.query_row(&format!("PRAGMA integrity_check({table})"), [], |row| row.get(0))?;
        if verdict == "ok" { Ok(()) } else { Err(Error::Damaged) }
    }

    /// The code of the currency that reports name, such as `KES`. It is empty until it is set.
    pub fn currency(&self) -> Result<String> {
        Ok(self.setting("currency")?.unwrap_or_default())
    }

    /// Sets it. Nothing is converted.
    pub fn set_currency(&self, code: &str) -> Result<()> {
        self.set("currency", &currency_code(code)?)
    }

    /// Until the result is dropped, all reads see the books as of one moment, and are faster.
    pub(crate) fn one_moment(&self) -> Result<rusqlite::Transaction<'_>> {
        Ok(rusqlite::Transaction::new_unchecked(&self.db, TransactionBehavior::Deferred)?)
    }

    fn setting(&self, name: &str) -> Result<Option<String>> {
        Ok(self.db.query_row("SELECT value FROM settings WHERE name = ?", [name], |row| row.get(0)).optional()?)
    }

    fn set(&self, name: &str, value: &str) -> Result<()> {
        self.db.execute("INSERT OR REPLACE INTO settings VALUES (?, ?)", [name, value])?;
        Ok(())
    }

    fn list<T>(
        &self,
        query: &str,
        values: impl rusqlite::Params,
        read: impl FnMut(&rusqlite::Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        Ok(self.db.prepare_cached(query)?.query_map(values, read)?.collect::<rusqlite::Result<_>>()?)
    }
}

/// The definitions that the migrations have made. SQLite words those of the search index itself.
fn schema(db: &Connection) -> Result<Vec<String>> {
    let query = "SELECT sql FROM sqlite_schema WHERE sql NOT NULL AND name NOT GLOB 'household_words_*' ORDER BY name";
    Ok(db.prepare(query)?.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?)
}

fn version(db: &Connection) -> Result<usize> {
    Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// Applies the migrations that the file lacks, all or none.
///
/// An index of a damaged table is left out, so that the sound tables stay in use. [`Books::check`] still reports the damage.
fn migrate(db: &mut Connection, migrations: &[&str]) -> Result<()> {
    if version(db)? == migrations.len() {
        return Ok(());
    }
    db.pragma_update(None, "journal_mode", "WAL")?;
    let mut left_out = BTreeSet::new();
    // SQLite refuses further writes in a transaction that has met damage, so each such index takes a new one.
    loop {
        let known = left_out.len();
        match try_to_migrate(db, migrations, &mut left_out) {
            Err(Error::Damaged) if left_out.len() > known => {}
            outcome => return outcome,
        }
    }
}

/// Skips the statements in `left_out`. If an index cannot be built, it adds that one, and fails.
fn try_to_migrate(db: &mut Connection, migrations: &[&str], left_out: &mut BTreeSet<String>) -> Result<()> {
    let transaction = db.transaction()?;
    let before = version(&transaction)?;
    for migration in migrations.get(before..).ok_or(Error::Newer)? {
        let mut statements = Batch::new(&transaction, migration);
        while let Some(mut statement) = statements.next()? {
            let text = statement.expanded_sql().unwrap_or_default();
            if left_out.contains(&text) {
                continue;
            }
            if let Err(error) = statement.raw_query().next() {
                if text.contains("CREATE INDEX") {
                    left_out.insert(text);
                }
                return Err(error.into());
            }
        }
    }
    earlier_merges::note_migration(&transaction, before, migrations.len())?;
    if (before + 1..=migrations.len()).contains(&INDEXED_SINCE) {
        index::rebuild(&transaction)?;
    }
    transaction.pragma_update(None, "user_version", migrations.len())?;
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::{Address, BlockId, Hash};

    use super::*;

    #[test]
    fn books_of_every_earlier_version_are_migrated_whole_or_not_at_all() {
        for version in 1..=MIGRATIONS.len() {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join(FILE);
            let mut db = Connection::open(&path).unwrap();
            migrate(&mut db, &MIGRATIONS[..version]).unwrap();
            db.execute("INSERT INTO settings VALUES ('currency', 'KES')", []).unwrap();
            assert!(migrate(&mut db, &[MIGRATIONS, &["DELETE FROM settings; nonsense"]].concat()).is_err());
            assert_eq!(Books::open(&path).unwrap().currency().unwrap(), "KES");

            migrate(&mut db, &[MIGRATIONS, &["CREATE TABLE later (x)"]].concat()).unwrap();
            assert!(matches!(Books::open(&path), Err(Error::Newer)));
        }
    }

    /// Books as an earlier version has left them.
    fn earlier_books(folder: &Path, version: usize, rows: &str) -> Connection {
        let mut db = Connection::open(folder.join(FILE)).unwrap();
        migrate(&mut db, &MIGRATIONS[..version]).unwrap();
        db.execute_batch(rows).unwrap();
        db
    }

    #[test]
    fn the_upgrade_takes_no_copy_for_a_first_file() {
        let folder = tempfile::tempdir().unwrap();
        drop(earlier_books(folder.path(), 8, "INSERT INTO transfers VALUES (7, 'stall', 'Stall', '111', 'KES')"));
        assert_eq!(Books::open(&folder.path().join(FILE)).unwrap().originals().unwrap(), BTreeSet::new());
    }

    #[test]
    fn books_with_a_damaged_page_in_an_old_round_open_after_the_upgrade() {
        let send = BlockId { account: Address([1; 32]), seq: 1, hash: Hash([2; 32]) };
        let rows = format!(
            "INSERT INTO settings VALUES ('currency', 'KES');
             INSERT INTO rounds (id, series, programme, file_hash, time, confirmed, row_count, cents)
             VALUES (1, zeroblob(24), 'May', x'01', 0, '', 900, 900), (2, zeroblob(24), 'May', x'02', 0, '', 1, 5);
             WITH RECURSIVE lines (line) AS (SELECT 1 UNION SELECT line + 1 FROM lines WHERE line < 900)
             INSERT INTO round_rows SELECT 1, line, zeroblob(32), 1, 'row ' || line, NULL FROM lines;
             INSERT INTO round_rows VALUES (2, 1, zeroblob(32), 5, '{send}', NULL)"
        );
        for (version, is_damaged) in [(4, false), (4, true), (8, true)] {
            let folder = tempfile::tempdir().unwrap();
            let (db, path) = (earlier_books(folder.path(), version, &rows), folder.path().join(FILE));
            let first_leaf =
                "SELECT pgoffset FROM dbstat WHERE name = 'round_rows' AND pagetype = 'leaf' ORDER BY path";
            let offset: usize = db.query_row(first_leaf, [], |row| row.get(0)).unwrap();
            drop(db);
            if is_damaged {
                let mut file = fs::read(&path).unwrap();
                file[offset] ^= 0x40;
                fs::write(&path, file).unwrap();
            }

            let books = Books::open(&path).unwrap();
            assert_eq!(books.currency().unwrap(), "KES");
            books.check_register().unwrap();
            assert_eq!(Vec::from_iter(books.grants_for_sends().unwrap().iter().map(|grant| grant.send)), [send]);
            assert_eq!(matches!(books.check(), Err(Error::Damaged)), is_damaged);
            assert_eq!(matches!(books.round(1), Err(Error::Damaged)), is_damaged);
        }
    }

    #[test]
    fn a_damaged_list_of_rounds_does_not_stop_the_search_for_overpayments() {
        let rows = "INSERT INTO rounds (id, series, programme, file_hash, time, confirmed, row_count, cents)
                    VALUES (1, zeroblob(24), 'May', x'01', 0, '', 1, 5);
                    INSERT INTO round_rows VALUES (1, 1, zeroblob(32), 5, hex(zeroblob(60)), NULL)";
        let folder = tempfile::tempdir().unwrap();
        let (db, path) = (earlier_books(folder.path(), 4, rows), folder.path().join(FILE));
        let page = "SELECT pgoffset FROM dbstat WHERE name = 'rounds'";
        let offset: usize = db.query_row(page, [], |row| row.get(0)).unwrap();
        drop(db);
        let mut file = fs::read(&path).unwrap();
        file[offset] ^= 0x40;
        fs::write(&path, file).unwrap();

        let books = Books::open(&path).unwrap();
        assert!(books.grants_for_sends().unwrap().is_empty());
        assert!(matches!(books.check(), Err(Error::Damaged)));
    }
}

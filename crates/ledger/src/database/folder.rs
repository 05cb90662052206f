//! Finding the database in a ledger's folder and its mirror, and deciding when a copy may be made anew.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use kestrel_lattice::Network;

use super::notes::rewrite;
use super::spare_mirror::{SpareMirror, report_failure};
use super::{BEGAN_EMPTY, Database, DatabaseError, Note, Notes, Sqlite};

const FILE: &str = "ledger.sqlite";
const FIRST_FORMAT_FILE: &str = "books.sqlite";

/// Makes a new, empty ledger in a folder. Do this once in a network's life: a second ledger would sign every number
/// again.
pub fn create(dir: &Path, network: &Network) -> Result<(), DatabaseError> {
    create_copy(dir, network, &Notes::new()).map(drop)
}

/// Makes an empty ledger in a folder, for a network that may have had one.
pub fn create_replacement(dir: &Path, network: &Network) -> Result<(), DatabaseError> {
    create_copy(dir, network, &[(Note::Restored, BEGAN_EMPTY)].into()).map(drop)
}

/// Opens the ledger in a folder in order to run it.
///
/// With a mirror, one copy that is missing, unreadable or old is rebuilt from the other. If the mirror's disk has failed, it
/// runs without.
pub fn open(dir: &Path, mirror: Option<&Path>, network: &Network) -> Result<Box<dyn Database + Send>, DatabaseError> {
    let Some(mirror_dir) = mirror else {
        let database = open_copy(dir, network)?;
        tracing::warn!("the database has no mirror (--mirror DIR): if this disk is lost, the notaries must refill it");
        return Ok(Box::new(database));
    };
    if dir.canonicalize().is_ok_and(|dir| mirror_dir.canonicalize().is_ok_and(|mirror| mirror == dir)) {
        return Err(DatabaseError::Failed("the mirror must be another folder, on another disk".into()));
    }
    let (mut main, mirror) = match (open_copy(dir, network), open_copy(mirror_dir, network)) {
        (Ok(main), Ok(mirror)) => (main, mirror),
        (Ok(mut main), Err(error)) => {
            let notes = main.notes()?;
            match replace_copy(mirror_dir, error, main.network(), &notes) {
                // The notaries have every entry too, and know if this copy is old.
                Err(DatabaseError::Failed(why)) => {
                    report_failure(mirror_dir, &why);
                    return Ok(Box::new(main));
                }
                mirror => (main, mirror?),
            }
        }
        (Err(error), Ok(mut mirror)) => {
            let notes = mirror.notes()?;
            (replace_copy(dir, error, mirror.network(), &notes)?, mirror)
        }
        (Err(error), Err(_)) => return Err(error),
    };
    // `kestrel create-ledger` knows only the network's first key.
    if main.network().handover().is_none() && mirror.network().handover().is_some() && main.tip()?.number == 0 {
        main.follow_key(mirror.network())?;
    }
    require_key(&mirror, main.network(), mirror_dir)?;
    let mut database = SpareMirror::new(main, mirror, mirror_dir);
    database.tip()?;
    let notes = database.notes()?;
    database.write_notes(&rewrite(&notes))?;
    Ok(Box::new(database))
}

pub(super) fn require_key(database: &Sqlite, network: &Network, dir: &Path) -> Result<(), DatabaseError> {
    let is_same = database.network().ledger() == network.ledger();
    if is_same { Ok(()) } else { Err(DatabaseError::OtherKey(dir.display().to_string())) }
}

/// A backup whose format number or schema has rotted, which makes it look like another release's. Those differ in both, or else
/// only in the number, and then have entries that the caller must compare with its own.
pub(super) fn open_if_mislabelled(dir: &Path, network: &Network) -> Option<Sqlite> {
    Sqlite::open_if_mislabelled(&dir.join(FILE), network)
}

impl Sqlite {
    /// Opens the copy of the database in a ledger's folder, or in its mirror.
    pub fn in_folder(dir: &Path) -> Result<Self, DatabaseError> {
        refuse_first_format(dir)?;
        Self::open(&dir.join(FILE))
    }
}

fn refuse_first_format(dir: &Path) -> Result<(), DatabaseError> {
    let is_first = dir.join(FIRST_FORMAT_FILE).try_exists()?;
    if is_first { Err(DatabaseError::Format(dir.display().to_string(), 1)) } else { Ok(()) }
}

pub(super) fn open_copy(dir: &Path, network: &Network) -> Result<Sqlite, DatabaseError> {
    let mut database = Sqlite::in_folder(dir)?;
    if database.network() != network {
        // Those keys have no checksum, but an entry's signature shows whose it is.
        database.assume_keys_of(network);
        if database.entry(1).is_ok() {
            return Err(DatabaseError::Corrupt("the network's keys are damaged".into()));
        }
        return Err(DatabaseError::Foreign(dir.display().to_string()));
    }
    let tip = database.tip()?;
    if tip.number > 0 && database.entry(tip.number)?.tip(network) != tip {
        return Err(DatabaseError::Corrupt(format!("checkpoint {} is filed under the wrong hash", tip.number)));
    }
    database.notes()?;
    database.use_write_ahead_log()?;
    Ok(database)
}

fn create_copy(dir: &Path, network: &Network, notes: &Notes) -> Result<Sqlite, DatabaseError> {
    refuse_first_format(dir)?;
    fs::create_dir_all(dir)?;
    let database = Sqlite::create_with(&dir.join(FILE), network, notes)?;
    for folder in dir.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    Ok(database)
}

/// Makes an empty database with these notes, if `error` says that the one in the folder is missing or corrupt.
pub(super) fn replace_copy(
    dir: &Path,
    error: DatabaseError,
    network: &Network,
    notes: &Notes,
) -> Result<Sqlite, DatabaseError> {
    match error {
        DatabaseError::Missing(_) => {
            tracing::info!("{} holds no database: making one to copy into", dir.display())
        }
        DatabaseError::Corrupt(why) => {
            tracing::error!("the database in {} is corrupt ({why}): setting it aside for a new copy", dir.display());
            set_aside(dir)?;
        }
        other => return Err(other),
    }
    create_copy(dir, network, notes)
}

fn set_aside(dir: &Path) -> std::io::Result<()> {
    let time = kestrel_node::api::since_1970().as_secs();
    // The database goes first: without its log it would pass for an old copy.
    for suffix in ["", "-wal", "-shm"] {
        match fs::rename(dir.join(format!("{FILE}{suffix}")), dir.join(format!("corrupt-{time}.sqlite{suffix}"))) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

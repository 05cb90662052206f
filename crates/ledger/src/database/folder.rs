//! Finding the database in a ledger's folder and its mirror, and deciding when a copy may be made anew.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use kestrel_lattice::Network;

use super::backup::note_copy;
use super::notes::rewrite;
use super::{Database, DatabaseError, Mirrored, Sqlite};
use crate::Settings;

const FILE: &str = "ledger.sqlite";
const FIRST_FORMAT_FILE: &str = "books.sqlite";
const MARKER: &str = "ledger.marker";

/// Makes a new, empty ledger in a folder. Do this once in a network's life: a second ledger would sign every number
/// again.
pub fn create(dir: &Path, network: &Network) -> Result<(), DatabaseError> {
    create_copy(dir, network).map(drop)
}

/// Opens the ledger in a folder in order to run it, and tells how careful its start must be.
///
/// With a mirror, one copy that is missing, unreadable or old is rebuilt from the other.
pub fn open(
    dir: &Path,
    mirror: Option<&Path>,
    network: &Network,
) -> Result<(Box<dyn Database + Send>, Settings), DatabaseError> {
    let Some(mirror_dir) = mirror else {
        let mut database = open_copy(dir, network)?;
        tracing::warn!(
            "the database has no mirror (--mirror DIR): if this disk goes back in time, only a gateway can tell"
        );
        let identity = identity(dir)?;
        if database.written_in()? != identity {
            note_copy(&mut database)?;
            database.set_written_in(&identity)?;
        }
        return Ok((Box::new(database), Settings::ALONE));
    };
    if dir.canonicalize().is_ok_and(|dir| mirror_dir.canonicalize().is_ok_and(|mirror| mirror == dir)) {
        return Err(DatabaseError::Failed("the mirror must be another folder, on another disk".into()));
    }
    // A copy that is made now vouches for nothing: the other may be old, and may have had no mirror until today.
    let (main, mirror, settings) = match (open_copy(dir, network), open_copy(mirror_dir, network)) {
        (Ok(main), Ok(mirror)) => (main, mirror, Settings::REDUNDANT),
        (Ok(main), Err(error)) => {
            let mirror = replace_copy(mirror_dir, error, main.network())?;
            (main, mirror, Settings::ALONE)
        }
        (Err(error), Ok(mirror)) => (replace_copy(dir, error, mirror.network())?, mirror, Settings::ALONE),
        (Err(error), Err(_)) => return Err(error),
    };
    require_key(&mirror, main.network(), mirror_dir)?;
    let mut database = Mirrored { main, mirror };
    database.tip()?;
    let notes = database.notes()?;
    database.write_notes(&rewrite(&notes))?;
    let identities = [identity(dir)?, identity(mirror_dir)?];
    if database.main.written_in()? != identities[0] && database.mirror.written_in()? != identities[1] {
        note_copy(&mut database)?;
    }
    database.main.set_written_in(&identities[0])?;
    database.mirror.set_written_in(&identities[1])?;
    Ok((Box::new(database), settings))
}

/// Opens the database in a folder in order to copy into it, after making an empty one if it is missing or corrupt.
pub fn open_or_replace(dir: &Path, network: &Network) -> Result<Sqlite, DatabaseError> {
    let database = open_copy(dir, network).or_else(|error| replace_copy(dir, error, network))?;
    require_key(&database, network, dir).map(|()| database)
}

fn require_key(database: &Sqlite, network: &Network, dir: &Path) -> Result<(), DatabaseError> {
    let is_same = database.network().ledger() == network.ledger();
    if is_same { Ok(()) } else { Err(DatabaseError::OtherKey(dir.display().to_string())) }
}

impl Sqlite {
    /// Opens the copy of the database in a ledger's folder, or in its mirror.
    pub fn in_folder(dir: &Path) -> Result<Self, DatabaseError> {
        refuse_first_format(dir)?;
        Self::open(&dir.join(FILE))
    }
}

/// Tells this folder from any copy of it, by two times that the kernel sets and no copying program can.
///
/// A tool that replaces files changes the database's time of birth. One that writes over them changes the status time
/// of the marker, which the ledger never touches. A crash or a reboot changes neither, and nor does a disk snapshot.
fn identity(dir: &Path) -> std::io::Result<String> {
    if !dir.join(MARKER).try_exists()? {
        kestrel_node::files::replace(
            &dir.join(MARKER),
            0o644,
            b"By this file the ledger notices a restored folder.\n",
        )?;
    }
    let (marker, born) = (fs::metadata(dir.join(MARKER))?, fs::metadata(dir.join(FILE))?.created().ok());
    let born = born.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("{} {}.{:09}", born.as_nanos(), marker.ctime(), marker.ctime_nsec()))
}

fn refuse_first_format(dir: &Path) -> Result<(), DatabaseError> {
    let is_first = dir.join(FIRST_FORMAT_FILE).try_exists()?;
    if is_first { Err(DatabaseError::Format(dir.display().to_string(), 1)) } else { Ok(()) }
}

fn open_copy(dir: &Path, network: &Network) -> Result<Sqlite, DatabaseError> {
    let mut database = Sqlite::in_folder(dir)?;
    if database.network() != network {
        return Err(DatabaseError::Foreign(dir.display().to_string()));
    }
    let tip = database.tip()?;
    if tip.number > 0 && database.entry(tip.number)?.tip(network) != tip {
        return Err(DatabaseError::Corrupt(format!("checkpoint {} is filed under the wrong hash", tip.number)));
    }
    Ok(database)
}

fn create_copy(dir: &Path, network: &Network) -> Result<Sqlite, DatabaseError> {
    refuse_first_format(dir)?;
    fs::create_dir_all(dir)?;
    let database = Sqlite::create(&dir.join(FILE), network)?;
    for folder in dir.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    Ok(database)
}

fn replace_copy(dir: &Path, error: DatabaseError, network: &Network) -> Result<Sqlite, DatabaseError> {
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
    create_copy(dir, network)
}

fn set_aside(dir: &Path) -> std::io::Result<()> {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    // The database goes first: without its log it would pass for an old copy.
    for suffix in ["", "-wal", "-shm"] {
        match fs::rename(dir.join(format!("{FILE}{suffix}")), dir.join(format!("corrupt-{time}.sqlite{suffix}"))) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

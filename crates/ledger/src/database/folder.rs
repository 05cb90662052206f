//! Finding the database in a ledger's folder and its mirror, and deciding when a copy may be made anew.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::time::SystemTime;

use kestrel_lattice::Network;

use super::{Database, DatabaseError, Mirrored, Sqlite};
use crate::Settings;

const FILE: &str = "ledger.sqlite";

/// Makes a new, empty ledger in a folder. Do this once in a network's life: a second ledger would sign every number
/// again.
pub fn create(dir: &Path, network: &Network) -> Result<(), DatabaseError> {
    create_copy(dir, network).map(drop)
}

/// Opens the ledger in a folder, and tells how careful its start must be.
///
/// With a mirror, one copy that is missing, unreadable or old is rebuilt from the other.
pub fn open(
    dir: &Path,
    mirror: Option<&Path>,
    network: &Network,
) -> Result<(Box<dyn Database + Send>, Settings), DatabaseError> {
    let Some(mirror_dir) = mirror else {
        let database = open_copy(dir, network)?;
        tracing::warn!(
            "the database has no mirror (--mirror DIR): if this disk goes back in time, only a gateway can tell"
        );
        return Ok((Box::new(database), Settings::ALONE));
    };
    if dir.canonicalize().is_ok_and(|dir| mirror_dir.canonicalize().is_ok_and(|mirror| mirror == dir)) {
        return Err(DatabaseError::Failed("the mirror must be another folder, on another disk".into()));
    }
    // A copy that is made now vouches for nothing: the other may be old, and may have had no mirror until today.
    let (main, mirror, settings) = match (open_copy(dir, network), open_copy(mirror_dir, network)) {
        (Ok(main), Ok(mirror)) => (main, mirror, Settings::REDUNDANT),
        (Ok(main), Err(error)) => (main, replace_copy(mirror_dir, error, network)?, Settings::ALONE),
        (Err(error), Ok(mirror)) => (replace_copy(dir, error, network)?, mirror, Settings::ALONE),
        (Err(error), Err(_)) => return Err(error),
    };
    let mut database = Mirrored { main, mirror };
    database.tip()?;
    Ok((Box::new(database), settings))
}

impl Sqlite {
    /// Opens the copy of the database in a ledger's folder, or in its mirror.
    pub fn in_folder(dir: &Path) -> Result<Self, DatabaseError> {
        Self::open(&dir.join(FILE))
    }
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
            tracing::warn!("{} holds no database: copying it from the other folder", dir.display())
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

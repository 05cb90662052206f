//! Finding the books in a ledger's folder and its mirror, and deciding when a copy may be made anew.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::time::SystemTime;

use kestrel_lattice::Network;

use super::{Books, BooksError, Mirrored, Sqlite};
use crate::Pace;

const FILE: &str = "books.sqlite";

/// Makes a new, empty ledger in a folder. Do this once in a network's life: a second ledger would sign every number
/// again.
pub fn create(dir: &Path, network: &Network) -> Result<(), BooksError> {
    create_copy(dir, network).map(drop)
}

/// Opens the ledger in a folder, and tells how careful its start must be.
///
/// With a mirror, one copy that is missing, unreadable or old is rebuilt from the other.
pub fn open(dir: &Path, mirror: Option<&Path>, network: &Network) -> Result<(Box<dyn Books + Send>, Pace), BooksError> {
    let Some(mirror_dir) = mirror else {
        let books = open_copy(dir, network)?;
        tracing::warn!(
            "the books have no mirror (--mirror DIR): if this disk goes back in time, only a gateway can tell"
        );
        return Ok((Box::new(books), Pace::ALONE));
    };
    if dir.canonicalize().is_ok_and(|dir| mirror_dir.canonicalize().is_ok_and(|mirror| mirror == dir)) {
        return Err(BooksError::Failed("the mirror must be another folder, on another disk".into()));
    }
    // A copy that is made now vouches for nothing: the other may be old, and may have had no mirror until today.
    let (main, mirror, pace) = match (open_copy(dir, network), open_copy(mirror_dir, network)) {
        (Ok(main), Ok(mirror)) => (main, mirror, Pace::REDUNDANT),
        (Ok(main), Err(error)) => (main, replace_copy(mirror_dir, error, network)?, Pace::ALONE),
        (Err(error), Ok(mirror)) => (replace_copy(dir, error, network)?, mirror, Pace::ALONE),
        (Err(error), Err(_)) => return Err(error),
    };
    let mut books = Mirrored { main, mirror };
    books.tip()?;
    Ok((Box::new(books), pace))
}

impl Sqlite {
    /// Opens the copy of the books in a ledger's folder, or in its mirror.
    pub fn in_folder(dir: &Path) -> Result<Self, BooksError> {
        Self::open(&dir.join(FILE))
    }
}

fn open_copy(dir: &Path, network: &Network) -> Result<Sqlite, BooksError> {
    let mut books = Sqlite::in_folder(dir)?;
    if books.network() != network {
        return Err(BooksError::Foreign(dir.display().to_string()));
    }
    let tip = books.tip()?;
    if tip.number > 0 && books.entry(tip.number)?.tip(network) != tip {
        return Err(BooksError::Corrupt(format!("checkpoint {} is filed under the wrong hash", tip.number)));
    }
    Ok(books)
}

fn create_copy(dir: &Path, network: &Network) -> Result<Sqlite, BooksError> {
    fs::create_dir_all(dir)?;
    let books = Sqlite::create(&dir.join(FILE), network)?;
    for folder in dir.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    Ok(books)
}

fn replace_copy(dir: &Path, error: BooksError, network: &Network) -> Result<Sqlite, BooksError> {
    match error {
        BooksError::Missing(_) => {
            tracing::warn!("{} holds no books: copying them from the other folder", dir.display())
        }
        BooksError::Corrupt(why) => {
            tracing::error!("the books in {} are corrupt ({why}): setting them aside for a new copy", dir.display());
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

//! Putting a file in the place of the books, so that a crash leaves either the earlier books or the new ones.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tempfile::NamedTempFile;

use super::{Error, Result};

const DRAFT: &str = ".office-draft-";
/// How the name of books that a restore has replaced begins.
pub(super) const EARLIER: &str = "office-before-";

/// An empty file that only its owner can read, and that is deleted when it is dropped.
pub(super) fn draft(folder: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().prefix(DRAFT).tempfile_in(folder)
}

/// Deletes the unencrypted copies of the books that a killed process has left in its data folder.
pub fn remove_drafts(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(DRAFT) && entry.file_type()?.is_file() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."))
}

/// Renames a draft to `path`. Nobody may have either open. What was there is kept as `office-before-TIME.sqlite`.
pub(super) fn install(draft: NamedTempFile, path: &Path, mut time: u64) -> Result<()> {
    draft.as_file().sync_all()?;
    let earlier = loop {
        let earlier = path.with_file_name(format!("{EARLIER}{time}.sqlite"));
        if !earlier.try_exists()? && !with_suffix(&earlier, "-wal").try_exists()? {
            break earlier;
        }
        time += 1;
    };
    if path.try_exists()? {
        empty_log(path)?;
        fs::hard_link(path, &earlier)?;
    }
    // SQLite would apply the log of damaged or deleted books to the new ones.
    for suffix in ["-wal", "-shm"] {
        if with_suffix(path, suffix).try_exists()? {
            fs::rename(with_suffix(path, suffix), with_suffix(&earlier, suffix))?;
        }
    }
    let folder = File::open(folder_of(path))?;
    folder.sync_all()?;
    draft.persist(path).map_err(|failed| failed.error)?;
    Ok(folder.sync_all()?)
}

/// Moves the last commits from the write-ahead log into the file, so that the file is whole without the log.
fn empty_log(path: &Path) -> Result<()> {
    match Connection::open(path)?.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").map_err(Error::from) {
        Err(Error::Damaged) => Ok(()),
        outcome => outcome,
    }
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

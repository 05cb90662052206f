//! The marker which says that a key has never run a node.
//!
//! A light wallet with an empty data folder cannot tell a new key from a lost disk, and after a lost disk it must hear
//! from a certified node before it signs. So `kestrel key new` writes `KEY.unused` beside the key file, and the first
//! start removes it.
//!
//! To lose the marker costs only that wait, but to count it twice could fork the account. So it names the key file by
//! inode and change time, and does not count beside a file that was copied, renamed or restored from a backup.
//!
//! `kestrel forge` writes `KEY.forged` in the same way. Such a key has blocks to wait for, but has served no sale.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use crate::files::{self, BadFile, KeyFile};

/// How a marker begins. Any other file of its name, such as a key, is left alone.
const MARKER_START: &str = "inode ";

/// Records that the key in this file has never run a node.
pub fn mark(key_file: &Path) -> Result<(), BadFile> {
    let marker = files::beside_key(key_file, ".unused")?;
    if fs::read(&marker).is_ok_and(|other| !other.starts_with(MARKER_START.as_bytes())) {
        return Ok(());
    }
    files::at(&marker, || files::replace(&marker, 0o600, fingerprint(key_file)?.as_bytes()))
}

/// Records that `kestrel forge` has signed with the key in this file, and that it has never run a node.
pub fn mark_forged(key_file: &Path) -> Result<(), BadFile> {
    let marker = files::beside_key(key_file, ".forged")?;
    files::at(&marker, || fs::write(&marker, fingerprint(key_file)?))
}

/// [`take`] for that marker. One that cannot be removed does not count.
pub(crate) fn take_forged(key_file: &Path) -> bool {
    take_marker(key_file, ".forged").unwrap_or(false)
}

/// Whether the marker shows that the key is unused.
pub(crate) fn is_marked(key_file: &Path) -> bool {
    has_marker(key_file, ".unused")
}

/// Whether `kestrel forge` has made the key, and it has never run a node.
pub fn is_forged(key_file: &Path) -> bool {
    has_marker(key_file, ".forged")
}

fn has_marker(key_file: &Path, suffix: &str) -> bool {
    let Ok(marker) = files::beside_key(key_file, suffix) else { return false };
    matches!((fs::read_to_string(marker), fingerprint(key_file)), (Ok(recorded), Ok(actual)) if recorded == actual)
}

/// Removes the marker durably, and returns whether it showed that the key is unused.
///
/// A marker that cannot be removed is an error, since it would count at a later start.
pub fn take(key_file: &Path) -> Result<bool, BadFile> {
    take_marker(key_file, ".unused")
}

fn take_marker(key_file: &Path, suffix: &str) -> Result<bool, BadFile> {
    let marker = files::beside_key(key_file, suffix)?;
    files::at(&marker, || {
        let recorded = match fs::read(&marker) {
            Ok(recorded) if recorded.starts_with(MARKER_START.as_bytes()) => recorded,
            Ok(_) => return Ok(false),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            Err(error) => return Err(error),
        };
        if let Err(error) = fs::remove_file(&marker) {
            return Err(io::Error::new(
                error.kind(),
                format!("delete this file by hand, since Kestrel cannot: {error}"),
            ));
        }
        kestrel_phone::atomic_file::sync_parent(&marker)?;
        Ok(recorded == fingerprint(key_file)?.as_bytes())
    })
}

/// Replaces a key file with a new version of itself. The marker names the old file, so it is written again.
pub fn rewrite(key_file: &Path, file: &KeyFile) -> Result<(), BadFile> {
    let is_unused = take(key_file)?;
    file.write(key_file)?;
    if is_unused { mark(key_file) } else { Ok(()) }
}

fn fingerprint(key_file: &Path) -> io::Result<String> {
    let metadata = fs::metadata(key_file)?;
    Ok(format!("{MARKER_START}{}, changed at {}.{:09}\n", metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    fn marked_key(folder: &Path) -> PathBuf {
        let key = folder.join("me.key");
        fs::write(&key, "secret").unwrap();
        mark(&key).unwrap();
        key
    }

    #[test]
    fn a_marker_counts_once_by_whichever_path_the_key_is_reached() {
        let folder = tempfile::tempdir().unwrap();
        let (key, link) = (marked_key(folder.path()), folder.path().join("link.key"));
        std::os::unix::fs::symlink(&key, &link).unwrap();
        assert!(take(&link).unwrap());
        assert!(!take(&key).unwrap());
    }

    #[test]
    fn a_marker_from_a_backup_does_not_count() {
        let (folder, backup) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        marked_key(folder.path());
        for name in ["me.key", "me.key.unused"] {
            fs::copy(folder.path().join(name), backup.path().join(name)).unwrap();
        }
        assert!(!take(&backup.path().join("me.key")).unwrap());
    }
}

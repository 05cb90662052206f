//! Writing a small file so that a crash leaves all of it or none.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use tempfile::NamedTempFile;

const ROOT: u32 = 0;

/// A reader sees the old file or the new one, never a part, and a crash afterwards leaves the new one. A symbolic link
/// stays, and the file that it leads to is replaced. A service's file that root replaces stays the service's.
pub fn replace(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    let path = match path.canonicalize() {
        Ok(target) => target,
        Err(error) if error.kind() == io::ErrorKind::NotFound => path.into(),
        Err(error) => return Err(error),
    };
    let draft = draft_beside(&path, mode, bytes)?;
    if draft.as_file().metadata()?.uid() == ROOT
        && let Ok(old) = fs::metadata(&path)
        && old.uid() != ROOT
    {
        fchown(draft.as_file(), Some(old.uid()), Some(old.gid()))?;
        draft.as_file().sync_all()?;
    }
    draft.persist(&path)?;
    sync_parent(&path)
}

/// [`replace`] for a new file. It fails if the name is taken, even by another process at the same moment.
pub fn create(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    draft_beside(path, mode, bytes)?.persist_noclobber(path)?;
    sync_parent(path)
}

/// A durable file under a name that nothing else has. Dropping it removes it.
fn draft_beside(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let folder = std::path::absolute(path)?.with_file_name("");
    let mut draft =
        tempfile::Builder::new().prefix(".draft-").permissions(fs::Permissions::from_mode(mode)).tempfile_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_data()?;
    Ok(draft)
}

/// Makes it durable that this file was created, renamed or removed.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

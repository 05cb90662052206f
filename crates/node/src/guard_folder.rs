//! Where a node keeps its guard, which must outlast a restore or the loss of the data folder.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_store::Folder;
use rustix::fs::{Access, access};

use crate::files::{self, BadFile};

const SUFFIX: &str = ".guard";

/// The folder that the operator has named, or else the first of `KEY.guard` and `DATA.guard` that this process can have.
///
/// The key's folder may be read-only, and a second node may be running on the same key file.
pub fn choose(named: Option<PathBuf>, key_file: &Path, data: &Path) -> Result<Option<PathBuf>, BadFile> {
    let data = files::at(data, || resolved(data))?;
    if let Some(named) = named {
        return files::at(&named, || {
            if resolved(&named)?.starts_with(&data) {
                let why = "--guard must be outside the data folder, or a restore would put it back too";
                return Err(io::Error::other(why));
            }
            Ok(Some(named.clone()))
        });
    }
    let mut beside_data = data.clone().into_os_string();
    beside_data.push(SUFFIX);
    let places = [files::beside_key(key_file, SUFFIX)?, beside_data.into()];
    let chosen = places.into_iter().find(|place| !place.starts_with(&data) && is_usable(place));
    if chosen.is_none() {
        tracing::warn!(
            "nothing can be written beside the key or the data folder, so a restored data folder may go unnoticed: \
             name a folder with --guard"
        );
    }
    Ok(chosen)
}

fn is_usable(folder: &Path) -> bool {
    Folder::create(folder).is_ok() && access(folder, Access::WRITE_OK).is_ok()
}

/// The canonical form of a path whose last parts may not exist yet.
fn resolved(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|folder| folder.exists()).unwrap_or(&path);
    let mut resolved = existing.canonicalize()?;
    resolved.extend(path.components().skip(existing.components().count()));
    Ok(resolved)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_guard_is_never_in_the_data_folder_or_in_another_nodes() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |name: &str| scratch.path().canonicalize().unwrap().join(name);
        fs::write(at("me.key"), "").unwrap();
        assert_eq!(choose(None, &at("me.key"), &at("data")).unwrap(), Some(at("me.key.guard")));

        let _running = Folder::lock(&at("me.key.guard")).unwrap();
        assert_eq!(choose(None, &at("me.key"), &at("data/")).unwrap(), Some(at("data.guard")));

        fs::create_dir(at("data")).unwrap();
        fs::write(at("data/me.key"), "").unwrap();
        assert_eq!(choose(None, &at("data/me.key"), &at("data")).unwrap(), Some(at("data.guard")));

        std::os::unix::fs::symlink(at("data"), at("alias")).unwrap();
        assert!(choose(Some(at("alias/guard")), &at("me.key"), &at("data")).is_err());
        assert_eq!(choose(Some(at("other")), &at("me.key"), &at("data")).unwrap(), Some(at("other")));
    }
}

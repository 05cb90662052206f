//! Where a node keeps its guard, which must outlast a restore or the loss of the data folder.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_phone::Recovered;

use crate::files::{self, BadFile};
use crate::{Error, Options};

const SUFFIX: &str = ".guard";

/// Opens the guard in the folder that the operator has named, or else in the first default one that works.
///
/// The key's folder may be read-only, and a second node may be running on the same key file.
pub(crate) fn open(recovered: &mut Recovered, options: &Options) -> Result<(), Error> {
    if let Some(named) = &options.guard {
        require_outside(named, &options.data)?;
        return Ok(recovered.open_guard(named)?);
    }
    let (Some(key_file), Some(_)) = (&options.key_file, recovered.device().owner()) else { return Ok(()) };
    for folder in default_folders(key_file, &options.data)? {
        if recovered.open_guard(&folder).is_ok() {
            return Ok(());
        }
    }
    tracing::warn!(
        "nothing can be written beside the key or the data folder, so a restored data folder may go unnoticed: name a \
         folder with --guard"
    );
    Ok(())
}

fn default_folders(key_file: &Path, data: &Path) -> Result<Vec<PathBuf>, BadFile> {
    let data = files::at(data, || resolved(data))?;
    let mut beside_data = data.clone().into_os_string();
    beside_data.push(SUFFIX);
    let mut folders = vec![files::beside_key(key_file, SUFFIX)?, beside_data.into()];
    folders.retain(|folder| !folder.starts_with(&data));
    Ok(folders)
}

fn require_outside(guard: &Path, data: &Path) -> Result<(), BadFile> {
    files::at(guard, || {
        if resolved(guard)?.starts_with(resolved(data)?) {
            return Err(io::Error::other(
                "--guard must be outside the data folder, or a restore would put it back too",
            ));
        }
        Ok(())
    })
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
        assert_eq!(default_folders(&at("me.key"), &at("data/")).unwrap(), [at("me.key.guard"), at("data.guard")]);

        fs::create_dir(at("data")).unwrap();
        fs::write(at("data/me.key"), "").unwrap();
        assert_eq!(default_folders(&at("data/me.key"), &at("data")).unwrap(), [at("data.guard")]);

        std::os::unix::fs::symlink(at("data"), at("alias")).unwrap();
        assert!(require_outside(&at("alias/guard"), &at("data")).is_err());
        assert!(require_outside(&at("other"), &at("data")).is_ok());
    }
}

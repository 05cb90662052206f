//! `KEY.limit`, the copy of the owner's limit that outlasts a lost data folder.

use std::path::{Path, PathBuf};

use crate::files::{self, BadFile};

/// The copy's name.
pub(crate) fn path(key_file: &Path) -> Result<PathBuf, BadFile> {
    files::beside_key(key_file, ".limit")
}

/// Records that the key in this file has been restored from its phrase, which does not say what the limit was.
pub fn mark_unknown(key_file: &Path) -> Result<(), BadFile> {
    let path = path(key_file)?;
    files::at(&path, || kestrel_phone::mark_limit_unknown(&path))
}

//! `KEY.limit`, the copy of the owner's limit that outlasts a lost data folder.

use std::path::{Path, PathBuf};

use kestrel_phone::{LimitOrigin, limit_origin_in};

use crate::files::{self, BadFile};
use crate::lasting_files::LastingFiles;

/// Where a node keeps the copy.
pub(crate) fn choose(lasting: &LastingFiles) -> Result<PathBuf, BadFile> {
    let (beside_key, copy) = (path(lasting.key_file)?, lasting.best_place("limit")?);
    let in_data = lasting.data.join(format!("limit-{}", lasting.owner));
    // The key may have been restored, or have had a lower limit, before it was installed there.
    let has_own_limit = limit_origin_in(&beside_key).is_some_and(|origin| origin != LimitOrigin::Default);
    if !copy.exists() && !in_data.exists() && has_own_limit {
        files::at(&copy, || kestrel_phone::mark_limit_unknown(&copy))?;
    }
    Ok(copy)
}

pub(crate) fn path(key_file: &Path) -> Result<PathBuf, BadFile> {
    files::beside_key(key_file, ".limit")
}

/// Records that the key in this file is new, and has the default limit.
pub fn mark_default(key_file: &Path) -> Result<(), BadFile> {
    let path = path(key_file)?;
    files::at(&path, || kestrel_phone::mark_limit_default(&path))
}

/// Records that the key in this file has been restored from its phrase, which does not say what the limit was.
pub fn mark_unknown(key_file: &Path) -> Result<(), BadFile> {
    let path = path(key_file)?;
    files::at(&path, || kestrel_phone::mark_limit_unknown(&path))
}

//! `KEY.limit`, the copy of the owner's limit that outlasts a lost data folder.

use std::path::{Path, PathBuf};

use kestrel_phone::{Address, LimitOrigin, can_keep_limit_copy, limit_origin_in};

use crate::files::{self, BadFile};

/// Where a node keeps the copy: beside the key, or if it cannot write there, in the guard's folder or beside the data folder.
pub(crate) fn choose(key_file: &Path, guard: Option<&Path>, data: &Path, owner: Address) -> Result<PathBuf, BadFile> {
    let beside_key = path(key_file)?;
    if can_keep_limit_copy(&beside_key) {
        return Ok(beside_key);
    }
    let name = format!("limit-{owner}");
    let mut beside_data = files::at(data, || std::path::absolute(data))?.components().as_path().as_os_str().to_owned();
    beside_data.push(format!(".{name}"));
    let mut places = guard.map(|guard| guard.join(&name)).into_iter().chain([beside_data.into()]);
    let Some(copy) = places.find(|copy| can_keep_limit_copy(copy)) else { return Ok(beside_key) };
    // The key may have been restored, or have had a lower limit, before it was installed there.
    let has_own_limit = limit_origin_in(&beside_key).is_some_and(|origin| origin != LimitOrigin::Default);
    if !copy.exists() && !data.join(name).exists() && has_own_limit {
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

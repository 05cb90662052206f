//! Where a node keeps the owner's files that must outlast an old or lost data folder.

use std::path::{Path, PathBuf};

use kestrel_phone::{Address, can_keep_limit_copy};

use crate::files::{self, BadFile};

/// The folders that such a file may be in.
pub(crate) struct LastingFiles<'a> {
    pub key_file: &'a Path,
    pub guard: Option<&'a Path>,
    pub data: &'a Path,
    pub owner: Address,
}

impl LastingFiles<'_> {
    /// `KEY.KIND`, or if the key's folder is read-only, `KIND-ADDRESS` in the guard's folder or beside the data folder.
    /// One that exists comes first, since the guard's folder is made only during the first start.
    pub fn place(&self, kind: &str) -> Result<PathBuf, BadFile> {
        let (beside_key, name) = (self.beside_key(kind)?, format!("{kind}-{}", self.owner));
        let data = files::at(self.data, || std::path::absolute(self.data))?;
        let mut beside_data = data.components().as_path().as_os_str().to_owned();
        beside_data.push(format!(".{name}"));
        let places = [Some(beside_key.clone()), self.guard.map(|guard| guard.join(&name)), Some(beside_data.into())];
        let writable = Vec::from_iter(places.into_iter().flatten().filter(|place| can_keep_limit_copy(place)));
        Ok(writable.iter().find(|place| place.exists()).or(writable.first()).cloned().unwrap_or(beside_key))
    }

    /// The copy of the agency's notice. It starts as the one that was installed with the key.
    pub fn notice(&self) -> Result<PathBuf, BadFile> {
        let (installed, copy) = (files::notice_copy(self.key_file)?, self.place("notice")?);
        if installed.exists() && !copy.exists() {
            files::at(&copy, || std::fs::write(&copy, std::fs::read(&installed)?))?;
        }
        Ok(copy)
    }

    /// The PIN's file. One that was installed with the key goes on locking the wallet.
    pub fn pin(&self) -> Result<PathBuf, BadFile> {
        let installed = self.beside_key("pin")?;
        if installed.exists() { Ok(installed) } else { self.place("pin") }
    }

    fn beside_key(&self, kind: &str) -> Result<PathBuf, BadFile> {
        files::beside_key(self.key_file, &format!(".{kind}"))
    }
}

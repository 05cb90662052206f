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
    pub fn best_place(&self, kind: &str) -> Result<PathBuf, BadFile> {
        let writable = self.places(kind)?.into_iter().find(|place| can_keep_limit_copy(place));
        writable.map_or_else(|| self.beside_key(kind), Ok)
    }

    /// The same, but a file that an earlier start has put in another place comes first.
    pub fn place(&self, kind: &str) -> Result<PathBuf, BadFile> {
        let in_use = self.places(kind)?.into_iter().find(|place| place.exists() && can_keep_limit_copy(place));
        in_use.map_or_else(|| self.best_place(kind), Ok)
    }

    /// The copy of the agency's notice. It starts as the one that was installed with the key.
    pub fn notice(&self) -> Result<PathBuf, BadFile> {
        let (installed, copy) = (files::notice_copy(self.key_file)?, self.place("notice")?);
        if installed.exists() && !copy.exists() {
            files::at(&copy, || std::fs::write(&copy, std::fs::read(&installed)?))?;
        }
        Ok(copy)
    }

    /// The PIN's file. One in a folder that cannot be written goes on locking the wallet.
    pub fn pin(&self) -> Result<PathBuf, BadFile> {
        self.places("pin")?.into_iter().find(|place| place.exists()).map_or_else(|| self.best_place("pin"), Ok)
    }

    /// The best comes first.
    fn places(&self, kind: &str) -> Result<Vec<PathBuf>, BadFile> {
        let name = format!("{kind}-{}", self.owner);
        let data = files::at(self.data, || std::path::absolute(self.data))?;
        let mut beside_data = data.components().as_path().as_os_str().to_owned();
        beside_data.push(format!(".{name}"));
        let places =
            [Some(self.beside_key(kind)?), self.guard.map(|guard| guard.join(&name)), Some(beside_data.into())];
        Ok(places.into_iter().flatten().collect())
    }

    fn beside_key(&self, kind: &str) -> Result<PathBuf, BadFile> {
        files::beside_key(self.key_file, &format!(".{kind}"))
    }
}

//! The accounts that a kiosk has enrolled, in `KEY.enrolled`, so that it keeps to its quota after a lost or restored data folder.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kestrel_lattice::Address;

const ADDRESS_BYTES: u64 = size_of::<Address>() as u64;

/// Beside a key whose folder cannot be written it stays empty, and the kiosk counts only what its data folder has.
#[derive(Clone)]
pub(super) struct Vouched(Option<PathBuf>);

impl Vouched {
    pub fn beside(key_file: Option<&Path>) -> Self {
        Self(key_file.map(|key| key.with_added_extension("enrolled")))
    }

    pub fn read(&self) -> BTreeSet<Address> {
        let bytes = self.0.as_ref().and_then(|path| fs::read(path).ok()).unwrap_or_default();
        bytes.as_chunks().0.iter().copied().map(Address).collect()
    }

    /// It overwrites an address that a crash has cut short.
    pub fn add(&self, account: &Address) -> io::Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(&account.0, file.metadata()?.len() / ADDRESS_BYTES * ADDRESS_BYTES)?;
        file.sync_all()
    }
}

//! Where a device keeps its guard, which must outlast a restore or the loss of the data folder.

use std::fs;
use std::path::{Path, PathBuf};

use kestrel_device::{Device, guard_file};
use kestrel_store::Folder;

use crate::{Config, StartError};

/// Opens the guard in the first default folder that works.
///
/// The key's folder may be read-only, and a second node may be running on the same key file.
pub(crate) fn open_default(device: &mut Device<Folder>, config: &Config) -> Result<(), StartError> {
    if device.owner().is_none() || default_folders(config).any(|folder| open(device, config, &folder).is_ok()) {
        return Ok(());
    }
    Err(StartError::NoGuard)
}

/// Opens the guard in this folder. It takes over what earlier runs have left in the default ones.
pub(crate) fn open(device: &mut Device<Folder>, config: &Config, folder: &Path) -> Result<(), StartError> {
    // Only a folder that exists has a canonical path.
    let disk = Folder::create(folder);
    if let Ok(canonical) = folder.canonicalize()
        && canonical.starts_with(config.data.canonicalize()?)
    {
        _ = fs::remove_dir(canonical);
        return Err(StartError::GuardInDataFolder(folder.into()));
    }
    let disk = disk.map_err(|error| StartError::Store(folder.into(), error))?;
    let name = guard_file(&config.identity.address());
    // A folder that is locked is this one, or another node's.
    let unused = default_folders(config).filter(|other| Folder::lock(other).is_ok());
    let others = Vec::from_iter(unused.filter_map(|other| fs::read(other.join(&name)).ok()));
    device.open_guard(disk, &others).map_err(|error| StartError::Store(folder.into(), error.into()))
}

fn default_folders(config: &Config) -> impl Iterator<Item = PathBuf> {
    let beside_data = config.data.canonicalize().map(|data| data.with_added_extension("guard"));
    config.guard_folder.clone().into_iter().chain(beside_data)
}

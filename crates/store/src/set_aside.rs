//! What recovery cannot use is set aside and never deleted, since it may be the only copy of a saved payment.

use std::io;

use crate::{Disk, File};

/// Gives a file a name that no node reads.
pub fn rename(disk: &mut impl Disk, name: &str) -> io::Result<()> {
    let new_name = free_name(disk, name)?;
    tracing::warn!(file = name, new_name, "setting aside a file that is no part of the log");
    disk.rename(name, &new_name)
}

/// Keeps bytes that are cut from a file, unless the disk refuses.
pub fn copy(disk: &mut impl Disk, name: &str, bytes: &[u8]) {
    let written = free_name(disk, name).and_then(|copy| {
        let mut file = disk.open(&copy)?;
        file.append(bytes)?;
        file.sync()
    });
    if let Err(error) = written {
        tracing::warn!(file = name, "cannot set aside the damaged part of a file: {error}");
    }
}

fn free_name(disk: &impl Disk, name: &str) -> io::Result<String> {
    let names = disk.names()?;
    let mut candidates = (1..=u32::MAX).map(|number| format!("set-aside-{number}-{name}.old"));
    Ok(candidates.find(|candidate| !names.contains(candidate)).expect("a folder has fewer files than that"))
}

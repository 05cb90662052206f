//! The rest of a large bundle that is only partly in the log.
//!
//! An account's proof comes with its last block, so part of a bundle is blocks that nobody could pass on. Such a part
//! is committed only once this file is durable, and recovery believes it only while the file is sound.

use std::io;

use crate::{Disk, File};

const NAME: &str = "admitting";
/// Each start that tries to finish the bundle adds one of these. They are empty, so a full disk has room for them.
const RESUMING: [&str; 3] = ["resuming", "resuming-2", "resuming-3"];

/// Names the last whole commit of a log: where it ends, and its CRC.
pub type Base = (usize, u32);

/// Replaces the file, durably.
pub fn write(disk: &mut impl Disk, base: Base, rest: &[u8]) -> io::Result<()> {
    let mut file = disk.open(NAME)?;
    file.truncate(0)?;
    file.append(&crc(base, rest))?;
    file.append(rest)?;
    file.sync()
}

/// What was written for this base, unless it is damaged or gone.
pub fn read(disk: &mut impl Disk, base: Base) -> io::Result<Option<Vec<u8>>> {
    if !disk.names()?.iter().any(|name| name == NAME) {
        return Ok(None);
    }
    let file = disk.open(NAME)?;
    Ok(file.bytes().split_first_chunk().filter(|(sum, rest)| **sum == crc(base, rest)).map(|(_, rest)| rest.to_vec()))
}

pub fn remove(disk: &mut impl Disk) {
    disk.remove(NAME);
}

/// Notes that a start is about to finish the bundle. That need not outlast a power cut, which is not the bundle's doing.
/// Returns false if too many in a row have died. One is not too many, since a kill looks the same as a lack of memory.
pub fn begin_resuming(disk: &mut impl Disk) -> bool {
    let names = disk.names().unwrap_or_default();
    let Some(next) = RESUMING.iter().find(|marker| !names.iter().any(|name| name == *marker)) else { return false };
    _ = disk.open(next);
    true
}

pub fn is_resuming(disk: &impl Disk) -> bool {
    disk.names().is_ok_and(|names| names.iter().any(|name| RESUMING.contains(&name.as_str())))
}

pub fn end_resuming(disk: &mut impl Disk) {
    RESUMING.iter().for_each(|marker| disk.remove(marker));
}

fn crc((end, sum): Base, rest: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(sum);
    hasher.update(&(end as u64).to_le_bytes());
    hasher.update(rest);
    hasher.finalize().to_le_bytes()
}

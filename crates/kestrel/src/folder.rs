//! The folders that commands fill.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

/// A missing folder will do too.
pub fn require_empty(dir: &Path) -> Result<()> {
    ensure!(dir.read_dir().map_or(true, |mut entries| entries.next().is_none()), "{} is not empty", dir.display());
    Ok(())
}

/// Copies a folder that holds only files.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        fs::copy(entry.path(), to.join(entry.file_name()))?;
    }
    Ok(())
}

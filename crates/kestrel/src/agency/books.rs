//! `kestrel backup` and `kestrel restore`, for the books of the agency's running node.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::Method;

use crate::client::api::Api;
use crate::spinner::busy;

const BACKUP: &str = "books.backup";
const LONGEST: Duration = Duration::from_secs(3600);

/// Whether a backup's folder is of the books, and not of a ledger.
pub fn is_backup(folder: &Path) -> bool {
    folder.join(BACKUP).exists()
}

/// Whether the agency's node runs in this data folder.
pub fn is_agency(data: &Path) -> bool {
    Api::of(data).and_then(|api| api.get("console")).is_ok_and(|console| console["role"] == "agency")
}

pub fn back_up(data: &Path, to: &Path) -> Result<()> {
    let api = Api::of(data)?;
    fs::create_dir_all(to).with_context(|| to.display().to_string())?;
    // The last backup stays until this one is whole.
    let mut draft = tempfile::NamedTempFile::new_in(to)?;
    busy("copying the books", || {
        Ok(api.open(api.request(Method::GET, "books/backup").timeout(LONGEST))?.copy_to(&mut draft)?)
    })?;
    draft.as_file().sync_all()?;
    draft.persist(to.join(BACKUP))?;
    kestrel_phone::atomic_file::sync_parent(&to.join(BACKUP))?;
    println!("The agency's books are in {}. Only its key opens them.", to.join(BACKUP).display());
    Ok(())
}

pub fn restore(from: &Path, data: &Path) -> Result<()> {
    let (api, backup) = (Api::of(data)?, File::open(from.join(BACKUP))?);
    busy("restoring the books", || api.send(api.request(Method::POST, "books/restore").timeout(LONGEST).body(backup)))?;
    println!("The books are restored. Read the kiosks' latest lists again.");
    Ok(())
}

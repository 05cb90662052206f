//! `kestrel backup` and `kestrel restore`, for the books of the agency's running node.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::Method;

use crate::client::api::{Api, code};
use crate::spinner::busy;

const BACKUP: &str = "books.backup";
/// The last backup stays until this one is whole.
const DRAFT: &str = ".books.draft";
const LONGEST: Duration = Duration::from_secs(3600);

/// Whether a folder has a backup of the books.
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
    let folder = File::open(to)?;
    folder.try_lock().with_context(|| format!("another backup to {} is under way", to.display()))?;
    let path = to.join(BACKUP);
    let earlier = if path.try_exists()? { Some(File::open(&path)?) } else { None };
    let mut written = write_draft(&api, to, earlier);
    let is_earlier_unreadable = written.as_ref().is_err_and(|error| code(error) == Some("bad-file"));
    if is_earlier_unreadable {
        written = write_draft(&api, to, None);
    }
    written.with_context(|| format!("nothing was written to {}", path.display()))?;
    if is_earlier_unreadable {
        let aside = to.join(format!("unreadable-{}.backup", kestrel_node::api::since_1970().as_nanos()));
        fs::rename(&path, &aside)?;
        eprintln!("The earlier backup is damaged, or is another network's. It is kept as {}.", aside.display());
    }
    fs::rename(to.join(DRAFT), &path)?;
    folder.sync_all()?;
    println!("The agency's books are in {}. Only its key opens them.", path.display());
    Ok(())
}

/// Only the node can open the `earlier` backup, and tell whether that has anything which the books lack.
fn write_draft(api: &Api, folder: &Path, earlier: Option<File>) -> Result<()> {
    let mut request = api.request(Method::GET, "books/backup").timeout(LONGEST);
    if let Some(earlier) = earlier {
        request = request.body(earlier);
    }
    busy("copying the books", || {
        let mut answer = api.open(request)?;
        let mut draft = File::options().write(true).create(true).truncate(true).mode(0o600).open(folder.join(DRAFT))?;
        answer.copy_to(&mut draft)?;
        Ok(draft.sync_all()?)
    })
}

pub fn restore(from: &Path, data: &Path) -> Result<()> {
    let (api, backup) = (Api::of(data)?, File::open(from.join(BACKUP))?);
    busy("restoring the books", || api.send(api.request(Method::POST, "books/restore").timeout(LONGEST).body(backup)))?;
    println!("The books are restored. Read the kiosks' latest lists again.");
    Ok(())
}

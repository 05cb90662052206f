//! What the wallet's page stores, such as unanswered orders and payees' names. The node keeps it as named texts, because a
//! browser's storage belongs to one [origin](super::page_origin), and so to one start.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::{fs, io};

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use kestrel_phone::can_keep_limit_copy;
use kestrel_phone::checked_file::{self, Stored};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Problem, Site};
use crate::files::{self, BadFile};

/// More than a browser stores for one origin.
const LARGEST_FILE: usize = 8 << 20;

#[derive(Default, Serialize, Deserialize, ToSchema)]
struct PageStorage {
    /// Texts by name. Only the page gives them a meaning.
    entries: BTreeMap<String, String>,
}

#[derive(Deserialize, ToSchema)]
struct PageStorageChanges {
    /// The new text of each name, or null to remove it. Other names stay as they are.
    entries: BTreeMap<String, Option<String>>,
}

#[derive(Serialize, ToSchema)]
struct PageStorageSize {
    /// The size of all that is stored.
    bytes: usize,
}

/// The file. Its lock is held from reading it to replacing it.
type Shared = Arc<Mutex<PathBuf>>;

/// The calls. The file is `KEY.page`, which outlasts a lost or restored data folder, or if the node cannot write
/// beside its key, `page-storage` in that folder.
pub(crate) fn site(key_file: Option<&Path>, data: &Path) -> Result<Site, BadFile> {
    let in_data = data.join("page-storage");
    let path = match key_file.map(|key| files::beside_key(key, ".page")).transpose()? {
        Some(beside_key) if !in_data.exists() && can_keep_limit_copy(&beside_key) => beside_key,
        Some(beside_key) if !in_data.exists() && beside_key.exists() => {
            files::at(&in_data, || files::replace(&in_data, 0o600, &fs::read(&beside_key)?))?;
            in_data
        }
        _ => in_data,
    };
    let calls = OpenApiRouter::new().routes(routes!(show, change)).layer(DefaultBodyLimit::max(LARGEST_FILE));
    Ok(Site { calls: calls.with_state(Arc::new(Mutex::new(path))), ..Site::default() })
}

/// What the wallet's page has stored
#[utoipa::path(get, path = "/v1/page-storage", operation_id = "page_storage", responses(
    (status = 200, description = "As it is on the disk", body = PageStorage),
    (status = 507, description = "It cannot be read"),
))]
async fn show(State(file): State<Shared>) -> Result<Json<PageStorage>, Problem> {
    with_file(file, read).await
}

/// Change what the wallet's page has stored
#[utoipa::path(patch, path = "/v1/page-storage", operation_id = "change_page_storage", responses(
    (status = 200, description = "It is on the disk", body = PageStorageSize),
    (status = 507, description = "It could not be written"),
))]
async fn change(
    State(file): State<Shared>,
    Json(changes): Json<PageStorageChanges>,
) -> Result<Json<PageStorageSize>, Problem> {
    with_file(file, |path| apply(path, changes)).await
}

async fn with_file<T: Send + 'static>(
    file: Shared,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<Json<T>, Problem> {
    let done = tokio::task::spawn_blocking(move || {
        let path = file.lock().unwrap_or_else(PoisonError::into_inner);
        files::at(&path, || work(&path))
    });
    match done.await {
        Ok(Ok(answer)) => Ok(Json(answer)),
        Ok(Err(error)) => Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, error).code("storage-full")),
        Err(error) => Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, error)),
    }
}

/// A damaged file is set aside. The page then asks before a payment that may be a retry, as in a new browser.
fn read(path: &Path) -> io::Result<PageStorage> {
    match checked_file::read(path, |bytes| serde_json::from_slice(bytes).ok()) {
        Stored::Absent => Ok(PageStorage::default()),
        Stored::Value(storage) => Ok(storage),
        Stored::Damaged(_) => {
            // One that the disk will not read may be sound, and stays.
            fs::read(path)?;
            let aside = files::beside_key(path, ".damaged").map_err(io::Error::other)?;
            tracing::warn!("the page's storage is moved to {}", aside.display());
            fs::rename(path, aside).map(|()| PageStorage::default())
        }
    }
}

fn apply(path: &Path, changes: PageStorageChanges) -> io::Result<PageStorageSize> {
    let mut storage = read(path)?;
    for (name, text) in changes.entries {
        match text {
            Some(text) => storage.entries.insert(name, text),
            None => storage.entries.remove(&name),
        };
    }
    let bytes = serde_json::to_vec(&storage)?;
    if bytes.len() > LARGEST_FILE {
        return Err(io::Error::other(format!("a page may store {LARGEST_FILE} bytes")));
    }
    checked_file::write(path, &bytes)?;
    Ok(PageStorageSize { bytes: bytes.len() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(path: &Path, name: &str, text: Option<&str>) -> io::Result<PageStorageSize> {
        apply(path, PageStorageChanges { entries: [(name.into(), text.map(Into::into))].into() })
    }

    #[test]
    fn a_change_touches_only_its_names_and_one_that_is_too_large_touches_none() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("me.key.page");
        for (name, text) in [("a", Some("1")), ("b", Some("2")), ("a", None)] {
            set(&path, name, text).unwrap();
        }
        assert!(set(&path, "b", Some(&"x".repeat(LARGEST_FILE))).is_err());
        assert_eq!(read(&path).unwrap().entries, [("b".into(), "2".into())].into());
    }

    #[test]
    fn a_damaged_file_is_kept_aside() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("me.key.page");
        fs::write(&path, "{").unwrap();
        set(&path, "a", Some("1")).unwrap();
        assert_eq!(fs::read(folder.path().join("me.key.page.damaged")).unwrap(), b"{");
    }
}

//! Which starts of a node keep its default guard.
//!
//! A plain restart does. After anything has been done to the data folder, the rigs stage the worst restore, which takes the
//! guard too, since a guard would hide every other defence. So does each start of a key that has had two folders.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

type ChangeTimes = BTreeSet<(PathBuf, i64, i64)>;

/// By key file, the data folders that it has had, each as its node left it.
static FOLDERS: Mutex<BTreeMap<PathBuf, BTreeMap<PathBuf, Option<ChangeTimes>>>> = Mutex::new(BTreeMap::new());

/// One run of a node. Drop it once the process has ended.
pub struct NodeRun {
    key: PathBuf,
    data: PathBuf,
}

impl NodeRun {
    /// Deletes the guard of the node that these arguments start, unless that is a plain restart.
    pub fn begin(folder: &Path, arguments: &[&str]) -> Option<Self> {
        let path = |flag| arguments.windows(2).find(|pair| pair[0] == flag).map(|pair| folder.join(pair[1]));
        let (key, data) = (path("--key")?, path("--data")?);
        let mut keys = FOLDERS.lock().unwrap();
        let folders = keys.entry(key.clone()).or_default();
        let as_stopped = folders.insert(data.clone(), None).flatten();
        if as_stopped != Some(change_times(&data)) || folders.len() > 1 {
            for path in [&key, &data] {
                _ = fs::remove_dir_all(path.with_added_extension("guard"));
            }
        }
        Some(Self { key, data })
    }
}

impl Drop for NodeRun {
    fn drop(&mut self) {
        let as_stopped = Some(change_times(&self.data));
        FOLDERS.lock().unwrap().entry(self.key.clone()).or_default().insert(self.data.clone(), as_stopped);
    }
}

fn change_times(data: &Path) -> ChangeTimes {
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok().map(|it| (entry.path(), it.ctime(), it.ctime_nsec()))).collect()
}

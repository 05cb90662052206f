//! The peers that have dialled this device.
//!
//! Any of them may rest, and would then miss its restart for half a minute. After an old disk that peer may be the only one with the
//! owner's last block. So the list belongs beside the key, and an owner whose device has lost it waits until all have noticed.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use kestrel_link::{LONGEST_SILENCE, Links, Route};

use crate::{atomic_file, checked_file};

/// An empty file in the data folder. It says that the folder has had links, and so that a list should exist.
const MARKER: &str = "callers";

pub struct Callers {
    file: Option<PathBuf>,
    /// The uptime from which every caller of the last run is known, or has given its link up.
    known_at: Duration,
    /// What the file has. None until it has been read or written.
    written: Option<BTreeSet<Route>>,
}

type Stored = Vec<(SocketAddr, Option<IpAddr>)>;

impl Callers {
    /// Knocks at those of the last run.
    pub fn recall(file: Option<PathBuf>, data: &Path, links: &Links) -> Self {
        let marker = data.join(MARKER);
        let (written, mut known_at) = (file.as_deref().and_then(read), Duration::ZERO);
        match &written {
            Some(callers) => callers.iter().for_each(|caller| links.knock(*caller)),
            None if marker.exists() => {
                tracing::warn!(
                    ?file,
                    "the list of callers cannot be read, so nothing is signed for {LONGEST_SILENCE:?}"
                );
                known_at = LONGEST_SILENCE;
            }
            None => {}
        }
        let mut callers = Self { file, known_at, written };
        callers.poll(Duration::ZERO, links);
        _ = std::fs::write(marker, []);
        callers
    }

    pub fn known_at(&self) -> Duration {
        self.known_at
    }

    /// Makes the first write, once it is due.
    pub fn poll(&mut self, now: Duration, links: &Links) {
        if self.written.is_none() {
            self.record(now, links);
        }
    }

    /// Writes the list if it has a new caller. That is synced, or a power cut could leave it empty, and the owner would wait.
    pub fn record(&mut self, now: Duration, links: &Links) {
        // A further restart would take the list for complete.
        if now < self.known_at {
            return;
        }
        let callers = links.callers();
        if self.written.as_ref().is_some_and(|written| callers.is_subset(written)) {
            return;
        }
        let stored = Stored::from_iter(callers.iter().map(|caller| (caller.remote, caller.local)));
        let bytes = postcard::to_stdvec(&stored).expect("plain data always serialises");
        if let Some(file) = &self.file
            && write(file, &checked_file::with_checksum(&bytes)).is_err()
        {
            _ = std::fs::remove_file(file);
        }
        self.written = Some(callers);
    }
}

/// In place, so that it fails only where [`read`] does too. A crash on the way leaves no list, which is safe.
fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let is_new = !path.exists();
    let mut file = std::fs::File::create(path)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    if is_new { atomic_file::sync_parent(path) } else { Ok(()) }
}

fn read(file: &Path) -> Option<BTreeSet<Route>> {
    // A file that can no longer be written may lack the latest callers.
    std::fs::OpenOptions::new().append(true).open(file).ok()?;
    checked_file::read(file, parse).readable()
}

fn parse(bytes: &[u8]) -> Option<BTreeSet<Route>> {
    let (stored, []) = postcard::take_from_bytes::<Stored>(bytes).ok()? else { return None };
    Some(stored.into_iter().map(|(remote, local)| Route { remote, local }).collect())
}

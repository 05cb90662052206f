//! The peers that have dialled this device.
//!
//! Any of them may rest, and would then miss its restart for half a minute. After an old disk that peer may be the only one with the
//! owner's last block. So the list belongs beside the key, and an owner whose device has lost it waits until all have noticed.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use kestrel_link::{LONGEST_SILENCE, Links, Route};

/// An empty file in the data folder. It says that the folder has had links, and so that a list should exist.
const MARKER: &str = "callers";

pub struct Callers {
    file: Option<PathBuf>,
    /// The uptime from which every caller of the last run is known, or has given its link up.
    known_at: Duration,
    /// None until the first write of this run.
    written: Option<BTreeSet<Route>>,
}

type Stored = Vec<(SocketAddr, Option<IpAddr>)>;

impl Callers {
    /// Knocks at those of the last run.
    pub fn recall(file: Option<PathBuf>, data: &Path, links: &Links) -> Self {
        let marker = data.join(MARKER);
        let mut known_at = Duration::ZERO;
        match file.as_deref().and_then(read) {
            Some(stored) => stored.into_iter().for_each(|(remote, local)| links.knock(Route { remote, local })),
            None if marker.exists() => {
                tracing::warn!(
                    ?file,
                    "the list of callers cannot be read, so nothing is signed for {LONGEST_SILENCE:?}"
                );
                known_at = LONGEST_SILENCE;
            }
            None => {}
        }
        let mut callers = Self { file, known_at, written: None };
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

    /// It needs no sync, since the callers give their links up in less time than a phone takes to boot.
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
            && std::fs::write(file, bytes).is_err()
        {
            _ = std::fs::remove_file(file);
        }
        self.written = Some(callers);
    }
}

fn read(file: &Path) -> Option<Stored> {
    // A file that can no longer be written may lack the latest callers.
    std::fs::OpenOptions::new().append(true).open(file).ok()?;
    postcard::from_bytes(&std::fs::read(file).ok()?).ok()
}

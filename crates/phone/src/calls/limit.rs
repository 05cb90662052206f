//! How much the owner will risk on provisional money.
//!
//! A lost or old data folder must not raise that limit. So it has a copy outside the folder, and the lower of the two counts.
//! Where neither can say what the limit was, it is 0 until the owner sets it again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use kestrel_lattice::BlockId;
use tokio::sync::{Mutex, watch};

use crate::{Error, LockedOrder, Phone, atomic_file};

/// In cents, until the owner sets her own.
const FIRST_LIMIT: u64 = 10_000;

/// What the owner has set.
pub struct Setting {
    pub cents: u64,
    /// The losses that she has written off. They are named, since a total would pass to new losses once these left the history.
    pub written_off: BTreeSet<BlockId>,
}

/// That, and the file that keeps it: the limit, and then those ids.
pub struct LimitFile {
    path: Mutex<PathBuf>,
    /// Where its copy is kept up to date.
    copy: Option<PathBuf>,
    current: watch::Sender<Arc<Setting>>,
}

impl Setting {
    fn of(cents: u64) -> Self {
        Self { cents, written_off: BTreeSet::new() }
    }

    /// None if there is no such file. A limit that cannot be read must not pass for a higher one, so that is 0.
    fn read(path: &Path) -> Option<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            text => text.unwrap_or_default(),
        };
        let mut words = text.split_whitespace();
        let Some(Ok(cents)) = words.next().map(str::parse) else { return Some(Self::of(0)) };
        // Earlier builds wrote a total here. Nothing says which losses that was for, so they count again.
        Some(Self { cents, written_off: words.filter_map(|word| word.parse().ok()).collect() })
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let lines = [self.cents.to_string()].into_iter().chain(self.written_off.iter().map(BlockId::to_string));
        atomic_file::replace(path, 0o600, Vec::from_iter(lines).join("\n").as_bytes())
    }
}

/// Records in a [`crate::Config::limit_copy`] that the owner's limit is unknown, as it is for a key that has just been restored
/// from its phrase. She is then advised to accept only final payments until she sets one.
pub fn mark_limit_unknown(copy: &Path) -> io::Result<()> {
    atomic_file::replace(copy, 0o600, b"0")
}

/// Whether a file can be written, as a [`crate::Config::limit_copy`] must be.
pub fn can_keep_limit_copy(copy: &Path) -> bool {
    copy.parent().is_some_and(|folder| tempfile::tempfile_in(folder).is_ok())
}

impl LimitFile {
    /// `has_lost_folder` says that the data folder began empty, though the key may have been used before.
    pub fn read(path: PathBuf, copy: Option<PathBuf>, has_lost_folder: bool) -> Self {
        // A copy that cannot be written may be out of date.
        let copy = copy.filter(|copy| can_keep_limit_copy(copy));
        let setting = match (Setting::read(&path), copy.as_deref().and_then(Setting::read)) {
            (Some(own), Some(copied)) => Setting { cents: own.cents.min(copied.cents), ..own },
            (Some(only), None) | (None, Some(only)) => only,
            (None, None) if has_lost_folder && copy.is_none() => {
                // The next start will no longer know that the folder was lost.
                if let Err(error) = mark_limit_unknown(&path) {
                    tracing::error!("cannot record that the owner's limit is unknown: {error}");
                }
                Setting::of(0)
            }
            (None, None) => Setting::of(FIRST_LIMIT),
        };
        Self { path: Mutex::new(path), copy, current: watch::Sender::new(Arc::new(setting)) }
    }

    pub fn get(&self) -> Arc<Setting> {
        self.current.borrow().clone()
    }

    /// Earlier write-offs stay, since a change of role can bring their payments back.
    fn set(&self, cents: u64, losses: Vec<BlockId>) -> io::Result<()> {
        let path = self.path.blocking_lock();
        let written_off = BTreeSet::from_iter(self.get().written_off.iter().copied().chain(losses));
        let (old, new) = (self.get(), Setting { cents, written_off });
        if let Some(copy) = self.copy.as_ref().filter(|copy| Setting::read(copy).is_none_or(|it| it.cents > old.cents))
        {
            // Until both files have the new limit, one must have the old.
            atomic_file::replace(copy, 0o600, old.cents.to_string().as_bytes())?;
        }
        new.write(&path)?;
        if let Some(copy) = &self.copy
            && let Err(error) = atomic_file::replace(copy, 0o600, cents.to_string().as_bytes())
        {
            // The owner is told that the old limit stands.
            old.write(&path)?;
            return Err(error);
        }
        self.current.send_replace(Arc::new(new));
        Ok(())
    }
}

impl Phone {
    /// Durably sets how many cents of provisional money the owner will hold, and writes off the final losses so far.
    /// With 0, only a final payment is good enough. Raising the limit needs the PIN, and so does writing off a loss.
    pub async fn set_limit(&self, cents: u64) -> Result<(), Error> {
        let (losses, limit) = (self.look(|view| view.losses_to_write_off()).await?, self.limit.clone());
        let present = limit.get();
        if cents > present.cents || losses.iter().any(|loss| !present.written_off.contains(loss)) {
            self.spend_unlock(LockedOrder::new("limit", &cents))?;
        }
        let written = tokio::task::spawn_blocking(move || limit.set(cents, losses));
        written.await.unwrap_or_else(|stopped| Err(stopped.into())).map_err(Error::NotWritten)
    }
}

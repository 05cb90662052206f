//! How much the owner will risk on provisional money.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use kestrel_lattice::BlockId;
use tokio::sync::{Mutex, watch};

use crate::{Error, Phone, atomic_file};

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
    current: watch::Sender<Arc<Setting>>,
}

impl LimitFile {
    pub fn read(path: PathBuf) -> Self {
        let parse = |text: String| {
            let mut words = text.split_whitespace();
            let cents = words.next()?.parse().ok()?;
            // Earlier builds wrote a total here. Nothing says which losses that was for, so they count again.
            Some(Setting { cents, written_off: words.filter_map(|word| word.parse().ok()).collect() })
        };
        // A limit that cannot be read must not pass for a higher one.
        let otherwise = Setting { cents: if path.exists() { 0 } else { FIRST_LIMIT }, written_off: BTreeSet::new() };
        let setting = fs::read_to_string(&path).ok().and_then(parse).unwrap_or(otherwise);
        Self { path: Mutex::new(path), current: watch::Sender::new(Arc::new(setting)) }
    }

    pub fn get(&self) -> Arc<Setting> {
        self.current.borrow().clone()
    }

    /// Earlier write-offs stay, since a change of role can bring their payments back.
    fn set(&self, cents: u64, losses: Vec<BlockId>) -> io::Result<()> {
        let path = self.path.blocking_lock();
        let written_off = BTreeSet::from_iter(self.get().written_off.iter().copied().chain(losses));
        let lines = Vec::from_iter([cents.to_string()].into_iter().chain(written_off.iter().map(BlockId::to_string)));
        atomic_file::replace(&path, 0o600, lines.join("\n").as_bytes())?;
        self.current.send_replace(Arc::new(Setting { cents, written_off }));
        Ok(())
    }
}

impl Phone {
    /// Durably sets how many cents of provisional money the owner will hold, and writes off the final losses so far.
    /// With 0, only a final payment is good enough.
    pub async fn set_limit(&self, cents: u64) -> Result<(), Error> {
        let (losses, limit) = (self.look(|view| view.page.final_losses()).await?, self.limit.clone());
        let written = tokio::task::spawn_blocking(move || limit.set(cents, losses));
        written.await.unwrap_or_else(|stopped| Err(stopped.into())).map_err(Error::NotWritten)
    }
}

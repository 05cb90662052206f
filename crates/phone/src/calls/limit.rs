//! How much the owner will risk on provisional money.
//!
//! A lost or old data folder must not raise that limit. So it has a copy outside the folder, and the lower of the two counts.
//! Where neither can say what the limit was, it is 0 until the owner sets it again.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_device::Device;
use kestrel_lattice::BlockId;
use kestrel_store::Folder;
use serde::Serialize;
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

use crate::checked_file::{self, Stored};
use crate::{Error, LockedOrder, Phone};

/// In cents, until the owner sets her own, unless the agency's notice names another.
const FIRST_LIMIT: u64 = 10_000;

/// Where the owner's limit comes from.
// Of two files that differ, the earlier variant counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum LimitOrigin {
    /// The limit was lost with a phone or a file, and is 0 until she sets it again.
    Restored,
    /// She has set it.
    Chosen,
    /// She has never set one.
    Default,
}

/// What the owner has set.
pub struct Setting {
    pub cents: u64,
    pub origin: LimitOrigin,
    /// The losses that she has written off. They are named, since a total would pass to new losses once these left the history.
    pub written_off: BTreeSet<BlockId>,
}

/// That, and the file that keeps it: the limit, its origin, and then those ids.
pub struct LimitFile {
    path: Mutex<PathBuf>,
    /// Where its copy is kept up to date.
    copy: Option<PathBuf>,
    current: watch::Sender<Arc<Setting>>,
}

impl Setting {
    const DEFAULT: Self = Self::of(FIRST_LIMIT, LimitOrigin::Default);
    const UNKNOWN: Self = Self::of(0, LimitOrigin::Restored);

    const fn of(cents: u64, origin: LimitOrigin) -> Self {
        Self { cents, origin, written_off: BTreeSet::new() }
    }

    /// The limit in force. Only a default follows the agency's notice.
    pub fn cents_on(&self, device: &Device<Folder>) -> u64 {
        match (self.origin, device.notice().and_then(|notice| notice.terms().first_limit)) {
            (LimitOrigin::Default, Some(cents)) => cents,
            _ => self.cents,
        }
    }

    /// None if there is no such file. A limit that cannot be read must not pass for a higher one, so that is 0.
    fn read(path: &Path) -> Option<Self> {
        match checked_file::read(path, Self::parse) {
            Stored::Absent => None,
            Stored::Value(setting) => Some(setting),
            Stored::Damaged(_) => Some(Self::UNKNOWN),
        }
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(bytes).ok()?.split_whitespace();
        let mut setting = Self::of(words.next()?.parse().ok()?, LimitOrigin::Chosen);
        for word in words {
            match word {
                "default" => setting.origin = LimitOrigin::Default,
                "restored" => setting.origin = LimitOrigin::Restored,
                "chosen" => {}
                // Earlier builds wrote a total here. Nothing says which losses that was for, so they count again.
                total if total.parse::<u64>().is_ok() => {}
                loss => _ = setting.written_off.insert(loss.parse().ok()?),
            }
        }
        Some(setting)
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let origin = match self.origin {
            LimitOrigin::Restored => "restored",
            LimitOrigin::Chosen => "chosen",
            LimitOrigin::Default => "default",
        };
        let mut lines = vec![format!("{} {origin}", self.cents)];
        lines.extend(self.written_off.iter().map(BlockId::to_string));
        checked_file::write(path, lines.join("\n").as_bytes())
    }

    fn write_copy(&self, copy: &Path) -> io::Result<()> {
        Self::of(self.cents, self.origin).write(copy)
    }
}

/// Records in a [`crate::Config::limit_copy`] that the owner's limit is unknown, as it is for a key that has just been restored
/// from its phrase. She is then advised to accept only final payments until she sets one.
pub fn mark_limit_unknown(copy: &Path) -> io::Result<()> {
    Setting::UNKNOWN.write(copy)
}

/// Records in a [`crate::Config::limit_copy`] that its key is new, and has the default limit.
pub fn mark_limit_default(copy: &Path) -> io::Result<()> {
    Setting::DEFAULT.write(copy)
}

/// What such a file says of its limit. None if it is missing.
pub fn limit_origin_in(copy: &Path) -> Option<LimitOrigin> {
    Setting::read(copy).map(|setting| setting.origin)
}

/// Whether a file can be written, as a [`crate::Config::limit_copy`] must be.
pub fn can_keep_limit_copy(copy: &Path) -> bool {
    copy.parent().is_some_and(|folder| tempfile::tempfile_in(folder).is_ok())
}

impl LimitFile {
    /// `is_folder_empty` says that the data folder has nothing of this key's, which may have been used before.
    pub fn read(path: PathBuf, copy: Option<PathBuf>, is_folder_empty: bool) -> Self {
        // A copy that cannot be written may be out of date.
        let copy = copy.filter(|copy| can_keep_limit_copy(copy));
        let setting = match (Setting::read(&path), copy.as_deref().and_then(Setting::read)) {
            (Some(own), Some(copied)) => {
                Setting { cents: own.cents.min(copied.cents), origin: own.origin.min(copied.origin), ..own }
            }
            (Some(only), None) | (None, Some(only)) => only,
            (None, None) if is_folder_empty => {
                // The next start will no longer know that the folder was empty.
                if let Err(error) = mark_limit_unknown(&path) {
                    tracing::error!("cannot record that the owner's limit is unknown: {error}");
                }
                Setting::UNKNOWN
            }
            // Earlier builds wrote no file for the default.
            (None, None) => Setting::DEFAULT,
        };
        let file = Self { path: Mutex::new(path), copy, current: watch::Sender::new(Arc::new(setting)) };
        file.add_missing_copy();
        file
    }

    /// A key that has never run has lost no limit.
    pub fn declare_new_key(&mut self) -> io::Result<()> {
        let has_copy = self.copy.as_ref().is_some_and(|copy| copy.exists());
        if self.get().origin == LimitOrigin::Restored && !has_copy {
            Setting::DEFAULT.write(self.path.get_mut())?;
            self.current.send_replace(Arc::new(Setting::DEFAULT));
            self.add_missing_copy();
        }
        Ok(())
    }

    /// An unknown limit gets none, since the right folder may yet be put back.
    fn add_missing_copy(&self) {
        if let Some(copy) = self.copy.as_ref().filter(|copy| !copy.exists())
            && self.get().origin != LimitOrigin::Restored
            && let Err(error) = self.get().write_copy(copy)
        {
            tracing::warn!("cannot copy the owner's limit, which a lost data folder would set to 0: {error}");
        }
    }

    pub fn get(&self) -> Arc<Setting> {
        self.current.borrow().clone()
    }

    /// Earlier write-offs stay, since a change of role can bring their payments back.
    fn set(&self, cents: u64, losses: Vec<BlockId>) -> io::Result<()> {
        let path = self.path.blocking_lock();
        let written_off = BTreeSet::from_iter(self.get().written_off.iter().copied().chain(losses));
        let (old, new) = (self.get(), Setting { cents, origin: LimitOrigin::Chosen, written_off });
        if let Some(copy) = self.copy.as_ref().filter(|copy| Setting::read(copy).is_none_or(|it| it.cents > old.cents))
        {
            // Until both files have the new limit, one must have the old.
            old.write_copy(copy)?;
        }
        new.write(&path)?;
        if let Some(copy) = &self.copy
            && let Err(error) = new.write_copy(copy)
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
        let (losses, in_force) = self.look(|view| (view.losses_to_write_off(), view.limit())).await?;
        let (limit, present) = (self.limit.clone(), self.limit.get());
        if cents > in_force || losses.iter().any(|loss| !present.written_off.contains(loss)) {
            self.spend_unlock(LockedOrder::new("limit", &cents))?;
        }
        let written = tokio::task::spawn_blocking(move || limit.set(cents, losses));
        written.await.unwrap_or_else(|stopped| Err(stopped.into())).map_err(Error::NotWritten)
    }
}

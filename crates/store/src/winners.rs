//! The file of the winners that the ledger has named. It only grows, and a full node and a light wallet both read it.
//!
//! A batch is written before it takes effect, and synced before anybody hears of that, since it makes rejections final. Neighbours give
//! back whatever damage takes, so that stops no device.

use std::io;

use kestrel_lattice::StoredWinners;

use crate::{Disk, File, RecordLog};

/// Its name in a data folder. It is made when the first batch comes.
pub const WINNERS_FILE: &str = "winners.log";

/// Adds to that file.
pub struct WinnersFile<F> {
    log: Option<RecordLog<F>>,
}

impl<F: File> WinnersFile<F> {
    /// Syncs the file if there is one, since a process that was killed may not have.
    pub fn open(disk: &mut impl Disk<File = F>) -> io::Result<Self> {
        if disk.names()?.iter().any(|name| name == WINNERS_FILE) {
            disk.open(WINNERS_FILE)?.sync()?;
        }
        Ok(Self { log: None })
    }

    /// The batches of all ledger keys, in order of arrival. It changes nothing.
    pub fn read(disk: &mut impl Disk<File = F>) -> Vec<StoredWinners> {
        RecordLog::read(disk, WINNERS_FILE).map(|read| read.sound).unwrap_or_default()
    }

    /// Writes a batch, and says whether there was room.
    pub fn append(&mut self, disk: &mut impl Disk<File = F>, stored: &StoredWinners) -> bool {
        if self.log.is_none() {
            self.log = RecordLog::open::<StoredWinners>(disk, WINNERS_FILE.into()).ok().map(|(log, _)| log);
        }
        self.log.as_mut().is_some_and(|log| log.append(&[stored]).is_ok())
    }

    /// Makes every batch durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        self.log.as_mut().map_or(Ok(()), RecordLog::sync)
    }
}

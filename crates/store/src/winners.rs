//! The file of the winners that the ledger has named. It only grows, and a full node and a light wallet both read it.
//!
//! A batch is written before it takes effect, and synced before anybody hears of that, since it makes rejections final. For the same reason it is
//! written twice, so that one flipped bit takes no name. Neighbours give back whatever worse damage takes.

use std::io;

use kestrel_lattice::StoredWinners;

use crate::{Disk, File, ListFile, Written};

/// Its name in a data folder. It is made when the first batch comes.
pub const WINNERS_FILE: &str = "winners.log";

/// Adds to that file.
pub struct WinnersFile<F> {
    file: ListFile<StoredWinners, F>,
}

impl<F: File> WinnersFile<F> {
    /// Syncs the file if there is one, since a process that was killed may not have.
    pub fn open(disk: &mut impl Disk<File = F>) -> io::Result<Self> {
        Ok(Self { file: ListFile::open(disk, WINNERS_FILE)?.0 })
    }

    /// The batches of all ledger keys, in order of arrival. It changes nothing.
    pub fn read(disk: &mut impl Disk<File = F>) -> Vec<StoredWinners> {
        let mut batches: Vec<StoredWinners> = ListFile::read(disk, WINNERS_FILE).readable().unwrap_or_default();
        batches.dedup();
        batches
    }

    /// Writes a batch. After an error the caller must stop.
    pub fn append(&mut self, disk: &mut impl Disk<File = F>, stored: &StoredWinners) -> io::Result<Written> {
        self.file.append(disk, &[stored, stored])
    }

    /// Makes every batch durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }
}

//! The requests that the owner has opened. They are kept on disk, since a customer may pay while the stall's phone is off.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, Hash};
use kestrel_store::{Disk, Error, File, RecordLog, ReplaceError};
use kestrel_wallet::note::RequestName;

/// When more than the first number are open, the latest of the second stay so.
const MOST_OPEN: usize = 20_480;
const KEPT_OPEN: usize = 16_384;

/// A request records so many of the payments that were unclaimed when it was opened.
const MOST_UNCLAIMED: usize = 8;

/// A request's name, and its [`Opening::unclaimed`].
type Record = (RequestName, Option<Vec<Hash>>);

pub(super) struct Opening {
    /// Orders the requests by age.
    pub serial: u64,
    /// The number of the first payment since a client last opened it. None if the payments have been numbered afresh.
    pub first_number: Option<u32>,
    /// Whether it was open before that, as before a restart.
    is_resumed: bool,
    /// The payments that had come by then, and that neither a receive nor an answer shows to be old. None if too many had.
    unclaimed: Option<Vec<Hash>>,
}

impl Opening {
    /// Whether a payment that was first claimed after a restart is known to have come after the request was opened.
    pub fn was_open_before(&self, send: &Hash) -> bool {
        self.is_resumed && self.unclaimed.as_ref().is_some_and(|unclaimed| !unclaimed.contains(send))
    }
}

pub(super) struct OpenRequests<F> {
    file_name: String,
    /// Oldest first. A device that has never opened a request has no such file.
    log: Option<RecordLog<F>>,
    openings: BTreeMap<RequestName, Opening>,
    last_serial: u64,
}

impl<F: File> OpenRequests<F> {
    pub fn read(disk: &mut impl Disk<File = F>, owner: &Address) -> Result<Self, Error> {
        let file_name = format!("requests-{owner}.log");
        let (mut openings, mut last_serial) = (BTreeMap::new(), 0);
        for (name, unclaimed) in RecordLog::read::<Record>(disk, &file_name)?.sound {
            last_serial += 1;
            openings.insert(name, Opening { serial: last_serial, first_number: None, is_resumed: true, unclaimed });
        }
        Ok(Self { file_name, log: None, openings, last_serial })
    }

    pub fn get(&self, name: RequestName) -> Option<&Opening> {
        self.openings.get(&name)
    }

    /// That of the latest request, or 0.
    pub fn last_serial(&self) -> u64 {
        self.last_serial
    }

    /// Opens a request, or resumes it. After an error the device must stop.
    pub fn open(
        &mut self,
        disk: &mut impl Disk<File = F>,
        name: RequestName,
        next_number: u32,
        unclaimed: Vec<Hash>,
    ) -> io::Result<()> {
        if let Some(opening) = self.openings.get_mut(&name) {
            opening.first_number.get_or_insert(next_number);
            return Ok(());
        }
        self.last_serial += 1;
        let unclaimed = if unclaimed.len() <= MOST_UNCLAIMED { Some(unclaimed) } else { None };
        let record = (name, unclaimed.clone());
        let opening =
            Opening { serial: self.last_serial, first_number: Some(next_number), is_resumed: false, unclaimed };
        self.openings.insert(name, opening);
        self.write(disk, record)
    }

    pub fn forget_numbers(&mut self) {
        for opening in self.openings.values_mut() {
            (opening.first_number, opening.is_resumed) = (None, true);
        }
    }

    /// A request that a full disk has no room for is open until the next start.
    fn write(&mut self, disk: &mut impl Disk<File = F>, record: Record) -> io::Result<()> {
        let kept = if self.openings.len() > MOST_OPEN { Some(self.close_oldest()) } else { None };
        if self.log.is_none() {
            self.log = RecordLog::open::<Record>(disk, self.file_name.clone()).ok().map(|(log, _)| log);
        }
        let Some(log) = &mut self.log else { return Ok(()) };
        if log.append(&[record]).is_ok() {
            log.sync()?;
        }
        match kept.map(|records| log.replace(disk, &records)) {
            Some(Err(ReplaceError::Fatal(error))) => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns those that stay open, oldest first.
    fn close_oldest(&mut self) -> Vec<Record> {
        let mut names = Vec::from_iter(self.openings.keys().copied());
        names.sort_unstable_by_key(|name| self.openings[name].serial);
        for name in names.drain(..names.len() - KEPT_OPEN) {
            self.openings.remove(&name);
        }
        names.into_iter().map(|name| (name, self.openings[&name].unclaimed.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn the_latest_requests_stay_open_across_a_restart_however_many_came_before() {
        let name = |index: usize| RequestName::of_key(&index.to_le_bytes());
        for count in [MOST_OPEN + 1, 10 * MOST_OPEN] {
            let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
            let mut requests = OpenRequests::read(&mut disk, &owner).unwrap();
            (0..count).for_each(|index| requests.open(&mut disk, name(index), 0, Vec::new()).unwrap());
            let requests = OpenRequests::read(&mut disk, &owner).unwrap();
            assert!(requests.openings.len() <= MOST_OPEN && requests.get(name(0)).is_none());
            assert!((count - KEPT_OPEN..count).map(|index| requests.get(name(index)).unwrap().serial).is_sorted());
        }
    }
}

//! The requests that the owner has opened. They are kept on disk, since a customer may pay while the stall's phone is off.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, Amount, Hash};
use kestrel_store::{Disk, Error, File, RecordLog, ReplaceError};
use kestrel_wallet::note::RequestName;
use serde::{Deserialize, Serialize};

/// When more than the first number are open, the latest of the second stay so.
const MOST_OPEN: usize = 20_480;
const KEPT_OPEN: usize = 16_384;

type Record = (RequestName, Fact);

/// Something that was so when a request was opened.
#[derive(Serialize, Deserialize)]
enum Fact {
    /// The wallet was catching up.
    CatchingUp,
    /// Up to folder format 10, the payments that had come and were unclaimed. It is ignored.
    Unclaimed(Vec<Hash>),
    /// Up to folder format 10, how many payments the wallet log had claimed.
    Claims(usize),
    /// The number of the next arrival. This is written last, and without it every payment may be old.
    FirstArrival(u64),
    /// Its client records what it shows.
    Sale(TillSale),
}

/// A request whose client records what it shows. With this, any other client can finish the sale.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TillSale {
    /// The key that the request was opened under.
    pub key: String,
    /// What it asks for.
    pub amount: Option<Amount>,
}

pub(super) struct Opening {
    /// Orders the requests by age.
    serial: u64,
    /// See [`Fact::FirstArrival`].
    pub first_arrival: u64,
    /// See [`Fact::CatchingUp`].
    pub was_catching_up: bool,
    pub is_from_earlier_run: bool,
    pub sale: Option<TillSale>,
    /// Whether a client has asked about it in this run.
    is_in_use: bool,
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
        let records = RecordLog::read::<Record>(disk, &file_name)?.sound;
        let mut requests = Self { file_name, log: None, openings: BTreeMap::new(), last_serial: 0 };
        for record in records {
            requests.take_in(record);
        }
        Ok(requests)
    }

    fn take_in(&mut self, (name, fact): Record) {
        let opening = self.openings.entry(name).or_insert_with(|| {
            self.last_serial += 1;
            Opening {
                serial: self.last_serial,
                first_arrival: u64::MAX,
                was_catching_up: false,
                is_from_earlier_run: true,
                sale: None,
                is_in_use: false,
            }
        });
        match fact {
            Fact::CatchingUp => opening.was_catching_up = true,
            Fact::Unclaimed(_) => {}
            // What was unclaimed at the upgrade arrives while the wallet catches up, and is then for the owner to count.
            Fact::Claims(_) => (opening.first_arrival, opening.was_catching_up) = (0, true),
            Fact::FirstArrival(number) => opening.first_arrival = number,
            Fact::Sale(sale) => opening.sale = Some(sale),
        }
    }

    pub fn get(&self, name: RequestName) -> Option<&Opening> {
        self.openings.get(&name)
    }

    pub fn is_empty(&self) -> bool {
        self.openings.is_empty()
    }

    /// A client asks about a request. Says whether it is open, and one has done so before in this run.
    pub fn resume(&mut self, name: RequestName) -> bool {
        let Some(opening) = self.openings.get_mut(&name) else { return false };
        std::mem::replace(&mut opening.is_in_use, true)
    }

    /// Opens a request that is not open. After an error the device must stop.
    pub fn open(
        &mut self,
        disk: &mut impl Disk<File = F>,
        name: RequestName,
        first_arrival: u64,
        was_catching_up: bool,
        sale: Option<TillSale>,
    ) -> io::Result<()> {
        self.last_serial += 1;
        let serial = self.last_serial;
        let opening =
            Opening { serial, first_arrival, was_catching_up, is_from_earlier_run: false, sale, is_in_use: true };
        let records = opening.records(name);
        self.openings.insert(name, opening);
        self.write(disk, &records)
    }

    /// A request that a full disk has no room for is open until the next start.
    fn write(&mut self, disk: &mut impl Disk<File = F>, records: &[Record]) -> io::Result<()> {
        let kept = if self.openings.len() > MOST_OPEN { Some(self.close_oldest()) } else { None };
        if self.log.is_none() {
            self.log = RecordLog::open::<Record>(disk, self.file_name.clone()).ok().map(|(log, _)| log);
        }
        let Some(log) = &mut self.log else { return Ok(()) };
        if log.append(records).is_ok() {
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
        names.into_iter().flat_map(|name| self.openings[&name].records(name)).collect()
    }
}

impl Opening {
    fn records(&self, name: RequestName) -> Vec<Record> {
        let mut facts = Vec::from_iter(self.sale.clone().map(Fact::Sale));
        if self.was_catching_up {
            facts.push(Fact::CatchingUp);
        }
        facts.push(Fact::FirstArrival(self.first_arrival));
        facts.into_iter().map(|fact| (name, fact)).collect()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    fn name(index: usize) -> RequestName {
        RequestName::of_key(&index.to_le_bytes())
    }

    #[test]
    fn a_restart_does_not_change_which_payments_came_before_a_request() {
        let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
        let mut running = OpenRequests::read(&mut disk, &owner).unwrap();
        let sale = TillSale { key: "rice".into(), amount: Amount::try_from(500).ok() };
        let openings = [(0, false, None), (9, true, None), (9, false, Some(sale)), (200, false, None)];
        for (index, (first, is_catching_up, sale)) in openings.clone().into_iter().enumerate() {
            running.open(&mut disk, name(index), first, is_catching_up, sale).unwrap();
        }
        for requests in [OpenRequests::read(&mut disk, &owner).unwrap(), running] {
            for (index, expected) in openings.iter().enumerate() {
                let opening = requests.get(name(index)).unwrap();
                assert_eq!((opening.first_arrival, opening.was_catching_up, opening.sale.clone()), *expected);
            }
        }
    }

    #[test]
    fn a_request_of_folder_format_10_stays_open_and_counts_nothing_by_itself_that_came_before_the_upgrade() {
        let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
        let old = [(name(0), Fact::Unclaimed(vec![Hash([1; 32])])), (name(0), Fact::Claims(3))];
        OpenRequests::read(&mut disk, &owner).unwrap().write(&mut disk, &old).unwrap();
        let requests = OpenRequests::read(&mut disk, &owner).unwrap();
        let opening = requests.get(name(0)).unwrap();
        assert_eq!((opening.first_arrival, opening.was_catching_up), (0, true));
    }

    #[test]
    fn the_latest_requests_stay_open_across_a_restart_however_many_came_before() {
        for count in [MOST_OPEN + 1, 10 * MOST_OPEN] {
            let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
            let mut requests = OpenRequests::read(&mut disk, &owner).unwrap();
            (0..count).for_each(|index| requests.open(&mut disk, name(index), 1, false, None).unwrap());
            let requests = OpenRequests::read(&mut disk, &owner).unwrap();
            assert!(requests.openings.len() <= MOST_OPEN && requests.get(name(0)).is_none());
            assert!((count - KEPT_OPEN..count).map(|index| requests.get(name(index)).unwrap().serial).is_sorted());
            assert_eq!(requests.get(name(count - KEPT_OPEN)).unwrap().first_arrival, 1);
        }
    }
}

//! The requests that the owner has opened. They are kept on disk, since a customer may pay while the stall's phone is off.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, Amount, Hash};
use kestrel_store::{Disk, Error, File, ListFile, Written};
use kestrel_wallet::note::RequestName;
use serde::{Deserialize, Serialize};

/// When more than the first number are open, the latest of the second stay so.
const MOST_OPEN: usize = 20_480;
const KEPT_OPEN: usize = 16_384;

/// So many payments go into one [`Fact::Unclaimed`].
const UNCLAIMED_IN_A_RECORD: usize = 256;

type Record = (RequestName, Fact);

/// Something that was so when a request was opened.
#[derive(Serialize, Deserialize)]
enum Fact {
    /// Up to folder format 11, the wallet was catching up.
    CatchingUp,
    /// Up to folder format 10, the payments that had come and were unclaimed, besides those of earlier requests.
    Unclaimed(Vec<Hash>),
    /// Up to folder format 10, how many payments the wallet log had claimed.
    Claims(usize),
    /// Up to folder format 11, the number of the next arrival. Without it every payment may be old.
    FirstArrival(u64),
    /// Up to folder format 11, its client records what it shows.
    Sale(TillSale),
    /// All of that in one record, so that damage takes a request whole or not at all.
    Opened { first_arrival: u64, was_catching_up: bool, sale: Option<TillSale> },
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
    /// See [`Fact::Claims`]. A request that has this was opened before any arrival had a number.
    claims: Option<usize>,
    /// See [`Fact::CatchingUp`].
    pub was_catching_up: bool,
    pub is_from_earlier_run: bool,
    pub sale: Option<TillSale>,
    /// Whether a client has asked about it in this run.
    is_in_use: bool,
}

pub(super) struct OpenRequests<F> {
    /// Oldest first.
    file: ListFile<Record, F>,
    openings: BTreeMap<RequestName, Opening>,
    /// The payments of each [`Fact::Unclaimed`], with the serial of the first request that found them so.
    unclaimed: BTreeMap<Hash, u64>,
    last_serial: u64,
}

impl<F: File> OpenRequests<F> {
    pub fn read(disk: &mut impl Disk<File = F>, owner: &Address) -> Result<Self, Error> {
        let (file, stored) = ListFile::open(disk, format!("requests-{owner}.log"))?;
        let mut requests = Self { file, openings: BTreeMap::new(), unclaimed: BTreeMap::new(), last_serial: 0 };
        // A request that is lost is opened again, and every payment until then may be an old one.
        for record in stored.readable().unwrap_or_default() {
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
                claims: None,
                was_catching_up: false,
                is_from_earlier_run: true,
                sale: None,
                is_in_use: false,
            }
        });
        match fact {
            Fact::CatchingUp => opening.was_catching_up = true,
            Fact::Unclaimed(sends) => {
                for send in sends {
                    self.unclaimed.entry(send).or_insert(opening.serial);
                }
            }
            Fact::Claims(count) => (opening.first_arrival, opening.claims) = (0, Some(count)),
            Fact::FirstArrival(number) => opening.first_arrival = number,
            Fact::Sale(sale) => opening.sale = Some(sale),
            Fact::Opened { first_arrival, was_catching_up, sale } => {
                (opening.first_arrival, opening.was_catching_up, opening.sale) = (first_arrival, was_catching_up, sale);
            }
        }
    }

    pub fn get(&self, name: RequestName) -> Option<&Opening> {
        self.openings.get(&name)
    }

    /// Whether a payment reached this disk after a request was opened. `arrival` is the number of its arrival, and `rank`
    /// its place among the wallet log's claims.
    pub fn came_after(&self, opening: &Opening, send: &Hash, arrival: Option<u64>, rank: Option<usize>) -> bool {
        let has_arrived_since = arrival.is_some_and(|number| number >= opening.first_arrival);
        let Some(claims) = opening.claims else { return has_arrived_since };
        let was_waiting = self.unclaimed.get(send).is_some_and(|serial| *serial <= opening.serial);
        !was_waiting && rank.map_or(has_arrived_since, |rank| rank >= claims)
    }

    pub fn is_empty(&self) -> bool {
        self.openings.is_empty()
    }

    /// A client asks about a request. Says whether it is open, and one has done so before in this run.
    pub fn resume(&mut self, name: RequestName) -> bool {
        let Some(opening) = self.openings.get_mut(&name) else { return false };
        std::mem::replace(&mut opening.is_in_use, true)
    }

    /// Opens a request that is not open, unless the disk has no room for it. After an error the device must stop.
    pub fn open(
        &mut self,
        disk: &mut impl Disk<File = F>,
        name: RequestName,
        first_arrival: u64,
        was_catching_up: bool,
        sale: Option<TillSale>,
    ) -> io::Result<Written> {
        self.last_serial += 1;
        let serial = self.last_serial;
        let opening = Opening {
            serial,
            first_arrival,
            claims: None,
            was_catching_up,
            is_from_earlier_run: false,
            sale,
            is_in_use: true,
        };
        if self.file.commit(disk, &opening.records(name))? == Written::NoRoom {
            return Ok(Written::NoRoom);
        }
        self.openings.insert(name, opening);
        if self.openings.len() > MOST_OPEN {
            let kept = self.close_oldest();
            // With no room for the shorter file, the longer one will do.
            _ = self.file.replace(disk, &kept)?;
        }
        Ok(Written::Done)
    }

    /// Returns those that stay open, oldest first.
    fn close_oldest(&mut self) -> Vec<Record> {
        let mut names = Vec::from_iter(self.openings.keys().copied());
        names.sort_unstable_by_key(|name| self.openings[name].serial);
        for name in names.drain(..names.len() - KEPT_OPEN) {
            self.openings.remove(&name);
        }
        let oldest = self.openings[&names[0]].serial;
        let mut by_serial = BTreeMap::<u64, Vec<Hash>>::new();
        for (send, serial) in &self.unclaimed {
            by_serial.entry(oldest.max(*serial)).or_default().push(*send);
        }
        let mut records = Vec::new();
        for name in names {
            let opening = &self.openings[&name];
            let unclaimed = by_serial.remove(&opening.serial).filter(|_| opening.claims.is_some()).unwrap_or_default();
            records
                .extend(unclaimed.chunks(UNCLAIMED_IN_A_RECORD).map(|sends| (name, Fact::Unclaimed(sends.to_vec()))));
            records.extend(opening.records(name));
        }
        records
    }
}

impl Opening {
    fn records(&self, name: RequestName) -> Vec<Record> {
        let Self { first_arrival, was_catching_up, .. } = *self;
        let opened = Fact::Opened { first_arrival, was_catching_up, sale: self.sale.clone() };
        [opened].into_iter().chain(self.claims.map(Fact::Claims)).map(|fact| (name, fact)).collect()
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
            _ = running.open(&mut disk, name(index), first, is_catching_up, sale).unwrap();
        }
        for requests in [OpenRequests::read(&mut disk, &owner).unwrap(), running] {
            for (index, expected) in openings.iter().enumerate() {
                let opening = requests.get(name(index)).unwrap();
                assert_eq!((opening.first_arrival, opening.was_catching_up, opening.sale.clone()), *expected);
            }
        }
    }

    #[test]
    fn a_request_of_folder_format_10_knows_which_payments_came_after_it_also_once_older_ones_are_closed() {
        let (waiting, other) = (Hash([1; 32]), Hash([2; 32]));
        for count in [2, MOST_OPEN] {
            let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
            let mut old = vec![(name(0), Fact::Unclaimed(vec![waiting]))];
            old.extend((0..count).map(|index| (name(index), Fact::Claims(3))));
            _ = OpenRequests::read(&mut disk, &owner).unwrap().file.commit(&mut disk, &old).unwrap();
            _ = OpenRequests::read(&mut disk, &owner).unwrap().open(&mut disk, name(count), 0, false, None).unwrap();
            let requests = OpenRequests::read(&mut disk, &owner).unwrap();
            assert_eq!(requests.get(name(0)).is_some(), count < MOST_OPEN);
            let opening = requests.get(name(count - 1)).unwrap();
            let came_after = |send, arrival, rank| requests.came_after(opening, send, arrival, rank);
            assert!(came_after(&other, None, Some(3)) && came_after(&other, Some(0), None));
            assert!(!came_after(&other, None, Some(2)) && !came_after(&other, None, None));
            assert!(!came_after(&waiting, None, Some(3)) && !came_after(&waiting, Some(0), None));
            assert!(!requests.came_after(requests.get(name(count)).unwrap(), &other, None, Some(3)));
        }
    }

    #[test]
    fn the_latest_requests_stay_open_across_a_restart_however_many_came_before() {
        for count in [MOST_OPEN + 1, 10 * MOST_OPEN] {
            let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
            let mut requests = OpenRequests::read(&mut disk, &owner).unwrap();
            (0..count).for_each(|index| _ = requests.open(&mut disk, name(index), 1, false, None).unwrap());
            let requests = OpenRequests::read(&mut disk, &owner).unwrap();
            assert!(requests.openings.len() <= MOST_OPEN && requests.get(name(0)).is_none());
            assert!((count - KEPT_OPEN..count).map(|index| requests.get(name(index)).unwrap().serial).is_sorted());
            assert_eq!(requests.get(name(count - KEPT_OPEN)).unwrap().first_arrival, 1);
        }
    }
}

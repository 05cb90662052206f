//! The requests that the owner has opened. They are kept on disk, since a customer may pay while the stall's phone is off.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, Hash};
use kestrel_store::{Disk, Error, File, RecordLog, ReplaceError};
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
    /// The wallet was catching up.
    CatchingUp,
    /// These payments had come and were unclaimed, besides those that earlier requests have recorded.
    Unclaimed(Vec<Hash>),
    /// The wallet log had claimed so many payments. This is written last, and without it every payment may be old.
    Claims(usize),
}

/// The payments that have come before a request.
pub(super) struct Earlier {
    /// How many the wallet log has claimed.
    pub claims: usize,
    pub unclaimed: Vec<Hash>,
    /// False while the wallet is catching up, since more may then come back.
    pub is_complete: bool,
}

pub(super) struct Opening {
    /// Orders the requests by age.
    pub serial: u64,
    /// The number of the first payment since a client last opened it. None if the payments have been numbered afresh.
    pub first_number: Option<u32>,
    /// Whether it was open before that, as before a restart.
    pub is_resumed: bool,
    /// See [`Fact::CatchingUp`].
    pub was_catching_up: bool,
    /// See [`Fact::Claims`].
    claims: Option<usize>,
}

pub(super) struct OpenRequests<F> {
    file_name: String,
    /// Oldest first. A device that has never opened a request has no such file.
    log: Option<RecordLog<F>>,
    openings: BTreeMap<RequestName, Opening>,
    /// The payments that a request has found unclaimed, each with the serial of the first that did.
    unclaimed: BTreeMap<Hash, u64>,
    last_serial: u64,
}

impl<F: File> OpenRequests<F> {
    pub fn read(disk: &mut impl Disk<File = F>, owner: &Address) -> Result<Self, Error> {
        let file_name = format!("requests-{owner}.log");
        let records = RecordLog::read::<Record>(disk, &file_name)?.sound;
        let mut requests =
            Self { file_name, log: None, openings: BTreeMap::new(), unclaimed: BTreeMap::new(), last_serial: 0 };
        for record in &records {
            requests.take_in(record, None);
        }
        Ok(requests)
    }

    fn take_in(&mut self, (name, fact): &Record, first_number: Option<u32>) {
        let opening = self.openings.entry(*name).or_insert_with(|| {
            self.last_serial += 1;
            let is_resumed = first_number.is_none();
            Opening { serial: self.last_serial, first_number, is_resumed, was_catching_up: false, claims: None }
        });
        match fact {
            Fact::CatchingUp => opening.was_catching_up = true,
            Fact::Unclaimed(sends) => {
                for send in sends {
                    self.unclaimed.entry(*send).or_insert(opening.serial);
                }
            }
            Fact::Claims(count) => opening.claims = Some(*count),
        }
    }

    /// Whether this disk may have had a payment when a request was opened. `rank` is its place among the wallet log's claims.
    pub fn came_before(&self, opening: &Opening, send: &Hash, rank: Option<usize>) -> bool {
        let Some(claims) = opening.claims else { return true };
        rank.is_some_and(|rank| rank < claims)
            || self.unclaimed.get(send).is_some_and(|serial| *serial <= opening.serial)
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
        earlier: Earlier,
    ) -> io::Result<()> {
        if let Some(opening) = self.openings.get_mut(&name) {
            opening.first_number.get_or_insert(next_number);
            return Ok(());
        }
        let mut unclaimed = earlier.unclaimed;
        unclaimed.retain(|send| !self.unclaimed.contains_key(send));
        let records = records_of(name, !earlier.is_complete, &unclaimed, Some(earlier.claims));
        for record in &records {
            self.take_in(record, Some(next_number));
        }
        self.write(disk, &records)
    }

    pub fn forget_numbers(&mut self) {
        for opening in self.openings.values_mut() {
            (opening.first_number, opening.is_resumed) = (None, true);
        }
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
        let oldest = self.openings[&names[0]].serial;
        let mut by_serial = BTreeMap::<u64, Vec<Hash>>::new();
        for (send, serial) in &self.unclaimed {
            by_serial.entry(oldest.max(*serial)).or_default().push(*send);
        }
        let mut records = Vec::new();
        for name in names {
            let opening = &self.openings[&name];
            let unclaimed = by_serial.remove(&opening.serial).unwrap_or_default();
            records.extend(records_of(name, opening.was_catching_up, &unclaimed, opening.claims));
        }
        records
    }
}

fn records_of(name: RequestName, was_catching_up: bool, unclaimed: &[Hash], claims: Option<usize>) -> Vec<Record> {
    let mut facts =
        Vec::from_iter(unclaimed.chunks(UNCLAIMED_IN_A_RECORD).map(|sends| Fact::Unclaimed(sends.to_vec())));
    if was_catching_up {
        facts.push(Fact::CatchingUp);
    }
    facts.extend(claims.map(Fact::Claims));
    facts.into_iter().map(|fact| (name, fact)).collect()
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    fn name(index: usize) -> RequestName {
        RequestName::of_key(&index.to_le_bytes())
    }

    fn earlier(claims: usize, unclaimed: u8) -> Earlier {
        Earlier { claims, unclaimed: (0..unclaimed).map(|byte| Hash([byte; 32])).collect(), is_complete: true }
    }

    #[test]
    fn a_restart_does_not_change_which_payments_came_before_a_request() {
        let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
        let mut running = OpenRequests::read(&mut disk, &owner).unwrap();
        let openings = [(0, 0), (3, 9), (3, 9), (7, 200)];
        for (index, (claims, unclaimed)) in openings.into_iter().enumerate() {
            running.open(&mut disk, name(index), 0, earlier(claims, unclaimed)).unwrap();
        }
        for requests in [OpenRequests::read(&mut disk, &owner).unwrap(), running] {
            for (index, (claims, unclaimed)) in openings.into_iter().enumerate() {
                let opening = requests.get(name(index)).unwrap();
                for byte in 0..=200 {
                    assert_eq!(requests.came_before(opening, &Hash([byte; 32]), None), byte < unclaimed);
                    let rank = usize::from(byte);
                    assert_eq!(requests.came_before(opening, &Hash([255; 32]), Some(rank)), rank < claims);
                }
            }
        }
    }

    #[test]
    fn the_latest_requests_stay_open_across_a_restart_however_many_came_before() {
        for count in [MOST_OPEN + 1, 10 * MOST_OPEN] {
            let (mut disk, owner) = (MemoryDisk::default(), Address([1; 32]));
            let mut requests = OpenRequests::read(&mut disk, &owner).unwrap();
            (0..count).for_each(|index| requests.open(&mut disk, name(index), 0, earlier(0, 1)).unwrap());
            let requests = OpenRequests::read(&mut disk, &owner).unwrap();
            assert!(requests.openings.len() <= MOST_OPEN && requests.get(name(0)).is_none());
            assert!((count - KEPT_OPEN..count).map(|index| requests.get(name(index)).unwrap().serial).is_sorted());
            assert!(requests.came_before(requests.get(name(count - KEPT_OPEN)).unwrap(), &Hash([0; 32]), None));
        }
    }
}

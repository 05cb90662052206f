//! An agency and a kiosk, each with its books in a folder, for the tests of the uplink and of erasure.

use std::fs;
use std::path::PathBuf;

use kestrel_agency::books::{
    Books, Details, FILE, Household, Imported, KioskAnswer, KioskHealth, KioskList, KioskQuery,
};
use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Address, KioskTerms, Network, SecretKey};
use kestrel_wallet::Identity;
use tempfile::TempDir;

pub struct Offices {
    pub network: Network,
    pub key: SecretKey,
    pub kiosk: Identity,
    pub town: TempDir,
    pub valley: TempDir,
}

/// Numbers over 255 too.
pub fn account(number: u16) -> Address {
    let mut address = Address([7; 32]);
    address.0[..2].copy_from_slice(&number.to_le_bytes());
    address
}

/// Whether any file in a folder has these bytes, in any capitals.
pub fn has_bytes(folder: &TempDir, wanted: &[u8]) -> bool {
    let mut files = fs::read_dir(folder.path()).unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap());
    files.any(|file| file.windows(wanted.len()).any(|part| part.eq_ignore_ascii_case(wanted)))
}

impl Offices {
    pub fn new(quota: u32) -> Self {
        let fixture = Fixture::new(1);
        let (network, agency, key) = (fixture.network.clone(), fixture.key(0), fixture.key(1));
        let certificate = network.certify_within(&agency, key.public(), KioskTerms::new(quota, 0, 9).unwrap());
        let kiosk = Identity { enrolment: Some(network.enrol(&key, Some(certificate), key.public())), key };
        Self { network, key: agency, kiosk, town: tempfile::tempdir().unwrap(), valley: tempfile::tempdir().unwrap() }
    }

    pub fn books(&self) -> Books {
        Books::open(&self.town.path().join(FILE)).unwrap().with_key(&self.key)
    }

    pub fn desk_file(&self) -> PathBuf {
        self.valley.path().join(FILE)
    }

    pub fn desk(&self) -> Books {
        Books::open(&self.desk_file()).unwrap()
    }

    pub fn enrol(&self, number: u16, time: u64, details: Details) {
        self.desk().record_enrolment(&self.network, &self.kiosk.key, (account(number), time), Some(details)).unwrap();
    }

    pub fn list(&self) -> Vec<u8> {
        self.desk().kiosk_list(&self.network, &self.kiosk, 9).unwrap()
    }

    pub fn read(&self, list: &[u8]) -> Imported {
        self.books().import(&KioskList::open(&self.network, &self.key, list).unwrap(), false).unwrap()
    }

    pub fn household(&self, number: u16) -> Household {
        self.books().household(&account(number)).unwrap().unwrap()
    }

    /// The kiosk's answer to a query for the next page, as it travels.
    pub fn next_page(&self) -> Vec<u8> {
        let after = self.books().cursor(&self.kiosk.address()).unwrap();
        let query = KioskQuery { after, wants_page: true, ..KioskQuery::default() }.sign(&self.network, &self.key);
        let query = KioskQuery::open(&self.network, &query).unwrap();
        let health = KioskHealth { version: "1".into(), backlog: 0, free_bytes: None };
        query.answer(&self.network, &self.kiosk, health, self.desk().page(&query).unwrap(), 9).unwrap()
    }

    pub fn open(&self, page: &[u8]) -> KioskAnswer {
        KioskAnswer::open(&self.network, &self.key, page).unwrap()
    }

    /// Reads pages until none is left, or one is refused. Returns how many it has read.
    pub fn fetch(&self) -> usize {
        let pages = std::iter::repeat_with(|| self.open(&self.next_page())).take_while(KioskAnswer::has_page);
        pages.take_while(|page| self.books().import_page(page, false).unwrap().is_some()).count()
    }
}

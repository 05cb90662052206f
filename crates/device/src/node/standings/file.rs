//! The file of standings. Neighbours give back whatever it loses, so neither damage nor a full disk stops a device.

use std::collections::BTreeSet;
use std::io;

use kestrel_lattice::{Address, Network};
use kestrel_proof::{AccountStanding, Standings};
use kestrel_store::{Disk, File, ListFile, Written};

use crate::message::standing::{KeyTag, key_tag};

/// The file of standings in a data folder. It is made when the first one comes.
pub const STANDINGS_FILE: &str = "standings.log";
/// The file is rewritten once it has this many records more than twice the number that count.
const SPARE_RECORDS: usize = 256;

type Record = (KeyTag, AccountStanding);

pub(crate) struct StandingsFile<F> {
    file: ListFile<Record, F>,
    records: usize,
    /// The accounts whose latest standing it lacks.
    unsaved: BTreeSet<Address>,
}

impl<F: File> StandingsFile<F> {
    /// Reads the standings that this ledger key has signed.
    pub fn open(disk: &mut impl Disk<File = F>, key: KeyTag) -> (Self, Vec<AccountStanding>) {
        let records = ListFile::<Record, F>::read(disk, STANDINGS_FILE).readable().unwrap_or_default();
        let file = Self { file: ListFile::named(STANDINGS_FILE), records: records.len(), unsaved: BTreeSet::new() };
        (file, records.into_iter().filter(|(tag, _)| *tag == key).map(|(_, standing)| standing).collect())
    }

    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    pub fn note(&mut self, account: Address) {
        self.unsaved.insert(account);
    }

    /// Makes the new standings durable, if there is room. An error is a failed sync, after which the device must stop.
    pub fn save(&mut self, disk: &mut impl Disk<File = F>, network: &Network, standings: &Standings) -> io::Result<()> {
        if self.unsaved.is_empty() {
            return Ok(());
        }
        let key = key_tag(network);
        if self.records > 2 * standings.iter().len() + SPARE_RECORDS {
            let all = Vec::from_iter(standings.iter().map(|standing| (key, standing)));
            // With no room for it, the old file goes on growing for as long again.
            self.records = all.len();
            if self.file.replace(disk, &all)? == Written::Done {
                self.unsaved.clear();
            }
        }
        let new = Vec::from_iter(self.unsaved.iter().filter_map(|account| Some((key, standings.get(account)?))));
        if self.file.commit(disk, &new)? == Written::Done {
            self.records += new.len();
            self.unsaved.clear();
        }
        Ok(())
    }
}

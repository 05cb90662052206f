//! When each checkpoint first counted on this full node, by its own clock. No block says that, and a send's date is only its
//! payer's word.
//!
//! A record says that all checkpoints up to a number counted by some minute. So one that is lost makes a date later, and never
//! earlier. The file gets at most one a minute, and is not synced.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use kestrel_device::Device;
use kestrel_lattice::Network;
use kestrel_store::Folder;

const FILE: &str = "checkpoint-dates";
const RECORD_BYTES: usize = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Record {
    checkpoint: u64,
    /// In minutes since 1970. None if the node has only caught up, or did not keep dates yet.
    minute: Option<u32>,
    /// How often the ledger's key had been replaced. A new key uses some numbers again.
    ledger_keys: u32,
}

pub struct CheckpointDates {
    path: PathBuf,
    latest: Option<Record>,
    is_latest_written: bool,
    was_caught_up: bool,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = self.checkpoint.to_le_bytes().to_vec();
        bytes.extend([self.minute.unwrap_or(0), self.ledger_keys].into_iter().flat_map(u32::to_le_bytes));
        let checksum = blake3::hash(&bytes);
        bytes.extend(&checksum.as_bytes()[..4]);
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (checkpoint, rest) = bytes.split_first_chunk()?;
        let (minute, rest) = rest.split_first_chunk()?;
        let record = Self {
            checkpoint: u64::from_le_bytes(*checkpoint),
            minute: Some(u32::from_le_bytes(*minute)).filter(|minute| *minute > 0),
            ledger_keys: u32::from_le_bytes(*rest.first_chunk()?),
        };
        if record.encode() == bytes { Some(record) } else { None }
    }

    /// The last of its checkpoints that no later ledger key has voided.
    fn last_standing(&self, network: &Network) -> u64 {
        let later_keys = network.successors().iter().skip(self.ledger_keys as usize);
        later_keys.map(|key| key.after).fold(self.checkpoint, u64::min)
    }
}

impl CheckpointDates {
    pub fn open(data: &Path) -> Self {
        let path = data.join(FILE);
        let latest = read(&path).pop();
        Self { was_caught_up: latest.is_some(), path, latest, is_latest_written: true }
    }

    /// Call it after each flush, and before any client hears of that.
    pub fn poll(&mut self, device: &Device<Folder>, minute: u32) {
        let Some(lattice) = device.lattice_if_full() else { return };
        let (checkpoint, ledger_keys) = (lattice.last_checkpoint().0, lattice.network().successors().len() as u32);
        self.note(Record { checkpoint, minute: if self.was_caught_up { Some(minute) } else { None }, ledger_keys });
        self.was_caught_up = lattice.store().is_caught_up();
    }

    fn note(&mut self, now: Record) {
        let earlier = self.latest.map_or((0, now.ledger_keys), |latest| (latest.checkpoint, latest.ledger_keys));
        if self.latest.is_some_and(|latest| (latest.minute, latest.ledger_keys) != (now.minute, now.ledger_keys)) {
            self.write_latest();
        }
        if earlier != (now.checkpoint, now.ledger_keys) {
            (self.latest, self.is_latest_written) = (Some(now), false);
        }
    }

    /// A full disk costs only the precision of a date.
    pub fn write_latest(&mut self) {
        if let Some(latest) = self.latest
            && !self.is_latest_written
        {
            let file = fs::File::options().append(true).create(true).open(&self.path);
            _ = file.and_then(|mut file| file.write_all(&latest.encode()));
            self.is_latest_written = true;
        }
    }

    /// Rising numbers, each with the minute by which the checkpoints up to it counted here, if that is known.
    pub fn all(&self, network: &Network) -> Vec<(u64, Option<u32>)> {
        let mut dates = Vec::new();
        for record in read(&self.path).into_iter().chain(self.latest) {
            let last = record.last_standing(network);
            if last > dates.last().map_or(0, |(earlier, _)| *earlier) {
                dates.push((last, record.minute));
            }
        }
        dates
    }
}

/// Skips whatever is torn or damaged.
fn read(path: &Path) -> Vec<Record> {
    let (bytes, mut records, mut at) = (fs::read(path).unwrap_or_default(), Vec::new(), 0);
    while let Some(window) = bytes.get(at..at + RECORD_BYTES) {
        let record = Record::decode(window);
        at += if record.is_some() { RECORD_BYTES } else { 1 };
        records.extend(record);
    }
    records
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::SecretKey;

    use super::*;

    #[test]
    fn each_minute_keeps_its_last_checkpoint_and_damage_makes_no_date_earlier() {
        let folder = tempfile::tempdir().unwrap();
        let [agency, ledger] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
        let (network, mut dates) = (Network::new(agency, ledger), CheckpointDates::open(folder.path()));
        for (checkpoint, minute) in
            [(3, None), (4, Some(10)), (6, Some(10)), (6, Some(11)), (7, Some(12)), (9, Some(13))]
        {
            dates.note(Record { checkpoint, minute, ledger_keys: 0 });
        }
        assert_eq!(dates.all(&network), [(3, None), (6, Some(10)), (7, Some(12)), (9, Some(13))]);

        dates.write_latest();
        let mut bytes = fs::read(folder.path().join(FILE)).unwrap();
        assert_eq!(bytes.len(), 4 * RECORD_BYTES);
        bytes.remove(RECORD_BYTES + 3);
        fs::write(folder.path().join(FILE), bytes).unwrap();
        assert_eq!(CheckpointDates::open(folder.path()).all(&network), [(3, None), (7, Some(12)), (9, Some(13))]);
    }
}

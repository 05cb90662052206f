//! The files that one role writes and the other reads too.

use kestrel_lattice::{Address, Network};
use kestrel_light::Record;
use kestrel_store::{Disk, Error, RecordLog, Records};

/// The file of state roots in a data folder.
pub const ROOTS_FILE: &str = "state-roots.log";

pub(crate) fn log_name(owner: &Address) -> String {
    format!("light-{owner}.log")
}

/// The name of a stand-in's log.
pub fn stand_in_log(owner: &Address) -> String {
    format!("stand-in-{owner}.log")
}

/// What a start may believe of a light wallet's log.
pub(crate) struct ReadLog {
    pub records: Vec<Record>,
    pub dropped_bytes: usize,
    pub is_damaged: bool,
}

/// Reads a light wallet's log, and changes nothing.
///
/// A damaged log no longer shows that the wallet knows its owner's chain. Of the records after the damage, only those are
/// kept that it needs as a witness. The others may rest on what was lost, and peers can give them back.
pub(crate) fn read_log(disk: &mut impl Disk, network: &Network, name: &str) -> Result<ReadLog, Error> {
    let Records { sound: mut records, dropped_bytes, after_damage, .. } = RecordLog::read::<Record>(disk, name)?;
    if records.first().is_some_and(|first| !first.is_of(network)) {
        return Err(Error::OtherNetwork);
    }
    let is_damaged = after_damage.is_some();
    if let Some(later) = after_damage {
        if records.is_empty() {
            records.push(Record::of_network(network));
        }
        records.retain(|record| !matches!(record, Record::Restored));
        records.extend(later.into_iter().filter(Record::is_needed_by_witness));
    }
    Ok(ReadLog { records, dropped_bytes, is_damaged })
}

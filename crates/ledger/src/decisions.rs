//! What entries record besides blocks: the agency's closing orders, the use of their quota, and the upgrade's write-off.
//!
//! These decide something irreversible, so they are replicated exactly as checkpoints are. Few entries have any, and each
//! entry names the last before it that has. A process follows those links back from the tip before it signs.

use std::fmt;
use std::sync::Arc;

use kestrel_lattice::Address;
use kestrel_lattice::debts::WriteOff;
use kestrel_node::HeldOrder;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::closings::ClosingBook;
use crate::write_off::WriteOffRecord;
use crate::{Database, DatabaseError, Entry};

/// One entry's part.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decisions {
    /// The number of the last entry before this one that has a record of closings, or 0.
    pub earlier: u64,
    pub closings: Option<ClosingRecord>,
    pub write_off: WriteOffRecord,
}

/// The decisions that a new ledger key takes over.
#[derive(Default)]
pub struct InheritedDecisions {
    closings: ClosingBook,
    write_off: Option<Arc<WriteOff>>,
}

impl InheritedDecisions {
    /// Adds those in the database of an earlier key.
    pub fn inherit(&mut self, database: &mut dyn Database) -> Result<(), DatabaseError> {
        let tip = database.tip()?.number;
        let read = DecisionsRead::from_database(database, 0, tip)?;
        self.closings.inherit(&read, &database.notes()?, database.network());
        if let Some((_, list)) = read.write_off
            && self.write_off.as_ref().is_none_or(|held| list.replaces(held))
        {
            self.write_off = Some(list);
        }
        Ok(())
    }

    /// Their record in the entry with this number.
    pub(crate) fn record(&self, number: u64) -> Decisions {
        let write_off = self.write_off.as_deref().cloned().map_or(WriteOffRecord::Absent, WriteOffRecord::Here);
        Decisions { earlier: 0, closings: self.closings.record(number), write_off }
    }
}

/// What has changed about closings since the record before.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClosingRecord {
    pub orders: Vec<HeldOrder>,
    /// Each account that counts against the quota, and since when, in minutes since 1970.
    pub closed: Vec<(Address, u32)>,
    /// The records in entries before this number no longer matter.
    pub first_needed: u64,
}

/// The decisions of a range of entries that ends at the tip.
#[derive(Clone, Default)]
pub(crate) struct DecisionsRead {
    /// Whether the closing records from before the range are to be forgotten.
    pub starts_anew: bool,
    /// Each with its entry's number, newest first.
    pub closings: Vec<(u64, ClosingRecord)>,
    /// The number of the last entry that has a record, or 0.
    pub last: u64,
    /// With its entry's number, if that is in the range.
    pub write_off: Option<(u64, Arc<WriteOff>)>,
}

impl DecisionsRead {
    /// Those of the entry at the tip alone.
    pub fn of(entry: &Entry) -> Self {
        let (number, Decisions { earlier, closings, write_off }) =
            (entry.checkpoint().number, entry.decisions().clone());
        let last = if closings.is_some() { number } else { earlier };
        let write_off = if let WriteOffRecord::Here(list) = write_off { Some((number, Arc::new(list))) } else { None };
        Self { write_off, starts_anew: false, closings: Vec::from_iter(closings.map(|record| (number, record))), last }
    }

    /// Reads those after entry `known`, through the `tip`.
    ///
    /// An old entry that is corrupt does not stop settlement. It may have corrected an order, so all before it are forgotten.
    pub fn from_database(database: &mut dyn Database, known: u64, tip: u64) -> Result<Self, DatabaseError> {
        if tip == 0 {
            return Ok(Self { starts_anew: true, ..Self::default() });
        }
        let last_entry = database.entry(tip)?;
        let mut read = Self::of(&last_entry);
        read.starts_anew = tip < known;
        let known = if read.starts_anew { 0 } else { known };
        if let WriteOffRecord::In(number) = last_entry.decisions().write_off
            && number > known
            && let WriteOffRecord::Here(list) = sound_decisions(database, number)?.write_off
        {
            read.write_off = Some((number, Arc::new(list)));
        }
        read.closings.clear();
        let (mut number, mut first_needed) = (read.last, known + 1);
        while number >= first_needed {
            let Decisions { earlier, closings: Some(record), .. } = sound_decisions(database, number)? else {
                read.starts_anew = true;
                break;
            };
            // Records that this process has not read are being skipped, and they may have ended orders that it holds.
            read.starts_anew |= record.first_needed > known;
            first_needed = first_needed.max(record.first_needed);
            read.closings.push((number, record));
            number = earlier;
        }
        Ok(read)
    }
}

fn sound_decisions(database: &mut dyn Database, number: u64) -> Result<Decisions, DatabaseError> {
    match database.entry(number) {
        Ok(entry) => Ok(entry.decisions().clone()),
        Err(error @ DatabaseError::Corrupt(_)) => {
            tracing::error!("the decisions in entry {number} cannot be read: {error}");
            Ok(Decisions::default())
        }
        Err(error) => Err(error),
    }
}

/// The last field of an entry's content.
///
/// Up to format 4 that was `evidence_from` alone, which is never 0. Entries are signed, and so cannot be migrated. One with
/// decisions therefore has a 0 in that place, and then both fields.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Trailer {
    /// The evidence in entries before this number has no loser that could still win once this checkpoint counts.
    pub evidence_from: u64,
    pub decisions: Box<Decisions>,
}

impl Default for Trailer {
    fn default() -> Self {
        Self { evidence_from: 1, decisions: Box::default() }
    }
}

impl Serialize for Trailer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if *self.decisions == Decisions::default() {
            (self.evidence_from,).serialize(serializer)
        } else {
            (0_u64, self.evidence_from, &self.decisions).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Trailer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, TrailerVisitor)
    }
}

struct TrailerVisitor;

impl<'de> Visitor<'de> for TrailerVisitor {
    type Value = Trailer;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the end of an entry")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Trailer, A::Error> {
        let cut_short = || A::Error::custom("the entry is cut short");
        let first = fields.next_element()?.ok_or_else(cut_short)?;
        if first != 0 {
            return Ok(Trailer { evidence_from: first, decisions: Box::default() });
        }
        let evidence_from = fields.next_element()?.ok_or_else(cut_short)?;
        Ok(Trailer { evidence_from, decisions: fields.next_element()?.ok_or_else(cut_short)? })
    }
}

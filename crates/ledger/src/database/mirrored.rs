//! Two copies of the database, so that one that has gone back in time is noticed.

use kestrel_lattice::{Network, Posting};

use super::notes::{awaited_version, gateways, merge};
use super::{Database, DatabaseError, Note, NoteChanges, Notes, Tip};
use crate::Entry;

/// A database whose entries are safe only once both copies have them.
pub struct Mirrored<B> {
    /// The copy that is read. It is written second, so a backup of it has only checkpoints that are safe.
    pub main: B,
    /// The other.
    pub mirror: B,
}

impl<B: Database> Database for Mirrored<B> {
    fn network(&self) -> &Network {
        self.main.network()
    }

    fn follow_key(&mut self, network: &Network) -> Result<(), DatabaseError> {
        self.mirror.follow_key(network)?;
        self.main.follow_key(network)
    }

    /// Refills the shorter copy from the longer first.
    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        let mut copies = [(self.main.tip()?, &mut self.main, "main"), (self.mirror.tip()?, &mut self.mirror, "mirror")];
        copies.sort_by_key(|(tip, ..)| tip.number);
        let [(behind, shorter, name), (tip, longer, _)] = copies;
        if behind.number < tip.number {
            tracing::warn!("the {name} copy of the database ends at {} of {}: refilling it", behind.number, tip.number);
            match shorter.append_all(&mut (behind.number + 1..=tip.number).map(|number| longer.entry(number))) {
                Err(DatabaseError::Overtaken) => return Err(DatabaseError::Diverged(shorter.tip()?.number)),
                other => other?,
            }
        } else if behind != tip {
            return Err(DatabaseError::Diverged(tip.number));
        }
        Ok(tip)
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.main.entry(number).or_else(|error| {
            tracing::error!("reading the mirror, because {error}; remove the main copy to have it rebuilt");
            self.mirror.entry(number)
        })
    }

    /// One after the other, so that the mirror alone decides between two entries with one number.
    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        self.mirror.append(entry).map_err(|error| match error {
            DatabaseError::Overtaken => error,
            _ => DatabaseError::Failed(format!("in the mirror, {error}")),
        })?;
        self.main.append(entry).map_err(|error| DatabaseError::Failed(format!("in the main copy, {error}")))
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        self.main.postings(skip, most)
    }

    /// What either copy has. A restore writes to one copy alone, so the other may have given up a gateway that the
    /// restore is to wait for. That gateway gets a later version in both.
    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        let copies = [self.main.notes()?, self.mirror.notes()?];
        let restored = copies.iter().filter(|notes| notes.contains_key(&Note::Restored));
        let awaited = Vec::from_iter(restored.flat_map(gateways));
        let [mut notes, others] = copies;
        merge(&mut notes, others);
        let mut changes = NoteChanges::new();
        for gateway in awaited {
            let version = awaited_version(&notes, gateway);
            if notes.insert(Note::Gateway(gateway), version) != Some(version) {
                changes.insert(Note::Gateway(gateway), Some(version));
            }
        }
        if !changes.is_empty() {
            self.write_notes(&changes)?;
        }
        Ok(notes)
    }

    /// Only one process uses a mirror, and it writes the main copy's notes first.
    fn operator_notes(&mut self) -> Result<Notes, DatabaseError> {
        self.main.operator_notes()
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.main.write_notes(changes)?;
        self.mirror.write_notes(changes)
    }
}

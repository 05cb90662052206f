//! A ledger's database and a notary's disk, in memory, so that a snapshot is a cheap copy.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use kestrel_lattice::{Address, Network, Posting};
use kestrel_ledger::{Database, DatabaseError, Entry, NotaryStore, NoteChanges, Notes, Tip};

#[derive(Clone)]
pub struct MemoryDatabase {
    network: Network,
    /// Whether both ledgers use it.
    pub is_shared: bool,
    pub entries: Vec<Rc<Entry>>,
    notes: Notes,
    /// The next append fails. If true, it takes effect all the same.
    pub failure: Option<bool>,
}

impl MemoryDatabase {
    pub fn new(network: &Network, is_shared: bool) -> Self {
        Self { network: network.clone(), is_shared, entries: Vec::new(), notes: Notes::new(), failure: None }
    }
}

impl Database for MemoryDatabase {
    fn network(&self) -> &Network {
        &self.network
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        Ok(self.entries.last().map_or(Tip::default(), |last| last.tip(&self.network)))
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        let entry = self.entries.get(number as usize - 1).ok_or(DatabaseError::Corrupt("no such entry".into()))?;
        Ok(Entry::clone(entry))
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        if self.tip()? != (Tip { number: entry.checkpoint().number - 1, hash: entry.checkpoint().prev }) {
            return Err(DatabaseError::Overtaken);
        }
        if self.failure != Some(false) {
            self.entries.push(Rc::new(entry.clone()));
        }
        self.failure.take().map_or(Ok(()), |_| Err(DatabaseError::Failed("an injected fault".into())))
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        let postings = self.entries.iter().flat_map(|entry| entry.postings(&self.network));
        Ok(postings.skip(skip as usize).take(most as usize).collect())
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        Ok(self.notes.clone())
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        for (note, change) in changes.clone() {
            match change {
                Some(value) => self.notes.insert(note, value),
                None => self.notes.remove(&note),
            };
        }
        Ok(())
    }
}

/// A clone is the same disk.
#[derive(Clone, Default)]
pub struct NotaryDisk(Rc<RefCell<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    record: Option<Rc<[u8]>>,
    entries: BTreeMap<u64, Rc<[u8]>>,
}

impl NotaryDisk {
    pub fn copy(&self) -> Self {
        Self(Rc::new(RefCell::new(self.0.borrow().clone())))
    }

    pub fn saved_record(&self) -> Option<Rc<[u8]>> {
        self.0.borrow().record.clone()
    }

    pub fn entries(&self) -> usize {
        self.0.borrow().entries.len()
    }
}

impl NotaryStore for NotaryDisk {
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError> {
        Ok(self.saved_record().map(|record| record.to_vec()))
    }

    fn save(&mut self, record: &[u8], _: Address, entries: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError> {
        let mut contents = self.0.borrow_mut();
        contents.record = Some(record.into());
        contents.entries.extend(entries.iter().map(|(number, entry)| (*number, entry[..].into())));
        Ok(())
    }

    fn entry(&mut self, _: Address, number: u64) -> Result<Vec<u8>, DatabaseError> {
        Ok(self.0.borrow().entries[&number].to_vec())
    }
}

//! A notary's entries, read as a database, so that a new ledger key can start from them.

use kestrel_lattice::{Network, Posting};

use super::{Notary, NotaryStore};
use crate::{Database, DatabaseError, Entry, NoteChanges, Notes, Tip};

/// A notary as a read-only [`Database`]. It has no notes and no table of postings.
pub struct NotaryHistory<'a, S>(pub &'a mut Notary<S>);

impl<S: NotaryStore> Database for NotaryHistory<'_, S> {
    fn network(&self) -> &Network {
        self.0.network()
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        Ok(self.0.tip())
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        let lacking = || DatabaseError::Failed(format!("a notary lacks entry {number}"));
        self.0.entry(number)?.ok_or_else(lacking)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        Ok(Notes::new())
    }

    fn append(&mut self, _: &Entry) -> Result<(), DatabaseError> {
        Err(read_only())
    }

    fn postings(&mut self, _: u64, _: u32) -> Result<Vec<Posting>, DatabaseError> {
        Err(read_only())
    }

    fn write_notes(&mut self, _: &NoteChanges) -> Result<(), DatabaseError> {
        Err(read_only())
    }
}

pub(super) fn read_only() -> DatabaseError {
    DatabaseError::Failed("a notary only has entries, and only the ledger writes them".into())
}

//! A stopped notary's entries, read as a database, so that a new ledger key can start from them.

use kestrel_lattice::{Network, Posting};

use super::{Notary, NotaryStore};
use crate::{Database, DatabaseError, Entry, NoteChanges, Notes, Tip};

/// A notary as a read-only [`Database`]. It has no notes and no table of postings.
pub struct NotaryHistory<S>(pub Notary<S>);

impl<S: NotaryStore> Database for NotaryHistory<S> {
    fn network(&self) -> &Network {
        self.0.network()
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        Ok(self.0.tip())
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        let lacking = || DatabaseError::Failed(format!("this notary lacks entry {number}, so name another"));
        self.0.entry(number)?.ok_or_else(lacking)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        Ok(Notes::new())
    }

    fn append(&mut self, _: &Entry) -> Result<(), DatabaseError> {
        Err(unsupported())
    }

    fn postings(&mut self, _: u64, _: u32) -> Result<Vec<Posting>, DatabaseError> {
        Err(unsupported())
    }

    fn write_notes(&mut self, _: &NoteChanges) -> Result<(), DatabaseError> {
        Err(unsupported())
    }
}

fn unsupported() -> DatabaseError {
    DatabaseError::Failed("only entries can be read from a notary's folder".into())
}

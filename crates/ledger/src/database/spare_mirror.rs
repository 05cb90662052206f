//! A mirrored database that goes on alone once its mirror has failed.
//!
//! The notaries have every entry too, and know whether the main copy is old. So a mirror that is full, read-only or damaged
//! is reported, and stops nothing. The next start refills it.

use std::path::{Path, PathBuf};

use kestrel_lattice::{Network, Posting};

use super::{Database, DatabaseError, Mirrored, NoteChanges, Notes, Tip};
use crate::Entry;

pub(super) struct SpareMirror<B> {
    copies: Mirrored<Watched<B>>,
    mirror_dir: PathBuf,
}

/// A copy, and the first error that its disk has given.
struct Watched<B> {
    database: B,
    failure: Option<String>,
}

pub(super) fn report_failure(mirror_dir: &Path, why: &str) {
    tracing::error!("the mirror in {} cannot be used ({why}): mend it, and restart", mirror_dir.display());
}

impl<B: Database> SpareMirror<B> {
    pub fn new(main: B, mirror: B, mirror_dir: &Path) -> Self {
        let [main, mirror] = [main, mirror].map(|database| Watched { database, failure: None });
        Self { copies: Mirrored { main, mirror }, mirror_dir: mirror_dir.into() }
    }

    /// Every call may be repeated: the mirror takes an entry first, and notes can be written twice.
    fn call<T>(&mut self, call: impl Fn(&mut dyn Database) -> Result<T, DatabaseError>) -> Result<T, DatabaseError> {
        if self.copies.mirror.failure.is_none() {
            let result = call(&mut self.copies);
            let Some(why) = &self.copies.mirror.failure else { return result };
            report_failure(&self.mirror_dir, why);
        }
        call(&mut self.copies.main)
    }
}

impl<B: Database> Database for SpareMirror<B> {
    fn network(&self) -> &Network {
        self.copies.network()
    }

    fn follow_key(&mut self, network: &Network) -> Result<(), DatabaseError> {
        self.call(|database| database.follow_key(network))
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        self.call(|database| database.tip())
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.call(|database| database.entry(number))
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        self.call(|database| database.append(entry))
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        self.copies.postings(skip, most)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        self.call(|database| database.notes())
    }

    fn operator_notes(&mut self) -> Result<Notes, DatabaseError> {
        self.copies.operator_notes()
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.call(|database| database.write_notes(changes))
    }
}

impl<B> Watched<B> {
    fn watch<T>(&mut self, call: impl FnOnce(&mut B) -> Result<T, DatabaseError>) -> Result<T, DatabaseError> {
        let result = call(&mut self.database);
        if let Err(error @ (DatabaseError::Failed(_) | DatabaseError::Corrupt(_))) = &result {
            self.failure.get_or_insert_with(|| error.to_string());
        }
        result
    }
}

impl<B: Database> Database for Watched<B> {
    fn network(&self) -> &Network {
        self.database.network()
    }

    fn follow_key(&mut self, network: &Network) -> Result<(), DatabaseError> {
        self.watch(|database| database.follow_key(network))
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        self.watch(B::tip)
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.watch(|database| database.entry(number))
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        self.watch(|database| database.append(entry))
    }

    fn append_all(
        &mut self,
        entries: &mut dyn Iterator<Item = Result<Entry, DatabaseError>>,
    ) -> Result<(), DatabaseError> {
        self.watch(|database| database.append_all(entries))
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        self.database.postings(skip, most)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        self.watch(B::notes)
    }

    fn operator_notes(&mut self) -> Result<Notes, DatabaseError> {
        self.database.operator_notes()
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.watch(|database| database.write_notes(changes))
    }
}

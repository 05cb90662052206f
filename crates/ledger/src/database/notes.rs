//! What the ledger remembers across restarts besides its checkpoints. Unlike those, a note may change or be deleted.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockId};

use super::DatabaseError;

/// The key of a note. Its value is 0 unless said here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Note {
    /// The database has gone back in time, and the ledger has not heard all its gateways since.
    Restored,
    /// This key has linked to the ledger, so it may hold checkpoints.
    Gateway(Address),
    /// This send has been waiting for at least so many milliseconds.
    Waiting(BlockId),
    /// The agency has said to anchor this send without waiting any longer.
    Forced(BlockId),
}

/// All the notes in a database.
pub type Notes = BTreeMap<Note, u64>;

/// Notes to write, and with `None`, notes to delete.
pub type NoteChanges = BTreeMap<Note, Option<u64>>;

impl Note {
    /// The columns `kind` and `subject`.
    pub(super) fn encode(&self) -> (&'static str, String) {
        match self {
            Self::Restored => ("restored", String::new()),
            Self::Gateway(address) => ("gateway", address.to_string()),
            Self::Waiting(id) => ("waiting", id.to_string()),
            Self::Forced(id) => ("forced", id.to_string()),
        }
    }

    pub(super) fn decode(kind: &str, subject: &str) -> Result<Self, DatabaseError> {
        let note = match kind {
            "restored" => Some(Self::Restored),
            "gateway" => subject.parse().ok().map(Self::Gateway),
            "waiting" => subject.parse().ok().map(Self::Waiting),
            "forced" => subject.parse().ok().map(Self::Forced),
            _ => None,
        };
        note.ok_or_else(|| DatabaseError::Corrupt(format!("the note `{kind} {subject}` cannot be read")))
    }
}

/// The gateways among some notes.
pub fn gateways(notes: &Notes) -> impl Iterator<Item = Address> {
    notes.keys().filter_map(|note| if let Note::Gateway(address) = note { Some(*address) } else { None })
}

/// The changes that write all of these notes.
pub(super) fn rewrite(notes: &Notes) -> NoteChanges {
    notes.iter().map(|(note, value)| (*note, Some(*value))).collect()
}

/// The notes as the ledger sees them, and those of its changes that the database may not have yet.
#[derive(Default)]
pub(crate) struct NoteCache {
    pub notes: Notes,
    pub unsaved: NoteChanges,
}

impl NoteCache {
    pub fn has(&self, note: Note) -> bool {
        self.notes.contains_key(&note)
    }

    pub fn set(&mut self, note: Note, value: u64) {
        if self.notes.insert(note, value) != Some(value) {
            self.unsaved.insert(note, Some(value));
        }
    }

    pub fn remove(&mut self, note: Note) {
        if self.notes.remove(&note).is_some() {
            self.unsaved.insert(note, None);
        }
    }

    /// The database has these changes now.
    pub fn saved(&mut self, changes: &NoteChanges) {
        self.unsaved.retain(|note, value| changes.get(note) != Some(value));
    }
}

//! What the ledger remembers across restarts besides its checkpoints. Unlike those, a note may change or be deleted.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockId, ClosingOrder};
use kestrel_node::GatewayList;

use super::DatabaseError;

/// The key of a note. Its value is 0 unless said here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Note {
    /// The database has gone back in time, and the ledger has not heard all its gateways since. The value is
    /// [`BEGAN_EMPTY`] if it may have replaced a lost one, and so lists none of them.
    Restored,
    /// Notaries have taken over from the gateways as witnesses. The value is their roster's serial number.
    Notaries,
    /// The serial number of the first roster that this database has seen in force.
    FirstRoster,
    /// No roster with a lower serial number than the value has an entry that the database lacks. Those served an earlier
    /// ledger key, or have been heard since a later one took over.
    EarliestRoster,
    /// This key has linked to the ledger, so it may hold checkpoints. The value is its version in the [`GatewayList`].
    Gateway(Address),
    /// This send has been waiting for at least so many milliseconds.
    Waiting(BlockId),
    /// The agency has said to anchor this send, and those before it, without waiting any longer. The value is 1 if the order
    /// was for the whole account.
    Forced(BlockId),
    /// From format 4, and removed once an entry has it: the closing of this account counts against the daily quota.
    /// The value is when, in minutes since 1970.
    Closed(Address),
    /// Likewise: the agency has ordered this account closed, and that is not done yet.
    Closing(Address, ClosingOrder),
}

/// See [`Note::Restored`].
pub const BEGAN_EMPTY: u64 = 1;

/// All the notes in a database.
pub type Notes = BTreeMap<Note, u64>;

/// Notes to write, and with `None`, notes to delete.
pub type NoteChanges = BTreeMap<Note, Option<u64>>;

impl Note {
    /// The columns `kind` and `subject`.
    pub(super) fn encode(&self) -> (&'static str, String) {
        match self {
            Self::Restored => ("restored", String::new()),
            Self::Notaries => ("notaries", String::new()),
            Self::FirstRoster => ("first-roster", String::new()),
            Self::EarliestRoster => ("earliest-roster", String::new()),
            Self::Gateway(address) => ("gateway", address.to_string()),
            Self::Waiting(id) => ("waiting", id.to_string()),
            Self::Forced(id) => ("forced", id.to_string()),
            Self::Closed(account) => ("closed", account.to_string()),
            Self::Closing(account, order) => {
                ("closing", hex::encode(postcard::to_stdvec(&(account, order)).expect("plain data always serialises")))
            }
        }
    }

    pub(super) fn decode(kind: &str, subject: &str) -> Result<Self, DatabaseError> {
        let note = match kind {
            "restored" => Some(Self::Restored),
            "notaries" => Some(Self::Notaries),
            "first-roster" => Some(Self::FirstRoster),
            "earliest-roster" => Some(Self::EarliestRoster),
            "gateway" => subject.parse().ok().map(Self::Gateway),
            "waiting" => subject.parse().ok().map(Self::Waiting),
            "forced" => subject.parse().ok().map(Self::Forced),
            "closed" => subject.parse().ok().map(Self::Closed),
            "closing" => {
                let fields = hex::decode(subject).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
                fields.map(|(account, order)| Self::Closing(account, order))
            }
            _ => None,
        };
        note.ok_or_else(|| DatabaseError::Corrupt(format!("the note `{kind} {subject}` cannot be read")))
    }
}

/// Whether notaries have stored each checkpoint that was released since these notes were written.
pub fn has_notaries(notes: &Notes) -> bool {
    notes.contains_key(&Note::Notaries) || notes.contains_key(&Note::EarliestRoster)
}

/// Every gateway among some notes, whether or not it has been given up.
pub fn gateway_list(notes: &Notes) -> GatewayList {
    let all = notes.range(Note::Gateway(Address::default())..);
    all.map_while(
        |(note, value)| if let Note::Gateway(address) = note { Some((*address, *value as u32)) } else { None },
    )
    .collect()
}

/// The gateways that a start waits for.
pub fn gateways(notes: &Notes) -> impl Iterator<Item = Address> + use<> {
    gateway_list(notes).into_iter().filter(|(_, version)| !is_given_up(*version)).map(|(address, _)| address)
}

pub fn is_given_up(version: u32) -> bool {
    version % 2 == 1
}

/// The version of a gateway's note that makes a start wait for it: the present one, or else the next.
pub fn awaited_version(notes: &Notes, gateway: Address) -> u64 {
    notes.get(&Note::Gateway(gateway)).map_or(0, |version| version.next_multiple_of(2))
}

/// Adds what `other` has. Of two values the higher is the later.
pub(super) fn merge(notes: &mut Notes, other: Notes) {
    for (note, value) in other {
        let known = notes.entry(note).or_default();
        *known = value.max(*known);
    }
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

    /// Takes in what the database has. Another process may have changed that, or it may have gone back in time.
    pub fn refresh(&mut self, stored: Notes) {
        let known = std::mem::replace(&mut self.notes, stored);
        for (note, change) in std::mem::take(&mut self.unsaved) {
            match change {
                Some(value) => self.raise(note, value),
                None => self.remove(note),
            }
        }
        for (gateway, version) in gateway_list(&known) {
            self.raise(Note::Gateway(gateway), version.into());
        }
    }

    /// The same for the sends that another process may have forced, and for the witnesses.
    pub fn refresh_operator_notes(&mut self, stored: &Notes) {
        if let Some(serial) = stored.get(&Note::Notaries) {
            self.raise(Note::Notaries, *serial);
        }
        for (note, value) in stored {
            if matches!(note, Note::Forced(_)) && !self.unsaved.contains_key(note) {
                self.notes.insert(*note, *value);
            }
        }
        self.refresh_gateways(&gateway_list(stored));
    }

    /// Of two versions the higher is kept, and is written if the database lacks it.
    fn refresh_gateways(&mut self, stored: &GatewayList) {
        for (gateway, version) in gateway_list(&self.notes) {
            if stored.get(&gateway).is_none_or(|stored| *stored < version) {
                self.unsaved.insert(Note::Gateway(gateway), Some(version.into()));
            }
        }
        for (gateway, version) in stored {
            let (note, version) = (Note::Gateway(*gateway), u64::from(*version));
            if self.notes.get(&note).is_none_or(|known| *known < version) {
                self.notes.insert(note, version);
                self.unsaved.remove(&note);
            }
        }
    }

    /// Sets a note, unless it has a higher value already.
    pub fn raise(&mut self, note: Note, value: u64) {
        if self.notes.get(&note).is_none_or(|known| *known < value) {
            self.set(note, value);
        }
    }

    /// The database has these changes now.
    pub fn saved(&mut self, changes: &NoteChanges) {
        self.unsaved.retain(|note, value| changes.get(note) != Some(value));
    }
}

//! The ledger's database: real SQLite, perhaps mirrored, with calls that sometimes fail.

use std::path::Path;

use kestrel_lattice::{Network, Posting};
use kestrel_ledger::{Database, DatabaseError, Entry, Mirrored, NoteChanges, Notes, Sqlite, Tip};

/// Every ledger process uses this same database.
pub enum Replicas {
    Alone(Box<Replica>),
    Mirrored(Box<Mirrored<Replica>>),
}

/// One copy of the database.
pub struct Replica {
    sqlite: Sqlite,
    /// The tip after each entry.
    pub tips: Vec<Tip>,
    /// The notes as they were when each entry was added.
    notes_then: Vec<Notes>,
    /// The tips of the entries that it has lost.
    pub lost: Vec<Tip>,
    /// The entries that the current request has added.
    pub appended: Vec<Entry>,
    /// The next call fails. If true, an append takes effect all the same.
    pub failure: Option<bool>,
    /// How many times it has been swapped for an old copy.
    pub swaps: u32,
    /// How many entries it was made with. No backup of it has fewer.
    pub first_entries: u64,
    /// What the database itself has refused.
    pub refusal: Option<DatabaseError>,
}

impl Replicas {
    pub fn new(network: &Network, is_mirrored: bool) -> Self {
        if is_mirrored {
            Self::Mirrored(Box::new(Mirrored { main: Replica::new(network), mirror: Replica::new(network) }))
        } else {
            Self::Alone(Box::new(Replica::new(network)))
        }
    }

    pub fn database(&mut self) -> &mut dyn Database {
        match self {
            Self::Alone(replica) => &mut **replica,
            Self::Mirrored(mirrored) => &mut **mirrored,
        }
    }

    /// The copy that is written first comes first.
    pub fn all(&mut self) -> Vec<&mut Replica> {
        match self {
            Self::Alone(replica) => vec![replica],
            Self::Mirrored(mirrored) => vec![&mut mirrored.mirror, &mut mirrored.main],
        }
    }
}

impl Replica {
    fn new(network: &Network) -> Self {
        let sqlite = Sqlite::create(Path::new(":memory:"), network).expect("a database can be made in memory");
        Self {
            sqlite,
            tips: Vec::new(),
            notes_then: Vec::new(),
            lost: Vec::new(),
            appended: Vec::new(),
            failure: None,
            swaps: 0,
            first_entries: 0,
            refusal: None,
        }
    }

    /// Becomes what it was when it had so many entries, its list of gateways included: just after the last of them,
    /// or if it `is_late`, just before the next.
    pub fn roll_back(&mut self, entries: u64, is_late: bool) {
        let mut old = Self::new(self.network());
        for number in 1..=entries.max(self.first_entries) {
            self.sqlite.entry(number).and_then(|entry| old.append(&entry)).expect("it took them once");
        }
        old.notes_then = self.notes_then[..old.tips.len()].to_vec();
        let notes = if is_late {
            self.notes_then.get(old.tips.len()).cloned().unwrap_or_else(|| self.sqlite.notes().expect("it wrote them"))
        } else {
            old.notes_then.last().cloned().unwrap_or_default()
        };
        let notes = notes.into_iter().map(|(note, value)| (note, Some(value))).collect();
        old.write_notes(&notes).expect("it took them once");
        let lost = [&self.lost, &self.tips[old.tips.len()..]].concat();
        *self = Self { swaps: self.swaps + 1, first_entries: self.first_entries, lost, ..old };
    }

    fn fail_if_due(&mut self) -> Result<(), DatabaseError> {
        self.failure.take().map_or(Ok(()), |_| Err(DatabaseError::Failed("an injected fault".into())))
    }
}

impl Database for Replica {
    fn network(&self) -> &Network {
        self.sqlite.network()
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        self.fail_if_due()?;
        self.sqlite.tip()
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.fail_if_due()?;
        self.sqlite.entry(number)
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        if self.failure != Some(false) {
            self.sqlite.append(entry).inspect_err(|error| self.refusal = Some(error.clone()))?;
            self.tips.push(entry.tip(self.network()));
            self.notes_then.push(self.sqlite.notes()?);
            self.appended.push(entry.clone());
        }
        self.fail_if_due()
    }

    fn postings(&mut self, skip: u64, most: u32) -> Result<Vec<Posting>, DatabaseError> {
        self.sqlite.postings(skip, most)
    }

    fn notes(&mut self) -> Result<Notes, DatabaseError> {
        self.sqlite.notes()
    }

    fn write_notes(&mut self, changes: &NoteChanges) -> Result<(), DatabaseError> {
        self.sqlite.write_notes(changes)
    }
}

//! The ledger's database: real SQLite, perhaps mirrored, behind a door that sometimes fails.

use std::path::Path;

use kestrel_lattice::{Network, Posting};
use kestrel_ledger::{Database, DatabaseError, Entry, Mirrored, NoteChanges, Notes, Sqlite, Tip};

/// Every ledger process uses this same database.
pub enum Vault {
    Alone(Box<Volume>),
    Mirrored(Box<Mirrored<Volume>>),
}

/// One copy of the database.
pub struct Volume {
    sqlite: Sqlite,
    /// The tip after each entry.
    pub tips: Vec<Tip>,
    /// The entries that the current request has added.
    pub appended: Vec<Entry>,
    /// The next call fails. If true, an append takes effect all the same.
    pub failure: Option<bool>,
    /// How many times it has been swapped for an old copy.
    pub swaps: u32,
    /// What the database itself has refused.
    pub refusal: Option<DatabaseError>,
}

impl Vault {
    pub fn new(network: &Network, is_mirrored: bool) -> Self {
        if is_mirrored {
            Self::Mirrored(Box::new(Mirrored { main: Volume::new(network), mirror: Volume::new(network) }))
        } else {
            Self::Alone(Box::new(Volume::new(network)))
        }
    }

    pub fn database(&mut self) -> &mut dyn Database {
        match self {
            Self::Alone(volume) => &mut **volume,
            Self::Mirrored(mirrored) => &mut **mirrored,
        }
    }

    pub fn volumes(&mut self) -> Vec<&mut Volume> {
        match self {
            Self::Alone(volume) => vec![volume],
            Self::Mirrored(mirrored) => vec![&mut mirrored.main, &mut mirrored.mirror],
        }
    }
}

impl Volume {
    fn new(network: &Network) -> Self {
        let sqlite = Sqlite::create(Path::new(":memory:"), network).expect("a database can be made in memory");
        Self { sqlite, tips: Vec::new(), appended: Vec::new(), failure: None, swaps: 0, refusal: None }
    }

    /// Becomes what it was when it had so many entries.
    pub fn roll_back(&mut self, entries: u64) {
        let mut old = Self::new(self.network());
        for number in 1..=entries {
            self.sqlite.entry(number).and_then(|entry| old.append(&entry)).expect("it took them once");
        }
        *self = Self { swaps: self.swaps + 1, ..old };
    }

    fn door(&mut self) -> Result<(), DatabaseError> {
        self.failure.take().map_or(Ok(()), |_| Err(DatabaseError::Failed("the storm".into())))
    }
}

impl Database for Volume {
    fn network(&self) -> &Network {
        self.sqlite.network()
    }

    fn tip(&mut self) -> Result<Tip, DatabaseError> {
        self.door()?;
        self.sqlite.tip()
    }

    fn entry(&mut self, number: u64) -> Result<Entry, DatabaseError> {
        self.door()?;
        self.sqlite.entry(number)
    }

    fn append(&mut self, entry: &Entry) -> Result<(), DatabaseError> {
        if self.failure != Some(false) {
            self.sqlite.append(entry).inspect_err(|error| self.refusal = Some(error.clone()))?;
            self.tips.push(entry.tip(self.network()));
            self.appended.push(entry.clone());
        }
        self.door()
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

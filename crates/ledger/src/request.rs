//! The one step of settlement that touches the database.

use kestrel_lattice::{BlockStore, Lattice};

use crate::{Database, DatabaseError, Entry, NoteChanges, Notes, Tip};

/// Work for the database's thread. It may hold a checkpoint that is not committed, so nothing can be read out of it.
pub struct Request {
    /// These are written first, so that a gateway is on record before the next checkpoint can reach it.
    pub(crate) notes: NoteChanges,
    pub(crate) task: Task,
}

pub(crate) enum Task {
    Commit(Box<Entry>),
    /// Find the tip, and fetch about `most` blocks' worth of the entries that follow number `counted`, or that follow
    /// `read_through` and have evidence that still matters.
    Read {
        counted: u64,
        read_through: u64,
        most: usize,
        with_notes: bool,
    },
}

/// What came of a request. Every checkpoint in it is safe in the database.
pub struct Response(pub(crate) Result<(NoteChanges, Done), DatabaseError>);

pub(crate) enum Done {
    Committed(Box<Entry>),
    Read(Tip, Vec<Entry>, Option<Notes>),
}

impl Request {
    /// Does the work, and waits until it is durable.
    pub fn run(self, database: &mut dyn Database) -> Response {
        let written = if self.notes.is_empty() { Ok(()) } else { database.write_notes(&self.notes) };
        Response(written.and_then(|()| self.task.run(database)).map(|done| (self.notes, done)))
    }
}

impl Task {
    fn run(self, database: &mut dyn Database) -> Result<Done, DatabaseError> {
        match self {
            Self::Commit(entry) => database.append(&entry).map(|()| Done::Committed(entry)),
            Self::Read { counted, read_through, most, with_notes } => {
                let (tip, entries) = read(database, counted, read_through, most)?;
                Ok(Done::Read(tip, entries, with_notes.then(|| database.notes()).transpose()?))
            }
        }
    }
}

fn read(
    database: &mut dyn Database,
    counted: u64,
    read_through: u64,
    most: usize,
) -> Result<(Tip, Vec<Entry>), DatabaseError> {
    let tip = database.tip()?;
    let mut after = counted;
    // Only a checkpoint that counts here may excuse an entry. Until the one that decides a fork does, that fork's entry
    // may be the only source of blocks that later evidence follows.
    let last_counted = counted.min(tip.number);
    if read_through < last_counted {
        after = after.min(read_through.max(database.entry(last_counted)?.evidence_from() - 1));
    }
    let (mut entries, mut weight) = (Vec::new(), 0);
    for number in after + 1..=tip.number {
        let entry = database.entry(number)?;
        weight += entry.weight();
        entries.push(entry);
        if weight >= most {
            break;
        }
    }
    Ok((tip, entries))
}

/// Gives a lattice the next entries that it lacks, up to about `most` blocks. False if there were none to give.
pub fn catch_up<S: BlockStore>(
    database: &mut dyn Database,
    lattice: &mut Lattice<S>,
    most: usize,
) -> Result<bool, DatabaseError> {
    let before = lattice.last_checkpoint().0;
    if database.network().ledger() == lattice.network().ledger() {
        insert_entries(lattice, &read(database, before, before, most)?.1);
    }
    Ok(lattice.last_checkpoint().0 > before)
}

/// Gives a lattice entries that are safe in the database, stopping at any that it contradicts. Returns those given.
pub(crate) fn insert_entries<'a, S: BlockStore>(lattice: &mut Lattice<S>, entries: &'a [Entry]) -> &'a [Entry] {
    for (index, entry) in entries.iter().enumerate() {
        if entry.tip(lattice.network()).is_contradicted_by(lattice) {
            return &entries[..index];
        }
        entry.insert_blocks(lattice);
        lattice.insert_checkpoint(entry.checkpoint());
        lattice.update();
    }
    entries
}

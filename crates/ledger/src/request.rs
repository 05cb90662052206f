//! The one step of settlement that touches the database.

use kestrel_lattice::{BlockStore, Lattice};

use crate::{Database, DatabaseError, Entry, Tip};

/// Work for the database's thread. It may hold a checkpoint that is not committed, so nothing can be read out of it.
pub struct Request(pub(crate) Task);

pub(crate) enum Task {
    Commit(Box<Entry>),
    /// Find the tip, and fetch about `most` blocks' worth of the entries that follow number `after`.
    Read {
        after: u64,
        most: usize,
    },
}

/// What came of a request. Every checkpoint in it is safe in the database.
pub struct Response(pub(crate) Result<Done, DatabaseError>);

pub(crate) enum Done {
    Committed(Box<Entry>),
    Read(Tip, Vec<Entry>),
}

impl Request {
    /// Does the work, and waits until it is durable.
    pub fn run(self, database: &mut dyn Database) -> Response {
        Response(match self.0 {
            Task::Commit(entry) => database.append(&entry).map(|()| Done::Committed(entry)),
            Task::Read { after, most } => read(database, after, most),
        })
    }
}

fn read(database: &mut dyn Database, after: u64, most: usize) -> Result<Done, DatabaseError> {
    let tip = database.tip()?;
    let (mut entries, mut weight) = (Vec::new(), 0);
    for number in after + 1..=tip.number {
        let entry = database.entry(number)?;
        weight += entry.weight();
        entries.push(entry);
        if weight >= most {
            break;
        }
    }
    Ok(Done::Read(tip, entries))
}

/// Gives a lattice the next entries that it lacks, up to about `most` blocks. False if there were none to give.
pub fn catch_up<S: BlockStore>(
    database: &mut dyn Database,
    lattice: &mut Lattice<S>,
    most: usize,
) -> Result<bool, DatabaseError> {
    let before = lattice.last_checkpoint().0;
    if let Done::Read(_, entries) = read(database, before, most)? {
        restore(lattice, &entries);
    }
    Ok(lattice.last_checkpoint().0 > before)
}

/// Gives a lattice entries that are safe in the database, stopping at any that it contradicts.
pub(crate) fn restore<S: BlockStore>(lattice: &mut Lattice<S>, entries: &[Entry]) {
    for entry in entries {
        if entry.tip(lattice.network()).is_contradicted_by(lattice) {
            return;
        }
        entry.insert_blocks(lattice);
        lattice.insert_checkpoint(entry.checkpoint());
        lattice.update();
    }
}

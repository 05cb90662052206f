//! The one step of settlement that touches the books.

use kestrel_lattice::{BlockStore, Lattice};

use crate::{Books, BooksError, Entry, Tip};

/// Work for the books' thread. It may hold a checkpoint that is not committed, so nothing can be read out of it.
pub struct Errand(pub(crate) Task);

pub(crate) enum Task {
    Commit(Box<Entry>),
    /// Find the tip, and fetch about `most` blocks' worth of the entries that follow number `after`.
    Read {
        after: u64,
        most: usize,
    },
}

/// What came of an errand. Every checkpoint in it is safe in the books.
pub struct Outcome(pub(crate) Result<Done, BooksError>);

pub(crate) enum Done {
    Committed(Box<Entry>),
    Read(Tip, Vec<Entry>),
}

impl Errand {
    /// Does the work, and waits until it is durable.
    pub fn run(self, books: &mut dyn Books) -> Outcome {
        Outcome(match self.0 {
            Task::Commit(entry) => books.append(&entry).map(|()| Done::Committed(entry)),
            Task::Read { after, most } => read(books, after, most),
        })
    }
}

fn read(books: &mut dyn Books, after: u64, most: usize) -> Result<Done, BooksError> {
    let tip = books.tip()?;
    let (mut entries, mut weight) = (Vec::new(), 0);
    for number in after + 1..=tip.number {
        let entry = books.entry(number)?;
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
    books: &mut dyn Books,
    lattice: &mut Lattice<S>,
    most: usize,
) -> Result<bool, BooksError> {
    let before = lattice.last_checkpoint().0;
    if let Done::Read(_, entries) = read(books, before, most)? {
        restore(lattice, &entries);
    }
    Ok(lattice.last_checkpoint().0 > before)
}

/// Gives a lattice entries that are safe in the books, stopping at any that it contradicts.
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

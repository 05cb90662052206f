//! The one step of settlement that touches the database.

use std::ops::Range;

use kestrel_lattice::{BlockStore, Lattice};

use crate::decisions::DecisionsRead;
use crate::notary::BATCH_BLOCKS;
use crate::signatures::Signatures;
use crate::{Database, DatabaseError, Entry, Member, NoteChanges, Notes, Tip};

/// Work for the database's thread. It may hold a checkpoint that is not committed, so nothing can be read out of it.
pub struct Request {
    /// These are written first, so that a gateway is on record before the next checkpoint can reach it.
    pub(crate) notes: NoteChanges,
    pub(crate) task: Task,
    /// Whether to read all the notes afterwards, and not only the gateways.
    pub(crate) reads_all_notes: bool,
}

pub(crate) enum Task {
    Commit(Box<Entry>),
    /// Add entries that came from the notaries.
    Append(Vec<Entry>),
    /// Fetch the last batch of these entries, which that notary lacks.
    Backfill(Member, Range<u64>),
    /// Find the tip, and fetch about `most` blocks' worth of the entries that follow number `counted`, or that follow
    /// `read_through` and have evidence that still matters. The ledger has been `shown` checkpoints up to that number.
    Read {
        counted: u64,
        shown: u64,
        read_through: u64,
        /// The last entry whose decisions the ledger knows.
        decided_through: u64,
        most: usize,
    },
}

/// What came of a request. Every checkpoint in it is safe in the database.
#[derive(Clone)]
pub struct Response(pub(crate) Result<Outcome, DatabaseError>);

#[derive(Clone)]
pub(crate) struct Outcome {
    pub written: NoteChanges,
    pub done: Done,
    pub notes: StoredNotes,
}

/// Every request reads at least the gateways, since the operator may have given one up at another process while it is
/// linked to this one. It must then be listed again. A send may have been forced there too.
#[derive(Clone)]
pub(crate) enum StoredNotes {
    All(Notes),
    Operator(Notes),
}

#[derive(Clone)]
pub(crate) enum Done {
    Committed(Box<Entry>),
    Appended,
    Backfill(Member, Vec<Entry>),
    Read(Tip, Vec<Entry>, Option<DecisionsRead>),
}

impl Request {
    /// Whether it is the first attempt to store an entry that the ledger has signed.
    pub fn has_new_entry(&self) -> bool {
        matches!(self.task, Task::Commit(_))
    }

    /// Does the work, and waits until it is durable.
    pub fn run(self, database: &mut dyn Database) -> Response {
        Response(self.try_run(database))
    }

    fn try_run(self, database: &mut dyn Database) -> Result<Outcome, DatabaseError> {
        if !self.notes.is_empty() {
            database.write_notes(&self.notes)?;
        }
        let done = self.task.run(database)?;
        let notes = if self.reads_all_notes {
            StoredNotes::All(database.notes()?)
        } else {
            StoredNotes::Operator(database.operator_notes()?)
        };
        Ok(Outcome { written: self.notes, done, notes })
    }
}

impl Task {
    fn run(self, database: &mut dyn Database) -> Result<Done, DatabaseError> {
        match self {
            Self::Commit(entry) => database.append(&entry).map(|()| Done::Committed(entry)),
            Self::Append(entries) => database.append_all(&mut entries.into_iter().map(Ok)).map(|()| Done::Appended),
            Self::Backfill(notary, numbers) => Ok(Done::Backfill(notary, read_backfill(database, numbers)?)),
            Self::Read { counted, shown, read_through, decided_through, most } => {
                let mut tip = database.tip()?;
                // From a lower tip the ledger would conclude that the database has gone back in time.
                if tip.number < shown {
                    tip = database.confirmed_tip()?;
                }
                let mut decisions = None;
                if tip.number != decided_through {
                    decisions = Some(DecisionsRead::from_database(database, decided_through, tip.number)?);
                }
                Ok(Done::Read(tip, read(database, tip, counted, read_through, most)?, decisions))
            }
        }
    }
}

fn read(
    database: &mut dyn Database,
    tip: Tip,
    counted: u64,
    read_through: u64,
    most: usize,
) -> Result<Vec<Entry>, DatabaseError> {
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
    Ok(entries)
}

/// It stops at a corrupt entry. An old one does not stop settlement, so it is no error.
fn read_backfill(database: &mut dyn Database, numbers: Range<u64>) -> Result<Vec<Entry>, DatabaseError> {
    let (mut entries, mut weight) = (Vec::new(), 0);
    for number in numbers.rev() {
        let entry = match database.entry(number) {
            Err(error @ DatabaseError::Corrupt(_)) => {
                tracing::error!("a notary cannot be sent an entry that it lacks: {error}");
                break;
            }
            entry => entry?,
        };
        weight += entry.weight();
        entries.push(entry);
        if weight >= BATCH_BLOCKS {
            break;
        }
    }
    Ok(entries)
}

/// Gives a lattice the next entries that it lacks, up to about `most` blocks. False if there were none to give.
pub fn catch_up<S: BlockStore>(
    database: &mut dyn Database,
    lattice: &mut Lattice<S>,
    most: usize,
) -> Result<bool, DatabaseError> {
    let before = lattice.last_checkpoint().0;
    if database.network().ledger() == lattice.network().ledger() {
        let tip = database.tip()?;
        insert_entries(lattice, &read(database, tip, before, before, most)?, &mut Signatures::default());
    }
    Ok(lattice.last_checkpoint().0 > before)
}

/// Gives a lattice the entry that follows its last checkpoint. False if that does not count.
pub fn count_entry<S: BlockStore>(lattice: &mut Lattice<S>, entry: &Entry) -> bool {
    insert_entries(lattice, std::slice::from_ref(entry), &mut Signatures::default());
    lattice.last_checkpoint().0 >= entry.checkpoint().number
}

/// Fails if the ledger's block log has another checkpoint than its database. Call it before any link comes up.
///
/// One of the two then dates from before a restore, and has a checkpoint that may never have left that disk. To start
/// would show it to the gateways, and turn it into an equivocation. One that the log has recorded is public already.
pub fn check_log<S: BlockStore>(database: &mut dyn Database, lattice: &Lattice<S>) -> Result<(), DatabaseError> {
    if database.network().ledger() != lattice.network().ledger() || lattice.equivocation().is_some() {
        return Ok(());
    }
    let last = database.tip()?.number;
    let counted = lattice.last_checkpoint().0.min(last);
    let pending = lattice.pending_checkpoints().map(|(number, _)| number);
    for number in pending.chain([counted]).filter(|number| (1..=last).contains(number)) {
        if database.entry(number)?.tip(lattice.network()).is_contradicted_by(lattice) {
            return Err(DatabaseError::ContradictsLog(number));
        }
    }
    Ok(())
}

/// Gives a lattice entries that are safe in the database, stopping at any that it contradicts. Returns those given.
pub(crate) fn insert_entries<'a, S: BlockStore>(
    lattice: &mut Lattice<S>,
    entries: &'a [Entry],
    signatures: &mut Signatures,
) -> &'a [Entry] {
    for (index, entry) in entries.iter().enumerate() {
        if entry.tip(lattice.network()).is_contradicted_by(lattice) {
            return &entries[..index];
        }
        entry.insert_blocks(lattice, signatures);
        lattice.insert_checkpoint(entry.checkpoint());
        lattice.update();
    }
    entries
}

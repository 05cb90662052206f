//! Backing up a database, restoring one, and noticing that one has been restored by other means.

use std::path::Path;

use kestrel_lattice::Address;

use super::folder::open_or_replace;
use super::notes::{gateways, rewrite};
use super::{Database, DatabaseError, Note, NoteChanges, Sqlite, Tip};

/// Copies a database, which a ledger may be using, into a folder. A backup that is already there is brought up to date.
///
/// Entries never change, so the copy is consistent without a lock. Each one's signature is checked on the way.
pub fn back_up(database: &mut dyn Database, dir: &Path) -> Result<Tip, DatabaseError> {
    let mut backup = open_or_replace(dir, database.network())?;
    copy(database, &mut backup)
}

/// Gives a database what a backup has beyond it, and makes the ledger wait for all its gateways at its next start.
/// Returns those gateways: the ones that either knows, and `more`.
///
/// With no backup, the database has been put back by other means, such as a disk snapshot.
pub fn restore(
    database: &mut dyn Database,
    mut backup: Option<&mut Sqlite>,
    more: &[Address],
) -> Result<Vec<Address>, DatabaseError> {
    let mut notes = database.notes()?;
    if let Some(backup) = &mut backup {
        notes.extend(gateways(&backup.notes()?).map(|gateway| (Note::Gateway(gateway), 0)));
    }
    notes.extend(more.iter().map(|gateway| (Note::Gateway(*gateway), 0)).chain([(Note::Restored, 0)]));
    if gateways(&notes).next().is_none() {
        return Err(DatabaseError::NoGateways);
    }
    // First, so that a restore that is cut short leaves a ledger that waits too.
    database.write_notes(&rewrite(&notes))?;
    backup.map(|backup| copy(backup, database)).transpose()?;
    Ok(gateways(&notes).collect())
}

fn copy(from: &mut dyn Database, to: &mut dyn Database) -> Result<Tip, DatabaseError> {
    let (start, end) = (to.tip()?, from.tip()?);
    if start.number > end.number {
        return Err(DatabaseError::Newer(start.number, end.number));
    } else if start.number > 0 && from.entry(start.number)?.tip(from.network()) != start {
        return Err(DatabaseError::Diverged(start.number));
    }
    // Read after the tip, they name every gateway that had been given any of these checkpoints.
    to.write_notes(&rewrite(&from.notes()?))?;
    to.append_all(&mut (start.number + 1..=end.number).map(|number| from.entry(number)))?;
    Ok(end)
}

/// Notes that the database is a copy of the one that the ledger last wrote, and so may be an old one.
///
/// A database that no gateway has met is left alone: it is a new one, moved to the machine that will run it.
pub(super) fn note_copy(database: &mut dyn Database) -> Result<(), DatabaseError> {
    if gateways(&database.notes()?).next().is_none() {
        return Ok(());
    }
    tracing::warn!("the database is a copy of the one that the ledger last wrote, so it may lack checkpoints");
    database.write_notes(&NoteChanges::from([(Note::Restored, Some(0))]))
}

//! Backing up a database, and restoring one. A restore that is refused has written nothing.

use std::ops::RangeInclusive;
use std::path::Path;

use kestrel_lattice::Address;

use super::folder::{open_copy, open_if_mislabelled, replace_copy, require_key};
use super::notes::{awaited_version, gateways, merge, rewrite};
use super::{Database, DatabaseError, Note, Notes, Postgres, Replication, Sqlite, Tip};

/// Copies a database, which a ledger may be using, into a folder. A backup that is already there is brought up to date.
///
/// Entries never change, so the copy is consistent without a lock. Each one's signature is checked on the way. So are
/// those that the backup has already: if one has rotted, the backup is set aside and made anew, while that is still possible.
/// The new one has all the checkpoints and gateways that can be read in the old.
pub fn back_up(database: &mut dyn Database, dir: &Path) -> Result<Tip, DatabaseError> {
    back_up_range(database, dir, 1..=u64::MAX, &|_, _| {})
}

/// The same, in time that grows with `range`. It copies nothing after that, and does not check again what the backup has before it.
/// `progress` is told how many entries have been checked or copied, and of how many.
pub fn back_up_range(
    database: &mut dyn Database,
    dir: &Path,
    range: RangeInclusive<u64>,
    progress: &dyn Fn(u64, u64),
) -> Result<Tip, DatabaseError> {
    let mut rotten_tip = 0;
    let mislabelled = open_if_mislabelled(dir, database.network());
    let opened = match mislabelled {
        Some(_) => Err(DatabaseError::Corrupt("its format or its schema is not this release's".into())),
        None => open_copy(dir, database.network()),
    };
    let mut backup = match opened {
        Ok(backup) => backup,
        Err(error @ DatabaseError::Corrupt(_)) => {
            let (notes, last) = salvage(database, mislabelled.or_else(|| Sqlite::in_folder(dir).ok()), dir)?;
            rotten_tip = last;
            replace_copy(dir, error, database.network(), &notes)?
        }
        Err(error) => replace_copy(dir, error, database.network(), &Notes::new())?,
    };
    require_key(&backup, database.network(), dir)?;
    let (mut start, mut end) = span(database, &mut backup)?;
    let last = start.number.max(rotten_tip).max(*range.end()).max(1);
    if last < end.number {
        end = database.entry(last)?.tip(database.network());
    }
    let trusted = start.number.min(range.start().saturating_sub(1));
    let report = |number: &u64| progress(number.saturating_sub(trusted), end.number - trusted);
    // Read after the tip, they name every gateway that had been given any of these checkpoints.
    let mut notes = database.notes()?;
    merge(&mut notes, backup.notes().unwrap_or_default());
    let pages = if trusted == 0 { backup.verify_pages() } else { backup.notes().map(drop) };
    let mut held = (trusted + 1..=start.number).inspect(report);
    if let Err(error) = pages.and_then(|()| held.try_for_each(|number| backup.entry(number).map(drop))) {
        drop(backup);
        (backup, start) = (replace_copy(dir, error, database.network(), &notes)?, Tip::default());
    }
    backup.write_notes(&rewrite(&notes))?;
    backup.append_all(&mut (start.number + 1..=end.number).inspect(report).map(|number| database.entry(number)))?;
    backup.close_as_one_file()?;
    Ok(end)
}

/// The notes and the last number of a backup whose last entry is corrupt. It is an error if `database` does not continue what is left of it.
/// One that does not open may have had any number.
fn salvage(database: &mut dyn Database, corrupt: Option<Sqlite>, dir: &Path) -> Result<(Notes, u64), DatabaseError> {
    let Some(mut corrupt) = corrupt else { return Ok((Notes::new(), u64::MAX)) };
    corrupt.assume_keys_of(database.network());
    require_key(&corrupt, database.network(), dir)?;
    let end = database.tip()?.number;
    // The page that has its tip may be lost, and not those before it.
    let last = corrupt.tip().map_or_else(|_| end + u64::from(corrupt.entry(end + 1).is_ok()), |tip| tip.number);
    if last > end {
        return Err(DatabaseError::Newer(last, end));
    }
    if let Some(sound) = (1..=last).rev().find_map(|number| corrupt.entry(number).ok()) {
        let tip = sound.tip(database.network());
        if database.entry(tip.number)?.tip(database.network()) != tip {
            return Err(DatabaseError::Diverged(tip.number));
        }
    }
    Ok((corrupt.notes().unwrap_or_default(), last))
}

/// Gives a database what a backup has beyond it, and marks it as having gone back in time.
/// With no backup, the database has been put back by other means, such as a disk snapshot.
///
/// `newer` is the operator's word on the gateways that neither knows, and without it the restore is refused, unless the
/// ledger has notaries. Returns all the gateways.
pub fn restore(
    database: &mut dyn Database,
    backup: Option<&mut Sqlite>,
    newer: Option<&[Address]>,
) -> Result<Vec<Address>, DatabaseError> {
    let mut known = database.notes()?;
    let Some(backup) = backup else {
        let notes = restored_notes(known, newer)?;
        database.write_notes(&rewrite(&notes))?;
        return Ok(gateways(&notes).collect());
    };
    if backup.network().ledger() != database.network().ledger() {
        return Err(DatabaseError::OtherKey("that place".into()));
    }
    let (start, end) = span(backup, database)?;
    merge(&mut known, backup.notes()?);
    let notes = restored_notes(known, newer)?;
    backup.verify()?;
    // First, so that a restore that is cut short leaves a ledger that waits too.
    database.write_notes(&rewrite(&notes))?;
    copy(backup, database, start, end)?;
    Ok(gateways(&notes).collect())
}

/// The same for the database in a folder, which is made anew if it is missing or corrupt.
pub fn restore_folder(
    dir: &Path,
    backup: &mut Sqlite,
    newer: Option<&[Address]>,
) -> Result<Vec<Address>, DatabaseError> {
    let opened = open_copy(dir, backup.network()).and_then(|mut database| {
        database.verify()?;
        database.verify_postings()?;
        Ok(database)
    });
    let error = match opened {
        Ok(mut database) => return restore(&mut database, Some(backup), newer),
        Err(error @ (DatabaseError::Missing(_) | DatabaseError::Corrupt(_))) => error,
        Err(error) => return Err(error),
    };
    let mut known = backup.notes()?;
    // A corrupt database may still list gateways that are newer than the backup.
    merge(&mut known, Sqlite::in_folder(dir).and_then(|mut corrupt| corrupt.notes()).unwrap_or_default());
    restore_anew(backup, restored_notes(known, newer)?, |backup, notes| {
        replace_copy(dir, error, backup.network(), notes)
    })
}

/// The same for a database in PostgreSQL, which is made if it is missing.
pub fn restore_postgres(
    url: &str,
    backup: &mut Sqlite,
    newer: Option<&[Address]>,
) -> Result<Vec<Address>, DatabaseError> {
    match Postgres::open(url, Replication::Waived) {
        Ok(mut database) => return restore(&mut database, Some(backup), newer),
        Err(DatabaseError::Missing(_)) => {}
        Err(error) => return Err(error),
    }
    let notes = restored_notes(backup.notes()?, newer)?;
    restore_anew(backup, notes, |backup, notes| {
        Postgres::create_with(url, backup.network(), notes)?;
        Postgres::open(url, Replication::Waived)
    })
}

/// `create` writes the notes in the transaction that makes the database, so that no crash leaves an empty ledger that
/// waits for nobody.
fn restore_anew<D: Database>(
    backup: &mut Sqlite,
    notes: Notes,
    create: impl FnOnce(&Sqlite, &Notes) -> Result<D, DatabaseError>,
) -> Result<Vec<Address>, DatabaseError> {
    backup.verify()?;
    let end = backup.tip()?;
    let mut database = create(backup, &notes)?;
    copy(backup, &mut database, Tip::default(), end)?;
    Ok(gateways(&notes).collect())
}

fn restored_notes(mut notes: Notes, newer: Option<&[Address]>) -> Result<Notes, DatabaseError> {
    for gateway in newer.unwrap_or_default() {
        notes.insert(Note::Gateway(*gateway), awaited_version(&notes, *gateway));
    }
    // The agency may have corrected an order since the backup. Its node gives the latest again.
    notes.retain(|note, _| !matches!(note, Note::Closing(..)));
    notes.entry(Note::Restored).or_default();
    if super::has_notaries(&notes) {
        return Ok(notes);
    }
    let known: Vec<Address> = gateways(&notes).collect();
    if known.is_empty() {
        return Err(DatabaseError::NoGateways);
    }
    if newer.is_none() {
        return Err(DatabaseError::UnconfirmedGateways(known));
    }
    Ok(notes)
}

/// The tips of `to` and of `from`, if `from` continues `to`.
fn span(from: &mut dyn Database, to: &mut dyn Database) -> Result<(Tip, Tip), DatabaseError> {
    let (start, end) = (to.tip()?, from.tip()?);
    if start.number > end.number {
        return Err(DatabaseError::Newer(start.number, end.number));
    }
    if start.number > 0 && from.entry(start.number)?.tip(from.network()) != start {
        return Err(DatabaseError::Diverged(start.number));
    }
    Ok((start, end))
}

fn copy(from: &mut dyn Database, to: &mut dyn Database, start: Tip, end: Tip) -> Result<(), DatabaseError> {
    to.append_all(&mut (start.number + 1..=end.number).map(|number| from.entry(number)))
}

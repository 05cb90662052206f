//! Which files make up the log, and how much of them to believe.
//!
//! Only the active segment can be torn by a crash. Every other file was synced before it got its name, so a fault in
//! it is the disk's. Blocks name earlier ones by number, so the log ends at the first segment that is past repair.

use std::io;

use crate::archive::Archive;
use crate::checksum::{self, Condition};
use crate::format::{self, ACTIVE_LOG, CUT_MARKER, Header, LOG_DRAFT, SNAPSHOT};
use crate::log::{COMMIT_MARKS, Closed, Segment, UNIT, pending};
use crate::{Disk, Error, File, snapshot, wallet_log};

/// What is on a disk.
pub struct Found<F> {
    pub closed: Vec<Closed<F>>,
    /// None if it is missing, or does not follow those. If none of it is written, it has yet to be started.
    pub active: Option<Segment<F>>,
    /// A snapshot, if there is one of the start of a segment that is believed.
    pub snapshot: Option<F>,
    /// What it takes to finish a bundle whose last part was never committed.
    pub pending: Option<Vec<u8>>,
    /// The files that others have superseded.
    pub leftovers: Vec<String>,
    /// The files that have a segment's name and are not believed, in the order in which to set them aside.
    pub misfits: Vec<String>,
    pub damage: Damage,
    /// The disk may have lost what it had promised to keep.
    pub is_corrupt: bool,
}

/// What recovery found wrong.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Damage {
    /// How many bytes it would not believe, a write that a crash tore included.
    pub dropped_bytes: usize,
    /// How many files it repaired from their parity.
    pub repaired_files: u32,
}

impl<F: File> Found<F> {
    /// The header of the first segment, if there is one.
    pub fn first_header(&self) -> Option<Header> {
        let active = self.active.as_ref().filter(|active| active.written > 0).map(|active| active.header);
        self.closed.first().map(Closed::header).or(active)
    }
}

/// Reads a folder. It changes nothing, except that it repairs files in place if it `may_repair` them.
pub fn find<D: Disk>(disk: &mut D, may_repair: bool) -> Result<Found<D::File>, Error> {
    let names = disk.names()?;
    let has = |name: &str| names.iter().any(|other| other == name);
    // These two come first, so that a folder in another format is refused before anything is repaired.
    wallet_log::check_format(disk, &names)?;
    let mut active = has(ACTIVE_LOG).then(|| Segment::recover(disk.open(ACTIVE_LOG)?, usize::MAX)).transpose()?;

    let (mut closed, mut damage) = (Vec::<Closed<D::File>>::new(), Damage::default());
    let mut verified = |disk: &mut D, name: &str| match has(name) {
        true => open_verified(disk, name, may_repair, &mut damage),
        false => Ok(None),
    };
    let follows = |closed: &[Closed<D::File>], header: Header| match closed.last() {
        Some(last) => header == last.next_header(),
        None => header.id == 0,
    };
    for id in 0.. {
        let archive = verified(disk, &format::archive_name(id))?.map(Archive::open).transpose()?;
        let mut segment = archive.map(Closed::Archive).filter(|archive| follows(&closed, archive.header()));
        if segment.is_none() && has(&format::log_name(id)) {
            segment = Closed::read_log(disk.open(&format::log_name(id))?)?;
        }
        let Some(segment) = segment.filter(|segment| follows(&closed, segment.header())) else { break };
        closed.push(segment);
    }
    let is_next = |segment: &Segment<D::File>| segment.written > 0 && follows(&closed, segment.header);
    // A crash between the two renames that close a segment leaves the next one under its draft's name.
    let has_no_active = active.as_ref().is_none_or(|active| active.file.bytes().is_empty());
    if may_repair && has_no_active && has(LOG_DRAFT) && is_next(&Segment::recover(disk.open(LOG_DRAFT)?, usize::MAX)?) {
        disk.rename(LOG_DRAFT, ACTIVE_LOG)?;
        active = Some(Segment::recover(disk.open(ACTIVE_LOG)?, usize::MAX)?);
    }
    // If the active segment follows the closed ones then none is missing, whatever other files there are.
    let is_whole = active.as_ref().is_some_and(is_next);
    let has_later_segment =
        names.iter().filter_map(|name| format::segment_id(name)).any(|id| id as usize >= closed.len());
    let mut is_corrupt = !is_whole && (has_later_segment || active.as_ref().is_some_and(|active| active.written > 0));
    let mut active = active.filter(|_| !is_corrupt);
    let is_believed = |header: Header| closed.iter().any(|segment| segment.next_header() == header);
    let snapshot = verified(disk, SNAPSHOT)?.filter(|file| snapshot::read(file).is_some_and(|it| is_believed(it.0)));

    let mut pending = None;
    if let Some(segment) = active.take() {
        let segment = finish_or_drop_parts(disk, segment, &mut pending)?;
        // A write torn by a crash is the end of the file. With a commit after the fault, it is more than that.
        let is_commit = |unit: &[u8; UNIT]| COMMIT_MARKS.iter().any(|mark| unit.ends_with(mark));
        is_corrupt = segment.garbage().as_chunks().0.iter().any(is_commit);
        damage.dropped_bytes += segment.garbage().len();
        active = Some(segment);
    }

    let (mut leftovers, mut misfits) = (Vec::new(), Vec::new());
    for name in &names {
        let id = match name.as_str() {
            SNAPSHOT if snapshot.is_none() => {
                leftovers.push(name.clone());
                continue;
            }
            ACTIVE_LOG if active.is_none() => u32::MAX,
            _ => match format::segment_id(name) {
                Some(id) => id,
                None => continue,
            },
        };
        match closed.get(id as usize) {
            Some(segment) if segment.name() == *name => {}
            Some(segment) if is_copy_of(disk, name, segment)? => leftovers.push(name.clone()),
            // It is somebody else's, and is in the way only if the next segment is to have its name.
            None if is_whole && id as usize > closed.len() => {}
            None if !is_whole => {
                damage.dropped_bytes += disk.open(name)?.bytes().len();
                misfits.push((id, name.clone()));
            }
            _ => misfits.push((id, name.clone())),
        }
    }
    // From the end backwards, so that a crash on the way leaves the fault to be found again.
    misfits.sort_unstable();
    let misfits = misfits.into_iter().rev().map(|(_, name)| name).collect();
    is_corrupt |= has(CUT_MARKER);
    Ok(Found { closed, active, snapshot, pending, leftovers, misfits, damage, is_corrupt })
}

/// Whether this is the log file that an archive file has replaced.
fn is_copy_of<D: Disk>(disk: &mut D, name: &str, segment: &Closed<D::File>) -> Result<bool, Error> {
    Ok(Closed::read_log(disk.open(name)?)?.is_some_and(|log| log.header() == segment.header()))
}

/// Part of a bundle counts only together with its rest. To lose that takes a damaged disk, and costs the part too.
fn finish_or_drop_parts<D: Disk>(
    disk: &mut D,
    segment: Segment<D::File>,
    pending: &mut Option<Vec<u8>>,
) -> Result<Segment<D::File>, Error> {
    if segment.whole == segment.committed {
        return Ok(segment);
    }
    *pending = pending::read(disk, segment.whole)?;
    if pending.is_some() { Ok(segment) } else { Segment::recover(segment.file, segment.whole.0) }
}

/// Opens a file that was written once, unless it is damaged and stays so.
fn open_verified<D: Disk>(
    disk: &mut D,
    name: &str,
    may_repair: bool,
    damage: &mut Damage,
) -> io::Result<Option<D::File>> {
    let file = disk.open(name)?;
    match checksum::check(file.bytes()) {
        Condition::Intact => Ok(Some(file)),
        Condition::Repairable(offset, bytes) if may_repair => {
            tracing::warn!(file = name, offset, "a file is damaged; repairing it from its parity");
            drop(file);
            disk.overwrite(name, offset, &bytes)?;
            damage.repaired_files += 1;
            open_verified(disk, name, false, damage)
        }
        _ => {
            tracing::error!(file = name, "a file is damaged, and is left out");
            Ok(None)
        }
    }
}

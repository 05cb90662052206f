//! Which files make up the log, and how much of them to believe.
//!
//! `blocks.log` is the segment that is being written. Those before it are *closed*: each was synced before it got its
//! name, `blocks.ID`, so a fault in one is never a crash's doing.

use std::io;

use crate::entry::UNIT;
use crate::index::Numbers;
use crate::segment::{COMMIT_MARKS, Segment};
use crate::{Disk, File, mend, rest};

pub const OPEN: &str = "blocks.log";
/// A segment that is to replace closed ones has this name until it is whole and durable.
pub const DRAFT: &str = "blocks.new";

/// What is on a disk.
pub struct Found<F> {
    pub closed: Vec<Segment<F>>,
    /// If none of it is written, it has yet to be started.
    pub open: Segment<F>,
    /// The files of closed segments that are not among those.
    pub leftovers: Vec<String>,
    /// What it takes to finish a bundle whose last part was never committed.
    pub rest: Option<Vec<u8>>,
    pub dropped: usize,
    /// The disk may have lost what it had promised to keep.
    pub is_corrupt: bool,
}

pub fn name(id: u32) -> String {
    format!("blocks.{id}")
}

/// Reads the log. It changes nothing, but for flipped bits if it `may_mend` them.
pub fn find<D: Disk>(disk: &mut D, may_mend: bool) -> io::Result<Found<D::File>> {
    let ids: Vec<u32> = disk.names()?.iter().filter_map(|name| name.strip_prefix("blocks.")?.parse().ok()).collect();
    let (mut closed, mut next, mut size) = (Vec::new(), (0, Numbers::default()), 0);
    let mut is_cut = false;
    while !is_cut && ids.contains(&next.0) {
        let segment = read_closed(disk, next.0, may_mend)?;
        size += segment.file.bytes().len();
        is_cut = !follows(&segment, next) || !segment.rubbish().is_empty();
        if follows(&segment, next) {
            next = (segment.head.next_id(), segment.ends());
            closed.push(segment);
        }
    }
    let mut open = Segment::recover(disk.open(OPEN)?, usize::MAX);
    size += open.file.bytes().len();
    is_cut |= open.written > 0 && !follows(&open, next) || ids.iter().any(|id| *id > next.0);
    if is_cut {
        open = Segment::recover(open.file, 0);
    }

    // Part of a bundle counts only together with its rest. To lose that takes a damaged disk, and costs the part too.
    let mut rest = None;
    if closed.iter().chain([&open]).rfind(|it| it.written > 0).is_some_and(|last| last.whole != last.committed) {
        rest = rest::read(disk, last_whole(&closed, &open).1)?;
        if rest.is_none() {
            is_cut = true;
            let end = open.whole.0;
            open = Segment::recover(open.file, end);
            while let Some(last) = closed.pop_if(|last| end == 0 && last.whole != last.committed) {
                let end = last.whole.0;
                closed.extend((end > 0).then(|| Segment::recover(last.file, end)));
            }
        }
    }

    let sound = closed.last().map_or(0, |last| if is_cut { last.head.id } else { last.head.next_id() });
    if closed.iter().any(|segment| segment.head.relies_on > sound) {
        (closed, open, rest, is_cut) = (Vec::new(), Segment::recover(open.file, 0), None, true);
    }
    // A write torn by a crash is the end of the file. With a commit after the fault, it is more than that.
    let is_commit = |unit: &[u8; UNIT]| COMMIT_MARKS.iter().any(|mark| unit.ends_with(mark));
    Ok(Found {
        is_corrupt: is_cut || open.rubbish().as_chunks().0.iter().any(is_commit),
        dropped: size - closed.iter().chain([&open]).map(Segment::size).sum::<usize>(),
        leftovers: ids.into_iter().filter(|id| closed.iter().all(|it| it.head.id != *id)).map(name).collect(),
        closed,
        open,
        rest,
    })
}

/// The last commit that was not partial: how many segments come before its own, and where in that it is.
pub fn last_whole<F: File>(closed: &[Segment<F>], open: &Segment<F>) -> (usize, rest::Base) {
    if open.whole.0 > 0 {
        return (closed.len(), open.whole);
    }
    closed.iter().map(|segment| segment.whole).enumerate().rfind(|(_, whole)| whole.0 > 0).unwrap_or_default()
}

fn follows<F: File>(segment: &Segment<F>, (id, firsts): (u32, Numbers)) -> bool {
    segment.written > 0 && (segment.head.id, segment.head.firsts) == (id, firsts)
}

fn read_closed<D: Disk>(disk: &mut D, id: u32, may_mend: bool) -> io::Result<Segment<D::File>> {
    let mut segment = Segment::recover(disk.open(&name(id))?, usize::MAX);
    while let Some(bit) = mend::flipped_bit(&segment).filter(|_| may_mend) {
        tracing::warn!(segment = id, bit, "a bit has flipped in the log of blocks; mending it");
        let written = segment.written;
        drop(segment);
        disk.flip(&name(id), bit)?;
        segment = Segment::recover(disk.open(&name(id))?, usize::MAX);
        if segment.written <= written {
            break;
        }
    }
    segment.close();
    Ok(segment)
}

//! How much of the log to believe after a crash.

use std::io;

use crate::entry::UNIT;
use crate::log_file::{COMMIT_MARKS, LogFile};
use crate::{Disk, rest};

const NAME: &str = "blocks.log";

/// What is on a disk.
pub struct Found<F> {
    /// If none of it is written, it has yet to be started.
    pub file: LogFile<F>,
    /// What it takes to finish a bundle whose last part was never committed.
    pub rest: Option<Vec<u8>>,
    pub dropped: usize,
    /// The disk may have lost what it had promised to keep.
    pub is_corrupt: bool,
}

/// Reads the log, and changes nothing.
pub fn find<D: Disk>(disk: &mut D) -> io::Result<Found<D::File>> {
    let mut file = LogFile::recover(disk.open(NAME)?, usize::MAX);
    // Part of a bundle counts only together with its rest. To lose that takes a damaged disk, and costs the part too.
    let mut rest = None;
    if file.whole != file.committed {
        rest = rest::read(disk, file.whole)?;
        if rest.is_none() {
            file = LogFile::recover(file.file, file.whole.0);
        }
    }
    // A write torn by a crash is the end of the file. With a commit after the fault, it is more than that.
    let is_commit = |unit: &[u8; UNIT]| COMMIT_MARKS.iter().any(|mark| unit.ends_with(mark));
    let is_corrupt = file.rubbish().as_chunks().0.iter().any(is_commit);
    Ok(Found { dropped: file.rubbish().len(), file, rest, is_corrupt })
}

//! The file that holds a snapshot of the lattice, so that a start replays only the segments that came after it.
//!
//! It is only a cache. Without it, a start replays the whole log.
//!
//! It is the whole state at the moment when a segment was closed. Accounts are encoded in slices, and one that is about to
//! change is encoded first. A clean stop writes another snapshot, unless the last is recent. The state has a version of its
//! own, and a snapshot of any other version or format is ignored.

use std::io;

use crate::checksum::{self, Writer};
use crate::format::{DRAFT, FORMAT, Header};
use crate::{Disk, File};

/// Starts a draft of the snapshot that was taken just before the segment with this header.
pub fn create<D: Disk>(disk: &mut D, header: Header) -> io::Result<Writer<D::File>> {
    let mut writer = Writer::create(disk, DRAFT)?;
    writer.write(&postcard::to_stdvec(&(FORMAT, header)).map_err(io::Error::other)?)?;
    Ok(writer)
}

/// That header and the lattice's bytes, from a file that is intact.
pub fn read(file: &impl File) -> Option<(Header, &[u8])> {
    let ((version, header), state): ((u32, Header), _) =
        postcard::take_from_bytes(checksum::content(file.bytes())).ok()?;
    (version == FORMAT).then_some((header, state))
}

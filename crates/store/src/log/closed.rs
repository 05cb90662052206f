//! A segment that will not be written again.

use super::Segment;
use crate::archive::Archive;
use crate::format::{self, Header};
use crate::{Error, File};

/// It starts as a log file, and compaction replaces that by an archive file.
pub enum Closed<F> {
    Log(Segment<F>),
    Archive(Archive<F>),
}

impl<F: File> Closed<F> {
    /// None if any of the file is damaged.
    pub fn read_log(file: F) -> Result<Option<Self>, Error> {
        let mut segment = Segment::recover(file, usize::MAX)?;
        segment.file.close();
        let is_whole = segment.written > 0 && segment.whole.0 == segment.file.bytes().len();
        Ok(is_whole.then_some(Self::Log(segment)))
    }

    pub fn header(&self) -> Header {
        match self {
            Self::Log(segment) => segment.header,
            Self::Archive(archive) => archive.footer.header,
        }
    }

    /// The header of the segment that follows.
    pub fn next_header(&self) -> Header {
        match self {
            Self::Log(segment) => segment.next_header(),
            Self::Archive(archive) => archive.footer.next,
        }
    }

    pub fn name(&self) -> String {
        match self {
            Self::Log(segment) => format::log_name(segment.header.id),
            Self::Archive(archive) => format::archive_name(archive.footer.header.id),
        }
    }

    pub fn size(&self) -> usize {
        match self {
            Self::Log(segment) => segment.size(),
            Self::Archive(archive) => archive.file.bytes().len(),
        }
    }

    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Archive(archive) if archive.footer.is_settled)
    }
}

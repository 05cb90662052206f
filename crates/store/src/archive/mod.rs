//! A compacted segment: the same items under the same numbers as in its log file, in far fewer bytes.
//!
//! The file is written once and read in place, and needs no index on the heap. It has the version, the items of each
//! list in turn, the offset of each item that is no address, and a footer. Blocks count as items by the page.
//!
//! | Part | Content |
//! |---|---|
//! | Version | 4 bytes. |
//! | Addresses | 32 bytes and a parity byte each. |
//! | Pages | Sixteen blocks each. |
//! | Checkpoints | How many blocks came before it, the checkpoint as in a log, and a parity byte. |
//! | Aggregates | The aggregate, or nothing if no block names it any more, and a parity byte. |
//! | Offsets | 5 bytes for each page, checkpoint and aggregate, and one more for the end. |
//! | Footer | The segment's header and the next one's, whether it is settled, and where each kind's offsets start. Then the footer's length, in 4 bytes. |

pub mod page;

use std::io;

use kestrel_lattice::{Address, Ref};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checksum::{self, parity};
use crate::format::{CORRUPTED, DRAFT, FORMAT, Header, List, is_readable};
use crate::{Disk, Error, File};

const VERSION: usize = size_of::<u32>();
const ADDRESS: usize = size_of::<Address>() + 1;
const OFFSET: usize = 5;

/// What an archive file says about itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Footer {
    pub header: Header,
    /// The header of the segment that follows.
    pub next: Header,
    /// It lacks the signatures of its anchored blocks, and most hashes.
    pub is_settled: bool,
}

/// An archive file. Reads panic if it changes underneath.
pub struct Archive<F> {
    pub file: F,
    pub footer: Footer,
    /// Where in the file each list's offsets start.
    tables: [usize; List::ALL.len()],
}

impl<F: File> Archive<F> {
    /// Takes a file that is intact.
    pub fn open(mut file: F) -> Result<Self, Error> {
        file.close();
        let content = checksum::content(file.bytes());
        let version = content.first_chunk().map_or(0, |version| u32::from_le_bytes(*version));
        let footer = content.split_last_chunk().filter(|_| is_readable(version)).and_then(|(rest, len)| {
            postcard::from_bytes(&rest[rest.len().checked_sub(u32::from_le_bytes(*len) as usize)?..]).ok()
        });
        let (footer, tables) = footer.ok_or(Error::OtherFormat(version))?;
        Ok(Self { file, footer, tables })
    }

    #[inline]
    pub fn address(&self, number: u32) -> Address {
        let start = VERSION + ADDRESS * (number - self.footer.header.first(List::Addresses)) as usize;
        Address(*checked(&self.file.bytes()[start..], ADDRESS).first_chunk().expect(CORRUPTED))
    }

    #[inline]
    pub fn block(&self, at: Ref) -> page::Reader<'_> {
        let index = at.0 - self.footer.header.first(List::Blocks);
        page::Reader::new(
            &self.file.bytes()[self.offset(List::Blocks, index / page::BLOCKS)..],
            index % page::BLOCKS,
            at,
        )
    }

    /// Reads a checkpoint or an aggregate, or as much of its start as `T` covers.
    pub fn value<T: DeserializeOwned>(&self, list: List, number: u32) -> T {
        let index = number - self.footer.header.first(list);
        let (start, end) = (self.offset(list, index), self.offset(list, index + 1));
        postcard::from_bytes(checked(&self.file.bytes()[start..], end - start)).expect(CORRUPTED)
    }

    #[inline]
    fn offset(&self, list: List, index: u32) -> usize {
        let mut bytes = [0; 8];
        bytes[..OFFSET]
            .copy_from_slice(&self.file.bytes()[self.tables[list as usize] + OFFSET * index as usize..][..OFFSET]);
        u64::from_le_bytes(bytes) as usize
    }
}

/// Writes an archive file under the name [`DRAFT`]. Give it the items of each list in the order of [`List::ALL`].
pub struct Writer<F> {
    file: checksum::Writer<F>,
    offsets: Vec<u8>,
    counts: [usize; List::ALL.len()],
}

impl<F: File> Writer<F> {
    pub fn create(disk: &mut impl Disk<File = F>) -> io::Result<Self> {
        let mut file = checksum::Writer::create(disk, DRAFT)?;
        file.write(&FORMAT.to_le_bytes())?;
        Ok(Self { file, offsets: Vec::new(), counts: Default::default() })
    }

    pub fn push_address(&mut self, address: &Address) -> io::Result<()> {
        self.file.write(&address.0)?;
        self.file.write(&[parity(&address.0)])
    }

    pub fn push_page(&mut self, first: Ref, rows: &[page::Row]) -> io::Result<()> {
        self.push(List::Blocks, &page::encode(first, rows))
    }

    pub fn push_value(&mut self, list: List, value: &impl Serialize) -> io::Result<()> {
        let mut bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
        push_parity(&mut bytes, 0);
        self.push(list, &bytes)
    }

    /// Completes the file, and makes it durable.
    pub fn finish(mut self, footer: Footer) -> io::Result<()> {
        // One more offset marks the end of the last item.
        self.note_offset();
        let mut start = self.file.position();
        let tables = self.counts.map(|count| {
            start += OFFSET * count;
            start - OFFSET * count
        });
        let footer = postcard::to_stdvec(&(footer, tables)).map_err(io::Error::other)?;
        for part in [&self.offsets[..], &footer, &(footer.len() as u32).to_le_bytes()] {
            self.file.write(part)?;
        }
        self.file.finish()
    }

    fn push(&mut self, list: List, bytes: &[u8]) -> io::Result<()> {
        self.counts[list as usize] += 1;
        self.note_offset();
        self.file.write(bytes)
    }

    fn note_offset(&mut self) {
        self.offsets.extend(&(self.file.position() as u64).to_le_bytes()[..OFFSET]);
    }
}

/// Ends the item that began at `start` with its parity byte.
fn push_parity(out: &mut Vec<u8>, start: usize) {
    out.push(parity(&out[start..]));
}

/// The first `len` bytes, which are an item and its parity byte.
#[inline]
fn checked(bytes: &[u8], len: usize) -> &[u8] {
    bytes.get(..len).filter(|item| parity(item) == 0).expect(CORRUPTED)
}

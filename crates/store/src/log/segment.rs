//! One file of the write-ahead log.
//!
//! Entries count in groups, each closed by a commit. Recovery keeps the groups before the first bad one, so what is
//! left is always a state that the node was once in: no block without its past, no run without its signature.
//! Only a large bundle goes in over several groups. Those before its last are *partial*.

use std::collections::BTreeMap;
use std::io;

use serde::Serialize;

use super::entry::{self, Entry, Tag, UNIT};
use crate::format::{CORRUPTED, FORMAT, Header, List, Numbers, is_readable};
use crate::{Error, File};

/// How a commit ends, if it is whole and if it is partial.
pub const COMMIT_MARKS: [[u8; 8]; 2] = [*b"kestrel\n", *b"kestrel+"];
/// A large group goes to the file in pieces of this size, so that it needs no heap.
const SPILL: usize = 1 << 20;
/// Recovery fetches so many bytes from memory together.
const READ_AHEAD: usize = 32 << 10;
const CACHE_LINE: usize = 64;

/// Reads panic if the file changes underneath.
pub struct Segment<F> {
    pub file: F,
    /// It means nothing until the segment has been started.
    pub header: Header,
    /// How much of the file is ours. One that is only being read may have garbage after it.
    pub written: usize,
    /// What comes after that, and is not in the file yet.
    tail: Vec<u8>,
    /// Where the last commit ends, and its CRC.
    pub committed: (usize, u32),
    /// The same for the last that was not partial.
    pub whole: (usize, u32),
    pub synced: usize,
    /// For each [`List`], where its entries start, in units.
    lists: [Vec<u32>; 4],
    pub caught_up: bool,
    /// The numbers of the aggregates that this run has added.
    pub aggregates_by_sum: BTreeMap<[u8; 48], u32>,
}

impl List {
    #[inline]
    fn of(tag: Tag) -> Option<Self> {
        match tag {
            Tag::Address => Some(Self::Addresses),
            Tag::Open | Tag::Mint | Tag::Send | Tag::Receive | Tag::Close => Some(Self::Blocks),
            Tag::Checkpoint => Some(Self::Checkpoints),
            Tag::Aggregate => Some(Self::Aggregates),
            Tag::Start | Tag::Commit | Tag::CaughtUp | Tag::StoredProof | Tag::Whole => None,
        }
    }
}

impl<F: File> Segment<F> {
    /// Reads a file, and believes nothing past `end`.
    pub fn recover(file: F, end: usize) -> Result<Self, Error> {
        let header = read_header(file.bytes())?.filter(|_| end > 0);
        let end = if header.is_some() { end } else { 0 };
        let (bytes, mut lists) = (file.bytes(), <[Vec<u32>; 4]>::default());
        let (mut at, mut committed, mut whole, mut caught_up) = (0, (0, 0), (0, 0), false);
        let (mut ends, mut was_caught_up) = ([0; 4], false);
        let mut fetched = 0;
        while let Some(entry) = Entry::at(&bytes[at..]).filter(|_| at < end) {
            if at >= fetched {
                // Each entry says where the next begins, so this loop would wait for memory once for each.
                fetched = bytes.len().min(at + READ_AHEAD);
                std::hint::black_box(bytes[at..fetched].iter().step_by(CACHE_LINE).fold(0, |sum, byte| sum ^ byte));
            }
            match (entry.tag, List::of(entry.tag)) {
                (_, Some(list)) => lists[list as usize].push(units(at)),
                (Tag::Commit, _) => {
                    let sum = crc(committed.1, &bytes[committed.0..at]);
                    let fits = |is_partial: &bool| entry.is_intact() && entry.array() == Some(commit(sum, *is_partial));
                    let Some(is_partial) = [false, true].into_iter().find(fits) else { break };
                    committed = (at + entry.bytes.len(), sum);
                    whole = if is_partial { whole } else { committed };
                    (ends, was_caught_up) = (lists.each_ref().map(Vec::len), caught_up);
                }
                (Tag::CaughtUp, _) => caught_up = entry.value() == Some(true),
                _ => {}
            }
            at += entry.bytes.len();
        }
        lists.iter_mut().zip(ends).for_each(|(list, end)| list.truncate(end));
        // What a killed process wrote may still be only in the page cache, so none of it counts as synced.
        let (written, tail, synced, caught_up) = (committed.0, Vec::new(), 0, was_caught_up);
        let header = header.unwrap_or_default();
        Ok(Self {
            file,
            header,
            written,
            tail,
            committed,
            whole,
            synced,
            lists,
            caught_up,
            aggregates_by_sum: BTreeMap::new(),
        })
    }

    /// Begins in an empty file. Nothing is written yet.
    pub fn start(&mut self, header: Header) {
        entry::write_value(&mut self.tail, Tag::Start, &(FORMAT, header));
        self.header = header;
        self.close_group(false);
    }

    /// The version that began it.
    pub fn format(&self) -> u32 {
        Entry::at(self.bytes_from(0)).and_then(|start| start.value()).unwrap_or(FORMAT)
    }

    /// The header of the segment that would follow this one now.
    pub fn next_header(&self) -> Header {
        let firsts: Numbers = List::ALL.map(|list| self.end(list));
        Header { id: self.header.id + 1, firsts, previous_crc: self.committed.1, ..self.header }
    }

    pub fn size(&self) -> usize {
        self.written + self.tail.len()
    }

    /// What the file has after all that is believed.
    pub fn garbage(&self) -> &[u8] {
        &self.file.bytes()[self.written..]
    }

    pub fn cut_garbage(&mut self) -> io::Result<()> {
        if self.garbage().is_empty() { Ok(()) } else { self.file.truncate(self.written) }
    }

    /// Where the entry with this number starts.
    #[inline]
    pub fn locate(&self, list: List, number: u32) -> u32 {
        self.lists[list as usize][(number - self.header.first(list)) as usize]
    }

    /// The number of a list's next entry.
    #[inline]
    pub fn end(&self, list: List) -> u32 {
        self.header.first(list) + self.lists[list as usize].len() as u32
    }

    /// How many blocks had been pushed before this checkpoint.
    pub fn blocks_before(&self, checkpoint: u32) -> u32 {
        self.blocks_before_unit(self.locate(List::Checkpoints, checkpoint))
    }

    /// How many blocks had been pushed at the last commit that was not partial.
    pub fn whole_blocks(&self) -> u32 {
        self.blocks_before_unit(units(self.whole.0))
    }

    fn blocks_before_unit(&self, start: u32) -> u32 {
        self.header.first(List::Blocks) + self.lists[List::Blocks as usize].partition_point(|at| *at < start) as u32
    }

    /// Notes that the next entry of a list starts here, and returns where to write it.
    #[inline]
    pub fn push(&mut self, list: List) -> &mut Vec<u8> {
        // A full disk is not tried again for every block: the tail soon outgrows this range, and `commit` reports it.
        if (SPILL..SPILL + 1024).contains(&self.tail.len()) {
            _ = self.write_tail();
        }
        let start = units(self.size());
        self.lists[list as usize].push(start);
        &mut self.tail
    }

    /// Adds an entry that may be large.
    pub fn push_value(&mut self, list: List, tag: Tag, value: &impl Serialize) {
        entry::write_value(self.push(list), tag, value);
        if self.tail.len() >= SPILL {
            _ = self.write_tail();
        }
    }

    pub fn set_caught_up(&mut self, caught_up: bool) {
        if std::mem::replace(&mut self.caught_up, caught_up) != caught_up {
            entry::write_value(&mut self.tail, Tag::CaughtUp, &caught_up);
        }
    }

    /// Writes all that was pushed, as one group. If that fails it stays in memory, for the next try.
    pub fn commit(&mut self, is_partial: bool) -> io::Result<()> {
        if self.size() > self.committed.0 || !is_partial && self.whole != self.committed {
            self.close_group(is_partial);
        }
        self.write_tail()
    }

    /// Writes all that was pushed, and leaves its group open.
    fn write_tail(&mut self) -> io::Result<()> {
        if !self.tail.is_empty() {
            self.file.append(&self.tail)?;
            self.written += self.tail.len();
            self.tail.clear();
            self.tail.shrink_to(2 * SPILL);
        }
        Ok(())
    }

    pub fn begin_sync(&mut self) {
        if self.synced < self.written {
            self.file.begin_sync();
        }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced < self.written {
            self.file.sync()?;
            self.synced = self.written;
        }
        Ok(())
    }

    #[inline]
    pub fn entry(&self, list: List, number: u32) -> Entry<'_> {
        self.entry_at(self.locate(list, number))
    }

    #[inline]
    fn entry_at(&self, start: u32) -> Entry<'_> {
        Entry::at(self.bytes_from(start as usize * UNIT)).filter(Entry::is_intact).expect(CORRUPTED)
    }

    /// The entry with this tag, among those that follow a block's record and belong to it.
    pub fn attachment(&self, block: u32, tag: Tag) -> Option<Entry<'_>> {
        let mut start = self.locate(List::Blocks, block);
        let next = move |entry: &Entry| {
            start += units(entry.bytes.len());
            let next = (start < units(self.size())).then(|| self.entry_at(start));
            next.filter(|next| matches!(next.tag, Tag::StoredProof | Tag::Whole))
        };
        std::iter::successors(Some(self.entry_at(start)), next).find(|entry| entry.tag == tag)
    }

    fn close_group(&mut self, is_partial: bool) {
        let (from, before) = self.committed;
        let in_file = &self.file.bytes()[from.min(self.written)..self.written];
        let sum = crc(crc(before, in_file), &self.tail[from.saturating_sub(self.written)..]);
        entry::write(&mut self.tail, Tag::Commit, &[&commit(sum, is_partial)]);
        self.committed = (self.size(), sum);
        self.whole = if is_partial { self.whole } else { self.committed };
    }

    #[inline]
    pub fn bytes_from(&self, at: usize) -> &[u8] {
        match at.checked_sub(self.written) {
            Some(in_tail) => &self.tail[in_tail..],
            None => &self.file.bytes()[at..self.written],
        }
    }
}

/// None if the first group is torn or corrupt. In every format that group is one entry, which starts with the version,
/// and its commit. Only the tags have changed, so they are ignored here.
fn read_header(bytes: &[u8]) -> Result<Option<Header>, Error> {
    let is_committed = |start: &Entry| {
        let next = Entry::at(&bytes[start.bytes.len()..]).filter(Entry::is_intact).and_then(|next| next.array());
        [false, true].iter().any(|is_partial| next == Some(commit(crc(0, start.bytes), *is_partial)))
    };
    let Some(start) = Entry::at(bytes).filter(is_committed) else { return Ok(None) };
    match start.value() {
        Some((format, header)) if is_readable(format) => Ok(Some(header)),
        _ => Err(Error::OtherFormat(start.value().unwrap_or(0))),
    }
}

fn units(bytes: usize) -> u32 {
    u32::try_from(bytes / UNIT).expect("a log is under 64 GiB")
}

/// Each CRC goes on from the last, so that a stale group left by a crash cannot pass for a new one.
fn crc(before: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(before);
    hasher.update(bytes);
    hasher.finalize()
}

fn commit(crc: u32, is_partial: bool) -> [u8; 12] {
    std::array::from_fn(|i| if i < 4 { crc.to_le_bytes()[i] } else { COMMIT_MARKS[usize::from(is_partial)][i - 4] })
}

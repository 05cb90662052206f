//! The file that holds the log.
//!
//! Entries count in groups, each closed by a commit. Recovery keeps the groups before the first bad one, so what is
//! left is always a state that the node was once in: no block without its past, no run without its signature.
//! Only a large bundle goes in over several groups. Those before its last are *partial*.

use std::io;

use kestrel_lattice::{Network, PublicKey};
use serde::Serialize;

use crate::entry::{self, Entry, Tag, UNIT};
use crate::{Error, File};

const FORMAT: u32 = 3;
/// How a commit ends, if it is whole and if it is partial.
pub const COMMIT_MARKS: [[u8; 8]; 2] = [*b"kestrel\n", *b"kestrel+"];
/// A large group goes to the file in pieces of this size, so that it needs no heap.
const SPILL: usize = 1 << 20;
pub const ROT: &str = "the log of blocks was corrupted while in use; start again, and it is repaired from peers";

/// Reads panic if the file changes underneath.
pub struct LogFile<F> {
    pub file: F,
    /// How much of the file is ours. One that is only being read may have rubbish after it.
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
}

/// The kinds of entry that are numbered, each from 0.
#[derive(Clone, Copy)]
pub enum List {
    Addresses,
    Blocks,
    Checkpoints,
    Aggregates,
}

impl List {
    #[inline]
    fn of(tag: Tag) -> Option<Self> {
        match tag {
            Tag::Address => Some(Self::Addresses),
            Tag::Open | Tag::Mint | Tag::Send | Tag::Receive => Some(Self::Blocks),
            Tag::Checkpoint => Some(Self::Checkpoints),
            Tag::Aggregate => Some(Self::Aggregates),
            Tag::Start | Tag::Commit | Tag::CaughtUp | Tag::StoredProof | Tag::Whole => None,
        }
    }
}

impl<F: File> LogFile<F> {
    /// Reads a file, and believes nothing past `end`.
    pub fn recover(file: F, end: usize) -> Self {
        let (bytes, mut lists) = (file.bytes(), <[Vec<u32>; 4]>::default());
        let (mut at, mut committed, mut whole, mut caught_up) = (0, (0, 0), (0, 0), false);
        let (mut ends, mut was_caught_up) = ([0; 4], false);
        while let Some(entry) = Entry::at(&bytes[at..]).filter(|_| at < end) {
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
        Self { file, written, tail, committed, whole, synced, lists, caught_up }
    }

    /// Begins in an empty file. Nothing is written yet.
    pub fn start(&mut self, network: &Network) {
        entry::write_value(&mut self.tail, Tag::Start, &(FORMAT, network.agency(), network.ledger()));
        self.close_group(false);
    }

    pub fn network(&self) -> Result<Network, Error> {
        let start = Entry::at(self.bytes_from(0)).filter(|entry| entry.tag == Tag::Start).ok_or(Error::NoLog)?;
        match start.value::<(u32, PublicKey, PublicKey)>() {
            Some((FORMAT, agency, ledger)) => Ok(Network::new(agency, ledger)),
            _ => Err(Error::OtherFormat(start.value().unwrap_or(0))),
        }
    }

    pub fn size(&self) -> usize {
        self.written + self.tail.len()
    }

    /// What the file has after all that is believed.
    pub fn rubbish(&self) -> &[u8] {
        &self.file.bytes()[self.written..]
    }

    pub fn cut_rubbish(&mut self) -> io::Result<()> {
        if self.rubbish().is_empty() { Ok(()) } else { self.file.truncate(self.written) }
    }

    #[inline]
    pub fn starts(&self, list: List) -> &[u32] {
        &self.lists[list as usize]
    }

    pub fn count(&self, list: List) -> u32 {
        self.starts(list).len() as u32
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

    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced < self.written {
            self.file.sync()?;
            self.synced = self.written;
        }
        Ok(())
    }

    #[inline]
    pub fn entry(&self, start: u32) -> Entry<'_> {
        Entry::at(self.bytes_from(start as usize * UNIT)).filter(Entry::is_intact).expect(ROT)
    }

    /// The entries that follow the record that starts there, and belong to it.
    pub fn attachments(&self, mut start: u32) -> impl Iterator<Item = Entry<'_>> {
        let next = move |entry: &Entry| {
            start += units(entry.bytes.len());
            let next = (start < units(self.size())).then(|| self.entry(start));
            next.filter(|next| matches!(next.tag, Tag::StoredProof | Tag::Whole))
        };
        std::iter::successors(Some(self.entry(start)), next).skip(1)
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

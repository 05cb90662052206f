//! One file of the log.
//!
//! Entries count in groups, each closed by a commit. Recovery keeps the groups before the first bad one, so what is
//! left is always a state that the node was once in: no block without its past, no run without its signature.
//! Only a large bundle goes in over several groups. Those before its last are *partial*.

use std::io;

use kestrel_lattice::{Network, PublicKey};
use serde::{Deserialize, Serialize};

use crate::entry::{self, Entry, Tag, UNIT};
use crate::index::{Index, List, Numbers};
use crate::{Error, File};

const FORMAT: u32 = 2;
/// How a commit ends, if it is whole and if it is partial.
pub const COMMIT_MARKS: [[u8; 8]; 2] = [*b"kestrel\n", *b"kestrel+"];
/// A large group goes to the file in pieces of this size, so that it needs no heap.
pub const SPILL: usize = 1 << 20;
pub const ROT: &str = "the log of blocks was corrupted while in use; start again, and it is repaired from peers";

/// Reads panic if the file changes underneath.
pub struct Segment<F> {
    pub file: F,
    pub head: Head,
    /// How much of the file is ours. One that is only being read may have rubbish after it.
    pub written: usize,
    /// What comes after that, and is not in the file yet.
    tail: Vec<u8>,
    /// Where the last commit ends, and its CRC.
    pub committed: (usize, u32),
    /// The same for the last that was not partial.
    pub whole: (usize, u32),
    pub synced: usize,
    lists: [Index; List::ALL.len()],
    pub caught_up: bool,
}

/// A segment's place in the log. The very first has the default, and does not say so.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub id: u32,
    /// How many ids after its own it has taken the place of.
    pub merged: u32,
    /// It lacks what the segments below this id make needless, so it is of no use without them.
    pub relies_on: u32,
    pub firsts: Numbers,
    /// Past lengths of the lattice, a stretch apart, at which every head had its proof.
    pub stretches: Vec<u32>,
}

/// What an entry with [`Tag::Layout`] says.
#[derive(Serialize, Deserialize)]
enum Layout {
    /// Follows the start.
    Head(Head),
    /// The list goes on at this number. Those between were given up.
    Skip(List, u32),
}

impl Head {
    pub fn is_swept(&self) -> bool {
        self.relies_on > 0
    }

    /// The id of the segment that follows.
    pub fn next_id(&self) -> u32 {
        self.id + self.merged + 1
    }
}

impl<F: File> Segment<F> {
    /// Reads a file, and believes nothing past `end`.
    pub fn recover(file: F, end: usize) -> Self {
        let (bytes, mut head, mut lists) = (file.bytes(), Head::default(), Numbers::default().map(Index::starting_at));
        let (mut at, mut committed, mut whole, mut caught_up) = (0, (0, 0), (0, 0), false);
        let (mut ends, mut was_caught_up) = (Numbers::default(), false);
        while let Some(entry) = Entry::at(&bytes[at..]).filter(|_| at < end) {
            match (entry.tag, List::of(entry.tag)) {
                (_, Some(list)) if lists[list as usize].end < u32::MAX => lists[list as usize].push(units(at)),
                (Tag::Commit, _) => {
                    let sum = crc(committed.1, &bytes[committed.0..at]);
                    let fits = |is_partial: &bool| entry.is_intact() && entry.array() == Some(commit(sum, *is_partial));
                    let Some(is_partial) = [false, true].into_iter().find(fits) else { break };
                    committed = (at + entry.bytes.len(), sum);
                    whole = if is_partial { whole } else { committed };
                    (ends, was_caught_up) = (lists.each_ref().map(|list| list.end), caught_up);
                }
                (Tag::CaughtUp, _) => caught_up = entry.value() == Some(true),
                (Tag::Layout, _) => match entry.value() {
                    Some(Layout::Head(said)) if committed.0 == 0 => {
                        (lists, head) = (said.firsts.map(Index::starting_at), said)
                    }
                    Some(Layout::Skip(list, to)) if to > lists[list as usize].end => lists[list as usize].end = to,
                    _ => break,
                },
                (Tag::Start | Tag::Proof | Tag::Whole, _) => {}
                _ => break,
            }
            at += entry.bytes.len();
        }
        if committed.0 == 0 {
            (head, lists) = Default::default();
        }
        lists.iter_mut().zip(ends).for_each(|(list, end)| list.cut(end));
        // What a killed process wrote may still be only in the page cache, so none of it counts as synced.
        let (written, tail, synced, caught_up) = (committed.0, Vec::new(), 0, was_caught_up);
        Self { file, head, written, tail, committed, whole, synced, lists, caught_up }
    }

    /// Begins in an empty file. Nothing is written yet.
    pub fn start(file: F, network: &Network, head: Head, is_partial: bool) -> Self {
        let mut segment = Self { lists: head.firsts.map(Index::starting_at), head, ..Self::recover(file, 0) };
        entry::write_value(&mut segment.tail, Tag::Start, &(FORMAT, network.agency(), network.ledger()));
        if segment.head != Head::default() {
            entry::write_value(&mut segment.tail, Tag::Layout, &Layout::Head(segment.head.clone()));
        }
        segment.close_group(is_partial);
        segment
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
    pub fn list(&self, list: List) -> &Index {
        &self.lists[list as usize]
    }

    /// The first numbers of the next segment.
    pub fn ends(&self) -> Numbers {
        self.lists.each_ref().map(|list| list.end)
    }

    /// How many blocks had been pushed before this place, but for any that were given up just after it.
    pub fn blocks_before(&self, start: u32) -> u32 {
        let blocks = self.list(List::Blocks);
        blocks.number(blocks.starts.partition_point(|block| *block < start))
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

    /// Makes this the number of a list's next entry.
    pub fn skip_to(&mut self, list: List, number: u32) {
        if std::mem::replace(&mut self.lists[list as usize].end, number) != number {
            entry::write_value(&mut self.tail, Tag::Layout, &Layout::Skip(list, number));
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

    /// It will not be written again.
    pub fn close(&mut self) {
        self.file.close();
        self.tail.shrink_to_fit();
        self.lists.iter_mut().for_each(Index::shrink);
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
            next.filter(|next| matches!(next.tag, Tag::Proof | Tag::Whole))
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

pub fn units(bytes: usize) -> u32 {
    u32::try_from(bytes / UNIT).expect("a segment is under 64 GiB")
}

/// Each CRC goes on from the last, so that a stale group left by a crash cannot pass for a new one.
pub fn crc(before: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(before);
    hasher.update(bytes);
    hasher.finalize()
}

pub fn commit(crc: u32, is_partial: bool) -> [u8; 12] {
    std::array::from_fn(|i| if i < 4 { crc.to_le_bytes()[i] } else { COMMIT_MARKS[usize::from(is_partial)][i - 4] })
}

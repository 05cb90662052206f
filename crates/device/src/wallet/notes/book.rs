//! The notes of the owner's payments.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, BlockId};
use kestrel_store::{Disk, Error, File, ListFile, Written};
use kestrel_wallet::note::{RequestName, SignedNote};
use serde::{Deserialize, Serialize};

/// An entry is kept for as long as its payment is. Of the others, so many of the latest are, as a note may come first.
const SPARE_ENTRIES: usize = 1024;
/// The rest are dropped whenever the book has grown by at least so many.
const TRIM_STEP: usize = 256;

/// What the payer's device has yet to do about a note.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Delivery {
    /// Nothing: the payee has it.
    #[default]
    Done,
    /// Send it, across relays if need be.
    Trying,
    /// No relay has found the payee. Send it if the two devices ever link.
    OnContact,
}

/// All that is kept about one payment. In the log, a later entry for a payment replaces an earlier one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Entry {
    /// Orders the entries by age.
    serial: u64,
    pub signed: Option<Box<SignedNote>>,
    pub delivery: Delivery,
    /// Up to folder format 11, the request that the payment has answered. The wallet log now has that.
    pub answered: Option<RequestName>,
}

/// Says whether the entry of a payment must be kept.
pub(crate) trait IsNeeded: Fn(&BlockId) -> bool {}
impl<T: Fn(&BlockId) -> bool> IsNeeded for T {}

pub(super) struct NoteBook<F> {
    file: ListFile<(BlockId, Entry), F>,
    entries: BTreeMap<BlockId, Entry>,
    next_serial: u64,
    unwritten: Vec<BlockId>,
    /// The payments whose notes are not durable.
    unsynced: Vec<BlockId>,
    is_synced: bool,
    /// The length at which it is next trimmed.
    trim_at: usize,
}

impl<F: File> NoteBook<F> {
    pub fn open(disk: &mut impl Disk<File = F>, owner: &Address) -> Result<Self, Error> {
        let (file, stored) = ListFile::<(BlockId, Entry), F>::open(disk, format!("notes-{owner}.log"))?;
        // A payment that has lost its note names no request, so no till counts it unasked.
        let mut entries = BTreeMap::new();
        entries.extend(stored.readable().unwrap_or_default());
        let next_serial = entries.values().map(|entry: &Entry| entry.serial + 1).max().unwrap_or(0);
        Ok(Self {
            file,
            trim_at: next_trim(entries.len()),
            entries,
            next_serial,
            unwritten: Vec::new(),
            unsynced: Vec::new(),
            is_synced: true,
        })
    }

    pub fn get(&self, send: &BlockId) -> Option<&Entry> {
        self.entries.get(send)
    }

    pub fn note(&self, send: &BlockId) -> Option<&SignedNote> {
        self.get(send)?.signed.as_deref()
    }

    /// The payments whose entries pass a test. One payer's are in their order.
    pub fn sends_where(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<BlockId> {
        self.entries.iter().filter(|(_, entry)| is_wanted(entry)).map(|(send, _)| *send).collect()
    }

    /// See [`Entry::answered`].
    pub fn answers(&self) -> BTreeMap<BlockId, RequestName> {
        self.entries.iter().filter_map(|(send, entry)| Some((*send, entry.answered?))).collect()
    }

    /// Adds a note, which is durable after [`NoteBook::write`] and [`NoteBook::sync`].
    pub fn add(&mut self, signed: SignedNote) {
        let send = signed.note.send;
        self.edit(send).signed = Some(Box::new(signed));
        self.unsynced.push(send);
    }

    /// The entry of a payment, to be changed. The next [`NoteBook::write`] writes it.
    pub fn edit(&mut self, send: BlockId) -> &mut Entry {
        if !self.unwritten.contains(&send) {
            self.unwritten.push(send);
        }
        self.next_serial += 1;
        self.entries.entry(send).or_insert(Entry { serial: self.next_serial, ..Entry::default() })
    }

    pub fn is_written(&self) -> bool {
        self.unwritten.is_empty()
    }

    /// Whether all that is written is durable.
    pub fn is_synced(&self) -> bool {
        self.is_synced
    }

    pub fn is_durable(&self, send: &BlockId) -> bool {
        !self.unsynced.contains(send)
    }

    /// The payments whose notes lack only a sync.
    pub fn unsynced(&self) -> impl Iterator<Item = &BlockId> {
        self.unsynced.iter().filter(|send| !self.unwritten.contains(send))
    }

    pub fn begin_sync(&mut self) {
        self.file.begin_sync();
    }

    /// After an error the device must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.is_synced = true;
        self.unsynced.retain(|send| self.unwritten.contains(send));
        Ok(())
    }

    /// Writes every change. Those that a full disk has no room for wait for the next call. After an error the
    /// device must stop.
    pub fn write(&mut self, disk: &mut impl Disk<File = F>, is_needed: impl IsNeeded) -> io::Result<()> {
        if self.is_written() {
            return Ok(());
        }
        let len = self.entries.len();
        if len >= self.trim_at {
            self.trim(is_needed);
        }
        let has_shrunk = self.entries.len() < len;
        let changed = Vec::from_iter(self.unwritten.iter().filter_map(|send| self.entries.get_key_value(send)));
        if self.file.append(disk, &changed)? == Written::Done {
            self.unwritten.clear();
            self.is_synced = false;
        }
        if has_shrunk {
            // With no room for the shorter file, the longer one will do.
            _ = self.file.replace(disk, &Vec::from_iter(&self.entries))?;
        }
        Ok(())
    }

    /// Anybody can sign notes for invented sends, and a light wallet forgets old payments.
    fn trim(&mut self, is_needed: impl IsNeeded) {
        let spare = self.entries.iter().filter(|(send, _)| !is_needed(send));
        let mut spare = Vec::from_iter(spare.map(|(send, entry)| (entry.serial, *send)));
        spare.sort_unstable();
        for (_, send) in spare.iter().rev().skip(SPARE_ENTRIES) {
            self.entries.remove(send);
        }
        self.unwritten.retain(|send| self.entries.contains_key(send));
        self.unsynced.retain(|send| self.entries.contains_key(send));
        self.trim_at = next_trim(self.entries.len() + TRIM_STEP / 2);
    }
}

/// It is a round number, so that restarts cannot put it off. The step grows with the book, since a trim reads all of it.
fn next_trim(len: usize) -> usize {
    (len + 1).next_multiple_of((len / 16).next_power_of_two().max(TRIM_STEP))
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::Hash;
    use kestrel_store::MemoryDisk;

    use super::*;

    const OWNER: Address = Address([1; 32]);

    fn send(seq: u32) -> BlockId {
        BlockId { account: OWNER, seq, hash: Hash::default() }
    }

    #[test]
    fn entries_for_invented_sends_push_out_no_real_one() {
        let mut disk = MemoryDisk::default();
        let mut book = NoteBook::open(&mut disk, &OWNER).unwrap();
        for seq in 0..3000 {
            book.edit(send(seq));
            book.write(&mut disk, |send| send.seq < 10).unwrap();
            if seq % 100 == 99 {
                book = NoteBook::open(&mut disk, &OWNER).unwrap();
            }
        }
        assert!(book.entries.len() <= SPARE_ENTRIES + TRIM_STEP);
        assert!((0..10).chain([2999]).all(|seq| book.get(&send(seq)).is_some()));
    }

    #[test]
    fn a_busy_stall_keeps_every_note_though_each_comes_before_its_payment() {
        let mut disk = MemoryDisk::default();
        let mut book = NoteBook::open(&mut disk, &OWNER).unwrap();
        for seq in 0..13_000 {
            book.edit(send(seq));
            book.write(&mut disk, |send| send.seq < seq).unwrap();
        }
        assert_eq!(NoteBook::open(&mut disk, &OWNER).unwrap().entries.len(), 13_000);
    }
}

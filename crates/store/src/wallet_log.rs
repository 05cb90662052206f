//! What only one wallet knows: what it signed, for which request, and who witnessed it.
//!
//! No peer can give that back, so each record is written three times, and reading skips over damage instead of stopping.
//! But a power cut can drop one record and keep the next, which may depend on it. So records are numbered, each says how
//! many were synced when it was written, and a gap among those that nothing says were synced ends the log.
//!
//! The three copies are adjacent, and a disk loses whole pages. So each sync first adds a page of zeros, and then a fourth
//! copy of the records that are new. [`WalletLog::compact`] wins that room back: it writes all the records three times over.
//!
//! A record is the mark `d1 58`, a length (2 bytes), a CRC-32, the version, those two counts, and the entry.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use kestrel_lattice::Address;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format::{UPGRADE_MARKER, is_readable};
use crate::record_log::replace_file;
use crate::{Disk, Error, FORMAT, File, ReplaceError};

const PREFIX: &str = "wallet-";
const MARK: [u8; 2] = [0xd1, 0x58];
/// That of format 2, whose records did not start with a version.
const UNVERSIONED_MARK: [u8; 2] = [0xd1, 0xa7];
/// Two bits can flip between one start and the next, and a lost entry would let its key pay again.
const COPIES: usize = 3;
/// Most of the file is zeros, which reading passes over so many at a time.
const PADDING: [u8; 64] = [0; 64];

/// A file of records. Each is framed by a mark, its length and its CRC, and has the version, two counts and an entry.
pub struct WalletLog<F> {
    file: F,
    written: u32,
    synced: u32,
    /// Where the first copy is of each record whose copies one bad page could all take.
    on_one_page: Vec<Range<usize>>,
    /// The length that the last compaction left, or failed to shorten. After a start, about what one would leave.
    compacted_len: usize,
}

#[derive(Serialize, Deserialize)]
struct Numbered<T> {
    format: u32,
    number: u32,
    synced: u32,
    entry: T,
}

impl<F: File> WalletLog<F> {
    /// Opens or starts an account's log, and reads it. Each account has its own, so a folder can change hands.
    pub fn open<T: DeserializeOwned>(disk: &mut impl Disk<File = F>, owner: &Address) -> io::Result<(Self, Vec<T>)> {
        let mut file = disk.open(&wallet_log_file(owner))?;
        let (mut at, mut records) = (0, BTreeMap::new());
        while at < file.bytes().len() {
            let Some((record, after)) = unframe(&file.bytes()[at..], MARK) else {
                at += if file.bytes()[at..].starts_with(&PADDING) { PADDING.len() } else { 1 };
                continue;
            };
            let record: Numbered<T> = postcard::from_bytes(record).map_err(io::Error::other)?;
            let end = file.bytes().len() - after.len();
            records.entry(record.number).or_insert((record, Vec::new())).1.push(at..end);
            at = end;
        }

        let synced = records.values().map(|(record, _)| record.synced).max().unwrap_or(0);
        let mut written = 0;
        for &number in records.keys() {
            if number > written.max(synced) {
                break;
            }
            written = number + 1;
        }
        let after_gap = records.split_off(&written);
        let len = after_gap.values().map(|(_, copies)| copies[0].start).min().unwrap_or(file.bytes().len());

        let (mut entries, mut spares, mut on_one_page) = (Vec::new(), Vec::new(), Vec::new());
        let compacted_len = records.values().map(|(_, copies)| COPIES * copies[0].len()).sum();
        for (record, mut copies) in records.into_values() {
            let frame = &file.bytes()[copies[0].clone()];
            copies.retain(|copy| copy.end <= len);
            // An entry that has lost a copy gets another, if there is room.
            let spare = len + spares.len()..len + spares.len() + frame.len();
            spares.extend(frame.repeat(COPIES.saturating_sub(copies.len())));
            let first = copies.first().cloned().unwrap_or(spare);
            if !copies.iter().any(|copy| copy.start >= first.end + file.page_size()) {
                on_one_page.push(first);
            }
            entries.push(record.entry);
        }
        if !after_gap.is_empty() {
            file.truncate(len)?;
        }
        if !spares.is_empty() && file.append(&spares).is_err() {
            on_one_page.retain(|copy| copy.end <= len);
        }
        // What a killed process wrote may still be only in the page cache.
        let mut log = Self { file, written, synced: 0, on_one_page, compacted_len };
        log.sync()?;
        Ok((log, entries))
    }

    /// Adds an entry. After an error it was not added, and never will be.
    pub fn write(&mut self, entry: &impl Serialize) -> io::Result<()> {
        let record = Numbered { format: FORMAT, number: self.written, synced: self.synced, entry };
        let frame = frame_alone(&record)?;
        let start = self.file.bytes().len();
        self.file.append(&frame.repeat(COPIES))?;
        self.on_one_page.push(start..start + frame.len());
        self.written += 1;
        Ok(())
    }

    /// The numbers of the entries that have been written since the last sync.
    pub fn unsynced(&self) -> Range<u32> {
        self.synced..self.written
    }

    /// [`File::begin_sync`], for [`WalletLog::sync`].
    pub fn begin_sync(&mut self) {
        self.copy_to_later_page();
        self.begin_sync_without_copies();
    }

    /// The same for [`WalletLog::sync_without_copies`].
    pub fn begin_sync_without_copies(&mut self) {
        if self.synced < self.written {
            self.file.begin_sync();
        }
    }

    /// Makes every entry durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced == self.written && self.on_one_page.is_empty() {
            return Ok(());
        }
        self.copy_to_later_page();
        self.sync_without_copies()
    }

    /// Like [`WalletLog::sync`], but the fourth copies, which take a page, are left to the next of those.
    pub fn sync_without_copies(&mut self) -> io::Result<()> {
        self.synced = self.written;
        self.file.sync()
    }

    /// Whether it has grown by a quarter since the last compaction, and by so many bytes.
    pub fn is_overgrown(&self, least_bytes: usize) -> bool {
        self.file.bytes().len().saturating_sub(self.compacted_len) > least_bytes.max(self.compacted_len / 4)
    }

    /// Rewrites it with no padding. `thin` is given all the entries, and returns those that are to stand for them.
    ///
    /// After an error or a crash it has the old entries or the new. A log that has lost an entry is left as it is, since its
    /// damaged copies may still be of use to a person.
    pub fn compact<T: Serialize + DeserializeOwned>(
        &mut self,
        disk: &mut impl Disk<File = F>,
        owner: &Address,
        thin: impl FnOnce(Vec<T>) -> Vec<T>,
    ) -> Result<(), ReplaceError> {
        self.sync().map_err(ReplaceError::Fatal)?;
        let (written, entries) = (self.written, self.read_again(disk, owner).map_err(ReplaceError::Fatal)?);
        self.compacted_len = self.file.bytes().len();
        if entries.len() != written as usize {
            return Err(ReplaceError::Harmless(io::ErrorKind::InvalidData.into()));
        }
        let (entries, mut copy) = (thin(entries), Vec::new());
        let count = entries.len() as u32;
        for (number, entry) in (0..).zip(&entries) {
            let record = Numbered { format: FORMAT, number, synced: count, entry };
            copy.extend(frame_alone(&record).map_err(ReplaceError::Harmless)?);
        }
        let padding = vec![0; self.file.page_size()];
        self.file = replace_file(disk, &wallet_log_file(owner), &[&copy[..]; COPIES].join(&padding[..]))?;
        (self.written, self.synced, self.compacted_len) = (count, count, self.file.bytes().len());
        self.on_one_page.clear();
        Ok(())
    }

    fn read_again<T: DeserializeOwned>(
        &mut self,
        disk: &mut impl Disk<File = F>,
        owner: &Address,
    ) -> io::Result<Vec<T>> {
        let entries;
        (*self, entries) = Self::open(disk, owner)?;
        Ok(entries)
    }

    /// If the disk has no room for these copies, the next sync tries again.
    fn copy_to_later_page(&mut self) {
        let Some(end) = self.on_one_page.iter().map(|copy| copy.end).max() else { return };
        let bytes = self.file.bytes();
        let mut tail = vec![0; (end + self.file.page_size()).saturating_sub(bytes.len())];
        for copy in &self.on_one_page {
            tail.extend(&bytes[copy.clone()]);
        }
        if self.file.append(&tail).is_ok() {
            self.on_one_page.clear();
        }
    }
}

/// Refuses a folder with a wallet log of a format that cannot be read.
pub fn check_format(disk: &mut impl Disk, names: &[String]) -> Result<(), Error> {
    for name in names.iter().filter(|name| is_wallet_log(name)) {
        if let Some(format) = format_of(disk.open(name)?.bytes())
            && !is_readable(format)
        {
            return Err(Error::OtherFormat(format));
        }
    }
    Ok(())
}

/// Makes an older version refuse a folder that it began, since it would cut off the records that it does not know. Call
/// this before adding any. `log_format` is the version of the role's own log.
pub fn mark_upgraded(disk: &mut impl Disk, log_format: u32) -> io::Result<()> {
    let mut oldest = log_format;
    for name in disk.names()?.iter().filter(|name| is_wallet_log(name)) {
        oldest = oldest.min(format_of(disk.open(name)?.bytes()).unwrap_or(FORMAT));
    }
    if oldest == FORMAT {
        return Ok(());
    }
    let mut marker = disk.open(UPGRADE_MARKER)?;
    if format_of(marker.bytes()) != Some(FORMAT) {
        marker.truncate(0)?;
        marker.append(&frame(&FORMAT)?.repeat(COPIES))?;
    }
    // A killed process may have written it and not synced it.
    marker.sync()
}

/// The name of an owner's wallet log in a data folder.
pub fn wallet_log_file(owner: &Address) -> String {
    format!("{PREFIX}{owner}.log")
}

fn is_wallet_log(name: &str) -> bool {
    name.starts_with(PREFIX) && name.ends_with(".log")
}

/// The version of the first sound record.
fn format_of(bytes: &[u8]) -> Option<u32> {
    (0..bytes.len()).find_map(|at| match unframe(&bytes[at..], MARK) {
        Some((record, _)) => Some(postcard::from_bytes(record).unwrap_or(0)),
        None => unframe(&bytes[at..], UNVERSIONED_MARK).map(|_| 2),
    })
}

fn frame(record: &impl Serialize) -> io::Result<Vec<u8>> {
    let bytes = postcard::to_stdvec(record).map_err(io::Error::other)?;
    let len = u16::try_from(bytes.len()).map_err(io::Error::other)?;
    Ok([&MARK[..], &len.to_le_bytes(), &crc32fast::hash(&bytes).to_le_bytes(), &bytes].concat())
}

/// A payee chooses the bytes of its address. After damage, reading would take a record among those for one of ours.
fn frame_alone(record: &impl Serialize) -> io::Result<Vec<u8>> {
    let frame = frame(record)?;
    if (1..frame.len()).any(|at| unframe(&frame[at..], MARK).is_some()) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    Ok(frame)
}

fn unframe(bytes: &[u8], mark: [u8; 2]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.strip_prefix(&mark)?.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
    (!record.is_empty() && crc32fast::hash(record) == u32::from_le_bytes(*crc)).then_some((record, rest))
}

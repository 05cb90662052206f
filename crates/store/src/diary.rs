//! What only one wallet knows: what it signed, for which request, and who witnessed it.
//!
//! No peer can give that back, so each note is written three times, and reading skips over damage instead of stopping.
//! But a power cut can drop one note and keep the next, which may depend on it. So notes are numbered, each says how
//! many were synced when it was written, and a gap among those that nothing says were synced ends the diary.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::Address;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Disk, File};

const MARK: [u8; 2] = [0xd1, 0xa7];
/// Two bits can flip between one start and the next, and a lost note would let its key pay again.
const COPIES: usize = 3;

/// A file of notes, each framed by a mark, its length and its CRC.
pub struct Diary<F> {
    file: F,
    written: u32,
    synced: u32,
}

#[derive(Serialize, Deserialize)]
struct Page<T> {
    number: u32,
    synced: u32,
    note: T,
}

impl<F: File> Diary<F> {
    /// Opens or starts an account's diary, and reads it. Each account has its own, so a folder can change hands.
    pub fn open<T: DeserializeOwned>(disk: &mut impl Disk<File = F>, owner: &Address) -> io::Result<(Self, Vec<T>)> {
        let mut file = disk.open(&format!("wallet-{owner}.log"))?;
        let (mut at, mut pages) = (0, BTreeMap::new());
        while at < file.bytes().len() {
            let Some((page, after)) = unframe(&file.bytes()[at..]) else {
                at += 1;
                continue;
            };
            let page: Page<T> = postcard::from_bytes(page).map_err(io::Error::other)?;
            let end = file.bytes().len() - after.len();
            pages.entry(page.number).or_insert((page, Vec::new())).1.push(at..end);
            at = end;
        }

        let synced = pages.values().map(|(page, _)| page.synced).max().unwrap_or(0);
        let (mut notes, mut written, mut len, mut spares) = (Vec::new(), 0, 0, Vec::new());
        for (page, copies) in pages.into_values() {
            if page.number > written.max(synced) {
                file.truncate(len)?;
                break;
            }
            spares.extend(file.bytes()[copies[0].clone()].repeat(COPIES.saturating_sub(copies.len())));
            (written, len) = (page.number + 1, copies.iter().fold(len, |len, copy| len.max(copy.end)));
            notes.push(page.note);
        }
        // A note that has lost a copy gets another, if there is room.
        if !spares.is_empty() {
            _ = file.append(&spares);
        }
        // What a killed process wrote may still be only in the page cache.
        let mut diary = Self { file, written, synced: 0 };
        diary.sync()?;
        Ok((diary, notes))
    }

    /// Adds a note. After an error it was not added, and never will be.
    pub fn write(&mut self, note: &impl Serialize) -> io::Result<()> {
        let page = Page { number: self.written, synced: self.synced, note };
        let note = postcard::to_stdvec(&page).map_err(io::Error::other)?;
        let len = u16::try_from(note.len()).map_err(io::Error::other)?;
        let frame = [&MARK[..], &len.to_le_bytes(), &crc32fast::hash(&note).to_le_bytes(), &note].concat();
        self.file.append(&frame.repeat(COPIES))?;
        self.written += 1;
        Ok(())
    }

    /// Makes every note durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.synced, self.written) < self.written { self.file.sync() } else { Ok(()) }
    }
}

fn unframe(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.strip_prefix(&MARK)?.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let (note, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
    (!note.is_empty() && crc32fast::hash(note) == u32::from_le_bytes(*crc)).then_some((note, rest))
}

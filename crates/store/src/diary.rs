//! What only one wallet knows: what it signed, for which request, and who witnessed it.
//!
//! No peer can give that back, so each note is written twice, and reading skips over damage instead of stopping.

use std::io;

use kestrel_lattice::Address;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Disk, File};

const MARK: [u8; 2] = [0xd1, 0xa7];

/// A file of notes, each framed by a mark, its length and its CRC.
pub struct Diary<F> {
    file: F,
    unsynced: bool,
}

impl<F: File> Diary<F> {
    /// Opens or starts an account's diary, and reads it. Each account has its own, so a folder can change hands.
    pub fn open<T: DeserializeOwned>(disk: &mut impl Disk<File = F>, owner: &Address) -> io::Result<(Self, Vec<T>)> {
        let file = disk.open(&format!("wallet-{owner}.log"))?;
        let (mut rest, mut notes) = (file.bytes(), Vec::new());
        while !rest.is_empty() {
            match unframe(rest) {
                Some((note, after)) => {
                    notes.push(note);
                    rest = after;
                }
                None => rest = &rest[1..],
            }
        }
        notes.dedup();
        let notes = notes.into_iter().map(postcard::from_bytes).collect::<Result<_, _>>().map_err(io::Error::other)?;
        // What a killed process wrote may still be only in the page cache.
        let mut diary = Self { unsynced: !file.bytes().is_empty(), file };
        diary.sync()?;
        Ok((diary, notes))
    }

    /// Adds a note. After an error it was not added, and never will be.
    pub fn write(&mut self, note: &impl Serialize) -> io::Result<()> {
        let note = postcard::to_stdvec(note).map_err(io::Error::other)?;
        let len = u16::try_from(note.len()).map_err(io::Error::other)?;
        let frame = [&MARK[..], &len.to_le_bytes(), &crc32fast::hash(&note).to_le_bytes(), &note].concat();
        self.file.append(&frame.repeat(2))?;
        self.unsynced = true;
        Ok(())
    }

    /// Makes every note durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.unsynced) { self.file.sync() } else { Ok(()) }
    }
}

fn unframe(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.strip_prefix(&MARK)?.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let (note, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
    (!note.is_empty() && crc32fast::hash(note) == u32::from_le_bytes(*crc)).then_some((note, rest))
}

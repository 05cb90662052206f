//! A small file of records that is appended to, and now and then replaced by a shorter one.
//!
//! It holds what peers can give back, so reading stops at the first record that is torn or damaged, and what is left
//! is treated as any old disk is.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Disk, Error, FORMAT, File};

/// The file starts with the format's version. Each record is framed by its length and its CRC.
pub struct RecordLog<F> {
    name: String,
    file: F,
    /// Its length when it was opened or last replaced, and when it was last synced.
    base_len: usize,
    synced_len: usize,
}

impl<F: File> RecordLog<F> {
    /// Opens or starts the file, and reads it.
    pub fn open<T: DeserializeOwned>(disk: &mut impl Disk<File = F>, name: String) -> Result<(Self, Vec<T>), Error> {
        let mut file = disk.open(&name)?;
        let (mut rest, mut records) = (file.bytes(), Vec::new());
        if let Some((format, after)) = unframe::<u32>(rest) {
            rest = if format == FORMAT { after } else { return Err(Error::OtherFormat(format)) };
            while let Some((record, after)) = unframe(rest) {
                records.push(record);
                rest = after;
            }
        }
        let len = file.bytes().len() - rest.len();
        if !rest.is_empty() {
            file.truncate(len)?;
        }
        Ok((Self { name, file, base_len: 0, synced_len: 0 }, records))
    }

    /// Adds records. After an error none was added.
    pub fn append(&mut self, records: &[impl Serialize]) -> io::Result<()> {
        if records.is_empty() { Ok(()) } else { self.file.append(&frames(self.file.bytes().is_empty(), records)) }
    }

    /// Makes every record durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        let len = self.file.bytes().len();
        if std::mem::replace(&mut self.synced_len, len) < len { self.file.sync() } else { Ok(()) }
    }

    /// The bytes that it has beyond those with which it was last replaced in this run.
    pub fn grown(&self) -> usize {
        self.file.bytes().len() - self.base_len
    }

    /// Puts these records in the place of all, durably. After an error or a crash it has the old ones or the new.
    pub fn replace(&mut self, disk: &mut impl Disk<File = F>, records: &[impl Serialize]) -> io::Result<()> {
        let draft = format!("{}.tmp", self.name);
        disk.remove(&draft);
        let mut file = disk.open(&draft)?;
        let written = file.append(&frames(true, records)).and_then(|()| file.sync());
        drop(file);
        written.and_then(|()| disk.rename(&draft, &self.name)).inspect_err(|_| disk.remove(&draft))?;
        self.file = disk.open(&self.name)?;
        (self.base_len, self.synced_len) = (self.file.bytes().len(), self.file.bytes().len());
        Ok(())
    }
}

fn frames(is_first: bool, records: &[impl Serialize]) -> Vec<u8> {
    let version = is_first.then(|| frame(&FORMAT));
    version.into_iter().chain(records.iter().map(frame)).flatten().collect()
}

fn frame(record: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec(record).expect("plain data always serialises");
    [&(bytes.len() as u32).to_le_bytes()[..], &crc32fast::hash(&bytes).to_le_bytes(), &bytes].concat()
}

fn unframe<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let is_sound = !record.is_empty() && crc32fast::hash(record) == u32::from_le_bytes(*crc);
    Some((postcard::from_bytes(record).ok().filter(|_| is_sound)?, rest))
}

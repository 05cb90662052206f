//! A small file of records that is appended to, and now and then replaced by a shorter one.
//!
//! Reading stops at the first record that is torn or damaged. A mark follows each sync, which tells the two apart: a
//! crash cannot tear what comes before a mark. A crash keeps all the records of one append, or none of them.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::is_readable;
use crate::{Disk, Error, FORMAT, File, set_aside};

/// It has the frame of an empty record.
const SYNC_MARK: &[u8; 8] = b"\0\0\0\0sync";

/// The file starts with the format's version. Each record is framed by its length and its CRC. The CRC is inverted if
/// the next record belongs to the same append.
pub struct RecordLog<F> {
    name: String,
    file: F,
    /// Its length when it was opened or last replaced, and when it was last synced.
    base_len: usize,
    synced_len: usize,
    is_damaged: bool,
}

/// What a file holds.
pub struct Records<T> {
    /// The version that began the file.
    pub format: u32,
    /// The records before the first that is damaged, or before the append that is torn.
    pub sound: Vec<T>,
    /// How many bytes come after those.
    pub dropped_bytes: usize,
    /// If the disk has damaged what was durable: the records after that which can still be read.
    pub after_damage: Option<Vec<T>>,
}

impl<T> Records<T> {
    /// All that can be read, in their order.
    pub(crate) fn into_readable(self) -> Vec<T> {
        self.sound.into_iter().chain(self.after_damage.into_iter().flatten()).collect()
    }
}

/// Why a file was not replaced.
#[derive(Debug, thiserror::Error)]
pub enum ReplaceError {
    /// The old file is still in use.
    #[error(transparent)]
    Harmless(io::Error),
    /// The old file may have lost its name, so that nothing written to it would be read again. The caller must stop.
    #[error(transparent)]
    Fatal(io::Error),
}

impl<F: File> RecordLog<F> {
    /// Opens or starts the file, reads it, and cuts off whatever follows a torn or damaged record.
    pub fn open<T: DeserializeOwned>(disk: &mut impl Disk<File = F>, name: String) -> Result<(Self, Vec<T>), Error> {
        let mut file = disk.open(&name)?;
        let Records { sound, dropped_bytes, .. } = parse(file.bytes())?;
        if dropped_bytes > 0 {
            file.truncate(file.bytes().len() - dropped_bytes)?;
        }
        Ok((Self { name, file, base_len: 0, synced_len: 0, is_damaged: false }, sound))
    }

    /// Reads the file if it is there, and changes nothing.
    pub fn read<T: DeserializeOwned>(disk: &mut impl Disk<File = F>, name: &str) -> Result<Records<T>, Error> {
        if disk.names()?.iter().any(|other| other == name) { parse(disk.open(name)?.bytes()) } else { parse(&[]) }
    }

    /// Opens a damaged file and leaves it as it is, so that a crash leaves the damage to be found again. It must be
    /// replaced before anything is added, and a copy of it is then set aside if there is room.
    pub fn open_damaged(disk: &mut impl Disk<File = F>, name: String) -> io::Result<Self> {
        let file = disk.open(&name)?;
        let len = file.bytes().len();
        Ok(Self { name, file, base_len: len, synced_len: len, is_damaged: true })
    }

    /// Whether it has yet to be replaced since [`RecordLog::open_damaged`].
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// The version that began the file.
    pub fn format(&self) -> u32 {
        format_of(self.file.bytes())
    }

    /// Adds records. After an error none was added, and a crash keeps all of them or none.
    pub fn append(&mut self, records: &[impl Serialize]) -> io::Result<()> {
        let Some((last, others)) = records.split_last() else { return Ok(()) };
        let mut bytes = if self.file.bytes().is_empty() { frame(&FORMAT, Ends::Append) } else { Vec::new() };
        bytes.extend(others.iter().flat_map(|record| frame(record, Ends::Nothing)));
        bytes.extend(frame(last, Ends::Append));
        self.file.append(&bytes)
    }

    /// See [`File::begin_sync`].
    pub fn begin_sync(&mut self) {
        if self.synced_len < self.file.bytes().len() {
            self.file.begin_sync();
        }
    }

    /// Makes every record durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced_len < self.file.bytes().len() {
            self.file.sync()?;
            // With no room for it, the next mark will do.
            _ = self.file.append(SYNC_MARK);
            self.synced_len = self.file.bytes().len();
        }
        Ok(())
    }

    /// The bytes that it has gained since the last attempt to replace it in this run, or else all its bytes.
    pub fn grown(&self) -> usize {
        self.file.bytes().len() - self.base_len
    }

    /// Puts these records in the place of all, durably. After an error or a crash it has the old ones or the new.
    pub fn replace(&mut self, disk: &mut impl Disk<File = F>, records: &[impl Serialize]) -> Result<(), ReplaceError> {
        self.base_len = self.file.bytes().len();
        let new = replace_file(disk, &self.name, &whole_file(records))?;
        let old = std::mem::replace(&mut self.file, new);
        if self.is_damaged {
            set_aside::copy(disk, &self.name, old.bytes());
            self.is_damaged = false;
        }
        (self.base_len, self.synced_len) = (self.file.bytes().len(), self.file.bytes().len());
        Ok(())
    }
}

/// The bytes of a file that is synced with these records.
pub(crate) fn whole_file(records: &[impl Serialize]) -> Vec<u8> {
    let mut bytes = frame(&FORMAT, Ends::Append);
    bytes.extend(records.iter().flat_map(|record| frame(record, Ends::Append)));
    bytes.extend(SYNC_MARK);
    bytes
}

/// Gives a file these bytes, durably, and opens it again. After an error or a crash it has the old bytes or the new.
pub(crate) fn replace_file<D: Disk>(disk: &mut D, name: &str, bytes: &[u8]) -> Result<D::File, ReplaceError> {
    let draft = format!("{name}.tmp");
    if let Err(error) = write_draft(disk, &draft, bytes) {
        disk.remove(&draft);
        return Err(ReplaceError::Harmless(error));
    }
    if let Err(error) = disk.rename(&draft, name) {
        // The error may be that of the folder's sync, after the rename itself.
        if !disk.names().is_ok_and(|names| names.contains(&draft)) {
            return Err(ReplaceError::Fatal(error));
        }
        disk.remove(&draft);
        return Err(ReplaceError::Harmless(error));
    }
    disk.open(name).map_err(ReplaceError::Fatal)
}

fn write_draft(disk: &mut impl Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    disk.remove(name);
    let mut file = disk.open(name)?;
    if !file.bytes().is_empty() {
        file.truncate(0)?;
    }
    file.append(bytes)?;
    file.sync()
}

fn format_of(bytes: &[u8]) -> u32 {
    unframe(bytes).map_or(FORMAT, |(format, ..)| format)
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<Records<T>, Error> {
    let (mut rest, mut sound) = (bytes, Vec::new());
    // The number of records in whole appends, and the bytes after those.
    let mut whole = (0, bytes);
    if let Some((format, mut ends, after)) = unframe::<u32>(rest) {
        rest = if is_readable(format) { after } else { return Err(Error::OtherFormat(format)) };
        loop {
            if ends == Ends::Append {
                whole = (sound.len(), rest);
            }
            if let Some(after) = rest.strip_prefix(SYNC_MARK) {
                (ends, rest) = (Ends::Append, after);
            } else if let Some((record, record_ends, after)) = unframe(rest) {
                sound.push(record);
                (ends, rest) = (record_ends, after);
            } else {
                break;
            }
        }
    }
    let last_mark = |bytes: &[u8]| bytes.windows(SYNC_MARK.len()).rposition(|window| window == SYNC_MARK);
    let after_damage = match last_mark(rest) {
        Some(mark) => Some(salvage(&rest[..mark])),
        // Earlier versions wrote no marks. In their files, a sound record after a bad one is taken for damage.
        None if !rest.is_empty() && last_mark(bytes).is_none() => Some(salvage(rest)).filter(|later| !later.is_empty()),
        None => None,
    };
    if after_damage.is_none() {
        sound.truncate(whole.0);
        rest = whole.1;
    }
    Ok(Records { format: format_of(bytes), sound, dropped_bytes: rest.len(), after_damage })
}

/// The sound records among damaged bytes.
fn salvage<T: DeserializeOwned>(mut bytes: &[u8]) -> Vec<T> {
    let mut records = Vec::new();
    while !bytes.is_empty() {
        match unframe(bytes) {
            Some((record, _, after)) => {
                records.push(record);
                bytes = after;
            }
            None => bytes = &bytes[1..],
        }
    }
    records
}

/// What ends with a record.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ends {
    Append,
    Nothing,
}

fn frame(record: &impl Serialize, ends: Ends) -> Vec<u8> {
    let bytes = postcard::to_stdvec(record).expect("plain data always serialises");
    let crc = match ends {
        Ends::Append => crc32fast::hash(&bytes),
        Ends::Nothing => !crc32fast::hash(&bytes),
    };
    [&(bytes.len() as u32).to_le_bytes()[..], &crc.to_le_bytes(), &bytes].concat()
}

fn unframe<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, Ends, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    if record.is_empty() {
        return None;
    }
    let ends = match crc32fast::hash(record) ^ u32::from_le_bytes(*crc) {
        0 => Ends::Append,
        u32::MAX => Ends::Nothing,
        _ => return None,
    };
    Some((postcard::from_bytes(record).ok()?, ends, rest))
}

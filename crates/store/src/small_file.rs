//! The small files beside the logs, and the one set of rules for damage and for a full disk.
//!
//! A file reads as [`Stored`], so that no caller can mistake damage for an empty file. A write gives [`Written`], so that
//! no caller can mistake a full disk for success. An error from a write means that the disk can no longer be trusted,
//! and the device must stop.
//!
//! ```
//! use kestrel_store::{MemoryDisk, Stored, ValueFile, Written};
//!
//! let (mut disk, file) = (MemoryDisk::default(), ValueFile::<u32>::named("number.log"));
//! assert_eq!(file.read(&mut disk), Stored::Absent);
//! assert_eq!(file.write(&mut disk, &7)?, Written::Done);
//! assert_eq!(file.read(&mut disk), Stored::Value(7));
//! disk.tamper(|_, bytes, _| bytes.truncate(10));
//! assert_eq!(file.read(&mut disk), Stored::Damaged(None));
//! # Ok::<(), std::io::Error>(())
//! ```

use std::io;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::record_log::{Records, replace_file, whole_file};
use crate::{Disk, Error, FORMAT, File, RecordLog, ReplaceError};

/// What a small file holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Stored<T> {
    /// It has never been written, or was removed.
    Absent,
    /// What was last written.
    Value(T),
    /// Something was written, and cannot be read. A list comes with the records that still can.
    Damaged(Option<T>),
}

/// How a write ended, if the device may go on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Written {
    /// The file has it.
    Done,
    /// The disk refused it, and the file is as it was. Acknowledge nothing that rests on it.
    NoRoom,
}

impl<T> Stored<T> {
    /// Whether something is lost.
    pub fn is_damaged(&self) -> bool {
        matches!(self, Self::Damaged(_))
    }

    /// Whatever can be read. Use it only where losing the rest makes no answer less cautious.
    pub fn readable(self) -> Option<T> {
        match self {
            Self::Absent => None,
            Self::Value(value) => Some(value),
            Self::Damaged(salvaged) => salvaged,
        }
    }

    /// Converts whatever can be read.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Stored<U> {
        match self {
            Self::Absent => Stored::Absent,
            Self::Value(value) => Stored::Value(convert(value)),
            Self::Damaged(salvaged) => Stored::Damaged(salvaged.map(convert)),
        }
    }
}

/// A file that holds one value, and is replaced as a whole. No crash tears it, so even an empty one is damaged.
///
/// It has the value twice, so that one flipped bit costs neither an answer nor a wait.
pub struct ValueFile<T> {
    name: String,
    value: PhantomData<T>,
}

impl<T> ValueFile<T> {
    /// It touches no disk.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), value: PhantomData }
    }

    /// The folder format that wrote it.
    pub fn format(&self, disk: &mut impl Disk) -> u32 {
        RecordLog::read::<()>(disk, &self.name).map_or(FORMAT, |records| records.format)
    }

    /// Reads it, and changes nothing.
    pub fn read(&self, disk: &mut impl Disk) -> Stored<T>
    where
        T: DeserializeOwned,
    {
        match read_records(disk, &self.name) {
            Ok(None) => Stored::Absent,
            Ok(Some(records)) => match records.into_readable().pop() {
                Some(value) => Stored::Value(value),
                None => damaged(&self.name, None),
            },
            Err(error) => unreadable(&self.name, &error),
        }
    }

    /// Replaces the value, durably. After a crash the file has the old value or the new.
    pub fn write(&self, disk: &mut impl Disk, value: &T) -> io::Result<Written>
    where
        T: Serialize,
    {
        outcome(replace_file(disk, &self.name, &whole_file(&[value, value])).map(drop))
    }

    /// Makes it absent, durably.
    pub fn remove(&self, disk: &mut impl Disk) {
        disk.remove(&self.name);
    }
}

/// A file of records that is appended to, and now and then replaced by a shorter one.
///
/// Damage takes only the records that it touches, so each must make sense by itself. The next write repairs the file, and
/// sets a copy aside. A file that has lost its end looks like one that a crash has torn, and is not called damaged.
pub struct ListFile<T, F> {
    name: String,
    /// It is opened for the first write, so a device that has nothing to keep has no such file.
    log: Option<RecordLog<F>>,
    records: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned, F: File> ListFile<T, F> {
    /// It touches no disk. Use it for a file that is never synced.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), log: None, records: PhantomData }
    }

    /// Reads the file, and makes that durable, since the last run may have stopped between a write and its sync.
    pub fn open(disk: &mut impl Disk<File = F>, name: impl Into<String>) -> io::Result<(Self, Stored<Vec<T>>)> {
        let name = name.into();
        let stored = Self::read(disk, &name);
        if !matches!(stored, Stored::Absent)
            && let Ok(mut file) = disk.open(&name)
        {
            file.sync()?;
        }
        Ok((Self::named(name), stored))
    }

    /// Reads such a file, and changes nothing.
    pub fn read(disk: &mut impl Disk<File = F>, name: &str) -> Stored<Vec<T>> {
        match read_records(disk, name) {
            Ok(None) => Stored::Absent,
            Ok(Some(records)) if records.after_damage.is_some() => damaged(name, Some(records.into_readable())),
            Ok(Some(records)) => {
                if records.dropped_bytes > 0 {
                    tracing::warn!(file = name, "a file's end is torn, as by a crash, and its last record is lost");
                }
                Stored::Value(records.sound)
            }
            Err(error) => unreadable(name, &error),
        }
    }

    /// Adds all these records or none. They are durable after [`ListFile::sync`].
    pub fn append(&mut self, disk: &mut impl Disk<File = F>, records: &[impl Serialize]) -> io::Result<Written> {
        outcome(self.log(disk).and_then(|log| log.append(records).map_err(ReplaceError::Harmless)))
    }

    /// See [`File::begin_sync`].
    pub fn begin_sync(&mut self) {
        self.log.iter_mut().for_each(RecordLog::begin_sync);
    }

    /// Makes every record durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.log.as_mut().map_or(Ok(()), RecordLog::sync)
    }

    /// Adds all these records durably, or none.
    pub fn commit(&mut self, disk: &mut impl Disk<File = F>, records: &[impl Serialize]) -> io::Result<Written> {
        let written = self.append(disk, records)?;
        self.sync()?;
        Ok(written)
    }

    /// Puts these records in the place of all, durably. After a crash the file has the old ones or the new.
    pub fn replace(&mut self, disk: &mut impl Disk<File = F>, records: &[impl Serialize]) -> io::Result<Written> {
        outcome(self.log(disk).and_then(|log| log.replace(disk, records)))
    }

    fn log(&mut self, disk: &mut impl Disk<File = F>) -> Result<&mut RecordLog<F>, ReplaceError> {
        let log = match self.log.take() {
            Some(log) => log,
            None => self.open_for_writing(disk)?,
        };
        Ok(self.log.insert(log))
    }

    fn open_for_writing(&self, disk: &mut impl Disk<File = F>) -> Result<RecordLog<F>, ReplaceError> {
        let refused = |error: Error| ReplaceError::Harmless(io::Error::other(error));
        let records = RecordLog::read::<T>(disk, &self.name).map_err(refused)?;
        if records.after_damage.is_none() {
            return Ok(RecordLog::open::<T>(disk, self.name.clone()).map_err(refused)?.0);
        }
        let mut log = RecordLog::open_damaged(disk, self.name.clone()).map_err(ReplaceError::Harmless)?;
        log.replace(disk, &records.into_readable())?;
        Ok(log)
    }
}

fn read_records<T: DeserializeOwned>(disk: &mut impl Disk, name: &str) -> Result<Option<Records<T>>, Error> {
    if !disk.names()?.iter().any(|other| other == name) {
        return Ok(None);
    }
    RecordLog::read(disk, name).map(Some)
}

fn damaged<T>(name: &str, salvaged: Option<T>) -> Stored<T> {
    tracing::error!(file = name, "a file is damaged");
    Stored::Damaged(salvaged)
}

fn unreadable<T>(name: &str, error: &Error) -> Stored<T> {
    tracing::error!(file = name, "a file is damaged, or cannot be read: {error}");
    Stored::Damaged(None)
}

fn outcome(written: Result<(), ReplaceError>) -> io::Result<Written> {
    match written {
        Ok(()) => Ok(Written::Done),
        Err(ReplaceError::Harmless(_)) => Ok(Written::NoRoom),
        Err(ReplaceError::Fatal(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryDisk, MemoryFile};

    type Numbers = ListFile<u64, MemoryFile>;

    fn changed(disk: &MemoryDisk, change: impl Fn(&mut Vec<u8>)) -> MemoryDisk {
        let copy = disk.copy();
        copy.tamper(|_, bytes, _| change(bytes));
        copy
    }

    fn length(disk: &mut MemoryDisk) -> usize {
        disk.open("file").unwrap().bytes().len()
    }

    #[test]
    fn value_outlasts_a_flipped_bit_and_is_whole_or_damaged_after_a_cut() {
        let (mut disk, file) = (MemoryDisk::default(), ValueFile::<u64>::named("file"));
        assert_eq!(file.write(&mut disk, &500).unwrap(), Written::Done);
        for bit in 0..8 * length(&mut disk) {
            let mut flipped = changed(&disk, |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
            assert_eq!(file.read(&mut flipped), Stored::Value(500), "{bit}");
            let mut cut = changed(&disk, |bytes| bytes.truncate(bit / 8));
            assert!(matches!(file.read(&mut cut), Stored::Value(500) | Stored::Damaged(None)), "{bit}");
        }
    }

    #[test]
    fn refused_write_leaves_the_old_value_or_no_file() {
        let (mut disk, file) = (MemoryDisk::default(), ValueFile::<u64>::named("file"));
        for old in [Stored::Absent, Stored::Value(1)] {
            disk.set_room(Some(0));
            assert_eq!(file.write(&mut disk, &2).unwrap(), Written::NoRoom);
            assert_eq!(file.read(&mut disk), old);
            disk.set_room(None);
            assert_eq!(file.write(&mut disk, &1).unwrap(), Written::Done);
        }
    }

    #[test]
    fn flipped_bit_takes_one_record_of_a_list_at_most_also_after_the_next_write() {
        let mut disk = MemoryDisk::default();
        let (mut file, _) = Numbers::open(&mut disk, "file").unwrap();
        for number in 1..=5u64 {
            assert_eq!(file.commit(&mut disk, &[number]).unwrap(), Written::Done);
        }
        for bit in 0..8 * length(&mut disk) {
            let mut disk = changed(&disk, |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
            let (mut file, stored) = Numbers::open(&mut disk, "file").unwrap();
            let least = if stored.is_damaged() { 4 } else { 5 };
            let mut numbers = stored.readable().unwrap();
            assert!(numbers.len() >= least && numbers.iter().all(|it| (1..=5).contains(it)), "{bit}: {numbers:?}");
            assert_eq!(file.commit(&mut disk, &[6u64]).unwrap(), Written::Done);
            numbers.push(6);
            assert_eq!(Numbers::read(&mut disk, "file"), Stored::Value(numbers), "{bit}");
        }
    }
}

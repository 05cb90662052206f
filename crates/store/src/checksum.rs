//! How a file that is written once detects and repairs damage.
//!
//! Its content is divided into chunks. After the content come a parity chunk, which is the XOR of all the others, and
//! then the CRC of each chunk. So any damage within one chunk, such as a bad page of flash, can be repaired in place.

use std::io;

use crate::{Disk, File};

const CHUNK: usize = 64 << 10;
const CRC: usize = size_of::<u32>();
/// Content goes to the disk in writes of about this size.
const WRITE: usize = 16 * CHUNK;

/// The XOR of all these bytes. Items that are read one at a time end with a byte that makes this zero.
#[inline]
pub fn parity(bytes: &[u8]) -> u8 {
    let (words, rest) = bytes.as_chunks();
    let mut sum = words.iter().fold(0, |sum, word| sum ^ u64::from_le_bytes(*word));
    sum ^= sum >> 32;
    sum ^= sum >> 16;
    rest.iter().fold((sum ^ sum >> 8) as u8, |sum, byte| sum ^ byte)
}

/// Writes such a file.
pub struct Writer<F> {
    file: F,
    buffer: Vec<u8>,
    parity: Vec<u8>,
    crcs: Vec<u8>,
}

impl<F: File> Writer<F> {
    /// Replaces any file of that name.
    pub fn create(disk: &mut impl Disk<File = F>, name: &str) -> io::Result<Self> {
        let mut file = disk.open(name)?;
        file.truncate(0)?;
        Ok(Self { file, buffer: Vec::new(), parity: Vec::new(), crcs: Vec::new() })
    }

    /// How much content it has been given.
    pub fn position(&self) -> usize {
        self.file.bytes().len() + self.buffer.len()
    }

    /// Adds content. After an error the file is of no use.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= WRITE { self.flush(self.buffer.len() / CHUNK * CHUNK) } else { Ok(()) }
    }

    /// Completes the file, and makes it durable.
    pub fn finish(mut self) -> io::Result<()> {
        self.flush(self.buffer.len())?;
        self.crcs.extend(crc32fast::hash(&self.parity).to_le_bytes());
        self.file.append(&[self.parity, self.crcs].concat())?;
        self.file.sync()
    }

    fn flush(&mut self, len: usize) -> io::Result<()> {
        for chunk in self.buffer[..len].chunks(CHUNK) {
            self.crcs.extend(crc32fast::hash(chunk).to_le_bytes());
            xor_into(&mut self.parity, chunk);
        }
        self.file.append(&self.buffer[..len])?;
        self.buffer.drain(..len);
        Ok(())
    }
}

/// What is found on checking a file.
#[derive(Debug, PartialEq, Eq)]
pub enum Condition {
    Intact,
    /// It would be intact with these bytes at this offset.
    Repairable(usize, Vec<u8>),
    Ruined,
}

/// The content of a file that is intact.
pub fn content(file: &[u8]) -> &[u8] {
    let len = match file.len().checked_sub(2 * (CHUNK + CRC)) {
        None => file.len().saturating_sub(2 * CRC) / 2,
        Some(beyond) => CHUNK + beyond.saturating_sub(CRC * beyond.div_ceil(CHUNK + CRC)),
    };
    &file[..len]
}

/// Reads all of a file, and compares it with its CRCs.
pub fn check(file: &[u8]) -> Condition {
    let content = content(file);
    let (parity, crcs) = file[content.len()..].split_at(content.len().min(CHUNK));
    if content.is_empty() || crcs.len() != CRC * (content.len().div_ceil(CHUNK) + 1) {
        return Condition::Ruined;
    }
    let chunks = || content.chunks(CHUNK).chain([parity]);
    let fits = |index: usize, chunk: &[u8]| crc32fast::hash(chunk).to_le_bytes() == crcs[CRC * index..][..CRC];
    let mut bad = chunks().enumerate().filter(|(index, chunk)| !fits(*index, chunk));
    let (index, chunk) = match (bad.next(), bad.next()) {
        (None, _) => return Condition::Intact,
        (Some(only), None) => only,
        (Some(_), Some(_)) => return Condition::Ruined,
    };
    let mut rebuilt = Vec::new();
    chunks().enumerate().filter(|(other, _)| *other != index).for_each(|(_, other)| xor_into(&mut rebuilt, other));
    rebuilt.truncate(chunk.len());
    if rebuilt == chunk {
        let offset = content.len() + parity.len() + CRC * index;
        Condition::Repairable(offset, crc32fast::hash(chunk).to_le_bytes().into())
    } else if fits(index, &rebuilt) {
        Condition::Repairable(content.len().min(index * CHUNK), rebuilt)
    } else {
        Condition::Ruined
    }
}

fn xor_into(sum: &mut Vec<u8>, chunk: &[u8]) {
    sum.resize(sum.len().max(chunk.len()), 0);
    sum.iter_mut().zip(chunk).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    fn written(len: usize) -> Vec<u8> {
        let bytes: Vec<u8> = (0..len).map(|at| (at % 251) as u8).collect();
        let mut disk = MemoryDisk::default();
        let mut writer = Writer::create(&mut disk, "file").unwrap();
        bytes.chunks(50_000).for_each(|part| writer.write(part).unwrap());
        writer.finish().unwrap();
        let file = disk.open("file").unwrap().bytes().to_vec();
        assert_eq!((content(&file), check(&file)), (&bytes[..], Condition::Intact));
        file
    }

    #[test]
    fn damage_within_one_chunk_is_repaired() {
        for len in [1, 100, CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK, 2 * CHUNK + 1, WRITE + CHUNK + 7] {
            let file = written(len);
            for at in (0..file.len()).step_by(1 + file.len() / 200).chain(file.len() - 2 * CRC..file.len()) {
                let mut damaged = file.clone();
                damaged[at] ^= 0x55;
                let Condition::Repairable(offset, bytes) = check(&damaged) else { panic!("{at} of {len}") };
                damaged[offset..][..bytes.len()].copy_from_slice(&bytes);
                assert!(damaged == file);
            }
        }
    }

    #[test]
    fn worse_damage_is_noticed() {
        let mut file = written(2 * CHUNK + 1);
        for len in (0..20).chain(2 * CHUNK..2 * CHUNK + 20).chain(file.len() - 20..file.len()) {
            assert_eq!(check(&file[..len]), Condition::Ruined);
        }
        [5, CHUNK + 5].iter().for_each(|at| file[*at] ^= 1);
        assert_eq!(check(&file), Condition::Ruined);
        assert_eq!(check(&[0; 100]), Condition::Ruined);
    }
}

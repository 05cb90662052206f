//! The doubtful blocks that wait for the ledger's ruling.
//!
//! Entries are framed by a mark, a length and a CRC, and damage costs only the entry that it strikes. One opens a
//! docket, and a later one with the same name and nothing else closes it. The file is emptied when none is open.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use kestrel_lattice::{Hash, Network};
use kestrel_sync::doubt::{Docket, Question};
use serde::de::DeserializeOwned;

use crate::{Disk, File};

const NAME: &str = "doubts.log";
const MARK: [u8; 4] = *b"doub";

/// See the module's notes. A read gives nothing if a bit of that docket has flipped since the start.
pub struct Dockets<F> {
    file: F,
    open: BTreeMap<Hash, Entry>,
}

struct Entry {
    bytes: Range<usize>,
    checkpoint: u64,
    blocks: u32,
}

impl<F: File> Dockets<F> {
    /// Opens or starts the file.
    pub fn open(disk: &mut impl Disk<File = F>) -> io::Result<Self> {
        let (file, mut open, mut at) = (disk.open(NAME)?, BTreeMap::new(), 0);
        while at < file.bytes().len() {
            let Some((name, body, len)) = unframe(&file.bytes()[at..]) else {
                at += 1;
                continue;
            };
            match postcard::from_bytes(body) {
                Ok((checkpoint, blocks)) => open.insert(name, Entry { bytes: at..at + len, checkpoint, blocks }),
                Err(_) => open.remove(&name),
            };
            at += len;
        }
        let mut dockets = Self { file, open };
        if dockets.open.is_empty() && dockets.size() > 0 {
            dockets.file.truncate(0)?;
        }
        Ok(dockets)
    }

    /// Opens a docket, unless the same is open. After an error it was not added.
    pub fn add(&mut self, network: &Network, docket: &Docket) -> io::Result<()> {
        let question = docket.question(network);
        let (name, checkpoint, blocks) = (question.name(network), question.number(), docket.blocks() as u32);
        if !self.open.contains_key(&name) {
            let body = postcard::to_stdvec(&((checkpoint, blocks), question, docket)).map_err(io::Error::other)?;
            let bytes = self.append(name, &body)?;
            self.open.insert(name, Entry { bytes, checkpoint, blocks });
        }
        Ok(())
    }

    /// Drops a docket. All that takes its place must be durable. After a crash it may be open again.
    pub fn close(&mut self, name: Hash) -> io::Result<()> {
        self.open.remove(&name);
        if self.open.is_empty() { self.file.truncate(0) } else { self.append(name, &[]).map(drop).or(Ok(())) }
    }

    /// Makes every docket durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    /// The name of each open docket's question, and the checkpoint that it speaks of.
    pub fn names(&self) -> impl Iterator<Item = (Hash, u64)> {
        self.open.iter().map(|(name, entry)| (*name, entry.checkpoint))
    }

    /// Reads the question of an open docket.
    pub fn question(&self, name: Hash) -> Option<Question> {
        self.read::<((u64, u32), Question)>(name).map(|(_, question)| question)
    }

    /// Reads an open docket.
    pub fn docket(&self, name: Hash) -> Option<Docket> {
        self.read::<((u64, u32), Question, Docket)>(name).map(|(.., docket)| docket)
    }

    /// How many blocks the open dockets have.
    pub fn blocks(&self) -> u32 {
        self.open.values().map(|entry| entry.blocks).sum()
    }

    /// How many bytes the file takes.
    pub fn size(&self) -> u64 {
        self.file.bytes().len() as u64
    }

    fn read<T: DeserializeOwned>(&self, name: Hash) -> Option<T> {
        postcard::from_bytes(unframe(&self.file.bytes()[self.open.get(&name)?.bytes.clone()])?.1).ok()
    }

    fn append(&mut self, name: Hash, body: &[u8]) -> io::Result<Range<usize>> {
        let (start, named) = (self.file.bytes().len(), [&name.0, body].concat());
        let [len, crc] = [named.len() as u32, crc32fast::hash(&named)].map(u32::to_le_bytes);
        self.file.append(&[&MARK[..], &len, &crc, &named].concat())?;
        Ok(start..self.file.bytes().len())
    }
}

/// The name and body of the entry that starts here, and its whole length.
fn unframe(bytes: &[u8]) -> Option<(Hash, &[u8], usize)> {
    let (len, rest) = bytes.strip_prefix(&MARK)?.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let (named, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let (name, body) = named.split_first_chunk().filter(|_| crc32fast::hash(named) == u32::from_le_bytes(*crc))?;
    Some((Hash(*name), body, bytes.len() - rest.len()))
}

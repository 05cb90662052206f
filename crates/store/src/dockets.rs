//! The doubtful blocks that wait for the ledger's ruling.
//!
//! Each docket is a file that is written once, so every ruling gives room back, even on a full disk. It may hold the
//! only copy of a loser, so its CRC is used to mend a flipped bit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use kestrel_lattice::{Address, Block, BlockId, Hash, Network};
use kestrel_sync::doubt::{Docket, Question};

use crate::{Disk, File, mend};

const PREFIX: &str = "doubts-";
/// What even the smallest file takes of a disk.
const PAGE: u64 = 4096;

/// The open dockets on one disk, each under the name of its question. All are durable.
pub struct Dockets {
    network: Network,
    owner: Option<Address>,
    open: BTreeMap<Hash, Entry>,
}

struct Entry {
    checkpoint: u64,
    blocks: u32,
    size: u64,
    payments: BTreeMap<BlockId, Block>,
    forked: BTreeSet<Address>,
}

impl Dockets {
    /// Finds them, and deletes any that a crash has left unfinished.
    pub fn open(disk: &mut impl Disk, network: &Network, owner: Option<Address>) -> io::Result<Self> {
        let mut dockets = Self { network: network.clone(), owner, open: BTreeMap::new() };
        for file_name in disk.names()? {
            let Some(Ok(name)) = file_name.strip_prefix(PREFIX).map(hex::FromHex::from_hex) else { continue };
            let mut file = disk.open(&file_name)?;
            // What a killed process wrote may still be only in the page cache.
            file.sync()?;
            match dockets.decode(Hash(name), file.bytes()) {
                Some((question, docket)) => dockets.note(Hash(name), &question, &docket, file.bytes().len()),
                None => disk.remove(&file_name),
            }
        }
        Ok(dockets)
    }

    /// Opens a docket, unless the same is open. After an error it was not added.
    pub fn add(&mut self, disk: &mut impl Disk, docket: &Docket) -> io::Result<()> {
        let question = docket.question(&self.network);
        let name = question.name(&self.network);
        if self.open.contains_key(&name) {
            return Ok(());
        }
        let bytes = mend::frame(postcard::to_stdvec(&(&question, docket)).map_err(io::Error::other)?);
        let written = disk.open(&file_name(name)).and_then(|mut file| file.append(&bytes).and_then(|()| file.sync()));
        written.inspect_err(|_| disk.remove(&file_name(name)))?;
        self.note(name, &question, docket, bytes.len());
        Ok(())
    }

    /// Deletes a docket. All that takes its place must be durable.
    pub fn close(&mut self, disk: &mut impl Disk, name: Hash) {
        self.open.remove(&name);
        disk.remove(&file_name(name));
    }

    /// Reads an open docket and its question, unless the disk has spoiled them.
    pub fn read(&self, disk: &mut impl Disk, name: Hash) -> io::Result<Option<(Question, Docket)>> {
        Ok(self.decode(name, disk.open(&file_name(name))?.bytes()))
    }

    /// The name of each, and the checkpoint that its question speaks of.
    pub fn names(&self) -> impl Iterator<Item = (Hash, u64)> {
        self.open.iter().map(|(name, entry)| (*name, entry.checkpoint))
    }

    /// A payment by or to the owner, if it is in one of them.
    pub fn payment(&self, id: &BlockId) -> Option<&Block> {
        self.open.values().find_map(|entry| entry.payments.get(id))
    }

    /// All such payments.
    pub fn payments(&self) -> impl Iterator<Item = (&BlockId, &Block)> {
        self.open.values().flat_map(|entry| &entry.payments)
    }

    /// The accounts in them that were known to have forked.
    pub fn forked(&self) -> impl Iterator<Item = &Address> {
        self.open.values().flat_map(|entry| &entry.forked)
    }

    /// How many blocks they have.
    pub fn blocks(&self) -> u32 {
        self.open.values().map(|entry| entry.blocks).sum()
    }

    /// How many bytes they take.
    pub fn size(&self) -> u64 {
        self.open.values().map(|entry| entry.size).sum()
    }

    fn note(&mut self, name: Hash, question: &Question, docket: &Docket, len: usize) {
        let size = (len as u64).next_multiple_of(PAGE);
        let payments = self.owner.iter().flat_map(|owner| docket.payments(&self.network, *owner)).collect();
        self.open.insert(
            name,
            Entry {
                checkpoint: question.number(),
                blocks: docket.blocks() as u32,
                size,
                payments,
                forked: docket.forked(),
            },
        );
    }

    fn decode(&self, name: Hash, bytes: &[u8]) -> Option<(Question, Docket)> {
        let (body, is_intact) = mend::unframe(bytes)?;
        let (question, docket): (Question, Docket) = postcard::from_bytes(&body).ok()?;
        (is_intact || question.name(&self.network) == name && docket.question(&self.network) == question)
            .then_some((question, docket))
    }
}

fn file_name(name: Hash) -> String {
    format!("{PREFIX}{}", hex::encode(name.0))
}

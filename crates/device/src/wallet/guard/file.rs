//! The guard's file: one sector with a checksummed [`Record`] and perhaps a [`Redo`], and then the [`Receives`] that lead up to its block, and the
//! sends of the owner's batch.
//!
//! It is overwritten in place, so a full disk can still take the record. The receives need no checksum, since their hashes
//! must end in the record's block.

use std::io;

use kestrel_lattice::{Address, Block, BlockId, Body, Hash, Network};
use kestrel_store::{Disk, File};
use kestrel_wallet::View;
use serde::{Deserialize, Serialize};

use super::redo::Redo;
use super::shown::{Finality, Names, Waivers};

const RECORD_BYTES: usize = 512;
/// Bounds what is written for each block that the owner signs.
const MOST_RECEIVES: usize = 256;

/// The name of an owner's file in a guard's folder.
pub fn guard_file(owner: &Address) -> String {
    format!("guard-{owner}")
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The last block that the owner has signed.
    pub block: Option<BlockId>,
    pub finality: Finality,
    /// A digest of the files in the guard's other folders, as they were last merged into this one. Nothing writes to
    /// those, so merging them again would undo an overrule.
    pub merged: Hash,
    /// The last send that she has accepted for a batch, since no block of hers shows that.
    pub batched: Option<Hash>,
    /// See [`kestrel_light::Record::FinalitySerial`]. A light wallet can hold a state root long before it learns what that
    /// settles, so `finality` alone does not show that its folder is old. A full node has its stand-in's.
    pub finality_serial: u64,
    /// The named winners that the data folder holds. Up to folder format 11 the sector has zeros from here on, which read as none.
    pub names: Names,
    /// Those that a lost disk held, while the device waits for them.
    pub lost_names: Option<Names>,
    /// The waivers of her debts that a light wallet has shown.
    pub waivers: Waivers,
}

/// The unanchored receives at the end of the owner's chain. A receive is determined by its parent and its send.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Receives {
    parent: Option<BlockId>,
    sends: Vec<BlockId>,
    /// The sends that she has accepted, and whose receives are still to be signed.
    pub batch: Vec<BlockId>,
}

impl Receives {
    pub fn end_in(&mut self, view: &dyn View, last: BlockId) {
        let (mut parent, mut sends) = (last, Vec::new());
        while sends.len() < MOST_RECEIVES
            && let Some(block) = view.unanchored(&parent)
            && let (Some(send), Some(prev)) = (block.source_id(), block.prev_id())
        {
            sends.push(send);
            parent = prev;
        }
        sends.reverse();
        (self.parent, self.sends) = (Some(parent), sends);
    }

    /// Whether this send is in the batch, or has one of these receives.
    pub fn names(&self, send: Hash) -> bool {
        self.batch.iter().chain(&self.sends).any(|named| named.hash == send)
    }

    /// The blocks that lead from `head` to `last`, or none if these do not.
    pub fn between(&self, network: &Network, head: BlockId, last: BlockId) -> Vec<Block> {
        let Some(mut id) = self.parent else { return Vec::new() };
        if u64::from(id.seq) + self.sends.len() as u64 != u64::from(last.seq) {
            return Vec::new();
        }
        let mut blocks = Vec::new();
        for &source in &self.sends {
            let block = Block::after(&id, Body::Receive { source });
            let follows_head = id == head || !blocks.is_empty();
            id = network.id(&block);
            if follows_head {
                blocks.push(block);
            }
        }
        if id == last { blocks } else { Vec::new() }
    }
}

/// None for a file that is empty, torn or of another network.
pub(super) fn decode(network: &Network, owner: Address, bytes: &[u8]) -> Option<(Record, Receives)> {
    if let Some(block) = decode_format_9(network, owner, bytes) {
        return Some((Record { block: Some(block).filter(|it| it.seq > 0), ..Record::default() }, Receives::default()));
    }
    let record = postcard::from_bytes(checked_sector(network, bytes)?).ok()?;
    Some((record, postcard::from_bytes(&bytes[RECORD_BYTES..]).unwrap_or_default()))
}

/// None unless the last write was made beside a sync of the wallet log. Otherwise zeros follow the record.
pub(super) fn decode_redo(network: &Network, bytes: &[u8]) -> Option<Redo> {
    postcard::from_bytes::<(Record, Option<Redo>)>(checked_sector(network, bytes)?).ok()?.1
}

fn checked_sector<'a>(network: &Network, bytes: &'a [u8]) -> Option<&'a [u8]> {
    let (checksum, body) = bytes.get(..RECORD_BYTES)?.split_first_chunk()?;
    if network.subject(body) == Hash(*checksum) { Some(body) } else { None }
}

/// None if they do not fit in one sector, which is all that a disk writes atomically.
pub(super) fn sector(network: &Network, record: &Record, redo: Option<&Redo>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; RECORD_BYTES];
    let (checksum, body) = bytes.split_at_mut(size_of::<Hash>());
    postcard::to_slice(&(record, redo), body).ok()?;
    checksum.copy_from_slice(&network.subject(body).0);
    Some(bytes)
}

/// That had only the last block's sequence number and hash, and then their checksum.
fn decode_format_9(network: &Network, account: Address, bytes: &[u8]) -> Option<BlockId> {
    let (record, rest) = bytes.split_first_chunk::<36>()?;
    let (seq, hash) = record.split_first_chunk()?;
    let block = BlockId { account, seq: u32::from_le_bytes(*seq), hash: Hash(*hash.first_chunk()?) };
    if network.subject(record) == Hash(*rest.first_chunk()?) { Some(block) } else { None }
}

pub(super) struct GuardFile<D> {
    disk: D,
    name: String,
    len: usize,
}

impl<D: Disk> GuardFile<D> {
    /// Also returns its content.
    pub fn open(mut disk: D, owner: &Address) -> io::Result<(Self, Vec<u8>)> {
        let name = guard_file(owner);
        let bytes = disk.open(&name)?.bytes().to_vec();
        Ok((Self { disk, name, len: bytes.len() }, bytes))
    }

    /// Writes a [`sector`] durably. With no `receives`, those in the file stay.
    pub fn write(&mut self, sector: Vec<u8>, receives: Option<&Receives>) -> io::Result<()> {
        let mut bytes = sector;
        self.grow_to(RECORD_BYTES)?;
        if let Some(receives) = receives {
            bytes.extend(postcard::to_allocvec(receives).expect("a vector has room"));
            if self.grow_to(bytes.len()).is_err() {
                bytes.truncate(RECORD_BYTES);
            }
        }
        self.disk.overwrite(&self.name, 0, &bytes)
    }

    fn grow_to(&mut self, len: usize) -> io::Result<()> {
        if len > self.len {
            let mut file = self.disk.open(&self.name)?;
            file.append(&vec![0; len.next_power_of_two().saturating_sub(file.bytes().len())])?;
            file.sync()?;
            self.len = file.bytes().len();
        }
        Ok(())
    }
}

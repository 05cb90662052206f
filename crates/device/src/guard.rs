//! The guard: the owner's last signed block and the finality that she has been shown, kept outside the data folder.
//!
//! A restored data folder looks like any other. If the guard names a block that the folder lacks, the owner waits for that
//! block and does not fork. If it names a later checkpoint, no earlier payment is shown as provisional until the device has
//! caught up. A guard that is missing, torn or old itself shows nothing, so it never shortens a wait.

use std::io;

use kestrel_lattice::{Address, BlockId, Hash, Network};
use kestrel_store::{Disk, File};

use crate::Device;
use crate::any_role::AnyRole;
use crate::paying::Account;

pub(crate) struct Guard<D> {
    disk: D,
    owner: Address,
    /// The last block of the wallet log that this run has seen.
    signed: Option<BlockId>,
    finality: Finality,
}

/// How far a device knew the ledger's checkpoints.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Finality {
    /// The two roles keep separate logs, so one's number says nothing of the other's.
    is_light: bool,
    /// How often the ledger's key had been replaced. The numbers that an earlier key signed may never count.
    key_rotations: u8,
    checkpoint: u64,
}

impl Finality {
    fn is_beyond(self, other: Self) -> bool {
        self.is_light == other.is_light
            && self.key_rotations >= other.key_rotations
            && self.checkpoint > other.checkpoint
    }

    fn to_bytes(self) -> Vec<u8> {
        [&[u8::from(self.is_light), self.key_rotations][..], &self.checkpoint.to_le_bytes()].concat()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&[is_light, key_rotations], checkpoint) = bytes.split_first_chunk()?;
        Some(Self {
            is_light: is_light == 1,
            key_rotations,
            checkpoint: u64::from_le_bytes(*checkpoint.first_chunk()?),
        })
    }
}

impl<D: Disk> Device<D> {
    /// Keeps the guard on this disk from now on, and waits for whatever it shows the data folder to lack. Call this before
    /// any link comes up.
    pub fn open_guard(&mut self, mut disk: D) -> io::Result<()> {
        let on_disk = self.finality(self.state_root().map_or(0, |root| root.number));
        let Some(Account { owner, earlier_finality, .. }) = &mut self.account else { return Ok(()) };
        let (network, address, signed) = (self.role.network(), owner.address(), owner.last_logged());

        let last_block = block_to_bytes(&signed.unwrap_or(network.open_id(address)));
        let block = read_or_start(&mut disk, network, &block_file(address), last_block)?;
        let finality = read_or_start(&mut disk, network, &finality_file(address), Finality::default().to_bytes())?;
        let finality = Finality::from_bytes(&finality).unwrap_or_default();

        if let Some(block) = block_from_bytes(address, &block)
            && block.seq > 0
            && Some(block) != signed
        {
            owner.note_certified_block(&*self.role.view(), block);
        }
        if finality.is_beyond(on_disk) {
            earlier_finality.await_checkpoint(finality.checkpoint);
        }
        self.guard = Some(Guard { disk, owner: address, signed, finality });
        Ok(())
    }

    /// Records the last block in the wallet log, which is durable by then. Call it before that block leaves.
    pub(crate) fn guard_last_block(&mut self) {
        let (Some(signed), Some(guard)) = (self.owner().and_then(|it| it.last_logged()), &mut self.guard) else {
            return;
        };
        if guard.signed != Some(signed) {
            guard.signed = Some(signed);
            guard.write(self.role.network(), &block_file(guard.owner), &block_to_bytes(&signed));
        }
    }

    /// Records the device's finality, which is durable by then. Call it before a client is told of it.
    pub(crate) fn guard_finality(&mut self) {
        let finality = self.finality(self.role.light().map_or(0, |light| light.root_of_finality));
        let Some(guard) = &mut self.guard else { return };
        if finality.checkpoint > 0 && finality != guard.finality && !guard.finality.is_beyond(finality) {
            guard.finality = finality;
            guard.write(self.role.network(), &finality_file(guard.owner), &finality.to_bytes());
        }
    }

    /// A full node's goes by its last checkpoint, and a light wallet's by this state root.
    fn finality(&self, light_root: u64) -> Finality {
        let key_rotations = u8::try_from(self.role.network().successors().len()).unwrap_or(u8::MAX);
        match &self.role {
            AnyRole::Full(full) => {
                Finality { is_light: false, key_rotations, checkpoint: full.lattice.last_checkpoint().0 }
            }
            AnyRole::Light(_) => Finality { is_light: true, key_rotations, checkpoint: light_root },
        }
    }
}

impl<D: Disk> Guard<D> {
    fn write(&mut self, network: &Network, file: &str, record: &[u8]) {
        if let Err(error) = self.disk.overwrite(file, 0, &with_checksum(network, record)) {
            tracing::warn!("cannot write the guard, so a restored data folder may go unnoticed: {error}");
        }
    }
}

fn block_file(owner: Address) -> String {
    format!("guard-{owner}")
}

fn finality_file(owner: Address) -> String {
    format!("finality-{owner}")
}

/// A file's record. If it has no sound one, it is given `first`. A record keeps its length, so a full disk can overwrite it.
fn read_or_start(disk: &mut impl Disk, network: &Network, name: &str, first: Vec<u8>) -> io::Result<Vec<u8>> {
    let mut file = disk.open(name)?;
    if let Some(record) = file.bytes().get(..first.len())
        && with_checksum(network, record) == file.bytes()
    {
        return Ok(record.to_vec());
    }
    file.truncate(0)?;
    file.append(&with_checksum(network, &first))?;
    file.sync()?;
    Ok(first)
}

/// The checksum holds in only one network.
fn with_checksum(network: &Network, record: &[u8]) -> Vec<u8> {
    [record, &network.subject(record).0].concat()
}

fn block_to_bytes(id: &BlockId) -> Vec<u8> {
    [&id.seq.to_le_bytes()[..], &id.hash.0].concat()
}

fn block_from_bytes(account: Address, bytes: &[u8]) -> Option<BlockId> {
    let (seq, hash) = bytes.split_first_chunk()?;
    Some(BlockId { account, seq: u32::from_le_bytes(*seq), hash: Hash(*hash.first_chunk()?) })
}

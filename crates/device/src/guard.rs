//! The guard: the id of the owner's last signed block, on another disk than the device's own.
//!
//! A restored data folder looks like any other. If the guard names a block that the folder lacks, the owner waits for that
//! block and does not fork. A guard that is missing, torn or old itself shows nothing, so it never shortens a wait.

use std::io;

use kestrel_lattice::{Address, BlockId, Hash, Network};
use kestrel_store::{Disk, File};

pub(crate) struct Guard<D> {
    disk: D,
    name: String,
    /// The last block that this run has read or recorded.
    last: Option<BlockId>,
}

impl<D: Disk> Guard<D> {
    /// Opens or starts the owner's guard. `signed` is the last block in her wallet log. Returns the guard's own if that differs.
    pub fn open(
        mut disk: D,
        network: &Network,
        owner: Address,
        signed: Option<BlockId>,
    ) -> io::Result<(Self, Option<BlockId>)> {
        let name = format!("guard-{owner}");
        let mut file = disk.open(&name)?;
        let recorded = decode(network, owner, file.bytes());
        if recorded.is_none() {
            file.truncate(0)?;
            file.append(&encode(network, &signed.unwrap_or(network.open_id(owner))))?;
            file.sync()?;
        }
        Ok((Self { disk, name, last: signed }, if recorded == signed { None } else { recorded }))
    }

    /// Records the last block in the wallet log, which is durable by then. Call it before that block leaves.
    pub fn record(&mut self, network: &Network, signed: BlockId) {
        if self.last == Some(signed) {
            return;
        }
        self.last = Some(signed);
        if let Err(error) = self.disk.overwrite(&self.name, 0, &encode(network, &signed)) {
            tracing::warn!("cannot write the guard, so a restored data folder may go unnoticed: {error}");
        }
    }
}

/// The sequence number, the hash, and a checksum that holds in only one network.
fn encode(network: &Network, id: &BlockId) -> Vec<u8> {
    let place = [&id.seq.to_le_bytes()[..], &id.hash.0].concat();
    [&place[..], &network.subject(&place).0].concat()
}

fn decode(network: &Network, account: Address, bytes: &[u8]) -> Option<BlockId> {
    let (seq, rest) = bytes.split_first_chunk()?;
    let id = BlockId { account, seq: u32::from_le_bytes(*seq), hash: Hash(*rest.first_chunk()?) };
    if encode(network, &id) == bytes { Some(id) } else { None }
}

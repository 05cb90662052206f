//! The owner's anchored payments that a snapshot has taken out of her lattice.
//!
//! The rule has no use for them, but they are her history. They come in small batches, each a file that is written once.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, Block, BlockId, Network};

use crate::{Disk, File, mend};

/// One owner's counterfoils on one disk. All are durable.
pub struct Counterfoils {
    prefix: String,
    payments: BTreeMap<BlockId, Block>,
}

impl Counterfoils {
    /// Finds them. A file that a crash has left unfinished, or that is past mending, is passed over.
    pub fn open(disk: &mut impl Disk, network: &Network, owner: Address) -> io::Result<Self> {
        let (prefix, mut payments) = (format!("counterfoils-{owner}-"), BTreeMap::new());
        for file_name in disk.names()? {
            let Some(name) = file_name.strip_prefix(&prefix) else { continue };
            let mut file = disk.open(&file_name)?;
            // What a killed process wrote may still be only in the page cache.
            file.sync()?;
            let body = mend::unframe(file.bytes()).map(|(body, _)| body).filter(|body| name_of(body) == name);
            let blocks: Vec<Block> = body.and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default();
            payments.extend(blocks.into_iter().map(|block| (network.id(&block), block)));
        }
        Ok(Self { prefix, payments })
    }

    /// Keeps those that are new. After an error none was added.
    pub fn add(&mut self, disk: &mut impl Disk, mut payments: BTreeMap<BlockId, Block>) -> io::Result<()> {
        payments.retain(|id, _| !self.payments.contains_key(id));
        if payments.is_empty() {
            return Ok(());
        }
        let body = postcard::to_stdvec(&payments.values().collect::<Vec<_>>()).map_err(io::Error::other)?;
        let file_name = format!("{}{}", self.prefix, name_of(&body));
        // An unfinished one may have that name.
        disk.remove(&file_name);
        let written =
            disk.open(&file_name).and_then(|mut file| file.append(&mend::frame(body)).and_then(|()| file.sync()));
        written.inspect_err(|_| disk.remove(&file_name))?;
        self.payments.append(&mut payments);
        Ok(())
    }

    /// All of them.
    pub fn payments(&self) -> &BTreeMap<BlockId, Block> {
        &self.payments
    }
}

fn name_of(body: &[u8]) -> String {
    hex::encode(&blake3::hash(body).as_bytes()[..16])
}

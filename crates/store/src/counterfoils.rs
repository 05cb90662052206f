//! The owner's anchored payments that a snapshot has taken out of her lattice.
//!
//! The rule has no use for them, but they are her history. They come in small batches, each a file that is written once.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, Block, BlockId, Lattice, Network, Shelf, Standing, Verdict};

use crate::{Disk, File, mend};

const PREFIX: &str = "counterfoils-";

/// One owner's counterfoils on one disk. All are durable.
pub struct Counterfoils {
    prefix: String,
    payments: BTreeMap<BlockId, Block>,
}

impl Counterfoils {
    /// Finds them. A file that a crash has left unfinished, or that is past mending, is passed over.
    pub fn open(disk: &mut impl Disk, network: &Network, owner: Address) -> io::Result<Self> {
        let prefix = format!("{PREFIX}{owner}-");
        Ok(Self { payments: Self::read(disk, network, &prefix)?, prefix })
    }

    /// Those of all who have owned this disk.
    pub fn inspect(disk: &mut impl Disk, network: &Network) -> io::Result<BTreeMap<BlockId, Block>> {
        Self::read(disk, network, PREFIX)
    }

    fn read(disk: &mut impl Disk, network: &Network, prefix: &str) -> io::Result<BTreeMap<BlockId, Block>> {
        let mut payments = BTreeMap::new();
        for file_name in disk.names()? {
            let Some(name) = file_name.strip_prefix(prefix).and_then(|rest| rest.rsplit('-').next()) else { continue };
            let mut file = disk.open(&file_name)?;
            // What a killed process wrote may still be only in the page cache.
            file.sync()?;
            let body = mend::unframe(file.bytes()).map(|(body, _)| body).filter(|body| name_of(body) == name);
            let blocks: Vec<Block> = body.and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default();
            payments.extend(blocks.into_iter().map(|block| (network.id(&block), block)));
        }
        Ok(payments)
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

    /// How one stands: it is anchored, and the snapshot lists the anchored blocks that were rejected.
    pub fn standing(lattice: &Lattice<impl Shelf>, id: &BlockId) -> Standing {
        let is_rejected = lattice.account(&id.account).is_some_and(|account| lattice.is_rejected(account, id.seq));
        Standing { verdict: if is_rejected { Verdict::Unfunded } else { Verdict::Applied }, is_final: true }
    }

    /// All of them.
    pub fn payments(&self) -> &BTreeMap<BlockId, Block> {
        &self.payments
    }
}

fn name_of(body: &[u8]) -> String {
    hex::encode(&blake3::hash(body).as_bytes()[..16])
}

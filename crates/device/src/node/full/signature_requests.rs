//! The ledger's budget for asking its gateways and its database for owners' signatures.

use std::collections::VecDeque;

use kestrel_lattice::{Address, BlockId};
use kestrel_sync::{Meter, Timer};

/// The gateways are asked for so many at once, and then for one a second.
const BURST: u32 = 64;

/// Limits what owners, or anybody who claims to be one, can make the ledger send on every uplink.
pub(crate) struct SignatureRequests {
    /// The owners who have asked since the last poll.
    pub askers: Vec<Address>,
    /// Their last blocks, until the database has been searched for each one's signature.
    pub for_database: VecDeque<BlockId>,
    pub each: Meter,
    pub all: Meter<()>,
}

impl SignatureRequests {
    pub fn ask_database(&mut self, id: BlockId) {
        if self.for_database.len() < BURST as usize && !self.for_database.contains(&id) {
            self.for_database.push_back(id);
        }
    }
}

impl Default for SignatureRequests {
    fn default() -> Self {
        let (each, all) =
            (Meter::new(1, Timer::LostQuery.period()), Meter::new(BURST, Timer::HeadQueryRefill.period()));
        Self { askers: Vec::new(), for_database: VecDeque::new(), each, all }
    }
}

//! The ledger's budget for asking its gateways for owners' signatures.

use kestrel_lattice::Address;
use kestrel_sync::{Meter, Timer};

/// The gateways are asked for so many at once, and then for one a second.
const BURST: u32 = 64;

/// Limits what owners, or anybody who claims to be one, can make the ledger send on every uplink.
pub(crate) struct SignatureRequests {
    /// The owners who have asked since the last poll.
    pub askers: Vec<Address>,
    pub each: Meter,
    pub all: Meter<()>,
}

impl Default for SignatureRequests {
    fn default() -> Self {
        let (each, all) =
            (Meter::new(1, Timer::LostQuery.period()), Meter::new(BURST, Timer::HeadQueryRefill.period()));
        Self { askers: Vec::new(), each, all }
    }
}

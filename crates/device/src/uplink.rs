//! The links between gateways and the ledger, for the agency's console. Nothing in the protocol relies on it.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_store::Disk;

use crate::Device;

/// A link between a gateway and the ledger, seen from either end.
#[derive(Debug, Clone, Copy)]
pub struct Uplink {
    /// The gateway.
    pub gateway: Address,
    /// How long ago the other end last said anything.
    pub silent_for: Duration,
    /// How many blocks the gateway holds that are not final there, by its own word.
    pub backlog: Option<u32>,
}

impl<D: Disk> Device<D> {
    /// The uplinks that are up.
    pub fn uplinks(&self) -> impl Iterator<Item = Uplink> {
        let (ledger, me) = (self.network().ledger(), &self.cx.identity);
        self.cx.neighbours.iter().filter_map(move |(peer, neighbour)| {
            let (full, silent_for) = (self.full()?, self.cx.clock.now().saturating_sub(neighbour.heard_at?));
            if neighbour.key == *ledger {
                Some(Uplink { gateway: me.address(), silent_for, backlog: Some(full.lattice.provisional()) })
            } else if me.key.public() == *ledger {
                Some(Uplink { gateway: neighbour.address, silent_for, backlog: full.sessions.backlog_of(*peer) })
            } else {
                None
            }
        })
    }
}

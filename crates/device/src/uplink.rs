//! The links between gateways and the ledger, for the agency's console. Nothing in the protocol relies on it.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_store::Disk;

use super::Device;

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
        let ledger = self.lattice.network().ledger();
        self.neighbours.iter().filter_map(move |(peer, neighbour)| {
            let silent_for = self.clock.now().saturating_sub(neighbour.heard_at?);
            if neighbour.key == *ledger {
                return Some(Uplink {
                    gateway: self.identity.address(),
                    silent_for,
                    backlog: Some(self.lattice.provisional()),
                });
            }
            let uplink =
                Uplink { gateway: neighbour.key.address(), silent_for, backlog: self.sessions.backlog_of(*peer) };
            (self.identity.key.public() == *ledger).then_some(uplink)
        })
    }
}

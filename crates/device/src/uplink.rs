//! A gateway tells the ledger how much it is holding, for the agency's console. Nothing in the protocol relies on it.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_store::Disk;

use super::{Action, Device, Message};

const WHEN_CHANGED: Duration = Duration::from_secs(2);
const AT_THE_LEAST: Duration = Duration::from_secs(30);

/// What has passed on one link.
#[derive(Default)]
pub(super) struct Conversation {
    pub heard_at: Option<Duration>,
    pub backlog: Option<u32>,
    told: Option<(u32, Duration)>,
}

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
        self.neighbours.values().filter_map(move |neighbour| {
            let silent_for = self.clock.now().saturating_sub(neighbour.uplink.heard_at?);
            if neighbour.key == *ledger {
                return Some(Uplink {
                    gateway: self.identity.address(),
                    silent_for,
                    backlog: Some(self.lattice.provisional()),
                });
            }
            let uplink = Uplink { gateway: neighbour.key.address(), silent_for, backlog: neighbour.uplink.backlog };
            (self.identity.key.public() == *ledger).then_some(uplink)
        })
    }

    pub(super) fn report_backlog(&mut self, now: Duration) {
        let (ledger, backlog) = (self.lattice.network().ledger(), self.lattice.provisional());
        for (&peer, neighbour) in self.neighbours.iter_mut().filter(|(_, neighbour)| neighbour.key == *ledger) {
            let told = &mut neighbour.uplink.told;
            if told.is_none_or(|(told, at)| now >= at + if told == backlog { AT_THE_LEAST } else { WHEN_CHANGED }) {
                *told = Some((backlog, now));
                self.actions.push(Action::Send(peer, Message::Backlog(backlog)));
            }
        }
    }
}

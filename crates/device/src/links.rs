//! Limits on one key's links, and bans. Every link starts with a reconciliation, and takes memory while it lasts.

use kestrel_lattice::PublicKey;
use kestrel_store::Disk;
use kestrel_sync::{Meter, Peer, Timer};

use super::{Action, Device};

/// A key may link up this many times at once, and then once in each [`Timer::LinkUpRefill`].
const LINK_UPS: u32 = 32;
/// Two devices may dial each other, each at two addresses, and dead links linger for some seconds.
const LINKS_A_KEY: usize = 12;

pub(super) fn meter() -> Meter {
    Meter::new(LINK_UPS, Timer::LinkUpRefill.period())
}

impl<D: Disk> Device<D> {
    /// Whether a new link of this key may stay. Its oldest makes room.
    pub(super) fn accepts_link(&mut self, key: &PublicKey) -> bool {
        let is_welcome = self.link_ups.take(self.clock.now(), key.address());
        let links = self.links_of(key);
        if is_welcome && links.len() >= LINKS_A_KEY {
            self.hang_up(links[0]);
        }
        is_welcome
    }

    /// Ends all the links of a key that has offended, and takes no more for half a minute or longer.
    pub(super) fn ban(&mut self, key: &PublicKey) {
        self.link_ups.spend(self.clock.now(), key.address(), (2 * LINK_UPS).into());
        self.links_of(key).into_iter().for_each(|peer| self.hang_up(peer));
    }

    pub(super) fn hang_up(&mut self, peer: Peer) {
        self.link_down(peer);
        self.actions.push(Action::Close(peer));
    }

    pub(super) fn hang_up_all(&mut self) {
        self.neighbours.keys().copied().collect::<Vec<_>>().into_iter().for_each(|peer| self.hang_up(peer));
    }

    fn links_of(&self, key: &PublicKey) -> Vec<Peer> {
        self.neighbours.iter().filter(|(_, neighbour)| neighbour.key == *key).map(|(peer, _)| *peer).collect()
    }
}

//! The neighbours, limits on one key's links, and bans. Every link takes memory while it lasts, and between full nodes
//! it starts with a reconciliation.

use kestrel_lattice::PublicKey;
use kestrel_store::Disk;
use kestrel_sync::{Meter, Peer, Timer};

use crate::context::Neighbour;
use crate::{Action, Device};

/// Two devices may dial each other, each at two addresses.
const LINKS_A_CONTACT: u32 = 4;
/// A key may link up this many times at once, and then once in each [`Timer::LinkUpRefill`].
const LINK_UPS: u32 = 32 * LINKS_A_CONTACT;
/// Dead links linger for some seconds.
const LINKS_A_KEY: usize = 3 * LINKS_A_CONTACT as usize;
/// A key that has offended must wait for so many refills before it links up again.
const BAN_REFILLS: u64 = 32;

pub(crate) fn meter() -> Meter {
    Meter::new(LINK_UPS, Timer::LinkUpRefill.period())
}

impl<D: Disk> Device<D> {
    /// A link has come up to a device that proved it holds `key`.
    pub fn link_up(&mut self, peer: Peer, key: PublicKey) {
        let address = key.address();
        self.cx.has_news = true;
        self.refused.remove(&address);
        if !self.accepts_link(&key) {
            return self.cx.actions.push(Action::Close(peer));
        }
        // A replaced ledger is told so, and is not heard. Closing its link at once could lose the message.
        if self.node.role.network().is_replaced_ledger(&key) {
            self.cx.actions.extend(self.alarm.replaced_ledger.replace(peer).map(Action::Close));
            return self.tell_ledger_key(peer);
        }
        self.tell_ledger_key(peer);
        if self.is_closed(&address) {
            self.add_closed_link(peer, key);
        } else if !self.begin_tip_check(peer, key) {
            self.add_neighbour(peer, key);
        }
    }

    pub(crate) fn add_neighbour(&mut self, peer: Peer, key: PublicKey) {
        let address = key.address();
        self.cx.neighbours.insert(peer, Neighbour::new(key, self.cx.clock.now()));
        self.node.role.link_up(&mut self.cx, peer);
        if !peer.is_circuit() {
            self.node.write_offs.link_up(&mut self.cx, peer);
            self.node.offer_notice(&mut self.cx, peer);
            self.node.standings.link_up(peer, address, self.cx.identity.address());
            self.cx.transport.link_up(&self.cx.clock, peer, address);
            self.circuits.switch.link_up(peer, address);
            if self.node.role.has_owner()
                && let Some(greeting) = self.cx.start_up.greeting(&self.cx.clock)
            {
                self.cx.send(peer, crate::Message::JustStarted(greeting));
            }
        }
        self.wallet.request_head(&self.node, &mut self.cx, peer);
    }

    /// A link has gone down.
    pub fn link_down(&mut self, link: Peer) {
        let peer = self.restarts.remove(link);
        self.cx.has_news = true;
        self.node.note_departing_gateway(&self.cx, peer);
        self.cx.neighbours.remove(&peer);
        self.cx.closed_links.remove(&peer);
        self.tip_check.link_down(peer);
        self.expediter.link_down(peer);
        self.dismissed.link_down(peer);
        self.node.standings.link_down(peer);
        self.node.notices.link_down(peer);
        self.alarm.replaced_ledger.take_if(|link| *link == peer);
        self.cx.transport.link_down(&self.cx.clock, peer);
        self.cx.exchange.link_down(peer);
        self.circuits.switch.link_down(peer);
        self.circuits.close_link(peer);
        self.cx.promises.retain(|promise| !matches!(promise, Action::Send(to, _) if *to == peer));
        self.node.role.link_down(&mut self.cx, peer);
        if let Some(account) = &mut self.wallet.account {
            account.owner.link_down(peer);
        }
    }

    /// The keys at the other ends of its links, circuits aside.
    pub fn peers(&self) -> impl ExactSizeIterator<Item = &PublicKey> {
        let links = self.cx.neighbours.iter().filter(|(peer, _)| !peer.is_circuit());
        Vec::from_iter(links.map(|(_, neighbour)| &neighbour.key)).into_iter()
    }

    /// Ends all the links of a key that has offended, and takes no more for half a minute or longer.
    pub(crate) fn ban(&mut self, key: &PublicKey) {
        let (now, address) = (self.cx.clock.now(), key.address());
        self.link_ups.spend(now, address, self.link_ups.left(now, &address) + BAN_REFILLS);
        self.links_of(key).into_iter().for_each(|peer| self.hang_up(peer));
    }

    /// Whether a new link of this key may stay. Its oldest makes room.
    fn accepts_link(&mut self, key: &PublicKey) -> bool {
        let is_welcome = self.link_ups.take(self.cx.clock.now(), key.address());
        let links = self.links_of(key);
        if is_welcome && links.len() >= LINKS_A_KEY {
            self.hang_up(links[0]);
        }
        is_welcome
    }

    pub(crate) fn hang_up(&mut self, peer: Peer) {
        self.link_down(peer);
        self.cx.actions.push(Action::Close(peer));
    }

    fn links_of(&self, key: &PublicKey) -> Vec<Peer> {
        let links =
            self.cx.neighbours.iter().chain(&self.cx.closed_links).map(|(peer, neighbour)| (*peer, &neighbour.key));
        links.chain(self.tip_check.links()).filter(|(_, other)| *other == key).map(|(peer, _)| peer).collect()
    }
}

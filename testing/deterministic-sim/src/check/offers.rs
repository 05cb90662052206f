//! Only the ledger's word ends the offering of a block. A witness with no route offers it on every link, whoever has
//! confirmed it before, since any neighbour may be the one who walks to a gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_light::{Item, Message};
use kestrel_sync::Peer;

use super::light::wallet;
use crate::world::World;
use crate::{Checked, Event};

/// A wallet waits two seconds for another route, and a moment between two offers.
const PATIENCE: Duration = Duration::from_secs(4);

/// What has been offered on a light wallet's links since it started.
#[derive(Default)]
pub(super) struct Offers {
    /// The links whose other end has said hello.
    greeted: BTreeSet<Peer>,
    /// The latest epoch of each link that has been restarted, and the one that each of the other end's lanes has reached.
    epochs: BTreeMap<Peer, u32>,
    heard_epochs: BTreeMap<(Peer, usize), u32>,
    /// The blocks that either end has offered.
    offered: BTreeSet<(Peer, BlockId)>,
    /// Those that the wallet has yet to offer, and since when.
    owed: BTreeMap<(Peer, BlockId), Duration>,
    /// Its clock at its last flush. What a flush sends is seen only after its check.
    flushed_at: Duration,
}

impl Offers {
    /// A link that either end has restarted is a new one, and needs a new hello and new offers.
    pub fn note_restart(&mut self, peer: Peer, epoch: u32) {
        if self.epochs.get(&peer) < Some(&epoch) {
            self.epochs.insert(peer, epoch);
            self.greeted.remove(&peer);
            self.offered.retain(|(link, _)| *link != peer);
        }
    }

    /// Takes note of a message that the wallet sends or hears.
    pub fn note(&mut self, peer: Peer, items: &[Item]) {
        for item in items {
            if let Item::Chain(id) = item {
                self.offered.insert((peer, *id));
                // If the link is restarted before the next check, the offer is owed from then.
                self.owed.remove(&(peer, *id));
            }
        }
    }
}

impl World {
    /// Takes note of a message that a device is given.
    pub fn note_offer_heard(&mut self, host: usize, peer: Peer, bytes: &[u8]) {
        let offers = &mut self.hosts[host].process().observed.offers;
        match kestrel_node::Message::decode(bytes) {
            Some(kestrel_node::Message::Restart { epoch, lane }) => {
                offers.note_restart(peer, epoch);
                offers.heard_epochs.insert((peer, lane as usize), epoch);
            }
            Some(hello @ kestrel_node::Message::Light(Message::Hello(_)))
                if offers.heard_epochs.get(&(peer, hello.lane() as usize)) == offers.epochs.get(&peer) =>
            {
                offers.greeted.insert(peer);
            }
            Some(kestrel_node::Message::Light(Message::Offer(items))) => offers.note(peer, &items),
            _ => {}
        }
    }

    /// The simulation has moved a wallet's clock on, which gave it no time to offer anything.
    pub fn restart_offer_waits(&mut self, host: usize) {
        self.hosts[host].process().observed.offers.owed.clear();
    }

    pub(super) fn check_offers(&mut self, host: usize) -> Checked {
        let now = self.hosts[host].clock(self.now);
        let wallet = wallet(&self.hosts[host]);
        let tips = Vec::from_iter(wallet.witnessed().copied().filter(|id| wallet.held().is_tip(id)));
        let process = self.hosts[host].process();
        let (offers, mut owed) = (&mut process.observed.offers, BTreeMap::new());
        if process.device.route().is_none() {
            for peer in offers.greeted.iter().filter(|peer| process.links.contains_key(peer)) {
                for offer in tips.iter().map(|tip| (*peer, *tip)).filter(|offer| !offers.offered.contains(offer)) {
                    let since = offers.owed.get(&offer).copied().unwrap_or(now);
                    ensure!(offers.flushed_at < since + PATIENCE, "there is no route, and {offer:?} is not offered");
                    owed.insert(offer, since);
                }
            }
        }
        self.coverage.note_if(!owed.is_empty(), Event::OfferOwed);
        (offers.owed, offers.flushed_at) = (owed, now);
        Ok(())
    }
}

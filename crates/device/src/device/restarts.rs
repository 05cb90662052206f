//! Starting a link's protocol afresh without closing the link, as both ends must when one learns of a new ledger key.
//!
//! The end that restarts raises the link's *epoch*, and sends [`Message::Restart`] in each lane. The other end then does the
//! same. Each drops what a lane brings before the present epoch's `Restart`, so neither hears anything of an earlier epoch,
//! except proofs of its owner's blocks. Inside the device the link takes a new [`Peer`], so that the result of an old job cannot be taken for a new one's.

use std::collections::BTreeMap;

use kestrel_lattice::PublicKey;
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::{Action, Device, Lane, Message};

/// The world's links have lower numbers, and circuits higher ones.
const FIRST_RESTARTED: Peer = Peer(Peer::FIRST_CIRCUIT.0 / 2);

/// The links that have been restarted.
#[derive(Default)]
pub(crate) struct Restarts {
    /// By the world's name for each.
    links: BTreeMap<Peer, Restarted>,
    count: u64,
}

struct Restarted {
    /// Its name inside the device.
    peer: Peer,
    epoch: u32,
    /// The epoch that each of the other end's lanes has reached.
    heard: [u32; Lane::ALL.len()],
}

impl Restarts {
    /// The device's name for one of the world's links.
    pub fn peer_of(&self, link: Peer) -> Peer {
        self.links.get(&link).map_or(link, |restarted| restarted.peer)
    }

    /// The same for a link that has gone down.
    pub fn remove(&mut self, link: Peer) -> Peer {
        self.links.remove(&link).map_or(link, |restarted| restarted.peer)
    }

    /// Whether what this lane brings now was sent in an earlier epoch.
    pub fn is_stale(&self, link: Peer, lane: Lane) -> bool {
        self.links.get(&link).is_some_and(|restarted| restarted.heard[lane as usize] != restarted.epoch)
    }

    /// Gives the links in these actions the world's names, and leaves out the actions of earlier epochs.
    pub fn rename(&mut self, actions: &mut Vec<Action>) {
        if self.count == 0 {
            return;
        }
        actions.retain_mut(|action| {
            let (Action::Send(peer, _) | Action::Close(peer)) = action else { return true };
            let Some(link) = self.link_of(*peer) else { return false };
            *peer = link;
            if matches!(action, Action::Close(_)) {
                self.links.remove(&link);
            }
            true
        });
    }

    /// The world's name for a link, unless `peer` is that of an earlier epoch.
    pub fn link_of(&self, peer: Peer) -> Option<Peer> {
        if peer < FIRST_RESTARTED && !self.links.contains_key(&peer) {
            return Some(peer);
        }
        self.links.iter().find(|(_, restarted)| restarted.peer == peer).map(|(link, _)| *link)
    }
}

impl<D: Disk> Device<D> {
    /// Ends all its circuits, and the present epoch of every link. Give each link that it returns to [`Device::restart_link`].
    pub(crate) fn end_epochs(&mut self) -> Vec<(Peer, PublicKey)> {
        let mut links = Vec::new();
        // The circuits are last, and must be closed while their links stand.
        for (peer, key) in Vec::from_iter(self.cx.neighbours.iter().rev().map(|(peer, it)| (*peer, it.key))) {
            self.link_down(peer);
            if !peer.is_circuit() {
                links.extend(self.restarts.link_of(peer).map(|link| (link, key)));
            }
        }
        links
    }

    pub(crate) fn restart_link(&mut self, link: Peer, key: PublicKey) {
        let epoch = self.restarts.links.get(&link).map_or(0, |restarted| restarted.epoch);
        self.begin_epoch(link, key, epoch.saturating_add(1));
    }

    /// A restart counts against the neighbour's limit on new links.
    pub(crate) fn hear_restart(&mut self, link: Peer, key: PublicKey, epoch: u32, lane: Lane) {
        if epoch > self.restarts.links.get(&link).map_or(0, |restarted| restarted.epoch) {
            self.link_down(self.restarts.peer_of(link));
            self.begin_epoch(link, key, epoch);
        }
        if let Some(restarted) = self.restarts.links.get_mut(&link) {
            restarted.heard[lane as usize] = epoch;
        }
    }

    fn begin_epoch(&mut self, link: Peer, key: PublicKey, epoch: u32) {
        let restarts = &mut self.restarts;
        let peer = Peer(FIRST_RESTARTED.0 + restarts.count);
        restarts.count += 1;
        restarts.links.insert(link, Restarted { peer, epoch, heard: Default::default() });
        for lane in Lane::ALL {
            self.cx.send(peer, Message::Restart { epoch, lane });
        }
        self.link_up(peer, key);
    }
}

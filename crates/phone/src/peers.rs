//! The peers that the host finds and loses while the device runs.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use kestrel_link::{Links, PeerAddress, RadioId};

/// Each peer that does not answer is probed twice a second, so a host must remove those that have left.
const MOST_PEERS: usize = 64;

/// Why a peer cannot be added.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    /// Too many have been added and not removed.
    #[error("at most {MOST_PEERS} peers can be added: remove one first")]
    TooMany,
    /// The device has no socket or radio for that kind of address.
    #[error("this device does not listen on that kind of address")]
    Unreachable,
}

/// The host's side of the links. It is cheap to clone, and any thread may use it.
#[derive(Clone)]
pub struct Peers {
    links: Links,
    dials: Arc<Mutex<Dials>>,
}

#[derive(Default)]
struct Dials {
    in_use: BTreeMap<PeerAddress, usize>,
    free: Vec<usize>,
}

impl Peers {
    pub(crate) fn new(links: Links) -> Self {
        Self { links, dials: Arc::default() }
    }

    /// Keeps a link to this peer until it is removed. Only one of two devices need add the other. An address is only
    /// a hint: whoever answers there must prove an enrolled key.
    pub fn add(&self, peer: PeerAddress) -> Result<(), PeerError> {
        let mut dials = self.dials.lock().unwrap_or_else(PoisonError::into_inner);
        if dials.in_use.contains_key(&peer) {
            return Ok(());
        }
        if !self.links.can_reach(peer) {
            return Err(PeerError::Unreachable);
        }
        if dials.in_use.len() == MOST_PEERS {
            return Err(PeerError::TooMany);
        }
        let dial = dials.free.pop().unwrap_or_else(|| self.links.spare_dial());
        self.links.aim(dial, [peer]);
        dials.in_use.insert(peer, dial);
        Ok(())
    }

    /// Stops dialling this peer, and ends its links at once, whichever end began them.
    pub fn remove(&self, peer: PeerAddress) {
        let mut dials = self.dials.lock().unwrap_or_else(PoisonError::into_inner);
        let dial = dials.in_use.remove(&peer);
        self.links.disconnect(peer, dial);
        dials.free.extend(dial);
    }

    /// The peers that have been added and not removed.
    pub fn list(&self) -> Vec<PeerAddress> {
        self.dials.lock().unwrap_or_else(PoisonError::into_inner).in_use.keys().copied().collect()
    }

    /// Takes a datagram that the host's radio has heard, from anybody.
    pub fn receive(&self, from: RadioId, datagram: &[u8]) {
        self.links.receive_by_radio(from, datagram);
    }
}

//! What a device knows of the way to a full node, whichever transport its network uses.
//!
//! **Invariant.** Under [`kestrel_mesh`] the [`Router`] has no links, so it says and does nothing. Every call that the rest of
//! the device needs is answered here, and the router's own calls are for the old transport alone.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Peer};

use crate::{Nearest, Reach, Route, Router};

/// One device's routes, or the same as its distances give them. Each call is described at [`Router`].
pub struct Ways {
    router: Router,
    /// It is there only under [`kestrel_mesh`].
    pub nearest: Option<Box<Nearest>>,
}

impl Ways {
    /// Those of the device with this address, under the old transport.
    pub fn new(me: Address) -> Self {
        Self { router: Router::new(me), nearest: None }
    }

    /// This device's route.
    pub fn route(&self) -> Option<&Route> {
        self.nearest.as_ref().map_or_else(|| self.router.route(), |it| it.route())
    }

    /// The first link of that route.
    pub fn next_hop(&self) -> Option<Peer> {
        self.nearest.as_ref().map_or_else(|| self.router.next_hop(), |it| it.next_hop(None))
    }

    /// The same for what has come from this neighbour.
    pub fn next_hop_for(&self, from: Peer) -> Option<Peer> {
        self.nearest.as_ref().map_or_else(|| self.router.next_hop_for(from), |it| it.next_hop(Some(from)))
    }

    /// If its route leads to the ledger, since when.
    pub fn healed_at(&self) -> Option<Duration> {
        self.nearest.as_ref().map_or_else(|| self.router.healed_at(), |it| it.healed_at())
    }

    /// What is known of the certified nodes in reach.
    pub fn reach(&self, clock: &Clock) -> Reach {
        self.nearest.as_ref().map_or_else(|| self.router.reach(clock), |it| it.reach(clock))
    }

    /// Whether its route leads to a certified node or the ledger, and has not failed.
    pub fn is_working(&self) -> bool {
        self.nearest.as_ref().map_or_else(|| self.router.is_working(), |it| it.is_working())
    }

    /// Whether it is the end of its route, or a gateway that answers for the ledger.
    pub fn answers(&self) -> bool {
        self.nearest.as_ref().map_or_else(|| self.router.answers(), |it| it.answers())
    }

    /// A neighbour's route.
    pub fn heard(&self, peer: Peer) -> Option<&Route> {
        self.nearest.as_ref().map_or_else(|| self.router.heard(peer), |it| it.heard(peer))
    }

    /// The neighbours that have a route.
    pub fn routed_neighbours(&self) -> impl Iterator<Item = (Peer, &Route)> {
        self.router.routed_neighbours().chain(self.nearest.iter().flat_map(|it| it.routed_neighbours()))
    }

    /// The address at the far end of each link.
    pub(crate) fn neighbours(&self) -> impl Iterator<Item = &Address> {
        self.router.neighbours().chain(self.nearest.iter().flat_map(|it| it.neighbours()))
    }

    /// Whether a neighbour's route is known to pass through this device. No distance shows that.
    pub(crate) fn is_loop(&self, peer: Peer) -> bool {
        self.nearest.is_none() && self.router.is_loop(peer)
    }
}

impl Deref for Ways {
    type Target = Router;

    fn deref(&self) -> &Router {
        &self.router
    }
}

impl DerefMut for Ways {
    fn deref_mut(&mut self) -> &mut Router {
        &mut self.router
    }
}

//! A wallet's neighbours and its gateway, as the router last listed them.

use kestrel_lattice::Address;

use crate::{Route, Router};

#[derive(Default)]
pub(super) struct Contacts {
    neighbours: Vec<Address>,
    gateway: Option<[u8; 4]>,
}

impl Contacts {
    pub fn is_neighbour(&self, account: &Address) -> bool {
        self.neighbours.contains(account)
    }

    /// Returns those that have gone since the last call.
    pub fn follow_neighbours(&mut self, router: &Router) -> Vec<Address> {
        if router.neighbours().eq(&self.neighbours) {
            return Vec::new();
        }
        let mut gone = std::mem::replace(&mut self.neighbours, router.neighbours().copied().collect());
        gone.retain(|account| !self.is_neighbour(account));
        gone
    }

    /// Says whether the route has come to end at a gateway, or at another one, since the last call.
    pub fn follow_gateway(&mut self, router: &Router) -> bool {
        let before = self.gateway;
        self.gateway = router.route().and_then(Route::gateway);
        self.gateway.is_some() && self.gateway != before
    }
}

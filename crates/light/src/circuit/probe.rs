//! Where a relay sends a probe.
//!
//! A device that passes queries on and drops circuits keeps its place on every route, so a probe does not simply follow
//! routes. Its salt picks out a random share of all keys, and each relay avoids those of its neighbours if it can. All
//! relays avoid the same keys, so a liar gains little by linking to many of them. The share varies too: a small one keeps
//! a long path short, and a large one gets past several liars.

use std::collections::BTreeMap;

use kestrel_lattice::Address;
use kestrel_sync::Peer;

use crate::Router;

/// Chosen at random by the full node that opens a probe.
pub type Salt = [u8; 8];

/// The link on which to extend a probe that came from this neighbour.
pub(super) fn next_hop(router: &Router, links: &BTreeMap<Peer, Address>, from: Address, salt: Salt) -> Option<Peer> {
    let onward = router.routed_neighbours().filter(|(peer, _)| links[peer] != from);
    let best = onward.min_by_key(|(peer, route)| {
        (route.destination, aversion(salt, &links[peer]), router.is_loop(*peer), route.links())
    });
    best.map(|(peer, _)| peer)
}

/// Zero for a key that is not avoided.
fn aversion(salt: Salt, address: &Address) -> u8 {
    let draw = blake3::Hasher::new().update(&salt).update(&address.0).finalize().as_bytes()[0];
    draw.saturating_sub(salt[0])
}

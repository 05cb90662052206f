//! A phone whose account is closed may be the only relay of the phones behind it, so it is still a relay of last resort.
//!
//! It is no neighbour. Its link carries routes, standings, and other accounts' queries, reports and circuits. Its
//! route counts only if that leads to the ledger or another's certified node, and no open neighbour has a way round it. If that
//! route brings no answers, it is ignored for five minutes, and then for twice as long each time.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, PublicKey};
use kestrel_light::{Destination, Message as Light, Route};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use crate::links::Neighbour;
use crate::revocation::{signer_of, tell_standing};
use crate::{Device, GatewayMessage, Message, Offence};

/// What a device knows of each closed key that has linked to it. That outlasts the link.
#[derive(Default)]
pub(crate) struct ClosedRelays {
    keys: BTreeMap<Address, ClosedKey>,
}

#[derive(Default)]
struct ClosedKey {
    /// Its last announcement on its present link.
    route: Option<Route>,
    /// Whether that link has carried its standing.
    is_told: bool,
    /// Since when a route of its has counted, with no answer from the ledger.
    unproved_since: Option<Duration>,
    failures: u32,
    ignored_until: Duration,
}

impl<D: Disk> Device<D> {
    /// Takes a new link of a closed key. It gets one at a time, and none to a ledger that may not show its checkpoints yet.
    pub(crate) fn add_closed_link(&mut self, peer: Peer, key: PublicKey) {
        let address = key.address();
        let has_link = self.cx.closed_links.values().any(|link| link.address == address);
        // The thief of a kiosk's key can make any number of these.
        let is_void = self.lattice_if_full().is_some_and(|lattice| lattice.is_beyond_quota(&address));
        if has_link || is_void || peer.is_circuit() || self.has_tip_to_check() {
            return self.dismissed.add(&mut self.cx, peer, address);
        }
        let known = self.closed_relays.keys.entry(address).or_default();
        (known.route, known.is_told) = (None, false);
        // Even a full node is only a relay now, so the full nodes behind it need circuits.
        self.cx.closed_links.insert(peer, Neighbour { is_light: true, ..Neighbour::new(key, self.cx.clock.now()) });
        self.standings.link_up(peer, address, self.cx.identity.address());
        self.cx.router.link_up(peer, address);
        self.cx.relay.link_up(peer, address);
        self.circuits.switch.link_up(peer, address);
    }

    /// Handles a message of so many bytes on such a link.
    pub(crate) fn hear_closed_link(&mut self, peer: Peer, message: Message, bytes: usize) -> Result<(), Offence> {
        match message {
            Message::Light(Light::Route(route)) => {
                self.closed_relays.keys.entry(self.cx.address_of(peer)).or_default().route = route;
            }
            Message::Light(light) if is_relayed(&light) && !signer_of(&light).is_some_and(|it| self.is_closed(&it)) => {
                return self.receive_for_light_wallets(peer, light, bytes);
            }
            Message::Standings(message) => return self.standings.hear(&mut self.role, peer, message),
            Message::Winners(message) => return self.standings.hear_winners(&self.role, peer, message),
            Message::Gateway(recorded @ GatewayMessage::Recorded(_)) => self.hear_gateway_message(peer, recorded),
            Message::Restart { .. } => self.hang_up(peer),
            _ => {}
        }
        Ok(())
    }

    /// Gives the router the closed keys' routes that count now, and withdraws the others.
    pub(crate) fn poll_closed_relays(&mut self) {
        for (peer, address) in Vec::from_iter(self.cx.closed_links.iter().map(|(peer, link)| (*peer, link.address))) {
            let known = self.closed_relays.keys.entry(address).or_default();
            if !known.is_told {
                known.is_told = tell_standing(&self.role, &mut self.cx, peer, &address);
            }
            let route = self.review_closed_route(peer, address);
            if self.cx.router.heard(peer) != route.as_ref() {
                self.hear_route(peer, route);
            }
        }
    }

    fn review_closed_route(&mut self, peer: Peer, address: Address) -> Option<Route> {
        let (known, router, clock) = (self.closed_relays.keys.get_mut(&address)?, &self.cx.router, &self.cx.clock);
        let claimed = router.heard(peer).map_or(Destination::Ledger, |route| route.destination);
        if router.reach(clock).proved.is_some_and(|proved| proved <= claimed) {
            known.unproved_since = None;
        } else if router.heard(peer).is_some() {
            let is_overdue = clock.expired(Timer::LongestCheck, *known.unproved_since.get_or_insert(clock.now()));
            if is_overdue && router.is_given_up(&address) {
                known.ignored_until =
                    clock.now() + Timer::QueryLifetime.backoff(Timer::FailedClosedRelay, known.failures);
                (known.unproved_since, known.failures) = (None, known.failures + 1);
            }
        }
        let route = known.route.clone()?;
        let may_count = is_answered_by_another(&route) && clock.reached(known.ignored_until);
        if may_count && !self.has_way_round(&address, route.destination) { Some(route) } else { None }
    }

    fn has_way_round(&self, closed: &Address, destination: Destination) -> bool {
        let me = self.cx.identity.address();
        let mut open = self.cx.router.routed_neighbours().filter(|(peer, _)| self.cx.neighbours.contains_key(peer));
        open.any(|(_, route)| route.destination <= destination && !route.passes(closed) && !route.passes(&me))
    }
}

/// Whether the queries on a closed key's route would be answered by a certified node other than that key's.
fn is_answered_by_another(route: &Route) -> bool {
    match route.destination {
        Destination::Ledger | Destination::Certified => route.links() >= 1,
        Destination::Full => false,
    }
}

fn is_relayed(message: &Light) -> bool {
    matches!(
        message,
        Light::Query { .. }
            | Light::Report(..)
            | Light::Renewal(..)
            | Light::Cancel(_)
            | Light::Closed(_)
            | Light::Circuit(..)
    )
}

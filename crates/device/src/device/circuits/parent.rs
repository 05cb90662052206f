//! When a full node opens the circuit to its parent.
//!
//! Relays may lead that circuit to a full node beside the route. Routes change, so two nodes could come to be each other's
//! ancestors. A node therefore keeps such a parent only while it brings checkpoints, or is nearer the ledger.

use kestrel_light::circuit::{Cell, Join, Leg};
use kestrel_light::{Destination, Route};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use super::opening::Attempts;
use super::{Circuits, End};
use crate::{Device, Message};

/// The depth of a node that cannot serve, or has no route to the ledger.
const UNREACHABLE: u8 = u8::MAX;
/// When a relay knows of a nearer parent, so many circuits are opened to find it. Routes are often still changing then.
const REJOINS: u8 = 5;

#[derive(Default)]
pub(super) struct Parent {
    attempts: Attempts,
    /// The last of those that has led to a parent. It stays open until another does.
    current: Option<Leg>,
    /// The circuit whose relays have been told that this node can serve.
    offered_on: Option<Leg>,
    /// The route along which the last attempt went.
    tried: Option<Route>,
}

impl Circuits {
    pub(super) fn hear_rejoin(&mut self, leg: Leg) {
        self.ends.entry(leg).and_modify(|end| end.rejoins_left = REJOINS);
    }

    pub fn hear_depth(&mut self, peer: Peer, depth: u8) {
        if let Some(end) = self.ends.values_mut().find(|end| end.peer == Some(peer)) {
            end.far_depth = Some(depth);
        }
    }

    /// Whether it has a parent on a circuit that its relays know to lead towards the ledger.
    pub(super) fn is_in_tree(&self) -> bool {
        self.parent.current.and_then(|leg| self.ends.get(&leg)).is_some_and(|end| !end.is_from_partition)
    }

    fn last_attempt(&self) -> Option<(Leg, &End)> {
        let leg = self.parent.attempts.last?;
        Some((leg, self.ends.get(&leg)?))
    }
}

impl<D: Disk> Device<D> {
    pub(super) fn find_parent(&mut self) {
        if let Some((leg, end)) = self.circuits.last_attempt()
            && self.leads_upward(leg, end)
        {
            let old = self.circuits.parent.current.replace(leg);
            if let Some(old) = old.filter(|old| *old != leg) {
                self.close_circuit(old);
            }
        }
        if let Some(next_hop) = self.light_next_hop() {
            self.open_along_route(next_hop);
        }
        if let Some((leg, End { is_from_partition: false, .. })) = self.circuits.last_attempt()
            && self.circuits.parent.offered_on != Some(leg)
            && self.depth() != UNREACHABLE
        {
            self.circuits.parent.offered_on = Some(leg);
            self.circuits.switch.offer_to_serve(leg);
        }
    }

    pub(super) fn tell_children_of_depth(&mut self) {
        let depth = self.depth();
        for end in self.circuits.ends.values_mut().filter(|end| end.is_child && end.told_depth != Some(depth)) {
            if let Some(peer) = end.peer {
                end.told_depth = Some(depth);
                self.cx.send(peer, Message::Depth(depth));
            }
        }
    }

    /// The first link of its route, if that is to a light wallet.
    pub(crate) fn light_next_hop(&self) -> Option<Peer> {
        let next_hop = self.cx.transport.router.next_hop()?;
        // The router chooses again only at the next flush, so this link may just have gone down.
        self.cx.transport.router.heard(next_hop)?;
        if self.cx.is_light(next_hop) { Some(next_hop) } else { None }
    }

    /// The circuits that lead towards the end of its route.
    pub(crate) fn upward_circuits(&self) -> impl Iterator<Item = Peer> {
        let upward = self.circuits.ends.iter().filter(|(leg, end)| self.leads_upward(**leg, end));
        upward.filter_map(|(_, end)| end.peer)
    }

    fn leads_upward(&self, leg: Leg, end: &End) -> bool {
        let (Some(route), Some(far), Some(peer)) = (self.route(), end.far_address(), end.peer) else { return false };
        if route.passes(&far) {
            return true;
        }
        let is_to_parent = [self.circuits.parent.current, self.circuits.parent.attempts.last].contains(&Some(leg));
        if route.destination != Destination::Ledger || !is_to_parent {
            return false;
        }
        let own = (route.links(), self.cx.identity.address());
        let is_nearer = end.far_depth.is_some_and(|depth| (usize::from(depth), far) < own);
        is_nearer || self.node.full().is_some_and(|full| full.feed.upstream(&self.cx.clock) == Some(peer))
    }

    fn open_along_route(&mut self, next_hop: Peer) {
        if self.is_joining() {
            return;
        }
        let current = self.circuits.parent.current;
        if let Some(failed) = self.circuits.parent.attempts.last.take_if(|last| Some(*last) != current) {
            self.close_circuit(failed);
        }
        let has_parent = self.upward_circuits().next().is_some();
        let reaches_ledger = self.route().is_some_and(|route| route.destination == Destination::Ledger);
        // A circuit from a partition is left alone until it has brought the backlog.
        let is_fed = self.node.full().is_some_and(|full| full.feed.upstream(&self.cx.clock).is_some());
        let should_join_tree = reaches_ledger && is_fed && !self.circuits.is_in_tree();
        let Circuits { parent, ends, .. } = &mut self.circuits;
        let improvable = current.and_then(|leg| ends.get_mut(&leg)).filter(|end| end.rejoins_left > 0);
        if has_parent && improvable.is_none() && !should_join_tree {
            parent.attempts.count = 0;
            return;
        }
        // Failures on one route say little of another.
        let (clock, route) = (&self.cx.clock, self.cx.transport.router.route());
        let has_new_route = reaches_ledger && parent.tried.as_ref() != route;
        let is_due = has_new_route && clock.expired(Timer::RouteMemory, parent.attempts.last_at);
        if !is_due && !clock.reached(parent.attempts.next_at) {
            return;
        }
        parent.tried = route.cloned();
        if let Some(end) = improvable {
            end.rejoins_left -= 1;
        }
        let is_direct = reaches_ledger && !has_parent && parent.attempts.count % 2 == 1;
        let join = Join::new(&self.cx.identity.address(), is_direct);
        let leg = self.open_circuit(next_hop, if reaches_ledger { Cell::Join(join) } else { Cell::Open(u8::MAX) });
        // The detour may have failed only because routes were changing.
        self.circuits.ends.entry(leg).and_modify(|end| end.rejoins_left = is_direct.into());
        self.circuits.parent.attempts.push(&self.cx.clock, leg, Timer::LongestBackoff);
    }

    /// Whether it is too soon to tell where the last circuit leads.
    fn is_joining(&self) -> bool {
        let Some((_, end)) = self.circuits.last_attempt() else { return false };
        let awaits_depth = !end.is_from_partition && end.far_depth.is_none();
        end.peer.is_none() || awaits_depth && !self.cx.clock.expired(Timer::CircuitHandshake, end.opened_at)
    }

    /// The number of links on its route to the ledger.
    fn depth(&self) -> u8 {
        match self.route() {
            Some(route)
                if route.destination == Destination::Ledger
                    && self.node.full().is_some_and(|it| it.can_end_circuits(&self.cx)) =>
            {
                route.links().try_into().unwrap_or(UNREACHABLE)
            }
            _ => UNREACHABLE,
        }
    }

    pub(crate) fn next_full_node_to_ledger(&self) -> Option<Peer> {
        if self.route()?.destination != Destination::Ledger {
            None
        } else if self.light_next_hop().is_some() {
            self.upward_circuits().next()
        } else {
            self.cx.transport.router.next_hop().filter(|peer| self.cx.neighbours.contains_key(peer))
        }
    }
}

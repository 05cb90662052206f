//! What every device does for light wallets: it finds a route, relays queries and reports along it, and on a link with a
//! light wallet at one end or both, exchanges evidence.

use std::time::Duration;

use kestrel_light::{
    Ability, Announcement, Arrival, Arrived, Destination, Hello, Item, Message, Query, Received, Repeats, Report,
    Route, Routers, Via,
};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use crate::node::any_role::AnyRole;
use crate::{Device, Offence};

/// A certified node is preferred to a nearer full node that is not, up to so many links. That is about three villages.
const NEAR_LINKS: usize = 24;

impl<D: Disk> Device<D> {
    /// Its way to the ledger, or else to the best full node in reach. It may be that node itself.
    pub fn route(&self) -> Option<&Route> {
        self.cx.transport.router.route()
    }

    /// The bytes for a message of [`Device::flush`]. They are fewer than [`crate::Message::encode`] gives, but every message that
    /// goes on this link must then be encoded here, in order.
    pub fn encode(&mut self, link: Peer, message: &crate::Message) -> Vec<u8> {
        let Some(neighbour) = self.cx.other_end_mut(self.restarts.peer_of(link)) else { return message.encode() };
        match message {
            crate::Message::Restart { .. } => neighbour.repeats_told = Repeats::default(),
            crate::Message::Light(light) => {
                if let Some(shorter) = neighbour.repeats_told.shorten(light) {
                    return crate::Message::Light(shorter).encode_packed(self.node.role.network());
                }
            }
            _ => {}
        }
        message.encode_packed(self.node.role.network())
    }

    pub(crate) fn poll_routes(&mut self) {
        let ability = self.node.role.ability(&self.cx);
        let routes = self.cx.transport.router.poll(&self.cx.clock, ability);
        let offer = match &mut self.node.role {
            AnyRole::Full(full) => full.review_shortcut(&mut self.cx),
            AnyRole::Light(_) => Ability::default(),
        };
        let to_ledger = self.cx.transport.router.route().filter(|route| route.destination == Destination::Ledger);
        let shorter_than_gateway = to_ledger.map_or(usize::MAX, |route| route.links().saturating_sub(2));
        let offer = Ability { most_links: Some(shorter_than_gateway), near_links: Some(NEAR_LINKS), ..offer };
        // A wallet asks as soon as it has a route, so it must know of the shortcut by then.
        for Announcement { peer, route, .. } in self.cx.transport.shortcuts.poll(&self.cx.clock, offer) {
            self.cx.send(peer, Message::Shortcut(route));
        }
        for Announcement { peer, route, cause } in routes {
            if let Some(link) = cause {
                self.cx.send(peer, Message::BrokenLink(link));
            }
            self.cx.send(peer, Message::Route(route));
        }

        // Such a ledger puts off head queries, perhaps for days. An owner who heard its heartbeats would wait for its answer.
        let is_silent = self.has_gone_back_in_time();
        let last_checkpoint = self.node.full().map_or(0, |full| full.lattice.last_checkpoint().0);
        let is_starting = self.node.full().is_some_and(|full| full.is_starting_ledger(&self.cx));
        let own = if is_starting { Some(Destination::Ledger) } else { ability.destination };
        let cx = &mut self.cx;
        let route = cx.transport.router.route().filter(|_| cx.transport.router.answers());
        cx.transport.floor.set_own(&cx.clock, own, route.map(|route| route.destination).or(ability.destination));
        if !is_silent {
            cx.transport.floor.review_heartbeat(&cx.clock, self.node.role.network(), last_checkpoint);
        }
    }

    /// Passes queries on, the wallet's own among them.
    pub(crate) fn poll_relay(&mut self) {
        let (is_starting_gateway, is_answering) = (self.is_starting_gateway(), self.cx.transport.router.answers());
        self.cx.transport.relay.set_paused(is_starting_gateway);
        for Arrived { peer, label, hops_left, query } in self.cx.transport.relay.follow_answering(is_answering) {
            let bytes = query.bytes();
            self.hear_query(peer, label, hops_left, query, bytes);
            self.cx.clock.wake_after(Timer::NextSlice);
        }
        let arrived = self.cx.transport.poll_relay(&mut self.cx.clock, self.node.role.network());
        for Arrived { peer, label, hops_left, query } in arrived {
            self.offer_query(peer, label, hops_left, query);
            self.cx.clock.wake_after(Timer::NextSlice);
        }
        let messages = self.cx.transport.relay.take_messages();
        self.cx.send_all(messages);
    }

    /// Whether it is a gateway that has started with a crowd, and cannot answer yet. If it passed their queries on, the ledger's
    /// reports would fill the uplink and keep out the checkpoints that it lacks.
    fn is_starting_gateway(&self) -> bool {
        let (router, clock) = (&self.cx.transport.router, &self.cx.clock);
        let is_certified = self.node.full().is_some_and(|full| full.certificate().is_some());
        let has_uplink = router.route().is_some_and(|route| route.links() == 1);
        if !is_certified || !has_uplink || router.answers() || !self.cx.start_up.was_staggered() {
            return false;
        }
        router.healed_at().is_some_and(|at| !clock.expired(Timer::StaleAge, at))
    }

    /// Handles a message of so many bytes.
    pub(crate) fn receive_for_light_wallets(
        &mut self,
        peer: Peer,
        message: Message,
        bytes: usize,
    ) -> Result<(), Offence> {
        match message {
            Message::ShortReport(_) => {}
            Message::Hello(hello) => self.hear_hello(peer, &hello),
            Message::Root(root) => self.node.role.hear_root(peer, root),
            Message::Route(route) => self.hear_route(peer, route),
            Message::BrokenLink(link) => self.cx.transport.router.hear_broken_link(&self.cx.clock, peer, link),
            Message::Shortcut(shortcut) => {
                let shortcut =
                    shortcut.map(|it| Route { destination: it.destination.max(Destination::Certified), ..it });
                self.cx.transport.shortcuts.hear(&self.cx.clock, peer, shortcut);
            }
            Message::Query { label, hops_left, query } => {
                self.cancel_query(peer, label);
                self.hear_query(peer, label, hops_left, query, bytes);
            }
            Message::Renewal(signer, renewal) => {
                if self.cx.transport.relay.hear_renewal(
                    &self.cx.clock,
                    self.node.role.network(),
                    peer,
                    signer,
                    &renewal,
                ) && let Some(wallet) = self.node.role.asking_wallet()
                {
                    wallet.hear_renewal(&self.cx.clock, &renewal);
                }
            }
            Message::Overloaded { millis } => {
                if self.is_held_up_by(peer) {
                    self.cx.clock.inherit_overload(Duration::from_millis(millis.into()));
                }
            }
            Message::Cancel(label) => self.cancel_query(peer, label),
            Message::Closed(label) => self.cx.transport.relay.hear_closed(peer, label),
            Message::Report(label, report) => self.hear_report(peer, label, report),
            Message::Distances(distances) => self.cx.transport.floor.hear_distances(&self.cx.clock, peer, distances),
            Message::Heartbeat(heartbeat) => {
                self.cx.transport.floor.hear_heartbeat(&self.cx.clock, self.node.role.network(), peer, heartbeat);
            }
            Message::FloodedQuery(flooded) => {
                let heard = self.cx.transport.floor.hear_query(&self.cx.clock, self.node.role.network(), peer, flooded);
                heard.map_err(|_| Offence::FloodedQuery)?;
            }
            Message::FloodedReport(key, report) => self.hear_flooded_report(peer, key, report),
            Message::Offer(items) => {
                self.cx.exchange.hear_offer(peer, &items);
                if let AnyRole::Light(light) = &mut self.node.role {
                    let from = self.cx.address_of(peer);
                    light.wallet.hear_offer(&self.cx.clock, &mut self.cx.exchange, (peer, from), &items);
                } else if let Some(stand_in) = self.node.role.stand_in() {
                    stand_in.hear_offer(&self.cx, peer, &items);
                }
            }
            Message::Circuit(id, cell) => {
                let can_end =
                    self.node.full().is_some_and(|full| full.can_end_circuits(&self.cx)) && !self.is_owner_closed();
                self.circuits.switch.hear(&self.cx.clock, &self.cx.transport.router, peer, id, cell, can_end);
                self.take_circuit_events();
            }
            Message::Want(want) => {
                self.cx.exchange.hear_want(peer, want);
                self.wallet.give_settled_blocks(&self.node, &mut self.cx, peer, want);
                if let AnyRole::Light(light) = &mut self.node.role {
                    let from = self.cx.address_of(peer);
                    light.wallet.hear_want(&self.cx.clock, &mut self.cx.exchange, (peer, from), want.item);
                } else if let Some(stand_in) = self.node.role.stand_in() {
                    stand_in.hear_want(&self.cx, peer, want);
                }
            }
            Message::Room(room) => self.node.hear_room(&mut self.cx, peer, room),
            Message::Errands(kind, errands) => {
                if let AnyRole::Light(light) = &mut self.node.role {
                    light.wallet.hear_errands(&self.cx.clock, self.cx.address_of(peer), kind, errands);
                }
            }
            Message::Holding(held) => self.cx.exchange.hear_holding(peer, held),
            Message::Supply(item, evidence) => return self.hear_supply(peer, &item, evidence),
        }
        Ok(())
    }

    pub(crate) fn hear_route(&mut self, peer: Peer, route: Option<Route>) {
        if let Some(route) = &route {
            let best = &mut self.cx.neighbour(peer).head_exchange.best_route;
            *best = Some(best.map_or(route.destination, |best| best.min(route.destination)));
        }
        self.cx.transport.router.hear(&self.cx.clock, peer, route);
    }

    fn hear_hello(&mut self, peer: Peer, hello: &Hello) {
        let has_light_end = hello.is_light || matches!(self.node.role, AnyRole::Light(_));
        if !has_light_end || self.cx.exchange.has_link(peer) {
            return;
        }
        self.cx.neighbour(peer).is_light = hello.is_light;
        self.cx.exchange.link_up(peer, self.cx.address_of(peer), hello.is_light);
        if let Some(account) = &mut self.wallet.account
            && hello.is_light
        {
            account.owner.note_light(peer);
        }
        self.node.role.greet(&mut self.cx, peer, hello);
        self.tell_equivocation(peer);
    }

    fn hear_query(&mut self, peer: Peer, label: u32, hops_left: u8, query: Box<Query>, bytes: usize) {
        if let Some(query) = self.offer_query(peer, label, hops_left, query) {
            self.cx.transport.relay.hear_query(peer, label, hops_left, query, bytes);
        }
    }

    /// Lets the role take on a query. Returns it if its route does not end here.
    fn offer_query(&mut self, peer: Peer, label: u32, hops_left: u8, query: Box<Query>) -> Option<Box<Query>> {
        let links = usize::from(u8::MAX - hops_left) + 1;
        let arrival = Arrival { peer, neighbour: self.cx.address_of(peer), label, links, way: query.way };
        self.node.role.take_query(&mut self.cx, arrival, query)
    }

    fn cancel_query(&mut self, peer: Peer, label: u32) {
        self.node.role.cancel_query(peer, label);
        self.cx.transport.relay.hear_cancel(peer, label);
        self.cx.neighbour(peer).deferred.cancel(label);
    }

    /// Follows the new ledger key that a report may bring.
    pub(crate) fn check_handover(&mut self, report: &mut Report) {
        if let Some(checkpoint) = &report.handover {
            self.node.role.follow_key_rotation(&mut self.cx, checkpoint);
        }
        // Any relay may have put anything there, and only what has been checked is passed on.
        report.set_handover(self.node.role.network());
    }

    /// Whether queries wait for this next hop. In a village that is cut off that does not count, or a liar could keep its false
    /// route from ever being given up.
    fn is_held_up_by(&self, peer: Peer) -> bool {
        let transport = &self.cx.transport;
        let is_next_hop = [transport.router.next_hop(), transport.shortcuts.next_hop()].contains(&Some(peer));
        is_next_hop && !transport.has_false_route(&self.cx.clock) && transport.relay.waits_for(peer)
    }

    /// The device is overloaded while its queries wait for a link that `is_congested`. A few wallets can fill a slow radio, and
    /// those are no crowd. The neighbour could claim an overload anyway, so it gains nothing by reading slowly.
    pub fn review_link_queues(&mut self, is_congested: impl Fn(Peer) -> bool) {
        let mut next_hops =
            self.cx.transport.router.next_hop().into_iter().chain(self.cx.transport.shortcuts.next_hop());
        if next_hops.any(|peer| is_congested(peer) && self.is_held_up_by(peer)) {
            self.cx.clock.note_crowd();
        }
    }

    fn hear_report(&mut self, peer: Peer, label: u32, mut report: Box<Report>) {
        self.check_handover(&mut report);
        if self.cx.transport.relay.awaits_check(peer, label) {
            self.expedite_lacking_chains(&report.signed.confirmation.blocks);
        }
        let is_for_head = self.wallet.hear_head_report(&mut self.node, &mut self.cx, peer, &report);
        let head_query = self.cx.transport.relay.head_query(label);
        let Some(report) = self.wallet.correct_head_report(&mut self.node, &mut self.cx, peer, head_query, report)
        else {
            return;
        };

        let (minute, cx) = (self.node.ledger_minute(), &mut self.cx);
        if let Some(wallet) = self.node.role.asking_wallet() {
            wallet.overhear_report(&cx.clock, &report);
        }
        let routers = Routers { route: &mut cx.transport.router, shortcut: &mut cx.transport.shortcuts };
        let answer =
            cx.transport.relay.hear_report(&cx.clock, self.node.role.network(), routers, (peer, label), report, minute);
        if let (Some(answer), Some(account)) = (&answer, &mut self.wallet.account) {
            _ = account.owner.look_for_signature(&*self.node.role.view(), &answer.report.evidence);
        }
        let Some(wallet) = self.node.role.asking_wallet() else { return };
        let Some(answer) = answer.filter(|_| !is_for_head) else { return self.take_received(Received::default()) };
        let signed = answer.report.signed.clone();
        let received = wallet.hear_answer(&cx.clock, Via::Route(peer), cx.address_of(peer), answer);
        self.take_received(received);
        self.wallet.route_settled_blocks(&mut self.node, &mut self.cx, &signed);
    }

    /// Tells the owner what a report has brought to her light wallet.
    pub(crate) fn take_received(&mut self, received: Received) {
        let Some(wallet) = self.node.role.asking_wallet() else { return };
        // A stand-in may hold that block while she still reads a lattice that lacks it.
        if let (Some(head), Some(account)) = (wallet.certified_head(), &mut self.wallet.account) {
            account.owner.note_certified_block(&*self.node.role.view(), head);
        }
        self.wallet.note_own_blocks(&mut self.node, &self.cx, &received.evidence);
        for (id, node) in received.confirmed {
            self.wallet.note_confirmed(&self.node, &mut self.cx, id, node);
        }
    }

    fn hear_supply(&mut self, peer: Peer, item: &Item, evidence: Evidence) -> Result<(), Offence> {
        let last_run = evidence.runs.iter().rfind(|run| run.account == item.account() && run.proof.is_some());
        let page_end = last_run.and_then(|run| run.last_id(self.node.role.network()).ok());
        let conflict = if let Item::Conflict(conflict) = item { Some((conflict, evidence.clone())) } else { None };
        let verified = match (self.cx.exchange.hear_supply(peer, item, page_end), &mut self.node.role) {
            (Some(is_needed), role) => role.hear_supply(&mut self.cx, peer, item, is_needed, evidence)?,
            (None, AnyRole::Full(full)) => {
                full.hear_supply_for_stand_in(&mut self.cx, peer, (item, page_end), evidence)?
            }
            (None, AnyRole::Light(_)) => return Ok(()),
        };
        self.wallet.note_own_blocks(&mut self.node, &self.cx, &verified);
        if let Some((conflict, proof)) = conflict
            && !verified.runs().is_empty()
        {
            self.node.note_proved_conflict(&self.cx, &verified);
            self.expedite_conflict(peer, conflict, proof);
        }
        Ok(())
    }
}

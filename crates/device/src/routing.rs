//! What every device does for light wallets: it finds a route, relays queries and reports along it, and on a link with a
//! light wallet at one end or both, exchanges evidence.

use kestrel_light::{Arrival, Hello, Item, Message, Relay, Report, Route};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::role::AnyRole;
use crate::{Device, Offence};

impl<D: Disk> Device<D> {
    /// Its way to the ledger, or else to the best full node in reach. It may be that node itself.
    pub fn route(&self) -> Option<&Route> {
        self.cx.router.route()
    }

    /// Whether it is a full node with a certificate that has not expired, and is fit to answer light wallets.
    pub fn is_certified(&self) -> bool {
        self.full().is_some_and(|full| full.is_certified())
    }

    pub(crate) fn poll_routes(&mut self) {
        let ability = self.role.ability(&self.cx);
        let cx = &mut self.cx;
        // The relay may find its next hop silent, which bears on the route.
        let mut messages = cx.relay.poll(&cx.clock, self.role.network(), &mut cx.router);
        messages.extend(cx.router.poll(&cx.clock, ability));
        cx.send_all(messages);
    }

    /// Handles a message of so many bytes.
    pub(crate) fn receive_for_light_wallets(
        &mut self,
        peer: Peer,
        message: Message,
        bytes: usize,
    ) -> Result<(), Offence> {
        match message {
            Message::Hello(hello) => self.hear_hello(peer, &hello),
            Message::Root(root) => self.role.hear_root(peer, root),
            Message::Route(route) => self.cx.router.hear(peer, route),
            Message::Query { label, hops_left, query } => {
                let links = usize::from(u8::MAX - hops_left) + 1;
                let arrival = Arrival { peer, neighbour: self.cx.address_of(peer), label, links };
                if let Some(query) = self.role.take_query(&mut self.cx, arrival, query) {
                    self.cx.relay.hear_query(peer, label, hops_left, query, bytes);
                }
            }
            Message::Report(label, report) => self.hear_report(peer, label, report),
            Message::Offer(items) => {
                self.cx.exchange.hear_offer(peer, &items);
                if let AnyRole::Light(light) = &self.role {
                    light.wallet.hear_offer(&mut self.cx.exchange, peer, &items);
                }
            }
            Message::Circuit(id, cell) => {
                let can_end = self.full().is_some_and(|full| full.is_serving());
                self.circuits.switch.hear(&self.cx.clock, &self.cx.router, peer, id, cell, can_end);
                self.take_circuit_events();
            }
            Message::Want(want) => self.cx.exchange.hear_want(peer, want),
            Message::Supply(item, evidence) => return self.hear_supply(peer, &item, evidence),
        }
        Ok(())
    }

    fn hear_hello(&mut self, peer: Peer, hello: &Hello) {
        let has_light_end = hello.is_light || matches!(self.role, AnyRole::Light(_));
        if !has_light_end || self.cx.exchange.has_link(peer) {
            return;
        }
        self.cx.neighbour(peer).is_light = hello.is_light;
        self.cx.exchange.link_up(peer, self.cx.address_of(peer), hello.is_light);
        if let Some(account) = &mut self.account
            && hello.is_light
        {
            account.owner.note_light(peer);
        }
        self.role.greet(&mut self.cx, peer, hello);
        self.tell_equivocation(peer);
    }

    fn hear_report(&mut self, peer: Peer, label: u32, report: Box<Report>) {
        let cx = &mut self.cx;
        if Relay::is_relayed(label) {
            let (network, minute) = (self.role.network(), self.role.newest_root().map_or(0, |root| root.minute));
            let passed = cx.relay.hear_report(&cx.clock, network, &mut cx.router, (peer, label), report, minute);
            return cx.send_all(Vec::from_iter(passed));
        }
        let AnyRole::Light(light) = &mut self.role else { return };
        let from = (peer, cx.address_of(peer));
        let received = light.wallet.hear_report(&cx.clock, &mut cx.router, from, label, *report);
        self.weigh(&received.evidence);
        for (id, node) in received.confirmed {
            self.note_confirmed(id, node);
        }
    }

    fn hear_supply(&mut self, peer: Peer, item: &Item, evidence: Evidence) -> Result<(), Offence> {
        let last_run = evidence.runs.iter().rfind(|run| run.account == item.account() && run.proof.is_some());
        let page_end = last_run.and_then(|run| run.last_id(self.role.network()).ok());
        let Some(is_needed) = self.cx.exchange.hear_supply(peer, item, page_end) else { return Ok(()) };
        let verified = self.role.hear_supply(&mut self.cx, peer, item, is_needed, evidence)?;
        self.weigh(&verified);
        Ok(())
    }
}

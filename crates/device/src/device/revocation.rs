//! What a device stops doing for a key once it has heard that the key's account is closed.
//!
//! The key is no neighbour any more, and can only [relay](crate::device::closed_relays). What it sends through others is dropped too: its queries, and its
//! answers, which ends a certificate. Blocks are still admitted from anybody else, so that all nodes go on reaching the same verdicts.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_light::Message as LightMessage;
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use crate::node::any_role::AnyRole;
use crate::{Action, Context, Device, StandingMessage};

/// The links of closed keys that are to end. Each stays open and unheard for a while, so that the other end gets the standing that tells it why.
#[derive(Default)]
pub(crate) struct DismissedLinks {
    links: BTreeMap<Peer, Dismissed>,
}

struct Dismissed {
    address: Address,
    since: Duration,
    is_told: bool,
}

impl DismissedLinks {
    pub fn add<D>(&mut self, cx: &mut Context<D>, peer: Peer, address: Address) {
        if peer.is_circuit() || self.links.values().any(|link| link.address == address) {
            cx.actions.push(Action::Close(peer));
        } else {
            self.links.insert(peer, Dismissed { address, since: cx.clock.now(), is_told: false });
        }
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn poll<D: Disk>(&mut self, role: &AnyRole<D>, cx: &mut Context<D>) {
        self.links.retain(|&peer, link| {
            if !link.is_told {
                link.is_told = tell_standing(role, cx, peer, &link.address);
            }
            let has_expired = cx.clock.expired(Timer::DismissedLink, link.since);
            if has_expired {
                cx.actions.push(Action::Close(peer));
            }
            !has_expired
        });
    }
}

/// Sends a closed key its standing. False if that has not come yet.
pub(crate) fn tell_standing<D: Disk>(role: &AnyRole<D>, cx: &mut Context<D>, peer: Peer, address: &Address) -> bool {
    if !role.standings().is_closed(address) {
        return false;
    }
    let standing = role.standings().get(address).cloned();
    cx.send(peer, StandingMessage::of(role.network(), Vec::from_iter(standing)));
    true
}

/// Whose question or answer a message is, if it is one that neighbours relay.
pub(crate) fn signer_of(message: &LightMessage) -> Option<Address> {
    match message {
        LightMessage::Query { query, .. } => Some(query.question.asker),
        LightMessage::FloodedQuery(flooded) => Some(flooded.query.question.asker),
        LightMessage::Report(_, report) | LightMessage::FloodedReport(_, report) => Some(report.signed.key.address()),
        _ => None,
    }
}

impl<D: Disk> Device<D> {
    pub(crate) fn dismiss_closed_neighbours(&mut self) {
        let closed = self.cx.neighbours.iter().filter(|(_, neighbour)| self.is_closed(&neighbour.address));
        for (peer, address) in Vec::from_iter(closed.map(|(peer, neighbour)| (*peer, neighbour.address))) {
            self.link_down(peer);
            self.dismissed.add(&mut self.cx, peer, address);
        }
        self.dismissed.poll(&self.node.role, &mut self.cx);
    }
}

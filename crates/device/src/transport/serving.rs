//! The asks that a full node has taken on. Its server sees them as queries on one link, [`MESH`], each with a label.
//!
//! **Invariant.** A certified node answers each ask or says that it holds it, so that its asker does not widen her search.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::Hash;
use kestrel_light::{Arrival, Destination, Message, wire};
use kestrel_mesh::{Request, Ticket};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use super::Transport;
use crate::role::MESH;
use crate::{Action, Device};

#[derive(Default)]
pub(super) struct Tickets {
    by_label: BTreeMap<u32, Served>,
    labels: BTreeMap<Ticket, u32>,
    next_label: u32,
    /// When each came that has not been looked at since, oldest first.
    arrivals: VecDeque<(Duration, u32)>,
}

struct Served {
    ticket: Ticket,
    digest: Hash,
    /// What it takes to answer it.
    needs: Destination,
    is_answered: bool,
}

impl<D: Disk> Device<D> {
    /// Gives the server the asks that have come, and takes back those that have ended.
    pub(super) fn take_requests(&mut self) {
        let Some(transport) = &mut self.cx.transport else { return };
        for request in transport.mesh.requests() {
            let Some(full) = self.role.full_mut() else { return };
            match request {
                Request::Asked { ticket, ask, link, links } => {
                    let Some(query) = wire::query_of(&ask.question) else { continue };
                    let is_for_ledger = full.passes_to_ledger(&self.cx, &query);
                    let Some(Transport { mesh, tickets, .. }) = self.cx.transport.as_deref_mut() else { return };
                    if is_for_ledger {
                        mesh.pass_on(ticket);
                        continue;
                    }
                    let (label, digest) = (tickets.next_label, query.digest(full.lattice.network()));
                    let needs = ask.question.needs.into();
                    tickets.next_label = label.wrapping_add(1);
                    tickets.by_label.insert(label, Served { ticket, digest, needs, is_answered: false });
                    tickets.labels.insert(ticket, label);
                    tickets.arrivals.push_back((self.cx.clock.now(), label));
                    let neighbour = link.and_then(|link| self.cx.other_end_mut(Peer(link.0)));
                    let neighbour = neighbour.map_or(query.question.asker, |neighbour| neighbour.address);
                    let arrival = Arrival { peer: MESH, neighbour, label, links: links.into(), way: query.way };
                    full.accept_query(&mut self.cx, arrival, query);
                }
                Request::Ended(ticket) => {
                    let Some(Transport { tickets, .. }) = self.cx.transport.as_deref_mut() else { return };
                    if let Some(label) = tickets.labels.remove(&ticket) {
                        tickets.by_label.remove(&label);
                        self.role.cancel_query(MESH, label);
                    }
                }
            }
        }
    }

    /// Gives the mesh what the server has said, which is durable by now.
    pub(super) fn give_answers(&mut self) {
        let (Some(full), cx) = (self.role.full(), &mut self.cx) else { return };
        let Some(transport) = &mut cx.transport else { return };
        let (network, now) = (self.role.network(), transport.now(&cx.clock));
        let (mesh, tickets) = (&mut transport.mesh, &mut transport.tickets);
        for action in cx.actions.extract_if(.., |action| matches!(action, Action::Send(MESH, _))) {
            let Action::Send(_, crate::Message::Light(message)) = action else { continue };
            let fits = match message {
                Message::Report(label, report) => tickets.by_label.get_mut(&label).map_or(Ok(()), |served| {
                    served.is_answered = true;
                    mesh.answer(now, served.ticket, wire::answer_of(network, &report))
                }),
                Message::Renewal(_, renewal) => {
                    mesh.renew(wire::wrap_renewal(&(cx.identity.key.public(), full.certificate()), &renewal))
                }
                Message::Closed(label) => {
                    tickets.by_label.get(&label).into_iter().for_each(|served| mesh.close(now, served.ticket));
                    Ok(())
                }
                _ => Ok(()),
            };
            if let Err(error) = fits {
                tracing::warn!("cannot send a report: {error}");
            }
        }
        tickets.arrivals.retain(|(_, label)| tickets.by_label.get(label).is_some_and(|served| !served.is_answered));
        while let Some((_, label)) = tickets.arrivals.pop_front_if(|(at, _)| cx.clock.expired(Timer::HeldAsk, *at)) {
            let served = &tickets.by_label[&label];
            if served.needs.is_trusted() {
                let held = wire::held(network, (&cx.identity.key, full.certificate()), &served.digest, served.needs);
                _ = mesh.answer(now, served.ticket, held);
            }
        }
    }
}

//! Sparing a thin uplink the datagrams that would carry only a status.

use std::collections::BTreeSet;

use kestrel_store::Disk;
use kestrel_sync::{Clock, Peer, session};

use crate::{Action, Context, Message};

/// On an uplink whose pushes are paced, a status waits until another message pays for a datagram. A newer one replaces it.
pub(super) fn defer_statuses<D: Disk>(cx: &mut Context<D>, is_paced: impl Fn(&Clock, Peer) -> bool) {
    let mut sent_to = BTreeSet::new();
    for action in std::mem::take(&mut cx.actions) {
        if let Action::Send(peer, message) = &action
            && let Some(neighbour) = cx.neighbours.get_mut(peer)
        {
            let link = &mut neighbour.gateway;
            if let Message::Session(session::Message::Status(status)) = message {
                link.deferred_status = None;
                let was_calm = std::mem::replace(&mut link.was_calm, status.is_calm());
                if was_calm && status.is_calm() && is_paced(&cx.clock, *peer) {
                    link.deferred_status = Some(*status);
                    continue;
                }
            }
            sent_to.insert(*peer);
        }
        cx.actions.push(action);
    }
    for (&peer, neighbour) in &mut cx.neighbours {
        if let Some(status) =
            neighbour.gateway.deferred_status.take_if(|_| sent_to.contains(&peer) || !is_paced(&cx.clock, peer))
        {
            cx.actions.push(Action::Send(peer, Message::Session(session::Message::Status(status))));
        }
    }
}

//! Holds back the reports that can wait while their links are full. See [`kestrel_light::Deferred`].

use kestrel_light::LinkQueue;
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::{Action, Device, Message};

impl<D: Disk> Device<D> {
    /// Tells it what each link has yet to send. Call it before each flush. A link of which it is told nothing counts as empty.
    pub fn set_link_queues(&mut self, queue_of: impl Fn(Peer) -> Option<LinkQueue>) {
        for (peer, neighbour) in &mut self.cx.neighbours {
            neighbour.queue = self.restarts.link_of(*peer).and_then(&queue_of);
        }
    }

    /// The actions that leave with this flush.
    pub(crate) fn take_actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        for action in std::mem::take(&mut self.cx.actions) {
            match action {
                Action::Send(peer, Message::Light(message)) if self.cx.neighbours.contains_key(&peer) => {
                    let leaving = self.cx.neighbour(peer).deferred.push(message);
                    actions.extend(leaving.into_iter().map(|message| Action::Send(peer, message.into())));
                }
                _ => actions.push(action),
            }
        }
        for (peer, neighbour) in &mut self.cx.neighbours {
            let leaving = neighbour.deferred.poll(&self.cx.clock, neighbour.queue);
            actions.extend(leaving.into_iter().map(|message| Action::Send(*peer, message.into())));
        }
        self.restarts.rename(&mut actions);
        actions
    }
}

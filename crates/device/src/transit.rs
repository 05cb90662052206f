//! Messages that only pass through a light wallet. They change nothing that its owner can see, and nothing on its disk.
//!
//! Most of what a phone hears is of this kind, and a whole flush costs several times as much as passing it on.

use std::time::Duration;

use kestrel_light::Message as Light;
use kestrel_light::circuit::Cell;
use kestrel_store::Disk;

use crate::{Action, Device, Message, NoteMessage};

impl<D: Disk> Device<D> {
    /// Whether this is a light wallet, and the message is no concern of its owner's.
    pub(crate) fn is_in_transit(&self, message: &Message) -> bool {
        match message {
            _ if self.role.light().is_none() => false,
            Message::Light(message) => self.is_relayed(message),
            Message::Note(NoteMessage::Relayed(tag, step)) => self.notes.is_relayed(*tag, step),
            _ => false,
        }
    }

    fn is_relayed(&self, message: &Light) -> bool {
        match message {
            Light::Circuit(_, Cell::Data(_) | Cell::Credit(..)) | Light::Query { .. } | Light::Cancel(_) => true,
            Light::Closed(label) => self.cx.relay.is_only_relayed(*label),
            Light::Report(label, report) => {
                let owner = self.cx.identity.address();
                let names_owner = report.signed.confirmation.head.is_some_and(|head| head.account == owner);
                let has_other_key = report.handover.as_deref() != self.role.network().handover();
                !names_owner && !has_other_key && self.cx.relay.is_only_relayed(*label)
            }
            _ => false,
        }
    }

    /// Takes the place of a flush while [`Device::has_only_transit`]. It keeps every wake-up that is booked.
    pub(crate) fn pass_on(&mut self, now: Duration) -> Vec<Action> {
        self.cx.clock.advance(now);
        let before = self.relay_state();
        self.poll_routes();
        self.poll_relay();
        self.send_on_circuits();
        self.sleep.has_transit = false;
        self.sleep.has_news |= self.relay_state() != before;
        self.restarts.rename(&mut self.cx.actions);
        std::mem::take(&mut self.cx.actions)
    }

    /// What relaying can change that the owner's own queries depend on.
    fn relay_state(&self) -> (u64, u64, Duration) {
        (self.cx.router.revision(), self.cx.shortcuts.revision(), self.cx.clock.overloaded_until())
    }
}

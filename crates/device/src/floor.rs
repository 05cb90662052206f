//! What every device does for the floor under routes: it passes on distances, flooded queries and their answers.

use kestrel_light::{Answer, Message, Purpose, Report, SlotKey};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::any_role::AnyRole;
use crate::role::FLOOR;
use crate::{Action, Device};

impl<D: Disk> Device<D> {
    /// Gives the floor this node's own answers, which are durable by now, and sends what is due.
    pub(crate) fn poll_floor(&mut self) {
        let own = Vec::from_iter(self.cx.actions.extract_if(.., |action| matches!(action, Action::Send(FLOOR, _))));
        for action in own {
            if let Action::Send(_, crate::Message::Light(Message::FloodedReport(key, report))) = action {
                let (minute, cx) = (self.ledger_minute(), &mut self.cx);
                if let Some(by) = cx.floor.check_answer(self.role.network(), None, key, &report, minute) {
                    cx.floor.pass_back(&cx.clock, None, key, by, &report);
                }
            }
        }
        let messages = self.cx.floor.poll(&self.cx.clock);
        self.cx.send_all(messages);
    }

    pub(crate) fn hear_flooded_report(&mut self, peer: Peer, key: SlotKey, mut report: Box<Report>) {
        self.check_handover(&mut report);
        let minute = self.ledger_minute();
        let is_hers = key.asker == self.cx.identity.address();
        if is_hers && let Some(wallet) = self.role.asking_wallet() {
            wallet.overhear_report(&self.cx.clock, &report);
            self.take_received(Default::default());
        }
        let Some(by) = self.cx.floor.check_answer(self.role.network(), Some(peer), key, &report, minute) else {
            return;
        };

        // As on a route, no full node passes back an answer that names an earlier head than it holds.
        let (signer, head_query) = (report.signed.key, self.cx.floor.head_query(key));
        let Some(report) = self.correct_head_report(peer, head_query, report) else { return };
        let from = if report.signed.key == signer { Some(peer) } else { None };
        self.cx.floor.pass_back(&self.cx.clock, from, key, by, &report);

        if is_hers && let AnyRole::Full(full) = &mut self.role {
            full.hear_flooded_report(&self.cx, &report);
        }
        if is_hers && key.purpose == Purpose::Head {
            self.hear_head_report(peer, &report);
        } else if is_hers && let Some(wallet) = self.role.asking_wallet() {
            let answer = Answer { report, destination: by };
            let received = wallet.hear_flooded_report(&self.cx.clock, self.cx.address_of(peer), answer);
            self.take_received(received);
        }
    }
}

//! What every device does for the floor under routes: it passes on distances, flooded queries and their answers.

use kestrel_light::{Answer, Message, Purpose, Report, SlotKey, Via};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::node::any_role::AnyRole;
use crate::node::role::FLOOR;
use crate::{Action, Device};

impl<D: Disk> Device<D> {
    /// Gives the floor this node's own answers, which are durable by now, and sends what is due.
    pub(crate) fn poll_floor(&mut self) {
        let own = Vec::from_iter(self.cx.actions.extract_if(.., |action| matches!(action, Action::Send(FLOOR, _))));
        for action in own {
            if let Action::Send(_, crate::Message::Light(Message::FloodedReport(key, report))) = action {
                let (minute, cx) = (self.node.ledger_minute(), &mut self.cx);
                if let Some(by) = cx.transport.floor.check_answer(self.node.role.network(), None, key, &report, minute)
                {
                    cx.transport.floor.pass_back(&cx.clock, None, key, by, &report);
                }
            }
        }
        let messages = self.cx.transport.floor.poll(&self.cx.clock);
        self.cx.send_all(messages);
    }

    pub(crate) fn hear_flooded_report(&mut self, peer: Peer, key: SlotKey, mut report: Box<Report>) {
        self.check_handover(&mut report);
        let minute = self.node.ledger_minute();
        let is_hers = key.asker == self.cx.identity.address();
        if is_hers && let Some(wallet) = self.node.role.asking_wallet() {
            wallet.overhear_report(&self.cx.clock, &report);
            self.take_received(Default::default());
        }
        let Some(by) = self.cx.transport.floor.check_answer(self.node.role.network(), Some(peer), key, &report, minute)
        else {
            return;
        };

        // As on a route, no full node passes back an answer that names an earlier head than it holds.
        let (signer, head_query) = (report.signed.key, self.cx.transport.floor.head_query(key));
        let Some(report) = self.wallet.correct_head_report(&mut self.node, &mut self.cx, peer, head_query, report)
        else {
            return;
        };
        let from = if report.signed.key == signer { Some(peer) } else { None };
        self.cx.transport.floor.pass_back(&self.cx.clock, from, key, by, &report);

        if is_hers && let AnyRole::Full(full) = &mut self.node.role {
            full.hear_flooded_report(&self.cx, &report);
        }
        if is_hers && key.purpose == Purpose::Head {
            self.wallet.hear_head_report(&mut self.node, &mut self.cx, peer, &report);
        } else if is_hers && let Some(wallet) = self.node.role.asking_wallet() {
            let answer = Answer { report, destination: by };
            let received = wallet.hear_answer(&self.cx.clock, Via::Flood, self.cx.address_of(peer), answer);
            self.take_received(received);
        }
    }
}

//! Dating a send by the day, and claiming it in a batch, costs nobody a payment.

use kestrel_lattice::{BlockId, Day};

use crate::world::World;
use crate::{Checked, Event};

impl World {
    /// A wallet has just signed this payment. Were its first since a start dated by the day, a lost disk could have signed the same.
    pub fn check_date(&mut self, host: usize, send: &BlockId, is_day_offered: bool) -> Checked {
        let process = self.hosts[host].process();
        let minute = process.device.view().and_then(|view| view.payment(send)?.minute);
        let has_paid = std::mem::replace(&mut process.observed.has_paid, true);
        if minute.and_then(Day::of_send).is_some() {
            self.coverage.note(Event::DatedByDay);
            let name = &self.hosts[host].name;
            trace!(self, "{name} dates {send:?} by the day");
            ensure!(has_paid, "{name} has dated {send:?} by the day, though it is its first payment since its start");
            ensure!(is_day_offered, "{name} has dated {send:?} by the day, though its payee asked for the minute");
        }
        Ok(())
    }

    /// This wallet's requests offer the day. A lost disk may have accepted payments of the day of its start.
    pub fn check_may_offer_day(&mut self, host: usize) -> Checked {
        let uptime = self.hosts[host].clock(self.now);
        let name = &self.hosts[host].name;
        ensure!(uptime >= self.plan.config.offer_day_after, "{name} offers the day {uptime:?} after its start");
        Ok(())
    }

    /// After a flush, a power cut takes no send that the owner has accepted.
    pub(super) fn check_batch(&mut self, host: usize) -> Checked {
        let owner = self.hosts[host].process().device.owner();
        for send in owner.map(|owner| owner.batch().clone()).unwrap_or_default() {
            self.note_if_accepted_as_new(host, send);
            let is_durable = self.is_durable_for_owner(host, &send.hash);
            let name = &self.hosts[host].name;
            self.coverage.note(Event::Batched);
            let is_lost_to_fault = self.hosts[host].forgotten.contains(&send.hash);
            ensure!(is_durable || is_lost_to_fault, "{name} has accepted {send:?}, which a power cut would take");
        }
        Ok(())
    }

    /// The page shows an accepted payment as claimed. It is as new as one that she has just claimed, unless her chain has a receive of it.
    fn note_if_accepted_as_new(&mut self, host: usize, send: BlockId) {
        let device = &self.hosts[host].process.as_ref().expect("it is running").device;
        let Some(view) = device.view() else { return };
        let (Some(head), Some(number)) = (view.head(), view.number_of(&send)) else { return };
        if self.oracle.chain(&head).all(|(_, block)| block.source_id() != Some(send)) {
            self.oracle.claimed_as_new.insert((send, number));
        }
    }
}

//! An owner pays nobody while a send of hers waits for its money.

use kestrel_lattice::{Amount, Hash};
use kestrel_wallet::{Order, Refusal};

use crate::world::World;
use crate::{Checked, Event};

impl World {
    /// An honest send waits so briefly that a random order hardly ever meets one. So one order in each run is aimed at it.
    pub(super) fn check_order_behind_waiting_send(&mut self, host: usize) -> Checked {
        if host >= self.plan.wallets || self.coverage.count(Event::RefusedWaiting) > 0 {
            return Ok(());
        }
        let order = Order { request: Hash::MAX, to: self.hosts[host].address, amount: Amount::MIN, minute: 0 };
        let device = &mut self.hosts[host].process().device;
        if !device.may_sign() || !device.view().is_some_and(|view| view.balance().has_waiting_send) {
            return Ok(());
        }
        let answer = device.pay(&order);
        ensure!(answer.is_err(), "{} pays behind a send that waits", self.hosts[host].name);
        self.coverage.note_if(answer == Err(Refusal::Waiting), Event::RefusedWaiting);
        Ok(())
    }
}

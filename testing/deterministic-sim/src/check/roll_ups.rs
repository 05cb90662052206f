//! Roll-ups: each that a device holds says what the checkpoints say, and neither the ledger nor the agency holds one.
//! That counting one gives the checkpoints' verdicts is checked with all verdicts, against the devices that counted them singly.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, RollUp};

use crate::world::World;
use crate::{Checked, Event};

impl World {
    /// A host has stored this roll-up, with these heads.
    pub(super) fn check_roll_up(&mut self, host: usize, roll_up: &RollUp, heads: &[BlockId]) -> Checked {
        let (name, RollUp { first, last, .. }) = (&self.hosts[host].name, *roll_up);
        self.coverage.note(Event::RolledUp);
        ensure!(!self.is_ledger(host) && self.plan.agency_node != Some(host), "{name} holds a roll-up");
        if self.oracle.void_checkpoints.contains_key(&roll_up.hash) {
            return Ok(());
        }
        let is_released = self.oracle.checkpoints.get(&last) == Some(&roll_up.hash);
        ensure!(is_released, "{name} holds a roll-up that ends at no checkpoint {last}");
        let anchored = self.oracle.anchors.iter().filter(|(_, number)| roll_up.numbers().contains(number));
        let due = BTreeMap::from_iter(anchored.map(|(id, _)| (id.account, *id)));
        ensure!(due.values().eq(heads), "{name} holds a roll-up of {first} to {last} with other heads than theirs");
        Ok(())
    }
}

//! The scene of [`crate::Scene::NamedOnOldDisk`].

use std::time::Duration;

use kestrel_node::WinnerMessage;

use crate::world::World;
use crate::{Checked, Event};

const GATEWAY: usize = 0;
const STRANGER: usize = 1;

impl World {
    pub fn stage_named_place(&mut self, owner: usize) {
        self.isolate(STRANGER);
        self.move_beside(owner, GATEWAY);
        self.at_second(3, move |world| {
            world.on(owner, Duration::ZERO, move |world| world.pay_when_ready(owner));
            Ok(())
        });
        self.at_second(22, move |world| {
            // The ledger would take a phone that calls on it for a gateway, and wait for that after a restore.
            world.rival_last_anchored_block(owner, GATEWAY);
            Ok(())
        });
        self.at_second(32, move |world| {
            world.show_winner_to_stranger(owner);
            world.hosts[owner].backups.truncate(1);
            world.order_for_next_start(owner);
            world.move_beside(owner, STRANGER);
            world.roll_back(owner)
        });
    }

    /// A passer-by brings the gateway's batch that names the owner's winner, and not that block.
    fn show_winner_to_stranger(&mut self, owner: usize) {
        let (address, giver) = (self.hosts[owner].address, self.hosts[GATEWAY].key);
        let Some(device) = self.hosts[GATEWAY].process.as_ref().map(|process| &process.device) else { return };
        let mut batches = device.named_winners().batches().values();
        let Some(batch) = batches.find(|batch| batch.winners.iter().any(|winner| winner.account == address)) else {
            return;
        };
        let message = WinnerMessage::of(device.network(), batch.clone()).into();
        self.on(STRANGER, Duration::ZERO, move |world| -> Checked {
            world.coverage.note(Event::ShownOwnWinner);
            world.tell(STRANGER, giver, &message)
        });
    }
}

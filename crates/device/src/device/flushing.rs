//! The order in which a flush syncs and sends. A sync may take 100 ms, so nothing waits for one that it does not rest on.
//!
//! | Syncs, at the same time | Then leaves |
//! |---|---|
//! | The role's log and the notes | A witness's receipt |
//! | The wallet log and the guard | The owner's new block, and every other message |
//! | The role's log, the notes and the rest of the guard | A note's receipt, and the answers to clients |

use std::io;
use std::time::Duration;

use kestrel_store::Disk;

use crate::{Action, Device, Message};

/// Takes actions that may be carried out at once, while the flush goes on to wait for the disk.
pub type EarlyActions<'a, D> = &'a mut dyn FnMut(&mut Device<D>, Vec<Action>);

impl<D: Disk> Device<D> {
    /// Does what is due, makes it durable, and returns what the world is to do. Call it after each batch of events,
    /// and at [`Device::wake_at`]. After an error the device must not be used again.
    pub fn flush(&mut self, now: Duration) -> io::Result<Vec<Action>> {
        let mut actions = Vec::new();
        let last = self.flush_in_steps(now, &mut |_, early| actions.extend(early))?;
        actions.extend(last);
        Ok(actions)
    }

    /// [`Device::flush`] for a disk whose syncs take time. It returns only the actions that `early` has not had.
    /// Answer no client until it has returned.
    pub fn flush_in_steps(&mut self, now: Duration, early: EarlyActions<'_, D>) -> io::Result<Vec<Action>> {
        let mut actions = Vec::new();
        if self.has_only_transit(now) {
            actions = self.pass_on(now);
            if !self.cx.has_news {
                return Ok(actions);
            }
        }
        self.flush_once(now, &mut actions, early)?;
        if self.follows_up_at_once() {
            self.flush_once(now, &mut actions, early)?;
        }
        if !self.wallet.has_rest_to_sync(&self.node, &self.cx) {
            return Ok(actions);
        }
        early(self, actions);
        self.wallet.sync_rest(&mut self.node, &mut self.cx);
        self.cx.failure.take().map_or(Ok(()), Err)?;
        let mut receipts = std::mem::take(&mut self.cx.actions);
        self.restarts.rename(&mut receipts);
        Ok(receipts)
    }

    /// Gives the receipts that are due. They leave after the actions that are `ready`, and before a payee signs her claim.
    pub(super) fn answer_payers(&mut self, ready: &mut Vec<Action>, early: EarlyActions<'_, D>) {
        if self.cx.neighbours.values().all(|neighbour| neighbour.witnessing.is_idle()) {
            return;
        }
        self.wallet.commit(&mut self.node, &mut self.cx);
        self.node.give_receipts(&mut self.cx);
        // The other end would drop a receipt that overtook the start of its link's epoch.
        let is_restart = |action: &Action| matches!(action, Action::Send(_, Message::Restart { .. }));
        if !self.cx.promises.iter().any(is_receipt)
            || self.cx.actions.iter().any(is_restart)
            || !self.may_keep_promises()
        {
            return;
        }
        let mut receipts = Vec::from_iter(self.cx.promises.extract_if(.., |action| is_receipt(action)));
        self.restarts.rename(&mut receipts);
        ready.extend(receipts);
        early(self, std::mem::take(ready));
    }

    pub(super) fn keep_promises(&mut self) {
        if !self.cx.promises.is_empty() && self.may_keep_promises() {
            self.cx.actions.append(&mut self.cx.promises);
        }
    }

    /// Syncs the role's log if need be, and says whether all of it is durable.
    fn may_keep_promises(&mut self) -> bool {
        self.cx.is_sound() && (self.node.role.is_durable() || self.keep_all())
    }
}

/// One for the far end of a circuit has yet to be wrapped, and waits for the end of the flush.
fn is_receipt(action: &Action) -> bool {
    matches!(action, Action::Send(peer, Message::Owner(kestrel_wallet::Message::Receipt(_))) if !peer.is_circuit())
}

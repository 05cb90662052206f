//! Who delivers a block that a whole village carries, once its road heals.
//!
//! If every carrier asked about every block, the road would bear the village's backlog once for each wallet. So a carrier
//! leaves a block to the neighbour that supplied it, if that is still there. Those neighbours lead back to the block's owner,
//! its witness, or a wallet whose supplier has gone, such as a walker. Only those deliver it at once.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use crate::Destination;

#[derive(Default)]
pub(super) struct Suppliers {
    /// Each account's last carried block, and the neighbour that supplied it on a link that is still up.
    blocks: BTreeMap<Address, (BlockId, Address)>,
    /// Since when it has had a route to the ledger.
    healed_at: Option<Duration>,
}

impl LightWallet {
    /// A neighbour has supplied a block that nobody here needs.
    pub(super) fn note_supplier(&mut self, clock: &Clock, id: BlockId, supplier: Address) {
        // Long after a heal, a neighbour offers a block only because its own route is silent.
        let is_backlog = self.suppliers.healed_at.is_none_or(|at| clock.now() < at + Timer::Heartbeat.period());
        if is_backlog && self.is_unsettled_tip(&id) {
            self.suppliers.blocks.insert(id.account, (id, supplier));
            self.leave_to_supplier(clock, id);
        }
    }

    /// The link to a neighbour has gone. If the road has only just healed, that neighbour may not have delivered anything.
    pub(super) fn forget_supplier(&mut self, clock: &Clock, supplier: &Address) {
        let is_recent = self.suppliers.healed_at.is_some_and(|at| clock.now() < at + Timer::IdleQuery.period());
        for (_, (id, _)) in Vec::from_iter(self.suppliers.blocks.extract_if(.., |_, (_, from)| from == supplier)) {
            if is_recent {
                self.watch(clock, id);
            }
        }
    }

    /// Call it once the wallet knows its route, and before it asks.
    pub(super) fn follow_suppliers(&mut self, clock: &Clock) {
        if self.reach.claimed != Some(Destination::Ledger) {
            self.suppliers.healed_at = None;
        } else if self.suppliers.healed_at.is_none() && self.routed_to == Some(Destination::Ledger) {
            self.suppliers.healed_at = Some(clock.now());
            self.suppliers.blocks.retain(|_, (id, _)| self.holdings.held.is_tip(id));
            for (id, _) in Vec::from_iter(self.suppliers.blocks.values().copied()) {
                self.leave_to_supplier(clock, id);
            }
        }
    }

    /// Whether the wallet neither offers this block nor asks about it, except now and then.
    pub(super) fn is_left_to_supplier(&self, id: &BlockId) -> bool {
        let is_supplied = self.suppliers.blocks.get(&id.account).is_some_and(|(last, _)| last == id);
        let is_needed = self.payments.get(id).is_some() || self.source_checks.awaits(id);
        is_supplied && self.suppliers.healed_at.is_some() && !is_needed && !self.is_answerable_for(&id.account)
    }

    /// The supplier may be a liar, so the wallet still asks, at a time that its neighbours do not share.
    fn leave_to_supplier(&mut self, clock: &Clock, id: BlockId) {
        if let Some(watch) = self.watches.get(&id).copied()
            && self.is_left_to_supplier(&id)
        {
            let share = u32::from(id.hash.0[0] ^ self.me.0[0]);
            let pause = Timer::IdleQuery.period() + self.watches.idle_pause() * share / 256;
            self.watches.set(id, watch, clock.now() + pause);
            self.spreading.forget_from_afar(&id.account);
        }
    }
}

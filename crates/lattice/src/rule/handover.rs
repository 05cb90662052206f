//! Following a [`crate::Handover`].
//!
//! A node that has counted a checkpoint which the handover voids is *switching*. It goes back to the last checkpoint
//! that stands, and counts on from there, but anchors nothing, so that all its verdicts stay as they were. Once it has
//! counted the new key's last repeat of an old checkpoint, it works every verdict out again from the store. So nothing
//! that was final is ever seen to be provisional, and in the end no verdict depends on which side the node was on.

use super::Lattice;
use crate::{Acct, BlockId, BlockStore, Checkpoint};

impl<S: BlockStore> Lattice<S> {
    /// Whether its verdicts still rest on checkpoints that a handover has voided.
    pub fn is_switching(&self) -> bool {
        self.checkpoints.is_switching
    }

    /// Whether the ledger has equivocated and that has not been resolved here, so that even a final verdict may change.
    pub fn is_disputed(&self) -> bool {
        self.equivocation().is_some() || self.is_switching()
    }

    /// Grows whenever checkpoints have been voided. What peers were told of its checkpoints is then out of date.
    pub fn resets(&self) -> u32 {
        self.checkpoints.resets
    }

    /// The heads of a checkpoint that counts, except those that lost to the other side of an equivocation.
    pub fn anchored_heads<'a>(&'a self, counted: &'a Checkpoint) -> impl Iterator<Item = &'a BlockId> {
        let is_repeat = self.network.is_repeat(counted.number);
        counted.heads.iter().filter(move |head| !is_repeat || self.find(head).is_some_and(|at| self.is_anchored(at)))
    }

    /// Whether this number is one of an earlier ledger key's, whose word can no longer raise an alarm.
    pub(super) fn is_before_handover(&self, number: u64) -> bool {
        self.network.handover().is_some_and(|carrier| number < carrier.number)
    }

    /// All that was stored before `index` was checked against the keys that were known until now.
    pub(super) fn follow_handover(&mut self, carrier: &Checkpoint, index: u32) {
        self.update();
        let new = self.network.with_handover(Some(carrier));
        let changes = [&self.network, &new].into_iter().flat_map(|network| network.successors()).map(|it| it.after);
        let stands = changes.filter(|after| self.network.ledger_for(after + 1) != new.ledger_for(after + 1)).min();
        self.network = new;
        self.void_checkpoints(stands.unwrap_or(carrier.number - 1), u64::MAX);
        self.checkpoints.handover = Some(index);
    }

    /// Ends the switch, if all the repeats count.
    pub(super) fn finish_switch(&mut self) {
        let has_counted = |number| self.last_checkpoint().0 >= number;
        if !self.is_switching() || !self.network.successors().last().is_some_and(|it| has_counted(it.repeats_to)) {
            return;
        }
        let (old, blocks, revisions) = (std::mem::take(&mut self.checkpoints), self.len(), self.revisions());
        replace_with::replace_with_or_abort(self, |old| Self::unread(old.network, old.store));
        (self.checkpoints.handover, self.checkpoints.resets) = (old.handover, old.resets);
        for index in old.held() {
            self.replay_to(self.store.blocks_before(index));
            self.hold_checkpoint(&self.store.checkpoint(index), index);
            self.update();
            self.evict_during_replay();
        }
        self.replay_to(blocks);
        self.update();
        self.index_payees();
        self.statuses.revisions += revisions + 1;
    }

    pub(super) fn index_payees(&mut self) {
        let payees = (0..self.store.addresses()).map(Acct).filter(|account| !self.of(*account).has_blocks);
        self.payees = payees.map(|account| (self.address(account), account)).collect();
    }
}

//! Following a [`crate::Handover`].
//!
//! A node that has counted a checkpoint which the handover voids is *switching*, and so is one that goes by a
//! winner which the old key named, or has counted a roll-up. It goes back to the last checkpoint
//! that stands, and counts on from there, but anchors nothing, so that all its verdicts stay as they were. Once it has
//! counted the new key's last repeat of an old checkpoint, it works every verdict out again from the store. So nothing
//! that was final is ever seen to be provisional, and in the end no verdict depends on which side the node was on.

use std::collections::BTreeSet;

use super::Lattice;
use crate::{Acct, BlockId, BlockStore, Checkpoint, Hash, NamedWinners};

impl<S: BlockStore> Lattice<S> {
    /// Whether its verdicts still rest on checkpoints that a handover has voided.
    pub fn is_switching(&self) -> bool {
        self.checkpoints.is_switching
    }

    /// Whether it knows of a new ledger key, and has yet to count that key's repeats. Until then it may hold blocks
    /// and checkpoints that only the replaced key proves.
    pub fn is_changing_key(&self) -> bool {
        self.network.handover().is_some() && (self.is_switching() || !self.has_counted_repeats())
    }

    /// Whether the ledger has equivocated and that has not been resolved here, so that even a final verdict may change.
    pub fn is_disputed(&self) -> bool {
        self.equivocation().is_some() || self.is_switching()
    }

    /// Grows whenever checkpoints have been voided. What peers were told of its checkpoints is then out of date.
    pub fn resets(&self) -> u32 {
        self.checkpoints.resets
    }

    /// Grows whenever a final verdict may have changed: with [`Self::resets`], and again at the end of a switch, since the old
    /// verdicts stand until then.
    pub fn verdict_resets(&self) -> u32 {
        2 * self.checkpoints.resets - u32::from(self.is_switching())
    }

    /// The heads of a checkpoint that counts, except those that lost to the other side of an equivocation.
    pub fn anchored_heads<'a>(&'a self, counted: &'a Checkpoint) -> impl Iterator<Item = &'a BlockId> {
        let is_repeat = self.network.is_repeat(counted.number);
        counted.heads.iter().filter(move |head| !is_repeat || self.find(head).is_some_and(|at| self.is_anchored(at)))
    }

    /// Which of these checkpoints may be taken from a peer, given that their signatures hold. Each is given by its
    /// number, the hash before it and its own hash, and comes before the one that follows it.
    ///
    /// A key that has been replaced may have been stolen, so its signature shows nothing. One of its checkpoints is
    /// believed only if it is held, or leads by hash to one that is held or that the handover names.
    pub fn believes_checkpoints(&self, checkpoints: &[(u64, Hash, Hash)]) -> Vec<bool> {
        let mut believed = vec![true; checkpoints.len()];
        let mut named = BTreeSet::new();
        for (index, &(number, prev, hash)) in checkpoints.iter().enumerate().rev() {
            if !self.network.is_before_handover(number) {
                continue;
            }
            believed[index] = named.contains(&(number, hash))
                || self.network.milestone(number) == Some(hash)
                || self.holds_checkpoint(number, &hash)
                || self.checkpoints_numbered(number + 1).any(|next| next.prev == hash);
            if believed[index] {
                named.insert((number.wrapping_sub(1), prev));
            }
        }
        believed
    }

    /// The number of the last counted checkpoint that a peer could be shown to be authentic. It is less than the last
    /// that counts only while this node has yet to count its way up to a handover.
    pub fn last_provable_checkpoint(&self) -> u64 {
        let counted = self.last_checkpoint().0;
        if !self.network.is_before_handover(counted) {
            return counted;
        }
        let mut reached = self.network.milestones().rev().filter(|(number, _)| *number <= counted);
        reached.find(|(number, hash)| self.holds_checkpoint(*number, hash)).map_or(0, |(number, _)| number)
    }

    /// All that was stored before `index` was checked against the keys that were known until now.
    pub(super) fn follow_handover(&mut self, carrier: &Checkpoint, index: u32) {
        self.update();
        let new = self.network.with_handover(Some(carrier));
        let changes = [&self.network, &new].into_iter().flat_map(|network| network.successors()).map(|it| it.after);
        let stands = changes.filter(|after| self.network.ledger_for(after + 1) != new.ledger_for(after + 1)).min();
        self.network = new;
        let before_gaps = self.void_roll_ups();
        self.void_checkpoints(stands.unwrap_or(carrier.number - 1).min(before_gaps), u64::MAX);
        self.checkpoints.handover = Some(index);
        self.named = NamedWinners::default();
        if !self.enforced.is_empty() {
            self.begin_switch();
        }
        self.replay_winners(false);
    }

    /// Whether the latest ledger key's last repeat counts. False if the key has never been replaced.
    pub(super) fn has_counted_repeats(&self) -> bool {
        self.network.successors().last().is_some_and(|last| self.last_checkpoint().0 >= last.repeats_to)
    }

    /// Ends any switch, now that all the repeats count, and drops the blocks that nothing vouches for any more.
    pub(super) fn finish_handover(&mut self) {
        if self.is_switching() {
            self.rebuild();
        }
        self.drop_unproved();
        self.enforce_held_winners();
    }

    /// Works every verdict out again, from the blocks and checkpoints that are not void.
    pub(super) fn rebuild(&mut self) {
        let (old, blocks, revisions) = (std::mem::take(&mut self.checkpoints), self.len(), self.revisions());
        let named = std::mem::take(&mut self.named);
        replace_with::replace_with_or_abort(self, |old| Self {
            void: old.void,
            refusals: old.refusals,
            disputes: old.disputes,
            merge: old.merge,
            write_off: old.write_off,
            write_offs_set: old.write_offs_set,
            ..Self::unread(old.network, old.store)
        });
        (self.checkpoints.handover, self.checkpoints.resets) = (old.handover, old.resets);
        self.checkpoints.roll_ups.are_taken = old.roll_ups.are_taken;
        for index in old.held() {
            self.replay_to(self.store.blocks_before(index));
            while self.count_next_checkpoint() {}
            self.hold_checkpoint(&self.store.checkpoint(index), index);
            while self.count_next_checkpoint() {}
            self.evict_during_replay();
        }
        self.replay_to(blocks);
        while self.count_next_checkpoint() {}
        self.named = named;
        self.enforce_held_winners();
        self.take_effect();
        self.index_payees();
        self.statuses.revisions += revisions + 1;
    }

    pub(super) fn index_payees(&mut self) {
        let payees = (0..self.store.addresses()).map(Acct).filter(|account| !self.of(*account).has_blocks);
        self.payees = payees.map(|account| (self.address(account), account)).collect();
    }
}

//! Dropping the blocks that only a replaced ledger key vouched for.
//!
//! Until a node hears of a handover it takes any block that the old key names, so a thief of that key can make it hold
//! payments that nobody signed. Once the new key's repeats count, every block from before the handover needs its owner's
//! signature or a checkpoint that stands. One that has neither becomes *void*. The store is append-only, so it keeps its
//! number, but it cannot be found and takes no part in the rule. If it is genuine it can arrive again, with a proof.
//!
//! A large bundle goes in by slices, and a chain's signature with its last block. So no block is dropped during a merge.

use std::collections::{BTreeMap, BTreeSet};

use super::Lattice;
use crate::{BlockStore, Fields, LocalBody, Ref};

/// A bundle that is only partly in.
pub(super) struct Merge {
    /// How many blocks came before it.
    first: u32,
    /// Whether the repeats have counted since, so that blocks are to be dropped when it ends.
    is_drop_due: bool,
}

impl<S: BlockStore> Lattice<S> {
    /// Says that the blocks from number `first` on may lack their proofs until [`Lattice::end_merge`].
    pub fn begin_merge(&mut self, first: u32) {
        self.merge.get_or_insert(Merge { first, is_drop_due: false });
    }

    /// Says that no more of that bundle will come.
    pub fn end_merge(&mut self) {
        if self.merge.take().is_some_and(|merge| merge.is_drop_due) && self.has_counted_repeats() {
            self.drop_unproved();
        }
    }

    /// Whether a block came in a bundle that is only partly in.
    pub fn is_in_merge(&self, at: Ref) -> bool {
        self.merge.as_ref().is_some_and(|merge| at.0 >= merge.first)
    }

    /// Whether a block has no signature and no checkpoint that stands, came before a handover, and has yet to be either kept or dropped.
    pub fn may_become_void(&self, at: Ref) -> bool {
        let Some(carrier) = self.checkpoints.handover else { return false };
        let is_undecided = !self.has_counted_repeats() || self.merge.as_ref().is_some_and(|merge| merge.is_drop_due);
        let is_earlier = at.0 < self.store.blocks_before(carrier);
        // Once the new key's first checkpoint counts, those before it are the ones that it leads back to.
        let do_anchors_stand = !self.is_switching() && !self.network.is_before_handover(self.last_checkpoint().0);
        let is_proved = self.stored_proof(at).is_some() || do_anchors_stand && self.is_anchored(at);
        is_undecided && is_earlier && self.fields(at).seq > 0 && !is_proved
    }

    pub(super) fn drop_unproved(&mut self) {
        let len = self.len();
        if let Some(merge) = &mut self.merge
            && len > merge.first
        {
            merge.is_drop_due = true;
            return;
        }
        let unproved = self.unproved_since_handover();
        if !unproved.is_empty() {
            self.void.extend(unproved);
            self.checkpoints.resets += 1;
            self.rebuild();
        }
    }

    /// Whether this number is that of a void block, which is in the store and is not held.
    #[inline]
    pub fn is_void(&self, at: Ref) -> bool {
        !self.void.is_empty() && self.void.contains(&at)
    }

    /// How many blocks are void. When this grows, numbers that were looked up earlier may no longer be of held blocks.
    pub fn void_blocks(&self) -> u32 {
        self.void.len() as u32
    }

    /// How many of the first `mark` blocks are void.
    pub fn void_blocks_below(&self, mark: u32) -> u32 {
        self.void.range(..Ref(mark)).count() as u32
    }

    /// A receive of a void block has a missing source, as it has on every other node.
    #[inline]
    pub(super) fn without_void_source(&self, fields: Fields) -> Fields {
        match fields.body {
            LocalBody::Receive { source: Some(source), .. } if self.is_void(source) => {
                Fields { body: LocalBody::Receive { source: None, offered: 0 }, ..fields }
            }
            _ => fields,
        }
    }

    /// Passes over the store's next block, which is void.
    pub(super) fn skip_void(&mut self) {
        self.statuses.push_void();
        self.claims.grow_by_void();
    }

    /// The blocks that were stored before the handover, and that nothing shows to be authentic now.
    ///
    /// A replay must find the same blocks, though compaction has since dropped the signatures that later blocks and
    /// checkpoints made needless. So this reads the store to its end, and not only as far as the replay has come.
    fn unproved_since_handover(&self) -> BTreeSet<Ref> {
        let Some(carrier) = self.checkpoints.handover else { return BTreeSet::new() };
        let first_later = self.store.blocks_before(carrier);
        let winners = self.unanchored.iter().flat_map(|account| self.unanchored(account));
        let unanchored = winners.chain(self.others.values()).copied();
        let mut unproved: BTreeSet<Ref> =
            unanchored.filter(|at| at.0 < first_later && self.fields(*at).seq > 0).collect();
        for at in unproved.clone() {
            if self.stored_proof(at).is_some() {
                self.remove_lineage(&mut unproved, at);
            }
        }
        if unproved.is_empty() {
            return unproved;
        }

        // All that was stored later was checked against the new key. A block is stored twice only if it was void.
        let mut by_place: BTreeMap<_, Vec<Ref>> = BTreeMap::new();
        for &at in &unproved {
            let Fields { account, seq, .. } = self.fields(at);
            by_place.entry((account, seq)).or_default().push(at);
        }
        let mut stored_twice = BTreeSet::new();
        for later in (first_later..self.store.blocks()).map(Ref) {
            let Fields { account, seq, prev, .. } = self.store.fields(later);
            let at_place = by_place.get(&(account, seq)).into_iter().flatten().copied();
            stored_twice.extend(at_place.filter(|at| self.store.hash(*at) == self.store.hash(later)));
            if let Some(prev) = prev {
                self.remove_lineage(&mut unproved, prev);
            }
        }

        // A repeat may name a head that it does not anchor.
        let counted = (1..=self.last_checkpoint().0).zip(self.checkpoints.held());
        let repeats = counted.filter(|(number, _)| self.network.is_repeat(*number)).map(|(_, index)| index);
        for index in repeats.filter(|index| *index < carrier).chain(carrier..self.store.checkpoints()) {
            let (checkpoint, by_number) = self.store.checkpoint_by_refs(index);
            for head in by_number.into_iter().chain(checkpoint.heads.iter().filter_map(|head| self.find(head))) {
                let was_void = unproved.contains(&head)
                    && self.lineage(head).take_while(|at| unproved.contains(at)).any(|at| stored_twice.contains(&at));
                if !was_void {
                    self.remove_lineage(&mut unproved, head);
                }
            }
        }
        unproved
    }

    fn remove_lineage(&self, blocks: &mut BTreeSet<Ref>, last: Ref) {
        let mut next = Some(last);
        while let Some(at) = next
            && blocks.remove(&at)
        {
            next = self.prev(at, &self.record(at));
        }
    }
}

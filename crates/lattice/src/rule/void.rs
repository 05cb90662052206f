//! Dropping the blocks that only a replaced ledger key vouched for.
//!
//! Until a node hears of a handover it takes any block that the old key names, so a thief of that key can make it hold
//! payments that nobody signed. Once the new key's repeats count, every block from before the handover needs its owner's
//! signature or a checkpoint that stands. One that has neither becomes *void*. The store is append-only, so it keeps its
//! number, but it cannot be found and takes no part in the rule. If it is genuine it can arrive again, with a proof.

use std::collections::{BTreeMap, BTreeSet};

use super::Lattice;
use crate::{BlockStore, Fields, LocalBody, Ref};

impl<S: BlockStore> Lattice<S> {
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
    pub(super) fn unproved_since_handover(&self) -> BTreeSet<Ref> {
        let Some(carrier) = self.checkpoints.handover else { return BTreeSet::new() };
        let first_later = self.store.blocks_before(carrier);
        let winners = self.unanchored.iter().flat_map(|account| self.unanchored(*account));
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

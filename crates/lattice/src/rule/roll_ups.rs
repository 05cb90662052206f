//! Counting a [`RollUp`], and the *gap* that it leaves: the checkpoints that count and are not held.
//!
//! **Invariant:** verdicts and balances are those of the last checkpoint that counts, gaps or not. Whatever needs one checkpoint of a gap finds
//! none until the gap is *filled*, which is when all its checkpoints are held. The lattice is then as if it had counted them one by one.
//!
//! Checkpoints that are not the ones which a roll-up stood for are an equivocation. A new ledger key voids every roll-up, since a
//! thief of the old one could have signed false heads between true hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Lattice;
use super::anchor::Attempt;
use crate::{BlockId, BlockStore, Hash, Ref, RollUp, RollUpHeads};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct RollUps {
    /// Those that are held and do not count, by their first numbers and their places in the store.
    waiting: BTreeMap<(u64, u32), RollUp>,
    /// By their last numbers.
    gaps: BTreeMap<u64, Gap>,
    /// The gaps that have got a checkpoint since they were last looked at.
    touched: BTreeSet<u64>,
    /// Whether any has counted since every verdict was last worked out from the store.
    has_counted: bool,
    /// How far the one at this place in the store got.
    #[serde(skip)]
    pub attempt: Option<(u32, Attempt)>,
    #[serde(skip)]
    pub are_taken: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Gap {
    /// Its first number. The roll-up's earlier checkpoints had counted by themselves.
    from: u64,
    roll_up: RollUp,
    /// Where in the store that is.
    index: u32,
}

impl RollUps {
    /// Where in the store those are that do not count.
    pub fn waiting(&self) -> impl Iterator<Item = u32> {
        self.waiting.keys().map(|(_, index)| *index)
    }

    /// The first gap that ends at this number or later.
    fn gap_from(&self, number: u64) -> Option<&Gap> {
        self.gaps.range(number..).next().map(|(_, gap)| gap)
    }

    fn gap_at(&self, number: u64) -> Option<&Gap> {
        self.gap_from(number).filter(|gap| gap.from <= number)
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Lets bundles bring it roll-ups. The ledger and the agency take none, since they read every checkpoint.
    pub fn take_roll_ups(&mut self) {
        self.checkpoints.roll_ups.are_taken = true;
    }

    /// Whether [`Lattice::take_roll_ups`] has been called.
    pub fn takes_roll_ups(&self) -> bool {
        self.checkpoints.roll_ups.are_taken
    }

    /// Holds an authentic roll-up with its heads. False if it is no news.
    pub fn insert_roll_up(&mut self, roll_up: &RollUp, heads: &[BlockId]) -> bool {
        match heads.iter().map(|head| self.find(head)).collect::<Option<Vec<Ref>>>() {
            Some(held) => self.insert_roll_up_of(roll_up, RollUpHeads::Held(&held)),
            None => self.insert_roll_up_of(roll_up, RollUpHeads::Named(heads)),
        }
    }

    /// The same without the look-ups, for a caller that knows whether the heads are held, and where.
    pub fn insert_roll_up_of(&mut self, roll_up: &RollUp, heads: RollUpHeads) -> bool {
        let is_waiting = self.checkpoints.roll_ups.waiting.values().any(|other| other == roll_up);
        if is_waiting || self.counted_hash(roll_up.last) == Some(roll_up.hash) {
            return false;
        }
        self.store.push_roll_up(roll_up, heads);
        self.hold_roll_up(roll_up, self.store.checkpoints() - 1);
        true
    }

    /// The roll-ups that have left gaps, oldest first.
    pub fn unfilled_roll_ups(&self) -> impl Iterator<Item = &RollUp> {
        self.checkpoints.roll_ups.gaps.values().map(|gap| &gap.roll_up)
    }

    /// How many checkpoints are in gaps.
    pub fn missing_checkpoints(&self) -> u64 {
        self.checkpoints.roll_ups.gaps.values().map(|gap| gap.roll_up.last + 1 - gap.from).sum()
    }

    /// Whether the checkpoint with this number is in a gap.
    pub fn is_in_gap(&self, number: u64) -> bool {
        self.checkpoints.roll_ups.gap_at(number).is_some()
    }

    /// Whether all these checkpoints count, and none is in a gap.
    pub fn counts_singly(&self, numbers: &RangeInclusive<u64>) -> bool {
        *numbers.end() <= self.last_before_gap(numbers.start() - 1)
    }

    /// Whether it is known what had been anchored at a checkpoint that counts. In a gap, that is only at its end.
    pub fn knows_state_at(&self, number: u64) -> bool {
        self.checkpoints.roll_ups.gap_at(number).is_none_or(|gap| gap.roll_up.last == number)
    }

    /// The hash of the checkpoint with this number, if it counts and that is known. Before the first it is zeros.
    pub fn counted_hash(&self, number: u64) -> Option<Hash> {
        let (last, last_hash) = self.last_checkpoint();
        if number >= last {
            return if number == last { Some(last_hash) } else { None };
        }
        match self.checkpoints.roll_ups.gap_at(number) {
            Some(gap) if gap.roll_up.last == number => Some(gap.roll_up.hash),
            Some(_) => None,
            None if number == 0 => Some(Hash::default()),
            None => Some(self.checkpoints_numbered(number).next()?.hash(&self.network)),
        }
    }

    /// The last head that these checkpoints anchor in each account, in order of [`crate::Acct`]. They must count.
    pub fn last_heads(&self, numbers: RangeInclusive<u64>) -> Vec<Ref> {
        self.last_of_each_account(numbers.flat_map(|number| self.heads_anchored_by(number)))
    }

    /// [`Lattice::provable_checkpoints_after`] for a peer that takes roll-ups. Each gap's stands for all its checkpoints.
    pub fn checkpoints_and_roll_ups_after(&self, number: u64) -> Box<dyn Iterator<Item = u32> + '_> {
        let number = self.first_to_show(number);
        if self.checkpoints.roll_ups.gap_from(number.saturating_add(1)).is_none() {
            return Box::new(self.provable_checkpoints_after(number));
        }
        let counted = (number + 1..=self.last_checkpoint().0).filter_map(|number| {
            match self.checkpoints.roll_ups.gap_from(number).filter(|gap| gap.roll_up.first <= number) {
                Some(gap) if gap.roll_up.last == number => Some(gap.index),
                Some(_) => None,
                None => Some(self.counted_index(number)),
            }
        });
        Box::new(counted.chain(self.pending_after(number)))
    }

    /// The last checkpoint that counts with no gap between `number` and it.
    pub(super) fn last_before_gap(&self, number: u64) -> u64 {
        let gap = self.checkpoints.roll_ups.gap_from(number.saturating_add(1));
        gap.map_or(self.last_checkpoint().0, |gap| number.max(gap.from - 1))
    }

    /// Whether a number is in a gap, and is not its first. [`Lattice::heads_anchored_by`] gives all the heads at the first.
    pub(super) fn is_later_in_gap(&self, number: u64) -> bool {
        self.checkpoints.roll_ups.gap_at(number).is_some_and(|gap| gap.from < number)
    }

    pub(super) fn hold_roll_up(&mut self, roll_up: &RollUp, index: u32) {
        if roll_up.last > self.last_checkpoint().0 {
            self.checkpoints.roll_ups.waiting.insert((roll_up.first, index), *roll_up);
        } else if self.counted_hash(roll_up.last).is_some_and(|hash| hash != roll_up.hash) {
            self.note_equivocation(roll_up.last);
        }
    }

    /// A checkpoint with this number and hash has come. It may be one of a gap's.
    pub(super) fn offer_to_gap(&mut self, number: u64, hash: &Hash) {
        let Some(&Gap { roll_up, .. }) = self.checkpoints.roll_ups.gap_at(number) else { return };
        self.checkpoints.roll_ups.touched.insert(roll_up.last);
        if number == roll_up.last && *hash != roll_up.hash {
            self.note_equivocation(number);
        }
    }

    /// The roll-up that has the next checkpoint, and its place in the store. One that overlaps a gap is dropped.
    pub(super) fn next_roll_up(&mut self) -> Option<(RollUp, u32)> {
        let counted = self.last_checkpoint().0;
        while let Some((&(first, index), &roll_up)) = self.checkpoints.roll_ups.waiting.first_key_value()
            && first <= counted + 1
        {
            if roll_up.last > counted && self.counts_singly(&(first..=counted)) {
                return Some((roll_up, index));
            }
            self.checkpoints.roll_ups.waiting.remove(&(first, index));
            if roll_up.last <= counted {
                self.hold_roll_up(&roll_up, index);
            }
        }
        None
    }

    /// Counts it, if all that it needs is held.
    pub(super) fn count_roll_up(&mut self, roll_up: RollUp, index: u32) -> bool {
        let from = self.last_checkpoint().0 + 1;
        if self.counted_hash(roll_up.first - 1) != Some(roll_up.prev) {
            self.note_equivocation(roll_up.first - 1);
            return false;
        }
        if self.is_named_otherwise(roll_up.last, &roll_up.hash) {
            self.note_equivocation(roll_up.last);
            return false;
        }
        let mut attempt = match self.checkpoints.roll_ups.attempt.take() {
            Some((tried, attempt)) if tried == index => attempt,
            _ => Attempt::new(self.store.checkpoint_by_refs(index)),
        };
        if self.try_to_anchor(&mut attempt).is_none() {
            if attempt.is_contradicted() {
                self.note_equivocation(from);
            }
            self.checkpoints.roll_ups.attempt = Some((index, attempt));
            return false;
        }
        self.checkpoints.skip_to(&roll_up, index);
        let roll_ups = &mut self.checkpoints.roll_ups;
        roll_ups.waiting.remove(&(roll_up.first, index));
        roll_ups.gaps.insert(roll_up.last, Gap { from, roll_up, index });
        roll_ups.has_counted = true;
        let held = self.checkpoints.pending.range((from, Hash::default())..=(roll_up.last, Hash::MAX));
        for (number, hash) in Vec::from_iter(held.map(|(key, _)| *key)) {
            self.offer_to_gap(number, &hash);
        }
        if self.has_false_name(from..=roll_up.last) {
            self.note_equivocation(from);
        }
        true
    }

    /// Fills each gap whose checkpoints are all held by now.
    pub(super) fn fill_gaps(&mut self) {
        while let Some(last) = self.checkpoints.roll_ups.touched.pop_first() {
            let gap = self.checkpoints.roll_ups.gaps[&last];
            let Some((chain, prev)) = self.held_chain(&gap) else { continue };
            match self.heads_if_true(&gap, &chain, prev) {
                Some(heads) => self.fill(&gap, &chain, heads),
                None => self.note_equivocation(gap.from),
            }
        }
    }

    /// For a new ledger key. Forgets every roll-up, and returns the last checkpoint before the first gap.
    pub(super) fn void_roll_ups(&mut self) -> u64 {
        let (last, are_taken) = (self.last_before_gap(0), self.takes_roll_ups());
        if self.checkpoints.roll_ups.has_counted {
            self.begin_switch();
        }
        self.checkpoints.roll_ups = RollUps { are_taken, ..RollUps::default() };
        last
    }

    /// The hashes and places in the store of the checkpoints that lead to a gap's last hash, in order, and the hash before them.
    fn held_chain(&self, gap: &Gap) -> Option<(Vec<(Hash, u32)>, Hash)> {
        let (mut chain, mut hash) = (Vec::new(), gap.roll_up.hash);
        for number in (gap.from..=gap.roll_up.last).rev() {
            let index = *self.checkpoints.pending.get(&(number, hash))?;
            chain.push((hash, index));
            hash = self.store.checkpoint_by_refs(index).0.prev;
        }
        chain.reverse();
        Some((chain, hash))
    }

    /// The heads of each of those checkpoints, unless they contradict the roll-up, the checkpoints before them, or a named winner.
    fn heads_if_true(&self, gap: &Gap, chain: &[(Hash, u32)], prev: Hash) -> Option<Vec<Vec<Ref>>> {
        let is_named_otherwise = (gap.from..).zip(chain).any(|(number, it)| self.is_named_otherwise(number, &it.0));
        if is_named_otherwise || self.counted_hash(gap.from - 1) != Some(prev) {
            return None;
        }
        let heads: Vec<Vec<Ref>> =
            chain.iter().map(|(_, index)| self.heads_if_anchored(*index)).collect::<Option<_>>()?;
        let earlier = (gap.roll_up.first..gap.from).flat_map(|number| self.heads_anchored_by(number));
        let last_heads = self.last_of_each_account(earlier.chain(heads.iter().flatten().copied()));
        let rolled_up = self.last_of_each_account(self.heads_if_anchored(gap.index)?.into_iter());
        if last_heads == rolled_up { Some(heads) } else { None }
    }

    fn heads_if_anchored(&self, index: u32) -> Option<Vec<Ref>> {
        let (checkpoint, mut heads) = self.store.checkpoint_by_refs(index);
        for head in &checkpoint.heads {
            heads.push(self.find(head)?);
        }
        if heads.iter().all(|at| at.0 < self.len() && self.is_anchored(*at)) { Some(heads) } else { None }
    }

    fn fill(&mut self, gap: &Gap, chain: &[(Hash, u32)], heads: Vec<Vec<Ref>>) {
        self.checkpoints.roll_ups.gaps.remove(&gap.roll_up.last);
        for ((number, (hash, index)), heads) in (gap.from..).zip(chain).zip(heads) {
            self.checkpoints.pending.remove(&(number, *hash));
            self.checkpoints.counted[number as usize - 1] = *index;
            for account in Vec::from_iter(heads.into_iter().map(|at| self.fields(at).account)) {
                if u64::from(self.of(account).anchored_by) < number {
                    self.of_mut(account).anchored_by = number as u32;
                }
            }
        }
    }

    fn last_of_each_account(&self, heads: impl Iterator<Item = Ref>) -> Vec<Ref> {
        let mut heads = Vec::from_iter(heads.map(|at| (self.fields(at), at)).map(|(it, at)| (it.account, it.seq, at)));
        heads.sort_unstable();
        heads.chunk_by(|a, b| a.0 == b.0).map(|of_account| of_account[of_account.len() - 1].2).collect()
    }
}

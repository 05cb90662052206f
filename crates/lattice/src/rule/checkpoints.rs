//! Which checkpoints are held, and which of them count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::Lattice;
use super::anchor::Attempt;
use super::roll_ups::RollUps;
use super::snapshot::{put, put_ascending, take, take_ascending};
use crate::{Acct, BlockId, BlockStore, Chain, Checkpoint, Hash, Ref, RollUp};

/// The most blocks that go with one push of the latest checkpoints.
pub const RECENTLY_ANCHORED: usize = 1 << 14;
/// The feed's steps have no more blocks than this, unless a single checkpoint has. So many fit a push with room to spare.
pub const STEP_BLOCKS: usize = 4096;
/// The blocks of the latest checkpoints are remembered, up to this many. That is over two minutes of the peak.
const RECENT_BLOCKS: usize = 4 * RECENTLY_ANCHORED;
/// And of no more checkpoints than this.
const RECENT_CHECKPOINTS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checkpoints {
    /// Where in the store those that count are. Each number of a gap has its roll-up's place.
    #[serde(skip)]
    pub counted: Vec<u32>,
    last_hash: Hash,
    /// Those that are held and do not count, or are in a gap that is not filled, by number and hash.
    pub pending: BTreeMap<(u64, Hash), u32>,
    /// The lowest number that the ledger is known to have signed twice.
    equivocation: Option<u64>,
    #[serde(skip)]
    next: Option<Attempt>,
    recent: Recent,
    /// Where in the store the checkpoint is that carries the handover which the network follows.
    pub handover: Option<u32>,
    pub is_switching: bool,
    pub resets: u32,
    pub roll_ups: RollUps,
}

impl Checkpoints {
    /// Where in the store all are that have not been voided.
    pub fn held(&self) -> impl Iterator<Item = u32> {
        let counted = self.counted.chunk_by(|a, b| a == b).map(|same| same[0]);
        counted.chain(self.pending.values().copied()).chain(self.roll_ups.waiting())
    }

    pub fn has_uncounted(&self) -> bool {
        !self.pending.is_empty() || self.roll_ups.waiting().next().is_some()
    }

    /// Counts all that is left of the roll-up at this place in the store.
    pub fn skip_to(&mut self, roll_up: &RollUp, index: u32) {
        self.counted.resize(roll_up.last as usize, index);
        (self.last_hash, self.recent, self.next) = (roll_up.hash, Recent::default(), None);
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put(out, self);
        put_ascending(out, self.counted.iter().copied());
    }

    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let rest = take(bytes)?;
        Some(Self { counted: take_ascending(bytes, |index| index)?, ..rest })
    }
}

/// A held checkpoint, with local numbers in the place of the heads that are held.
pub struct ResolvedCheckpoint {
    /// It has only the other heads.
    pub checkpoint: Checkpoint,
    /// The hash of the whole checkpoint.
    pub hash: Hash,
    /// In no particular order.
    pub held: Vec<Ref>,
    /// Set if it is a roll-up. `checkpoint` then has its first number and its signature, and `hash` is that of its last.
    pub roll_up: Option<RollUp>,
}

impl ResolvedCheckpoint {
    /// That of a roll-up with these heads, of which `others` are not held.
    pub fn of_roll_up(roll_up: RollUp, held: Vec<Ref>, others: Vec<BlockId>) -> Self {
        let RollUp { first, prev, hash, signature, .. } = roll_up;
        let checkpoint = Checkpoint { number: first, prev, heads: others, signature, handover: None };
        Self { checkpoint, hash, held, roll_up: Some(roll_up) }
    }
}

/// What each of the latest checkpoints anchored, oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Recent {
    anchored: VecDeque<Vec<Ref>>,
    blocks: usize,
}

impl Recent {
    fn add(&mut self, anchored: Vec<Ref>) {
        self.blocks += anchored.len();
        self.anchored.push_back(anchored);
        while self.blocks > RECENT_BLOCKS || self.anchored.len() > RECENT_CHECKPOINTS {
            self.blocks -= self.anchored.pop_front().map_or(0, |oldest| oldest.len());
        }
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Holds a checkpoint. False if it was held already, has the number 0, or a handover has made it void.
    pub fn insert_checkpoint(&mut self, checkpoint: &Checkpoint) -> bool {
        let is_new = match &checkpoint.handover {
            _ if checkpoint.is_roll_up() => false,
            Some(handover) if handover.replaces(&self.network) => true,
            Some(old)
                if old.successors.last().map(|it| &it.key) != Some(self.network.ledger_for(checkpoint.number)) =>
            {
                false
            }
            _ => {
                !self.holds_checkpoint(checkpoint.number, &checkpoint.hash(&self.network))
                    && !self.is_old_rival(checkpoint)
            }
        };
        if !is_new {
            return false;
        }
        let heads: Option<Vec<Ref>> = checkpoint.heads.iter().map(|head| self.find(head)).collect();
        self.store.push_checkpoint(checkpoint, heads.as_deref());
        self.note_checkpoint(checkpoint, self.store.checkpoints() - 1);
        true
    }

    /// The number and hash of the last checkpoint that counts; zeros if none does.
    pub fn last_checkpoint(&self) -> (u64, Hash) {
        (self.checkpoints.counted.len() as u64, self.checkpoints.last_hash)
    }

    /// Where in the store the checkpoint with this number is, which must count. In a gap, that is its roll-up's place.
    pub fn counted_index(&self, number: u64) -> u32 {
        self.checkpoints.counted[number as usize - 1]
    }

    /// The checkpoints held with this number: one that counts first, and more than one only in an equivocation.
    /// In a gap there may be none, though the number counts.
    pub fn checkpoints_numbered(&self, number: u64) -> impl Iterator<Item = Checkpoint> {
        let index = if self.is_in_gap(number) { None } else { number.checked_sub(1) };
        let counted = index.and_then(|index| self.checkpoints.counted.get(usize::try_from(index).ok()?));
        let pending = self.checkpoints.pending.range((number, Hash::default())..=(number, Hash::MAX));
        counted.into_iter().chain(pending.map(|(_, index)| index)).map(|index| self.store.checkpoint(*index))
    }

    /// Where in the store the checkpoints after `number` are, those that count first, each kind in order. They end at a gap.
    pub fn checkpoints_after(&self, number: u64) -> impl Iterator<Item = u32> {
        let number = self.first_to_show(number);
        let end = self.last_before_gap(number);
        let counted = self.checkpoints.counted[..end as usize].iter().copied();
        let pending = self.pending_after(if end < self.last_checkpoint().0 { u64::MAX } else { number });
        counted.skip(usize::try_from(number).unwrap_or(usize::MAX)).chain(pending)
    }

    /// The number after which to show checkpoints to a device that has counted up to `number`. Only both sides of an
    /// equivocation show it to one that has counted one of them.
    pub(super) fn first_to_show(&self, number: u64) -> u64 {
        self.equivocation().map_or(number, |equivocation| number.min(equivocation.saturating_sub(1)))
    }

    pub(super) fn pending_after(&self, number: u64) -> impl Iterator<Item = u32> {
        let later = self.checkpoints.pending.range((number.saturating_add(1), Hash::default())..);
        later.filter(|((number, _), _)| !self.is_in_gap(*number)).map(|(_, index)| *index)
    }

    /// Those of [`Lattice::checkpoints_after`] that a peer could be shown to be authentic.
    pub fn provable_checkpoints_after(&self, number: u64) -> impl Iterator<Item = u32> {
        let Checkpoints { counted, pending, .. } = &self.checkpoints;
        let old = pending.iter().filter(|((number, _), _)| self.network.is_before_handover(*number));
        let mut unprovable: BTreeSet<u32> = old.map(|(_, index)| *index).collect();
        unprovable.extend(&counted[self.last_provable_checkpoint() as usize..]);
        self.checkpoints_after(number).filter(move |index| !unprovable.contains(index))
    }

    /// Reads the checkpoint at this place in the store. Unlike the store's own read, it needs no block's hash.
    pub fn resolve_checkpoint(&self, index: u32) -> ResolvedCheckpoint {
        let (mut checkpoint, mut held) = self.store.checkpoint_by_refs(index);
        if checkpoint.is_roll_up() {
            checkpoint.heads.retain(|head| self.find(head).inspect(|at| held.push(*at)).is_none());
            return ResolvedCheckpoint::of_roll_up(self.store.roll_up(index), held, checkpoint.heads);
        }
        let counted = usize::try_from(checkpoint.number).ok().and_then(|number| number.checked_sub(1));
        let hash = match counted.and_then(|place| self.checkpoints.counted.get(place..)) {
            Some(&[counted, next, ..]) if counted == index && !self.is_in_gap(checkpoint.number + 1) => {
                self.store.checkpoint_by_refs(next).0.prev
            }
            _ => self.store.checkpoint(index).hash(&self.network),
        };
        checkpoint.heads.retain(|head| self.find(head).inspect(|at| held.push(*at)).is_none());
        ResolvedCheckpoint { checkpoint, hash, held, roll_up: None }
    }

    /// The checkpoint that names an account's last anchored block, and those after it as far as a signature.
    pub fn last_anchor(&self, account: Acct) -> Option<Vec<Checkpoint>> {
        let number = self.of(account).anchored_by.into();
        if self.is_switching() || self.is_in_gap(number) {
            return None;
        }
        let mut chain = vec![self.checkpoints_numbered(number).next()?];
        while let Some(last) = chain.last().filter(|last| !last.is_signed()) {
            let hash = last.hash(&self.network);
            let mut rivals = self.checkpoints_numbered(last.number + 1);
            chain.push(rivals.find(|next| next.prev == hash && next.heads.len() <= Chain::FEW_HEADS)?);
        }
        Some(chain)
    }

    /// The numbers and hashes of the checkpoints that are held and do not count, in order.
    pub fn pending_checkpoints(&self) -> impl DoubleEndedIterator<Item = (u64, Hash)> {
        self.checkpoints.pending.keys().copied().filter(|(number, _)| !self.is_in_gap(*number))
    }

    /// The ids that keep the next checkpoint from counting, if that is held. Their accounts' past may be missing too.
    pub fn missing_for_checkpoint(&self) -> impl Iterator<Item = BlockId> {
        self.checkpoints.next.iter().flat_map(Attempt::needs).filter(|id| self.find(id).is_none())
    }

    /// Whether this very checkpoint is held.
    pub fn holds_checkpoint(&self, number: u64, hash: &Hash) -> bool {
        (number, *hash) == self.last_checkpoint() && !self.is_in_gap(number)
            || self.checkpoints.pending.contains_key(&(number, *hash))
            || self.checkpoints_numbered(number).next().is_some_and(|held| held.hash(&self.network) == *hash)
    }

    /// The blocks that the checkpoints after this number anchored, unless that is too far back to remember.
    pub fn anchored_since(&self, number: u64) -> Option<impl Iterator<Item = Ref>> {
        let (recent, wanted) = (&self.checkpoints.recent.anchored, self.last_checkpoint().0.checked_sub(number)?);
        Some(recent.range(recent.len().checked_sub(usize::try_from(wanted).ok()?)?..).flatten().copied())
    }

    /// How many blocks the ledger's next checkpoint should have, of the `most` that it may. The feed cannot split a checkpoint,
    /// so each must fit a step, unless more is waiting than steps could bring.
    pub fn blocks_for_checkpoint(&self, most: usize) -> usize {
        if self.provisional() as usize <= RECENT_BLOCKS { most.min(STEP_BLOCKS) } else { most }
    }

    /// The blocks that one checkpoint anchored. It is empty if that is too far back to remember.
    pub fn anchored_by(&self, number: u64) -> &[Ref] {
        let age = self.last_checkpoint().0.checked_sub(number).and_then(|age| usize::try_from(age).ok());
        age.and_then(|age| self.checkpoints.recent.anchored.iter().nth_back(age)).map_or(&[], Vec::as_slice)
    }

    /// The heads that a checkpoint which counts has anchored, in no particular order. It seldom needs a block's hash.
    ///
    /// All of a gap's are given for its first number. So a scan is right wherever [`Lattice::knows_state_at`] holds, even if the gap is filled meanwhile.
    pub fn heads_anchored_by(&self, number: u64) -> Vec<Ref> {
        if self.is_later_in_gap(number) {
            return Vec::new();
        }
        let (checkpoint, mut heads) = self.store.checkpoint_by_refs(self.counted_index(number));
        heads.extend(checkpoint.heads.iter().filter_map(|head| self.find(head)));
        // A new ledger key repeats the heads of both sides of an equivocation, and some of those lose.
        heads.retain(|at| self.is_anchored(*at));
        heads
    }

    /// How many of an account's blocks were anchored up to a checkpoint. This reads back to the last that has a head of it.
    /// [`Lattice::knows_state_at`] must hold.
    pub fn anchored_as_of(&self, account: Acct, number: u64) -> u32 {
        let heads = (1..=number.min(self.last_checkpoint().0)).rev().flat_map(|number| self.heads_anchored_by(number));
        heads.map(|at| self.fields(at)).find(|head| head.account == account).map_or(0, |head| head.seq + 1)
    }

    /// The lowest number that the ledger signed twice. No checkpoint from there on starts to count.
    pub fn equivocation(&self) -> Option<u64> {
        self.checkpoints.equivocation
    }

    pub(super) fn note_checkpoint(&mut self, checkpoint: &Checkpoint, index: u32) {
        if checkpoint.handover.as_ref().is_some_and(|handover| handover.replaces(&self.network)) {
            self.follow_handover(checkpoint, index);
        }
        if checkpoint.is_roll_up() || !self.is_old_rival(checkpoint) {
            self.hold_checkpoint(checkpoint, index);
        }
    }

    pub(super) fn hold_checkpoint(&mut self, checkpoint: &Checkpoint, index: u32) {
        if checkpoint.is_roll_up() {
            return self.hold_roll_up(&self.store.roll_up(index), index);
        }
        if self.checkpoints_numbered(checkpoint.number).next().is_some() {
            self.note_equivocation(checkpoint.number);
        }
        let hash = checkpoint.hash(&self.network);
        self.checkpoints.pending.insert((checkpoint.number, hash), index);
        self.offer_to_gap(checkpoint.number, &hash);
    }

    fn is_old_rival(&self, checkpoint: &Checkpoint) -> bool {
        self.network.is_before_handover(checkpoint.number)
            && self.checkpoints_numbered(checkpoint.number).next().is_some()
    }

    /// Forgets those that count after number `stands`, and those up to number `pending_to` that do not count.
    pub(super) fn void_checkpoints(&mut self, stands: u64, pending_to: u64) {
        if stands < self.last_checkpoint().0 {
            let last_hash = self.checkpoints_numbered(stands).next().map(|last| last.hash(&self.network));
            self.checkpoints.counted.truncate(stands as usize);
            self.begin_switch();
            self.checkpoints.last_hash = last_hash.unwrap_or_default();
        }
        let Checkpoints { pending, equivocation, next, resets, .. } = &mut self.checkpoints;
        pending.retain(|(number, _), _| *number > pending_to);
        (*equivocation, *next, *resets) = (None, None, *resets + 1);
    }

    /// Counts the next checkpoint or a roll-up that has it, if that is held and so is all that it needs.
    pub(super) fn count_next_checkpoint(&mut self) -> bool {
        if self.equivocation().is_none()
            && let Some((roll_up, index)) = self.next_roll_up()
            && self.count_roll_up(roll_up, index)
        {
            return true;
        }
        let number = self.last_checkpoint().0 + 1;
        let next = self.checkpoints.pending.range((number, Hash::default())..=(number, Hash::MAX)).next();
        let Some((&(_, hash), &index)) = next.filter(|_| self.equivocation().is_none()) else { return false };
        let mut attempt =
            self.checkpoints.next.take().unwrap_or_else(|| Attempt::new(self.store.checkpoint_by_refs(index)));
        if attempt.checkpoint.prev != self.checkpoints.last_hash {
            match self.network.handover().filter(|carrier| number <= carrier.number) {
                // This node is on a side that parted even earlier than the agency knew. It fetches the whole chain again.
                Some(carrier) if carrier.number > 1 => self.void_checkpoints(0, carrier.number - 1),
                _ => self.note_equivocation(number - 1),
            }
            return false;
        }
        if self.is_named_otherwise(number, &hash) {
            self.note_equivocation(number);
            return false;
        }
        let Some(anchored) = self.try_to_anchor(&mut attempt) else {
            if attempt.contradicts_name() {
                self.note_equivocation(number);
            }
            self.checkpoints.next = Some(attempt);
            return false;
        };
        self.checkpoints.pending.remove(&(number, hash));
        self.checkpoints.counted.push(index);
        self.checkpoints.last_hash = hash;
        self.checkpoints.roll_ups.attempt.iter_mut().for_each(|(_, attempt)| attempt.forget_branches());
        if !self.is_switching() {
            self.checkpoints.recent.add(anchored);
        }
        if self.has_false_name(number..=number) {
            self.note_equivocation(number);
        }
        true
    }

    pub(super) fn forget_attempt(&mut self) {
        (self.checkpoints.next, self.checkpoints.roll_ups.attempt) = (None, None);
    }

    /// Keeps every verdict as it is, until the new ledger key's repeats count.
    pub(super) fn begin_switch(&mut self) {
        (self.checkpoints.recent, self.checkpoints.is_switching) = (Recent::default(), true);
    }

    pub(super) fn note_equivocation(&mut self, number: u64) {
        self.checkpoints.equivocation = Some(self.equivocation().map_or(number, |known| known.min(number)));
    }
}

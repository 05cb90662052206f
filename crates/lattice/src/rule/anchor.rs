//! Checkpoints: when one counts, and what becomes final when it does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{Lattice, Verdict};
use crate::{Acct, BlockId, Chain, Checkpoint, Hash, Ref, Shelf};

/// The blocks of the latest checkpoints are remembered, up to this many.
pub const RECENTLY_ANCHORED: usize = 1 << 14;
/// And of no more checkpoints than this.
const RECENT_CHECKPOINTS: usize = 64;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// The number of the last one that was pruned, or 0.
    floor: u64,
    /// Where on the shelf the later ones that count are.
    counted: Vec<u32>,
    last_hash: Hash,
    /// Those that are held and do not count, by number and hash.
    pending: BTreeMap<(u64, Hash), u32>,
    /// The lowest number that the ledger is known to have signed twice.
    schism: Option<u64>,
    next: Option<Attempt>,
    /// What each of the latest checkpoints anchored, and how many blocks that is in all.
    recent: (VecDeque<Vec<Ref>>, usize),
}

impl Checkpoints {
    pub fn after(floor: u64, last_hash: Hash) -> Self {
        Self { floor, last_hash, ..Self::default() }
    }

    /// Forgets those up to this one, which counts.
    pub fn raise_floor(&mut self, floor: u64) {
        self.counted.drain(..(floor - self.floor) as usize);
        self.floor = floor;
        let (recent, size) = &mut self.recent;
        *size -= recent.drain(..recent.len().saturating_sub(self.counted.len())).map(|old| old.len()).sum::<usize>();
    }
}

/// How far the next checkpoint got, so that one that waits a long time costs little each time it is tried.
struct Attempt {
    checkpoint: Checkpoint,
    heads_held: usize,
    obstacle: Option<Obstacle>,
}

enum Obstacle {
    Missing(BlockId),
    /// It would undo an anchor, so it never counts.
    Contradiction,
}

/// For each account that a checkpoint advances, the blocks that it would newly anchor, in order.
type Paths = BTreeMap<Acct, Vec<Ref>>;

impl<S: Shelf> Lattice<S> {
    /// Holds a checkpoint. False if it was held already, or is pruned.
    pub fn insert_checkpoint(&mut self, checkpoint: &Checkpoint) -> bool {
        if self.holds_checkpoint(checkpoint.number, &checkpoint.hash(&self.network)) {
            return false;
        }
        self.shelf.push_checkpoint(checkpoint);
        self.note_checkpoint(checkpoint, self.shelf.checkpoints() - 1);
        true
    }

    /// The number and hash of the last checkpoint that counts; zeros if none does.
    pub fn last_checkpoint(&self) -> (u64, Hash) {
        (self.checkpoints.floor + self.checkpoints.counted.len() as u64, self.checkpoints.last_hash)
    }

    /// The checkpoints held with this number: one that counts first, and more than one only in a schism.
    pub fn checkpoints_numbered(&self, number: u64) -> impl Iterator<Item = Checkpoint> {
        let index = number.checked_sub(self.checkpoints.floor + 1);
        let counted = index.and_then(|index| self.checkpoints.counted.get(usize::try_from(index).ok()?));
        let pending = self.checkpoints.pending.range((number, Hash::default())..=(number, Hash::MAX));
        counted.into_iter().chain(pending.map(|(_, index)| index)).map(|index| self.shelf.checkpoint(*index))
    }

    /// Where on the shelf the checkpoints after `number` are, those that count first, each kind in order.
    pub fn checkpoints_after(&self, number: u64) -> impl Iterator<Item = u32> {
        let Checkpoints { floor, counted, pending, schism, .. } = &self.checkpoints;
        // Only both sides of a schism show it to a device that has counted one of them.
        let number = schism.map_or(number, |schism| number.min(schism.saturating_sub(1)));
        let counted = counted.iter().skip(usize::try_from(number.saturating_sub(*floor)).unwrap_or(usize::MAX));
        counted.chain(pending.range((number.saturating_add(1), Hash::default())..).map(|(_, index)| index)).copied()
    }

    /// The checkpoint that names an account's last anchored block, and those after it as far as a signature.
    pub fn last_anchor(&self, account: Acct) -> Option<Vec<Checkpoint>> {
        let mut chain = vec![self.checkpoints_numbered(self.of(account).anchored_by.into()).next()?];
        while let Some(last) = chain.last().filter(|last| !last.is_signed()) {
            let hash = last.hash(&self.network);
            let mut rivals = self.checkpoints_numbered(last.number + 1);
            chain.push(rivals.find(|next| next.prev == hash && next.heads.len() <= Chain::FEW_HEADS)?);
        }
        Some(chain)
    }

    /// The numbers and hashes of the checkpoints that are held and do not count, in order.
    pub fn pending_checkpoints(&self) -> impl DoubleEndedIterator<Item = (u64, Hash)> {
        self.checkpoints.pending.keys().copied()
    }

    /// Whether this very checkpoint is held. One that is too old to tell is taken to be.
    pub fn holds_checkpoint(&self, number: u64, hash: &Hash) -> bool {
        (number, *hash) == self.last_checkpoint()
            || self
                .stamp
                .is_some_and(|stamp| number < stamp.number || (number, *hash) == (stamp.number, stamp.checkpoint))
            || self.checkpoints.pending.contains_key(&(number, *hash))
            || self.checkpoints_numbered(number).next().is_some_and(|held| held.hash(&self.network) == *hash)
    }

    /// The blocks that the checkpoints after this number anchored, unless that is too far back to remember.
    pub fn anchored_since(&self, number: u64) -> Option<impl Iterator<Item = Ref>> {
        let (recent, wanted) = (&self.checkpoints.recent.0, self.last_checkpoint().0.checked_sub(number)?);
        Some(recent.range(recent.len().checked_sub(usize::try_from(wanted).ok()?)?..).flatten().copied())
    }

    /// The lowest number that the ledger signed twice. No checkpoint from there on starts to count.
    pub fn schism(&self) -> Option<u64> {
        self.checkpoints.schism
    }

    pub(super) fn note_checkpoint(&mut self, checkpoint: &Checkpoint, index: u32) {
        let is_pruned = (1..=self.checkpoints.floor).contains(&checkpoint.number);
        if is_pruned || self.checkpoints_numbered(checkpoint.number).next().is_some() {
            self.note_schism(checkpoint.number);
        }
        self.checkpoints.pending.insert((checkpoint.number, checkpoint.hash(&self.network)), index);
    }

    /// Counts the next checkpoint, if it is held and so is all that it needs.
    pub(super) fn count_next_checkpoint(&mut self) -> bool {
        let number = self.last_checkpoint().0 + 1;
        let next = self.checkpoints.pending.range((number, Hash::default())..=(number, Hash::MAX)).next();
        let Some((&(_, hash), &index)) = next.filter(|_| self.schism().is_none()) else { return false };
        let mut attempt = self.checkpoints.next.take().unwrap_or_else(|| Attempt {
            checkpoint: self.shelf.checkpoint(index),
            heads_held: 0,
            obstacle: None,
        });
        if attempt.checkpoint.prev != self.checkpoints.last_hash {
            self.note_schism(number - 1);
            return false;
        }
        let Some(paths) = self.try_again(&mut attempt) else {
            self.checkpoints.next = Some(attempt);
            return false;
        };
        self.anchor(&paths);
        self.checkpoints.pending.remove(&(number, hash));
        self.checkpoints.counted.push(index);
        self.checkpoints.last_hash = hash;
        self.note_counted();
        let (recent, size) = &mut self.checkpoints.recent;
        recent.push_back(paths.into_values().flatten().collect());
        *size += recent.back().map_or(0, Vec::len);
        while *size > RECENTLY_ANCHORED || recent.len() > RECENT_CHECKPOINTS {
            *size -= recent.pop_front().map_or(0, |oldest| oldest.len());
        }
        true
    }

    fn note_schism(&mut self, number: u64) {
        self.checkpoints.schism = Some(self.schism().map_or(number, |known| known.min(number)));
    }

    fn try_again(&self, attempt: &mut Attempt) -> Option<Paths> {
        let heads = &attempt.checkpoint.heads;
        attempt.heads_held += heads[attempt.heads_held..].iter().take_while(|head| self.find(head).is_some()).count();
        let clear = match &attempt.obstacle {
            None => true,
            Some(Obstacle::Missing(id)) => self.find(id).is_some(),
            Some(Obstacle::Contradiction) => false,
        };
        if attempt.heads_held < heads.len() || !clear {
            return None;
        }
        let paths = heads.iter().map(|head| self.path_to(head)).collect::<Result<Paths, _>>();
        let connected = paths.and_then(|paths| self.would_connect(&paths).map(|()| paths));
        connected.map_err(|obstacle| attempt.obstacle = Some(obstacle)).ok()
    }

    fn path_to(&self, head: &BlockId) -> Result<(Acct, Vec<Ref>), Obstacle> {
        let mut at = self.find(head).ok_or(Obstacle::Missing(*head))?;
        let account = self.record(at).account;
        let anchored = self.of(account).anchored;
        let mut path = Vec::new();
        for _ in anchored..=head.seq {
            path.push(at);
            match self.prev(at, &self.record(at)) {
                Some(prev) => at = prev,
                None => self.block(at).prev_id().map_or(Ok(()), |id| Err(Obstacle::Missing(id)))?,
            }
        }
        if path.is_empty() || anchored > 0 && self.of(account).at(anchored - 1) != Some(at) {
            return Err(Obstacle::Contradiction);
        }
        path.reverse();
        Ok((account, path))
    }

    /// A block may wait only for ids that this very checkpoint kills, so look at the lattice as it would be.
    fn would_connect(&self, paths: &Paths) -> Result<(), Obstacle> {
        let would_die = |id: &BlockId| {
            let Some(account) = self.account(&id.account) else { return false };
            let anchor =
                id.seq.checked_sub(self.of(account).anchored).and_then(|at| paths.get(&account)?.get(at as usize));
            self.is_dead_or_pruned(id) || anchor.is_some_and(|anchor| self.record(*anchor).hash != id.hash)
        };
        let mut seen: BTreeSet<Ref> = paths.values().flatten().copied().filter(|at| !self.is_connected(*at)).collect();
        let mut queue: Vec<Ref> = seen.iter().copied().collect();
        while let Some(at) = queue.pop() {
            let block = self.block(at);
            for id in [block.prev_id(), block.source_id()].into_iter().flatten().filter(|id| !would_die(id)) {
                let need = self.find(&id).ok_or(Obstacle::Missing(id))?;
                if !self.is_connected(need) && seen.insert(need) {
                    queue.push(need);
                }
            }
        }
        Ok(())
    }

    fn anchor(&mut self, paths: &Paths) {
        let mut woken = Vec::new();
        for (&account, path) in paths {
            woken.extend(self.anchor_in(account, path));
        }
        self.wake(woken);
        self.take_effect();
        for (&account, path) in paths {
            for &at in path {
                let record = self.record(at);
                assert!(!matches!(self.standing(at).verdict, Verdict::Waiting | Verdict::Lost), "an anchor wins");
                self.standings.set_final(at, &record.hash);
                self.note_settled(at, &record);
                let balance = self.of(account).final_balance.saturating_add_signed(self.change(at));
                self.of_mut(account).final_balance = balance;
            }
            self.finalise_losers(account, self.of(account).anchored - path.len() as u32);
        }
    }

    /// Makes `path` win. Returns the waiting blocks that died, or whose wait may be over.
    fn anchor_in(&mut self, account: Acct, path: &[Ref]) -> Vec<Ref> {
        let from = self.of(account).anchored;
        let to = from + path.len() as u32;
        let agreed = path.iter().zip(self.winners_from(account, from)).take_while(|(a, b)| a == b).count();
        if agreed < path.len() {
            self.dethrone(account, from + agreed as u32);
            for &at in &path[agreed..] {
                self.enthrone(at, &self.record(at));
            }
            self.elect(account);
        }
        self.of_mut(account).anchored = to;
        self.of_mut(account).anchored_by = self.last_checkpoint().0 as u32 + 1;
        if self.of(account).height() == to {
            self.unanchored.remove(&account);
        }

        let first_at = |seq| (BlockId { account: self.address(account), seq, hash: Hash::default() }, Ref(0));
        let waiters = self.awaited.range(first_at(from)..first_at(to)).map(|(_, waiter)| *waiter);
        let dead = self.others.range((account, from, Hash::default())..(account, to, Hash::default()));
        waiters.chain(dead.map(|(_, at)| *at)).collect()
    }

    fn finalise_losers(&mut self, account: Acct, from: u32) {
        let others = self.others.range((account, from, Hash::default())..=(account, u32::MAX, Hash::MAX));
        for at in others.map(|(_, at)| *at).collect::<Vec<_>>() {
            if self.is_connected(at) {
                self.finalise_loser(at, &self.record(at));
            }
        }
    }
}

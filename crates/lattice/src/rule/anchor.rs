//! Anchoring: whether all that a checkpoint needs is held, and what becomes final when it counts.

use std::collections::{BTreeMap, BTreeSet};

use super::{Lattice, Verdict};
use crate::{Acct, BlockId, BlockStore, Checkpoint, Hash, Ref};

/// How far the next checkpoint got, so that one that waits a long time costs little each time it is tried.
pub(super) struct Attempt {
    pub checkpoint: Checkpoint,
    heads_held: usize,
    obstacle: Option<Obstacle>,
}

impl Attempt {
    pub fn new(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, heads_held: 0, obstacle: None }
    }
}

enum Obstacle {
    Missing(BlockId),
    /// It would undo an anchor, so it never counts.
    Contradiction,
}

/// For each account that a checkpoint advances, the blocks that it would newly anchor, in order.
type Paths = BTreeMap<Acct, Vec<Ref>>;

impl<S: BlockStore> Lattice<S> {
    /// What the checkpoint would anchor, once nothing stands in its way.
    pub(super) fn try_again(&self, attempt: &mut Attempt) -> Option<Paths> {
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
            self.is_dead(id) || anchor.is_some_and(|anchor| self.record(*anchor).hash != id.hash)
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

    pub(super) fn anchor(&mut self, paths: &Paths) {
        let mut woken = Vec::new();
        for (&account, path) in paths {
            woken.extend(self.anchor_in(account, path));
        }
        self.wake(woken);
        self.take_effect();
        for (&account, path) in paths {
            for &at in path {
                let record = self.record(at);
                assert!(!matches!(self.status(at).verdict, Verdict::Waiting | Verdict::Lost), "an anchor wins");
                self.statuses.set_final(at, &record.hash);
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

//! Steps 3 and 4. What a checkpoint anchors, and what becomes final when it counts.
//!
//! Each anchored block is settled once, in causal order. A send is judged by its account's settled balance, and is
//! final from then on. A receive adds to that balance when both it and its source are anchored, less what
//! the `lien` of later sends keeps back.

use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;

use super::Lattice;
use super::order::CausalOrder;
use super::outcome::Outcome;
use crate::{Acct, BlockId, BlockStore, Checkpoint, Fields, LocalBody, Ref};

/// So many blocks are fetched from memory together. A roll-up has too many for the processor's caches.
const PREFETCHED: usize = 128;

/// How far the next checkpoint got, so that one that waits a long time costs little each time it is tried.
pub(super) struct Attempt {
    /// Without the heads in `held`, which count as its first.
    pub checkpoint: Checkpoint,
    held: Vec<Ref>,
    /// For each of its first heads: the account, and the blocks that it would newly anchor there, in order.
    branches: Vec<(Acct, Vec<Ref>)>,
    /// Why the head after those has no branch yet.
    obstacle: Option<Obstacle>,
}

enum Obstacle {
    Missing(BlockId),
    /// The checkpoint would undo an anchor, so it never counts; unless it is a repeat, whose head is then skipped.
    Contradiction,
    /// It would anchor the rival of a named winner, which is an equivocation.
    NamedRival,
}

impl Attempt {
    /// Takes what [`BlockStore::checkpoint_by_refs`] gives.
    pub fn new((checkpoint, held): (Checkpoint, Vec<Ref>)) -> Self {
        Self { checkpoint, held, branches: Vec::new(), obstacle: None }
    }

    pub fn contradicts_name(&self) -> bool {
        matches!(self.obstacle, Some(Obstacle::NamedRival))
    }

    /// Another checkpoint has counted, so the branches so far are out of date. What was missing still is.
    pub fn forget_branches(&mut self) {
        self.branches.clear();
    }

    /// Whether it would undo an anchor or a name.
    pub fn is_contradicted(&self) -> bool {
        matches!(self.obstacle, Some(Obstacle::Contradiction | Obstacle::NamedRival))
    }

    /// Ids that the checkpoint needs. All that it needs and is not held is among them, or in their accounts' past.
    pub fn needs(&self) -> impl Iterator<Item = BlockId> {
        let obstacle = if let Some(Obstacle::Missing(id)) = self.obstacle { Some(id) } else { None };
        let tried = (self.branches.len() + 1).saturating_sub(self.held.len());
        obstacle.into_iter().chain(self.checkpoint.heads.iter().skip(tried).copied())
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Anchors all that a checkpoint names, if that is held by now. Returns those blocks.
    /// While the lattice is switching, it only waits for them.
    pub(super) fn try_to_anchor(&mut self, attempt: &mut Attempt) -> Option<Vec<Ref>> {
        match attempt.obstacle {
            Some(Obstacle::Missing(id)) => _ = self.find(&id)?,
            Some(Obstacle::Contradiction | Obstacle::NamedRival) => return None,
            None => {}
        }
        let may_skip = self.is_switching() || self.network.is_repeat(attempt.checkpoint.number);
        let is_roll_up = attempt.checkpoint.is_roll_up();
        for index in attempt.branches.len()..attempt.held.len() + attempt.checkpoint.heads.len() {
            if index % PREFETCHED == 0 {
                let next = attempt.held.iter().skip(index).take(PREFETCHED).take_while(|at| at.0 < self.len());
                self.prefetch(&Vec::from_iter(next.copied()));
            }
            let head = match attempt.held.get(index) {
                Some(at) if at.0 < self.len() => Ok(*at),
                // A replay can meet a checkpoint before heads that arrived after it.
                Some(at) => Err(Obstacle::Missing(self.id(*at))),
                None => {
                    let id = attempt.checkpoint.heads[index - attempt.held.len()];
                    self.find(&id).ok_or(Obstacle::Missing(id))
                }
            };
            let branch = head.and_then(|head| match self.branch_to(head) {
                // Some of a roll-up's checkpoints may have counted by themselves.
                Err(Obstacle::Contradiction) if may_skip || is_roll_up && self.is_anchored(head) => {
                    Ok((self.fields(head).account, Vec::new()))
                }
                branch => branch,
            });
            attempt.branches.push(branch.map_err(|obstacle| attempt.obstacle = Some(obstacle)).ok()?);
        }
        attempt.branches.retain(|(_, branch)| !branch.is_empty() && !self.is_switching());
        Some(self.anchor(&attempt.branches))
    }

    /// Waits for these blocks' accounts to come from memory all at once. Anchoring would wait for each in turn.
    fn prefetch(&self, blocks: &[Ref]) {
        self.store.warm(blocks);
        let accounts: Vec<Acct> = blocks.iter().map(|at| self.fields(*at).account).collect();
        black_box(
            accounts
                .iter()
                .map(|it| self.of(*it))
                .fold(0, |sum, it| sum ^ it.settled_balance ^ u64::from(it.anchored ^ it.chain.len())),
        );
        black_box(accounts.iter().filter_map(|account| self.unanchored(*account).first()).max());
    }

    fn branch_to(&self, mut at: Ref) -> Result<(Acct, Vec<Ref>), Obstacle> {
        let Fields { account, seq, .. } = self.fields(at);
        let anchored = self.anchored(account);
        if let Some(winners) = seq.checked_sub(anchored).and_then(|last| self.unanchored(account).get(..=last as usize))
            && winners.last() == Some(&at)
        {
            return Ok((account, winners.to_vec()));
        }
        let mut branch = Vec::new();
        for _ in anchored..=seq {
            branch.push(at);
            match self.prev(at, &self.record(at)) {
                Some(prev) => at = prev,
                None => self.block(at).prev_id().map_or(Ok(()), |id| Err(Obstacle::Missing(id)))?,
            }
        }
        if branch.is_empty() || anchored > 0 && self.winner(account, anchored - 1) != Some(at) {
            return Err(Obstacle::Contradiction);
        }
        if self.has_rival_of_named(&branch) {
            return Err(Obstacle::NamedRival);
        }
        branch.reverse();
        Ok((account, branch))
    }

    fn anchor(&mut self, branches: &[(Acct, Vec<Ref>)]) -> Vec<Ref> {
        let mut places = BTreeMap::new();
        for (account, branch) in branches {
            let from = self.anchored(*account);
            self.impose(*account, from, branch);
            places.insert(*account, from..from + branch.len() as u32);
        }
        self.review_claims();

        let ends: HashMap<Acct, u32> = places.iter().map(|(account, places)| (*account, places.end)).collect();
        let is_included = |send| {
            if self.is_anchored(send) {
                return false;
            }
            let fields = self.fields(send);
            ends.get(&fields.account).is_some_and(|end| fields.seq < *end) && self.is_winner(send)
        };
        let late_sends = self.late_sends(branches);
        let late_sends = |account| late_sends.get(&account).into_iter().flat_map(BTreeMap::values).copied().collect();
        let mut order = CausalOrder::new(self, |account| self.anchored(account), late_sends, is_included);
        places.iter().for_each(|(account, places)| order.extend_to(*account, places.end, usize::MAX));
        let blocks = order.into_blocks();
        for chunk in blocks.chunks(PREFETCHED) {
            self.prefetch(chunk);
            chunk.iter().for_each(|at| self.settle(*at));
        }

        for (account, places) in places {
            self.of_mut(account).anchored_by = self.last_checkpoint().0 as u32 + 1;
            if self.height(account) == places.end {
                self.unanchored.remove(&account);
            }
            self.finalise_losers(account, places.clone());
            self.release_names(account, places.clone());
            self.bury_missing(self.address(account), places, None);
        }
        blocks
    }

    /// The sends in these branches whose claims are anchored already, by payee and claim. They are found from the
    /// sends, since one key can leave any number of anchored claims whose sends never come.
    fn late_sends(&self, branches: &[(Acct, Vec<Ref>)]) -> BTreeMap<Acct, BTreeMap<Ref, Ref>> {
        let mut late: BTreeMap<Acct, BTreeMap<Ref, Ref>> = BTreeMap::new();
        let blocks = Vec::from_iter(branches.iter().flat_map(|(_, branch)| branch).copied());
        for &send in blocks.chunks(PREFETCHED).inspect(|chunk| self.store.warm(chunk)).flatten() {
            if let LocalBody::Send { to, .. } = self.fields(send).body
                && self.unsettled_receives(to).next().is_some()
                && let Some(claim) = self.claim(send).filter(|claim| self.unsettled_receives.contains(&(to, *claim)))
            {
                late.entry(to).or_default().insert(claim, send);
            }
        }
        late
    }

    /// Anchors the first winner of its account that is not anchored.
    fn settle(&mut self, at: Ref) {
        let record = self.record(at);
        let account = record.account;
        if self.of(account).effective == record.seq {
            self.apply(at, &record);
        }
        match record.body {
            LocalBody::Send { amount, .. } => {
                let outcome = Outcome::of_send(amount, self.of(account).settled_balance.into());
                if outcome != self.outcome(at, &record.fields()) {
                    self.rewind(account, record.seq);
                    self.apply_as(at, &record, outcome);
                }
                self.of_mut(account).settled_balance -= outcome.moved;
                if outcome.moved < amount.cents() {
                    self.add_short_send(account, record.seq, amount.cents() - outcome.moved);
                }
                self.index_declaration(at, &record);
                self.set_final(at, &record);
            }
            LocalBody::Open | LocalBody::Mint { .. } | LocalBody::Close { .. } => {
                let minted = self.outcome(at, &record.fields()).moved;
                self.of_mut(account).settled_balance += minted;
                self.settled_minted += minted;
                self.set_final(at, &record);
            }
            LocalBody::Receive { .. } => {
                // Its money is in the balance already. From here on, the lien must know of it too.
                if self.liens.contains_key(&account) {
                    self.pass_through_lien(account, record.seq, self.moved(at).into());
                }
                self.to_review.push(at);
            }
        }
        if record.seq == 0 {
            self.index_voucher(account);
        }
        self.of_mut(account).anchored += 1;
        self.statuses.set_anchored(at);
        self.review_claims();
    }
}

//! Steps 3 and 4. What a checkpoint anchors, and what becomes final when it counts.
//!
//! Each anchored block is settled once, in causal order. A send is judged by its account's settled balance, and is
//! final from then on. A receive adds to that balance when both it and its source are anchored, less what
//! the `lien` of later sends keeps back.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Range;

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
    /// For each of its first heads: the account, and where in `blocks` those are that it would newly anchor there, in order.
    branches: Vec<(Acct, Range<usize>)>,
    blocks: Vec<Ref>,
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
        Self { checkpoint, held, branches: Vec::new(), blocks: Vec::new(), obstacle: None }
    }

    pub fn contradicts_name(&self) -> bool {
        matches!(self.obstacle, Some(Obstacle::NamedRival))
    }

    /// Another checkpoint has counted, so the branches so far are out of date. What was missing still is.
    pub fn forget_branches(&mut self) {
        self.branches.clear();
        self.blocks.clear();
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
            let start = attempt.blocks.len();
            let account = head.and_then(|head| match self.branch_to(head, &mut attempt.blocks) {
                // Some of a roll-up's checkpoints may have counted by themselves.
                Err(Obstacle::Contradiction) if may_skip || is_roll_up && self.is_anchored(head) => {
                    Ok(self.fields(head).account)
                }
                account => account,
            });
            let account = account.map_err(|obstacle| attempt.obstacle = Some(obstacle)).ok()?;
            attempt.branches.push((account, start..attempt.blocks.len()));
        }
        if self.is_switching() {
            attempt.forget_branches();
        }
        attempt.branches.retain(|(_, branch)| !branch.is_empty());
        Some(self.anchor(std::mem::take(&mut attempt.branches), std::mem::take(&mut attempt.blocks)))
    }

    /// Waits for these blocks and their accounts to come from memory all at once. Using them would wait for each in turn.
    pub fn prefetch(&self, blocks: &[Ref]) {
        self.store.warm(blocks);
        self.prefetch_accounts(&Vec::from_iter(blocks.iter().map(|at| self.fields(*at).account)));
    }

    fn prefetch_accounts(&self, accounts: &[Acct]) {
        black_box(
            accounts
                .iter()
                .map(|it| self.of(*it))
                .fold(0, |sum, it| sum ^ it.settled_balance ^ u64::from(it.anchored ^ it.chain.len())),
        );
        black_box(accounts.iter().filter_map(|account| self.unanchored(*account).first()).max());
        black_box(accounts.iter().filter_map(|account| self.unanchored(*account).last()).max());
    }

    /// Appends the blocks that this head would newly anchor, in order, and returns their account.
    fn branch_to(&self, mut at: Ref, blocks: &mut Vec<Ref>) -> Result<Acct, Obstacle> {
        let Fields { account, seq, .. } = self.fields(at);
        let anchored = self.anchored(account);
        if let Some(winners) = seq.checked_sub(anchored).and_then(|last| self.unanchored(account).get(..=last as usize))
            && winners.last() == Some(&at)
        {
            blocks.extend(winners);
            return Ok(account);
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
        blocks.extend(branch.into_iter().rev());
        Ok(account)
    }

    /// Each branch is an account, and where its blocks are among `blocks`. Returns those in order of arrival.
    fn anchor(&mut self, mut branches: Vec<(Acct, Range<usize>)>, mut blocks: Vec<Ref>) -> Vec<Ref> {
        branches.sort_unstable_by_key(|(account, _)| *account);
        let mut places = Vec::with_capacity(branches.len());
        for chunk in branches.chunks(PREFETCHED) {
            self.prefetch_accounts(&Vec::from_iter(chunk.iter().map(|(account, _)| *account)));
            for (account, branch) in chunk {
                let from = self.anchored(*account);
                self.impose(*account, from, &blocks[branch.clone()]);
                places.push((*account, from..from + branch.len() as u32));
            }
        }
        self.review_claims();
        blocks.sort_unstable();
        self.settle_all(&blocks);

        for chunk in places.chunks(PREFETCHED) {
            let accounts = Vec::from_iter(chunk.iter().map(|(account, _)| *account));
            self.prefetch_accounts(&accounts);
            let addresses = Vec::from_iter(accounts.into_iter().map(|account| self.address(account)));
            for ((account, places), address) in chunk.iter().cloned().zip(addresses) {
                self.of_mut(account).anchored_by = self.last_checkpoint().0 as u32 + 1;
                if self.height(account) == places.end {
                    self.unanchored.remove(&account);
                }
                self.finalise_losers(account, places.clone());
                self.release_names(account, places.clone());
                self.bury_missing(address, places, None);
            }
        }
        blocks
    }

    /// Settles these winners, which are in order of arrival. That order is nearly always causal too, and reads the store from
    /// front to back. So the search for a causal order is made only from a block that needs a later one.
    fn settle_all(&mut self, blocks: &[Ref]) {
        let mut late_sends = self.late_sends(blocks);
        for chunk in blocks.chunks(PREFETCHED) {
            self.prefetch(chunk);
            black_box(chunk.iter().filter_map(|at| self.claims.of_payee(*at)?).any(|claim| self.is_anchored(claim)));
            for &at in chunk {
                if self.is_anchored(at) {
                    continue;
                }
                let fields = self.fields(at);
                if self.may_settle_next(&fields) && !late_sends.contains_key(&fields.account) {
                    self.settle(at);
                    continue;
                }
                let is_included = |send| !self.is_anchored(send) && blocks.binary_search(&send).is_ok();
                let late = |account| late_sends.get(&account).into_iter().flat_map(BTreeMap::values).copied().collect();
                let mut order = CausalOrder::new(self, |account| self.anchored(account), late, is_included);
                order.extend_to(fields.account, fields.seq + 1, usize::MAX);
                for at in order.into_blocks() {
                    late_sends.remove(&self.fields(at).account);
                    self.settle(at);
                }
            }
        }
    }

    /// Whether all that a winner names is anchored.
    fn may_settle_next(&self, fields: &Fields) -> bool {
        let has_source = match fields.body {
            LocalBody::Receive { source, .. } => source.is_some_and(|source| self.is_anchored(source)),
            _ => true,
        };
        has_source && fields.seq == self.anchored(fields.account)
    }

    /// The sends among these blocks whose claims are anchored already, by payee and claim. They are found from the
    /// sends, since one key can leave any number of anchored claims whose sends never come.
    fn late_sends(&self, blocks: &[Ref]) -> BTreeMap<Acct, BTreeMap<Ref, Ref>> {
        let mut late: BTreeMap<Acct, BTreeMap<Ref, Ref>> = BTreeMap::new();
        if self.unsettled_receives.is_empty() {
            return late;
        }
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

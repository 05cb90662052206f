//! How a light wallet learns that sends have lost for good, when their branch cannot be held.
//!
//! No leaf speaks of a send beyond its account's anchored head, or of one that the owner has forgotten. The branch may fork
//! before any held leaf, be too long for a proof, or have no signature left since a void checkpoint anchored it. So the wallet
//! reads it from the top down, and keeps only the sends that concern her. It has lost unless it leads to the anchored head.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Body, Keyring, Run};
use kestrel_proof::{BLOCK_BYTES, Evidence, Judgement, Terms};
use kestrel_sync::Clock;

use super::{Purpose, Reading};
use crate::relay::kilobytes;
use crate::wallet::LightWallet;
use crate::wallet::debts::DebtRecord;
use crate::{Item, LostBranch, Want};

impl LightWallet {
    /// Plans to read the owner's losing branches that a statement names, in place of those that have not been begun.
    pub(in crate::wallet) fn plan_own_branches(&mut self, branches: &[LostBranch]) {
        self.pages.retain(Purpose::OwnBranch, |reading| reading.anchored_head.is_some());
        for branch in branches.iter().filter(|it| it.tip.account == self.me && !self.debts.has_read(&it.tip)) {
            self.pages.plan(Purpose::OwnBranch, branch.tip, branch.fork.saturating_sub(1));
        }
    }

    /// If the next of those forks after her leaf, it is fetched as ordinary evidence.
    pub(super) fn holdable_branch(&self) -> Option<Want> {
        let reading = self.pages.current(Purpose::OwnBranch).filter(|reading| reading.anchored_head.is_none())?;
        let is_after_leaf = self.anchored_head(&self.me).is_none_or(|head| head.seq <= reading.left.after);
        if is_after_leaf { Some(Want { item: Item::Chain(reading.top), known: None }) } else { None }
    }

    /// Only a node has named such a branch, and she repays its sends. So its first page must come with her signature.
    pub(super) fn is_own_branch_signed(&self, last: BlockId, evidence: &Evidence) -> bool {
        let has_begun = self.pages.current(Purpose::OwnBranch).is_some_and(|it| it.left.last == last && it.top != last);
        has_begun || evidence.has_signature(self.held().network(), &self.key.public(), &last) == Ok(true)
    }

    /// Plans to read the branches of those blocks, among the ones that a report has answered for, that may be dead.
    pub(in crate::wallet) fn suspect_dead_branches(&mut self, clock: &Clock, answered: impl Iterator<Item = BlockId>) {
        let mut suspects = BTreeSet::from_iter(answered.filter(|send| self.may_be_on_dead_branch(clock, send)));
        for payer in BTreeSet::from_iter(suspects.iter().map(|send| send.account)) {
            // The branch of the latest most likely has all the others.
            let mut open = self.payments.open_entries().rev().map(|(send, _)| *send);
            suspects.extend(open.find(|send| send.account == payer && self.payments.is_undecided_income(send)));
        }
        for send in suspects.into_iter().rev() {
            self.pages.plan(Purpose::PayersBranch, send, 0);
        }
        let is_wanted = |it: &Reading| it.anchored_head.is_some() || self.payments.is_undecided_income(&it.top);
        self.pages.retain(Purpose::PayersBranch, is_wanted);
    }

    /// Whether the proof of a payment has been asked for in vain, and the node's word suggests why.
    fn may_be_on_dead_branch(&self, clock: &Clock, send: &BlockId) -> bool {
        let (Some(watch), Some(entry)) = (self.watches.get(send), self.open_entry(send)) else { return false };
        let Some(standing) = watch.standing else { return false };
        // A node does not say that it holds a block for which it has no signature.
        let seems_dead = standing.judgement.map_or(standing.is_risky, |theirs| theirs == Judgement::DEAD);
        // A payer can show her any number of payments, but a loss counts against her limit.
        let has_budget = entry.claim.is_some() || self.wasted.left(clock.now(), &send.account) > 0;
        let is_beyond_leaf = self.held().covered_since(send).is_none();
        self.payments.is_undecided_income(send) && watch.repeats > 0 && seems_dead && is_beyond_leaf && has_budget
    }

    pub(super) fn read_branch(&mut self, clock: &Clock, mut reading: Reading, page: &Run) {
        let (account, is_own) = (reading.top.account, reading.top.account == self.me);
        let Some(head) = reading.anchored_head.or(self.anchored_head(&account)) else { return };
        if is_own && self.payments.memory.lacking().is_some() {
            return self.pages.resume(Purpose::OwnBranch, reading);
        }
        if !is_own {
            reading.left.after = head.seq;
        }
        let blocks = reading.left.blocks_in(self.held().network(), page);
        let Some(below) = blocks.last().and_then(|(_, block)| block.prev_id()) else { return };
        if below == head || blocks.iter().any(|(id, _)| *id == head) {
            return;
        }
        for (id, block) in blocks {
            let Body::Send { to, .. } = block.body else { continue };
            if is_own || to == self.me && self.payments.is_undecided_income(&id) {
                reading.kept.push((id, block.body));
            }
        }
        if !is_own {
            self.wasted.spend(clock.now(), account, kilobytes(page.bodies.len() * BLOCK_BYTES));
        }
        let purpose = if is_own { Purpose::OwnBranch } else { Purpose::PayersBranch };
        match reading.left.below(page) {
            Some(left) => self.pages.resume(purpose, Reading { left, anchored_head: Some(head), ..reading }),
            None => self.list_dead(clock, reading, head, below),
        }
    }

    /// `after` is the block before all that were read.
    fn list_dead(&mut self, clock: &Clock, reading: Reading, anchored_head: BlockId, mut after: BlockId) {
        let is_own = reading.top.account == self.me;
        for (send, body) in reading.kept.into_iter().rev() {
            let Body::Send { to, amount, minute, .. } = body else { continue };
            let terms = Terms { to, amount, minute };
            self.records.extend(self.debts.note_block(send, &body));
            if !is_own {
                self.records.extend(self.payments.decide_dead(send, terms));
                continue;
            }
            // An entry up to her anchored head may be a winner's, and gets its verdict from her own chain.
            if self.payments.get(&send).is_none() || send.seq > anchored_head.seq {
                self.payments.list_own_send(send, terms);
                self.records.extend(self.payments.close_as_dead(&self.holdings.held, send));
            }
            self.records.extend(self.debts.note_loser(send, after));
            after = send;
        }
        if is_own {
            self.records.push(self.debts.apply(DebtRecord::BranchRead(reading.top)));
        }
        self.review(clock, false);
    }

    /// A leaf of a replaced ledger key may be a thief's.
    fn anchored_head(&self, account: &Address) -> Option<BlockId> {
        let proof = self.held().leaves(account).next()?;
        if self.held().network().is_before_handover(proof.number) { None } else { Some(proof.leaf.head) }
    }
}

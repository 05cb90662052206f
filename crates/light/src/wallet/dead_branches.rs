//! How a light wallet learns that a payment to its owner has lost, when no signed evidence can show that.
//!
//! No leaf speaks of a send whose sequence number is beyond its payer's anchored head, so only the send's own branch shows
//! that it is dead. That branch may be too long for a proof, or may have no signature left, since a void checkpoint once
//! anchored it. But the send's id names every block before it. So the wallet reads the branch a page at a time, from the
//! send down to the sequence number of the payer's anchored head. If it has another block there, the send has lost for good.
//! The pages are not kept, and no verdict rests on a node's word.

use std::collections::BTreeSet;

use kestrel_lattice::{BlockId, Body, Keyring, Run};
use kestrel_proof::{Evidence, Judgement, Terms};
use kestrel_sync::Clock;

use super::LightWallet;
use super::gap::take_run;
use super::queries::Asked;
use crate::relay::kilobytes;
use crate::{Item, Want};

#[derive(Default)]
pub(super) struct DeadBranches {
    /// The payments whose branches are still to be read.
    suspects: BTreeSet<BlockId>,
    reading: Option<Reading>,
}

/// A branch that is being read.
struct Reading {
    /// The last block of the next page.
    next: BlockId,
    /// The payer's anchored head, as the report with the first page showed it.
    anchored_head: Option<BlockId>,
    /// The open payments to the owner in the pages so far.
    payments: Vec<(BlockId, Terms)>,
}

impl LightWallet {
    /// What the next query asks for.
    pub(super) fn dead_branch_wants(&self) -> Vec<Want> {
        let Some(Reading { next, anchored_head, .. }) = &self.dead_branches.reading else { return Vec::new() };
        let mut items = Vec::new();
        if anchored_head.is_none() {
            items.push(Item::Leaf(*next));
        }
        let left = next.seq - anchored_head.map_or(0, |head| head.seq);
        items.push(Item::Tail(*next, u16::try_from(left).unwrap_or(u16::MAX).min(self.config.light_page_blocks)));
        items.into_iter().map(|item| Want { item, known: None }).collect()
    }

    /// Takes the page that was asked for out of a report's evidence. If it has not come, that branch is given up for now.
    pub(super) fn take_dead_branch_page(&mut self, asked: &Asked, evidence: &mut Evidence) -> Option<Run> {
        let next = self.dead_branches.reading.as_ref()?.next;
        if !asked.wants.iter().any(|want| matches!(want.item, Item::Tail(id, _) if id == next)) {
            return None;
        }
        let page = take_run(self.held().network(), evidence, &next);
        if page.is_none() {
            self.dead_branches.reading = None;
        }
        page
    }

    /// Reads that page, once the rest of the report's evidence is held.
    pub(super) fn read_dead_branch_page(&mut self, clock: &Clock, page: &Run) {
        let Some(mut reading) = self.dead_branches.reading.take() else { return };
        let (held, payer) = (&self.holdings.held, reading.next.account);
        // A leaf of a replaced ledger key may be a thief's.
        let leaf = held.leaves(&payer).next().filter(|proof| !held.network().is_before_handover(proof.number));
        let Some(head) = reading.anchored_head.or(leaf.map(|proof| proof.leaf.head)) else { return };
        if reading.next.seq <= head.seq {
            return;
        }
        for (id, block) in page.blocks(held.network()).filter(|(id, _)| id.seq > head.seq) {
            if id.seq == head.seq + 1 && block.prev == head.hash {
                return;
            }
            if let Body::Send { to, amount, minute, .. } = block.body
                && to == self.me
                && self.is_undecided_income(&id)
            {
                self.records.extend(self.debts.note_block(id, &block.body));
                reading.payments.push((id, Terms { to, amount, minute }));
            }
        }
        self.wasted.spend(clock.now(), payer, kilobytes(page.bodies.len() * kestrel_proof::BLOCK_BYTES));
        if let Some(next) = page.prev_id().filter(|prev| prev.seq > head.seq) {
            self.dead_branches.reading = Some(Reading { next, anchored_head: Some(head), ..reading });
            return;
        }
        for (send, terms) in reading.payments {
            self.records.extend(self.payments.decide_dead(send, terms));
        }
        self.review(clock, false);
    }

    /// Notes which of the blocks that a report has answered for may be on dead branches, and begins to read the next branch.
    pub(super) fn suspect_dead_branches(&mut self, clock: &Clock, answered: impl Iterator<Item = BlockId>) {
        let suspects = Vec::from_iter(answered.filter(|send| self.may_be_on_dead_branch(clock, send)));
        for payer in BTreeSet::from_iter(suspects.iter().map(|send| send.account)) {
            // The branch of the latest most likely has all the others.
            let mut open = self.payments.open_entries().rev().map(|(send, _)| *send);
            let latest = open.find(|send| send.account == payer && self.is_undecided_income(send));
            self.dead_branches.suspects.extend(latest);
        }
        self.dead_branches.suspects.extend(suspects);
        while self.dead_branches.reading.is_none()
            && let Some(next) = self.dead_branches.suspects.pop_last()
        {
            if self.is_undecided_income(&next) {
                self.dead_branches.reading = Some(Reading { next, anchored_head: None, payments: Vec::new() });
            }
        }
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
        self.is_undecided_income(send) && watch.repeats > 0 && seems_dead && is_beyond_leaf && has_budget
    }

    /// Whether this is an open payment from another account that has no final verdict. One that her own evidence shows as
    /// applied may be dead too: a node that holds its branch with no signature does not take hers, and so never judges it.
    fn is_undecided_income(&self, send: &BlockId) -> bool {
        send.account != self.me && self.open_entry(send).is_some_and(|entry| !entry.judgement.is_final)
    }
}

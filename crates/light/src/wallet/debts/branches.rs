//! How a light wallet learns of its owner's losers, when a lost or old disk has forgotten them.
//!
//! A branch that forks after her leaf is fetched as ordinary evidence. One that forks earlier cannot be held, so it is read
//! a page at a time, from its signed tip down. Its sends go into her history, and the pages are dropped. Her history has
//! every anchored send of hers, so the wallet sees for itself that these are dead.

use std::collections::VecDeque;

use kestrel_lattice::{BlockId, Body, Keyring};
use kestrel_proof::{Evidence, PartialLattice, Terms};

use super::{DebtRecord, KnownDebts};
use crate::wallet::Record;
use crate::wallet::gap::take_run;
use crate::wallet::payments::Payments;
use crate::{Item, LostBranch, Want};

#[derive(Default)]
pub(super) struct BranchReader {
    unread: VecDeque<LostBranch>,
    /// How far it has got with the first of those.
    progress: Option<Progress>,
}

struct Progress {
    /// The last block of the next page.
    next: BlockId,
    /// The owner's anchored head when the reading began.
    anchored_head: BlockId,
    /// From the top down.
    sends: Vec<(BlockId, Body)>,
}

impl BranchReader {
    pub fn plan<'a>(&mut self, branches: impl Iterator<Item = &'a LostBranch>) {
        self.unread.truncate(usize::from(self.progress.is_some()));
        let current = self.unread.front().copied();
        self.unread.extend(branches.filter(|branch| Some(**branch) != current));
    }
}

impl KnownDebts {
    /// Whether a statement has named a losing branch whose sends are not in the history yet.
    pub fn has_unread_branch(&self) -> bool {
        !self.reader.unread.is_empty()
    }

    /// What the next query asks for.
    pub fn next_want(&self, held: &PartialLattice, payments: &Payments, page_blocks: u16) -> Option<Want> {
        let branch = self.reader.unread.front()?;
        if payments.memory.lacking().is_some() {
            return None;
        }
        let next = match &self.reader.progress {
            Some(progress) => progress.next,
            None if branch.fork <= self.anchored_head(held).map_or(0, |head| head.seq) => branch.tip,
            None => return Some(Want { item: Item::Chain(branch.tip), known: None }),
        };
        let blocks = u16::try_from(next.seq.saturating_sub(branch.fork)).unwrap_or(u16::MAX).saturating_add(1);
        Some(Want { item: Item::Tail(next, blocks.min(page_blocks)), known: None })
    }

    /// Takes the answer to [`KnownDebts::next_want`] out of a report's evidence, and reads it. If the page has not come,
    /// that branch waits for the next statement.
    pub fn read_answer(
        &mut self,
        held: &PartialLattice,
        payments: &mut Payments,
        want: Want,
        evidence: &mut Evidence,
    ) -> Vec<Record> {
        // A later statement, or a gap in her own chain, may have come since it asked.
        let asked_for = |want: Want| match want.item {
            Item::Tail(last, _) => Item::Tail(last, 0),
            other => other,
        };
        if self.next_want(held, payments, 0).map(asked_for) != Some(asked_for(want)) {
            if let Item::Tail(last, _) = want.item {
                take_run(held.network(), evidence, &last);
            }
            return Vec::new();
        }
        let Some(branch) = self.reader.unread.pop_front() else { return Vec::new() };
        let Item::Tail(..) = want.item else { return Vec::new() };
        let Some(progress) = self.read_page(held, branch.tip, evidence) else { return Vec::new() };
        if progress.next.seq >= branch.fork.max(1) {
            self.reader.unread.push_front(branch);
            self.reader.progress = Some(progress);
            return Vec::new();
        }
        let mut records = self.list_dead(held, payments, progress);
        records.push(self.apply(DebtRecord::BranchRead(branch.tip)));
        records
    }

    /// None if the page is missing, is not the owner's, or shows that the branch is no loser.
    fn read_page(&mut self, held: &PartialLattice, tip: BlockId, evidence: &mut Evidence) -> Option<Progress> {
        let (network, earlier) = (held.network(), self.reader.progress.take());
        let is_signed =
            earlier.is_some() || evidence.has_signature(network, &held.key_of(&self.owner)?, &tip) == Ok(true);
        let mut progress = match earlier {
            Some(progress) => progress,
            None => Progress { next: tip, anchored_head: self.anchored_head(held)?, sends: Vec::new() },
        };
        let page = take_run(network, evidence, &progress.next)?;
        let blocks = Vec::from_iter(page.blocks(network));
        if !is_signed || tip.account != self.owner || blocks.iter().any(|(id, _)| *id == progress.anchored_head) {
            return None;
        }
        let sends = blocks.into_iter().rev().filter(|(_, block)| matches!(block.body, Body::Send { .. }));
        progress.sends.extend(sends.map(|(id, block)| (id, block.body)));
        Some(Progress { next: page.prev_id()?, ..progress })
    }

    fn list_dead(&mut self, held: &PartialLattice, payments: &mut Payments, progress: Progress) -> Vec<Record> {
        let (mut records, mut after) = (Vec::new(), progress.next);
        for (send, body) in progress.sends.into_iter().rev() {
            let Body::Send { to, amount, minute, .. } = body else { continue };
            // An entry up to her anchored head may be a winner's, and gets its verdict from her own chain.
            if payments.get(&send).is_none() || send.seq > progress.anchored_head.seq {
                records.extend(self.note_block(send, &body));
                payments.list_own_send(send, Terms { to, amount, minute });
                records.extend(payments.close_as_dead(held, send));
            }
            if !self.losers.contains_key(&send) {
                records.push(self.apply(DebtRecord::Loser(send, after)));
            }
            after = send;
        }
        records
    }

    /// A leaf of a replaced ledger key may be a thief's.
    fn anchored_head(&self, held: &PartialLattice) -> Option<BlockId> {
        let proof = held.leaves(&self.owner).next()?;
        if held.network().is_before_handover(proof.number) { None } else { Some(proof.leaf.head) }
    }
}

//! The part of the owner's anchored chain that a lost or old disk has hidden from her history.
//!
//! An order with an unknown key may be a retry of any send that she has ever made. So she signs nothing until she has read
//! the gap. Its sends go into her history, and its blocks are not kept.

use std::collections::BTreeSet;

use kestrel_lattice::{Body, Keyring, Run};
use kestrel_proof::Evidence;
use kestrel_sync::Clock;

use super::{Backfill, Gap, take_run};
use crate::wallet::{LightWallet, Record};

impl LightWallet {
    /// Takes the next pages of the gap out of some evidence, and reads them.
    pub(in crate::wallet) fn read_gap(&mut self, clock: &Clock, evidence: &mut Evidence) {
        let pages = self.take_gap_pages(evidence);
        self.read_gap_pages(clock, &pages);
    }

    /// Takes them out, from the top down.
    pub(super) fn take_gap_pages(&self, evidence: &mut Evidence) -> Vec<Run> {
        let (mut pages, mut left) = (Vec::new(), self.payments.memory.gap);
        if left.is_none() || !evidence.fits_message() {
            return pages;
        }
        while let Some(gap) = left
            && let Some(page) = take_run(self.held().network(), evidence, &gap.last)
        {
            left = gap.below(&page);
            pages.push(page);
        }
        pages
    }

    /// Reads such pages. The leaf that came with them must be held first, since it shows which of their receives have failed.
    pub(super) fn read_gap_pages(&mut self, clock: &Clock, pages: &[Run]) {
        let before = self.payments.memory.gap;
        for page in pages {
            if let Some(gap) = self.payments.memory.gap
                && page.last_id(self.held().network()).is_ok_and(|last| last == gap.last)
            {
                self.read_page(clock, gap, page);
            }
        }
        if self.payments.memory.gap != before {
            self.review(clock, false);
            self.ask_about_covered_payments();
        }
    }

    fn read_page(&mut self, clock: &Clock, gap: Gap, page: &Run) {
        let undecided: BTreeSet<u32> = self.payments.open_own_blocks().map(|id| id.seq).collect();
        let blocks = gap.blocks_in(self.held().network(), page);
        let sources = blocks.iter().filter_map(|(_, block)| block.source_id());
        let claims = Vec::from_iter(sources.map(|send| (send.account, send.seq)));
        self.payments.memory.note_old_claims(&claims);
        self.records.push(Record::OldClaims(claims));
        for (id, block) in blocks {
            self.losers.note_anchored(id);
            self.records.extend(self.debts.note_block(id, &block.body));
            let send = match block.body {
                Body::Receive { source } => source,
                _ => id,
            };
            self.records.extend(self.payments.list_anchored(&self.holdings.held, &self.config, id, &block.body));
            if self.payments.is_hidden_claim(&self.holdings.held, &id, &block.body) {
                self.records.push(Record::Anchored(id, block.body.clone()));
                self.payments.note_hidden_claim(id, block.body);
            } else if undecided.contains(&id.seq) || self.open_entry(&send).is_some() {
                self.records.push(Record::Anchored(id, block.body.clone()));
                self.payments.note_anchored(id, block.body);
            }
        }
        self.keep_losers(clock);
        self.payments.invalidate_all(&self.holdings.held);
        (self.payments.memory.gap, self.backfill) = (gap.below(page), Backfill::default());
        self.records.push(Record::Gap(self.payments.memory.gap));
    }

    /// For a log from before gaps were recorded. If that wallet may have skipped or forgotten a send, all is read again.
    pub(in crate::wallet) fn find_unrecorded_gap(&mut self) {
        let most = self.config.light_history;
        let is_whole = self.payments.memory.since == 0 && self.payments.entries().count() < most - most / 8;
        let anchored_head = self.held().leaves(&self.me).next().map(|proof| proof.leaf.head);
        if !is_whole && let Some(head) = anchored_head {
            self.payments.memory.gap = Gap::between(0, head);
        }
        self.records.push(Record::Gap(self.payments.memory.gap));
    }
}

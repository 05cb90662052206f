//! The winners that the ledger has named. A payment that is a rival of one, or follows a rival, is rejected for good at once.
//!
//! They are not in the wallet's log. The device keeps them in a file of their own, and hands them over at each start.

use std::time::Duration;

use kestrel_lattice::{BlockId, Keyring, StoredWinners, WinnerBatch};
use kestrel_proof::Evidence;
use kestrel_sync::Clock;

use super::LightWallet;
use crate::query::MOST_URGENT_BLOCKS;
use crate::{Relay, Request, Way};

impl LightWallet {
    /// Takes an authentic batch that is durable, or will be before anybody hears of it.
    pub fn add_winners(&mut self, clock: &Clock, batch: &WinnerBatch) {
        let held = &mut self.holdings.held;
        if !held.named_winners().is_news(held.network(), batch) {
            return;
        }
        if held.named_winners().contradict(batch) {
            self.equivocation.get_or_insert((batch.checkpoint, Vec::new()));
        }
        let changes = held.insert_winners(batch);
        batch.winners.iter().for_each(|winner| self.conflicts.add_named(winner));
        self.payments.invalidate_changed(held, &changes);
        self.review(clock, false);
        for account in &changes.accounts {
            self.watch_tips(clock, *account);
        }
        batch.winners.iter().for_each(|winner| self.ask_about_payments_beyond(winner));
    }

    /// A confirmed payment comes without its payer's chain, so the name cannot show which branch it is on. A full node can.
    fn ask_about_payments_beyond(&mut self, winner: &BlockId) {
        for (send, entry) in self.payments.open_from(winner.account) {
            if send.seq > winner.seq && !entry.judgement.is_final && !self.holdings.held.holds(send) {
                self.watches.add(*send, Duration::ZERO, false);
                self.queries.shortcut.suspects.insert(*send);
            }
        }
    }

    /// Names come just when a whole valley's watches fill the roads, so the first few of those payments go ahead of the watch.
    pub(super) fn ask_about_suspects(&mut self, clock: &Clock, relay: &mut Relay) {
        if self.queries.shortcut.suspects.is_empty() || !self.queries.is_free_for_payees(clock) {
            return;
        }
        let suspects = std::mem::take(&mut self.queries.shortcut.suspects);
        if self.queries.shortcut.way_to_certified_node(clock) == Way::Shortcut {
            let blocks = suspects.into_iter().take(MOST_URGENT_BLOCKS).collect();
            let request = Request::Check { blocks, payees: Vec::new() };
            let query = self.sign_for(Way::Shortcut, request, Evidence::default());
            self.queries.send_for_payees(clock, self.holdings.held.network(), relay, query);
        }
    }

    /// Follows the replay of the log, which says who the ledger is.
    pub(super) fn resume_winners(&mut self, stored: &[StoredWinners]) {
        if let Some(number) = self.holdings.held.resume_winners(stored) {
            self.equivocation.get_or_insert((number, Vec::new()));
        }
        let batches = self.holdings.held.named_winners().batches().values();
        batches.flat_map(|batch| &batch.winners).for_each(|winner| self.conflicts.add_named(winner));
    }
}

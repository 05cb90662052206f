//! The owner's settled receives whose verdicts were hidden when she got them back after a lost or old disk.
//!
//! A leaf shows only part of a long list, and a page that a walker has carried comes with no more of it. Any such receive may be
//! a loss, which counts against her limit. So the wallet keeps it, and asks for that part of her chain again when it has nothing
//! else to ask. A full node sends the missing items of her leaf with the page. Nothing waits for this.

use std::time::Duration;

use kestrel_lattice::Keyring;
use kestrel_proof::Evidence;
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use super::gap::take_run;
use super::queries::Asked;
use crate::{Item, Want};

/// The pause between two passes doubles so many times, which makes it a day and a half.
const MOST_DOUBLINGS: u32 = 10;

/// How far the wallet has come in asking about them. Each pass goes from the top down.
#[derive(Default)]
pub(super) struct Rereading {
    /// The first sequence number of the last page in this pass.
    reached: Option<u32>,
    passes: u32,
    /// When the next pass may begin.
    pub due_at: Duration,
}

impl LightWallet {
    /// What the next query asks for.
    pub(super) fn hidden_claim_wants(&self, clock: &Clock) -> Vec<Want> {
        let Some((first, last)) = self.payments.hidden_claims_before(self.rereading.reached.unwrap_or(u32::MAX)) else {
            return Vec::new();
        };
        if self.reach.proved.is_none()
            || self.payments.memory.lacking().is_some()
            || !clock.reached(self.rereading.due_at)
        {
            return Vec::new();
        }
        let blocks = u16::try_from(last.seq - first.seq + 1).unwrap_or(u16::MAX).min(self.config.light_page_blocks);
        vec![Want { item: Item::Tail(last, blocks), known: None }]
    }

    /// Drops the page that was asked for from a report's evidence. Only the leaf that comes with it is of use.
    pub(super) fn drop_reread_page(&mut self, asked: &Asked, evidence: &mut Evidence) {
        if let [Want { item: Item::Tail(last, blocks), .. }] = asked.wants[..]
            && asked.is_background
            && last.account == self.me
        {
            take_run(self.held().network(), evidence, &last);
            self.rereading.reached = Some((last.seq + 1).saturating_sub(blocks.into()));
        }
    }

    /// Lists those of which a leaf speaks by now.
    pub(super) fn review_hidden_claims(&mut self, clock: &Clock) {
        let records = self.payments.list_hidden_claims(&self.holdings.held, &self.config);
        if !records.is_empty() {
            self.records.extend(records);
            self.payments.invalidate_all(&self.holdings.held);
            self.review(clock, false);
            self.ask_about_covered_payments();
        }
    }

    /// Ends a pass that has no page left. If some are still hidden, the node may be behind or of an earlier build, so there is
    /// another pass after a pause that doubles each time.
    pub(super) fn end_rereading_pass(&mut self, clock: &Clock) {
        let Rereading { reached: Some(reached), passes, .. } = self.rereading else { return };
        if self.payments.hidden_claims_before(reached).is_none() {
            let pause = Timer::IdleQuery.period() * 2u32.pow(passes.min(MOST_DOUBLINGS));
            self.rereading = Rereading { reached: None, passes: passes.saturating_add(1), due_at: clock.now() + pause };
        }
    }
}

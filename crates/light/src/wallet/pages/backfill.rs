//! What a history still lacks about settled payments to the owner, once her chain is back after a lost or old disk.
//!
//! A receive names only the id of its send, so the sends are fetched. And a leaf shows only part of a long list, so a receive
//! of which it does not speak may be a loss. A full node sends the missing items with that page of her chain. The wallet asks
//! for both when it has nothing else to ask. Until they have come, she does not know how much she has lost.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{BlockId, Body, Run};
use kestrel_proof::Terms;
use kestrel_sync::{Clock, Timer};

use super::{PageReader, Purpose};
use crate::query::MOST_WANTS;
use crate::wallet::LightWallet;
use crate::wallet::payments::Payments;

/// The pause between two passes doubles so many times, which makes it a day and a half.
const MOST_DOUBLINGS: u32 = 10;

/// A pass asks once for each thing that is lacking. The node may be behind, so what is left gets another pass.
#[derive(Default)]
pub struct Backfill {
    /// The first sequence number of the last page of hidden claims in this pass.
    reached: Option<u32>,
    /// The sends that this pass has asked for.
    asked: BTreeSet<BlockId>,
    passes: u32,
    /// When the next pass may begin.
    due_at: Duration,
}

impl Backfill {
    /// The route ends at another kind of node, which may have what the last one lacked. The pauses begin again.
    pub(in crate::wallet) fn restart(&mut self) {
        *self = Self { passes: self.passes.min(1), ..Self::default() };
    }

    /// Whether a page for this purpose has been asked for in an earlier pass. The nearest node may still be behind.
    pub(in crate::wallet) fn is_repeating(&self, purpose: Purpose) -> bool {
        self.passes > 0 && matches!(purpose, Purpose::HiddenClaims | Purpose::OldPayment)
    }

    /// Gives the reader the next part of the pass, once it has read the last.
    pub(in crate::wallet) fn plan(
        &mut self,
        clock: &Clock,
        payments: &Payments,
        page_blocks: u16,
        reader: &mut PageReader,
    ) {
        let is_reading = reader.current(Purpose::HiddenClaims).or(reader.current(Purpose::OldPayment)).is_some();
        if is_reading || !clock.reached(self.due_at) {
            return;
        }
        if let Some((first, last)) = payments.hidden_claims_before(self.reached.unwrap_or(u32::MAX)) {
            let after = first.seq.saturating_sub(1).max(last.seq.saturating_sub(page_blocks.into()));
            self.reached = Some(after + 1);
            return reader.plan(Purpose::HiddenClaims, last, after);
        }
        self.asked.retain(|send| payments.unseen.contains(send));
        let mut sends = Vec::from_iter(payments.unseen.difference(&self.asked).copied());
        // The rejected ones go first, since they count against her limit. Only those are final before their sends have come.
        sends.sort_by_key(|send| !payments.get(send).is_some_and(|entry| entry.judgement.is_final));
        for send in sends.iter().take(MOST_WANTS) {
            self.asked.insert(*send);
            reader.plan(Purpose::OldPayment, *send, send.seq.saturating_sub(1));
        }
        if !sends.is_empty() {
            return;
        }
        if self.asked.is_empty() && payments.hidden_claims_before(u32::MAX).is_none() {
            *self = Self::default();
            return;
        }
        let due_at = clock.now() + Timer::IdleQuery.period() * 2u32.pow(self.passes.min(MOST_DOUBLINGS));
        *self = Self { passes: self.passes.saturating_add(1), due_at, ..Self::default() };
        clock.wake_by(due_at);
    }
}

impl LightWallet {
    /// Whether the wallet knows of earlier payments that its history has yet to list.
    pub fn is_refilling_history(&self) -> bool {
        let may_list_claims = self.payments.hidden_claims_before(u32::MAX).is_some() && !self.has_history_overflowed();
        let is_reading = self.payments.memory.lacking().is_some() || self.pages.current(Purpose::OwnBranch).is_some();
        let is_looking_up = self.lookups.is_fetching_any() || self.may_lack_rejected_incomes();
        is_reading || is_looking_up || may_list_claims || !self.payments.unseen.is_empty()
    }

    /// The sends that she has claimed and may have lost for good, and whose amounts are still to be fetched.
    pub fn unmeasured_losses(&self) -> impl Iterator<Item = BlockId> {
        // Only the rejected ones are final before their sends have come.
        let is_rejected = |send: &BlockId| self.payments.get(send).is_some_and(|entry| entry.judgement.is_final);
        self.payments.unseen.iter().copied().filter(is_rejected).chain(self.payments.sends_of_hidden_claims())
    }

    pub(super) fn list_old_payment(&mut self, send: BlockId, page: &Run) {
        if let Some(body @ &Body::Send { to, amount, minute, .. }) = page.bodies.last()
            && self.payments.unseen.contains(&send)
        {
            self.records.extend(self.debts.note_block(send, body));
            self.records.extend(self.payments.list_unseen(&self.holdings.held, send, Terms { to, amount, minute }));
            self.revision += 1;
        }
    }

    /// Lists the receives of which a leaf speaks by now.
    pub(in crate::wallet) fn review_hidden_claims(&mut self, clock: &Clock) {
        let records = self.payments.list_hidden_claims(&self.holdings.held, &self.config);
        if !records.is_empty() {
            self.records.extend(records);
            self.payments.invalidate_all(&self.holdings.held);
            self.review(clock, false);
            self.ask_about_covered_payments();
        }
    }
}

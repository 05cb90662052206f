//! What the owner has lost, and what she only may have lost.
//!
//! A sale that a lost disk has served looks just like a payment that was signed later and came already rejected. Only their
//! dates differ, and those are by the payer's calendar. So once a disk is lost, every such payment is a *possible* loss. That
//! counts against her limit, and is shown apart from the losses that her wallet log or her guard can vouch for.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockId, Verdict};

use super::Owner;
use crate::history::LostCents;
use crate::{LogEntry, Loss, Payment, View};

/// The wallet log takes so many possible losses that she has not claimed. A cheat can send her any number.
const MOST_POSSIBLE_LOSSES: usize = 1024;

#[derive(Default)]
pub(super) struct Losses {
    /// See [`LogEntry::SalesForgotten`].
    pub has_forgotten_sales: bool,
    /// See [`LogEntry::BatchLost`].
    pub lost_batches: BTreeSet<BlockId>,
    /// The payments that she has claimed and lost for good, which her store may not list as claimed.
    claimed: BTreeMap<BlockId, Loss>,
    /// See [`LogEntry::LostUnclaimed`].
    unclaimed: BTreeMap<BlockId, Loss>,
    /// Those of which the wallet log lacks the latest sums.
    unlogged: BTreeSet<BlockId>,
}

impl Losses {
    pub fn record(&mut self, send: BlockId, loss: Loss) {
        self.claimed.insert(send, loss);
    }

    pub fn record_unclaimed(&mut self, send: BlockId, loss: Loss) {
        self.unclaimed.insert(send, loss);
        self.unlogged.remove(&send);
    }

    pub fn unlogged(&self) -> impl Iterator<Item = LogEntry> {
        self.unlogged.iter().map(|send| LogEntry::LostUnclaimed(*send, self.unclaimed[send]))
    }
}

impl Owner {
    /// Whether her wallet log says that sales may have gone with a disk.
    pub fn has_forgotten_sales(&self) -> bool {
        self.losses.has_forgotten_sales
    }

    /// Whether her guard has named this send as one that a lost disk had accepted.
    pub(crate) fn was_in_lost_batch(&self, send: &BlockId) -> bool {
        self.losses.lost_batches.contains(send)
    }

    /// Whether a lost disk may have accepted this rejected payment. No receive need show that she has handed over goods for it.
    pub(crate) fn may_have_served(&self, send: &BlockId, payment: &Payment) -> bool {
        self.was_in_lost_batch(send) || self.losses.has_forgotten_sales && payment.repays.is_none()
    }

    /// Whether it is only possible that she counted on the whole of a claimed payment, which has `moved` less.
    pub(crate) fn is_claim_in_doubt(&self, send: &BlockId, cents: u64, moved: u64) -> bool {
        match self.recovered_when_claimed(send) {
            _ if self.was_in_lost_batch(send) => false,
            // She has claimed it already rejected, and logged that a lost disk may have accepted it.
            Some(recovered) => recovered >= cents,
            // Another disk may have claimed only what it recovered. No wallet claims a send that brings nothing.
            None => moved > 0 && (self.own_claims.rank(send).is_none() || self.claims.doubts.is_maybe_claimed(send)),
        }
    }

    /// Tells her of the payments that she has claimed and lost for good.
    pub fn note_losses(&mut self, losses: BTreeMap<BlockId, Loss>) {
        self.losses.claimed.extend(losses);
    }

    /// Whether she has been told of this one, or her wallet log has it.
    pub fn knows_of_loss(&self, send: &BlockId) -> bool {
        self.losses.claimed.contains_key(send)
    }

    /// Keeps the final losses that she has not claimed, since a light wallet's history drops those once it is full.
    pub(super) fn note_unclaimed_losses(&mut self, view: &dyn View) {
        let losses = &mut self.losses;
        for (number, entry) in self.history.open_losses() {
            let is_unclaimed = view.listed(number).is_some_and(|payment| payment.claimed_at.is_none());
            if !is_unclaimed || entry.state.status.verdict == Verdict::Applied {
                continue;
            }
            let (send, loss) = (view.id_of(number), entry.loss());
            let is_due = match losses.unclaimed.get(&send) {
                Some(noted) => *noted != loss,
                None if entry.lost_for_good().total() == 0 => false,
                None => losses.lost_batches.contains(&send) || losses.unclaimed.len() < MOST_POSSIBLE_LOSSES,
            };
            if is_due {
                losses.unclaimed.insert(send, loss);
                losses.unlogged.insert(send);
            }
        }
    }

    /// As given to [`Owner::note_losses`], or in her wallet log.
    pub(crate) fn noted_losses(&self) -> impl Iterator<Item = &BlockId> {
        let Losses { claimed, unclaimed, .. } = &self.losses;
        claimed.keys().chain(unclaimed.keys().filter(|send| !claimed.contains_key(send)))
    }

    /// What she has lost in those, and her history does not count.
    pub(super) fn unlisted_losses(&self, view: &dyn View) -> LostCents {
        self.noted_losses().map(|send| self.unlisted_loss(view, send)).sum()
    }

    /// The same for one of them.
    pub(crate) fn unlisted_loss(&self, view: &dyn View, send: &BlockId) -> LostCents {
        let is_counted = |payment: Payment| {
            let is_final_in_history = payment.shown().is_final && view.number_of(send).is_some();
            payment.claimed_at.is_some() || is_final_in_history && self.may_have_served(send, &payment)
        };
        if view.payment(send).is_some_and(is_counted) {
            return LostCents::default();
        }
        if let Some(&Loss { cents, moved }) = self.losses.claimed.get(send) {
            let relied_on = self.recovered_when_claimed(send).unwrap_or(cents);
            return LostCents::of(relied_on.saturating_sub(moved), self.is_claim_in_doubt(send, cents, moved));
        }
        let missing = self.losses.unclaimed.get(send).map_or(0, |loss| loss.cents.saturating_sub(loss.moved));
        LostCents::of(missing, !self.was_in_lost_batch(send))
    }
}

//! Sends that are dated by the day, and claiming them in batches. Together those save a quarter of a merge's bytes.
//!
//! A payee who is cut off *offers* the day in her requests. She *accepts* a send with that date by an entry in her wallet log,
//! and from then on its money counts as if she had claimed it. She signs the receives later, in order of payer.
//! `docs/batches.md` has the conditions, and `journal/day-clock.md` the reasons.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_lattice::{Block, BlockId, Body, Day, Verdict};

use super::Owner;
use crate::{Check, LogEntry, Order, Payment, View};

/// A batch is claimed once it has so many payments.
pub const MOST_IN_BATCH: usize = 1024;

#[derive(Default)]
pub(super) struct Batching {
    /// The sends that she has accepted, and has signed no receive of.
    pub accepted: BTreeSet<BlockId>,
    /// The day for which those may wait. With none they are being claimed, as they are after any start.
    open_for: Option<Day>,
    /// The [`View::revision`] at which they were all still applied and provisional.
    checked_at: Option<u64>,
    /// The day that she offers now.
    today: Option<Day>,
    /// The days that she has offered since the start. No earlier disk of hers has accepted a send of one of those.
    pub offered: Option<RangeInclusive<Day>>,
    /// None until she has signed a payment since the start.
    own_run: Option<OwnRun>,
}

/// The blocks that she has signed in a row since the start, from a payment on.
#[derive(Clone, Copy)]
struct OwnRun {
    last: BlockId,
    /// The minute in which it began. Any payment up to that may be a retry, and so the very block that a lost disk signed.
    /// None once it has a payment of a later minute, which no lost disk can have signed.
    retries_until: Option<u32>,
}

impl Owner {
    /// Sets the day that her requests offer. With none, she claims every payment at once.
    pub fn offer_day(&mut self, today: Option<Day>) {
        let batching = &mut self.batching;
        batching.today = today;
        if let Some(today) = today {
            // A calendar that is set back may show a day that an earlier disk has offered.
            let first = batching.offered.as_ref().map_or(today, |days| *days.start());
            let last = batching.offered.as_ref().map_or(today, |days| today.max(*days.end()));
            batching.offered = Some(first..=last);
            if today < first {
                batching.today = None;
            }
        }
        if batching.open_for != batching.today {
            batching.open_for = None;
        }
    }

    /// The day that her requests offer.
    pub fn offered_day(&self) -> Option<Day> {
        self.batching.today
    }

    /// Whether she has accepted payments and not yet claimed them.
    pub fn has_batch(&self) -> bool {
        !self.batching.accepted.is_empty()
    }

    /// Those payments.
    pub fn batch(&self) -> &BTreeSet<BlockId> {
        &self.batching.accepted
    }

    /// The money of those.
    pub fn batched_cents(&self, view: &dyn View) -> u64 {
        let payments = self.batching.accepted.iter().filter_map(|send| view.payment(send));
        let unclaimed = payments.filter(|payment| payment.claimed_at.is_none());
        unclaimed.map(|payment| payment.judgement.moved).fold(0, u64::saturating_add)
    }

    /// Has her batch claimed now, if an order needs its money. Says whether it does.
    pub fn close_batch_for(&mut self, view: &dyn View, order: &Order) -> bool {
        let is_needed =
            self.has_batch() && order.amount.cents() > view.balance().cents.saturating_sub(self.held_back());
        if is_needed {
            self.batching.open_for = None;
        }
        is_needed
    }

    /// The order with the minute that its send is to have. `offered` is the day that the payee's request offers.
    ///
    /// After a start the disk may be an old one. The same purchase on the same day would then be the very block that the lost
    /// disk signed, and two sales would get one payment. So sends have the exact minute until one of them is sure to be
    /// new. Every later hash covers that one.
    pub fn date(&self, view: &dyn View, order: &Order, offered: Option<Day>) -> Order {
        let today = Day::of(order.minute);
        let follows_new_send = self.own_run(view).is_some_and(|run| run.retries_until.is_none());
        let is_by_day = offered == Some(today) && follows_new_send;
        // A phone that has lost its date starts at the minute that marks an inheritance.
        let exact = Day::exact_minute(order.minute).max(kestrel_lattice::FORWARDING_MINUTE + 1);
        Order { minute: if is_by_day { today.minute_in_send() } else { exact }, ..*order }
    }

    /// The tag for an order's send, if another disk may have signed after the same block in the same minute. It comes from the
    /// order's key, so two orders make two blocks, and a retry still makes the same one.
    pub(super) fn tag_for(&self, view: &dyn View, order: &Order) -> Option<u64> {
        let is_new = self.own_run(view).is_some_and(|run| run.retries_until.is_none_or(|last| order.minute > last));
        if is_new { None } else { Some(order.tag()) }
    }

    /// The run that her next block would continue.
    fn own_run(&self, view: &dyn View) -> Option<OwnRun> {
        self.batching.own_run.filter(|run| Some(run.last) == view.head())
    }

    /// She has signed this block just now, and its entry is about to be recorded.
    pub fn note_new_block(&mut self, view: &dyn View, id: BlockId, block: &Block) {
        if let Some(send) = block.source_id() {
            self.keep_doubt(view, send);
        }
        let continued = self.batching.own_run.filter(|run| Some(run.last) == block.prev_id());
        self.batching.own_run = match (continued, &block.body) {
            (Some(run), &Body::Send { purpose: None, minute, .. }) => {
                Some(OwnRun { last: id, retries_until: run.retries_until.filter(|last| minute <= *last) })
            }
            // A calendar that is behind the ledger's may go through the same minutes after every start.
            (None, &Body::Send { purpose: None, minute, .. }) => {
                Some(OwnRun { last: id, retries_until: Some(minute.max(self.today())) })
            }
            // A repayment has no date, so a lost disk may have signed the same one.
            (run, _) => run.map(|run| OwnRun { last: id, ..run }),
        };
    }

    /// Whether another disk has claimed this payment, or may have accepted it and left no receive to show for that.
    pub fn may_have_accepted_before(&self, view: &dyn View, send: &BlockId) -> bool {
        let batching = &self.batching;
        let Some(payment) = view.payment(send) else { return false };
        if payment.claimed_at.is_some() {
            return self.may_be_served_elsewhere(view, send) || self.claims.doubts.is_maybe_claimed(send);
        }
        if self.may_be_served_elsewhere(view, send) && view.has_any_receive(send) {
            return true;
        }
        let Some(day) = day_of(view, &payment) else { return false };
        !batching.accepted.contains(send) && !batching.offered.as_ref().is_some_and(|days| days.contains(&day))
    }

    pub(crate) fn has_accepted(&self, send: &BlockId) -> bool {
        self.batching.accepted.contains(send)
    }

    /// Proposes to accept a send that she should claim, if that can wait.
    pub(super) fn accept(&mut self, view: &dyn View, send: BlockId) -> Option<LogEntry> {
        let (today, payment) = (self.batching.today?, view.payment(&send)?);
        if day_of(view, &payment) != Some(today) || !can_wait(&payment) {
            return None;
        }
        self.batching.open_for = Some(today);
        Some(LogEntry::Batched(send))
    }

    /// Proposes the next receive of her batch, if that can wait no longer.
    pub(super) fn claim_batched(&mut self, view: &dyn View, head: BlockId) -> Option<LogEntry> {
        if self.has_batch() && self.batching.open_for.is_some() && !self.may_batch_wait(view) {
            self.batching.open_for = None;
        }
        while self.batching.open_for.is_none()
            && let Some(&send) = self.batching.accepted.first()
        {
            // She has counted on it, so she claims it whatever has become of it. But two receives would brand her a cheat.
            let is_unclaimed = view.payment(&send).is_some_and(|payment| payment.claimed_at.is_none());
            if is_unclaimed && (view.is_all_clean() || view.trace(&send).check != Check::MaybeClaimed) {
                return Some(self.sign(view, Block::after(&head, Body::Receive { source: send }), None, None));
            }
            self.batching.accepted.remove(&send);
            self.claims.trace_again(send);
        }
        None
    }

    /// Only while nothing has happened to its payments, and she has no debt for its money to pay.
    fn may_batch_wait(&mut self, view: &dyn View) -> bool {
        self.review_debts(view);
        if self.batching.accepted.len() >= MOST_IN_BATCH || self.debts().next().is_some() || self.held_back() > 0 {
            return false;
        }
        if self.batching.checked_at != Some(view.revision()) {
            self.batching.checked_at = Some(view.revision());
            return self.batching.accepted.iter().all(|send| view.payment(send).is_some_and(|it| can_wait(&it)));
        }
        true
    }
}

/// The day of a payment that says no more than that. The agency's grants never do.
pub(crate) fn day_of(view: &dyn View, payment: &Payment) -> Option<Day> {
    if payment.payer == view.network().agency_address() { None } else { Day::of_send(payment.minute?) }
}

fn can_wait(payment: &Payment) -> bool {
    let is_plain = payment.repays.is_none() && payment.claimed_at.is_none();
    is_plain && payment.judgement.verdict == Verdict::Applied && !payment.judgement.is_final
}

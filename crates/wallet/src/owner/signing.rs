//! Paying and claiming: the blocks that the owner proposes.

use kestrel_lattice::{Address, Block, BlockId, Body, Hash, Verdict};
use kestrel_sync::Clock;

use super::Owner;
use crate::{Check, Hearsay, LogEntry, Order, Readiness, Refusal, View, claims};

impl Owner {
    /// The block that was signed for this order before, if one was.
    pub fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.orders.already_paid(order)
    }

    /// Whether her wallet log has a payment to this address, which was then known to be enrolled.
    pub fn has_paid(&self, payee: &Address) -> bool {
        self.orders.payees.contains(payee)
    }

    /// Whether she has tried to sign this order while its payee was not known to be enrolled.
    pub fn was_payee_unchecked(&self, order: &Order) -> bool {
        self.orders.unchecked.contains(&order.request)
    }

    /// The latest payment that an order with an unknown key could be a retry of: one in her chain, with the same payee
    /// and amount, that her wallet log has no entry for or that is short and still owed.
    /// That means nothing until she has her chain back.
    pub fn maybe_paid(&mut self, view: &dyn View, order: &Order) -> Result<Option<BlockId>, Refusal> {
        let forgotten = self.orders.maybe_paid(view, self.ready_head(view)?, order);
        let short = self.short_send_like(view, order);
        Ok(forgotten.max(short))
    }

    /// Whether another device has this payment, if she remembers making it.
    pub fn is_saved(&self, id: &BlockId) -> Option<bool> {
        self.orders.is_saved(id)
    }

    /// Her payments that no other device is known to have, oldest first.
    pub fn unsaved(&self) -> impl ExactSizeIterator<Item = &BlockId> {
        self.orders.unsaved().keys()
    }

    /// Proposes the send for an order that is not paid already.
    pub fn pay(&self, view: &dyn View, order: &Order) -> Result<LogEntry, Refusal> {
        Ok(self.sign(view, self.send(view, order)?, Some(order.request), None))
    }

    /// Does what is due of comparing her chain and of tracing payments. `claimable` are the sends to her that may have
    /// become worth claiming since the last call.
    pub fn poll(&mut self, clock: &Clock, view: &dyn View, hearsay: Hearsay, claimable: Vec<BlockId>) {
        // Her head matters only until she is first ready.
        let head = if self.has_compared() { None } else { self.head(view) };
        self.comparison.poll(clock, view, head, hearsay);
        if !self.has_signed() {
            self.note_returned_block(view);
        }
        let unaccepted = claimable.iter().filter(|send| !self.batching.accepted.contains(send));
        self.claims.waits.note_found(unaccepted.copied());
        self.claims.review(clock, view, claimable);
    }

    /// Remembers the last block that only her store has, since a fault or a new ledger key may take it from there.
    fn note_returned_block(&mut self, view: &dyn View) {
        let returned = match (self.head(view), view.last_block()) {
            (Some(head), _) if head.seq == 0 || Some(head) == self.last_logged => None,
            (Some(head), _) => Some(head),
            // She cannot sign after it yet, but she knows that it exists.
            (None, Some(last)) if last.seq > 0 && Some(last) > self.last_logged && view.is_signed(&last) => Some(last),
            (None, _) => return,
        };
        self.comparison.note_returned(returned);
        self.unlogged_head = returned.filter(|id| view.unanchored(id).is_some());
    }

    /// Tells her the time for due dates, in minutes since 1970. Call it before each [`Owner::poll`].
    pub fn set_today(&mut self, minute: u32) {
        self.claims.not_due.today = minute;
    }

    /// What she was last told.
    pub fn today(&self) -> u32 {
        self.claims.not_due.today
    }

    /// If a send is a grant that she leaves unclaimed until its day, when that begins.
    pub fn awaited_date(&self, view: &dyn View, send: &BlockId) -> Option<u32> {
        self.claims.not_due.awaited_date(view, send)
    }

    /// All such grants, each as its date and its cents, the earliest first.
    pub fn paid_ahead(&self, view: &dyn View) -> Vec<(u32, u64)> {
        let grant = |send| Some((self.awaited_date(view, send)?, view.payment(send)?.shown().moved));
        let mut grants = Vec::from_iter(self.claims.not_due.sends().filter_map(grant));
        grants.sort_unstable();
        grants
    }

    /// Proposes a receive of the next send that she should claim, or to accept that send for a batch.
    pub fn claim_next(&mut self, clock: &Clock, view: &dyn View) -> Option<LogEntry> {
        let head = self.ready_head(view).ok()?;
        if let Some(receive) = self.claim_batched(view, head) {
            return Some(receive);
        }
        let send = self.claims.next(clock, view, &self.batching.accepted)?;
        self.accept(view, send).or_else(|| self.receive(view, head, send))
    }

    /// Proposes a receive of a send that she would not claim by herself until it is final.
    pub fn claim_anyway(&self, view: &dyn View, send: BlockId) -> Result<LogEntry, Refusal> {
        let head = self.ready_head(view)?;
        let is_hers = view.payment(&send).is_some_and(|it| it.payee == self.address && it.minute.is_some());
        if !is_hers
            || view.awaits_finality(&send)
            || self.awaited_date(view, &send).is_some()
            || !claims::is_claimable(view, &send)
            || view.trace(&send).check == Check::MaybeClaimed
        {
            return Err(Refusal::NotClaimable);
        }
        self.receive(view, head, send).ok_or(Refusal::NotClaimable)
    }

    pub(super) fn ready_head(&self, view: &dyn View) -> Result<BlockId, Refusal> {
        match (self.readiness(view), self.head(view)) {
            (Readiness::Ready, _) if self.comparison.is_paused() => Err(Refusal::Checking),
            (Readiness::Ready, Some(head)) => Ok(head),
            _ => Err(Refusal::NotReady),
        }
    }

    pub(super) fn send(&self, view: &dyn View, order: &Order) -> Result<Block, Refusal> {
        assert_eq!(self.already_paid(order), Ok(None), "one request never signs two blocks");
        let (head, balance) = (self.ready_head(view)?, view.balance());
        if !view.is_enrolled(&order.to).ok_or(Refusal::CheckingPayee)? {
            return Err(Refusal::UnknownPayee);
        }
        let is_short = order.amount.cents() > balance.cents.saturating_sub(view.undelivered_cents());
        if (is_short || balance.has_waiting_send) && view.is_proving_balance() {
            return Err(Refusal::Checking);
        }
        if balance.has_waiting_send {
            return Err(Refusal::Waiting);
        }
        if order.amount.cents() > balance.cents.saturating_add(view.cents_unknown_to_ledger()) {
            return Err(Refusal::TooLittle { balance: balance.cents });
        }
        if is_short {
            return Err(Refusal::Waiting);
        }
        let available = balance.cents.saturating_sub(self.held_back());
        if order.amount.cents() > available {
            return Err(Refusal::HeldBack { available });
        }
        Ok(Block::after(&head, Body::send(order.to, order.amount, order.minute).with_tag(self.tag_for(view, order))))
    }

    pub(super) fn receive(&self, view: &dyn View, head: BlockId, source: BlockId) -> Option<LogEntry> {
        let payment = view.payment(&source)?;
        let recovered = if payment.shown().verdict == Verdict::Applied {
            None
        } else if self.may_have_served(&source, &payment) {
            Some(payment.amount.cents())
        } else {
            Some(payment.shown().moved)
        };
        Some(self.sign(view, Block::after(&head, Body::Receive { source }), None, recovered))
    }

    pub(super) fn sign(
        &self,
        view: &dyn View,
        block: Block,
        request: Option<Hash>,
        recovered: Option<u64>,
    ) -> LogEntry {
        LogEntry::Signed { signature: self.key.sign_block(&view.network().id(&block)), block, request, recovered }
    }
}

//! Whether a lost send of the owner's was retried, or is a purchase that nothing has paid.
//!
//! A winner with its payee and amount only raises the question. The two sends' orders answer it: from her wallet log, or from
//! the tags and notes that others have kept. Until then the loser is owed, and only her word repays or discharges it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::lost::{PaidOrders, Rival};
use kestrel_lattice::debts::{Liability, LiabilityKind};
use kestrel_lattice::{Block, BlockId, Body, Discharge};

use super::Owner;
use crate::claims::is_claimable;
use crate::note::{RequestName, Sale};
use crate::order_tag::{OrderIdentity, OrderTag};
use crate::{Liabilities, LogEntry, View};

/// A request that is still open was paid towards within so many of her latest blocks.
const RECENT_BLOCKS: u32 = 32;

#[derive(Default)]
pub(super) struct Retries {
    /// What tags and notes have said in this run.
    learnt: BTreeMap<BlockId, OrderIdentity>,
    /// See [`LogEntry::Tagging`]. It is the sequence number of the next block then.
    pub tagged_from: Option<u32>,
    pub review: Review,
    /// Her latest sends whose orders went with a disk, and her last block when that was worked out.
    forgotten: (BTreeSet<BlockId>, Option<BlockId>),
}

/// What the last review of her debts has found.
#[derive(Default)]
pub(super) struct Review {
    /// The discharges to sign.
    unsigned: Vec<Discharge>,
    /// The losers that she need not be asked about, since they were retried.
    pub retried: BTreeSet<BlockId>,
    /// The sends whose tags could answer an open question.
    untagged: BTreeSet<BlockId>,
    /// Every send that was compared.
    compared: BTreeMap<BlockId, OrderIdentity>,
}

/// How the orders of two sends compare, the likeliest retry first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    Same,
    Unknown,
    /// Her client made two orders. She may still say that they were for one purchase.
    OtherKey,
    /// The payee asked for two payments.
    OtherRequest,
}

impl Owner {
    /// The tag of a send that was ordered on this disk.
    pub fn order_tag(&self, send: &BlockId) -> Option<OrderTag> {
        Some(OrderTag::new(&self.key, send, self.orders.key_of(send)?, self.request_of(send)))
    }

    /// The sends whose tags could answer an open question, or show that she has paid part of a request.
    pub fn untagged_sends(&self) -> impl Iterator<Item = &BlockId> {
        self.retries.review.untagged.union(&self.retries.forgotten.0)
    }

    /// Whether a tag could answer an open question, as of the last review.
    pub fn awaits_tags(&self) -> bool {
        !self.retries.review.untagged.is_empty()
    }

    /// Finds her latest forgotten sends, once after a start and whenever blocks of hers have come back.
    pub fn review_forgotten_orders(&mut self, view: &dyn View) {
        let (last, reviewed) = (view.last_block(), self.retries.forgotten.1);
        if !self.has_compared() || last == reviewed || reviewed.is_some() && last == self.last_logged {
            return;
        }
        let is_order =
            |send: &BlockId| view.payment(send).is_some_and(|it| it.repays.is_none() && it.payee != it.payer);
        let is_known = |send: &BlockId| self.orders.key_of(send).is_some() || self.retries.learnt.contains_key(send);
        let recent = view.payments_from(last.map_or(0, |last| last.seq.saturating_sub(RECENT_BLOCKS)));
        let forgotten = recent.into_iter().map(|(send, ..)| send).filter(|send| !is_known(send) && is_order(send));
        self.retries.forgotten = (forgotten.collect(), last);
    }

    /// The sends that tags have shown to answer a request.
    pub fn tagged_for(&self, request: RequestName) -> impl Iterator<Item = BlockId> {
        let wanted = OrderIdentity::new(&self.key, None, Some(request)).request;
        self.retries.learnt.iter().filter(move |(_, order)| order.request == wanted).map(|(send, _)| *send)
    }

    /// The sends whose requests matter and are not known, as of the last review.
    pub fn sends_without_request(&self) -> impl Iterator<Item = &BlockId> {
        self.retries.review.compared.iter().filter(|(_, order)| order.request.is_none()).map(|(send, _)| send)
    }

    /// Takes in a tag that has come back. Says whether she made it for this send.
    pub fn learn_tag(&mut self, send: BlockId, tag: &OrderTag) -> bool {
        let Some(order) = tag.open(&self.key, &send) else { return false };
        self.learn(send, order);
        self.retries.review.untagged.remove(&send);
        self.retries.forgotten.0.remove(&send);
        true
    }

    /// Takes in the request that a note under her signature names.
    pub fn learn_request(&mut self, send: BlockId, request: RequestName) {
        self.learn(send, OrderIdentity::new(&self.key, None, Some(request)));
    }

    /// Proposes to take back the cent of a discharge that she has just signed, so that her balance does not dip.
    pub fn reclaim_discharge(&self, view: &dyn View, send: BlockId) -> Option<LogEntry> {
        if is_claimable(view, &send) { self.receive(view, self.ready_head(view).ok()?, send) } else { None }
    }

    /// Proposes the next discharge that the last review has called for.
    pub fn discharge_next(&mut self, view: &dyn View) -> Option<LogEntry> {
        if self.retries.review.unsigned.is_empty() || view.balance().has_waiting_send {
            return None;
        }
        let head = self.ready_head(view).ok()?;
        let body = Body::discharge(self.retries.review.unsigned.pop()?);
        // If it is not signed after all, the next review finds it again.
        self.debts.invalidate();
        Some(self.sign(view, Block::after(&head, body), None, None))
    }

    fn learn(&mut self, send: BlockId, order: OrderIdentity) {
        let known = self.retries.learnt.entry(send).or_default();
        *known = known.or(order);
        self.retries.review.compared.remove(&send);
        self.debts.invalidate();
    }

    /// Leaves a lost send due only if it is known not to have been retried.
    pub(super) fn review_retries(&self, Liabilities { list, orders, .. }: &mut Liabilities) -> Review {
        let mut review = Review::default();
        for debt in list.iter_mut().filter(|debt| debt.kind == LiabilityKind::Lost && debt.signed == 0) {
            let cents = debt.due + debt.optional;
            (debt.due, debt.optional) = if self.is_unpaid(debt, orders, &mut review) { (cents, 0) } else { (0, cents) };
        }
        review
    }

    fn is_unpaid(&self, debt: &Liability, orders: &mut PaidOrders, review: &mut Review) -> bool {
        // Only another request overrides a discharge. She may have paid that price any number of times since.
        let is_settled = orders.discharged_for(&debt.send).is_some_and(|retry| !self.predates_tags(&retry));
        if is_settled && self.compared_order(&debt.send, review).request.is_none() {
            review.retried.insert(debt.send);
            return false;
        }
        let rivals = Vec::from_iter(orders.rivals(&debt.send).map(|it| (self.compare(debt, &it.send, review), it)));
        let Some(closest) = rivals.iter().map(|(likeness, _)| *likeness).min() else { return true };
        if closest == Likeness::OtherRequest {
            return true;
        }
        // She cannot say which of several like payments was the retry, so the right one may be taken by another loser.
        let is_retried = closest == Likeness::Same || self.debts.declined.contains(&debt.send);
        let retry = match orders.discharged_for(&debt.send) {
            Some(retry) => retry,
            None => {
                let free = rivals.iter().filter(|(_, rival)| !rival.is_taken);
                let Some(&(likeness, retry)) = free.min_by_key(|(likeness, _)| *likeness) else { return true };
                if !is_retried && likeness != Likeness::Unknown {
                    return true;
                }
                if !is_retried && !self.predates_tags(&retry) {
                    let unknown = rivals.iter().filter(|(likeness, _)| *likeness == Likeness::Unknown);
                    let sends = unknown.map(|(_, rival)| rival.send).chain([debt.send]);
                    review.untagged.extend(sends.filter(|send| review.compared[send].key.is_none()));
                    return false;
                }
                let discharge = Discharge { loser: debt.send, retry: retry.paid_from };
                orders.discharge(discharge);
                review.unsigned.push(discharge);
                retry
            }
        };
        if is_retried || !self.predates_tags(&retry) {
            review.retried.insert(debt.send);
        }
        false
    }

    /// Whether an earlier version signed the winner. That took it for a retry and asked the owner, and the upgrade changes neither.
    fn predates_tags(&self, rival: &Rival) -> bool {
        rival.paid_from < self.first_tagged()
    }

    pub(super) fn first_tagged(&self) -> u32 {
        self.retries.tagged_from.unwrap_or(self.last_logged.map_or(0, |last| last.seq + 1))
    }

    fn compare(&self, debt: &Liability, rival: &BlockId, review: &mut Review) -> Likeness {
        let [one, other] = [&debt.send, rival].map(|send| self.compared_order(send, review));
        let is_same_key = one.key.zip(other.key).map(|(one, other)| one == other);
        let is_same_request = one.request.zip(other.request).map(|(one, other)| one == other);
        match (is_same_key, is_same_request) {
            (_, Some(false)) => Likeness::OtherRequest,
            (Some(true), _) => Likeness::Same,
            (_, Some(true)) if self.has_room_for_one(debt, rival) => Likeness::Same,
            (Some(false), None) => Likeness::OtherKey,
            (_, Some(true)) | (None, None) => Likeness::Unknown,
        }
    }

    /// Whether her wallet log shows that the request which both sends answer cannot have been paid in two such parts.
    fn has_room_for_one(&self, debt: &Liability, rival: &BlockId) -> bool {
        let Some(request) = self.request_of(rival).or(self.request_of(&debt.send)) else { return false };
        let asked = self.sales.asked.get(&Sale { payee: debt.to, request });
        asked.is_some_and(|asked| asked.cents() / 2 < debt.face.cents())
    }

    fn compared_order(&self, send: &BlockId, review: &mut Review) -> OrderIdentity {
        *review.compared.entry(*send).or_insert_with(|| self.order_of(send))
    }

    fn order_of(&self, send: &BlockId) -> OrderIdentity {
        let logged = OrderIdentity::new(&self.key, self.orders.key_of(send), self.request_of(send));
        logged.or(self.retries.learnt.get(send).copied().unwrap_or_default())
    }
}

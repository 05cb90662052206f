//! Whether a lost send of the owner's was retried, or is a purchase that nothing has paid.
//!
//! A winner with its payee and amount only raises the question. The two sends' orders answer it: from her wallet log, or from
//! the tags and notes that others have kept. Until then the loser is owed, and only her word repays or discharges it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::lost::{PaidOrders, Rival, Settled};
use kestrel_lattice::debts::{Liability, LiabilityKind};
use kestrel_lattice::{BlockId, Discharge, Purpose};

use super::Owner;
use super::refunding::refund_key;
use super::tally::{self, Evidence, Finding, Likeness};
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
    /// For each loser that she is asked about, how many others at its price are due, or are asked about first.
    pub ahead: BTreeMap<BlockId, usize>,
    /// The sends whose tags could answer an open question.
    untagged: BTreeSet<BlockId>,
    /// Every send that was compared.
    compared: BTreeMap<BlockId, OrderIdentity>,
}

/// What the owner knows of her orders with the payee and amount of one debt.
struct KnownOrders<'a> {
    owner: &'a Owner,
    view: &'a dyn View,
    debt: Liability,
    /// See [`Review::compared`].
    compared: &'a mut BTreeMap<BlockId, OrderIdentity>,
}

impl Owner {
    /// The tag of a send that was ordered on this disk.
    pub fn order_tag(&self, send: &BlockId) -> Option<OrderTag> {
        Some(OrderTag::new(&self.key, send, self.orders.key_of(send)?, self.request_of(send)))
    }

    /// For the same send, a seal and a secret by which its payee can tell a retry.
    pub fn payees_tags(&self, send: &BlockId) -> Option<[OrderTag; 2]> {
        Some(OrderTag::for_payee(&self.key, send, self.orders.key_of(send)?, self.request_of(send)))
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

    /// Proposes the next discharge of her own that the last review has called for.
    pub(super) fn discharge_next(&mut self, view: &dyn View) -> Option<LogEntry> {
        let entry = self.declare(view, Purpose::Discharges(*self.retries.review.unsigned.last()?)).ok()?;
        // If it is not signed after all, the next review finds it again.
        self.retries.review.unsigned.pop();
        self.debts.invalidate();
        Some(entry)
    }

    fn learn(&mut self, send: BlockId, order: OrderIdentity) {
        let known = self.retries.learnt.entry(send).or_default();
        *known = known.or(order);
        self.retries.review.compared.remove(&send);
        self.debts.invalidate();
    }

    /// Leaves a lost send due only if it is known that nothing has paid its order.
    pub(super) fn review_retries(&self, view: &dyn View, Liabilities { list, orders, .. }: &mut Liabilities) -> Review {
        let (mut review, mut by_price) = (Review::default(), BTreeMap::<_, Vec<_>>::new());
        for debt in list.iter_mut().filter(|debt| debt.may_be_retried() && debt.signed == 0) {
            by_price.entry((debt.to, debt.face)).or_default().push(debt);
        }
        for debts in by_price.into_values() {
            self.review_price(view, debts, orders, &mut review);
        }
        review
    }

    fn review_price(&self, view: &dyn View, debts: Vec<&mut Liability>, orders: &mut PaidOrders, review: &mut Review) {
        let losers = Vec::from_iter(debts.iter().map(|debt| debt.send));
        let mut known = KnownOrders { owner: self, view, debt: *debts[0], compared: &mut review.compared };
        let findings = tally::judge(&losers, orders, &mut known);
        if findings.losers.contains(&Finding::Doubtful) {
            let Settled { repaid, discharged } = orders.settled_like(&losers[0]);
            let lost = repaid.iter().map(|(send, _)| send).chain(&discharged).chain(&losers);
            let sends = lost.flat_map(|loser| orders.rivals(loser).map(|rival| rival.send).chain([*loser]));
            review.untagged.extend(sends.filter(|send| known.order_of(send).key.is_none()));
        }
        let mut ahead = findings.losers.iter().filter(|finding| **finding == Finding::Unpaid).count();
        for (debt, finding) in debts.into_iter().zip(findings.losers) {
            let cents = debt.due + debt.optional;
            if finding == Finding::Unpaid {
                if debt.kind == LiabilityKind::Lost {
                    (debt.due, debt.optional) = (cents, 0);
                }
                continue;
            }
            // A "Yes" to how many purchases she made also says that an unsigned loser was hers.
            debt.kind = LiabilityKind::Lost;
            if let Finding::ToDischarge(discharge) = finding {
                review.unsigned.push(discharge);
            }
            // A "Yes" to a question that the tags have answered meanwhile must not pay.
            let is_proved = finding != Finding::Doubtful && findings.are_discharges_proved;
            (debt.due, debt.optional) = (0, if is_proved { 0 } else { cents });
            let is_answered = orders.state(&debt.send).retry().is_some_and(|retry| !known.predates_tags(&retry));
            if is_proved || is_answered || known.is_declined(&debt.send) {
                review.retried.insert(debt.send);
            } else {
                review.ahead.insert(debt.send, ahead);
                ahead += 1;
            }
        }
    }

    pub(super) fn first_tagged(&self) -> u32 {
        self.retries.tagged_from.unwrap_or(self.last_logged.map_or(0, |last| last.seq + 1))
    }
}

impl KnownOrders<'_> {
    /// Whether her wallet log shows that the request which both sends answer cannot have been paid in two such parts.
    fn has_room_for_one(&self, one: &BlockId, other: &BlockId) -> bool {
        let Some(request) = self.owner.request_of(other).or(self.owner.request_of(one)) else { return false };
        let asked = self.owner.sales.asked.get(&Sale { payee: self.debt.to, request });
        asked.copied().flatten().is_some_and(|asked| asked.cents() / 2 < self.debt.face.cents())
    }

    fn order_of(&mut self, send: &BlockId) -> OrderIdentity {
        let (owner, view) = (self.owner, self.view);
        *self.compared.entry(*send).or_insert_with(|| {
            // A refund needs no tag, since its sale says which order it is for.
            let of_refund = || Some(refund_key(&view.payment(send)?.refunds?).into());
            let logged =
                OrderIdentity::new(&owner.key, owner.orders.key_of(send).or_else(of_refund), owner.request_of(send));
            logged.or(owner.retries.learnt.get(send).copied().unwrap_or_default())
        })
    }
}

impl Evidence for KnownOrders<'_> {
    fn compare(&mut self, one: &BlockId, other: &BlockId) -> Likeness {
        let (first, second) = (self.order_of(one), self.order_of(other));
        let is_same_key = first.key.zip(second.key).map(|(first, second)| first == second);
        let is_same_request = first.request.zip(second.request).map(|(first, second)| first == second);
        match (is_same_key, is_same_request) {
            (_, Some(false)) => Likeness::OtherRequest,
            (Some(true), _) => Likeness::Same,
            (_, Some(true)) if self.has_room_for_one(one, other) => Likeness::Same,
            (Some(false), None) => Likeness::OtherKey,
            (_, Some(true)) | (None, None) => Likeness::Unknown,
        }
    }

    fn is_blank(&mut self, send: &BlockId) -> bool {
        self.order_of(send) == OrderIdentity::default()
    }

    fn is_declined(&self, loser: &BlockId) -> bool {
        self.owner.debts.declined.contains(loser)
    }

    fn predates_tags(&self, retry: &Rival) -> bool {
        !retry.is_by_waiver && retry.paid_from < self.owner.first_tagged()
    }
}

//! Refunds. The owner gives back the whole price of a final sale, at most once.
//!
//! Nothing here is remembered. A refund names its sale on the chain, and she signs only once she has her chain back. If a lost disk
//! has signed one that nobody in reach holds, the two are rivals, and the loser is discharged as a retry: both have the
//! [order key](refund_key) that the sale gives.

use kestrel_lattice::{Block, BlockId, Hash, Purpose, Verdict};

use super::Owner;
use crate::view::repaid_sends;
use crate::{LogEntry, Order, Payment, Refusal, View};

/// The [`Order::request`] of a sale's refund. No client's key has it.
pub(super) fn refund_key(sale: &BlockId) -> Hash {
    Hash(blake3::derive_key("kestrel 2027 refund key", &sale.hash.0))
}

impl Owner {
    /// The refund of a sale or a purchase of hers, or of several the one that has not lost.
    pub fn refund_of(&self, view: &dyn View, sale: &BlockId) -> Option<BlockId> {
        let has_lost = |send: &BlockId| view.payment(send).is_none_or(|it| it.judgement.verdict == Verdict::Lost);
        // Anybody can sign a send that names a sale.
        let gives_back = |send: &BlockId| {
            let Some((sale, refund)) = view.payment(sale).zip(view.payment(send)) else { return false };
            (refund.payer, refund.payee, refund.amount) == (sale.payee, sale.payer, sale.amount)
        };
        let refunds = view.refunds_of(sale).into_iter();
        refunds.filter(|send| send.account == self.address || gives_back(send)).min_by_key(has_lost)
    }

    /// Whether a payment is a customer's to her. The agency has no customers: what it is paid is a cash-out.
    pub(crate) fn is_from_customer(&self, view: &dyn View, payment: &Payment) -> bool {
        let agency = view.network().agency_address();
        let is_income = payment.payee == self.address && payment.payer != self.address;
        let original = repaid_sends(view, payment).filter_map(|send| view.payment(&send)).last().unwrap_or(*payment);
        let is_trade = original.refunds.is_none() && !payment.is_inheritance();
        is_income && is_trade && payment.payer != agency && self.address != agency
    }

    /// Refuses all but a purchase from her whose money has arrived for good.
    pub(crate) fn check_refundable(&self, view: &dyn View, payment: &Payment) -> Result<(), Refusal> {
        if !self.is_from_customer(view, payment) || payment.repays.is_some() {
            return Err(Refusal::NoSale);
        }
        if !payment.judgement.is_final || view.is_disputed() {
            return Err(Refusal::SaleNotFinal);
        }
        if payment.judgement.verdict == Verdict::Applied { Ok(()) } else { Err(Refusal::NoSale) }
    }

    /// The order that refunds a sale, unless she has signed one. Her history must be up to date.
    pub fn refund_order(&self, view: &dyn View, sale: &BlockId, minute: u32) -> Result<Order, Refusal> {
        if let Some(refund) = self.refund_of(view, sale).filter(|refund| refund.account == self.address) {
            return Err(Refusal::AlreadyRefunded(refund));
        }
        self.ready_head(view)?;
        let payment = view.payment(sale).ok_or(Refusal::NoSale)?;
        self.check_refundable(view, &payment)?;
        let order = Order { request: refund_key(sale), to: payment.payer, amount: payment.amount, minute };
        if let Some(refund) = self.already_paid(&order)? {
            return Err(Refusal::AlreadyRefunded(refund));
        }
        match self.repayment_of_unknown_send(view, &order) {
            Some(repayment) => Err(Refusal::MaybePaid(repayment)),
            None => Ok(order),
        }
    }

    /// A repayment of hers at an order's price, of a send that she lacks. That send may have been this refund.
    fn repayment_of_unknown_send(&self, view: &dyn View, order: &Order) -> Option<BlockId> {
        let may_be_refund = |number: &u32| {
            let Some(Payment { payer, payee, repays: Some(repays), .. }) = view.listed(*number) else { return false };
            (payer, payee, repays.face) == (self.address, order.to, order.amount)
                && view.payment(&repays.send).is_none()
        };
        let undated = self.history().entries().iter().filter(|(_, entry)| entry.minute.is_none());
        undated.map(|(number, _)| *number).find(may_be_refund).map(|number| view.id_of(number))
    }

    /// Proposes the send for such an order.
    pub fn refund(&self, view: &dyn View, sale: &BlockId, order: &Order) -> Result<LogEntry, Refusal> {
        let send = self.send(view, &self.date(view, order, None))?;
        let block = Block { body: send.body.with_purpose(Purpose::Refunds(*sale)).with_tag(None), ..send };
        Ok(self.sign(view, block, Some(order.request), None))
    }
}

//! The owner's debts: what her wallet repays unasked, and what it pays only when she says so.
//!
//! Nothing here is remembered. The store counts the repayments on the branch that the next one would extend, and only one
//! branch wins, so no crash or restore can make her pay a debt twice. `docs/debts.md` has the rules.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::{Liability, LiabilityKind, Owing};
use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Purpose};
use kestrel_proof::Flag;

use super::Owner;
use crate::{Liabilities, LogEntry, Order, Refusal, View};

/// A repayment has no date. So two phones with one key, or a phone before and after a restore, sign the very same block
/// after one head, and do not fork again over it.
const REPAYMENT_MINUTE: u32 = 0;

/// A review reads all her debts. So while a heap of payments is being claimed, one with over so many debts waits for as many claims.
const CLAIMS_A_REVIEW: u32 = 64;

#[derive(Default)]
pub(super) struct OwnDebts {
    liabilities: Liabilities,
    /// The [`View::debts_revision`] at which those were worked out.
    as_of: Option<u64>,
    /// Her last block then.
    reviewed_seq: u32,
    /// See [`LogEntry::Declined`].
    pub declined: BTreeSet<BlockId>,
    /// See [`Owner::note_unpaid_sales`].
    unpaid_sales: BTreeMap<BlockId, u64>,
    /// See [`Owner::set_lacks_finality`].
    pub may_be_outdated: bool,
}

impl OwnDebts {
    /// Has the next review work them out again.
    pub fn invalidate(&mut self) {
        self.as_of = None;
    }
}

impl Owner {
    /// Works out her debts again, if they may have changed.
    pub fn review_debts(&mut self, view: &dyn View) {
        let revision = Some(view.debts_revision());
        if self.debts.as_of != revision {
            let mut liabilities = view.liabilities();
            self.retries.review = self.review_retries(view, &mut liabilities);
            (self.debts.liabilities, self.debts.as_of) = (liabilities, revision);
            self.debts.reviewed_seq = self.last_logged.map_or(0, |last| last.seq);
        }
    }

    /// Tells her whether the device lacks finality that it may have had on another disk or in the other role. A debt may have
    /// ended by that, so meanwhile she repays and discharges nothing, and no order spends what is due.
    pub fn set_lacks_finality(&mut self, lacks_finality: bool) {
        self.debts.may_be_outdated = lacks_finality;
    }

    /// Whether to put off repaying unasked, because she has many debts and has only begun another batch of claims.
    pub fn defers_repaying(&self) -> bool {
        let since_review = self.last_logged.map_or(0, |last| last.seq.saturating_sub(self.debts.reviewed_seq));
        let has_many_debts = self.debts.liabilities.list.len() > CLAIMS_A_REVIEW as usize;
        has_many_debts && self.claims.has_backlog() && since_review < CLAIMS_A_REVIEW
    }

    /// What she owes or is to be asked about, as of the last review, in the order in which it is paid.
    pub fn debts(&self) -> impl Iterator<Item = &Liability> {
        let payable = self.debts.liabilities.list.iter().filter(|debt| debt.due + debt.optional > 0);
        let is_answered = |send| self.debts.declined.contains(send) || self.retries.review.retried.contains(send);
        payable.filter(move |debt| debt.owed() > 0 || !is_answered(&debt.send))
    }

    /// How many orders with a lost send's payee and amount are paid, repaid or waived since its fork, as of the last review.
    /// The debts at that price that come first count too, so that each question has its own answer.
    pub fn paid_alike(&self, send: &BlockId) -> usize {
        let ahead = self.retries.review.ahead.get(send).copied().unwrap_or(0);
        self.debts.liabilities.orders.rivals(send).count() + ahead
    }

    /// How many of those only a waiver pays. Only she knows whether its payee had cash for it, or one of the other payments.
    pub fn waived_alike(&self, send: &BlockId) -> usize {
        self.debts.liabilities.orders.rivals(send).filter(|rival| rival.is_by_waiver).count()
    }

    /// Her latest short send at an order's price that is still owed. It will be made good, so the order may pay twice.
    pub(super) fn short_send_like(&mut self, view: &dyn View, order: &Order) -> Option<BlockId> {
        self.review_debts(view);
        let short = self.debts.liabilities.list.iter().filter(|debt| debt.kind == LiabilityKind::Short);
        short.filter(|debt| (debt.to, debt.face) == (order.to, order.amount)).map(|debt| debt.send).max()
    }

    /// Tells her which discharged payments to her have had no retry, and the cents that each lacks.
    /// Says whether that is news, in which case [`Owner::review_history`] is due.
    pub fn note_unpaid_sales(&mut self, sales: BTreeMap<BlockId, u64>) -> bool {
        if sales == self.debts.unpaid_sales {
            return false;
        }
        self.debts.unpaid_sales = sales;
        self.history.reopen_repaid();
        true
    }

    /// Whether this is one of those.
    pub fn is_unpaid_sale(&self, send: &BlockId) -> bool {
        self.debts.unpaid_sales.contains_key(send)
    }

    /// How far a rejected send has been made good, by her store and by what she knows of her own sales.
    pub(crate) fn owing(&self, view: &dyn View, send: &BlockId) -> Owing {
        let Owing { owed, due, repaid } = view.owing(send);
        let unpaid = self.debts.unpaid_sales.get(send).copied().unwrap_or(0);
        let more = unpaid.saturating_sub(owed).min(repaid);
        Owing { owed: owed + more, due: due + more, repaid: repaid - more }
    }

    /// Why a payer's provisional money is risky. One who has left a sale of hers unpaid is in arrears to her, whatever the blocks say.
    pub(crate) fn payer_flag(&self, view: &dyn View, payer: &Address) -> Option<Flag> {
        let first_unpaid = self.debts.unpaid_sales.range(BlockId { account: *payer, ..BlockId::FIRST }..).next();
        let owes_her = first_unpaid.is_some_and(|(send, _)| send.account == *payer);
        view.payer_flag(payer).max(if owes_her { Some(Flag::Arrears) } else { None })
    }

    /// The cents of her balance that no order may spend, as of the last review.
    pub fn held_back(&self) -> u64 {
        let Liabilities { held_back, list, .. } = &self.debts.liabilities;
        if !self.debts.may_be_outdated {
            return *held_back;
        }
        list.iter().map(|debt| debt.due).fold(*held_back, u64::saturating_add)
    }

    /// Proposes a repayment of as much of her first due debt as her balance covers.
    pub fn repay_next(&mut self, view: &dyn View) -> Option<LogEntry> {
        // With no money nothing can be repaid or held back, and she may have any number of short sends to read.
        if self.debts.as_of != Some(view.debts_revision()) {
            // A discharge needs no money.
            if view.balance().cents == 0 && view.lost_sends().is_empty() {
                return None;
            }
            self.review_debts(view);
        }
        let debt = self.debts().find(|debt| debt.due > 0)?;
        self.repay_due(view, debt)
    }

    /// The same with no review, if nothing has happened since she topped up the short send `last`, and another comes next.
    /// One top-up does not change what is due for another, and a review for each would take quadratic time.
    pub fn top_up_after(&self, view: &dyn View, last: &BlockId) -> Option<LogEntry> {
        let due = self.debts().filter(|debt| debt.due > 0).skip_while(|debt| debt.send != *last);
        let next = due.take_while(|debt| debt.kind == LiabilityKind::Short).nth(1);
        // A lying certified node can list one send twice.
        self.repay_due(view, next.filter(|debt| debt.send.seq > last.seq)?)
    }

    fn repay_due(&self, view: &dyn View, debt: &Liability) -> Option<LogEntry> {
        if self.debts.may_be_outdated {
            return None;
        }
        let (head, balance) = (self.ready_head(view).ok()?, view.balance());
        if balance.has_waiting_send || balance.cents < debt.due && view.is_proving_balance() {
            return None;
        }
        let amount = Amount::try_from(debt.due.min(balance.cents)).ok()?;
        Some(self.repayment(view, head, debt, amount))
    }

    /// Proposes a repayment of all that is not due of one debt: it is excused, or she has said that it was a purchase of
    /// its own. Only final money may pay it, since a repayment that bounces is never excused.
    ///
    /// Call it straight after [`Owner::review_history`].
    pub fn repay_optional(&self, view: &dyn View, send: &BlockId) -> Result<LogEntry, Refusal> {
        let head = self.ready_head(view)?;
        if self.debts.may_be_outdated {
            return Err(Refusal::NotReady);
        }
        let debt = self.debts.liabilities.list.iter().find(|debt| debt.send == *send).ok_or(Refusal::NothingOwed)?;
        let amount = Amount::try_from(debt.due + debt.optional).map_err(|_| Refusal::NothingOwed)?;
        if view.balance().has_waiting_send {
            return Err(Refusal::Waiting);
        }
        let money = self.history.money();
        let available = (money.balance - money.provisional).saturating_sub(self.held_back());
        // Once part of a lost send is repaid, the rest is due. And a light heir is in arrears until she has paid what she can.
        let may_be_part =
            matches!(debt.kind, LiabilityKind::Lost | LiabilityKind::Upheld | LiabilityKind::InheritedDue);
        match Amount::try_from(amount.cents().min(available)) {
            Ok(part) if part == amount || may_be_part => Ok(self.repayment(view, head, debt, part)),
            _ => Err(Refusal::TooLittleFinal { available }),
        }
    }

    /// The entry for her word that she owes nothing for a lost send that she was asked about. The tags may have said
    /// the same meanwhile.
    pub fn decline(&self, send: &BlockId) -> Result<LogEntry, Refusal> {
        let is_asked = self.debts.liabilities.list.iter().any(|debt| debt.send == *send && debt.is_question());
        if is_asked || self.retries.review.retried.contains(send) {
            Ok(LogEntry::Declined(*send))
        } else {
            Err(Refusal::NothingOwed)
        }
    }

    fn repayment(&self, view: &dyn View, head: BlockId, debt: &Liability, amount: Amount) -> LogEntry {
        let purpose = Some(Box::new(Purpose::Repays { send: debt.send, face: debt.face }));
        let body = Body::Send { to: debt.to, amount, minute: REPAYMENT_MINUTE, purpose, tag: None, due: None };
        self.sign(view, Block::after(&head, body), None, None)
    }
}

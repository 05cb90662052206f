//! What the owner declares of lost sends: discharges, waivers, and on the agency's node rulings.
//!
//! Each is a cent to her own account. One about another's send counts only once it is anchored, so until then her wallet log
//! shows that it is on its way, and she signs it again if a fork of her own rejects it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Block, BlockId, Body, Discharge, Purpose, Verdict};

use super::Owner;
use crate::claims::is_claimable;
use crate::view::repaid_sends;
use crate::{LogEntry, Payment, Refusal, View};

#[derive(Default)]
pub(super) struct Declared {
    /// What her wallet log has declared of other accounts' sends, each with the last block that did.
    blocks: BTreeMap<Purpose, BlockId>,
    /// Those of the declarations that are not known to be final.
    unsettled: BTreeSet<Purpose>,
    /// See [`Owner::note_retried_incomes`].
    retried_incomes: Vec<Discharge>,
}

impl Declared {
    /// Takes note of a block in her wallet log.
    pub fn note_signed(&mut self, id: BlockId, body: &Body) {
        if let Some(purpose) = body.purpose()
            && purpose.declared_loser().is_some_and(|loser| loser.account != id.account)
        {
            self.blocks.insert(purpose, id);
            self.unsettled.insert(purpose);
        }
    }
}

impl Owner {
    /// Whether her wallet log has this declaration about another account's send.
    pub fn has_declared(&self, purpose: Purpose) -> bool {
        self.declared.blocks.contains_key(&purpose)
    }

    /// Tells her which lost payments to her are shown by seals to have been retried. Says whether she has any to discharge.
    pub fn note_retried_incomes(&mut self, mut retried: Vec<Discharge>) -> bool {
        retried.retain(|discharge| !self.has_declared(Purpose::Discharges(*discharge)));
        let is_news = !retried.is_empty() && retried != self.declared.retried_incomes;
        self.declared.retried_incomes = retried;
        is_news
    }

    /// The lost payments to her that she has discharged because this winner is their retry.
    pub fn incomes_retried_by(&self, winner: &BlockId) -> Vec<BlockId> {
        let mut discharges = Vec::new();
        for purpose in self.declared.blocks.keys() {
            if let Purpose::Discharges(discharge) = purpose {
                discharges.push(*discharge);
            }
        }
        let by_winner = discharges.iter().filter(|it| (it.loser.account, it.retry) == (winner.account, winner.seq));
        by_winner.map(|discharge| discharge.loser).collect()
    }

    /// A purchase from her that has lost for good, if this send is one. She may waive or contest only those.
    pub fn lost_income(&self, view: &dyn View, send: &BlockId) -> Option<Payment> {
        let payment = view.payment(send)?;
        let is_income = payment.payee == self.address && payment.payer != self.address && payment.repays.is_none();
        // The agency signs its own lost payments again, whatever their payees say.
        let is_grant = payment.payer == view.network().agency_address();
        let has_lost = payment.judgement.verdict == Verdict::Lost && payment.judgement.is_final;
        if is_income && !is_grant && has_lost { Some(payment) } else { None }
    }

    /// Proposes her word that nothing is owed for such a payment.
    pub fn waive(&self, view: &dyn View, send: &BlockId) -> Result<LogEntry, Refusal> {
        let lost = self.lost_income(view, send).ok_or(Refusal::NoLostIncome)?;
        let owing = self.owing(view, send);
        if owing.owed == 0 {
            return Err(Refusal::NothingOwed);
        }
        if owing.repaid > 0 && self.has_provisional_substitute(view, send, &lost) {
            return Err(Refusal::RepaymentNotFinal);
        }
        self.declare(view, Purpose::Waives(*send))
    }

    /// Whether money that is not final has come to her in what may be a repayment or the retry of a lost payment.
    /// Her history must be up to date.
    fn has_provisional_substitute(&self, view: &dyn View, send: &BlockId, lost: &Payment) -> bool {
        let may_stand_in = |payment: &Payment| {
            let face = payment.repays.map_or(payment.amount, |repays| repays.face);
            (payment.payer, face) == (lost.payer, lost.amount) || repaid_sends(view, payment).any(|it| it == *send)
        };
        let unsettled = self.history().unsettled().filter_map(|number| view.listed(number));
        let mut provisional = unsettled.filter(|payment| !payment.judgement.is_final && payment.shown().moved > 0);
        provisional.any(|payment| payment.payee == self.address && may_stand_in(&payment))
    }

    /// Proposes a declaration.
    pub fn declare(&self, view: &dyn View, purpose: Purpose) -> Result<LogEntry, Refusal> {
        let head = self.ready_head(view)?;
        if view.balance().has_waiting_send {
            return Err(Refusal::Waiting);
        }
        Ok(self.sign(view, Block::after(&head, Body::declaration(self.address, purpose)), None, None))
    }

    /// Proposes the next declaration that needs no word of hers.
    pub fn declare_next(&mut self, view: &dyn View) -> Option<LogEntry> {
        if self.debts.may_be_outdated {
            return None;
        }
        if let Some(discharge) = self.discharge_next(view) {
            return Some(discharge);
        }
        let Declared { blocks, unsettled, retried_incomes } = &mut self.declared;
        let judgement = |purpose: &Purpose| view.payment(&blocks[purpose]).map(|payment| payment.judgement);
        let has_lost = |purpose: &Purpose| judgement(purpose).is_some_and(|it| it.verdict == Verdict::Lost);
        unsettled.retain(|purpose| has_lost(purpose) || !judgement(purpose).is_some_and(|it| it.is_final));
        let mut retried = retried_incomes.iter().copied().map(Purpose::Discharges);
        let next = unsettled.iter().copied().find(has_lost).or_else(|| retried.find(|it| !blocks.contains_key(it)))?;
        self.declare(view, next).ok()
    }

    /// Proposes to take back the cent of a declaration that she has just signed, so that her balance does not dip.
    pub fn reclaim_declaration(&self, view: &dyn View, send: BlockId) -> Option<LogEntry> {
        if is_claimable(view, &send) { self.receive(view, self.ready_head(view).ok()?, send) } else { None }
    }
}

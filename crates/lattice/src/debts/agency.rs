//! What the agency has paid for other accounts, and what it has yet to pay out of their forfeits.

use std::collections::BTreeSet;

use super::{Debt, Debts, reimbursement_name};
use crate::{Acct, BlockStore, Ref};

impl<S: BlockStore> Debts<'_, S> {
    /// Whether an account is closed, and its last heir is the agency.
    pub fn has_passed_to_agency(&self, account: Acct) -> bool {
        let lattice = self.lattice;
        self.heirs(account).last().is_some_and(|heir| lattice.address(*heir) == lattice.network().agency_address())
    }

    /// A closed account's lost debts for which the agency has given an heir the money, in a winning payment that `counts`.
    pub fn reimbursed(&self, closed: Acct, counts: impl Fn(Ref) -> bool) -> Vec<Debt> {
        let lattice = self.lattice;
        let payments = lattice.agency_payments_for(closed).filter(|at| lattice.is_winner(*at) && counts(*at));
        let names = BTreeSet::from_iter(payments.filter_map(|at| self.send(at)?.reimbursement()));
        if names.is_empty() {
            return Vec::new();
        }
        let mut debts = self.lost(closed);
        debts.retain(|debt| names.contains(&reimbursement_name(lattice.network(), &lattice.id(debt.send))));
        debts
    }

    /// The agency's winning repayments of an account's sends, each as the debt that it has paid, and its reimbursements of heirs.
    pub fn paid_by_agency(&self, account: Acct) -> Vec<Debt> {
        let winners = self.lattice.agency_payments_for(account).filter(|at| self.lattice.is_winner(*at));
        let mut paid = Vec::new();
        for repayment in winners.filter_map(|at| self.send(at)).filter(|send| !send.is_grant_for_send) {
            if let Some(named) = self.named_by(&repayment).filter(|named| named.account == account) {
                paid.push(named.debt(repayment.amount.cents()));
            } else if repayment.reimbursement().is_some() {
                paid.push(repayment.debt(repayment.amount.cents()));
            } else if repayment.repays().is_some_and(|named| named.account == self.lattice.address(account)) {
                // A node that has lost its disk may never get that loser back. The money is spent all the same.
                paid.push(repayment.debt(repayment.amount.cents()));
            }
        }
        paid
    }

    /// Who is paid the forfeit of a send between these two. The bank pays a stall only what its cash-out has moved, so the
    /// forfeit of a send to the agency goes back to its payer.
    pub fn forfeit_recipient(&self, payer: Acct, payee: Acct) -> Acct {
        if self.lattice.address(payee) == self.lattice.network().agency_address() { payer } else { payee }
    }

    /// The part of a forced send's final forfeit that its payee has yet to get. If the agency has repaid the send
    /// before its money came, the agency keeps that money.
    pub fn payable_forfeit(&self, send: Ref) -> u64 {
        let Some(send) = self.send(send) else { return 0 };
        let paid_out = self.paid_out(&send, self.forfeit_recipient(send.account, send.to), |_| true);
        let lacks = self.missing(&send).saturating_sub(self.repaid(send.at));
        let payees_part = self.settled_view().taken_by_lien(&send).saturating_sub(self.whole_refund(&send));
        payees_part.min(lacks).saturating_sub(paid_out)
    }
}

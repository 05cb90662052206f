//! The debts of closed accounts, which their heirs repay.

use std::collections::{BTreeSet, VecDeque};

use super::excuses::Claim;
use super::sends::Send;
use super::{Debt, Debts, up_to};
use crate::{Acct, BlockStore};

/// An account is followed through so many closings, one after another.
pub const MOST_HEIRS: usize = 32;
/// A claim by a closed account is compared with so many of its latest failed claims.
const MOST_FAILED_CLAIMS: usize = 256;

impl<S: BlockStore> Debts<'_, S> {
    /// The due short debts of the closed accounts whose last heir this is, up to the money that came with each,
    /// and their lost sends that the agency has finally reimbursed.
    pub fn inherited(&self, account: Acct) -> Vec<Debt> {
        let mut inherited = Vec::new();
        for closed in self.predecessors(account) {
            let debts = self.due_short(closed);
            if !debts.is_empty() {
                inherited.extend(up_to(self.unspent_inheritance(closed), debts));
            }
            inherited.extend(self.reimbursed(closed, |payment| self.lattice.status(payment).is_final));
        }
        inherited
    }

    /// A closed account's heir, that one's heir if it is closed too, and so on.
    pub fn heirs(&self, account: Acct) -> Vec<Acct> {
        let heirs = std::iter::successors(self.lattice.heir(account), |heir| self.lattice.heir(*heir));
        let heirs = Vec::from_iter(heirs.take(MOST_HEIRS + 1));
        // Only a thief of the ledger's key can make a circle of closings.
        if heirs.len() > MOST_HEIRS { Vec::new() } else { heirs }
    }

    /// The closed accounts whose last heir this is.
    pub fn predecessors(&self, account: Acct) -> Vec<Acct> {
        if self.lattice.heir(account).is_some() {
            return Vec::new();
        }
        let (mut found, mut next) = (Vec::from_iter(self.lattice.closed_to(account)), 0);
        while let Some(&closed) = found.get(next) {
            found.extend(self.lattice.closed_to(closed));
            next += 1;
        }
        found
    }

    /// Changes when a closed account whose last heir this is gets another loser, or another account pays for one or speaks of it.
    pub fn inheritance_revision(&self, heir: Acct) -> u32 {
        let lattice = self.lattice;
        let payments = |closed| lattice.agency_payments_for(closed).count() as u32;
        let changes = |closed| lattice.losers_of(closed) + lattice.declaration_count(closed) + payments(closed);
        self.predecessors(heir).into_iter().map(changes).fold(0, u32::wrapping_add)
    }

    /// The winners that name a send of a closed account: its heirs', of whom the agency may be the last.
    pub(super) fn repayments_by_heirs(&self, account: Acct) -> Vec<Send> {
        let (lattice, mut winners) = (self.lattice, BTreeSet::new());
        for heir in self.heirs(account) {
            // The agency's chain has a send for every resident.
            if lattice.address(heir) == lattice.network().agency_address() {
                winners.extend(lattice.agency_payments_for(account).filter(|at| lattice.is_winner(*at)));
            } else {
                winners.extend(self.winners_from(heir, 0));
            }
        }
        let names_account = |send: &Send| send.repays().is_some_and(|named| named.account == lattice.address(account));
        winners.into_iter().filter_map(|at| self.send(at)).filter(names_account).collect()
    }

    /// A closed account's balance at the close, and the repayments to it since, less what its heirs have paid for it.
    /// An income counts once it is final, since only then does the ledger forward it.
    fn unspent_inheritance(&self, closed: Acct) -> u64 {
        let lattice = self.lattice;
        let (mut cents, mut failed, mut claimed) = (0i128, VecDeque::new(), BTreeSet::new());
        for at in self.winners_from(closed, 0) {
            let source = if let Claim::First(source) = self.claim(at, &mut claimed) { Some(source) } else { None };
            let is_repaid = |source| {
                let chain = self.repayment_chain(source);
                failed.iter().any(|failed| self.makes_good(&chain, failed))
            };
            if lattice.status(at).is_final && (!lattice.is_past_close(at) || source.is_some_and(is_repaid)) {
                cents += i128::from(lattice.change(at));
            }
            if let Some(source) = source.filter(|source| lattice.moved(at) < source.amount.cents()) {
                failed.truncate(MOST_FAILED_CLAIMS - 1);
                failed.push_front(source);
            }
        }
        for repayment in self.repayments_by_heirs(closed) {
            if self.named_by(&repayment).is_some_and(|named| !self.has_lost(&named)) {
                cents -= i128::from(repayment.amount.cents());
            }
        }
        u64::try_from(cents.max(0)).unwrap_or(u64::MAX)
    }
}

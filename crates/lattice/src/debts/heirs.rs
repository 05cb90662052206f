//! The debts of closed accounts, which their heirs repay.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::excuses::Claim;
use super::sends::Send;
use super::{Debt, Debts, reimbursement_name, total, up_to};
use crate::{Acct, BlockStore, Ref};

/// An account is followed through so many closings, one after another.
pub const MOST_HEIRS: usize = 32;
/// A claim by a closed account is compared with so many of its latest failed claims.
const MOST_FAILED_CLAIMS: usize = 256;

impl<S: BlockStore> Debts<'_, S> {
    /// The due short debts of the closed accounts whose last heir this is, up to the money that came with each, and their
    /// lost sends that the agency has finally reimbursed. Either is due only as far as that money has reached this heir.
    pub fn inherited(&self, account: Acct) -> Vec<Debt> {
        let (predecessors, mut debts) = (self.predecessors(account), Vec::new());
        for &closed in &predecessors {
            let short = self.due_short(closed);
            if !short.is_empty() {
                debts.extend(up_to(self.unspent_inheritance(closed), short).into_iter().map(|debt| (closed, debt)));
            }
            for debt in self.reimbursed(closed, |payment| self.lattice.status(payment).is_final) {
                debts.extend(self.reimbursed_heir(closed, debt.send).map(|heir| (heir, debt)));
            }
        }
        if debts.is_empty() {
            return Vec::new();
        }
        // The money may not cover all, and devices number accounts differently.
        debts.sort_by_cached_key(|(_, debt)| {
            let closed = self.lattice.fields(debt.send).account;
            (self.heirs(closed).len(), self.lattice.winner(closed, 0).map(|open| self.lattice.id(open).hash))
        });
        let (mut forwarded, mut inherited) = (self.unspent_forwards(&predecessors), Vec::new());
        for (funded, debt) in debts {
            let path = self.closings_between(funded, account);
            let cents = path.iter().filter_map(|closed| forwarded.get(closed).copied()).fold(debt.cents, u64::min);
            deduct(&mut forwarded, &path, cents);
            inherited.extend(up_to(cents, [debt]));
        }
        inherited
    }

    /// The closed accounts that money passes on its way from one account to one of its heirs.
    pub(super) fn closings_between(&self, account: Acct, heir: Acct) -> Vec<Acct> {
        [account]
            .into_iter()
            .chain(self.heirs(account))
            .take_while(|it| self.lattice.heir(*it).is_some() && *it != heir)
            .collect()
    }

    /// What the ledger has passed on from a closed account.
    pub(super) fn forwarded(&self, closed: Acct) -> u64 {
        let after_close = self.lattice.winners(closed).iter().rev().take_while(|at| self.lattice.is_past_close(*at));
        total(after_close.filter_map(|at| self.send(at)).map(|send| self.lattice.moved(send.at)))
    }

    /// For each of these, what it has forwarded or is about to, less what later heirs have repaid from that.
    fn unspent_forwards(&self, predecessors: &[Acct]) -> BTreeMap<Acct, u64> {
        let passed_on = |closed: Acct| self.forwarded(closed).saturating_add(self.lattice.final_balance(closed));
        let mut forwarded = BTreeMap::from_iter(predecessors.iter().map(|closed| (*closed, passed_on(*closed))));
        for &closed in predecessors {
            for repayment in self.repayments_by_heirs(closed) {
                let Some(named) = self.named_by(&repayment) else { continue };
                let funded = if self.has_lost(&named) { self.reimbursed_heir(closed, named.at) } else { Some(closed) };
                let path = funded.map(|funded| self.closings_between(funded, repayment.account)).unwrap_or_default();
                deduct(&mut forwarded, &path, repayment.amount.cents());
            }
        }
        forwarded
    }

    /// The heir whom the agency has given the money for a closed account's lost send.
    fn reimbursed_heir(&self, closed: Acct, lost: Ref) -> Option<Acct> {
        let lattice = self.lattice;
        let name = Some(reimbursement_name(lattice.network(), &lattice.id(lost)));
        let payments = lattice.agency_payments_for(closed).filter(|at| lattice.is_winner(*at));
        let payment = payments.filter_map(|at| self.send(at)).find(|payment| payment.reimbursement() == name)?;
        self.heirs(closed).into_iter().find(|heir| *heir == payment.to)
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

fn deduct(forwarded: &mut BTreeMap<Acct, u64>, path: &[Acct], cents: u64) {
    for closed in path {
        forwarded.entry(*closed).and_modify(|left| *left = left.saturating_sub(cents));
    }
}

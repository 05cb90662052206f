//! What others than its payer have declared of a lost send: its payee ends the debt, and the agency upholds it.
//!
//! Only anchored declarations count. So none flips, and the checkpoint that ends a payee's loss is the one that clears her payer.

use std::collections::BTreeSet;

use super::Debts;
use super::lost::{After, PaidOrders};
use super::sends::Send;
use crate::{Acct, BlockId, BlockStore, Discharge, Purpose, Ref};

/// The declarations about one account's ordinary losers.
#[derive(Default)]
pub(super) struct Declarations {
    /// Those that their payees have discharged, in the losers' order. The upheld ones are left out.
    pub retried: Vec<Discharge>,
    /// Those that their payees have waived.
    pub waived: BTreeSet<BlockId>,
    /// Those that the agency has ruled to be still owed. No discharge of one counts.
    pub upheld: BTreeSet<BlockId>,
}

impl Declarations {
    pub fn is_empty(&self) -> bool {
        self.retried.is_empty() && self.waived.is_empty() && self.upheld.is_empty()
    }

    /// See [`PaidOrders::hear_payees`].
    pub fn add_payees_to(&self, orders: &mut PaidOrders) {
        orders.hear_payees(&self.retried, self.waived.difference(&self.upheld).copied());
    }
}

impl<S: BlockStore> Debts<'_, S> {
    /// It reads only what the agency and the losers' payees have signed, so a stranger can add no work.
    pub(super) fn declarations(&self, account: Acct, losers: &[(Send, After)]) -> Declarations {
        let (lattice, mut found) = (self.lattice, Declarations::default());
        if lattice.declaration_count(account) == 0 {
            return found;
        }
        let agency = lattice.account(&lattice.network().agency_address());
        let signers = BTreeSet::from_iter(losers.iter().map(|(loser, _)| loser.to).chain(agency));
        let blocks = signers.into_iter().flat_map(|signer| lattice.declarations_about(account, signer));
        for declaration in blocks.filter_map(|at| self.send(at)) {
            let Some(loser) = self.declared_loser(&declaration).filter(|it| it.account == account) else { continue };
            let is_payees = declaration.account == loser.to;
            match declaration.purpose {
                Some(Purpose::Discharges(discharge)) if is_payees => found.retried.push(discharge),
                Some(Purpose::Waives(id)) if is_payees => _ = found.waived.insert(id),
                Some(Purpose::Upholds(id)) if Some(declaration.account) == agency => _ = found.upheld.insert(id),
                _ => {}
            }
        }
        found.retried.retain(|discharge| !found.upheld.contains(&discharge.loser));
        found.retried.sort_by_key(|discharge| discharge.loser);
        found
    }

    fn declared_loser(&self, declaration: &Send) -> Option<Send> {
        let loser = self.send(self.find(&declaration.purpose?.declared_loser()?)?)?;
        if Purpose::is_ordinary(loser.purpose) { Some(loser) } else { None }
    }

    /// Whether a send has lost, and its payee has waived it.
    pub fn is_waived(&self, send: Ref) -> bool {
        self.book(self.lattice.fields(send).account).loser(send).is_some_and(|loser| loser.is_waived)
    }

    /// Whether a send has lost, and the agency has ruled that it is still owed.
    pub fn is_upheld(&self, send: Ref) -> bool {
        self.book(self.lattice.fields(send).account).loser(send).is_some_and(|loser| loser.is_upheld)
    }

    /// An account's lost sends that are waived, earliest first.
    pub fn waived(&self, account: Acct) -> Vec<Ref> {
        self.book(account).lost.iter().filter(|loser| loser.is_waived).map(|loser| loser.send.at).collect()
    }
}

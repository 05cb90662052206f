//! What others than its payer have declared of a lost send: its payee ends the debt, and the agency upholds it.
//!
//! Only anchored declarations count. So none flips, and the checkpoint that ends a payee's loss is the one that clears her payer.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::Debts;
use super::lost::After;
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

    /// Whether a winner stands for a waived order, as its retry or as a repayment. Nothing is then owed for it.
    pub(super) fn stands_for_waived_order(&self, winner: &Send) -> bool {
        let lattice = self.lattice;
        if lattice.declaration_count(winner.account) == 0 && lattice.closed_to(winner.account).next().is_none() {
            return false;
        }
        let is_debtor = |account| account == winner.account || self.heirs(account).contains(&winner.account);
        let chain = self.repayment_chain(*winner);
        let mut alike = chain.sends().take_while(|send| send.price() == winner.price() && is_debtor(send.account));
        !winner.is_grant_for_send && alike.any(|send| self.waived_bearers(send.account).contains(&send.at))
    }

    /// It reads no [`super::book::Book`], since a closed account's needs that of its heir.
    fn waived_bearers(&self, account: Acct) -> Rc<BTreeSet<Ref>> {
        let read = || {
            let has_declarations = self.lattice.declaration_count(account) > 0;
            let orders = if has_declarations { self.paid_orders(account) } else { Default::default() };
            Rc::new(orders.waived_bearers().filter_map(|send| self.find(&send)).collect())
        };
        self.waived_bearers.borrow_mut().entry(account).or_insert_with(read).clone()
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

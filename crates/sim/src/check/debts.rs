//! Repayments, in the ledger's last dump: none pays more than is missing, and no wallet with money leaves a lost send unpaid.

use std::collections::{BTreeMap, BTreeSet};

use super::payments::{Terms, terms};
use super::record::{Block, Kind, Record};
use super::{Findings, Promise};
use crate::history::Verdict;
use crate::plan::Role;

pub(super) fn check(record: &Record, findings: &mut Findings) {
    let mut by_terms = BTreeMap::<Terms, Vec<&Block>>::new();
    for send in record.ledger.values().filter(|block| block.kind == Kind::Send) {
        by_terms.entry(terms(send)).or_default().push(send);
    }
    nothing_is_repaid_twice(record, findings);
    nobody_repays_for_a_stranger(record, findings);
    for sends in by_terms.values().filter(|sends| sends.iter().any(|send| send.repays.is_some())) {
        no_order_is_paid_twice(record, sends, findings);
    }
    if record.settled.is_some() {
        losers_are_repaid(record, findings);
    }
}

/// No client orders a repayment, so one that names another account's send must be the agency's, for a send that exists.
/// No scenario closes an account, so there are no heirs.
fn nobody_repays_for_a_stranger(record: &Record, findings: &mut Findings) {
    let mint = record.before.values().find(|block| block.kind == Kind::Mint && block.verdict == Verdict::Applied);
    for repayment in record.ledger.values() {
        let payer = &repayment.account;
        let Some(named) = repayment.repays.as_ref().filter(|named| !named.starts_with(payer)) else { continue };
        let is_cheat = record.nodes.values().any(|node| node.address == *payer && node.role == Role::Cheat);
        let is_compensation = mint.is_some_and(|mint| mint.account == *payer)
            && record.ledger.get(named).is_some_and(|block| block.kind == Kind::Send);
        findings.require(is_cheat || is_compensation, Promise::Debts, || {
            format!("{repayment:?} is for no debt of its payer's")
        });
    }
}

fn nothing_is_repaid_twice(record: &Record, findings: &mut Findings) {
    let mut repaid = BTreeMap::<&String, i128>::new();
    for repayment in record.ledger.values().filter(|block| block.verdict != Verdict::Lost) {
        // The only copies of a loser may have gone with their disks.
        let Some(named) = repayment.repays.as_ref().and_then(|id| record.ledger.get(id)) else { continue };
        let cents = repaid.entry(&named.id).or_default();
        *cents += repayment.amount();
        let is_right = named.to == repayment.to && *cents <= named.amount() - i128::from(named.moved);
        findings.require(is_right, Promise::Debts, || format!("{repayment:?} makes {cents} cents for {named:?}"));
    }
}

/// `sends` all have the same terms. A retry and a repayment of its lost original must not both move money.
fn no_order_is_paid_twice(record: &Record, sends: &[&Block], findings: &mut Findings) {
    let (payer, to, face) = terms(sends[0]);
    let is_own = |send: &&&Block| send.repays.as_ref().is_none_or(|named| named.starts_with(payer));
    let orders = record.pays().filter(|(entry, pay)| {
        (record.nodes[&entry.node].address.as_str(), Some(pay.order.to.as_str()), Some(pay.order.amount))
            == (payer, to, face)
    });
    let keys = BTreeSet::from_iter(orders.map(|(entry, pay)| (&entry.node, &pay.order.key))).len();
    let forged = sends.iter().filter(|send| record.before.contains_key(&send.id)).count();
    let moved: u64 = sends.iter().filter(is_own).map(|send| send.moved).sum();
    findings.require(moved <= (keys + forged) as u64 * face.unwrap_or(0), Promise::Debts, || {
        format!("{} orders of {:?} have moved {moved} cents", keys + forged, terms(sends[0]))
    });
}

/// The lost purchases that winners do not repay in full, and that no winner truly discharges.
pub(super) fn unpaid_losers(record: &Record) -> impl Iterator<Item = &Block> {
    let (mut repaid, mut discharged) = (BTreeMap::<&str, i128>::new(), BTreeSet::new());
    for winner in record.ledger.values().filter(|block| block.verdict != Verdict::Lost) {
        if let Some(loser) = &winner.repays {
            *repaid.entry(loser).or_default() += winner.amount();
        }
        discharged.extend(winner.discharges());
    }
    let lost = record.ledger.values().filter(|block| (block.kind, block.verdict) == (Kind::Send, Verdict::Lost));
    let purchases = lost.filter(|it| it.repays.is_none() && it.name.is_none() && it.to.as_ref() != Some(&it.account));
    let unrepaid = purchases.filter(move |it| repaid.get(it.id.as_str()).is_none_or(|cents| *cents < it.amount()));
    unrepaid.filter(move |loser| !discharged.contains(loser.id.as_str()) || is_underpaid(record, terms(loser)))
}

/// Whether the winners with these terms are fewer than the orders that clients were told are signed.
fn is_underpaid(record: &Record, kind: Terms) -> bool {
    let alike = |id: &String| record.ledger.get(id).filter(|send| send.kind == Kind::Send && terms(send) == kind);
    let signed = record.pays().filter(|(_, pay)| pay.call.told.as_ref().is_some_and(|paid| alike(&paid.id).is_some()));
    // Two disks can sign the very same block for two keys.
    let key_of = BTreeMap::from_iter(signed.flat_map(|(_, pay)| Some((&pay.call.told.as_ref()?.id, &pay.order.key))));
    let has_won = |id: &String| alike(id).is_some_and(|send| send.verdict != Verdict::Lost);
    let winners = record.ledger.values().filter(|send| has_won(&send.id) && !send.repays.as_ref().is_some_and(has_won));
    let paid = BTreeSet::from_iter(winners.map(|send| send.repays.as_ref().unwrap_or(&send.id)));
    paid.len() < BTreeSet::from_iter(key_of.into_values()).len().max(1)
}

fn losers_are_repaid(record: &Record, findings: &mut Findings) {
    let is_honest =
        |account: &str| record.nodes.values().any(|node| node.address == account && node.role != Role::Cheat);
    for loser in unpaid_losers(record).filter(|loser| is_honest(&loser.account)) {
        let has_money = balance(record, &loser.account) > 0;
        findings.require(!has_money, Promise::Debts, || format!("its payer has money, and has not repaid {loser:?}"));
    }
}

fn balance(record: &Record, account: &str) -> i128 {
    let change = |block: &Block| match block.kind {
        Kind::Send => -i128::from(block.moved + block.forfeited.unwrap_or(0)),
        _ => i128::from(block.moved),
    };
    record.ledger.values().filter(|block| block.account == account).map(change).sum()
}

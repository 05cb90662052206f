//! The wallets: what each was asked to pay, against what it answered and what it signed.

use std::collections::{BTreeMap, BTreeSet};

use super::funds::Funds;
use super::record::{Block, Kind, NodeLog, Record};
use super::{Findings, Promise};
use crate::history::{Event, Order, Pay, Verdict};
use crate::plan::Role;

/// The tries with one idempotency key on one disk of one node, each with the time of its answer.
struct Key<'a> {
    node: &'a str,
    log: &'a NodeLog,
    disk: usize,
    /// When the key was first sent, on any disk.
    first_sent: f64,
    tries: Vec<(f64, &'a Pay)>,
}

pub(super) fn check(record: &Record, funds: &Funds, findings: &mut Findings) {
    let (mut keys, first_sent) = (BTreeMap::new(), record.key_times());
    for (entry, pay) in record.pays() {
        let (node, log) = (entry.node.as_str(), &record.nodes[&entry.node]);
        let (disk, first_sent) = (log.disk_at(pay.call.sent), first_sent[&(&entry.node, &pay.order.key)]);
        let key =
            keys.entry((node, disk, &pay.order.key)).or_insert(Key { node, log, disk, first_sent, tries: Vec::new() });
        key.tries.push((entry.t, pay));
    }
    let keys: Vec<_> = keys.into_values().collect();
    for key in &keys {
        saved_is_kept(record, key, findings);
        one_block(record, key, findings);
        refusals_are_right(record, key, funds, findings);
    }
    nothing_else_is_signed(record, &keys, findings);
    retries_pay_nothing_more(record, findings);
    grants_are_paid_once(record, findings);
}

impl<'a> Key<'a> {
    fn ids(&self) -> BTreeSet<&'a str> {
        self.tries.iter().filter_map(|(_, pay)| Some(pay.call.told.as_ref()?.id.as_str())).collect()
    }

    fn name(&self) -> String {
        format!("{}'s key {}", self.node, self.tries[0].1.order.key)
    }
}

/// Repayments are left out, and are checked in [`super::debts`].
fn new_sends(record: &Record) -> impl Iterator<Item = &Block> {
    let sends = record.ledger.values().filter(|block| block.kind == Kind::Send && block.repays.is_none());
    sends.filter(|send| send.discharges().is_none() && !record.before.contains_key(&send.id))
}

fn saved_is_kept(record: &Record, key: &Key, findings: &mut Findings) {
    for (t, pay) in &key.tries {
        let Some(paid) = &pay.call.told else { continue };
        let (node, id, status) = (key.node, &paid.id, pay.call.status);
        findings.require(status == if paid.saved { 201 } else { 202 }, Promise::Contract, || {
            format!("{node} answered {status} with saved={} for {id}", paid.saved)
        });
        findings.require(!paid.saved || !key.log.was_cut_off(key.first_sent, *t), Promise::Saved, || {
            format!("{node} said at {t:.2} s that {id} was saved, and had been alone since before it was asked")
        });
        let is_lost = record.settled.is_some() && !record.ledger.contains_key(id);
        findings.require(!is_lost || !paid.saved, Promise::Saved, || {
            format!("{node} said at {t:.2} s that {id} was saved, and the ledger never got it")
        });
        let kept_its_disk = key.log.disks_lost.len() == key.disk;
        findings.require(!is_lost || paid.saved || !kept_its_disk, Promise::Balances, || {
            format!("{node} signed {id} at {t:.2} s and kept its disk, and the ledger never got it")
        });
    }
}

fn one_block(record: &Record, key: &Key, findings: &mut Findings) {
    let ids = key.ids();
    findings.require(ids.len() <= 1, Promise::Contract, || format!("{} signed {ids:?}", key.name()));
    for (_, Pay { order, call }) in &key.tries {
        if let Some(block) = call.told.as_ref().and_then(|paid| record.ledger.get(&paid.id)) {
            findings.require(terms(block) == wanted(key.log, order), Promise::Contract, || {
                format!("{} asked for {order:?}, and was answered with {block:?}", key.name())
            });
        }
    }
}

/// Payer, payee and amount. A repayment counts by its face amount.
pub(super) type Terms<'a> = (&'a str, Option<&'a str>, Option<u64>);

pub(super) fn terms(send: &Block) -> Terms<'_> {
    (&send.account, send.to.as_deref(), send.face.or(send.amount))
}

fn wanted<'a>(payer: &'a NodeLog, order: &'a Order) -> Terms<'a> {
    (&payer.address, Some(&order.to), Some(order.amount))
}

fn refusals_are_right(record: &Record, key: &Key, funds: &Funds, findings: &mut Findings) {
    let is_same = |a: &Order, b: &Order| (&a.to, a.amount) == (&b.to, b.amount);
    for (t, Pay { order, call }) in &key.tries {
        let mut require = |holds, what| {
            let said =
                || format!("{} got {} {} at {t:.2} s for {order:?}, {what}", key.name(), call.status, call.error);
            findings.require(holds, Promise::Contract, said);
        };
        let amount = i128::from(order.amount);
        let is_payable = (1..=funds.all_money).contains(&amount) && funds.enrolled.contains(order.to.as_str());
        require(is_payable || call.told.is_none(), "which cannot be paid");
        // 401 is a token that a restart has replaced.
        let is_known = call.told.is_some() || [0, 401, 409, 422, 503].contains(&call.status);
        require(is_known, "which is no answer of the contract");
        if call.status == 409 {
            let is_forgotten = |send: &Block| {
                key.disk > 0
                    || send.repays.is_some()
                    || key.log.role == Role::Cheat
                    || record.before.contains_key(&send.id)
            };
            // The wallet repays a short send, so an order like it may be the same purchase.
            let is_named_debt = |send: &Block| {
                send.verdict == crate::history::Verdict::Unfunded && call.error.contains(send.id.as_str())
            };
            let mut alike = record.ledger.values().filter(|send| terms(send) == wanted(key.log, order));
            require(
                alike.any(|send| is_forgotten(send) || is_named_debt(send)) || record.settled.is_none(),
                "which is like no payment that it can have forgotten",
            );
            let is_answered = |(answered, pay): &(f64, &Pay)| *answered < call.sent && pay.call.told.is_some();
            require(!key.tries.iter().any(is_answered), "whose key it knew");
        }
        if call.status == 422 {
            let signed = |(answered, pay): &(f64, &Pay)| {
                *answered < call.sent && pay.call.told.is_some() && is_same(&pay.order, order)
            };
            require(!key.tries.iter().any(signed), "which it had already signed");
            let is_reused = key.tries.iter().any(|(_, pay)| !is_same(&pay.order, order));
            let is_funded = funds.covers(&key.log.address, amount);
            let is_plain = !record.forked.contains(&key.log.address) && order.to != key.log.address;
            require(!(is_payable && is_funded && is_plain) || is_reused, "which was a good payment");
        }
    }
}

/// Every send of a wallet is one that a client was told of, or one whose request got no answer: once for each key.
fn nothing_else_is_signed(record: &Record, keys: &[Key], findings: &mut Findings) {
    let (mut told, mut unanswered) = (BTreeMap::new(), BTreeMap::<Terms, usize>::new());
    for key in keys {
        let ids = key.ids();
        if ids.is_empty() {
            let open = key.tries.iter().filter(|(_, pay)| ![401, 409, 422, 503].contains(&pay.call.status));
            for terms in open.map(|(_, pay)| wanted(key.log, &pay.order)).collect::<BTreeSet<_>>() {
                *unanswered.entry(terms).or_default() += 1;
            }
        }
        for id in ids {
            // Two phones with one key, or one with two disks, can sign the very same block.
            let is_shared = told.insert(id, (key.node, key.disk)) == Some((key.node, key.disk));
            findings.require(!is_shared, Promise::Contract, || format!("{} and another key share {id}", key.name()));
        }
    }
    let wallets: BTreeSet<_> =
        record.nodes.values().filter(|node| node.role != Role::Agency).map(|node| &node.address).collect();
    for send in new_sends(record).filter(|send| wallets.contains(&send.account) && !told.contains_key(&*send.id)) {
        let left = unanswered.entry(terms(send)).or_default();
        findings.require(*left > 0, Promise::Contract, || format!("no request accounts for {send:?}"));
        *left = left.saturating_sub(1);
    }
}

/// However many disks a key was sent to, at most one of the blocks that it signed wins.
fn retries_pay_nothing_more(record: &Record, findings: &mut Findings) {
    let mut orders = BTreeMap::<Terms, (BTreeSet<&String>, usize)>::new();
    for (entry, pay) in record.pays() {
        orders.entry(wanted(&record.nodes[&entry.node], &pay.order)).or_default().0.insert(&pay.order.key);
    }
    for send in new_sends(record).filter(|send| send.verdict != Verdict::Lost) {
        orders.entry(terms(send)).and_modify(|(_, winners)| *winners += 1);
    }
    for (terms, (keys, winners)) in orders {
        findings.require(winners <= keys.len(), Promise::Contract, || {
            format!("the keys {keys:?} paid {terms:?} {winners} times")
        });
    }
}

/// The agency paid each row of its file once, and nothing else.
fn grants_are_paid_once(record: &Record, findings: &mut Findings) {
    let mut times = BTreeMap::<Terms, (usize, usize)>::new();
    for entry in &record.history {
        if let Event::Grant { to, amount } = &entry.event {
            times.entry((&record.nodes[&entry.node].address, Some(to), Some(*amount))).or_default().0 += 1;
        }
    }
    for agency in record.nodes.values().filter(|node| node.role == Role::Agency) {
        for send in new_sends(record).filter(|send| send.account == agency.address) {
            times.entry(terms(send)).or_default().1 += 1;
        }
    }
    for (terms, (due, paid)) in times {
        findings.require(paid == due || paid < due && record.settled.is_none(), Promise::Contract, || {
            format!("the grant {terms:?} was paid {paid} times")
        });
    }
}

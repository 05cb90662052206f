//! Nobody is left behind. Once the mesh has settled, every phone must have been seen to show the final verdict on all its
//! own payments, and its balance, and every full node to hold what the ledger does. Here silence fails too.
//!
//! [`super::answers`] judges the balances and the statuses themselves.

use std::collections::{BTreeMap, BTreeSet};

use super::light::Gaps;
use super::record::{Block, Kind, Record};
use super::{Findings, Promise};
use crate::history::{Entry, Event, Listed};
use crate::plan::Role;

pub(super) fn check(record: &Record, findings: &mut Findings) {
    let Some(settled) = record.settled else { return };
    let (mut with_status, mut with_balance) = (BTreeSet::new(), BTreeSet::new());
    let mut listed = BTreeMap::<(&str, &str), &Listed>::new();
    for Entry { node, event, .. } in &record.history {
        match event {
            Event::Status(call) if record.is_late(call.sent) && call.told.is_some() => _ = with_status.insert(node),
            Event::Account { address, call }
                if record.is_late(call.sent) && call.told.is_some() && *address == record.nodes[node].address =>
            {
                with_balance.insert(node);
            }
            Event::Listing(call) if record.is_late(call.sent) => {
                for payment in call.told.iter().flat_map(|page| &page.payments) {
                    listed.insert((node, &payment.id), payment);
                }
            }
            _ => {}
        }
    }

    for (&(node, id), payment) in &listed {
        let last = record.ledger.get(id);
        let is_right = !payment.can_flip && last.is_some_and(|last| last.is_as_told(payment.status()));
        findings.require(is_right, Promise::NobodyBehind, || {
            format!("{node} lists {payment:?}, and the ledger has {last:?}")
        });
    }

    let (gaps, sends) = (Gaps::of(record), sends_by_party(record));
    for (node, log) in &record.nodes {
        findings.require(with_status.contains(node), Promise::NobodyBehind, || format!("{node} told no last status"));
        let has_told_balance = log.role == Role::Ledger || with_balance.contains(node);
        findings.require(has_told_balance, Promise::NobodyBehind, || format!("{node} told no last balance"));
        // A cheat's phone need not know what his other phone signed.
        if log.role != Role::Phone {
            continue;
        }
        for send in sends.get(log.address.as_str()).into_iter().flatten() {
            let is_listed = listed.contains_key(&(node.as_str(), send.id.as_str()));
            let is_right = is_listed || gaps.need_not_list(node, send, settled, findings);
            findings.require(is_right, Promise::NobodyBehind, || {
                format!("{node} does not list its owner's payment {send:?}")
            });
        }
    }
}

/// The ledger's sends, under their payer and under their payee.
fn sends_by_party(record: &Record) -> BTreeMap<&str, Vec<&Block>> {
    let mut sends = BTreeMap::<&str, Vec<&Block>>::new();
    for send in record.ledger.values().filter(|block| block.kind == Kind::Send) {
        for party in send.to.iter().chain([&send.account]) {
            sends.entry(party).or_default().push(send);
        }
    }
    sends
}

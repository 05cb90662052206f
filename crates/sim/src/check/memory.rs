//! What a node may not take back: anything between two crashes, and what it confirmed for as long as it keeps its disk.

use std::collections::BTreeMap;

use super::record::Record;
use super::{Findings, Promise};
use crate::history::{Entry, Event};

pub(super) fn check(record: &Record, findings: &mut Findings) {
    confirmed_payments_stay(record, findings);
    let mut known = BTreeMap::new();
    for Entry { t, node, event } in &record.history {
        // What was asked, whether the node said yes, and whether it said no.
        let (question, about, sent, yes, no) = match event {
            Event::Payment { id, call } => ("payment", id, call.sent, call.told.is_some(), call.status == 404),
            Event::History { id, call } => {
                ("payment in its history", id, call.sent, call.told.is_some(), call.status == 404)
            }
            Event::Account { address, call } => {
                let forked = call.told.map(|told| told.forked);
                ("fork of", address, call.sent, forked == Some(true), forked == Some(false))
            }
            _ => continue,
        };
        if matches!(event, Event::Payment { .. }) && !record.answers_for(node, about) {
            continue;
        }
        if yes {
            known.insert((node, question, about), (sent, *t));
        } else if let Some(&earlier) = known.get(&(node, question, about)).filter(|_| no) {
            findings.require(!record.nodes[node].must_remember(earlier, (sent, *t)), Promise::Balances, || {
                format!("{node} knew the {question} {about} at {:.2} s, and had forgotten it at {t:.2} s", earlier.1)
            });
        }
    }
}

/// A block is durable on its sender before anyone hears of it, and on its payee before her page calls it saved.
fn confirmed_payments_stay(record: &Record, findings: &mut Findings) {
    let mut confirmed = BTreeMap::new();
    for (node, t, id) in record.confirmations() {
        confirmed.entry((node, record.nodes[node].disk_at(t), id)).or_insert(t);
    }
    for Entry { t, node, event } in &record.history {
        let (id, sent, status) = match event {
            Event::Payment { id, call } => (id, call.sent, call.status),
            Event::History { id, call } => (id, call.sent, call.status),
            _ => continue,
        };
        let since = confirmed.get(&(node.as_str(), record.nodes[node].disk_at(*t), id.as_str()));
        findings.require(status != 404 || since.is_none_or(|since| *since >= sent), Promise::Saved, || {
            format!("{node} confirmed {id}, kept its disk, and did not know it at {t:.2} s")
        });
    }
}

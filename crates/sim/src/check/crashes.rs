//! The disks that kills and power cuts left, before any peer could repair them: each must hold what had been confirmed.

use std::collections::BTreeMap;

use super::dumps::Holdings;
use super::light::Gaps;
use super::record::Record;
use super::{Findings, Promise};
use crate::history::{Event, Verdict};
use crate::plan::Role;

/// For each node, in order, a time when it was down and what its disk then held.
struct Crashes<'a> {
    record: &'a Record,
    left: BTreeMap<&'a str, Vec<(f64, &'a Holdings<'a>)>>,
}

impl<'a> Crashes<'a> {
    /// The node's first crash after this time, unless it lost its disk in between.
    fn after(&self, node: &str, t: f64) -> Option<(f64, &'a Holdings<'a>)> {
        let (log, crash) = (&self.record.nodes[node], self.left.get(node)?.iter().find(|(down, _)| *down > t)?);
        (log.disk_at(t) == log.disk_at(crash.0)).then_some(*crash)
    }
}

pub(super) fn check(record: &Record, holdings: &BTreeMap<&str, Holdings>, findings: &mut Findings) {
    let mut crashes = Crashes { record, left: BTreeMap::new() };
    for entry in &record.history {
        if let Event::Dump { file, down_at: Some(down), .. } = &entry.event {
            crashes.left.entry(&entry.node).or_default().extend(holdings.get(file.as_str()).map(|held| (*down, held)));
        }
    }
    crashes.left.values_mut().for_each(|left| left.sort_by(|a, b| a.0.total_cmp(&b.0)));

    let gaps = Gaps::of(record);
    let keeps = |node, id, down, held: &Holdings| held.contains_key(id) || gaps.may_have_let_go(node, id, down);
    for (node, t, id) in record.confirmations() {
        let later = crashes.left.get(node).into_iter().flatten();
        let log = &record.nodes[node];
        for (down, held) in later.filter(|(down, _)| *down > t && log.disk_at(*down) == log.disk_at(t)) {
            let is_kept = held.contains_key(id)
                || findings.excuse(gaps.may_have_let_go(node, id, *down), "a light disk lacks a settled payment");
            findings.require(is_kept, Promise::Saved, || {
                format!("{node} confirmed {id} at {t:.2} s, and the crash before {down:.2} s took it off its disk")
            });
        }
    }
    let ordered = record.order_times();
    for (entry, paid) in record.pays().filter_map(|(entry, pay)| Some((entry, pay.call.told.as_ref()?))) {
        let (node, t, id) = (&entry.node, entry.t, paid.id.as_str());
        let mut others = record.nodes.keys().map(String::as_str).filter(|other| other != node);
        let is_seen_to_hold = |other| crashes.after(other, t).is_some_and(|(down, held)| keeps(other, id, down, held));
        if !paid.saved || others.clone().any(is_seen_to_hold) {
            continue;
        }
        // Nobody is told who the witness was, so it may be any node that had a neighbour meanwhile.
        let may_hold = |other| crashes.after(other, t).is_none() && !record.nodes[other].was_cut_off(ordered[id], t);
        let is_unseen = findings.excuse(others.any(may_hold), "no crash showed the disk of a payment's witness");
        findings.require(is_unseen, Promise::Saved, || {
            format!("{node} said \"saved\" at {t:.2} s, and the crashes left {id} on no other disk")
        });
    }
    for (ledger, _) in record.nodes.iter().filter(|(_, log)| log.role == Role::Ledger) {
        for (down, held) in crashes.left.get(ledger.as_str()).into_iter().flatten() {
            anchors_survive(record, ledger, *down, held, findings);
        }
    }
}

/// A ledger whose main disk was replaced by an old or empty one has to copy its checkpoints back first. It has done so once
/// it has anchored a newer payment.
fn anchors_survive(record: &Record, ledger: &str, down: f64, held: &Holdings, findings: &mut Findings) {
    let anchored = || {
        record
            .observations()
            .filter(|seen| seen.t < down && seen.status.is_final && seen.status.verdict != Verdict::Lost)
    };
    let mut before = record.history.iter().filter(|entry| entry.node == ledger && entry.t <= down);
    if let Some(lost) = before.rfind(|entry| matches!(entry.event, Event::DiskLost { mirror: false, .. })) {
        let ordered = record.order_times();
        if !anchored().any(|seen| ordered.get(seen.id).is_some_and(|ordered| *ordered > lost.t)) {
            findings.unrepaired_ledgers += usize::from(anchored().any(|seen| held.get(seen.id) != Some(&true)));
            return;
        }
    }
    for seen in anchored() {
        findings.require(held.get(seen.id) == Some(&true), Promise::Finality, || {
            format!(
                "{} was final at {:.2} s, and the ledger's crash before {down:.2} s took its anchor",
                seen.id, seen.t
            )
        });
    }
}

//! The disks that power cuts left, before any peer could mend them: each must hold what had been confirmed.

use std::collections::BTreeMap;

use super::record::{DUMP, Dump, Record};
use super::{Findings, Promise};
use crate::history::{Event, Verdict};
use crate::plan::Role;

/// For each node, in order, a time when it was down and what its disk then held.
struct Cuts<'a> {
    record: &'a Record,
    left: BTreeMap<&'a str, Vec<(f64, &'a Dump)>>,
}

impl<'a> Cuts<'a> {
    /// The node's first cut after this time, unless it lost its disk in between.
    fn after(&self, node: &str, t: f64) -> Option<(f64, &'a Dump)> {
        let (life, cut) = (&self.record.nodes[node], self.left.get(node)?.iter().find(|(down, _)| *down > t)?);
        (life.disk_at(t) == life.disk_at(cut.0)).then_some(*cut)
    }
}

pub(super) fn check(record: &Record, findings: &mut Findings) {
    let mut cuts = Cuts { record, left: BTreeMap::new() };
    for entry in &record.history {
        if let Event::Dump { file, down_at: Some(down), .. } = &entry.event {
            let dump = if file == DUMP { &record.ledger } else { &record.dumps[file] };
            cuts.left.entry(&entry.node).or_default().push((*down, dump));
        }
    }
    cuts.left.values_mut().for_each(|left| left.sort_by(|a, b| a.0.total_cmp(&b.0)));

    for (entry, paid) in record.pays().filter_map(|(entry, pay)| Some((entry, pay.call.told.as_ref()?))) {
        let (node, t, id) = (&entry.node, entry.t, &paid.id);
        if let Some((down, dump)) = cuts.after(node, t) {
            findings.require(dump.contains_key(id), Promise::Saved, || {
                format!("{node} told of {id} at {t:.2} s, and the power cut before {down:.2} s took it off its disk")
            });
        }
        // Nobody is told who the witness was, so any node whose disk was not seen may have been.
        let may_hold =
            |other: &String| other != node && cuts.after(other, t).is_none_or(|(_, dump)| dump.contains_key(id));
        findings.require(!paid.saved || record.nodes.keys().any(may_hold), Promise::Saved, || {
            format!("{node} said \"saved\" at {t:.2} s, and the power cuts left {id} on no other disk")
        });
    }

    for (ledger, _) in record.nodes.iter().filter(|(_, life)| life.role == Role::Ledger) {
        for seen in record.sightings().filter(|seen| seen.status.is_final && seen.status.verdict != Verdict::Lost) {
            let Some((down, dump)) = cuts.after(ledger, seen.t) else { continue };
            findings.require(
                dump.get(seen.id).is_some_and(|block| block.anchored.is_some()),
                Promise::Finality,
                || {
                    format!(
                        "{} was final at {:.2} s, and the ledger's cut before {down:.2} s took its anchor",
                        seen.id, seen.t
                    )
                },
            );
        }
    }
}

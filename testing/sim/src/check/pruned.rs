//! Phones that prune: each may lack anchored blocks of other people, and may differ from the ledger in nothing.

use std::collections::BTreeSet;

use super::record::{Block, DUMP, Record};
use super::{Findings, Promise};
use crate::history::{Event, Verdict};
use crate::plan::Role;

pub(super) fn check(record: &Record, findings: &mut Findings) {
    answers(record, findings);
    for entry in record.history.iter().filter(|entry| record.nodes.get(&entry.node).is_some_and(|life| life.prunes)) {
        let Event::Dump { file, last, .. } = &entry.event else { continue };
        let (life, node) = (&record.nodes[&entry.node], &entry.node);
        let dump = if file == DUMP { &record.ledger } else { &record.dumps[file] };
        for block in dump.values().filter(|block| block.is_final == 1 || *last && record.settled.is_some()) {
            let ended = record.ledger.get(&block.id);
            let stands = ended.map_or(record.settled.is_none() && block.anchored.is_none(), |it| fits(block, it));
            findings.require(stands, Promise::Settlement, || format!("{file} has {block:?}, the ledger {ended:?}"));
        }
        if *last && record.settled.is_some() {
            let has_own_past = life.disks_lost.is_empty() && life.role == Role::Phone;
            let is_due = |block: &&Block| block.anchored.is_none() || has_own_past && block.account == life.address;
            for block in record.ledger.values().filter(is_due) {
                findings.require(dump.contains_key(&block.id), Promise::Balances, || format!("{node} lacks {block:?}"));
            }
        }
    }
}

/// Below its floor a phone does not know which checkpoint anchored a block.
fn fits(block: &Block, whole: &Block) -> bool {
    *whole == Block { anchored: whole.anchored, ..block.clone() }
        && block.anchored.is_some() == whole.anchored.is_some()
}

fn answers(record: &Record, findings: &mut Findings) {
    let pays = record.pays().filter_map(|(entry, pay)| Some((entry, pay.call.told.as_ref()?)));
    let signed: BTreeSet<_> =
        pays.map(|(entry, paid)| (&*entry.node, record.nodes[&entry.node].disk_at(entry.t), &*paid.id)).collect();
    for seen in record.all_sightings().filter(|seen| seen.standing.verdict == Verdict::Pruned) {
        let life = &record.nodes[seen.node];
        let is_own = signed.contains(&(seen.node, life.disk_at(seen.t), seen.id));
        findings.require(life.prunes && !is_own && !seen.standing.is_final, Promise::Balances, || {
            format!("{} said at {:.2} s that it had pruned {}", seen.node, seen.t, seen.id)
        });
    }
}

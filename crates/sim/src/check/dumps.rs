//! The dumps of stopped and crashed nodes: each follows the rule, and fits the ledger's.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::cheating::Untainted;
use super::record::{Block, DUMP, Dump, Record, named_winners};
use super::{Findings, Promise, light, rule};
use crate::history::Event;

/// A dump can take hundreds of megabytes of memory, so only so many are read at a time.
const READERS: usize = 4;

/// Those payments in a dump that a client was told of, and whether each is anchored there.
pub(super) type Holdings<'a> = BTreeMap<&'a str, bool>;

/// Checks every dump, and returns what each file holds.
pub(super) fn check<'a>(
    record: &'a Record,
    untainted: &Untainted,
    findings: &mut Findings,
) -> BTreeMap<&'a str, Holdings<'a>> {
    // Thousands of nodes may end with one file, so each file is read once.
    let (mut files, mut ended) = (BTreeMap::<&str, Vec<&str>>::new(), BTreeSet::new());
    let mut of_full_nodes = BTreeSet::new();
    for entry in &record.history {
        if let Event::Dump { file, last, .. } = &entry.event {
            of_full_nodes.extend((!record.nodes[&entry.node].is_light).then_some(file.as_str()));
            files.entry(file).or_default().extend(last.then_some(entry.node.as_str()));
            ended.extend(last.then_some(&entry.node));
        }
    }
    for node in record.nodes.keys().filter(|_| record.settled.is_some()) {
        findings.require(ended.contains(node), Promise::Agreement, || format!("{node} left no last dump"));
    }
    let told: BTreeSet<_> = record.observations().map(|seen| seen.id).collect();
    let holdings = |dump: &Dump| -> Holdings {
        told.iter().filter_map(|id| Some((*id, dump.get(*id)?.anchored.is_some()))).collect()
    };
    let check_file = |(file, last_of): &(&'a str, Vec<&str>)| {
        let mut found = Findings::default();
        let held = match (*file != DUMP).then(|| record.dump(file)) {
            None => Some(holdings(&record.ledger)),
            Some(Ok(dump)) => {
                untainted.check_dump(file, &dump, &mut found);
                if of_full_nodes.contains(file) {
                    rule::check(file, &dump, &mut found);
                    fits_the_ledger(record, file, &dump, last_of, &mut found);
                } else {
                    light::check_dump(record, file, &dump, last_of, &mut found);
                }
                Some(holdings(&dump))
            }
            Some(Err(error)) => {
                found.breaches.push((Promise::Running, format!("{error:#}")));
                None
            }
        };
        (held.map(|held| (*file, held)), found)
    };
    let files = Vec::from_iter(files);
    let parts = files.par_chunks(files.len().div_ceil(READERS).max(1));
    let (held, found): (Vec<_>, Vec<_>) = parts.flat_map_iter(|part| part.iter().map(check_file)).unzip();
    for found in found {
        findings.breaches.extend(found.breaches);
        findings.renumbered += found.renumbered;
    }
    held.into_iter().flatten().collect()
}

/// Its checkpoints are the ledger's, so no number was used twice. The last dump of a settled node is the ledger's.
fn fits_the_ledger(record: &Record, file: &str, dump: &Dump, last_of: &[&str], findings: &mut Findings) {
    // A ledger signs once a second.
    let unshared = record.history.iter().find_map(|entry| match &entry.event {
        Event::Dump { file: named, down_at: Some(down), .. } if named == file => {
            record.nodes[&entry.node].unshared_spell(*down)
        }
        _ => None,
    });
    for winner in named_winners(dump) {
        let is_anchored = record.ledger.get(winner).is_some_and(|block| block.anchored.is_some());
        findings.require(is_anchored, Promise::Settlement, || format!("{file} goes by a false named winner, {winner}"));
    }
    let last_number = dump.values().filter_map(|block| block.anchored).max().unwrap_or(0);
    let last_shared = last_number.saturating_sub(unshared.unwrap_or(0.0).ceil() as u64);
    for block in dump.values().filter(|block| block.is_final == 1 || block.anchored.is_some()) {
        // The ledger has anchored what it named, so its own rows name nothing.
        let (block, last) = (&Block { winners: None, ..block.clone() }, record.ledger.get(&block.id));
        if let Some(last) = last
            && block.anchored > Some(last_shared)
            && last.anchored > Some(last_shared)
            && last.anchored != block.anchored
            && *last == (Block { anchored: last.anchored, ..block.clone() })
        {
            findings.renumbered += 1;
            continue;
        }
        // An anchored receive whose source is not final keeps its checkpoint, and may yet change its verdict.
        let is_same = |last: &Block| last == block || block.is_final == 0 && last.anchored == block.anchored;
        // In a run that did not settle, a loser may not have reached the ledger yet.
        let stands = last.map_or(block.anchored.is_none() && record.settled.is_none(), is_same);
        findings.require(stands, Promise::Settlement, || format!("{file} has {block:?}, the ledger {last:?}"));
    }
    if record.settled.is_some() && !last_of.is_empty() {
        let differs = dump.keys().chain(record.ledger.keys()).find(|id| dump.get(*id) != record.ledger.get(*id));
        for (node, id) in last_of.iter().filter_map(|node| Some((node, differs?))) {
            let (own, ledger) = (dump.get(id), record.ledger.get(id));
            findings.breaches.push((Promise::Agreement, format!("{node} has {own:?}, the ledger {ledger:?}")));
        }
    }
}

//! The disks: the ledger posted each winner once and in order, and every other dump fits the ledger's.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{DUMP, Kind, Record};
use super::rule::{self, Outcomes};
use super::{Findings, Promise};
use crate::history::{Event, Verdict};

/// Each account's settled balance after each checkpoint that touched it.
pub(super) type Balances<'a> = BTreeMap<&'a str, BTreeMap<u64, i128>>;

pub(super) fn check<'a>(record: &'a Record, outcomes: &Outcomes, findings: &mut Findings) -> Balances<'a> {
    anchors_stand(record, findings);
    for id in record.before.keys() {
        findings.require(record.ledger.contains_key(id), Promise::Balances, || format!("the forged {id} is gone"));
    }
    // A run that did not settle is reported as such, and not once more for each block that it left behind.
    if record.settled.is_some() {
        all_is_settled(record, findings);
        last_dumps_agree(record, findings);
    }
    postings(record, outcomes, findings)
}

fn postings<'a>(record: &'a Record, outcomes: &Outcomes, findings: &mut Findings) -> Balances<'a> {
    let (mut balances, mut heights, mut posted, mut checkpoint) =
        (Balances::new(), BTreeMap::new(), BTreeSet::new(), 1);
    for posting in &record.postings {
        let mut require = |holds, what| findings.require(holds, Promise::Settlement, || format!("{posting:?} {what}"));
        let block = record.ledger.get(&posting.id);
        let named = block.map(|block| (&block.account, block.seq, block.anchored));
        require(named == Some((&posting.account, posting.seq, Some(posting.checkpoint))), "is not anchored there");
        let height = heights.insert(&posting.account, posting.seq.saturating_add(1)).unwrap_or(0);
        require(posting.seq == height, "is a repeat, or out of order");
        require(posting.checkpoint >= checkpoint, "follows a later checkpoint");
        let change = outcomes.get(posting.id.as_str()).map(|outcome| outcome.change);
        require(change == Some(posting.change.into()), "is not the change that the rule gives");
        let source = block.filter(|block| block.verdict == Verdict::Applied).and_then(|block| block.source.as_ref());
        require(source.is_none_or(|send| posted.contains(send)), "comes before its send");

        checkpoint = posting.checkpoint;
        posted.insert(&posting.id);
        let history = balances.entry(&posting.account).or_default();
        let balance = history.last_key_value().map_or(0, |(_, balance)| *balance) + i128::from(posting.change);
        history.insert(checkpoint, balance);
        findings.require(balance >= 0, Promise::Balances, || format!("{posting:?} overdraws"));
    }
    for block in record.ledger.values().filter(|block| block.anchored.is_some()) {
        findings.require(posted.contains(&block.id), Promise::Settlement, || format!("{} was never posted", block.id));
    }
    balances
}

/// Each other dump follows the rule, and its checkpoints are the ledger's: so no number was used twice.
fn anchors_stand(record: &Record, findings: &mut Findings) {
    for (file, dump) in &record.dumps {
        rule::check(file, dump, findings);
        for block in dump.values().filter(|block| block.is_final == 1) {
            let last = record.ledger.get(&block.id);
            // A loser may not have reached the ledger yet; that it does in the end is checked with the last dumps.
            let stands = last.map_or(block.anchored.is_none(), |last| last == block);
            findings.require(stands, Promise::Settlement, || format!("{file} has {block:?}, the ledger {last:?}"));
        }
    }
}

fn all_is_settled(record: &Record, findings: &mut Findings) {
    let applied = || record.ledger.values().filter(|block| block.verdict == Verdict::Applied);
    let claimed: BTreeSet<_> = applied().filter_map(|block| block.source.as_ref()).collect();
    let wallets: BTreeSet<_> = record.nodes.values().map(|node| &node.address).collect();
    for send in applied().filter(|block| block.kind == Kind::Send) {
        let is_owed = send.to.as_ref().is_some_and(|payee| wallets.contains(payee));
        findings
            .require(!is_owed || claimed.contains(&send.id), Promise::Running, || format!("{} is unclaimed", send.id));
    }
    for block in record.ledger.values() {
        findings.require(block.is_final == 1, Promise::Settlement, || format!("{} never turned final", block.id));
    }
}

fn last_dumps_agree(record: &Record, findings: &mut Findings) {
    let mut files = BTreeMap::new();
    for entry in &record.history {
        if let Event::Dump { file, last: true, .. } = &entry.event {
            files.insert(&entry.node, file);
        }
    }
    // Thousands of nodes may share one file, so each file is compared once.
    let mut differences = BTreeMap::new();
    for node in record.nodes.keys() {
        let file = files.get(node);
        findings.require(file.is_some(), Promise::Agreement, || format!("{node} left no last dump"));
        if let Some(file) = file.filter(|file| **file != DUMP) {
            let dump = &record.dumps[*file];
            let differs = || dump.keys().chain(record.ledger.keys()).find(|id| dump.get(*id) != record.ledger.get(*id));
            if let Some(id) = *differences.entry(file).or_insert_with(differs) {
                let (own, ledger) = (dump.get(id), record.ledger.get(id));
                findings.breaches.push((Promise::Agreement, format!("{node} has {own:?}, the ledger {ledger:?}")));
            }
        }
    }
}

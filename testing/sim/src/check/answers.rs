//! The answers to questions: verdicts, balances and statuses, against how things really ended.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Record, Sighting};
use super::settlement::Balances;
use super::{Findings, Promise};
use crate::history::{Account, Call, Entry, Event, Verdict};
use crate::plan::Role;

pub(super) fn check(record: &Record, balances: &Balances, findings: &mut Findings) {
    final_stands(record, findings);
    final_needs_the_ledger(record, findings);
    empty_nodes_wait(record, findings);
    let mut digest = None;
    for entry in &record.history {
        match &entry.event {
            Event::Payment { id, call } => {
                is_well_formed(record, entry, call, findings);
                findings.require(call.told.is_none_or(|told| told.moved.is_some()), Promise::Contract, || {
                    format!("{} did not say what {id} moved", entry.node)
                });
            }
            Event::Account { address, call } => {
                is_well_formed(record, entry, call, findings);
                if let Some(told) = call.told {
                    account(record, balances, entry, (address, call.sent, told), findings);
                }
            }
            Event::Status(call) => {
                is_well_formed(record, entry, call, findings);
                if let Some(told) = call.told.as_ref().filter(|_| record.is_late(call.sent)) {
                    let expected = (record.ledger.len(), 0, *digest.get_or_insert(&told.digest));
                    findings.require(
                        (told.blocks, told.provisional, &told.digest) == expected,
                        Promise::Agreement,
                        || format!("{} ended with {told:?}, not {expected:?}", entry.node),
                    );
                }
            }
            _ => {}
        }
    }
}

/// A node may not know, or not be ready, until the mesh has settled. It may never talk nonsense.
fn is_well_formed<T>(record: &Record, entry: &Entry, call: &Call<T>, findings: &mut Findings) {
    let may_pass = !record.is_late(call.sent) && [0, 401, 404, 503].contains(&call.status);
    findings.require(call.told.is_some() || may_pass, Promise::Contract, || {
        format!("{} answered {:?} at {:.2} s", entry.node, entry.event, entry.t)
    });
}

/// A node that started empty says 503 about accounts until it has had all that one peer had, the forged history included.
fn empty_nodes_wait(record: &Record, findings: &mut Findings) {
    let enrolled: BTreeSet<_> = record.before.values().map(|block| &block.account).collect();
    let mut wiped = BTreeMap::new();
    for Entry { t, node, event } in &record.history {
        match event {
            Event::DiskLost { empty } => drop(wiped.insert(node, empty.then_some(*t))),
            Event::Account { address, call } => {
                let since = wiped.get(node).copied().flatten().filter(|since| *since < call.sent);
                let is_blind = since.is_some_and(|since| record.nodes[node].was_cut_off(since, *t));
                findings.require(call.told.is_none() || !is_blind, Promise::Contract, || {
                    format!("{node} told a balance at {t:.2} s, and had met nobody since it was wiped")
                });
                findings.require(call.status != 404 || !enrolled.contains(address), Promise::Contract, || {
                    format!("{node} denied at {t:.2} s that {address} is enrolled")
                });
            }
            _ => {}
        }
    }
}

fn final_stands(record: &Record, findings: &mut Findings) {
    let mut final_since = BTreeMap::<_, (f64, f64)>::new();
    for Sighting { node, id, sent, t, status } in record.sightings() {
        let last = record.ledger.get(id);
        // A loser can be final on a node before the ledger has heard of it.
        let may_be_underway = last.is_none() && status.verdict == Verdict::Lost && record.settled.is_none();
        let must_match = (status.is_final && !may_be_underway) || record.is_late(sent);
        findings.require(!must_match || last.is_some_and(|last| last.is_as_told(status)), Promise::Finality, || {
            format!("{node} showed {id} as {status:?} at {t:.2} s, and it ended as {last:?}")
        });
        if status.is_final {
            final_since.insert((node, id), (sent, t));
        } else if let Some(&earlier) = final_since.get(&(node, id)) {
            // A checkpoint is relayed data, which a crash may take back for a while.
            findings.require(!record.nodes[node].must_remember(earlier, (sent, t)), Promise::Finality, || {
                format!("{node} showed {id} as final at {:.2} s, and as provisional at {t:.2} s", earlier.1)
            });
        }
    }
}

fn final_needs_the_ledger(record: &Record, findings: &mut Findings) {
    let (mut first_asked, mut ordered) = (BTreeMap::<_, f64>::new(), BTreeMap::new());
    for (entry, pay) in record.pays() {
        let first = first_asked.entry((&entry.node, &pay.order.key)).or_insert(pay.call.sent);
        *first = first.min(pay.call.sent);
    }
    for (entry, pay) in record.pays() {
        if let Some(paid) = &pay.call.told {
            ordered.entry(paid.id.as_str()).or_insert(first_asked[&(&entry.node, &pay.order.key)]);
        }
    }
    let ledgers: Vec<_> = record.nodes.values().filter(|node| node.role == Role::Ledger).collect();
    for seen in record.sightings().filter(|seen| seen.status.is_final && seen.status.verdict != Verdict::Lost) {
        let Some(&asked) = ordered.get(seen.id) else { continue };
        findings.require(ledgers.iter().any(|ledger| !ledger.was_cut_off(asked, seen.t)), Promise::Finality, || {
            format!("{} showed {} as final at {:.2} s, before a ledger could know it", seen.node, seen.id, seen.t)
        });
    }
}

fn account(record: &Record, balances: &Balances, entry: &Entry, asked: (&str, f64, Account), findings: &mut Findings) {
    let (address, sent, told) = asked;
    let mut require = |holds, promise, what: &str| {
        findings.require(holds, promise, || {
            format!("{} told {told:?} of {address} at {:.2} s, {what}", entry.node, entry.t)
        });
    };
    require(told.balance >= 0 && told.final_balance >= 0, Promise::Balances, "which is negative");
    let settled = || std::iter::once(0).chain(balances.get(address).into_iter().flat_map(|all| all.values().copied()));
    let was_settled = settled().any(|balance| balance == i128::from(told.final_balance));
    require(was_settled, Promise::Finality, "and no checkpoint left that final balance");
    let is_forked = record.forked.contains(address);
    require(!told.forked || is_forked || record.settled.is_none(), Promise::Agreement, "and it never forked");
    if record.is_late(sent) {
        let last = settled().next_back().unwrap_or(0);
        let is_right = (told.balance.into(), told.final_balance.into(), told.forked) == (last, last, is_forked);
        require(is_right, Promise::Agreement, &format!("and it ended with {last}, forked={is_forked}"));
    }
}

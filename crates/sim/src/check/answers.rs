//! The answers to questions: verdicts, balances and statuses, against how things really ended.

use std::collections::BTreeMap;

use super::funds::Funds;
use super::light::{self, Gaps};
use super::record::{Observation, Record};
use super::settlement::Balances;
use super::{Findings, Promise};
use crate::history::{Account, Call, Entry, Event, Reach, Verdict};
use crate::plan::Role;

/// A running node that lets every call time out for so many seconds has hung. A busy machine can delay a single call.
const HUNG_AFTER: f64 = 30.0;

pub(super) fn check(record: &Record, balances: &Balances, funds: &Funds, findings: &mut Findings) {
    funded_payments_stand(record, funds, findings);
    final_stands(record, findings);
    final_is_never_denied(record, findings);
    nobody_hangs(record, findings);
    final_needs_the_ledger(record, findings);
    empty_nodes_wait(record, funds, findings);
    let (mut digest, gaps) = (None, Gaps::of(record));
    for entry in &record.history {
        match &entry.event {
            _ if gaps.excuse(entry) => {}
            Event::Status(call) if record.nodes[&entry.node].is_light => {
                is_well_formed(record, entry, call, findings);
                light::check_status(record, entry, call, findings);
            }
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
            Event::History { call, .. } => is_well_formed(record, entry, call, findings),
            Event::Listing(call) => is_well_formed(record, entry, call, findings),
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
fn empty_nodes_wait(record: &Record, funds: &Funds, findings: &mut Findings) {
    let (mut wiped, mut at_the_ledger) = (BTreeMap::new(), BTreeMap::new());
    let is_only_ledger = record.nodes.values().filter(|node| node.role == Role::Ledger).count() == 1;
    for Entry { t, node, event } in &record.history {
        match event {
            Event::DiskLost { empty, .. } => drop(wiped.insert(node, empty.then_some(*t))),
            Event::Account { address, call } if record.nodes[node].role == Role::Ledger => {
                // A new ledger knows only the accounts that gateways have brought to it, but those it must never deny.
                let mut since =
                    [Some(node), None].into_iter().filter_map(|teller| at_the_ledger.get(&(teller, address)));
                findings.require(
                    call.status != 404 || since.all(|since| *since >= call.sent),
                    Promise::Contract,
                    || format!("{node} denied at {t:.2} s that {address} is enrolled"),
                );
                if call.told.is_some() {
                    at_the_ledger.entry((Some(node), address)).or_insert(*t);
                }
            }
            Event::Account { address, .. } if record.nodes[node].is_light && *address != record.nodes[node].address => {
            }
            Event::Account { address, call } => {
                let mut require = |holds, what: &str| {
                    findings.require(holds, Promise::Contract, || format!("at {t:.2} s, of {address}, {node} {what}"));
                };
                require(call.status != 404 || !funds.enrolled.contains(address.as_str()), "denied that it is enrolled");
                let Some(told) = call.told else { continue };
                let since = wiped.get(node).copied().flatten().filter(|since| *since < call.sent);
                let is_blind = since.is_some_and(|since| record.nodes[node].was_cut_off(since, *t));
                require(!is_blind, "told a balance, and had met nobody since it was wiped");
                require(funds.is_possible(address, told.balance.into()), "told a balance that leaves out the grant");
                let is_possible = told.shown.is_none_or(|shown| funds.is_possible(address, shown.into()));
                require(is_possible, "showed a spendable balance that leaves out the grant");
                if told.final_balance > 0 && is_only_ledger {
                    at_the_ledger.entry((None, address)).or_insert(*t);
                }
            }
            _ => {}
        }
    }
}

/// No cheat can make a payment bounce if its honest payer's grant covers all that she ever sent.
fn funded_payments_stand(record: &Record, funds: &Funds, findings: &mut Findings) {
    for seen in record.observations().filter(|seen| seen.status.verdict > Verdict::Applied) {
        let payer = record.ledger.get(seen.id).map(|send| &send.account);
        let is_safe = payer.is_some_and(|payer| funds.covers(payer, 0) && !record.cheats.contains(payer));
        findings.require(!is_safe, Promise::Balances, || {
            format!("{} rejected {} at {:.2} s, though it was honest and funded", seen.node, seen.id, seen.t)
        });
    }
}

fn final_stands(record: &Record, findings: &mut Findings) {
    let mut final_since = BTreeMap::<_, (f64, f64)>::new();
    for Observation { node, id, sent, t, status, is_history } in record.observations() {
        let last = record.ledger.get(id);
        // A loser can be final on a node before the ledger has heard of it.
        let may_be_underway = last.is_none() && status.verdict == Verdict::Lost && record.settled.is_none();
        let must_match = (status.is_final && !may_be_underway) || record.is_late(sent) && record.answers_for(node, id);
        findings.require(!must_match || last.is_some_and(|last| last.is_as_told(status)), Promise::Finality, || {
            format!("{node} showed {id} as {status:?} at {t:.2} s, and it ended as {last:?}")
        });
        if status.is_final {
            final_since.insert((node, id, is_history), (sent, t));
        } else if let Some(&earlier) = final_since.get(&(node, id, is_history))
            && record.answers_for(node, id)
            && earlier.1 < sent
        {
            let is_excused = may_have_forgotten(record, node, earlier, (sent, t), findings);
            findings.require(is_excused, Promise::Finality, || {
                format!("{node} showed {id} as final at {:.2} s, and as provisional at {t:.2} s", earlier.1)
            });
        }
    }
}

/// An old disk looks like a restart, until the node meets somebody who knows better. An empty one knows to wait.
fn may_have_forgotten(
    record: &Record,
    node: &str,
    earlier: (f64, f64),
    later: (f64, f64),
    findings: &mut Findings,
) -> bool {
    let log = &record.nodes[node];
    let Some(lost) = log.disks_lost.iter().rfind(|lost| (earlier.0..later.1).contains(lost)) else { return false };
    if log.role == Role::Ledger {
        return findings.excuse(log.unshared_spell(earlier.1).is_some(), "only the ledger's lost disks had an anchor");
    }
    let was_cut_off = log.paths_to_ledger(*lost, later.1).any(|is_open| !is_open);
    findings.excuse(was_cut_off && !log.wipes.contains(lost), "a cut-off old disk has forgotten a final payment")
}

fn final_is_never_denied(record: &Record, findings: &mut Findings) {
    let mut first_final = BTreeMap::new();
    for seen in record.observations().filter(|seen| seen.status.is_final) {
        first_final.entry((seen.node, seen.id)).or_insert((seen.sent, seen.t));
    }
    for Entry { t, node, event } in &record.history {
        let (Event::Payment { id, call: Call { status: 404, sent, .. } }
        | Event::History { id, call: Call { status: 404, sent, .. } }) = event
        else {
            continue;
        };
        if let Some(&earlier) = first_final.get(&(node.as_str(), id.as_str()))
            && earlier.1 < *sent
            && record.answers_for(node, id)
        {
            let is_excused = may_have_forgotten(record, node, earlier, (*sent, *t), findings);
            findings.require(is_excused, Promise::Finality, || {
                format!("{node} showed {id} as final at {:.2} s, and denied it at {t:.2} s", earlier.1)
            });
        }
    }
}

fn nobody_hangs(record: &Record, findings: &mut Findings) {
    let mut silent_since = BTreeMap::new();
    for Entry { t, node, event } in &record.history {
        let (sent, error) = match event {
            Event::Payment { call, .. } => (call.sent, &call.error),
            Event::History { call, .. } => (call.sent, &call.error),
            Event::Account { call, .. } => (call.sent, &call.error),
            Event::Status(call) => (call.sent, &call.error),
            _ => continue,
        };
        let was_down = |since| record.nodes[node].reaches(since, *t).any(|reach| reach == Reach::Down);
        if error != "timed out" || was_down(*silent_since.entry(node).or_insert(sent)) {
            silent_since.remove(node);
            continue;
        }
        let since = silent_since[node];
        let is_brief = findings.excuse(*t < since + HUNG_AFTER, "a call to a running node timed out");
        findings
            .require(is_brief, Promise::Running, || format!("{node} answered nothing from {since:.2} s to {t:.2} s"));
    }
}

fn final_needs_the_ledger(record: &Record, findings: &mut Findings) {
    let ordered = record.order_times();
    let ledgers: Vec<_> = record.nodes.values().filter(|node| node.role == Role::Ledger).collect();
    for seen in record.observations().filter(|seen| seen.status.is_final && seen.status.verdict != Verdict::Lost) {
        let Some(&asked) = ordered.get(seen.id) else { continue };
        findings.require(ledgers.iter().any(|ledger| !ledger.was_cut_off(asked, seen.t)), Promise::Finality, || {
            format!("{} showed {} as final at {:.2} s, before a ledger could know it", seen.node, seen.id, seen.t)
        });
    }
}

/// Whether an account's settled balance passed through this amount, perhaps in the middle of a checkpoint.
fn some_posting_leaves(record: &Record, address: &str, cents: i128) -> bool {
    let mut balance = 0;
    for posting in &record.postings {
        if posting.account == address {
            balance += i128::from(posting.change);
        }
        if record.ledger.get(&posting.id).is_some_and(|block| block.to.as_deref() == Some(address)) {
            balance += i128::from(posting.late.unwrap_or(0));
        }
        if balance == cents {
            return true;
        }
    }
    false
}

fn account(record: &Record, balances: &Balances, entry: &Entry, asked: (&str, f64, Account), findings: &mut Findings) {
    let (address, sent, told) = asked;
    let settled = || std::iter::once(0).chain(balances.get(address).into_iter().flat_map(|all| all.values().copied()));
    let was_settled = settled().any(|balance| balance == i128::from(told.final_balance));
    let was_renumbered = !was_settled
        && record.nodes[&entry.node].unshared_spell(entry.t).is_some()
        && some_posting_leaves(record, address, told.final_balance.into());
    findings.renumbered += usize::from(was_renumbered);
    let mut require = |holds, promise, what: &str| {
        findings.require(holds, promise, || {
            format!("{} told {told:?} of {address} at {:.2} s, {what}", entry.node, entry.t)
        });
    };
    let shown = told.shown.unwrap_or(told.balance);
    require(told.balance >= 0 && told.final_balance >= 0 && shown >= 0, Promise::Balances, "which is negative");
    require(was_settled || was_renumbered, Promise::Finality, "and no checkpoint left that final balance");
    let is_forked = record.forked.contains(address);
    require(!told.forked || is_forked || record.settled.is_none(), Promise::Agreement, "and it never forked");
    if record.is_late(sent) {
        let last = settled().next_back().unwrap_or(0);
        let is_right = (told.balance.into(), told.final_balance.into(), told.forked) == (last, last, is_forked);
        require(
            is_right && shown == told.balance,
            Promise::Agreement,
            &format!("and it ended with {last}, forked={is_forked}"),
        );
    }
}

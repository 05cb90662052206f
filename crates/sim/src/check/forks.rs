//! An honest wallet never forks, and so its saved payments never end `lost`, except where it could not have known better.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Block, NodeLog, Record};
use super::{Findings, Promise};
use crate::history::{Reach, Verdict};
use crate::plan::Role;

/// How long a wallet that lost its disk may need all of its neighbours, once it can reach any. A path to the ledger that
/// has stood for as long has a route on it.
const CATCH_UP_SECONDS: f64 = 10.0;

pub(super) fn check(record: &Record, findings: &mut Findings) {
    let ordered = record.order_times();
    for (node, log) in record.nodes.iter().filter(|(_, log)| log.role != Role::Cheat) {
        let signings = first_signings(record, node, &ordered);
        wiped_wallet_waits_for_the_ledger(node, log, &signings, findings);
        if record.forked.contains(&log.address) {
            forks_were_unknowable(record, node, &signings, findings);
        }
    }
    if record.cheats.is_empty() {
        for block in record.ledger.values().filter(|block| !record.before.contains_key(&block.id)) {
            let is_sound = matches!(block.verdict, Verdict::Applied | Verdict::Waiting);
            findings.require(is_sound, Promise::Balances, || format!("nobody forked, and a wallet signed {block:?}"));
        }
    }
}

/// For each disk that a node lost, when a client was first told of a payment that was signed on the next.
fn first_signings(record: &Record, node: &str, ordered: &BTreeMap<&str, f64>) -> Vec<f64> {
    let log = &record.nodes[node];
    let (mut signings, mut seen) = (vec![f64::INFINITY; log.disks_lost.len()], BTreeSet::new());
    if signings.is_empty() {
        return signings;
    }
    for (entry, pay) in record.pays().filter(|(entry, _)| entry.node == node) {
        let (Some(paid), disk) = (&pay.call.told, log.disk_at(pay.call.sent)) else { continue };
        // An old disk can answer a retry without signing.
        let is_new = seen.insert(&paid.id);
        if disk > 0 && (is_new || ordered[paid.id.as_str()] >= log.disks_lost[disk - 1]) {
            signings[disk - 1] = signings[disk - 1].min(entry.t);
        }
    }
    signings
}

fn wiped_wallet_waits_for_the_ledger(node: &str, log: &NodeLog, signings: &[f64], findings: &mut Findings) {
    for (&lost, &signed) in log.disks_lost.iter().zip(signings) {
        if log.wipes.contains(&lost) && signed.is_finite() {
            findings.require(log.paths_to_ledger(lost, signed).any(|is_open| is_open), Promise::NoFork, || {
                format!("{node} was wiped at {lost:.2} s, and signed by {signed:.2} s with no path to the ledger")
            });
        }
    }
}

/// Judges each fork of an honest account, and each of its saved payments that lost.
fn forks_were_unknowable(record: &Record, node: &str, signings: &[f64], findings: &mut Findings) {
    let log = &record.nodes[node];
    let is_lost = |id: &str| record.ledger.get(id).is_some_and(|block| block.verdict == Verdict::Lost);
    let own = Vec::from_iter(record.ledger.values().filter(|block| block.account == log.address));
    let first_losers = own.iter().filter(|block| is_lost(&block.id) && !block.prev.as_deref().is_some_and(is_lost));
    let mut are_all_allowed = true;
    for loser in first_losers {
        let winner = own.iter().find(|block| block.seq == loser.seq && !is_lost(&block.id));
        let mut losses = log.disks_lost.iter().zip(signings);
        let is_allowed =
            log.has_excuse && losses.any(|(&lost, &signed)| could_not_know(record, log, winner.copied(), lost, signed));
        findings.excused_forks += usize::from(is_allowed);
        findings.require(is_allowed, Promise::NoFork, || {
            format!("{node} forked; it lost disks at {:?} s; the loser is {loser:?}", log.disks_lost)
        });
        are_all_allowed &= is_allowed;
    }

    let answers = record.pays().filter(|(entry, _)| entry.node == node).filter_map(|(_, pay)| pay.call.told.as_ref());
    let saved_losers: BTreeSet<_> = answers.filter(|paid| paid.saved && is_lost(&paid.id)).map(|it| &it.id).collect();
    for id in saved_losers {
        findings.excused_losses += usize::from(are_all_allowed);
        findings.require(are_all_allowed, Promise::Saved, || format!("{node} said that {id} was saved, and it lost"));
    }
}

/// Whether a wallet that lost a disk, and had signed again by some time, can have met nobody who knew of her later block.
///
/// A neighbour must have been out of reach, since any may be her only witness. If the ledger had anchored that block,
/// her disk must also have been an old one, and the ledger out of reach too.
fn could_not_know(record: &Record, log: &NodeLog, winner: Option<&Block>, lost: f64, signed: f64) -> bool {
    let back = log.reach.iter().find(|(t, reach)| *t >= lost && *reach > Reach::Alone).map_or(lost, |(t, _)| *t);
    let until = signed.min(back + CATCH_UP_SECONDS);
    if signed < back || !log.reaches(back, until).any(|reach| reach == Reach::Some) {
        return false;
    }
    let was_anchored = winner.and_then(|block| block.anchored).is_some_and(|it| it <= last_checkpoint(record, lost));
    if !was_anchored {
        return true;
    }
    !log.wipes.contains(&lost) && log.paths_to_ledger(back - CATCH_UP_SECONDS, until).any(|is_open| !is_open)
}

/// The last checkpoint that the answers show to have been released by this time.
fn last_checkpoint(record: &Record, by: f64) -> u64 {
    let finals = record.observations().filter(|seen| seen.t < by && seen.status.is_final);
    finals.filter_map(|seen| record.ledger.get(seen.id)?.anchored).max().unwrap_or(0)
}

//! Light wallets: the few things that one need not know, and its dump. All that it does say is held to the same checks
//! as a full node's answers.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Block, Dump, Kind, NodeLog, Record};
use super::{Findings, Promise};
use crate::history::{Call, Entry, Event, Status};
use crate::plan::Role;

/// What light wallets may lack.
pub(super) struct Gaps<'a> {
    record: &'a Record,
    ordered: BTreeMap<&'a str, f64>,
    /// Each light wallet, with each payment that it has told of, whether in its history, and on which of its disks.
    told: BTreeSet<(&'a str, &'a str, bool, usize)>,
    /// The sends that were claimed in the forged history. A light wallet starts without that, as after a lost disk.
    claimed_before: BTreeSet<&'a str>,
    /// When the ledger itself last called each payment provisional, if there is only one ledger.
    provisional_at: BTreeMap<&'a str, f64>,
}

impl<'a> Gaps<'a> {
    pub fn of(record: &'a Record) -> Self {
        let light = record.observations().filter(|seen| record.nodes[seen.node].is_light);
        let told =
            light.map(|seen| (seen.node, seen.id, seen.is_history, record.nodes[seen.node].disk_at(seen.t))).collect();
        let claimed_before = record.before.values().filter_map(|block| block.source.as_deref()).collect();
        let ledgers = Vec::from_iter(record.nodes.keys().filter(|node| record.nodes[*node].role == Role::Ledger));
        let provisional = record.observations().filter(|seen| ledgers == [seen.node] && !seen.status.is_final);
        let provisional_at = provisional.map(|seen| (seen.id, seen.sent)).collect();
        Self { record, ordered: record.order_times(), told, claimed_before, provisional_at }
    }

    /// Whether this is a light wallet's 404 about somebody else's business. Or its 410, which says that the payment is its
    /// owner's and is final.
    pub fn excuse(&self, Entry { t, node, event }: &Entry) -> bool {
        let Some(log) = self.record.nodes.get(node).filter(|log| log.is_light) else { return false };
        match event {
            Event::Account { address, call } => call.status == 404 && *address != log.address,
            Event::Payment { id, call: Call { status: 404, .. } }
            | Event::History { id, call: Call { status: 404, .. } } => !self.record.answers_for(node, id),
            Event::History { id, call: Call { status: 410, .. } } => {
                self.record.answers_for(node, id)
                    && self.record.ledger.get(id).is_some_and(|it| it.is_final == 1)
                    && !self.told.contains(&(node, id, true, log.disk_at(*t)))
            }
            _ => false,
        }
    }

    /// Whether this is a light wallet that may leave one of its owner's payments out of her history at this time.
    /// No history lists a discharge.
    pub fn need_not_list(&self, node: &str, send: &Block, t: f64, findings: &mut Findings) -> bool {
        let (log, id) = (&self.record.nodes[node], send.id.as_str());
        let is_told =
            [false, true].iter().any(|&is_history| self.told.contains(&(node, id, is_history, log.disk_at(t))));
        if send.discharges().is_some() {
            return true;
        }
        if !log.is_light || is_told {
            return false;
        }
        let is_cheats = send.account == log.address && self.has_two_phones(log);
        findings.excuse(self.claimed_before.contains(id), "a light history lacks an income from before the run")
            || findings.excuse(is_cheats, "a cheat's light history lacks a send of the other phone's")
    }

    fn has_two_phones(&self, log: &NodeLog) -> bool {
        self.record.nodes.values().filter(|other| other.address == log.address).count() > 1
    }

    /// Whether this is a light wallet that can have dropped a block by this time, because the ledger had anchored it.
    pub fn may_have_let_go(&self, node: &str, id: &str, t: f64) -> bool {
        let ordered = self.ordered.get(id).copied().unwrap_or(0.0);
        let (record, since) = (self.record, self.provisional_at.get(id).copied().unwrap_or(ordered));
        let mut ledgers = record.nodes.values().filter(|node| node.role == Role::Ledger);
        record.nodes[node].is_light
            && since < t
            && record.ledger.get(id).is_some_and(|block| block.is_final == 1)
            && ledgers.any(|ledger| !ledger.was_cut_off(since, t))
            && !record.nodes[node].was_cut_off(since, t)
    }
}

/// In the end, none of its owner's payments is provisional.
pub(super) fn check_status(record: &Record, entry: &Entry, call: &Call<Status>, findings: &mut Findings) {
    if let Some(told) = call.told.as_ref().filter(|_| record.is_late(call.sent)) {
        findings.require(told.provisional == 0, Promise::Agreement, || format!("{} ended with {told:?}", entry.node));
    }
}

/// Each block is as the ledger has it, and so is each final verdict. A wallet's last disk holds no block that the ledger
/// never got, and no send of its owner's that is not final.
pub(super) fn check_dump(record: &Record, file: &str, dump: &Dump, last_of: &[&str], findings: &mut Findings) {
    let is_last = record.settled.is_some() && !last_of.is_empty();
    for block in dump.values() {
        let Some(last) = record.ledger.get(&block.id) else {
            let is_dropped = is_last || block.is_final == 1 && record.settled.is_some();
            findings.require(!is_dropped, Promise::Balances, || format!("the ledger never got {block:?} of {file}"));
            continue;
        };
        let is_own =
            block.kind == Kind::Send && last_of.iter().any(|node| record.nodes[*node].address == block.account);
        let judged = if block.is_final == 1 || is_last && is_own { block } else { last };
        let (verdict, is_final, moved) = (judged.verdict, judged.is_final, judged.moved);
        let is_same =
            Block { anchored: last.anchored, forfeited: last.forfeited, verdict, is_final, moved, ..block.clone() }
                == *last;
        findings.require(is_same, Promise::Agreement, || format!("{file} has {block:?}, the ledger {last:?}"));
    }
}

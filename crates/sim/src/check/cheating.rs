//! Promises 6 and 7: only cheating changes a verdict, and it costs the others no more than the cheats failed to pay,
//! plus what was forfeited.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Block, Dump, Kind, Record};
use super::settlement::Balances;
use super::{Findings, Promise};
use crate::history::Verdict;

/// The ledger's blocks that no cheat can have affected: none is a cheat's, or has one in its causal past.
///
/// The promise speaks only of a network with no cheat at all, but the rule gives the same to each of these blocks.
pub(super) struct Untainted<'a>(BTreeMap<&'a str, &'a Block>);

impl<'a> Untainted<'a> {
    pub fn of(record: &'a Record) -> Self {
        let (mut followers, mut tainted) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for block in record.ledger.values() {
            let needs = || block.prev.iter().chain(&block.source);
            needs().for_each(|need| followers.entry(need).or_default().push(block));
            if record.cheats.contains(&block.account) || needs().any(|need| !record.ledger.contains_key(need)) {
                tainted.push(block);
            }
        }
        let mut blocks: BTreeMap<_, _> = record.ledger.iter().map(|(id, block)| (id.as_str(), block)).collect();
        while let Some(block) = tainted.pop() {
            blocks.remove(block.id.as_str());
            tainted.extend(followers.remove(&block.id).unwrap_or_default());
        }
        Self(blocks)
    }

    /// Every verdict in this dump is `waiting`, or the one that the block ended with.
    pub fn check_dump(&self, file: &str, dump: &Dump, findings: &mut Findings) {
        for block in dump.values() {
            self.check_verdict(&block.id, block.verdict, || file.to_owned(), findings);
        }
    }

    /// So is every answer, and only a crash makes a node wait again for what it had decided.
    pub fn check_answers(&self, record: &Record, findings: &mut Findings) {
        let mut decided = BTreeMap::new();
        for seen in record.observations().filter(|seen| self.0.contains_key(seen.id)) {
            let (node, id, t) = (seen.node, seen.id, seen.t);
            self.check_verdict(id, seen.status.verdict, || format!("{node} at {t:.2} s"), findings);
            if seen.status.verdict != Verdict::Waiting {
                decided.insert((node, id, seen.is_history), (seen.sent, t));
            } else if let Some(&earlier) = decided.get(&(node, id, seen.is_history))
                && record.answers_for(node, id)
            {
                findings.require(
                    !record.nodes[node].must_remember(earlier, (seen.sent, t)),
                    Promise::Stability,
                    || format!("{node} had decided {id} at {:.2} s, and it was waiting again at {t:.2} s", earlier.1),
                );
            }
        }
    }

    fn check_verdict(&self, id: &str, verdict: Verdict, who: impl Fn() -> String, findings: &mut Findings) {
        let Some(last) = self.0.get(id).map(|block| block.verdict) else { return };
        findings.require(verdict == last || verdict.min(last) == Verdict::Waiting, Promise::Stability, || {
            format!("{} had {id} as {verdict:?}, and with no cheat in its past it ended as {last:?}", who())
        });
    }
}

/// Promise 7, in a settled mesh. What people have comes from the postings, and what they would have had from the
/// amounts that were signed, so this does not rely on our own copy of the rule.
pub(super) fn losses_are_bounded(record: &Record, balances: &Balances, findings: &mut Findings) {
    let mut winners: Vec<_> = record.ledger.values().filter(|block| block.verdict != Verdict::Lost).collect();
    winners.sort_by_key(|block| block.seq);
    let (mut would_have, mut claimed) = (BTreeMap::<_, i128>::new(), BTreeSet::new());
    for block in winners {
        let balance = would_have.entry(&block.account).or_default();
        let send = block.source.as_ref().and_then(|id| record.ledger.get(id));
        let send = send.filter(|send| send.to.as_ref() == Some(&block.account) && claimed.insert(&send.id));
        *balance = match block.kind {
            Kind::Send => (*balance - block.amount()).max(0),
            Kind::Receive => *balance + send.map_or(0, Block::amount),
            Kind::Open | Kind::Mint => *balance + i128::from(block.moved),
        };
    }
    let (mut lost, mut unpaid, mut forfeited) = (0, 0, 0);
    for (account, would_have) in would_have {
        let has = balances.get(account.as_str()).and_then(|all| all.values().next_back()).copied().unwrap_or(0);
        findings.require(has <= would_have, Promise::Losses, || {
            format!("{account} has {has} cents, and would have had {would_have} if nothing had bounced")
        });
        lost += if record.cheats.contains(account) { 0 } else { would_have - has };
    }
    for send in record.ledger.values().filter(|block| block.kind == Kind::Send) {
        let shortfall = send.amount() - i128::from(send.moved);
        let is_to_a_cheat = send.to.as_ref().is_some_and(|payee| record.cheats.contains(payee));
        lost += if is_to_a_cheat || claimed.contains(&send.id) { 0 } else { shortfall };
        if record.cheats.contains(&send.account) {
            unpaid += shortfall;
        } else {
            forfeited += send.outcome().forfeited;
        }
    }
    findings.require(lost <= unpaid + forfeited, Promise::Losses, || {
        format!("honest people lost {lost} cents, and the cheats' sends failed to move only {unpaid}, with {forfeited} forfeited")
    });
}

//! The ledger: it posted each winner once and in order, and in the end all is final and claimed.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Kind, Record};
use super::rule::Outcomes;
use super::{Findings, Promise};

/// Each account's settled balance after each checkpoint that touched it.
pub(super) type Balances<'a> = BTreeMap<&'a str, BTreeMap<u64, i128>>;

pub(super) fn check<'a>(record: &'a Record, outcomes: &Outcomes, findings: &mut Findings) -> Balances<'a> {
    for id in record.before.keys() {
        findings.require(record.ledger.contains_key(id), Promise::Balances, || format!("the forged {id} is gone"));
    }
    // A run that did not settle is reported as such, and not once more for each block that it left behind.
    if record.settled.is_some() {
        all_is_settled(record, findings);
    }
    postings(record, outcomes, findings)
}

fn postings<'a>(record: &'a Record, outcomes: &Outcomes, findings: &mut Findings) -> Balances<'a> {
    let (mut balances, mut heights, mut posted, mut checkpoint) =
        (Balances::new(), BTreeMap::new(), BTreeSet::new(), 1);
    let gains = record.ledger.values().filter(|block| block.anchored.is_some() && block.moved > 0);
    let claims: BTreeMap<_, _> = gains.filter_map(|block| Some((block.source.as_ref()?, &block.id))).collect();
    for posting in &record.postings {
        let mut require = |holds, what| findings.require(holds, Promise::Settlement, || format!("{posting:?} {what}"));
        let block = record.ledger.get(&posting.id);
        let named = block.map(|block| (&block.account, block.seq, block.anchored));
        require(named == Some((&posting.account, posting.seq, Some(posting.checkpoint))), "is not anchored there");
        let height = heights.insert(&posting.account, posting.seq.saturating_add(1)).unwrap_or(0);
        require(posting.seq == height, "is a repeat, or out of order");
        require(posting.checkpoint >= checkpoint, "follows a later checkpoint");
        let Some(block) = block else { continue };
        // Money reaches the payee with whichever of the send and its receive is posted last.
        let moved = outcomes[block.id.as_str()].moved;
        let is_early = block.source.as_ref().is_some_and(|send| !posted.contains(send));
        let change = if block.kind == Kind::Send { -moved } else { moved * i128::from(!is_early) };
        require(change == posting.change.into(), "is not the change that the rule gives");
        let is_late = claims.get(&block.id).is_some_and(|receive| posted.contains(receive));
        let (late, forfeited) = (posting.late.unwrap_or(0), posting.forfeited.unwrap_or(0));
        let arrived = i128::from(late) + i128::from(forfeited);
        let is_due = late >= 0 && forfeited >= 0 && arrived == moved * i128::from(is_late);
        require(is_due, "is not the late credit that the rule gives");

        checkpoint = posting.checkpoint;
        posted.insert(&posting.id);
        for (account, cents) in [(&block.account, posting.change)].into_iter().chain(block.to.as_ref().zip(Some(late)))
        {
            let history = balances.entry(account).or_default();
            let balance = history.last_key_value().map_or(0, |(_, balance)| *balance) + i128::from(cents);
            history.insert(checkpoint, balance);
            findings.require(balance >= 0, Promise::Balances, || format!("{posting:?} overdraws"));
        }
    }
    for block in record.ledger.values().filter(|block| block.anchored.is_some()) {
        findings.require(posted.contains(&block.id), Promise::Settlement, || format!("{} was never posted", block.id));
    }
    lien_is_applied(record, outcomes, &balances, findings);
    balances
}

/// Each account ends with what it would have had if all its settled money had come in time.
fn lien_is_applied(record: &Record, outcomes: &Outcomes, balances: &Balances, findings: &mut Findings) {
    let mut anchored: Vec<_> = record.ledger.values().filter(|block| block.anchored.is_some()).collect();
    anchored.sort_by_key(|block| block.seq);
    let mut in_time = BTreeMap::<&str, i128>::new();
    for block in anchored {
        let (balance, outcome) = (in_time.entry(&block.account).or_default(), outcomes[block.id.as_str()]);
        if block.kind == Kind::Send {
            *balance = (*balance - block.amount()).max(0);
        } else if outcome.is_final {
            *balance += outcome.moved;
        }
    }
    for (account, due) in in_time {
        let posted = balances.get(account).and_then(|all| all.values().next_back()).copied().unwrap_or(0);
        findings.require(posted == due, Promise::Settlement, || {
            format!("the postings leave {account} {posted} cents, and the lien leaves {due}")
        });
    }
}

fn all_is_settled(record: &Record, findings: &mut Findings) {
    let moved_money = || record.ledger.values().filter(|block| block.moved > 0);
    let claimed: BTreeSet<_> = moved_money().filter_map(|block| block.source.as_ref()).collect();
    let wallets: BTreeSet<_> = record.nodes.values().map(|node| &node.address).collect();
    for send in moved_money().filter(|block| block.kind == Kind::Send) {
        let is_owed = send.to.as_ref().is_some_and(|payee| wallets.contains(payee));
        findings
            .require(!is_owed || claimed.contains(&send.id), Promise::Running, || format!("{} is unclaimed", send.id));
    }
    for block in record.ledger.values() {
        findings.require(block.is_final == 1, Promise::Settlement, || format!("{} never turned final", block.id));
    }
}

//! The rule, recomputed from nothing and as plainly as it is stated, to hold a dump against.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Block, Dump, Kind, Outcome, named_winners, place};
use super::{Findings, Promise};
use crate::history::Verdict;

pub(super) type Outcomes<'a> = BTreeMap<&'a str, Outcome>;

const WAITING: Outcome = Outcome { verdict: Verdict::Waiting, is_final: false, moved: 0, forfeited: 0 };
const LOST: Outcome = Outcome { verdict: Verdict::Lost, ..WAITING };
const DEAD: Outcome = Outcome { is_final: true, ..LOST };
/// The checkpoint of a block that is not anchored.
const NEVER: u64 = u64::MAX;

/// Checks that a dump is well formed and that each outcome is the rule's, and returns the rule's.
pub(super) fn check<'a>(file: &str, dump: &'a Dump, findings: &mut Findings) -> Outcomes<'a> {
    let outcomes = decide(dump);
    let minters: BTreeSet<_> = dump.values().filter(|b| b.kind == Kind::Mint).map(|b| &b.account).collect();
    findings.require(minters.len() <= 1, Promise::Balances, || format!("{file}: {minters:?} all mint"));
    for (id, block) in dump {
        let ruled = outcomes[id.as_str()];
        findings.require(block.outcome() == ruled, Promise::Agreement, || {
            format!("{file}: {id} is {}, and the rule says {ruled}", block.outcome())
        });
        let parent = block.seq.checked_sub(1).map(|seq| format!("{}.{seq}", block.account));
        let is_chained = place(id) == format!("{}.{}", block.account, block.seq)
            && block.prev.as_deref().map(place) == parent.as_deref()
            && (block.kind == Kind::Open) == (block.seq == 0);
        findings.require(is_chained, Promise::Agreement, || format!("{file}: {id} does not fit its chain"));
        if let Some(checkpoint) = block.anchored {
            let is_anchored = |prev| dump.get(prev).and_then(|prev| prev.anchored).is_some_and(|at| at <= checkpoint);
            let is_sound = ruled.verdict != Verdict::Lost && block.prev.as_ref().is_none_or(is_anchored);
            findings
                .require(is_sound, Promise::Settlement, || format!("{file}: {id} is anchored but could still fall"));
        }
    }
    outcomes
}

/// The outcome of every block that is held, and of every dead id that one names.
pub(super) fn decide(dump: &Dump) -> Outcomes<'_> {
    let (winners, mut outcomes) = compete(dump);
    let (mut accounts, mut minted) = (BTreeMap::<_, Account>::new(), 0);
    for block in causal_order(&winners) {
        let (account, is_final) = (accounts.entry(&block.account).or_default(), block.anchored.is_some());
        let outcome = match (block.kind, block.source.as_deref()) {
            (Kind::Send, _) => account.send(block),
            (Kind::Receive, Some(source)) => {
                account.receive(block, dump.get(source), outcomes.get(source).copied().unwrap_or(WAITING))
            }
            _ if minted + block.amount() > i64::MAX.into() => {
                Outcome { verdict: Verdict::Unfunded, is_final, moved: 0, forfeited: 0 }
            }
            // A mint, or an open with its amount of 0.
            _ => {
                minted += block.amount();
                account.add(block.anchored.unwrap_or(NEVER), block.amount());
                Outcome { verdict: Verdict::Applied, is_final, moved: block.amount(), forfeited: 0 }
            }
        };
        outcomes.insert(&block.id, outcome);
    }
    for id in dump.keys() {
        outcomes.entry(id).or_insert(WAITING);
    }
    outcomes
}

/// Step 1: the winners, and the outcome of every loser, held or only named.
fn compete(dump: &Dump) -> (BTreeMap<&str, &Block>, Outcomes<'_>) {
    let anchored = dump.values().filter(|block| block.anchored.is_some()).map(|block| block.id.as_str());
    // A named winner kills its rivals as an anchor does.
    let anchors: BTreeMap<_, _> = named_winners(dump).chain(anchored).map(|id| (place(id), id)).collect();
    let named = dump.values().flat_map(|block| [&block.id].into_iter().chain(&block.prev).chain(&block.source));
    let dead = named.filter(|id| anchors.get(place(id)).is_some_and(|anchor| anchor != id));
    let mut losers: Outcomes = dead.map(|id| (id.as_str(), DEAD)).collect();

    // A dump is in order of id and this sort is stable, so the first of a parent's children has the lowest hash.
    let mut blocks: Vec<_> = dump.values().filter(|block| !losers.contains_key(&*block.id)).collect();
    blocks.sort_by_key(|block| block.seq);
    let (mut winners, mut has_child) = (BTreeMap::new(), BTreeSet::new());
    for block in blocks {
        let prev = block.prev.as_deref();
        if let Some(&inherited) = prev.and_then(|prev| losers.get(prev)) {
            losers.insert(&block.id, inherited);
        } else if prev.is_none_or(|prev| winners.contains_key(prev)) {
            if has_child.insert(prev.unwrap_or(&block.account)) {
                winners.insert(block.id.as_str(), block);
            } else {
                losers.insert(&block.id, LOST);
            }
        }
    }
    (winners, losers)
}

/// Each winner after the one before it, and after its source if that is a winner too.
fn causal_order<'a>(winners: &BTreeMap<&str, &'a Block>) -> Vec<&'a Block> {
    let (mut order, mut missing, mut waiters) = (Vec::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for &block in winners.values() {
        let needs: BTreeSet<_> =
            block.prev.iter().chain(&block.source).filter(|id| winners.contains_key(id.as_str())).collect();
        if needs.is_empty() {
            order.push(block);
        }
        missing.insert(&block.id, needs.len());
        needs.into_iter().for_each(|need| waiters.entry(need).or_default().push(block));
    }
    let mut done = 0;
    while let Some(&block) = order.get(done) {
        for waiter in waiters.remove(&block.id).unwrap_or_default() {
            if *missing.entry(&waiter.id).and_modify(|count| *count -= 1).or_default() == 0 {
                order.push(waiter);
            }
        }
        done += 1;
    }
    order
}

/// Steps 2 to 4 for one account, whose winners take effect in sequence order.
#[derive(Default)]
struct Account<'a> {
    balance: i128,
    claimed: BTreeSet<&'a Option<String>>,
    /// Each change to the balance, after the checkpoint from which it is settled. A send counts at its full amount.
    changes: Vec<(u64, i128)>,
    has_waiting_receive: bool,
    has_waiting_send: bool,
}

impl<'a> Account<'a> {
    fn add(&mut self, settled_from: u64, cents: i128) {
        self.changes.push((settled_from, cents));
        self.balance = (self.balance + cents).max(0);
    }

    fn settled_balance(&self, checkpoint: u64) -> i128 {
        let settled = self.changes.iter().filter(|(from, _)| *from <= checkpoint);
        settled.fold(0, |balance, (_, cents)| (balance + cents).max(0))
    }

    fn send(&mut self, block: &Block) -> Outcome {
        let must_wait = self.has_waiting_send || self.has_waiting_receive && block.amount() > self.balance;
        if must_wait && block.anchored.is_none() {
            self.has_waiting_send = true;
            return WAITING;
        }
        // The lien: it takes all that came before it, however late, but moves only what was settled in time.
        let taken = block.amount().min(self.balance);
        let moved = block.anchored.map_or(taken, |checkpoint| taken.min(self.settled_balance(checkpoint)));
        self.add(block.anchored.unwrap_or(NEVER), -block.amount());
        let verdict = if moved == block.amount() { Verdict::Applied } else { Verdict::Unfunded };
        Outcome { verdict, is_final: block.anchored.is_some(), moved, forfeited: taken - moved }
    }

    fn receive(&mut self, block: &'a Block, source: Option<&Block>, sent: Outcome) -> Outcome {
        let refused = |is_final| Outcome { verdict: Verdict::BadSource, is_final, moved: 0, forfeited: 0 };
        if !self.claimed.insert(&block.source) {
            return refused(block.anchored.is_some());
        }
        if sent.verdict == Verdict::Waiting {
            self.has_waiting_receive = true;
            return WAITING;
        }
        let is_final = block.anchored.is_some() && sent.is_final;
        let is_hers = |send: &&Block| send.kind == Kind::Send && send.to.as_ref() == Some(&block.account);
        let Some(send) = source.filter(is_hers).filter(|_| sent.verdict != Verdict::Lost) else {
            return refused(is_final);
        };
        self.add(block.anchored.unwrap_or(NEVER).max(send.anchored.unwrap_or(NEVER)), sent.moved);
        let verdict = if sent.verdict == Verdict::Applied { Verdict::Applied } else { Verdict::BadSource };
        Outcome { verdict, is_final, moved: sent.moved, forfeited: 0 }
    }
}

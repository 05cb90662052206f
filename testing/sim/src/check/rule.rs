//! The rule, recomputed from nothing and as plainly as it is stated, to hold a dump against.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Block, Dump, Kind, place};
use super::{Findings, Promise};
use crate::history::{Standing, Verdict};

/// What the rule makes of a connected block.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    pub standing: Standing,
    /// To its own account's balance.
    pub change: i128,
}

pub(super) type Outcomes<'a> = BTreeMap<&'a str, Outcome>;

/// Which block each anchored place belongs to.
struct Anchors<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Anchors<'a> {
    fn of(dump: &'a Dump) -> Self {
        Self(
            dump.values()
                .filter(|block| block.anchored.is_some())
                .map(|block| (place(&block.id), &*block.id))
                .collect(),
        )
    }

    fn is_dead(&self, id: &str) -> bool {
        self.0.get(place(id)).is_some_and(|anchored| *anchored != id)
    }

    /// The blocks that must be held and connected before this one is.
    fn needs<'b>(&self, block: &'b Block) -> BTreeSet<&'b str> {
        let named = block.prev.iter().chain(&block.source).map(String::as_str);
        named.filter(|id| !self.is_dead(&block.id) && !self.is_dead(id)).collect()
    }
}

/// Checks that a dump is well formed and that each verdict is the rule's, and returns the rule's.
pub(super) fn check<'a>(file: &str, dump: &'a Dump, findings: &mut Findings) -> Outcomes<'a> {
    let (anchors, outcomes) = (Anchors::of(dump), decide(dump));
    let minters: BTreeSet<_> = dump.values().filter(|b| b.kind == Kind::Mint).map(|b| &b.account).collect();
    findings.require(minters.len() <= 1, Promise::Balances, || format!("{file}: {minters:?} all mint"));
    for (id, block) in dump {
        let waiting = Standing { verdict: Verdict::Waiting, is_final: false };
        let ruled = outcomes.get(id.as_str()).map_or(waiting, |outcome| outcome.standing);
        findings.require(block.standing() == ruled, Promise::Agreement, || {
            format!("{file}: {id} is {:?}, and the rule says {ruled:?}", block.standing())
        });
        let parent = block.seq.checked_sub(1).map(|seq| format!("{}.{seq}", block.account));
        let is_chained = place(id) == format!("{}.{}", block.account, block.seq)
            && block.prev.as_deref().map(place) == parent.as_deref()
            && (block.kind == Kind::Open) == (block.seq == 0);
        findings.require(is_chained, Promise::Agreement, || format!("{file}: {id} does not fit its chain"));
        if let Some(checkpoint) = block.anchored {
            let is_firm = |need| dump.get(need).and_then(|need| need.anchored).is_some_and(|at| at <= checkpoint);
            let is_lost_for_good = |need| outcomes.get(need).is_some_and(|outcome| outcome.standing == LOST_FOR_GOOD);
            let is_sound = !matches!(ruled.verdict, Verdict::Lost | Verdict::Waiting)
                && anchors.needs(block).into_iter().all(|need| is_firm(need) || is_lost_for_good(need));
            findings
                .require(is_sound, Promise::Settlement, || format!("{file}: {id} is anchored but could still fall"));
        }
    }
    outcomes
}

const LOST_FOR_GOOD: Standing = Standing { verdict: Verdict::Lost, is_final: true };

/// Step 1: the connected blocks, each after all that it needs.
fn connected<'a>(dump: &'a Dump, anchors: &Anchors) -> Vec<&'a Block> {
    let (mut order, mut missing, mut waiters) = (Vec::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for block in dump.values() {
        let needs = anchors.needs(block);
        if needs.is_empty() {
            order.push(block);
        }
        missing.insert(&block.id, needs.len());
        needs.into_iter().for_each(|need| waiters.entry(need).or_default().push(block));
    }
    let mut done = 0;
    while let Some(&block) = order.get(done) {
        for waiter in waiters.remove(block.id.as_str()).unwrap_or_default() {
            if *missing.entry(&waiter.id).and_modify(|count| *count -= 1).or_default() == 0 {
                order.push(waiter);
            }
        }
        done += 1;
    }
    order
}

/// Steps 2 to 4.
pub(super) fn decide(dump: &Dump) -> Outcomes<'_> {
    let anchors = Anchors::of(dump);
    let order = connected(dump, &anchors);
    let mut lowest_child = BTreeMap::new();
    for block in order.iter().filter(|block| !anchors.is_dead(&block.id)) {
        let lowest = lowest_child.entry((&block.account, &block.prev)).or_insert(&block.id);
        *lowest = (*lowest).min(&block.id);
    }

    let (mut outcomes, mut balances) = (Outcomes::new(), BTreeMap::<_, i128>::new());
    let (mut claimed, mut minted) = (BTreeSet::new(), 0);
    for block in order {
        let prev = block.prev.as_deref();
        let lost = if anchors.is_dead(&block.id) || prev.is_some_and(|prev| anchors.is_dead(prev)) {
            Some(LOST_FOR_GOOD)
        } else {
            let inherited = prev.map(|prev| outcomes[prev].standing).filter(|prev| prev.verdict == Verdict::Lost);
            let is_beaten = lowest_child[&(&block.account, &block.prev)] != &block.id;
            inherited.or(is_beaten.then_some(Standing { verdict: Verdict::Lost, is_final: false }))
        };
        if let Some(standing) = lost {
            outcomes.insert(&block.id, Outcome { standing, change: 0 });
            continue;
        }
        let (balance, amount) = (balances.entry(&block.account).or_default(), i128::from(block.amount.unwrap_or(0)));
        let (verdict, change) = match block.kind {
            Kind::Open => (Verdict::Applied, 0),
            Kind::Mint if minted + amount <= i128::from(i64::MAX) => {
                minted += amount;
                (Verdict::Applied, amount)
            }
            Kind::Send if amount <= *balance => (Verdict::Applied, -amount),
            Kind::Mint | Kind::Send => (Verdict::Unfunded, 0),
            Kind::Receive => {
                let send = block.source.as_ref().filter(|id| !anchors.is_dead(id)).map(|id| &dump[id]);
                let send = send.filter(|send| send.kind == Kind::Send && send.to.as_ref() == Some(&block.account));
                let send = send.filter(|send| outcomes[send.id.as_str()].standing.verdict == Verdict::Applied);
                match send.filter(|send| claimed.insert(&send.id)) {
                    Some(send) => (Verdict::Applied, i128::from(send.amount.unwrap_or(0))),
                    None => (Verdict::BadSource, 0),
                }
            }
        };
        *balance += change;
        outcomes
            .insert(&block.id, Outcome { standing: Standing { verdict, is_final: block.anchored.is_some() }, change });
    }
    outcomes
}

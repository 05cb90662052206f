//! What the ledger should anchor next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::{Lattice, Verdict};
use crate::{Acct, Amount, BlockId, BlockStore, LocalBody, Ref};

/// The content of a checkpoint that would count at once, and after which none of its blocks could flip.
#[derive(Debug, Default)]
pub struct Proposal {
    /// The new heads, in order of address.
    pub heads: Vec<BlockId>,
    /// The blocks that they anchor, each after all that it needs.
    pub blocks: Vec<Ref>,
    /// What each of those will then have done to its account's balance.
    pub changes: Vec<i64>,
    /// Whether it stops short of winners that could be anchored next.
    pub is_partial: bool,
}

/// An account and a sequence number, and so a winner.
type Place = (Acct, u32);

/// The winners chosen so far. With each comes all that makes it final.
#[derive(Default)]
struct Choice {
    heights: BTreeMap<Acct, u32>,
    blocks: Vec<Ref>,
}

/// More blocks wait on each other than one checkpoint should hold.
struct TooLarge;

impl<S: BlockStore> Lattice<S> {
    /// Proposes about `most` winners that are not anchored yet: the oldest, and before each what makes it final.
    ///
    /// There are more only if they end in a knot, where each block needs all the others, and never over three
    /// times as many. A knot that is larger is cut, by proposing one block that has lost so far.
    pub fn propose(&self, most: usize) -> Proposal {
        let winner = |account: Acct, seq: u32| self.of(account).at(seq);
        let turn = |account, seq| winner(account, seq).map(|at| Reverse((self.order(at), account, seq)));
        let mut turns: BinaryHeap<_> =
            self.unanchored.iter().filter_map(|account| turn(*account, self.of(*account).anchored)).collect();

        let (mut choice, mut is_stuck) = (Choice::default(), false);
        while !is_stuck
            && choice.blocks.len() < most
            && let Some(Reverse((_, account, seq))) = turns.pop()
        {
            turns.extend(turn(account, seq + 1));
            is_stuck = self.choose(&mut choice, (account, seq), most).is_err();
            if is_stuck && choice.blocks.is_empty() {
                return self.cut_knot(self.winners_from(account, seq)[0]);
            }
        }

        let Choice { heights, mut blocks } = choice;
        blocks.sort_unstable_by_key(|at| self.order(*at));
        let heads = heights.iter().filter_map(|(account, height)| winner(*account, height - 1));
        let mut heads: Vec<BlockId> = heads.map(|head| self.id(head)).collect();
        heads.sort_unstable();
        let changes = blocks.iter().map(|at| self.change(*at)).collect();
        Proposal { heads, changes, is_partial: is_stuck || blocks.len() >= most, blocks }
    }

    /// Chooses what `goal` needs and then `goal`, unless `most` are chosen first.
    ///
    /// The claim of a lost send needs the winner of that fork, which may be younger, and may in turn need the claim.
    /// So this is Gabow's search for strongly connected components, which finds each knot after all that it needs.
    fn choose(&self, choice: &mut Choice, goal: Place, most: usize) -> Result<(), TooLarge> {
        enum Step {
            Enter(Place),
            Leave(usize),
        }
        // Places entered and not chosen yet, where each is in that list, and where each knot in it starts.
        let (mut entered, mut index, mut knots) = (Vec::new(), BTreeMap::new(), Vec::new());
        let mut steps = vec![Step::Enter(goal)];
        while choice.blocks.len() < most
            && let Some(step) = steps.pop()
        {
            match step {
                Step::Enter(place @ (account, seq)) => {
                    if seq < choice.heights.get(&account).copied().unwrap_or(self.of(account).anchored) {
                        continue;
                    }
                    if let Some(&earlier) = index.get(&place) {
                        while knots.pop_if(|start| *start > earlier).is_some() {}
                        continue;
                    }
                    if entered.len() == most.saturating_mul(2) {
                        return Err(TooLarge);
                    }
                    let at = self.winners_from(account, seq)[0];
                    let decider = self.source(at, &self.record(at)).and_then(|source| self.what_decides(source));
                    steps.push(Step::Leave(entered.len()));
                    steps.extend(
                        decider.into_iter().chain(seq.checked_sub(1).map(|seq| (account, seq))).map(Step::Enter),
                    );
                    knots.push(entered.len());
                    index.insert(place, entered.len());
                    entered.push(place);
                }
                Step::Leave(position) if knots.pop_if(|start| *start == position).is_some() => {
                    for (account, seq) in entered.drain(position..) {
                        choice.blocks.push(self.winners_from(account, seq)[0]);
                        let height = choice.heights.entry(account).or_default();
                        *height = (seq + 1).max(*height);
                    }
                }
                Step::Leave(_) => {}
            }
        }
        Ok(())
    }

    /// Anchors the start of the lost branch that `claim`, the oldest winner that is not anchored, is waiting on.
    ///
    /// One cheat can tie days of payments into a knot, by winning an old fork with a block that descends from them
    /// all. The branch that was here first needs only older blocks, so it can be anchored alone, as it would have
    /// been had the ledger kept up.
    fn cut_knot(&self, claim: Ref) -> Proposal {
        let mut at = claim;
        while let Some(source) = self.source(at, &self.record(at)).filter(|source| !self.status(*source).is_final) {
            at = self.branch_of(source);
        }
        let record = self.record(at);
        assert!(at != claim && record.seq == self.of(record.account).anchored, "all older winners are anchored");
        let is_applied = match record.body {
            LocalBody::Open => true,
            LocalBody::Mint { amount } => {
                let unanchored = self.winners_from(record.account, record.seq).iter();
                let mints = unanchored.filter(|at| matches!(self.record(**at).body, LocalBody::Mint { .. }));
                amount.cents() <= Amount::MOST - self.minted + mints.map(|at| self.change(*at) as u64).sum::<u64>()
            }
            LocalBody::Send { amount, .. } => amount.cents() <= self.of(record.account).final_balance,
            LocalBody::Receive { .. } => self.offer(at, &record).is_some_and(|(send, _)| {
                let stands = |at| self.status(at).is_final && self.status(at).verdict == Verdict::Applied;
                stands(send) && !self.claims(send).any(stands)
            }),
        };
        let change = if is_applied { self.worth(at, &record) } else { 0 };
        Proposal { heads: vec![self.id(at)], blocks: vec![at], changes: vec![change], is_partial: true }
    }

    /// The place that must be anchored for this connected block to be final: its own, or that of the fork it lost.
    fn what_decides(&self, at: Ref) -> Option<Place> {
        let decider = (!self.status(at).is_final).then(|| self.record(self.branch_of(at)))?;
        Some((decider.account, decider.seq))
    }

    /// The first block of the lost branch that this one is on, or the block itself if it is a winner.
    fn branch_of(&self, mut at: Ref) -> Ref {
        while let Some(prev) = self.prev(at, &self.record(at))
            && self.status(prev).verdict == Verdict::Lost
        {
            at = prev;
        }
        at
    }
}

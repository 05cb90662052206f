//! What the ledger should anchor next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::{Lattice, Verdict};
use crate::{Acct, BlockId, Record, Ref, Shelf};

/// The content of a checkpoint that would count at once, and after which none of its blocks could flip.
#[derive(Debug, Default)]
pub struct Proposal {
    /// The new heads, in order of address.
    pub heads: Vec<BlockId>,
    /// The blocks that they anchor, each after all that it needs.
    pub blocks: Vec<Ref>,
}

/// An account and a sequence number, and so a winner.
type Place = (Acct, u32);

/// The winners chosen so far. With each comes all that makes it final.
#[derive(Default)]
struct Choice {
    heights: BTreeMap<Acct, u32>,
    blocks: Vec<Ref>,
}

impl<S: Shelf> Lattice<S> {
    /// Proposes about `most` winners that are not anchored yet: the oldest, and before each what makes it final.
    ///
    /// There are more only if they end in a knot, where each block needs all the others.
    pub fn propose(&self, most: usize) -> Proposal {
        let winner = |account: Acct, seq: u32| self.of(account).chain.get(seq as usize).copied();
        let turn = |account, seq| winner(account, seq).map(|at| Reverse((self.order(at), account, seq)));
        let mut turns: BinaryHeap<_> =
            self.unanchored.iter().filter_map(|account| turn(*account, self.of(*account).anchored)).collect();

        let mut choice = Choice::default();
        while choice.blocks.len() < most
            && let Some(Reverse((_, account, seq))) = turns.pop()
        {
            turns.extend(turn(account, seq + 1));
            self.choose(&mut choice, (account, seq), most);
        }

        let Choice { heights, mut blocks } = choice;
        blocks.sort_unstable_by_key(|at| self.order(*at));
        let heads = heights.iter().filter_map(|(account, height)| winner(*account, height - 1));
        let mut heads: Vec<BlockId> = heads.map(|head| self.id(head)).collect();
        heads.sort_unstable();
        Proposal { heads, blocks }
    }

    /// Chooses what `goal` needs and then `goal`, unless `most` are chosen first.
    ///
    /// The claim of a lost send needs the winner of that fork, which may be younger, and may in turn need the claim.
    /// So this is Gabow's search for strongly connected components, which finds each knot after all that it needs.
    fn choose(&self, choice: &mut Choice, goal: Place, most: usize) {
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
                    let at = self.of(account).chain[seq as usize];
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
                        choice.blocks.push(self.of(account).chain[seq as usize]);
                        let height = choice.heights.entry(account).or_default();
                        *height = (seq + 1).max(*height);
                    }
                }
                Step::Leave(_) => {}
            }
        }
    }

    /// The place that must be anchored for this connected block to be final: its own, or that of the fork it lost.
    fn what_decides(&self, mut at: Ref) -> Option<Place> {
        if self.standing(at).is_final {
            return None;
        }
        loop {
            let record @ Record { account, seq, .. } = self.record(at);
            match self.prev(at, &record) {
                Some(prev) if self.standing(prev).verdict == Verdict::Lost => at = prev,
                _ => return Some((account, seq)),
            }
        }
    }
}

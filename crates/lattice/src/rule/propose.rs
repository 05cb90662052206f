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

impl<S: Shelf> Lattice<S> {
    /// Proposes the oldest `most` winners that are not anchored yet, and whatever else makes those final.
    pub fn propose(&self, most: usize) -> Proposal {
        let winner = |account: Acct, seq: u32| self.of(account).chain.get(seq as usize).copied();
        let turn = |account, seq| winner(account, seq).map(|at| Reverse((self.order(at), account, seq)));
        let mut turns: BinaryHeap<_> =
            self.unanchored.iter().filter_map(|account| turn(*account, self.of(*account).anchored)).collect();

        let mut heights = BTreeMap::new();
        let mut blocks = Vec::new();
        while blocks.len() < most
            && let Some(Reverse((_, account, seq))) = turns.pop()
        {
            turns.extend(turn(account, seq + 1));
            let mut needs = vec![(account, seq)];
            while let Some((account, seq)) = needs.pop() {
                let height = heights.entry(account).or_insert(self.of(account).anchored);
                for at in (*height..=seq).filter_map(|seq| winner(account, seq)) {
                    blocks.push(at);
                    needs.extend(self.source(at, &self.record(at)).and_then(|source| self.what_decides(source)));
                }
                *height = (seq + 1).max(*height);
            }
        }

        blocks.sort_unstable_by_key(|at| self.order(*at));
        let heads = heights.iter().filter_map(|(account, height)| winner(*account, height - 1));
        let mut heads: Vec<BlockId> = heads.map(|head| self.id(head)).collect();
        heads.sort_unstable();
        Proposal { heads, blocks }
    }

    /// The place that must be anchored for this connected block to be final: its own, or that of the fork it lost.
    fn what_decides(&self, mut at: Ref) -> Option<(Acct, u32)> {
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

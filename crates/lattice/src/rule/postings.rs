//! What a checkpoint does to settled balances, block by block.

use std::collections::{BTreeMap, BTreeSet};

use super::Lattice;
use super::lien::LateMoney;
use super::order::CausalOrder;
use crate::{Acct, BlockId, BlockStore, Checkpoint, LateCredit, LocalBody, Posting, Ref};

/// Works out the postings of the checkpoints that count, one checkpoint after another from the first.
#[derive(Default)]
pub struct PostingHistory {
    passed: u64,
    /// How many of each account's blocks the checkpoints passed so far anchor.
    heights: BTreeMap<Acct, u32>,
}

impl PostingHistory {
    /// One that has passed this checkpoint. It must then be told each account's height at that point.
    pub fn after(passed: u64) -> Self {
        Self { passed, heights: BTreeMap::new() }
    }

    /// Tells it one.
    pub fn set_height(&mut self, account: Acct, height: u32) {
        self.heights.insert(account, height);
    }

    /// The number of the last checkpoint that it has passed.
    pub fn passed(&self) -> u64 {
        self.passed
    }

    /// How many of an account's blocks were anchored by then.
    pub fn height(&self, account: Acct) -> u32 {
        self.heights.get(&account).copied().unwrap_or(0)
    }

    /// The next checkpoint, unless that does not count or is in a gap.
    pub fn next(&self, lattice: &Lattice<impl BlockStore>) -> Option<Checkpoint> {
        let number = self.passed + 1;
        if lattice.counts_singly(&(number..=number)) { lattice.checkpoints_numbered(number).next() } else { None }
    }

    /// Passes the next checkpoint.
    pub fn pass(&mut self, lattice: &Lattice<impl BlockStore>, next: &Checkpoint) {
        self.heights.extend(self.advances(lattice, next));
        self.passed = next.number;
    }

    /// The blocks that the next checkpoint anchors, in an order to apply them in, and their postings.
    pub fn postings(&self, lattice: &Lattice<impl BlockStore>, next: &Checkpoint) -> Vec<(Ref, Posting)> {
        let ends = self.advances(lattice, next);
        let start = |account| self.height(account);
        let mut late_sends: BTreeMap<Acct, Vec<Ref>> = BTreeMap::new();
        for (&account, &end) in &ends {
            for send in (start(account)..end).filter_map(|seq| lattice.winner(account, seq)) {
                let claim = lattice.claim(send).map(|claim| lattice.fields(claim));
                if let Some(claim) = claim.filter(|claim| claim.seq < start(claim.account)) {
                    late_sends.entry(claim.account).or_default().push(send);
                }
            }
        }
        let is_included = |send| {
            let record = lattice.fields(send);
            ends.get(&record.account).is_some_and(|end| record.seq < *end) && lattice.is_winner(send)
        };
        let late_sends = |account| late_sends.get(&account).cloned().unwrap_or_default();
        let mut order = CausalOrder::new(lattice, start, late_sends, is_included);
        ends.iter().for_each(|(account, end)| order.extend_to(*account, *end, usize::MAX));
        let withheld = |payee, _: &[LateMoney]| lattice.withheld.get(&(next.number, payee)).copied().unwrap_or(0);
        lattice.postings(next.number, order.into_blocks(), start, |at| lattice.moved(at), withheld)
    }

    /// The new height of each account that the next checkpoint advances.
    fn advances(&self, lattice: &Lattice<impl BlockStore>, next: &Checkpoint) -> BTreeMap<Acct, u32> {
        let height =
            |head: &BlockId| (lattice.account(&head.account).expect("an anchored block is held"), head.seq + 1);
        lattice.anchored_heads(next).map(height).filter(|(account, end)| *end > self.height(*account)).collect()
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Posts winners that are in causal order, after `start` blocks of each account. Money reaches a payee with
    /// whichever of the send and its claim is posted last. `withheld` says how much of all her late money is forfeited.
    pub(super) fn postings(
        &self,
        checkpoint: u64,
        blocks: Vec<Ref>,
        start: impl Fn(Acct) -> u32,
        moved: impl Fn(Ref) -> u64,
        withheld: impl Fn(Acct, &[LateMoney]) -> u64,
    ) -> Vec<(Ref, Posting)> {
        let (mut listed, mut postings) = (BTreeSet::new(), Vec::with_capacity(blocks.len()));
        // For each payee, her late money and the index of the posting that brings it.
        let mut late: BTreeMap<Acct, BTreeMap<LateMoney, usize>> = BTreeMap::new();
        for at in blocks {
            let is_posted = |other: &Ref| {
                let record = self.fields(*other);
                listed.contains(other) || record.seq < start(record.account) && self.is_winner(*other)
            };
            let change = match self.fields(at).body {
                LocalBody::Send { to, .. } => {
                    let cents = moved(at);
                    if let Some(claim) = self.claim(at).filter(is_posted)
                        && cents > 0
                    {
                        let money = LateMoney { seq: self.fields(claim).seq, cents };
                        late.entry(to).or_default().insert(money, postings.len());
                    }
                    -(cents as i64)
                }
                LocalBody::Receive { .. } => self.claimed_send(at).filter(is_posted).map_or(0, &moved) as i64,
                LocalBody::Open | LocalBody::Mint { .. } | LocalBody::Close { .. } => moved(at) as i64,
            };
            listed.insert(at);
            postings.push((at, Posting { checkpoint, id: self.id(at), change, late: None }));
        }

        // The earliest receive pays the lien first, so no posting depends on the order of the others.
        for (payee, arrivals) in late {
            let mut owed = withheld(payee, &arrivals.keys().copied().collect::<Vec<_>>());
            for (money, index) in arrivals {
                let forfeited = owed.min(money.cents);
                owed -= forfeited;
                let credit = LateCredit { payee: self.address(payee), cents: money.cents - forfeited, forfeited };
                postings[index].1.late = Some(credit);
            }
        }
        postings
    }
}

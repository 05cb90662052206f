//! The order in which blocks are offered, delivered and kept: sources go before the sends that need them.
//!
//! A contact or a budget can end at any point. A send that then arrives without its source waits at the ledger.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body, Run};
use kestrel_proof::{PartialLattice, Prover};

/// A chain is split at most so many times for its sources' sake, which bounds the work and the offers.
const MOST_ROUNDS: usize = 512;

/// The blocks of one branch that follow its last segment, up to a block that has a signature.
#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub end: BlockId,
    /// The last block of the branch.
    pub tip: BlockId,
    /// Whether it and the segment before it may each have a source of the other, for want of a signature to split them at.
    pub is_tied_to_last: bool,
}

/// One branch, as far as it has been put in order.
struct Branch {
    tip: BlockId,
    /// Those after its base.
    blocks: Vec<(BlockId, Body)>,
    /// So many of them are in segments or are known to the reader, and so many have been counted in `cents`.
    sent: usize,
    read: usize,
    /// The balance that the reader could prove, without the claimed sends in `awaited`.
    cents: i128,
    awaited: Vec<(BlockId, u64)>,
}

/// The branches that end at these blocks, in segments, so that no send comes before the sources that fund it.
///
/// Where money has gone one way, that is each chain whole, a page at a time. Accounts that have paid each other take turns,
/// and each goes as far as its money reaches. `is_known` says that the reader holds a block and all before it. The branches of
/// `urgent` have the first turn.
pub(super) fn segments(
    held: &PartialLattice,
    mut tips: Vec<BlockId>,
    urgent: Option<Address>,
    is_known: impl Fn(&BlockId) -> bool,
) -> Vec<Segment> {
    let accounts = accounts_sources_first(held, tips.iter().map(|id| id.account).collect());
    let ranks: BTreeMap<Address, usize> = accounts.into_iter().zip(0..).collect();
    tips.sort_by_key(|id| (Some(id.account) != urgent, ranks[&id.account], std::cmp::Reverse(*id)));
    tips.dedup();

    let (mut unsent, mut branches) = (BTreeSet::new(), Vec::new());
    for tip in tips {
        if !unsent.contains(&tip) {
            let branch = Branch::new(held, tip, &is_known);
            unsent.extend(branch.blocks[branch.sent..].iter().map(|(id, _)| *id));
            branches.push(branch);
        }
    }

    let mut segments = Vec::new();
    for round in 0.. {
        let before = segments.len();
        for branch in &mut branches {
            branch.read_funded(held, |source| unsent.contains(source), round >= MOST_ROUNDS);
            branch.send(held, branch.read, &mut unsent, &mut segments);
        }
        if segments.len() == before {
            for branch in &mut branches {
                let signed = (branch.sent..branch.blocks.len()).find(|index| branch.can_end_at(held, *index));
                branch.send(held, signed.map_or(0, |index| index + 1), &mut unsent, &mut segments);
            }
            segments.iter_mut().skip(before + 1).for_each(|segment| segment.is_tied_to_last = true);
        }
        branches.retain(|branch| branch.sent < branch.blocks.len());
        if branches.is_empty() {
            break;
        }
    }
    segments
}

/// Whether every send up to `tip` that the reader lacks is funded without the sources that it may lack too.
pub(super) fn is_funded(
    held: &PartialLattice,
    tip: BlockId,
    is_known: impl Fn(&BlockId) -> bool,
    may_lack: impl Fn(&BlockId) -> bool,
) -> bool {
    let mut branch = Branch::new(held, tip, is_known);
    branch.read_funded(held, may_lack, false);
    branch.read == branch.blocks.len()
}

impl Branch {
    fn new(held: &PartialLattice, tip: BlockId, is_known: impl Fn(&BlockId) -> bool) -> Self {
        let base = held.newest(&tip.account);
        let first = base.as_ref().map_or(0, |base| base.head.seq) + 1;
        let after_base = held.lineage(tip).take_while(|id| id.seq >= first);
        let mut blocks = Vec::from_iter(after_base.map_while(|id| Some((id, held.block(&id)?.body))));
        blocks.reverse();
        let known = blocks.iter().rposition(|(id, _)| is_known(id)).map_or(0, |index| index + 1);
        let sent = known.min(blocks.len().saturating_sub(1));

        let mut branch = Self { tip, blocks, sent, read: 0, cents: 0, awaited: Vec::new() };
        if let Some(base) = base {
            branch.cents = base.balance.into();
            base.waiting.iter().for_each(|(source, _)| branch.claim(held, *source));
        }
        branch
    }

    fn claim(&mut self, held: &PartialLattice, source: BlockId) {
        let cents = held.terms(&self.tip.account, &source).map_or(0, |terms| terms.amount.cents());
        self.awaited.push((source, cents));
    }

    /// Reads on to the first send that needs a source which is still to be sent.
    fn read_funded(&mut self, held: &PartialLattice, is_unsent: impl Fn(&BlockId) -> bool, is_last_round: bool) {
        while let Some((_, body)) = self.blocks.get(self.read) {
            match *body {
                Body::Receive { source } => self.claim(held, source),
                Body::Mint { amount, .. } => self.cents += i128::from(amount.cents()),
                Body::Send { amount, .. } => {
                    let needed = i128::from(amount.cents());
                    if self.cents < needed && self.read >= self.sent && !is_last_round {
                        self.count_arrived(&is_unsent);
                        if self.cents < needed && !self.awaited.is_empty() {
                            return;
                        }
                    }
                    self.cents -= needed;
                }
                Body::Open(_) | Body::Close(_) => {}
            }
            self.read += 1;
        }
    }

    fn count_arrived(&mut self, is_unsent: impl Fn(&BlockId) -> bool) {
        let has_arrived = |source: &BlockId| source.account == self.tip.account || !is_unsent(source);
        for (_, cents) in self.awaited.extract_if(.., |(source, _)| has_arrived(source)) {
            self.cents += i128::from(cents);
        }
    }

    fn can_end_at(&self, held: &PartialLattice, index: usize) -> bool {
        index + 1 == self.blocks.len() || held.has_proof(&self.blocks[index].0)
    }

    /// Makes segments of as many of its first `count` blocks as the signatures allow.
    fn send(&mut self, held: &PartialLattice, count: usize, unsent: &mut BTreeSet<BlockId>, out: &mut Vec<Segment>) {
        // An `open`, or a block that a leaf covers, has no chain to split.
        if self.blocks.is_empty() {
            return out.push(Segment { end: self.tip, tip: self.tip, is_tied_to_last: false });
        }
        loop {
            let page_end = count.min(self.sent + Run::PAGE as usize);
            let mut ends = (self.sent..page_end).rev().chain(page_end.max(self.sent)..count);
            let Some(last) = ends.find(|index| self.can_end_at(held, *index)) else { return };
            for (id, _) in &self.blocks[self.sent..=last] {
                unsent.remove(id);
            }
            self.sent = last + 1;
            out.push(Segment { end: self.blocks[last].0, tip: self.tip, is_tied_to_last: false });
        }
    }
}

/// These accounts, each after those of them whose unsettled sends it has claimed, and otherwise in the order given.
///
/// It is a depth-first topological sort. Accounts that have paid each other cannot all be first. They still come together,
/// before any account that only draws on them.
pub(super) fn accounts_sources_first(held: &PartialLattice, accounts: Vec<Address>) -> Vec<Address> {
    if accounts.len() < 2 {
        return accounts;
    }
    let mut unvisited = BTreeSet::from_iter(accounts.iter().copied());
    let mut ordered = Vec::new();
    for first in accounts {
        if !unvisited.remove(&first) {
            continue;
        }
        let mut path = vec![(first, payers(held, first))];
        while let Some((account, payers_left)) = path.last_mut() {
            let Some(payer) = payers_left.next() else {
                ordered.push(*account);
                path.pop();
                continue;
            };
            if unvisited.remove(&payer) {
                path.push((payer, payers(held, payer)));
            }
        }
    }
    ordered
}

/// The payers of the sends that an account has claimed, and that are not known to be anchored.
fn payers(held: &PartialLattice, account: Address) -> impl Iterator<Item = Address> {
    held.blocks_of(account).filter_map(|(_, body)| match body {
        Body::Receive { source } if held.covered_since(source).is_none() => Some(source.account),
        _ => None,
    })
}

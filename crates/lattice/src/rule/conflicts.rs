//! Conflicts: two blocks of one account with one sequence number, or with one source.
//!
//! A restored phone forks by accident, and usually claims the same send on both branches. Neither is cheating. Two receives
//! of one id on the *same* branch are, because a wallet reads the branch that it extends.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::Lattice;
use crate::{Acct, Block, BlockId, BlockStore, LocalBody, Ref};

/// The losers of one account that are searched. An account that has more counts as in arrears, whatever they say.
const MOST_SEARCHED: usize = crate::debts::MOST_LOSERS as usize;

/// Two receives of one id on one branch, the earlier first, if these blocks have them and all the blocks between.
pub fn second_receive_among(blocks: &BTreeMap<BlockId, Block>) -> Option<[BlockId; 2]> {
    enum Visit {
        Enter(BlockId),
        Leave { source: BlockId },
    }
    let (mut children, mut stack) = (BTreeMap::<BlockId, Vec<BlockId>>::new(), Vec::new());
    for (id, block) in blocks {
        match block.prev_id() {
            Some(prev) if blocks.contains_key(&prev) => children.entry(prev).or_default().push(*id),
            _ => stack.push(Visit::Enter(*id)),
        }
    }
    // The receives on the path to the present block, by their sources.
    let mut receives = BTreeMap::new();
    while let Some(visit) = stack.pop() {
        match visit {
            Visit::Leave { source } => _ = receives.remove(&source),
            Visit::Enter(id) => {
                if let Some(source) = blocks[&id].source_id() {
                    if let Some(first) = receives.insert(source, id) {
                        return Some([first, id]);
                    }
                    stack.push(Visit::Leave { source });
                }
                stack.extend(children.remove(&id).into_iter().flatten().map(Visit::Enter));
            }
        }
    }
    None
}

impl<S: BlockStore> Lattice<S> {
    /// Whether an account has forked, or has two winning receives that name one id.
    pub fn has_conflict(&self, account: Acct) -> bool {
        self.conflicted.contains(&account)
    }

    /// The accounts for which [`Lattice::has_conflict`] holds.
    pub fn conflicted(&self) -> impl ExactSizeIterator<Item = Acct> {
        self.conflicted.iter().copied()
    }

    /// Changes whenever a block may have made a new fork or a second receive. A start sets it back.
    pub fn conflict_revision(&self) -> u64 {
        self.conflict_revision
    }

    /// The accounts that may be flagged: all others are open, and have no conflict and no debt. Some are repeated.
    pub fn accounts_in_question(&self) -> impl Iterator<Item = Acct> {
        self.conflicted().chain(self.closed_accounts()).chain(self.possible_short_debtors())
    }

    /// The accounts that have an anchored `unfunded` send, or may have inherited the debt of one. Some are repeated.
    pub fn possible_short_debtors(&self) -> impl Iterator<Item = Acct> {
        let heirs = self.closed_accounts().filter_map(|account| self.heir(account));
        self.liens.keys().copied().chain(heirs)
    }

    /// Whether an account has had two winning receives of one id. Unlike [`Lattice::has_claimed_twice`], it reads no block.
    pub fn has_repeated_winner(&self, account: Acct) -> bool {
        self.repeaters.contains(&account)
    }

    /// Whether one branch of an account, winning or not, has two receives of one id. That makes its owner a cheat for good.
    pub fn has_claimed_twice(&self, account: Acct) -> bool {
        self.repeaters.contains(&account) || self.second_receive_in_losers(account).is_some()
    }

    /// Two such receives, the earlier first. This may read the account's whole chain.
    pub fn second_receive(&self, account: Acct) -> Option<[BlockId; 2]> {
        if self.repeaters.contains(&account) {
            let mut later = BTreeMap::new();
            for (source, first) in self.winning_receives(account) {
                if let Some(second) = later.insert(source, first) {
                    return Some([self.id(first), self.id(second)]);
                }
            }
        }
        self.second_receive_in_losers(account)
    }

    /// Each block of an account that several blocks follow, with two of those. The earliest comes first.
    pub fn forks(&self, account: Acct) -> Vec<(Ref, [Ref; 2])> {
        let (mut first_children, mut found, mut forks) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        for loser in self.others(account).take(MOST_SEARCHED) {
            let record = self.record(loser);
            let Some(parent) = self.prev(loser, &record) else { continue };
            let winner = if self.is_winner(parent) { self.winner(account, record.seq) } else { None };
            let rival = *first_children.entry(parent).or_insert(winner.unwrap_or(loser));
            if rival != loser && found.insert(parent) {
                forks.push((parent, [rival, loser]));
            }
        }
        forks
    }

    fn second_receive_in_losers(&self, account: Acct) -> Option<[BlockId; 2]> {
        let losers = Vec::from_iter(self.others(account).take(MOST_SEARCHED));
        if !losers.iter().any(|at| matches!(self.fields(*at).body, LocalBody::Receive { .. })) {
            return None;
        }
        let blocks = BTreeMap::from_iter(losers.iter().map(|at| (self.id(*at), self.block(*at))));
        second_receive_among(&blocks).or_else(|| self.repeated_winner(account, &losers))
    }

    /// A winning receive, and a losing one of the same id on a branch that left the winners after it.
    fn repeated_winner(&self, account: Acct, losers: &[Ref]) -> Option<[BlockId; 2]> {
        let all_claims = LazyCell::new(|| BTreeMap::from_iter(self.winning_receives(account)));
        let mut branch_starts = BTreeMap::new();
        for &loser in losers {
            let record = self.record(loser);
            let inherited = self.prev(loser, &record).and_then(|prev| branch_starts.get(&prev).copied());
            let branch_start = inherited.unwrap_or(record.seq);
            branch_starts.insert(loser, branch_start);

            let Some(source) = self.source_of(loser, &record.fields()) else { continue };
            let mut claim = self.claim_by(source, account);
            if self.was_named_while_dead(source, account) {
                claim = self.block(loser).source_id().and_then(|id| all_claims.get(&id).copied());
            }
            // An orphan's branch may have left the winners anywhere.
            if let Some(claim) = claim
                && self.fields(claim).seq < branch_start
                && self.lineage(loser).any(|at| self.is_winner(at))
            {
                return Some([self.id(claim), self.id(loser)]);
            }
        }
        None
    }

    /// An account's winning receives after their sources, the last first.
    fn winning_receives(&self, account: Acct) -> impl Iterator<Item = (BlockId, Ref)> {
        let winners = (1..self.height(account)).rev().filter_map(move |seq| self.winner(account, seq));
        winners.filter_map(|at| Some((self.block(at).source_id()?, at)))
    }
}

//! Verdicts are worked out when they are asked for, and kept until evidence comes that bears on them. A wallet asks only
//! about its own payments, so what it merely carries costs it no work.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId};

use super::judge::After;
use super::{Changes, PartialLattice};

/// Something whose [`After`] can be worked out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Goal {
    Block(BlockId),
    Leaf(Address, u64),
    /// Only whether a block has lost. That never needs the sources of any receive.
    Branch(BlockId),
}

/// The value, or a goal to reach first.
pub(super) type Step<T> = Result<T, Goal>;

pub(super) type Cache = BTreeMap<Goal, After>;

impl PartialLattice {
    /// Runs a step, reaching first whatever goals it asks for. Chains are long, so there is no recursion.
    pub(super) fn solve<T>(&self, step: impl Fn() -> Step<T>) -> T {
        loop {
            match step() {
                Ok(value) => return value,
                Err(goal) => self.reach(goal),
            }
        }
    }

    pub(super) fn reached(&self, goal: Goal) -> Step<After> {
        self.cache.borrow().get(&goal).copied().ok_or(goal)
    }

    fn reach(&self, goal: Goal) {
        let (mut stack, mut entered) = (vec![goal], BTreeSet::new());
        while let Some(&goal) = stack.last() {
            // A step starts again after each goal that it asks for, and a leaf can ask for thousands. So those come first.
            if entered.insert(goal)
                && let Goal::Leaf(account, number) = goal
            {
                let needed = self.goals_of_leaf(&self.accounts[&account].leaves[&number]);
                stack.extend(needed.filter(|needed| !entered.contains(needed)));
                continue;
            }
            let step = match goal {
                Goal::Block(id) => self.block_step(&id),
                Goal::Leaf(account, number) => self.leaf_step(&self.accounts[&account].leaves[&number]),
                Goal::Branch(id) => self.branch_step(&id),
            };
            match step {
                Ok(after) => {
                    self.cache.borrow_mut().insert(goal, after);
                    stack.pop();
                }
                // Hashes rule out a cycle. Were there one all the same, it would prove nothing.
                Err(needed) if entered.contains(&needed) => _ = self.cache.borrow_mut().insert(needed, After::UNKNOWN),
                Err(needed) => stack.push(needed),
            }
        }
    }

    /// Drops the verdicts that these changes bear on, adds them to the changes, and finds the accounts' heads again.
    pub(super) fn forget_verdicts(&mut self, changes: &mut Changes) {
        if !self.cache.get_mut().is_empty() {
            self.drop_stale_verdicts(changes);
        }
        for account in &changes.accounts {
            let is_revised = changes.revised.contains(account);
            let from = if is_revised { self.newest_base_head(account) } else { self.accounts[account].head };
            self.find_head(account, from);
        }
    }

    fn drop_stale_verdicts(&mut self, changes: &mut Changes) {
        let mut stale = Vec::new();
        for id in &changes.blocks {
            stale.push(Goal::Block(*id));
            self.push_dependents(Goal::Block(*id), &mut stale);
        }
        if !changes.revised.is_empty() {
            self.cache.get_mut().split_off(&Goal::Branch(BlockId::FIRST));
        }
        for account in &changes.revised {
            self.push_all_about(*account, &mut stale);
        }
        while let Some(goal) = stale.pop() {
            if self.cache.get_mut().remove(&goal).is_some() {
                self.push_dependents(goal, &mut stale);
                if let Goal::Block(id) = goal {
                    changes.blocks.insert(id);
                }
            }
        }
    }

    fn push_dependents(&self, goal: Goal, stale: &mut Vec<Goal>) {
        match goal {
            Goal::Leaf(account, number) => {
                stale.extend(self.children(self.accounts[&account].leaves[&number].leaf.head).map(Goal::Block))
            }
            Goal::Block(id) => {
                stale.extend(self.children(id).map(Goal::Block));
                self.push_claimants(id, |source| *source == id, stale);
            }
            Goal::Branch(_) => {}
        }
    }

    /// An account's leaves and anchors bear on its own blocks, on the sends to it, and on whoever claims its sends.
    fn push_all_about(&self, account: Address, stale: &mut Vec<Goal>) {
        let first = BlockId { account, ..BlockId::FIRST };
        let cache = self.cache.borrow();
        let goals = cache.range(Goal::Block(first)..).map(|(goal, _)| *goal);
        stale.extend(goals.take_while(|goal| matches!(goal, Goal::Block(id) if id.account == account)));
        stale.extend(self.leaves(&account).map(|proof| Goal::Leaf(account, proof.number)));
        stale.extend(self.sends_to(account).map(Goal::Block));
        self.push_claimants(first, |source| source.account == account, stale);
    }

    /// The receives and the leaves that name the ids from `first` on, for as long as those match.
    fn push_claimants(&self, first: BlockId, matches: impl Fn(&BlockId) -> bool, stale: &mut Vec<Goal>) {
        let claims = self.claims.range((first, BlockId::FIRST)..).take_while(|(source, _)| matches(source));
        stale.extend(claims.map(|(_, claim)| Goal::Block(*claim)));
        for (_, account) in self.awaited.range((first, Address::default())..).take_while(|(it, _)| matches(it)) {
            stale.extend(self.leaves(account).map(|proof| Goal::Leaf(*account, proof.number)));
        }
    }
}

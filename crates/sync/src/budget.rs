//! What one key may make a device store and work on. See `journal/spam.md`.
//!
//! A key can sign blocks only in its own account. So a budget is charged at the first hop: for the blocks that a key brings
//! *of its own account*. What an honest device relays has been charged already, and is never held up again. So
//! no budget keeps honest devices apart or slows a merge. What two keys bring of each other is bounded by [`crate::cap`].

use std::time::Duration;

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, Ref, StoredProof};

use crate::cap::{Capped, Reserves, is_agency};
use crate::{Meter, Timer};

/// A plain block costs one token. The burst covers a merchant's whole history.
const BURST: u32 = 1 << 17;
/// Every reconciliation lists an account's branches, and nothing but a cheat or a restored backup makes one.
const BRANCH: u64 = 256;
/// A block with more rivals than this is charged as a new branch, without a search for one that shares its parent.
const MOST_RIVALS: usize = 64;
/// An aggregate of one's own takes as much disk as this many blocks.
const AGGREGATE: u64 = 64;
/// Lost and waiting blocks stay on the heap for good. Past this many, all of an account's blocks cost so much more.
const MOST_UNSETTLED: usize = 1 << 17;
const CROWDED_PRICE: u64 = 64;

/// The budgets of all keys. They start afresh with the process.
pub struct Budgets {
    blocks: Meter,
    /// Bundles that are being unpacked, or that came to nothing.
    pub(crate) bundles: Meter,
    pub(crate) repairs: Meter,
    /// The accounts that were left out of a bundle lately.
    pub(crate) capped: Capped,
    /// For the claimed sends in carried bundles. Over a link the gossip fetches those, and has reserves of its own.
    pub(crate) reserves: Reserves,
}

/// What a bundle brings of one account, before any of it is checked.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Load {
    pub blocks: u64,
    pub branches: u64,
}

impl Default for Budgets {
    fn default() -> Self {
        Self {
            blocks: Meter::new(BURST, Timer::BlockRefill.period()),
            bundles: Meter::new(4, Timer::BundleRefill.period()),
            repairs: Meter::new(8, Timer::RepairRefill.period()),
            capped: Capped::default(),
            reserves: Reserves::default(),
        }
    }
}

impl Budgets {
    /// How many more blocks of its own account a key may bring now. One message can leave it in debt.
    pub fn allowance<S: BlockStore>(&self, now: Duration, lattice: &Lattice<S>, key: &Address) -> u64 {
        if is_agency(lattice, key) { u64::MAX } else { self.blocks.left(now, key) }
    }

    /// Charges a key for those of its own blocks that have arrived since the lattice held `since`.
    pub fn charge<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>, key: Address, since: u32) {
        let Some(account) = lattice.account(&key).filter(|_| since < lattice.len() && !is_agency(lattice, &key)) else {
            return;
        };
        let winners = lattice.winners(account).iter().rev().take_while(|at| at.0 >= since);
        let new = winners.chain(lattice.others(account).filter(|at| at.0 >= since));
        let mut cost = 0;
        for at in new {
            let record = lattice.record(at);
            let is_older_sibling = |other: Ref| other < at && lattice.record(other).prev == record.prev;
            let mut rivals = lattice.at_seq(account, record.seq);
            let branches = lattice.is_forked(account)
                && (rivals.by_ref().take(MOST_RIVALS).any(is_older_sibling) || rivals.next().is_some());
            let is_aggregated = matches!(lattice.stored_proof(at), Some(StoredProof::Aggregated(_)));
            // The payer has paid for it. Otherwise a cheat could use up the budget of whoever it pays.
            let is_claim = !lattice.is_forked(account)
                && lattice.change(at) > 0
                && lattice.source(at, &record).is_some_and(|send| lattice.record(send).account != account);
            cost += u64::from(!is_claim) + u64::from(branches) * BRANCH + u64::from(is_aggregated) * AGGREGATE;
        }
        if cost > 0 {
            self.blocks.spend(now, key, cost * price(lattice, account));
        }
    }

    /// Whether a key can pay for this much of its own account.
    pub(crate) fn affords<S: BlockStore>(
        &self,
        now: Duration,
        lattice: &Lattice<S>,
        key: &Address,
        load: Load,
    ) -> bool {
        let price = lattice.account(key).map_or(1, |account| price(lattice, account));
        is_agency(lattice, key) || (load.blocks + load.branches * BRANCH) * price <= self.blocks.left(now, key)
    }
}

fn price<S: BlockStore>(lattice: &Lattice<S>, account: Acct) -> u64 {
    let waiting = lattice.waiting().filter(|at| lattice.fields(*at).account == account && lattice.is_winner(*at));
    // The count takes a pass over all waiting blocks, so it is made only when they are many.
    let waiting = waiting.take(if lattice.waiting().len() > MOST_UNSETTLED / 2 { usize::MAX } else { 0 });
    if lattice.others(account).chain(waiting).nth(MOST_UNSETTLED).is_some() { CROWDED_PRICE } else { 1 }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::{Fixture, send};
    use kestrel_lattice::{Block, BlockId, MemoryStore};

    use super::*;

    #[test]
    fn a_branch_is_charged_once_however_far_it_runs_beside_another() {
        let fixture = Fixture::new(1);
        let (mut lattice, open) = (Lattice::new(fixture.network.clone(), MemoryStore::default()), fixture.open(1));
        let (mut budgets, root) = (Budgets::default(), fixture.network.id(&open));
        lattice.insert(&root, &open, None);
        let mut extend = |head: &mut BlockId, cents| {
            let (block, since) = (Block::after(head, send(fixture.address(2), cents)), lattice.len());
            *head = fixture.network.id(&block);
            lattice.insert(head, &block, None);
            lattice.update();
            let before = budgets.allowance(Duration::ZERO, &lattice, &root.account);
            budgets.charge(Duration::ZERO, &lattice, root.account, since);
            before - budgets.allowance(Duration::ZERO, &lattice, &root.account)
        };
        for (cents, cost) in [(1, 600), (2, 600 + BRANCH), (3, 600 + BRANCH)] {
            let mut head = root;
            assert_eq!((0..600).map(|_| extend(&mut head, cents)).sum::<u64>(), cost);
        }
        assert!((4..200).all(|cents| extend(&mut { root }, cents) == 1 + BRANCH));
    }
}

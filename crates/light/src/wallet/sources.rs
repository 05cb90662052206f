//! The order in which accounts are offered, delivered and kept: sources go before the sends that need them.
//!
//! A contact or a budget can end at any point. A send that then arrives without its source waits at the ledger.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body};
use kestrel_proof::PartialLattice;

/// These accounts, each after those of them whose unsettled sends it has claimed, and otherwise in the order given.
///
/// It is a depth-first topological sort. A chain travels whole under its last signature, so accounts that have paid each
/// other cannot all be first. They still come together, before any account that only draws on them.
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

/// These blocks, in that order of their accounts.
pub(super) fn sources_first(held: &PartialLattice, mut blocks: Vec<BlockId>) -> Vec<BlockId> {
    let accounts = accounts_sources_first(held, blocks.iter().map(|id| id.account).collect());
    let ranks: BTreeMap<Address, usize> = accounts.into_iter().zip(0..).collect();
    blocks.sort_by_key(|id| ranks[&id.account]);
    blocks
}

/// The payers of the sends that an account has claimed, and that are not known to be anchored.
fn payers(held: &PartialLattice, account: Address) -> impl Iterator<Item = Address> {
    held.blocks_of(account).filter_map(|(_, body)| match body {
        Body::Receive { source } if held.covered_since(source).is_none() => Some(source.account),
        _ => None,
    })
}

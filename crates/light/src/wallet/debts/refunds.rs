//! Which sends from or to the owner are refunds. Her own are never forgotten, so that she refunds no sale twice.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId};

use super::DebtRecord;

pub struct Refunds {
    owner: Address,
    /// Each refund's sale.
    sales: BTreeMap<BlockId, BlockId>,
    /// The same the other way round.
    by_sale: BTreeMap<BlockId, BTreeSet<BlockId>>,
}

impl Refunds {
    pub fn new(owner: Address) -> Self {
        Self { owner, sales: BTreeMap::new(), by_sale: BTreeMap::new() }
    }

    pub fn insert(&mut self, send: BlockId, sale: BlockId) {
        self.sales.insert(send, sale);
        self.by_sale.entry(sale).or_default().insert(send);
    }

    pub fn sale_of(&self, send: &BlockId) -> Option<BlockId> {
        self.sales.get(send).copied()
    }

    pub fn of_sale(&self, sale: &BlockId) -> Vec<BlockId> {
        self.by_sale.get(sale).into_iter().flatten().copied().collect()
    }

    /// Forgets the refunds to her that can no longer be shown, and returns the records of the rest.
    pub fn compact(&mut self, may_be_shown: impl Fn(&BlockId) -> bool) -> impl Iterator<Item = DebtRecord> {
        self.sales.retain(|send, _| send.account == self.owner || may_be_shown(send));
        self.by_sale.retain(|_, sends| {
            sends.retain(|send| self.sales.contains_key(send));
            !sends.is_empty()
        });
        self.sales.iter().map(|(send, sale)| DebtRecord::Refunds(*send, *sale))
    }
}

//! The agency orders the accounts of cheats and accomplices closed. They go on signing, and others go on paying them.

use kestrel_lattice::{Address, ClosingInstruction, ClosingOrder, ClosingTerms};

use crate::world::World;
use crate::{Checked, Event};

/// In checkpoints.
const LONG_LIFETIME: u64 = 100_000;

impl World {
    /// The order may replace an earlier one, lapse before a ledger hears of it, or name an heir who is closed too.
    pub fn order_closing(&mut self) -> Checked {
        let first = usize::from(self.plan.agency_cheats);
        let account = self.cheats[first + self.random.below(self.cheats.len() - first)].address;
        let (wallet, other) = (self.wallet(1), self.cheats[self.random.below(self.cheats.len())].address);
        let wallet = self.plan.agency_node.filter(|_| self.random.percent(80)).unwrap_or(wallet);
        let heir = if other != account && self.random.percent(40) { other } else { self.hosts[wallet].address };
        let lifetime = if self.random.percent(25) { self.random.within(0..=3) } else { LONG_LIFETIME };
        self.give_order(account, heir, lifetime);
        Ok(())
    }

    /// The agency pays nothing to a phone whose order has lapsed, and tells its officer to give that again. She names the agency.
    pub fn renew_lapsed_order(&mut self, account: Address) {
        let agency = self.fixture.network.agency_address();
        let latest = self.oracle.closing_orders.get(&account).and_then(|orders| orders.last());
        let is_renewed = latest.is_some_and(|it| it.heir == agency && it.last_checkpoint > self.oracle.released());
        if !is_renewed {
            self.coverage.note(Event::OrderRenewed);
            self.give_order(account, agency, LONG_LIFETIME);
        }
    }

    fn give_order(&mut self, account: Address, heir: Address, lifetime: u64) {
        let (network, agency) = (&self.fixture.network, self.fixture.key(0));
        let order = ClosingOrder::sign(network, &agency, account, heir, self.oracle.released() + lifetime);
        trace!(self, "THE AGENCY CLOSES {account:?} to {heir:?}, by checkpoint {}", order.last_checkpoint);
        let orders = self.oracle.closing_orders.entry(account).or_default();
        orders.push(order);
        let terms = ClosingTerms { given: orders.len() as u64, uncollected: None };
        self.oracle
            .closing_instructions
            .insert(account, ClosingInstruction::sign(network, &agency, account, order, terms));
    }
}

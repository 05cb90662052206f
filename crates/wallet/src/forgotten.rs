//! The payments in a wallet's chain whose idempotency keys it has lost.
//!
//! Keys are only in the wallet log, so they go with a lost or old disk, while peers give the chain back. A retry then
//! looks like a new order. All that it shares with the earlier payment is the payee and the amount, so an order with an
//! unknown key that matches such a payment is not signed until the client says that it is a different one.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, Address, Amount, BlockId, BlockStore, Lattice, LocalBody, Ref};

/// Only winners are listed. A new send extends the winners, so it can never count together with a loser.
#[derive(Default)]
pub(crate) struct Forgotten {
    /// The latest for each payee and amount. A mint's payee is the agency.
    latest: BTreeMap<(Address, Amount), Ref>,
    /// The last winner that has been looked at.
    checked: Option<Ref>,
}

impl Forgotten {
    /// The latest payment of `owner` to this payee and of this amount, among those that `is_remembered` denies.
    pub fn find(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        owner: Acct,
        payment: (Address, Amount),
        is_remembered: impl Fn(&BlockId) -> bool,
    ) -> Option<BlockId> {
        if self.checked.is_some_and(|at| !lattice.is_winner(at)) {
            *self = Self::default();
        }
        let from = self.checked.map_or(0, |at| lattice.record(at).seq + 1);
        for at in (from..).map_while(|seq| lattice.winner(owner, seq)) {
            self.checked = Some(at);
            let (to, amount) = match lattice.record(at).body {
                LocalBody::Send { to, amount, .. } => (to, amount),
                LocalBody::Mint { amount } => (owner, amount),
                LocalBody::Open | LocalBody::Receive { .. } => continue,
            };
            if !is_remembered(&lattice.id(at)) {
                self.latest.insert((lattice.address(to), amount), at);
            }
        }
        self.latest.get(&payment).map(|at| lattice.id(*at))
    }
}

//! What kiosks have paid from their own accounts. One that is cut off may pay a round by hand, from a float.
//!
//! Its sends name no programme, so only a person can say which grant one of them has stood in for.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, LocalBody, Verdict};

/// By payee, each send that no person has decided about, with its cents.
#[derive(Debug, Clone, Default)]
pub struct KioskPayments(BTreeMap<Address, Vec<(BlockId, u64)>>);

impl KioskPayments {
    /// Adds one kiosk's winning sends. One that has lost counts through its repayment.
    pub fn read(&mut self, lattice: &Lattice<impl BlockStore>, kiosk: &Address, decided: &BTreeSet<BlockId>) {
        let Some(kiosk) = lattice.account(kiosk) else { return };
        for at in lattice.winners(kiosk).iter_from(0) {
            let LocalBody::Send { to, amount, .. } = lattice.fields(at).body else { continue };
            let is_waiting = lattice.status(at).verdict == Verdict::Waiting;
            let cents = if is_waiting { amount.cents() } else { lattice.moved(at) };
            // What the ledger forwards from a closed kiosk is no payment.
            if to != kiosk && cents > 0 && !lattice.is_past_close(at) && !decided.contains(&lattice.id(at)) {
                self.0.entry(lattice.address(to)).or_default().push((lattice.id(at), cents));
            }
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn to(&self, payee: &Address) -> &[(BlockId, u64)] {
        self.0.get(payee).map_or(&[], Vec::as_slice)
    }
}

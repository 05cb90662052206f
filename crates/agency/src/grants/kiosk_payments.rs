//! What kiosks have paid from their own accounts. One that is cut off may pay a round by hand, from a float.
//!
//! Its sends name no programme, so only a person can say which grant one of them has stood in for.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, LocalBody, Purpose, Verdict};

use crate::ending::is_kiosk;

/// The sends that no person has decided about.
#[derive(Debug, Clone, Default)]
pub struct KioskPayments {
    /// Each with its cents.
    by_payee: BTreeMap<Address, Vec<(BlockId, u64)>>,
    /// How far each kiosk's chain has been read.
    heights: BTreeMap<Address, u32>,
}

impl KioskPayments {
    /// The kiosks that may have paid somebody, among `count` accounts from a prefix on, and the prefix at which to go on.
    ///
    /// A kiosk that is certified offline and has enrolled nobody is in no index. Only its own `open` shows what it is.
    pub fn find_kiosks(lattice: &Lattice<impl BlockStore>, from: u64, count: usize) -> (Vec<Address>, Option<u64>) {
        let mut accounts = lattice.accounts_in(from..=u64::MAX);
        let slice = accounts.by_ref().take(count).map(|(_, account)| account);
        // A payer has an `open`, a receive and a send.
        let kiosks = slice.filter(|account| lattice.height(*account) >= 3 && is_kiosk(lattice, *account));
        let kiosks = kiosks.map(|account| lattice.address(account)).collect();
        (kiosks, accounts.next().map(|(prefix, _)| prefix))
    }

    /// Adds one kiosk's winning sends. One that has lost counts through its repayment.
    pub fn read(&mut self, lattice: &Lattice<impl BlockStore>, kiosk: &Address, decided: &BTreeSet<BlockId>) {
        let height = self.heights.entry(*kiosk).or_default();
        let Some(kiosk) = lattice.account(kiosk) else { return };
        let first = std::mem::replace(height, lattice.height(kiosk));
        for at in lattice.winners(kiosk).iter_from(first.min(*height)) {
            let LocalBody::Send { to, amount, .. } = lattice.fields(at).body else { continue };
            let is_waiting = lattice.status(at).verdict == Verdict::Waiting;
            let cents = if is_waiting { amount.cents() } else { lattice.moved(at) };
            // Neither a refund nor what the ledger forwards from a closed kiosk can stand in for a grant.
            let is_payment = !lattice.is_past_close(at) && !matches!(lattice.purpose(at), Some(Purpose::Refunds(_)));
            if to != kiosk && cents > 0 && is_payment && !decided.contains(&lattice.id(at)) {
                self.by_payee.entry(lattice.address(to)).or_default().push((lattice.id(at), cents));
            }
        }
    }

    /// Adds the sends of the same kiosks that have come since.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>) {
        for kiosk in Vec::from_iter(self.heights.keys().copied()) {
            self.read(lattice, &kiosk, &BTreeSet::new());
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.by_payee.is_empty()
    }

    pub(super) fn to(&self, payee: &Address) -> &[(BlockId, u64)] {
        self.by_payee.get(payee).map_or(&[], Vec::as_slice)
    }
}

//! How far the owner's balance and verdicts can be trusted to be current.

use kestrel_store::Disk;

use crate::Device;

impl<D: Disk> Device<D> {
    /// The number of the checkpoint that the owner's settled balance is from.
    pub fn balance_checkpoint(&self) -> u64 {
        match self.role.wallet() {
            Some(wallet) => wallet.balance_checkpoint(),
            None => self.lattice().last_checkpoint().0,
        }
    }

    /// Whether the ledger is known to have got further, and the device has long been unable to hear how.
    pub fn is_balance_stale(&self) -> bool {
        match self.role.wallet() {
            Some(wallet) => wallet.is_balance_stale(self.cx.clock.now(), &self.cx.floor),
            None => self.is_behind(),
        }
    }

    /// Whether it will never hear how its owner's unsettled payments end. Nobody links to a closed account's phone, and the
    /// closing may have rejected them.
    pub fn has_lost_touch(&self) -> bool {
        let owner = self.cx.identity.address();
        self.is_owner_closed() && !self.lattice_if_full().is_some_and(|lattice| lattice.is_closed(&owner))
    }
}

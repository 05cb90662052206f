//! What only the agency and its registrars do: mint, pay grants, and enrol.

use kestrel_lattice::{Block, BlockId, Enrolment, PublicKey};
use kestrel_store::Disk;
use kestrel_wallet::{Order, Refusal};

use super::Device;

impl<D: Disk> Device<D> {
    /// [`Device::pay`] for new money. This device must be the agency's, and the order's payee too.
    pub fn mint(&mut self, order: &Order) -> Result<BlockId, Refusal> {
        if let Some(id) = self.already_paid(order)? {
            return Ok(id);
        }
        self.sign(self.ready_wallet()?.mint(&self.lattice, order)?)
    }

    /// [`Device::pay`] for many, up to the first that is refused. One sync and one piece of news cover them all.
    pub fn grant(&mut self, orders: &[Order]) -> Result<(), Refusal> {
        let mut last = None;
        let outcome = orders.iter().try_for_each(|order| {
            if self.already_paid(order)?.is_none() {
                last = Some(self.sign_quietly(self.ready_wallet()?.grant(&self.lattice, order)?)?);
            }
            Ok(())
        });
        last.into_iter().for_each(|at| self.gossip.announce(at, None));
        outcome
    }

    /// Vouches for a key, if this device may, and opens its account, so that it can be paid before it is ever seen.
    pub fn enrol(&mut self, key: PublicKey) -> Option<Enrolment> {
        let enrolment = self.identity.enrol(self.lattice.network(), key)?;
        let open = Block::open(enrolment.clone());
        let id = self.lattice.network().id(&open);
        let at = self.admit(|lattice| lattice.insert(&id, &open, None));
        self.gossip.announce(at, None);
        // If the disk is full, the phone still brings its own `open` when it starts.
        self.keep_all();
        Some(enrolment)
    }
}

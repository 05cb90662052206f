//! What only the agency and its registrars do: mint, pay grants, and enrol.

use kestrel_lattice::{Address, Block, BlockId, Enrolment, PublicKey};
use kestrel_store::Disk;
use kestrel_wallet::{Order, Refusal};

use crate::Device;

impl<D: Disk> Device<D> {
    /// [`Device::pay`] for new money. This device must be the agency's, and the order's payee too.
    pub fn mint(&mut self, order: &Order) -> Result<BlockId, Refusal> {
        if let Some(id) = self.already_paid(order)? {
            return Ok(id);
        }
        self.sign(self.propose(|owner, view| owner.mint(view, order))?)
    }

    /// [`Device::pay`] for many, up to the first that is refused. One sync and one piece of news cover them all.
    pub fn grant(&mut self, orders: &[Order]) -> Result<(), Refusal> {
        let mut last = None;
        let outcome = orders.iter().try_for_each(|order| {
            if self.already_paid(order)?.is_none() {
                last = Some(self.log_signed(self.propose(|owner, view| owner.grant(view, order))?)?);
                self.insert_own_blocks(None);
            }
            Ok(())
        });
        self.insert_own_blocks(last);
        outcome
    }

    /// See [`kestrel_store::mark_new_keys`].
    pub fn mark_new_keys(&mut self) -> std::io::Result<()> {
        kestrel_store::mark_new_keys(&mut self.cx.disk)
    }

    /// See [`kestrel_wallet::Owner::has_unrecorded_payment`].
    pub fn has_unrecorded_payment(&mut self, payee: Option<Address>, seq: u32) -> Result<bool, Refusal> {
        self.account.as_mut().ok_or(Refusal::NotReady)?.owner.has_unrecorded_payment(&*self.role.view(), payee, seq)
    }

    /// Vouches for a key, if this is a full node that may, and opens its account, so that it can be paid before it is ever seen.
    pub fn enrol(&mut self, key: PublicKey) -> Option<Enrolment> {
        let enrolment = self.cx.identity.enrol(self.full()?.lattice.network(), key)?;
        let open = Block::open(enrolment.clone());
        let id = self.network().id(&open);
        let at = self.admit(|lattice| lattice.insert(&id, &open, None));
        self.full_mut()?.gossip.announce(at, None);
        // If the disk is full, the phone still brings its own `open` when it starts.
        self.keep_all();
        Some(enrolment)
    }
}

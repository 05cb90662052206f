//! What only the agency and its registrars do: mint, pay grants, and enrol.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, Block, BlockId, Body, Enrolment, PublicKey};
use kestrel_store::{Disk, Log};
use kestrel_sync::Timer;
use kestrel_wallet::names::{AgencyRecord, NamedOrder, sure_balance};
use kestrel_wallet::{Order, Refusal};

use crate::Device;
use crate::any_role::AnyRole;

/// The most lost payments that are signed again in one flush, so that links get their turns too.
const REPEATS_A_FLUSH: usize = 1000;

impl<D: Disk> Device<D> {
    /// What the agency has paid, if this is its node and it has its whole chain.
    pub fn agency_record(&mut self) -> Result<AgencyRecord<'_, Log<D::File>>, Refusal> {
        let may_sign = self.may_sign();
        let (AnyRole::Full(full), Some(account), true) = (&self.role, &mut self.account, may_sign) else {
            return Err(Refusal::NotReady);
        };
        let lattice = &full.lattice;
        let agency = lattice.account(&account.owner.address()).ok_or(Refusal::NotReady)?;
        // An owner can be ready to sign while her full node still lacks her latest blocks.
        if self.role.view().head() != lattice.winners(agency).last().map(|head| lattice.id(head)) {
            return Err(Refusal::NotReady);
        }
        account.names.update(lattice, agency);
        Ok(AgencyRecord { lattice, index: &account.names, owner: &account.owner })
    }

    /// Signs each grant or mint whose name the winning chain lacks, up to the first that is refused, and returns how many
    /// it signed. One sync and one piece of news cover them all. This device must be the agency's.
    pub fn pay_named(&mut self, orders: &[NamedOrder]) -> Result<usize, Refusal> {
        let mut orders = orders.iter().copied();
        self.sign_named(|_| orders.next())
    }

    /// See [`kestrel_wallet::names::NameIndex::set_twins`]. It lasts until the device stops.
    pub fn set_twins(&mut self, duplicates: BTreeMap<Address, Vec<Address>>) {
        if let Some(account) = &mut self.account {
            account.names.set_twins(duplicates);
        }
    }

    /// Signs again those of the agency's grants and mints that a fork has rejected.
    pub(crate) fn repeat_lost_payments(&mut self) {
        let (Some(lattice), Some(owner)) = (self.lattice_if_full(), self.owner()) else { return };
        let has_losers = lattice.account(&owner.address()).is_some_and(|account| lattice.losers_of(account) > 0);
        if !has_losers || owner.address() != lattice.network().agency().address() || lattice.is_disputed() {
            return;
        }
        let (mut turns, closings) = (0..REPEATS_A_FLUSH, self.unconfirmed_closings().collect());
        let signed = self.sign_named(|device| {
            turns.next()?;
            device.agency_record().ok()?;
            let (AnyRole::Full(full), Some(account)) = (&device.role, &mut device.account) else { return None };
            account.names.next_lost(&full.lattice, &closings)
        });
        match signed {
            Ok(0) => {}
            Ok(count) => {
                tracing::warn!("signed {count} grants or mints again, which a fork of the agency's chain had rejected");
                self.cx.clock.wake_after(Timer::FollowUp);
            }
            Err(Refusal::StorageFull) => self.cx.clock.wake_after(Timer::Retry),
            // Whatever ends any other refusal, such as a mint or a peer's answer, wakes the device too.
            Err(_) => {}
        }
    }

    fn sign_named(&mut self, mut next: impl FnMut(&mut Self) -> Option<NamedOrder>) -> Result<usize, Refusal> {
        let (mut last, mut count, mut reserve) = (None, 0, None);
        let mut sign_all = || {
            while let Some(named) = next(self) {
                let (record, Order { to, amount, .. }) = (self.agency_record()?, named.order);
                match record.find(&named.name, &to) {
                    Some(paid) if paid.amount == amount => continue,
                    Some(_) => return Err(Refusal::KeyReused),
                    None => {}
                }
                if to != record.owner.address() {
                    let agency = record.lattice.account(&record.owner.address()).ok_or(Refusal::NotReady)?;
                    let balance = reserve.unwrap_or_else(|| sure_balance(record.lattice, agency));
                    reserve = Some(balance.checked_sub(amount.cents()).ok_or(Refusal::TooLittle { balance })?);
                }
                last = Some(self.log_signed(self.propose(|owner, view| owner.pay_named(view, &named))?)?);
                self.insert_own_blocks(None);
                count += 1;
            }
            Ok(count)
        };
        let outcome = sign_all();
        if last.is_some() {
            self.insert_own_blocks(last);
        }
        outcome
    }

    /// Signs the agency's repayments of other accounts' debts, and its payouts of forfeits, up to the first that is refused. Returns the
    /// last. They must have been worked out from [`Device::agency_record`] in this very turn. One sync and one piece of news cover them all.
    pub fn pay_for_others(&mut self, sends: Vec<Body>) -> Result<Option<BlockId>, Refusal> {
        if self.write_offs.is_awaited(&self.role) || self.agency_record()?.lattice.is_disputed() {
            return Err(Refusal::NotReady);
        }
        let mut last = None;
        let outcome = sends.into_iter().try_for_each(|send| {
            last = Some(self.log_signed(self.propose(|owner, view| owner.pay_with_purpose(view, send, None))?)?);
            self.insert_own_blocks(None);
            Ok(())
        });
        self.insert_own_blocks(last);
        outcome.map(|()| last)
    }

    /// Enrols others under a renewed certificate from now on. The caller has checked that this is the owner's voucher.
    pub fn renew_enrolment(&mut self, enrolment: Option<Enrolment>) {
        self.cx.identity.enrolment = enrolment;
    }

    /// Vouches for a key, if this is a full node that may, and opens its account, so that it can be paid before it is ever seen.
    pub fn enrol(&mut self, key: PublicKey) -> Option<Enrolment> {
        if self.is_owner_closed() {
            return None;
        }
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

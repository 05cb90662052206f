//! What only the agency and its registrars do: mint, pay, and enrol.
//!
//! [`Device::allow_send`] decides every send of the agency's, whether it is a grant, compensation, a retirement, a payment that is
//! signed again after a fork, or an ordinary one. So none goes to a phone that a thief may have, or spends what a stall is owed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_lattice::{Address, Block, BlockId, Body, Enrolment, Hash, PublicKey};
use kestrel_store::{Disk, Log};
use kestrel_sync::Timer;
use kestrel_wallet::cash_out::{BankFiles, CashBook};
use kestrel_wallet::names::{AgencyRecord, NamedOrder, sure_balance};
use kestrel_wallet::succession::{Stop, StoppedPhones};
use kestrel_wallet::{LogEntry, Order, Refusal};

use crate::Device;
use crate::node::any_role::AnyRole;
use crate::wallet::lost_phones::Reports;

/// The most lost payments that are signed again in one flush, so that links get their turns too.
const REPEATS_A_FLUSH: usize = 1000;

/// What the agency's sends depend on, besides its closing orders.
#[derive(Default)]
pub(crate) struct Treasury {
    cash: Arc<CashBook>,
    /// From the office's books. It lasts until the device stops.
    bank_files: BankFiles,
    pub reports: Reports,
}

/// What a run of payments has done.
#[derive(Debug, Default)]
pub struct Issued {
    /// How many it has signed.
    pub signed: usize,
    /// The last of those.
    pub last: Option<BlockId>,
    /// How many it has left out, since their payees have a [`Stop`].
    pub held: usize,
}

/// One run of payments. Each figure is worked out when a send first needs it, and then kept up, since that reads many blocks.
#[derive(Default)]
struct Run {
    /// The payees that a person wants paid although they have a [`Stop`].
    confirmed: BTreeSet<Address>,
    stopped: Option<StoppedPhones>,
    /// The final cents that are left.
    balance: Option<u64>,
    kept_for_stalls: Option<u64>,
    issued: Issued,
}

/// Deciding.
impl<D: Disk> Device<D> {
    /// Refuses a send of the agency's, or else takes it off what the run may spend.
    fn allow_send(&mut self, run: &mut Run, to: Address, cents: u64) -> Result<(), Refusal> {
        let lattice = self.agency_record()?.lattice;
        let agency = lattice.account(&lattice.network().agency_address()).ok_or(Refusal::NotReady)?;
        let balance = *run.balance.get_or_insert_with(|| sure_balance(lattice, agency));
        // A retirement pays a stall what it is owed, at an address that has no phone.
        let is_retirement = lattice.enrolled(&to).is_none() && self.whole_cash_book().is_retirement_address(&to);
        let mut kept = 0;
        if !is_retirement {
            if self.awaits_closing_orders() {
                return Err(Refusal::NotReady);
            }
            let stop = run.stopped.get_or_insert_with(|| self.known_stopped_phones()).of(self.lattice(), &to);
            if let Some(stop) = stop
                && !run.confirmed.contains(&to)
            {
                return Err(Refusal::PayeeStopped(stop));
            }
            kept = *run.kept_for_stalls.get_or_insert_with(|| self.kept_for_stalls());
        }
        let spendable = balance.saturating_sub(kept);
        if cents > spendable {
            return Err(Refusal::TooLittle { balance: spendable });
        }
        run.balance = Some(balance - cents);
        Ok(())
    }

    fn allow(&mut self, run: &mut Run, body: &Body) -> Result<(), Refusal> {
        match *body {
            Body::Send { to, amount, .. } if to != self.network().agency_address() => {
                self.allow_send(run, to, amount.cents())
            }
            _ => Ok(()),
        }
    }

    /// The same for a block that the agency's wallet signs as any wallet would: an ordinary payment, or a repayment.
    pub(crate) fn check_if_agencys_send(&mut self, entry: &LogEntry) -> Result<(), Refusal> {
        match entry {
            LogEntry::Signed { block, .. } if block.account == self.network().agency_address() => {
                self.allow(&mut Run::default(), &block.body)
            }
            _ => Ok(()),
        }
    }

    /// The phones that the agency pays nothing now. It is refused while the ledger may know of more.
    /// The chain's reports are as of the last [`Device::agency_record`], which every send calls first.
    pub fn stopped_phones(&self) -> Result<StoppedPhones, Refusal> {
        if self.awaits_closing_orders() {
            return Err(Refusal::NotReady);
        }
        Ok(self.known_stopped_phones())
    }

    fn known_stopped_phones(&self) -> StoppedPhones {
        let reported = self.reported_lost().into_iter().map(|account| (account, Stop::ReportedLost));
        let mut phones = BTreeMap::from_iter(reported);
        phones.extend(self.phones_to_close(self.lattice()));
        StoppedPhones(phones)
    }

    /// On a full node, the cents that the agency can pay: its final money, less what stalls are owed.
    pub fn spendable(&mut self) -> u64 {
        let (kept, lattice) = (self.kept_for_stalls(), self.lattice());
        let agency = lattice.account(&lattice.network().agency_address());
        agency.map_or(0, |agency| sure_balance(lattice, agency)).saturating_sub(kept)
    }

    fn kept_for_stalls(&mut self) -> u64 {
        // Until then, all that is final may be from before the upgrade.
        if self.awaits_write_off() {
            return 0;
        }
        self.whole_cash_book().kept_for_stalls(self.lattice(), &self.treasury.bank_files)
    }

    /// On a full node, reads up to so many more of the agency's blocks into the cash book, and returns that if it is up to date.
    /// It holds only in this turn.
    pub fn cash_book(&mut self, most: usize) -> Option<Arc<CashBook>> {
        let AnyRole::Full(full) = &self.role else { return None };
        let is_whole = Arc::make_mut(&mut self.treasury.cash).update(&full.lattice, most);
        if is_whole { Some(self.treasury.cash.clone()) } else { None }
    }

    fn whole_cash_book(&mut self) -> Arc<CashBook> {
        self.cash_book(usize::MAX).unwrap_or_default()
    }

    /// Tells it what the office's books know of the files for the bank.
    pub fn set_bank_files(&mut self, files: BankFiles) {
        self.treasury.bank_files = files;
    }
}

/// Paying.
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

    /// Signs each grant, mint or retirement whose name the winning chain lacks. It leaves out the payees that have a [`Stop`], and
    /// ends at any other refusal. One sync and one piece of news cover them all. This device must be the agency's.
    pub fn pay_named(&mut self, orders: &[NamedOrder]) -> Result<Issued, Refusal> {
        self.pay_confirmed(orders, BTreeSet::new())
    }

    /// The same, but a person has seen the [`Stop`] of each of the `confirmed` payees, and wants it paid.
    pub fn pay_confirmed(&mut self, orders: &[NamedOrder], confirmed: BTreeSet<Address>) -> Result<Issued, Refusal> {
        let mut run = Run { confirmed, ..Run::default() };
        let outcome = orders.iter().try_for_each(|named| self.issue_named(&mut run, named));
        self.end_run(run, outcome)
    }

    /// Signs the agency's repayments of other accounts' debts, and its payouts of forfeits, in the same way.
    /// They must have been worked out from [`Device::agency_record`] in this very turn.
    pub fn pay_for_others(&mut self, sends: Vec<Body>) -> Result<Issued, Refusal> {
        if self.write_offs.is_awaited(&self.role) || self.agency_record()?.lattice.is_disputed() {
            return Err(Refusal::NotReady);
        }
        let mut run = Run::default();
        let outcome = sends.into_iter().try_for_each(|send| self.issue(&mut run, send, None));
        self.end_run(run, outcome)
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
        let mut run = Run::default();
        let outcome = self.issue_lost(&mut run);
        if run.issued.signed > 0 {
            let count = run.issued.signed;
            tracing::warn!("signed {count} grants or mints again, which a fork of the agency's chain had rejected");
            self.cx.clock.wake_after(Timer::FollowUp);
        }
        // Whatever ends any other refusal, such as a mint, a closing or a peer's answer, wakes the device too.
        if let Err(Refusal::StorageFull) = self.end_run(run, outcome) {
            self.cx.clock.wake_after(Timer::Retry);
        }
    }

    fn issue_lost(&mut self, run: &mut Run) -> Result<(), Refusal> {
        let count = self.agency_record()?.index.lost_count();
        if count == 0 {
            return Ok(());
        }
        let closings = self.unconfirmed_closings().collect();
        while run.issued.signed + run.issued.held < count && run.issued.signed < REPEATS_A_FLUSH {
            self.agency_record()?;
            let (AnyRole::Full(full), Some(account)) = (&self.role, &mut self.account) else { break };
            let Some(named) = account.names.next_lost(&full.lattice, &closings) else { break };
            let held = run.issued.held;
            self.issue_named(run, &named)?;
            if run.issued.held > held
                && let Some(account) = &mut self.account
            {
                account.names.defer_lost();
            }
        }
        Ok(())
    }

    fn issue_named(&mut self, run: &mut Run, named: &NamedOrder) -> Result<(), Refusal> {
        let Order { request, to, amount, .. } = named.order;
        let record = self.agency_record()?;
        match record.find(&named.name, &to) {
            Some(paid) if paid.amount == amount => Ok(()),
            Some(_) => Err(Refusal::KeyReused),
            None => {
                let body = record.index.body(record.lattice, named);
                self.issue(run, body, Some(request))
            }
        }
    }

    fn issue(&mut self, run: &mut Run, body: Body, request: Option<Hash>) -> Result<(), Refusal> {
        match self.allow(run, &body) {
            Err(Refusal::PayeeStopped(_)) => {
                run.issued.held += 1;
                return Ok(());
            }
            allowed => allowed?,
        }
        let id = self.log_signed(self.propose(|owner, view| owner.pay_with_purpose(view, body, request))?)?;
        self.insert_own_blocks(None);
        (run.issued.last, run.issued.signed) = (Some(id), run.issued.signed + 1);
        Ok(())
    }

    fn end_run(&mut self, run: Run, outcome: Result<(), Refusal>) -> Result<Issued, Refusal> {
        if run.issued.last.is_some() {
            self.insert_own_blocks(run.issued.last);
        }
        outcome.map(|()| run.issued)
    }
}

/// Enrolling.
impl<D: Disk> Device<D> {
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

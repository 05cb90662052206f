//! What only the agency and its registrars do: mint, pay, and enrol.
//!
//! [`Wallet::allow_send`] decides every send of the agency's, whether it is a grant, compensation, a retirement, a payment that is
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

use crate::node::any_role::AnyRole;
use crate::wallet::book_records::BookRecords;
use crate::{Context, Node, Wallet};

/// The most lost payments that are signed again in one flush, so that links get their turns too.
const REPEATS_A_FLUSH: usize = 1000;

/// What the agency's sends depend on, besides its closing orders.
#[derive(Default)]
pub(crate) struct Treasury {
    cash: Arc<CashBook>,
    /// From the office's books. It lasts until the device stops.
    bank_files: BankFiles,
    pub records: BookRecords,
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
impl<D: Disk> Wallet<D> {
    /// Refuses a send of the agency's, or else takes it off what the run may spend.
    fn allow_send(
        &mut self,
        node: &Node<D>,
        cx: &Context<D>,
        run: &mut Run,
        to: Address,
        cents: u64,
    ) -> Result<(), Refusal> {
        let lattice = self.agency_record(node)?.lattice;
        let agency = lattice.account(&lattice.network().agency_address()).ok_or(Refusal::NotReady)?;
        let balance = *run.balance.get_or_insert_with(|| sure_balance(lattice, agency));
        // A retirement pays a stall what it is owed, at an address that has no phone.
        let is_retirement = lattice.enrolled(&to).is_none() && self.whole_cash_book(node).is_retirement_address(&to);
        let mut kept = 0;
        if !is_retirement {
            if node.awaits_closing_orders(cx) {
                return Err(Refusal::NotReady);
            }
            let stop = run.stopped.get_or_insert_with(|| self.known_stopped_phones(node)).of(node.lattice(), &to);
            if let Some(stop) = stop
                && !run.confirmed.contains(&to)
            {
                return Err(Refusal::PayeeStopped(stop));
            }
            kept = *run.kept_for_stalls.get_or_insert_with(|| self.kept_for_stalls(node));
        }
        let spendable = balance.saturating_sub(kept);
        if cents > spendable {
            return Err(Refusal::TooLittle { balance: spendable });
        }
        run.balance = Some(balance - cents);
        Ok(())
    }

    fn allow(&mut self, node: &Node<D>, cx: &Context<D>, run: &mut Run, body: &Body) -> Result<(), Refusal> {
        match *body {
            Body::Send { to, amount, .. } if to != node.network().agency_address() => {
                self.allow_send(node, cx, run, to, amount.cents())
            }
            _ => Ok(()),
        }
    }

    /// The same for a block that the agency's wallet signs as any wallet would: an ordinary payment, or a repayment.
    pub(crate) fn check_if_agencys_send(
        &mut self,
        node: &Node<D>,
        cx: &Context<D>,
        entry: &LogEntry,
    ) -> Result<(), Refusal> {
        match entry {
            LogEntry::Signed { block, .. } if block.account == node.network().agency_address() => {
                self.allow(node, cx, &mut Run::default(), &block.body)
            }
            _ => Ok(()),
        }
    }

    /// The phones that the agency pays nothing now. It is refused while the ledger may know of more.
    /// The chain's reports are as of the last [`Wallet::agency_record`], which every send calls first.
    pub fn stopped_phones(&self, node: &Node<D>, cx: &Context<D>) -> Result<StoppedPhones, Refusal> {
        if node.awaits_closing_orders(cx) {
            return Err(Refusal::NotReady);
        }
        Ok(self.known_stopped_phones(node))
    }

    /// Why a thief may get what is paid to an account, as far as this node knows. A closing must not wait to learn more.
    pub fn known_stop(&mut self, node: &Node<D>, payee: &Address) -> Option<Stop> {
        // That brings the chain's reports up to date, if it can.
        _ = self.agency_record(node);
        self.known_stopped_phones(node).of(node.lattice(), payee)
    }

    fn known_stopped_phones(&self, node: &Node<D>) -> StoppedPhones {
        let reported = self.reported_lost(node).into_iter().map(|account| (account, Stop::ReportedLost));
        let mut phones = BTreeMap::from_iter(reported);
        phones.extend(node.phones_to_close(node.lattice()));
        StoppedPhones(phones)
    }

    /// On a full node, the cents that the agency can pay: its final money, less what stalls are owed.
    pub fn spendable(&mut self, node: &Node<D>) -> u64 {
        let (kept, lattice) = (self.kept_for_stalls(node), node.lattice());
        let agency = lattice.account(&lattice.network().agency_address());
        agency.map_or(0, |agency| sure_balance(lattice, agency)).saturating_sub(kept)
    }

    fn kept_for_stalls(&mut self, node: &Node<D>) -> u64 {
        // Until then, all that is final may be from before the upgrade.
        if node.awaits_write_off() {
            return 0;
        }
        self.whole_cash_book(node).kept_for_stalls(node.lattice(), &self.treasury.bank_files)
    }

    /// On a full node, reads up to so many more of the agency's blocks into the cash book, and returns that if it is up to date.
    /// It holds only in this turn.
    pub fn cash_book(&mut self, node: &Node<D>, most: usize) -> Option<Arc<CashBook>> {
        let AnyRole::Full(full) = &node.role else { return None };
        let is_whole = Arc::make_mut(&mut self.treasury.cash).update(&full.lattice, most);
        if is_whole { Some(self.treasury.cash.clone()) } else { None }
    }

    fn whole_cash_book(&mut self, node: &Node<D>) -> Arc<CashBook> {
        self.cash_book(node, usize::MAX).unwrap_or_default()
    }

    /// Tells it what the office's books know of the files for the bank.
    pub fn set_bank_files(&mut self, files: BankFiles) {
        self.treasury.bank_files = files;
    }
}

/// Paying.
impl<D: Disk> Wallet<D> {
    /// What the agency has paid, if this is its node and it has its whole chain.
    pub fn agency_record<'a>(&'a mut self, node: &'a Node<D>) -> Result<AgencyRecord<'a, Log<D::File>>, Refusal> {
        let may_sign = self.may_sign(node);
        let (AnyRole::Full(full), Some(account), true) = (&node.role, &mut self.account, may_sign) else {
            return Err(Refusal::NotReady);
        };
        let lattice = &full.lattice;
        let agency = lattice.account(&account.owner.address()).ok_or(Refusal::NotReady)?;
        // An owner can be ready to sign while her full node still lacks her latest blocks.
        if node.role.view().head() != lattice.winners(agency).last().map(|head| lattice.id(head)) {
            return Err(Refusal::NotReady);
        }
        account.names.update(lattice, agency);
        Ok(AgencyRecord { lattice, index: &account.names, owner: &account.owner })
    }

    /// On the agency's node, the serial number for a new notice, at this time in seconds since 1970.
    ///
    /// It waits for a peer as a payment does, since the disk may be an old one. The number is at least the time, so the notice also
    /// replaces one that this node has forgotten, and that only a cut-off valley holds.
    pub fn next_notice_serial(&mut self, node: &Node<D>, now: u64) -> Result<u64, Refusal> {
        self.agency_record(node)?;
        Ok(node.notice().map_or(0, |notice| notice.serial()).saturating_add(1).max(now))
    }

    /// Signs each grant, mint or retirement whose name the winning chain lacks. It leaves out the payees that have a [`Stop`], and
    /// ends at any other refusal. One sync and one piece of news cover them all. This device must be the agency's.
    pub fn pay_named(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        orders: &[NamedOrder],
    ) -> Result<Issued, Refusal> {
        self.pay_confirmed(node, cx, orders, BTreeSet::new())
    }

    /// The same, but a person has seen the [`Stop`] of each of the `confirmed` payees, and wants it paid.
    pub fn pay_confirmed(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        orders: &[NamedOrder],
        confirmed: BTreeSet<Address>,
    ) -> Result<Issued, Refusal> {
        let mut run = Run { confirmed, ..Run::default() };
        let outcome = orders.iter().try_for_each(|named| self.issue_named(node, cx, &mut run, named));
        self.end_run(node, cx, run, outcome)
    }

    /// Signs the agency's repayments of other accounts' debts, and its payouts of forfeits, in the same way.
    /// They must have been worked out from [`Wallet::agency_record`] in this very turn.
    pub fn pay_for_others(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        sends: Vec<Body>,
    ) -> Result<Issued, Refusal> {
        if node.write_offs.is_awaited(&node.role) || self.agency_record(node)?.lattice.is_disputed() {
            return Err(Refusal::NotReady);
        }
        let mut run = Run::default();
        let outcome = sends.into_iter().try_for_each(|send| self.issue(node, cx, &mut run, send, None));
        self.end_run(node, cx, run, outcome)
    }

    /// See [`kestrel_wallet::names::NameIndex::set_twins`]. It lasts until the device stops.
    pub fn set_twins(&mut self, duplicates: BTreeMap<Address, Vec<Address>>) {
        if let Some(account) = &mut self.account {
            account.names.set_twins(duplicates);
        }
    }

    /// Signs again those of the agency's grants and mints that a fork has rejected.
    pub(crate) fn repeat_lost_payments(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let (Some(lattice), Some(owner)) = (node.lattice_if_full(), self.owner()) else { return };
        let has_losers = lattice.account(&owner.address()).is_some_and(|account| lattice.losers_of(account) > 0);
        if !has_losers || owner.address() != lattice.network().agency().address() || lattice.is_disputed() {
            return;
        }
        let mut run = Run::default();
        let outcome = self.issue_lost(node, cx, &mut run);
        if run.issued.signed > 0 {
            let count = run.issued.signed;
            tracing::warn!("signed {count} grants or mints again, which a fork of the agency's chain had rejected");
            cx.clock.wake_after(Timer::FollowUp);
        }
        // Whatever ends any other refusal, such as a mint, a closing or a peer's answer, wakes the device too.
        if let Err(Refusal::StorageFull) = self.end_run(node, cx, run, outcome) {
            cx.clock.wake_after(Timer::Retry);
        }
    }

    fn issue_lost(&mut self, node: &mut Node<D>, cx: &mut Context<D>, run: &mut Run) -> Result<(), Refusal> {
        let count = self.agency_record(node)?.index.lost_count();
        if count == 0 {
            return Ok(());
        }
        let closings = node.unconfirmed_closings().collect();
        while run.issued.signed + run.issued.held < count && run.issued.signed < REPEATS_A_FLUSH {
            self.agency_record(node)?;
            let (AnyRole::Full(full), Some(account)) = (&node.role, &mut self.account) else { break };
            let Some(named) = account.names.next_lost(&full.lattice, &closings) else { break };
            let held = run.issued.held;
            self.issue_named(node, cx, run, &named)?;
            if run.issued.held > held
                && let Some(account) = &mut self.account
            {
                account.names.defer_lost();
            }
        }
        Ok(())
    }

    fn issue_named(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        run: &mut Run,
        named: &NamedOrder,
    ) -> Result<(), Refusal> {
        let Order { request, to, amount, .. } = named.order;
        let record = self.agency_record(node)?;
        match record.find(&named.name, &to) {
            Some(paid) if paid.amount == amount => Ok(()),
            Some(_) => Err(Refusal::KeyReused),
            None => {
                let body = record.index.body(record.lattice, named);
                self.issue(node, cx, run, body, Some(request))
            }
        }
    }

    fn issue(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        run: &mut Run,
        body: Body,
        request: Option<Hash>,
    ) -> Result<(), Refusal> {
        match self.allow(node, cx, run, &body) {
            Err(Refusal::PayeeStopped(_)) => {
                run.issued.held += 1;
                return Ok(());
            }
            allowed => allowed?,
        }
        let id =
            self.log_signed(node, cx, self.propose(node, |owner, view| owner.pay_with_purpose(view, body, request))?)?;
        self.insert_own_blocks(node, cx, None);
        (run.issued.last, run.issued.signed) = (Some(id), run.issued.signed + 1);
        Ok(())
    }

    fn end_run(
        &mut self,
        node: &mut Node<D>,
        cx: &Context<D>,
        run: Run,
        outcome: Result<(), Refusal>,
    ) -> Result<Issued, Refusal> {
        if run.issued.last.is_some() {
            self.insert_own_blocks(node, cx, run.issued.last);
        }
        outcome.map(|()| run.issued)
    }
}

/// Enrolling.
impl<D: Disk> Wallet<D> {
    /// Vouches for a key, if this is a full node that may, and opens its account, so that it can be paid before it is ever seen.
    pub fn enrol(&mut self, node: &mut Node<D>, cx: &mut Context<D>, key: PublicKey) -> Option<Enrolment> {
        if self.is_owner_closed(node) {
            return None;
        }
        let enrolment = cx.identity.enrol(node.full()?.lattice.network(), key)?;
        let open = Block::open(enrolment.clone());
        let id = node.network().id(&open);
        let at = node.admit(cx, |lattice| lattice.insert(&id, &open, None));
        node.full_mut()?.gossip.announce(at, None);
        // If the disk is full, the phone still brings its own `open` when it starts.
        self.keep_all(node, cx);
        Some(enrolment)
    }
}

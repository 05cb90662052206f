//! Signing: payments when a client asks, and receives and repayments by itself.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kestrel_lattice::debts::{Debts, Owing};
use kestrel_lattice::{Address, BlockId, Body, Network, Purpose};
use kestrel_light::{LightWallet, Lookup};
use kestrel_proof::{Judgement, Prover};
use kestrel_store::{Disk, File, WalletLog};
use kestrel_sync::Timer;
use kestrel_wallet::names::NameIndex;
use kestrel_wallet::note::{RequestName, Sale};
use kestrel_wallet::page::{Limit, Page};
use kestrel_wallet::{KeepRequest, LogEntry, Order, Owner, Readiness, Refusal, Repayment, View};

use crate::node::full::Full;
use crate::node::role::NewPayments;
use crate::wallet::finality::EarlierFinality;
use crate::wallet::head_query::HeadQueries;
use crate::{Action, Context, Device};

/// The most receives, or repayments, signed in one flush, so that a heap of small payments cannot hold up the rest.
pub(crate) const CLAIMS_A_FLUSH: usize = 64;

/// The owner, and her wallet log.
pub(crate) struct Account<F> {
    pub owner: Owner,
    /// It stays empty unless the owner is the agency.
    pub names: NameIndex,
    pub head_queries: HeadQueries,
    pub earlier_finality: EarlierFinality,
    /// What she was last said to wait for, in the log.
    pub reported: Option<Readiness>,
    /// Her last block when the role's log was last synced for its sake.
    pub synced_head: Option<BlockId>,
    /// Since when she has had some of her chain, and a neighbour that has said what it holds of it.
    pub answered_since: Option<Duration>,
    /// The length of the earlier such times that have ended after she overruled the wait for the ledger.
    pub answered_for: Duration,
    /// Whether she has overruled that wait, and the time that light wallets get to give her chain back is running.
    pub is_gathering: bool,
    /// When the device last ran, if she was then waiting out a time for answers.
    pub listened_at: Option<Duration>,
    /// How often a pause has made such a wait begin again, since she was last ready.
    pub long_pauses: u32,
    pub log: WalletLog<F>,
    last_signed: Option<BlockId>,
    /// Whether a block has been signed, or a send accepted for a batch, since the log was last synced.
    pub has_signed: bool,
    /// The same for a payment that has become saved.
    has_saved: bool,
    /// Her blocks that other devices hold durably, each with such a device, while the log has no room to say so.
    unlogged_receipts: BTreeMap<BlockId, Address>,
    /// Her requests for receipts whose evidence could not be made yet.
    pub unsent: Vec<KeepRequest>,
}

impl<F: File> Account<F> {
    pub fn sync(&mut self) -> io::Result<()> {
        (self.has_signed, self.has_saved) = (false, false);
        self.log.sync()
    }

    /// Writes an entry, and lets the owner record it.
    pub fn write(&mut self, network: &Network, entry: LogEntry) -> io::Result<()> {
        self.log.write(&entry)?;
        self.owner.record(network, entry);
        Ok(())
    }

    /// No block reaches the role's log, or any peer, before the wallet log is sure of it.
    pub fn sync_signed(&mut self) -> io::Result<()> {
        if self.has_signed { self.sync() } else { Ok(()) }
    }

    /// No client hears that a payment is saved while a power cut could take that back.
    pub fn sync_saved(&mut self) -> io::Result<()> {
        if !self.has_saved {
            return Ok(());
        }
        self.has_saved = false;
        self.log.sync_without_copies()
    }
}

impl<D> Context<D> {
    /// A link needs an enrolled key, or else the ledger's.
    pub(crate) fn is_enrolled_neighbour(&self, network: &Network, address: &Address) -> bool {
        *address != network.ledger().address() && self.neighbours.values().any(|it| it.address == *address)
    }
}

/// What a client can ask for.
impl<D: Disk> Device<D> {
    /// Signs a payment, or finds the one that this request signed before. Tell nobody its id before the next flush.
    pub fn pay(&mut self, order: &Order) -> Result<BlockId, Refusal> {
        self.pay_distinct(order, None)
    }

    /// [`Device::pay`] for a client who was told [`Refusal::MaybePaid`] of `earlier`, and knows that this is another
    /// payment. If this one is forgotten in its turn, it is the latest match, so even a retry of this call is refused.
    pub fn pay_distinct(&mut self, order: &Order, earlier: Option<BlockId>) -> Result<BlockId, Refusal> {
        self.pay_request(order, earlier, None)
    }

    /// [`Device::pay_distinct`] for an order that may answer one of its payee's requests.
    pub fn pay_request(
        &mut self,
        order: &Order,
        earlier: Option<BlockId>,
        request: Option<RequestName>,
    ) -> Result<BlockId, Refusal> {
        if let Some(id) = self.already_paid(order)? {
            return Ok(id);
        }
        let sale = request.map(|request| Sale { payee: order.to, request });
        if let Some(sale) = &sale {
            self.check_sale(order, earlier, sale)?;
        }
        if self.is_owner_closed() {
            return Err(Refusal::Closed);
        }
        if self.repay_due() {
            return Err(Refusal::Checking);
        }
        self.check_distinct(order, earlier)?;
        self.look_up_payee(order.to);
        self.claim_batch_for(order)?;
        let offered = self.day_offered_by(order.to, request);
        let entry = match self.propose(|owner, view| owner.pay(view, &owner.date(view, order, offered))) {
            // She may have been shown more money, on a lost disk or in the other role.
            Err(Refusal::TooLittle { .. }) if !self.has_compared() => return Err(Refusal::NotReady),
            Err(Refusal::CheckingPayee) if self.is_look_up_stalled(&order.to) => return Err(Refusal::NotReady),
            proposed => proposed?,
        };
        if !self.is_payee_checked(&order.to) {
            return Err(Refusal::UncheckedPayee);
        }
        self.check_room(order)?;
        if let Some(sale) = sale {
            self.log_sale(sale, &entry, order.amount)?;
        }
        let id = self.sign(entry)?;
        if let Some(wallet) = self.role.wallet_mut() {
            wallet.end_look_up(&order.to);
        }
        Ok(id)
    }

    /// Begins to find out whether an address is enrolled. None while a certified node is being asked, and false if one
    /// denies it. Paying it also needs [`Device::is_payee_checked`].
    pub fn look_up_payee(&mut self, payee: Address) -> Option<bool> {
        let is_known = payee == self.network().agency_address() || self.owner().is_some_and(|it| it.has_paid(&payee));
        if is_known && let Some(wallet) = self.role.wallet_mut() {
            wallet.note_enrolled(payee);
        }
        self.sleep.has_news |= self.role.look_up_payee(&self.cx, payee);
        let may_be_enrolled = self.view().map_or(Some(false), |view| view.is_enrolled(&payee));
        if may_be_enrolled == Some(true) && !self.is_payee_checked(&payee) {
            self.notes.enquire(&mut self.cx, self.role.network(), payee);
            self.sleep.has_news = true;
        }
        may_be_enrolled
    }

    /// Whether a look-up that has no result waits for a full node to catch up, which may take days. That is this device,
    /// which asks nobody, or the node that a light wallet has asked.
    pub fn is_look_up_stalled(&self, payee: &Address) -> bool {
        self.role.wallet().is_none_or(|wallet| wallet.is_look_up_stalled(&self.cx.clock, payee))
    }

    /// Whether an address is known to be enrolled. No other is paid.
    pub fn is_payee_checked(&self, payee: &Address) -> bool {
        let is_known =
            |wallet: &LightWallet| self.cx.is_enrolled_neighbour(self.network(), payee) || wallet.knows_payee(payee);
        self.lattice_if_full().is_some_and(|lattice| lattice.enrolled(payee).is_some())
            || self.role.wallet().is_some_and(is_known)
    }

    /// Whether an order was paid, before folder format 10, to an address that was not known to be enrolled, and still is not.
    ///
    /// [`Device::is_payee_checked`] cannot tell that of a retry, since a restart forgets whom the wallet has asked about.
    pub fn is_paid_unchecked(&self, order: &Order) -> bool {
        self.owner().is_some_and(|owner| owner.was_payee_unchecked(order)) && !self.is_payee_checked(&order.to)
    }

    /// Claims a payment that the owner would not claim by herself until it is final. Returns the receive.
    pub fn claim_anyway(&mut self, send: BlockId) -> Result<BlockId, Refusal> {
        let receive = self.propose(|owner, view| owner.claim_anyway(view, send))?;
        // The answer is the payment, and a client who gets none would take it that nothing was signed.
        if !self.payment(&send).is_some_and(|it| it.is_final) && !self.may_show_provisional(&send) {
            return Err(Refusal::NotReady);
        }
        self.sign(receive)
    }

    /// See [`Owner::repay_optional`]. Call it straight after [`Device::review_history`] has said that no work is left.
    pub fn repay(&mut self, send: &BlockId) -> Result<BlockId, Refusal> {
        if self.write_offs.is_awaited(&self.role) {
            return Err(Refusal::NotReady);
        }
        self.sign(self.propose(|owner, view| owner.repay_optional(view, send))?)
    }

    /// Records the owner's word that she owes nothing for a lost send that she was asked about.
    pub fn decline_debt(&mut self, send: &BlockId) -> Result<(), Refusal> {
        self.account.as_mut().ok_or(Refusal::NotReady)?.owner.review_debts(&*self.role.view());
        let entry = self.propose(|owner, _| owner.decline(send))?;
        let account = self.account.as_mut().expect("only an owner proposes");
        account.write(self.role.network(), entry).map_err(|_| Refusal::StorageFull)?;
        self.cx.note_sync(account.sync());
        self.sleep.has_news = true;
        Ok(())
    }

    /// See [`Owner::maybe_paid`].
    pub fn maybe_paid(&mut self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.account.as_mut().ok_or(Refusal::NotReady)?.owner.maybe_paid(&*self.role.view(), order)
    }

    /// Refuses an order that may be a retry of a payment, unless that is the `earlier` one.
    pub fn check_distinct(&mut self, order: &Order, earlier: Option<BlockId>) -> Result<(), Refusal> {
        match self.maybe_paid(order)? {
            Some(id) if Some(id) != earlier => Err(Refusal::MaybePaid(id)),
            _ => Ok(()),
        }
    }

    /// The block that was signed for this order before, if one was.
    pub fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.owner().ok_or(Refusal::NotReady)?.already_paid(order)
    }

    /// Its owner. The ledger has none.
    pub fn owner(&self) -> Option<&Owner> {
        Some(&self.account.as_ref()?.owner)
    }

    /// Its owner's account as of now.
    pub fn view(&self) -> Option<Box<dyn View + '_>> {
        self.owner()?;
        Some(self.role.view())
    }

    /// Whether its owner can sign now without a risk of forking that she could have known of.
    pub fn may_sign(&self) -> bool {
        self.readiness() == Some(Readiness::Ready) && !self.is_owner_closed()
    }

    /// Whether another device has this payment, if the owner remembers making it.
    pub fn is_saved(&self, id: &BlockId) -> Option<bool> {
        self.owner()?.is_saved(id)
    }

    /// How many of the owner's payments no other device is known to have.
    pub fn unsaved(&self) -> usize {
        self.owner().map_or(0, |owner| owner.unsaved().len())
    }

    /// How a send stands, if a full node holds it, or it is from or to a light wallet's owner.
    pub fn payment(&self, id: &BlockId) -> Option<Judgement> {
        let in_lattice = self.full().and_then(|full| full.payment(id));
        let Some(wallet) = self.role.wallet() else { return in_lattice };
        match wallet.view().payment(id) {
            Some(payment) if !in_lattice.is_some_and(|it| it.is_final) => Some(payment.judgement),
            _ => in_lattice.filter(|it| it.is_final || self.is_level() && !self.may_have_been_final(wallet, id)),
        }
    }

    /// Whether a stand-in that is ahead of its lattice may have shown this payment as final, and forgotten it since.
    fn may_have_been_final(&self, stand_in: &LightWallet, send: &BlockId) -> bool {
        let is_ahead = stand_in.held().last_root() > self.lattice().last_checkpoint().0;
        is_ahead
            && self.payment_behind_stand_in(send).is_some()
            && stand_in.entries().count() < stand_in.view().next_number() as usize
    }

    /// For such a send, how far it has been made good if it is rejected, and the send that it repays if it is a repayment.
    pub fn debt_of(&self, id: &BlockId) -> (Owing, Option<BlockId>) {
        if let Some(view) = self.role.wallet().map(LightWallet::view)
            && let Some(payment) = view.payment(id)
        {
            return (view.owing(id), payment.repays.map(|repays| repays.send));
        }
        let Some(lattice) = self.lattice_if_full() else { return Default::default() };
        let Some(at) = lattice.find(id) else { return Default::default() };
        (Debts::new(lattice).owing(at), Repayment::of(lattice.purpose(at)).map(|repays| repays.send))
    }

    /// [`Device::payment`] for a client. A light wallet that may have forgotten the payment begins to ask a full node, so call again.
    pub fn look_up_payment(&mut self, id: &BlockId) -> Lookup {
        if self.full().is_some()
            && let Some(judgement) = self.payment(id)
        {
            return Lookup::Found(judgement);
        }
        let wallet = self.role.wallet_mut();
        let lookup = wallet.map_or(Lookup::Absent, |wallet| wallet.look_up_payment(&self.cx.clock, *id));
        self.sleep.has_news |= lookup == Lookup::Pending;
        // A full node answers for every send, and not only for its owner's.
        let may_exist = self.has_stand_in() && !self.is_level() || self.awaits_backlog() || self.has_claimed_unheld(id);
        let may_lack = may_exist || self.lacks_own_block(id) || self.refuses_blocks_of(&id.account);
        if lookup == Lookup::Absent && may_lack { Lookup::Pending } else { lookup }
    }

    /// Whether an id of the owner's account is not held. Any disk may be an old one, and her key may have signed on another
    /// phone, so nothing shows that she never signed it.
    fn lacks_own_block(&self, id: &BlockId) -> bool {
        if self.owner().is_none_or(|owner| owner.address() != id.account) || id.seq == 0 {
            return false;
        }
        let in_lattice = self.lattice_if_full().is_some_and(|lattice| lattice.find(id).is_some());
        !in_lattice && self.role.wallet().is_none_or(|wallet| wallet.held().block(id).is_none())
    }

    /// Whether another's account has reached its caps, so that this node may lack blocks of it that others hold.
    pub fn refuses_blocks_of(&self, address: &Address) -> bool {
        let Some(lattice) = self.lattice_if_full() else { return false };
        *address != self.cx.identity.address() && lattice.account(address).is_some_and(|it| lattice.is_refused(it))
    }

    /// Does one slice of the work of bringing the owner's history up to date, and makes durable what that shows. Says
    /// whether no work is left. The device must have an owner.
    pub fn review_history(&mut self) -> bool {
        self.keep_final();
        let NewPayments { listing, needs_sync } = self.role.list();
        let (is_complete, is_durable) = (listing.is_complete, !needs_sync || self.keep_all());
        self.sleep.has_news |= self.cx.failure.is_some();
        let owner = self.owner().expect("only an owner has a history");
        let unclaimed = owner.unclaimed_incomes(&*self.role.view(), &listing);
        self.note_arrivals(&unclaimed);
        let owner = &mut self.account.as_mut().expect("it has an owner").owner;
        owner.review_history(&*self.role.view(), listing, is_durable);
        if self.log_for_advice() {
            self.sync_signed();
            self.sleep.has_news = true;
        }
        is_complete && !self.review_unpaid_sales()
    }

    /// The owner's page. Call it straight after [`Device::review_history`] has said that no work is left.
    pub fn page(&self, limit: Limit) -> Page<'_> {
        Page::new(self.owner().expect("only an owner has a page"), self.role.view(), limit, self.unknown_sales())
    }
}

/// What the owner does by herself.
impl<D: Disk> Device<D> {
    /// Reads the wallet log, and starts the owner afresh from it. The device must have no links.
    pub(crate) fn open_account(&mut self) -> io::Result<()> {
        let mut earlier = None;
        if let Some(mut account) = self.account.take() {
            account.sync()?;
            earlier = Some(account.owner);
        }
        let (mut log, entries) = WalletLog::open(&mut self.cx.disk, &self.cx.identity.address())?;
        // The last run may have stopped between writing a block and syncing it.
        log.sync()?;
        let (key, now) = (self.cx.identity.key.clone(), self.cx.clock.now());
        let is_caught_up = self.role.view().is_caught_up();
        let mut owner = Owner::open(key, self.role.network(), entries, is_caught_up, now);
        if let Some(earlier) = &mut earlier {
            owner.inherit_chain_state(earlier, is_caught_up, now);
            // A full node is opened again only once it has dropped blocks, and then lists every payment afresh.
            if self.role.wallet().is_some() {
                owner.inherit_history(earlier);
                owner.inherit_unlogged_head(earlier);
            }
        }
        if let (Some(full), true) = (self.full(), self.has_stand_in()) {
            owner.note_losses(full.settled_losses());
        }
        let (head_queries, reported, last_signed, has_signed, unsent) = Default::default();
        let synced_head = self.role.view().last_block();
        self.account = Some(Account {
            names: NameIndex::new(owner.name_key()),
            owner,
            head_queries,
            earlier_finality: EarlierFinality::default(),
            reported,
            synced_head,
            answered_since: None,
            answered_for: Duration::ZERO,
            is_gathering: false,
            listened_at: None,
            long_pauses: 0,
            log,
            last_signed,
            has_signed,
            has_saved: false,
            unlogged_receipts: BTreeMap::new(),
            unsent,
        });
        self.retry_chain_state();
        self.log_other_losses()?;
        let waiting = self.waiting_receives();
        self.insert_own_blocks(None);
        self.review_own_head();
        self.note_what_disk_had();
        // Her receives come back from the wallet log, but their sends were only in the role's log.
        if earlier.is_none() && (self.dropped_bytes() > 0 || self.waiting_receives() > waiting) {
            self.await_income();
        }
        self.cx.failure.take().map_or(Ok(()), Err)
    }

    /// Gives the owner's blocks to the store that she now reads, and begins her history again. Her comparison goes on.
    pub(crate) fn change_store(&mut self) -> io::Result<()> {
        let (entries, losses) = (self.read_wallet_log()?, self.full().map(Full::settled_losses).unwrap_or_default());
        let Some(account) = &mut self.account else { return Ok(()) };
        account.owner.change_store(self.role.network(), entries, self.cx.clock.now());
        account.owner.note_losses(losses);
        self.insert_own_blocks(None);
        self.review_own_head();
        self.renumber_new_payments();
        self.sleep.has_news = true;
        Ok(())
    }

    pub(crate) fn read_wallet_log(&mut self) -> io::Result<Vec<LogEntry>> {
        let Some(account) = &mut self.account else { return Ok(Vec::new()) };
        account.sync()?;
        let (log, entries) = WalletLog::open(&mut self.cx.disk, &self.cx.identity.address())?;
        account.log = log;
        Ok(entries)
    }

    pub(crate) fn poll_owner(&mut self) {
        self.poll_head_requests();
        if self.account.is_none() {
            return;
        }
        self.insert_own_blocks(None);
        self.review_own_head();
        self.notice_pause();
        self.poll_head_query();
        self.claim();
        self.seek_orders();
        self.poll_waits();
        self.repeat_lost_payments();
        self.record_lost_phones();
        self.poll_requests();
        self.poll_saved();
        self.seek_witnesses();
        self.tell_room();
    }

    fn claim(&mut self) {
        self.update_offered_day();
        let (hearsay, claimable) = (self.hearsay(), self.role.take_claimable());
        self.note_arrivals(&claimable);
        let Some(account) = &mut self.account else { return };
        account.owner.poll(&self.cx.clock, &*self.role.view(), hearsay, claimable);
        account.owner.review_forgotten_orders(&*self.role.view());
        self.poll_earlier_finality();
        if self.is_owner_closed() {
            return;
        }
        let may_have_more = self.claim_some();
        let is_deferred = self.owner().is_some_and(Owner::defers_repaying);
        if may_have_more || !is_deferred && self.repay_due() {
            self.cx.clock.wake_after(Timer::FollowUp);
        }
        if let Some(wallet) = self.role.wallet_mut() {
            wallet.set_claiming(may_have_more);
        }
    }

    /// Repays what is due, as far as the balance goes. Says whether it has stopped early, to let other work go on.
    fn repay_due(&mut self) -> bool {
        if self.write_offs.is_awaited(&self.role) {
            return false;
        }
        self.write_offs.tell_wallet(&mut self.role);
        let mut last = None;
        for _ in 0..CLAIMS_A_FLUSH {
            let repayment = self.account.as_mut().and_then(|account| {
                let (owner, view) = (&mut account.owner, self.role.view());
                last.and_then(|last| owner.top_up_after(&*view, &last)).or_else(|| owner.repay_next(&*view))
            });
            let Some(repayment) = repayment else { return self.declare_unasked() };
            if let LogEntry::Signed { block, .. } = &repayment
                && let Some(Purpose::Repays { send, .. }) = block.body.purpose()
            {
                last = Some(send);
            }
            if self.sign(repayment).is_err() {
                self.cx.clock.wake_after(Timer::Retry);
                return false;
            }
        }
        true
    }

    /// Signs receives, or accepts their sends for a batch. Says whether there may be more to do.
    pub(crate) fn claim_some(&mut self) -> bool {
        (0..CLAIMS_A_FLUSH).all(|_| self.claim_next())
    }

    /// Says whether it has dealt with one.
    fn claim_next(&mut self) -> bool {
        let Some(account) = &mut self.account else { return false };
        let Some(receive) = account.owner.claim_next(&self.cx.clock, &*self.role.view()) else { return false };
        let is_signed = match receive {
            LogEntry::Batched(send) => self.log_batched(send).is_ok(),
            _ => self.sign(receive).is_ok(),
        };
        if !is_signed {
            self.cx.clock.wake_after(Timer::Retry);
        }
        is_signed
    }

    /// Lets the owner propose an entry.
    pub(crate) fn propose(
        &self,
        propose: impl FnOnce(&Owner, &dyn View) -> Result<LogEntry, Refusal>,
    ) -> Result<LogEntry, Refusal> {
        if self.is_owner_closed() {
            return Err(Refusal::Closed);
        }
        propose(self.owner().ok_or(Refusal::NotReady)?, &*self.role.view())
    }

    pub(crate) fn sign(&mut self, entry: LogEntry) -> Result<BlockId, Refusal> {
        self.check_if_agencys_send(&entry)?;
        let is_receive = matches!(&entry, LogEntry::Signed { block, .. } if block.source_id().is_some());
        let id = self.log_signed(entry)?;
        self.insert_own_blocks(Some(id));
        if is_receive && self.full().is_some() {
            self.expediter.late.add(self.cx.clock.now(), id);
        }
        Ok(id)
    }

    /// A power cut may keep any write and drop any other, so each of these is durable before the next is written:
    /// the block's past, its entry in the wallet log, and the block in the role's log. Otherwise recovery could find a
    /// receive without its send, or a payment without the key that stops a retry from paying again.
    pub(crate) fn log_signed(&mut self, entry: LogEntry) -> Result<BlockId, Refusal> {
        let LogEntry::Signed { block, .. } = &entry else { unreachable!("the owner proposes only blocks") };
        if self.is_guard_unwritable() {
            return Err(Refusal::StorageFull);
        }
        let last = self.account.as_ref().and_then(|account| account.last_signed);
        let extends_last = matches!(block.body, Body::Send { .. }) && block.prev_id() == last;
        if !extends_last && !self.role.is_durable() {
            self.keep_all();
        }
        let (network, id) = (self.role.network(), self.role.network().id(block));
        let account = self.account.as_mut().expect("only an owner signs");
        account.owner.note_new_block(&*self.role.view(), id, block);
        let mut entries = account.owner.unlogged_for_advice();
        entries.extend(account.owner.entries_before(&*self.role.view(), block));
        entries.push(entry);
        for entry in entries {
            if !self.cx.is_sound() || account.write(network, entry).is_err() {
                return Err(Refusal::StorageFull);
            }
        }
        (account.last_signed, account.has_signed, self.sleep.has_news) = (Some(id), true, true);
        Ok(id)
    }

    /// Gives the role the owner's blocks that it lacks. `signed` is a new one that the neighbours should hear of.
    pub(crate) fn insert_own_blocks(&mut self, signed: Option<BlockId>) {
        let Some(account) = &mut self.account else { return };
        account.owner.insert_own_blocks(|run, source| self.role.insert_own_run(&self.cx, run, source));
        self.role.finish_inserting(signed);
    }

    /// Records the receipts that a full disk has held up, and the payments that the ledger has anchored.
    fn poll_saved(&mut self) {
        let Some(account) = &mut self.account else { return };
        for (id, witness) in std::mem::take(&mut account.unlogged_receipts).into_iter().rev() {
            self.note_confirmed(id, witness);
        }
        while let Some(entry) = self.owner().and_then(|owner| owner.anchored_entry(&*self.role.view())) {
            if !self.record_saved(entry) {
                break;
            }
        }
    }

    /// A payment is saved only once the log says so. Returns false if there is no room for that yet.
    pub(crate) fn record_saved(&mut self, entry: LogEntry) -> bool {
        let LogEntry::Saved { id, witness, .. } = entry else { unreachable!("no other entry saves a payment") };
        let account = self.account.as_mut().expect("only an owner has payments");
        if account.log.write(&entry).is_err() {
            account.unlogged_receipts.insert(id, witness);
            self.cx.clock.wake_after(Timer::Retry);
            return false;
        }
        account.has_saved = true;
        self.cx.actions.extend(account.owner.record(self.role.network(), entry).into_iter().map(Action::Saved));
        true
    }
}

//! Signing: payments when a client asks, and receives and repayments by itself.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Body, Network, Purpose};
use kestrel_light::{LightWallet, Lookup};
use kestrel_proof::{Judgement, Prover};
use kestrel_store::{Disk, File, WalletLog};
use kestrel_sync::Timer;
use kestrel_wallet::names::NameIndex;
use kestrel_wallet::note::{RequestName, Sale};
use kestrel_wallet::page::{Limit, Page};
use kestrel_wallet::{KeepRequest, LogEntry, Order, Owner, Readiness, Refusal, View};

use crate::node::full::Full;
use crate::node::role::NewPayments;
use crate::wallet::finality::EarlierFinality;
use crate::wallet::guard::LatestEntries;
use crate::wallet::head_query::HeadQueries;
use crate::{Action, Context, Node, Wallet};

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
    /// What the guard may carry while the log is being synced.
    pub latest: LatestEntries,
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
        self.append(&entry)?;
        self.owner.record(network, entry);
        Ok(())
    }

    fn append(&mut self, entry: &LogEntry) -> io::Result<()> {
        self.log.write(entry)?;
        self.latest.push(self.owner.last_logged(), entry);
        Ok(())
    }

    /// No block reaches the role's log, or any peer, before the wallet log is sure of it.
    pub fn sync_signed(&mut self) -> io::Result<()> {
        if self.has_signed { self.sync() } else { Ok(()) }
    }

    /// Lets [`Account::sync_saved`] overlap the other syncs of a flush.
    pub fn begin_sync_of_saved(&mut self) {
        if self.has_saved {
            self.log.begin_sync_without_copies();
        }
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

/// What a client can ask for.
impl<D: Disk> Wallet<D> {
    /// Signs a payment, or finds the one that this request signed before. Tell nobody its id before the next flush.
    pub fn pay(&mut self, node: &mut Node<D>, cx: &mut Context<D>, order: &Order) -> Result<BlockId, Refusal> {
        self.pay_distinct(node, cx, order, None)
    }

    /// [`Wallet::pay`] for a client who was told [`Refusal::MaybePaid`] of `earlier`, and knows that this is another
    /// payment. If this one is forgotten in its turn, it is the latest match, so even a retry of this call is refused.
    pub fn pay_distinct(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        order: &Order,
        earlier: Option<BlockId>,
    ) -> Result<BlockId, Refusal> {
        self.pay_request(node, cx, order, earlier, None)
    }

    /// [`Wallet::pay_distinct`] for an order that may answer one of its payee's requests.
    pub fn pay_request(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        order: &Order,
        earlier: Option<BlockId>,
        request: Option<RequestName>,
    ) -> Result<BlockId, Refusal> {
        if let Some(id) = self.already_paid(order)? {
            return Ok(id);
        }
        let sale = request.map(|request| Sale { payee: order.to, request });
        if let Some(sale) = &sale {
            self.check_sale(node, order, earlier, sale)?;
        }
        self.repay_first(node, cx)?;
        self.check_distinct(node, order, earlier)?;
        let offered = self.day_offered_by(order.to, request);
        self.sign_order(node, cx, order, sale, |owner, view| owner.pay(view, &owner.date(view, order, offered)))
    }

    /// What is due goes before any order.
    pub(crate) fn repay_first(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> Result<(), Refusal> {
        if self.is_owner_closed(node) {
            return Err(Refusal::Closed);
        }
        if self.repay_due(node, cx) { Err(Refusal::Checking) } else { Ok(()) }
    }

    /// Signs the send that the owner proposes for an order, once its money is claimed and its payee can take it.
    pub(crate) fn sign_order(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        order: &Order,
        sale: Option<Sale>,
        propose: impl FnOnce(&Owner, &dyn View) -> Result<LogEntry, Refusal>,
    ) -> Result<BlockId, Refusal> {
        self.look_up_payee(node, cx, order.to);
        self.claim_batch_for(node, cx, order)?;
        let entry = match self.propose(node, propose) {
            // She may have been shown more money, on a lost disk or in the other role.
            Err(Refusal::TooLittle { .. }) if !self.has_compared(node, cx) => return Err(Refusal::NotReady),
            Err(Refusal::CheckingPayee) if node.is_look_up_stalled(cx, &order.to) => return Err(Refusal::NotReady),
            proposed => proposed?,
        };
        if !node.is_payee_checked(cx, &order.to) {
            return Err(Refusal::UncheckedPayee);
        }
        node.check_room(cx, order)?;
        if let Some(sale) = sale {
            self.log_sale(node, sale, &entry, order.amount)?;
        }
        let id = self.sign(node, cx, entry)?;
        if sale.is_some() {
            node.late_blocks.sale = Some(id);
        }
        if let Some(wallet) = node.role.wallet_mut() {
            wallet.end_look_up(&order.to);
        }
        Ok(id)
    }

    /// Begins to find out whether an address is enrolled. None while a certified node is being asked, and false if one
    /// denies it. Paying it also needs [`Node::is_payee_checked`].
    pub fn look_up_payee(&mut self, node: &mut Node<D>, cx: &mut Context<D>, payee: Address) -> Option<bool> {
        let is_known = payee == node.network().agency_address() || self.owner().is_some_and(|it| it.has_paid(&payee));
        if is_known && let Some(wallet) = node.role.wallet_mut() {
            wallet.note_enrolled(payee);
        }
        cx.has_news |= node.role.look_up_payee(cx, payee);
        let may_be_enrolled = self.view(node).map_or(Some(false), |view| view.is_enrolled(&payee));
        if may_be_enrolled == Some(true) && !node.is_payee_checked(cx, &payee) {
            self.notes.enquire(cx, node.role.network(), payee);
            cx.has_news = true;
        }
        may_be_enrolled
    }

    /// Whether an order was paid, before folder format 10, to an address that was not known to be enrolled, and still is not.
    ///
    /// [`Node::is_payee_checked`] cannot tell that of a retry, since a restart forgets whom the wallet has asked about.
    pub fn is_paid_unchecked(&self, node: &Node<D>, cx: &Context<D>, order: &Order) -> bool {
        self.owner().is_some_and(|owner| owner.was_payee_unchecked(order)) && !node.is_payee_checked(cx, &order.to)
    }

    /// Claims a payment that the owner would not claim by herself until it is final. Returns the receive.
    pub fn claim_anyway(&mut self, node: &mut Node<D>, cx: &mut Context<D>, send: BlockId) -> Result<BlockId, Refusal> {
        let receive = self.propose(node, |owner, view| owner.claim_anyway(view, send))?;
        // The answer is the payment, and a client who gets none would take it that nothing was signed.
        if !self.payment(node, cx, &send).is_some_and(|it| it.is_final) && !self.may_show_provisional(node, cx, &send) {
            return Err(Refusal::NotReady);
        }
        self.sign(node, cx, receive)
    }

    /// See [`Owner::repay_optional`]. Call it straight after [`Wallet::review_history`] has said that no work is left.
    pub fn repay(&mut self, node: &mut Node<D>, cx: &mut Context<D>, send: &BlockId) -> Result<BlockId, Refusal> {
        if self.news.is_lost() || node.write_offs.is_awaited(&node.role) {
            return Err(Refusal::NotReady);
        }
        self.sign(node, cx, self.propose(node, |owner, view| owner.repay_optional(view, send))?)
    }

    /// Records the owner's word that she owes nothing for a lost send that she was asked about.
    pub fn decline_debt(&mut self, node: &Node<D>, cx: &mut Context<D>, send: &BlockId) -> Result<(), Refusal> {
        self.account.as_mut().ok_or(Refusal::NotReady)?.owner.review_debts(&*node.role.view());
        let entry = self.propose(node, |owner, _| owner.decline(send))?;
        let account = self.account.as_mut().expect("only an owner proposes");
        account.write(node.role.network(), entry).map_err(|_| Refusal::StorageFull)?;
        cx.note_sync(account.sync());
        cx.has_news = true;
        Ok(())
    }

    /// See [`Owner::maybe_paid`].
    pub fn maybe_paid(&mut self, node: &Node<D>, order: &Order) -> Result<Option<BlockId>, Refusal> {
        self.account.as_mut().ok_or(Refusal::NotReady)?.owner.maybe_paid(&*node.role.view(), order)
    }

    /// Refuses an order that may be a retry of a payment, unless that is the `earlier` one.
    pub fn check_distinct(&mut self, node: &Node<D>, order: &Order, earlier: Option<BlockId>) -> Result<(), Refusal> {
        match self.maybe_paid(node, order)? {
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
    pub fn view<'a>(&'a self, node: &'a Node<D>) -> Option<Box<dyn View + 'a>> {
        self.owner()?;
        Some(node.role.view())
    }

    /// Whether its owner can sign now without a risk of forking that she could have known of.
    pub fn may_sign(&self, node: &Node<D>) -> bool {
        self.readiness(node) == Some(Readiness::Ready) && !self.is_owner_closed(node)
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
    pub fn payment(&self, node: &Node<D>, cx: &Context<D>, id: &BlockId) -> Option<Judgement> {
        let in_lattice = node.full().and_then(|full| full.payment(id));
        let Some(wallet) = node.role.wallet() else { return in_lattice };
        match wallet.view().payment(id) {
            Some(payment) if !in_lattice.is_some_and(|it| it.is_final) => Some(payment.judgement),
            _ => in_lattice
                .filter(|it| it.is_final || self.is_level(node, cx) && !may_have_been_final(node, cx, wallet, id)),
        }
    }

    /// [`Wallet::payment`] for a client. A light wallet that may have forgotten the payment begins to ask a full node, so call again.
    pub fn look_up_payment(&self, node: &mut Node<D>, cx: &mut Context<D>, id: &BlockId) -> Lookup {
        if node.full().is_some()
            && let Some(judgement) = self.payment(node, cx, id)
        {
            return Lookup::Found(judgement);
        }
        let wallet = node.role.wallet_mut();
        let lookup = wallet.map_or(Lookup::Absent, |wallet| wallet.look_up_payment(&cx.clock, *id));
        cx.has_news |= lookup == Lookup::Pending;
        // A full node answers for every send, and not only for its owner's.
        let may_exist = node.has_stand_in() && !self.is_level(node, cx)
            || node.awaits_backlog()
            || self.has_claimed_unheld(node, cx, id);
        let may_lack = may_exist || self.lacks_own_block(node, id) || node.refuses_blocks_of(cx, &id.account);
        if lookup == Lookup::Absent && may_lack { Lookup::Pending } else { lookup }
    }

    /// Whether an id of the owner's account is not held. Any disk may be an old one, and her key may have signed on another
    /// phone, so nothing shows that she never signed it.
    fn lacks_own_block(&self, node: &Node<D>, id: &BlockId) -> bool {
        if self.owner().is_none_or(|owner| owner.address() != id.account) || id.seq == 0 {
            return false;
        }
        let in_lattice = node.lattice_if_full().is_some_and(|lattice| lattice.find(id).is_some());
        !in_lattice && node.role.wallet().is_none_or(|wallet| wallet.held().block(id).is_none())
    }

    /// Does one slice of the work of bringing the owner's history up to date, and makes durable what that shows. Says
    /// whether no work is left. The device must have an owner.
    pub fn review_history(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        self.keep_final(node, cx);
        let NewPayments { listing, needs_sync } = node.role.list();
        let (is_complete, is_durable) = (listing.is_complete, !needs_sync || self.keep_all(node, cx));
        cx.has_news |= cx.failure.is_some();
        let owner = self.owner().expect("only an owner has a history");
        let unclaimed = owner.unclaimed_incomes(&*node.role.view(), &listing);
        self.note_arrivals(node, &unclaimed);
        let owner = &mut self.account.as_mut().expect("it has an owner").owner;
        owner.review_history(&*node.role.view(), listing, is_durable);
        if self.log_for_advice(node) {
            self.sync_signed(cx);
            cx.has_news = true;
        }
        if self.owner().is_some_and(|owner| !owner.unlogged_for_advice().is_empty()) {
            self.mark_unsaved_news(node, cx);
        }
        is_complete && !self.review_unpaid_sales(node, cx)
    }

    /// The owner's page. Call it straight after [`Wallet::review_history`] has said that no work is left.
    pub fn page<'a>(&'a self, node: &'a Node<D>, cx: &Context<D>, limit: Limit) -> Page<'a> {
        let owner = self.owner().expect("only an owner has a page");
        let mut page = Page::new(owner, node.role.view(), limit, self.unknown_sales(node, cx));
        if self.news.is_lost() {
            page.note_lost_warnings();
        }
        if let Some(minute) = node.end_of_selling() {
            page.end_selling(minute, node.network().agency_address());
        }
        page
    }
}

/// Whether a stand-in that is ahead of its lattice may have shown this payment as final, and forgotten it since.
fn may_have_been_final<D: Disk>(node: &Node<D>, cx: &Context<D>, stand_in: &LightWallet, send: &BlockId) -> bool {
    let is_ahead = stand_in.held().last_root() > node.lattice().last_checkpoint().0;
    is_ahead
        && node.payment_behind_stand_in(cx, send).is_some()
        && stand_in.entries().count() < stand_in.view().next_number() as usize
}

/// What the owner does by herself.
impl<D: Disk> Wallet<D> {
    /// Reads the wallet log, and starts the owner afresh from it. The device must have no links.
    pub(crate) fn open_account(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        let mut earlier = None;
        if let Some(mut account) = self.account.take() {
            account.sync()?;
            earlier = Some(account.owner);
        }
        let (mut log, entries) = WalletLog::open(&mut cx.disk, &cx.identity.address())?;
        // The last run may have stopped between writing a block and syncing it.
        log.sync()?;
        let (key, now) = (cx.identity.key.clone(), cx.clock.now());
        let is_caught_up = node.role.view().is_caught_up();
        let mut owner = Owner::open(key, node.role.network(), entries, is_caught_up, now);
        if let Some(earlier) = &mut earlier {
            owner.inherit_chain_state(earlier, is_caught_up, now);
            // A full node is opened again only once it has dropped blocks, and then lists every payment afresh.
            if node.role.wallet().is_some() {
                owner.inherit_history(earlier);
                owner.inherit_unlogged_head(earlier);
            }
        }
        if let (Some(full), true) = (node.full(), node.has_stand_in()) {
            owner.note_losses(full.settled_losses());
            owner.note_unsettled(full.unsettled_payments());
        }
        let (head_queries, reported, has_signed, unsent) = Default::default();
        let synced_head = node.role.view().last_block();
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
            latest: LatestEntries::after(log.unsynced().end),
            log,
            has_signed,
            has_saved: false,
            unlogged_receipts: BTreeMap::new(),
            unsent,
        });
        self.retry_chain_state(node, cx);
        self.log_other_losses(node)?;
        let waiting = node.waiting_receives(cx);
        self.insert_own_blocks(node, cx, None);
        self.review_own_head(node, cx);
        self.note_what_disk_had(node, cx);
        // Her receives come back from the wallet log, but their sends were only in the role's log.
        if earlier.is_none() && (node.dropped_bytes() > 0 || node.waiting_receives(cx) > waiting) {
            self.await_income(node, cx);
        }
        cx.failure.take().map_or(Ok(()), Err)
    }

    /// Gives the owner's blocks to the store that she now reads, and begins her history again. Her comparison goes on.
    pub(crate) fn change_store(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        let (entries, losses) = (self.read_wallet_log(cx)?, node.full().map(Full::settled_losses).unwrap_or_default());
        let unsettled = node.full().map(Full::unsettled_payments).unwrap_or_default();
        let Some(account) = &mut self.account else { return Ok(()) };
        account.owner.change_store(node.role.network(), entries);
        account.owner.note_unsettled(unsettled);
        account.owner.note_losses(losses);
        self.insert_own_blocks(node, cx, None);
        self.review_own_head(node, cx);
        self.renumber_new_payments(node);
        cx.has_news = true;
        Ok(())
    }

    pub(crate) fn read_wallet_log(&mut self, cx: &mut Context<D>) -> io::Result<Vec<LogEntry>> {
        let Some(account) = &mut self.account else { return Ok(Vec::new()) };
        account.sync()?;
        let (log, entries) = WalletLog::open(&mut cx.disk, &cx.identity.address())?;
        account.log = log;
        Ok(entries)
    }

    pub(crate) fn poll_owner(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        self.poll_head_requests(node, cx);
        if self.account.is_none() {
            return;
        }
        self.insert_own_blocks(node, cx, None);
        self.review_own_head(node, cx);
        self.notice_pause(node, cx);
        self.poll_head_query(node, cx);
        self.claim(node, cx);
        self.seek_orders(node, cx);
        self.poll_waits(node, cx);
        self.repeat_lost_payments(node, cx);
        self.record_lost_phones(node, cx);
        self.poll_requests(node, cx);
        self.poll_saved(node, cx);
        self.seek_witnesses(node, cx);
        node.tell_room(cx);
    }

    fn claim(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        self.update_offered_day(cx);
        let (hearsay, claimable) = (self.hearsay(node, cx), node.role.take_claimable());
        node.doubt_replays(cx, &claimable);
        self.note_arrivals(node, &claimable);
        let Some(account) = &mut self.account else { return };
        account.owner.set_today(self.calendar.minute.unwrap_or(0).max(node.ledger_minute()));
        account.owner.poll(&cx.clock, &*node.role.view(), hearsay, claimable);
        account.owner.review_forgotten_orders(&*node.role.view());
        self.poll_earlier_finality(node, cx);
        if self.is_owner_closed(node) {
            return;
        }
        let may_have_more = self.claim_some(node, cx);
        let is_deferred = self.owner().is_some_and(Owner::defers_repaying);
        if may_have_more || !is_deferred && self.repay_due(node, cx) {
            cx.clock.wake_after(Timer::FollowUp);
        }
        if let Some(wallet) = node.role.wallet_mut() {
            wallet.set_claiming(may_have_more);
        }
    }

    /// Repays what is due, as far as the balance goes. Says whether it has stopped early, to let other work go on.
    fn repay_due(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        if self.news.is_lost() || node.write_offs.is_awaited(&node.role) {
            return false;
        }
        node.write_offs.tell_wallet(&mut node.role);
        let mut last = None;
        for _ in 0..CLAIMS_A_FLUSH {
            let repayment = self.account.as_mut().and_then(|account| {
                let (owner, view) = (&mut account.owner, node.role.view());
                last.and_then(|last| owner.top_up_after(&*view, &last)).or_else(|| owner.repay_next(&*view))
            });
            let Some(repayment) = repayment else { return self.declare_unasked(node, cx) };
            if let LogEntry::Signed { block, .. } = &repayment
                && let Some(Purpose::Repays { send, .. }) = block.body.purpose()
            {
                last = Some(send);
            }
            if self.sign(node, cx, repayment).is_err() {
                cx.clock.wake_after(Timer::Retry);
                return false;
            }
        }
        true
    }

    /// Signs receives, or accepts their sends for a batch. Says whether there may be more to do.
    pub(crate) fn claim_some(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        (0..CLAIMS_A_FLUSH).all(|_| self.claim_next(node, cx))
    }

    /// Says whether it has dealt with one.
    fn claim_next(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        let Some(account) = &mut self.account else { return false };
        let Some(receive) = account.owner.claim_next(&cx.clock, &*node.role.view()) else { return false };
        let is_signed = match receive {
            LogEntry::Batched(send) => self.log_batched(node, cx, send).is_ok(),
            _ => self.sign(node, cx, receive).is_ok(),
        };
        if !is_signed {
            cx.clock.wake_after(Timer::Retry);
        }
        is_signed
    }

    /// Lets the owner propose an entry.
    pub(crate) fn propose(
        &self,
        node: &Node<D>,
        propose: impl FnOnce(&Owner, &dyn View) -> Result<LogEntry, Refusal>,
    ) -> Result<LogEntry, Refusal> {
        if self.is_owner_closed(node) {
            return Err(Refusal::Closed);
        }
        propose(self.owner().ok_or(Refusal::NotReady)?, &*node.role.view())
    }

    pub(crate) fn sign(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        entry: LogEntry,
    ) -> Result<BlockId, Refusal> {
        self.check_if_agencys_send(node, cx, &entry)?;
        let is_receive = matches!(&entry, LogEntry::Signed { block, .. } if block.source_id().is_some());
        let id = self.log_signed(node, cx, entry)?;
        self.insert_own_blocks(node, cx, Some(id));
        if is_receive && node.full().is_some() {
            node.late_blocks.add(cx.clock.now(), id);
        }
        Ok(id)
    }

    /// A power cut may keep any write and drop any other, so each of these is durable before the next is written:
    /// the block's past, its entry in the wallet log, and the block in the role's log. Otherwise recovery could find a
    /// receive without its send, or a payment without the key that stops a retry from paying again.
    pub(crate) fn log_signed(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        entry: LogEntry,
    ) -> Result<BlockId, Refusal> {
        let LogEntry::Signed { block, .. } = &entry else { unreachable!("the owner proposes only blocks") };
        if self.is_guard_unwritable() {
            return Err(Refusal::StorageFull);
        }
        // The past of a block in the wallet log was synced before it.
        let last = self.owner().and_then(Owner::last_logged);
        let extends_last = matches!(block.body, Body::Send { .. }) && block.prev_id() == last;
        if !extends_last && !node.role.is_durable() {
            self.keep_all(node, cx);
        }
        let (network, id) = (node.role.network(), node.role.network().id(block));
        let account = self.account.as_mut().expect("only an owner signs");
        account.owner.note_new_block(&*node.role.view(), id, block);
        let mut entries = account.owner.unlogged_for_advice();
        entries.extend(account.owner.entries_before(&*node.role.view(), block));
        entries.push(entry);
        for entry in entries {
            if !cx.is_sound() || account.write(network, entry).is_err() {
                return Err(Refusal::StorageFull);
            }
        }
        (account.has_signed, cx.has_news) = (true, true);
        Ok(id)
    }

    /// Gives the role the owner's blocks that it lacks. `signed` is a new one that the neighbours should hear of.
    pub(crate) fn insert_own_blocks(&mut self, node: &mut Node<D>, cx: &Context<D>, signed: Option<BlockId>) {
        let Some(account) = &mut self.account else { return };
        account.owner.insert_own_blocks(|run, source| node.role.insert_own_run(cx, run, source));
        node.role.finish_inserting(signed);
    }

    /// Records the receipts that a full disk has held up, and the payments that the ledger has anchored.
    fn poll_saved(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        for (id, witness) in std::mem::take(&mut account.unlogged_receipts).into_iter().rev() {
            self.note_confirmed(node, cx, id, witness);
        }
        while let Some(entry) = self.owner().and_then(|owner| owner.anchored_entry(&*node.role.view())) {
            if !self.record_saved(node, cx, entry) {
                break;
            }
        }
    }

    /// Whether the disk has had no room to record a witness's receipt.
    pub fn has_unlogged_receipts(&self) -> bool {
        self.account.as_ref().is_some_and(|account| !account.unlogged_receipts.is_empty())
    }

    /// A payment is saved only once the log says so. Returns false if there is no room for that yet.
    pub(crate) fn record_saved(&mut self, node: &Node<D>, cx: &mut Context<D>, entry: LogEntry) -> bool {
        let LogEntry::Saved { id, witness, .. } = entry else { unreachable!("no other entry saves a payment") };
        let account = self.account.as_mut().expect("only an owner has payments");
        if account.append(&entry).is_err() {
            account.unlogged_receipts.insert(id, witness);
            cx.clock.wake_after(Timer::Retry);
            return false;
        }
        account.has_saved = true;
        cx.actions.extend(account.owner.record(node.role.network(), entry).into_iter().map(Action::Saved));
        true
    }

    /// Whether its owner's account is known to be closed. It then signs nothing, and enrols nobody.
    pub fn is_owner_closed(&self, node: &Node<D>) -> bool {
        self.owner().is_some_and(|owner| node.is_closed(&owner.address()))
    }
}

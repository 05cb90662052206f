//! Which payments are new to a stallholder's request.
//!
//! A payment answers at most one request, and only one that was opened before the payment first reached any disk of the
//! payee's. A note cannot prove that, since a payer can sign a new note for an old send. Any start may be from an old or an
//! empty disk, so nothing is judged until the wallet is ready to sign, when it has the receives of its earlier disks. A
//! payment may be old if another disk has claimed it, or it is dated by a day which no request of this run has offered.
//!
//! The wallet log numbers each arrival, and a request records the next number when it is opened. So a restart does not
//! change which payments are new to it. The wallet log has each answer too, since no peer could give one back.

mod open;
mod serving;

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Day};
use kestrel_store::{ACTIVE_LOG, Disk, Error, File};
use kestrel_wallet::date::Date;
use kestrel_wallet::history::{Direction, Stage};
use kestrel_wallet::note::{Note, RequestName, SignedNote};
use kestrel_wallet::{LogEntry, Refusal, View};

use self::open::OpenRequests;
pub use self::open::TillSale;
use crate::{Context, Node, Wallet};

/// A request looks at so many of the payments that came before it, since a customer may have paid early.
const EARLIER_INCOMES: usize = 50;

pub(crate) struct Requests<F> {
    open: OpenRequests<F>,
    /// Whether the owner could sign at the last flush, and all that had come until then has its arrival.
    was_ready: bool,
    /// Whether a full node had run in this folder before this start.
    has_block_log: bool,
}

/// A payment to the owner, as one open request sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Income {
    /// Its send.
    pub id: BlockId,
    /// How much.
    pub cents: u64,
    /// The request that its note names.
    pub names: Option<RequestName>,
    /// The request that it has answered.
    pub answered: Option<RequestName>,
    /// If it is rejected, the cents that were recovered.
    pub recovered: Option<u64>,
    /// Whether the owner has given it back.
    pub is_refunded: bool,
    /// Whether it makes good a rejected answer to the request.
    pub repays_a_part: bool,
    /// Whether it reached this disk after the request was opened.
    pub is_since_opening: bool,
    /// Whether it may answer the request.
    pub novelty: Novelty,
}

/// Whether a payment may have bought something before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Novelty {
    /// It came after the request was opened, and nothing suggests that the owner has had it on another disk.
    New,
    /// The same, but the wallet may yet learn of a receive that another disk has signed.
    NotKnownYet,
    /// A payment from before a lost disk would look the same. It names the request, and both date from while the wallet was
    /// catching up. Or it is dated by the day, and the device has restarted since the request was opened.
    ForOwnerToSay,
    /// It may have come before.
    MaybeOld,
}

impl<F: File> Requests<F> {
    pub fn read(disk: &mut impl Disk<File = F>, owner: &Address) -> Result<Self, Error> {
        let has_block_log = disk.names()?.iter().any(|name| name == ACTIVE_LOG);
        Ok(Self { open: OpenRequests::read(disk, owner)?, was_ready: false, has_block_log })
    }

    pub fn is_open(&self, name: RequestName) -> bool {
        self.open.get(name).is_some()
    }
}

/// Call each of these straight after [`Wallet::review_history`] has said that no work is left.
impl<D: Disk> Wallet<D> {
    /// Opens a request durably, unless that has been done in this run. Says whether it has.
    pub fn open_request(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        name: RequestName,
    ) -> Result<bool, Refusal> {
        self.open_or_resume(node, cx, name, None)
    }

    /// [`Wallet::open_request`] for a client that will call [`Wallet::serve`] before it shows an answer.
    pub fn open_sale(&mut self, node: &mut Node<D>, cx: &mut Context<D>, sale: TillSale) -> Result<bool, Refusal> {
        self.open_or_resume(node, cx, RequestName::of_key(sale.key.as_bytes()), Some(sale))
    }

    fn open_or_resume(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        name: RequestName,
        sale: Option<TillSale>,
    ) -> Result<bool, Refusal> {
        if let Some(wallet) = node.role.wallet_mut() {
            wallet.note_till(cx.clock.now());
        }
        if self.requests.open.resume(name) {
            return Ok(true);
        }
        if self.requests.is_open(name) {
            return Ok(false);
        }
        let is_catching_up = !self.may_sign(node);
        // No restart may take back an arrival that came before the request.
        self.log_for_advice(node);
        let Some(account) = &mut self.account else { return Ok(false) };
        if !account.owner.unlogged_for_advice().is_empty() {
            return Err(Refusal::StorageFull);
        }
        let (open, next_arrival) = (&mut self.requests.open, account.owner.next_arrival());
        let written = account.sync().and_then(|()| open.open(&mut cx.disk, name, next_arrival, is_catching_up, sale));
        if cx.note_written(written) { Ok(false) } else { Err(Refusal::StorageFull) }
    }

    /// The payments to the owner that name a request, have answered it, or came since or just before it was opened.
    /// Oldest first. There are none unless the request is open.
    pub fn incomes_for(&self, node: &Node<D>, request: RequestName) -> Vec<Income> {
        let (Some(owner), Some(opening)) = (self.owner(), self.requests.open.get(request)) else { return Vec::new() };
        let view = node.role.view();
        let later = owner.arrivals_from(opening.first_arrival).filter_map(|send| view.number_of(send));
        let mut numbers = BTreeSet::from_iter(later);
        let incomes = owner.history().entries().iter().rev().filter(|(_, entry)| entry.direction == Direction::In);
        let others = incomes.map(|(number, _)| *number).filter(|number| !numbers.contains(number));
        numbers.extend(Vec::from_iter(others.take(EARLIER_INCOMES)));
        numbers.extend(self.sends_about(request).iter().filter_map(|send| view.number_of(send)));
        numbers.into_iter().filter_map(|number| self.income(node, &*view, request, number)).collect()
    }

    /// The payments to the owner that name a request, or have answered it.
    fn sends_about(&self, request: RequestName) -> Vec<BlockId> {
        [self.notes.sends_naming(request), self.answers_to(request)].concat()
    }

    fn income(&self, node: &Node<D>, view: &dyn View, request: RequestName, number: u32) -> Option<Income> {
        let (owner, opening) = (self.owner()?, self.requests.open.get(request)?);
        let (entry, payment) = (owner.history().entries().get(&number)?, view.listed(number)?);
        // Any other repayment is for goods that she has handed over already.
        let is_rejected_part = |send: BlockId| {
            let part = view.number_of(&send).and_then(|number| owner.history().entries().get(&number));
            self.answered(&send) == Some(request) && part.is_some_and(|it| it.state.stage() == Stage::Rejected)
        };
        let repays_a_part = payment.repays.is_some_and(|repays| is_rejected_part(repays.send));
        let buys_nothing =
            payment.refunds.is_some() || payment.is_inheritance() || payment.repays.is_some() && !repays_a_part;
        if entry.direction != Direction::In || buys_nothing {
            return None;
        }
        let id = view.id_of(number);
        let names = self.note(&id).and_then(|note| note.request);
        let is_for_request = names == Some(request) || repays_a_part;
        let (arrived, rank) = (owner.arrived(&id), owner.own_claims().rank(&id));
        let is_since_opening = self.requests.open.came_after(opening, &id.hash, arrived.map(|it| it.number), rank);
        // Up to folder format 10 that was not recorded, so it may have.
        let came_while_catching_up = arrived.is_none_or(|arrived| arrived.was_catching_up);
        let is_rejected = entry.state.stage() == Stage::Rejected;
        // She never claims a payment that moves nothing, so no receive would show that a lost disk has listed it.
        let leaves_no_trace = is_rejected && entry.state.moved == 0;
        let may_be_accepted = owner.may_have_accepted_before(view, &id);
        // An earlier run may have offered its day in this very request, and only the date then speaks against it.
        let may_have_offered_day = opening.is_from_earlier_run && payment.minute.and_then(Day::of_send).is_some();
        let is_claimed_elsewhere = payment.claimed_at.is_some() && rank.is_none();
        let was_claimed_before = is_claimed_elsewhere || may_be_accepted && !may_have_offered_day;
        let needs_name = leaves_no_trace || came_while_catching_up;
        let novelty = if !is_since_opening || was_claimed_before || needs_name && !is_for_request {
            Novelty::MaybeOld
        } else if !self.may_sign(node) {
            Novelty::NotKnownYet
        } else if may_be_accepted || came_while_catching_up && opening.was_catching_up {
            Novelty::ForOwnerToSay
        } else {
            Novelty::New
        };
        let answered = self.answered(&id);
        let recovered = if is_rejected { Some(entry.state.moved) } else { None };
        let (cents, is_refunded) = (entry.cents, owner.refund_of(view, &id).is_some());
        Some(Income { id, cents, names, answered, recovered, is_refunded, repays_a_part, is_since_opening, novelty })
    }

    /// Makes a payment an answer to a request, if it is new and has answered no other. Says whether it is one now.
    pub fn answer_request(
        &mut self,
        node: &Node<D>,
        cx: &mut Context<D>,
        request: RequestName,
        send: &BlockId,
    ) -> Result<bool, Refusal> {
        if let Some(answered) = self.answered(send) {
            return Ok(answered == request);
        }
        let Some(number) = node.role.view().number_of(send) else { return Ok(false) };
        let income = self.income(node, &*node.role.view(), request, number);
        if !income.is_some_and(|income| matches!(income.novelty, Novelty::New | Novelty::ForOwnerToSay)) {
            return Ok(false);
        }
        let account = self.account.as_mut().ok_or(Refusal::NotReady)?;
        account.write(node.role.network(), LogEntry::Answered(*send, request)).map_err(|_| Refusal::StorageFull)?;
        account.owner.note_change(number);
        cx.has_news = true;
        cx.note_sync(account.sync());
        Ok(true)
    }

    /// The request that a payment to the owner has answered.
    pub fn answered(&self, send: &BlockId) -> Option<RequestName> {
        self.owner()?.answers().get(send).or(self.notes.earlier_answers.get(send)).copied()
    }

    /// The payments that have answered a request.
    pub fn answers_to(&self, request: RequestName) -> Vec<BlockId> {
        let Some(owner) = self.owner() else { return Vec::new() };
        let answers = owner.answers().iter().chain(&self.notes.earlier_answers);
        let sends = BTreeSet::from_iter(answers.filter(|(_, it)| **it == request).map(|(send, _)| *send));
        sends.into_iter().collect()
    }

    /// Copies the answers of an earlier folder format to the wallet log, as far as there is room.
    fn log_earlier_answers(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let mut has_written = false;
        while let Some(earlier) = self.notes.earlier_answers.first_entry() {
            if !account.owner.answers().contains_key(earlier.key()) {
                if account.write(node.role.network(), LogEntry::Answered(*earlier.key(), *earlier.get())).is_err() {
                    break;
                }
                has_written = true;
            }
            earlier.remove();
        }
        if has_written {
            cx.note_sync(account.sync());
        }
    }

    /// The note of a payment from or to the owner.
    pub fn note(&self, send: &BlockId) -> Option<&Note> {
        self.notes.get(send)
    }

    /// Signs a note for one of the owner's payments and sends it to the payee, unless that payment has a note.
    pub fn send_note(&mut self, node: &Node<D>, cx: &mut Context<D>, note: Note) {
        self.notes.send(SignedNote::sign(node.role.network(), &cx.identity.key, note));
        cx.has_news = true;
    }

    /// The time by which her trade is dated, if the device has been told any.
    fn minute(&self, node: &Node<D>) -> Option<u32> {
        Some(Date::of(self.calendar.minute?, node.state_root().map(|root| root.minute), None).minute)
    }

    /// Gives an arrival to those of these sends that are new to this disk.
    pub(crate) fn note_arrivals(&mut self, node: &Node<D>, sends: &[BlockId]) {
        if sends.is_empty() {
            return;
        }
        let is_catching_up = !self.requests.was_ready || !self.may_sign(node);
        // A clock that has been reset must not date a late sale before the end.
        let minute = self.minute(node).max(node.end_of_selling());
        if let Some(account) = &mut self.account {
            account.owner.note_arrivals(&*node.role.view(), sends, minute, is_catching_up);
        }
    }

    /// A payment that moves nothing arrives only when the history is reviewed, so that is done as soon as her readiness changes.
    pub(crate) fn poll_requests(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let is_ready = self.may_sign(node);
        if self.requests.was_ready != is_ready && (self.requests.open.is_empty() || self.review_history(node, cx)) {
            self.requests.was_ready = is_ready;
        }
    }

    /// Sends and stores the notes, and tells the history of each payment that has got one.
    pub(crate) fn poll_notes(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        for payee in self.notes.take_enrolled() {
            if let Some(wallet) = node.role.wallet_mut() {
                wallet.note_enrolled(payee);
            }
        }
        let edited = self.notes.take_edited();
        if let Some(account) = &mut self.account {
            for number in edited.iter().filter_map(|send| node.role.view().number_of(send)) {
                account.owner.note_change(number);
            }
        }
        self.log_earlier_answers(node, cx);
        // Only a light wallet's history ends. A stand-in, a store that is being refilled, and a light wallet in a full node's
        // folder each lack payments that the owner will be shown again, so there the wallet log decides too.
        let history_ends = node.light_wallet().is_some() && !self.requests.has_block_log && self.may_sign(node);
        let owner = self.account.as_ref().map(|account| &account.owner);
        let is_needed = |send: &BlockId| {
            let is_logged = owner.is_some_and(|owner| owner.has_logged_payment(send));
            is_logged && !history_ends
                || node.role.view().payment(send).is_some()
                || node.full().is_some_and(|full| full.lattice.find(send).is_some())
        };
        self.notes.poll(cx, node.role.network(), is_needed);
    }
}

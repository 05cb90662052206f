//! Making a payment, and asking how one stands.

use std::time::{Duration, SystemTime};

use kestrel_device::{Device, Lookup};
use kestrel_lattice::debts::Owing;
use kestrel_lattice::{Address, Amount, BlockId, Hash, Verdict};
use kestrel_proof::Judgement;
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use kestrel_wallet::note::{Note, RequestName, Sale, Words};
use serde::Serialize;
use utoipa::ToSchema;

use crate::awake::{self, Stopwatch};
use crate::text::{optional_text, text};
use crate::{Clock, Error, LockedOrder, Phone, SystemClock, await_witness};

/// A call waits this long for a light wallet to get another device's answer,
pub(super) const WAIT_FOR_ANSWER: Duration = Duration::from_secs(2);
/// and looks for that answer this often.
pub(super) const ASK_AGAIN: Duration = Duration::from_millis(25);

/// On lossy links, about one look-up of a payment in 2,000 takes over 2 s.
const WAIT_FOR_LOOK_UP: Duration = Duration::from_secs(4);

/// An order to pay.
#[derive(Debug, Clone)]
pub struct Order<'a> {
    /// The idempotency key. One key never signs two payments, across crashes too. Store it before the first call.
    pub key: &'a [u8],
    /// The payee.
    pub to: Address,
    /// How much.
    pub amount: Amount,
    /// After [`Refusal::MaybePaid`], the payment that it named, if the owner knows that this is a different one.
    pub distinct_from: Option<BlockId>,
    /// The [name](crate::Request::name) of the request that it answers.
    pub request: Option<RequestName>,
    /// What the payer says to the payee. With these or a request, the payment gets a note. A retry does not change that.
    pub words: Words,
}

impl<'a> Order<'a> {
    /// An order with no note.
    pub fn new(key: &'a [u8], to: Address, amount: Amount) -> Self {
        Self { key, to, amount, distinct_from: None, request: None, words: Words::default() }
    }
}

/// How a payment stands.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Payment {
    /// `ADDRESS.SEQ.HASH`.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// Whether a second device has it on its disk. Known only to the payer's device.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved: Option<bool>,
    /// `waiting`, `applied`, or one of the rejections: `lost` and `unfunded`.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub verdict: Verdict,
    /// The verdict that the owner's page shows. Where `verdict` is `waiting` on a light wallet, it may be a certified node's.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub shown: Verdict,
    /// Whether the verdict can no longer flip.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// Whether a backlog that has yet to arrive may reject it, or money that it needs. That is a neighbour's word, and no proof.
    pub disputed: bool,
    /// The cents that it took from the payer for the payee: all of it if `applied`, and what was recovered if `unfunded`.
    pub moved: u64,
    /// If it is rejected, the cents that its payee has yet to get.
    pub owed: u64,
    /// The part of `owed` that the payer's wallet pays as soon as it can. The rest is excused, or is not final yet.
    pub due: u64,
    /// If it is rejected, the cents that repayments or a retry have moved in its place.
    pub repaid: u64,
    /// If it is a repayment, the id of the rejected payment that it makes good. It then buys nothing.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub repays: Option<BlockId>,
    /// Set in every answer about an order, if an earlier release paid it with no proof that the payee is enrolled, and
    /// none has come since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payee_unchecked: Option<bool>,
}

impl Payment {
    /// One that is provisional and unopposed says nothing of any checkpoint, and need not wait for those to be synced.
    fn may_rest_on_finality(&self) -> bool {
        let is_rejected = |verdict| !matches!(verdict, Verdict::Applied | Verdict::Waiting);
        self.is_final || self.disputed || is_rejected(self.verdict) || is_rejected(self.shown)
    }
}

impl Phone {
    /// Pays from the owner's account, or returns the payment that this order's key has signed before.
    ///
    /// It waits up to 2 s for a witness. A payment that is not `saved` by then is signed all the same.
    pub async fn pay(&self, order: Order<'_>) -> Result<Payment, Error> {
        if order.request.is_some() && order.to == self.owner {
            return Err(Error::OwnRequest);
        }
        let locked = LockedOrder::new("pay", &(order.key, order.to, order.amount, order.request));
        let (request, words, time) = (order.request, order.words.clone(), seconds_of(&*self.clock));
        let Some(mut permit) = self.pin.try_permit(locked) else {
            // A retry signs no payment.
            return self.find_order(order).await?.ok_or_else(|| self.pin.refuse(locked).into());
        };
        let (earlier, order) = (order.distinct_from, self.dated(order));
        let saved = self.handle.saved();
        let sign = move |device: &mut Device<Folder>| {
            let is_repeat = already_paid(device, &order, request)?.is_some();
            let id = device.pay_request(&order, earlier, request)?;
            send_note(device, Note { send: id, payee: order.to, request, time, words });
            let payment = if is_repeat { describe_repeat(device, &id) } else { describe_paid(device, &id) };
            Ok((id, payment, payee_unchecked(device, &order)))
        };
        let pay = move |device: &mut Device<Folder>| {
            let paid = sign(device);
            match &paid {
                Ok((_, Ok(payment), _)) if !payment.may_rest_on_finality() => {}
                Err(Refusal::Checking | Refusal::CheckingPayee | Refusal::UncheckedPayee) => {}
                _ => _ = device.keep_final(),
            }
            paid
        };
        let (began, mut is_reviewed) = (Stopwatch::start(), false);
        let (id, payment, payee_unchecked) = loop {
            match permit.use_for(self.handle.order(pay.clone())).await? {
                // With no neighbour, no voucher is on its way.
                Err(refusal @ Refusal::UncheckedPayee)
                    if self.handle.with(|device| device.peers().len()).await? == 0 =>
                {
                    return Err(refusal.into());
                }
                Err(Refusal::Checking | Refusal::CheckingPayee | Refusal::UncheckedPayee)
                    if began.elapsed() < WAIT_FOR_ANSWER =>
                {
                    awake::sleep(ASK_AGAIN).await
                }
                Err(refusal) if may_overlook_refund(&refusal) && !is_reviewed => {
                    self.reviewed(|_| ()).await?;
                    is_reviewed = true;
                }
                paid => break paid?,
            }
        };
        let mut payment = payment?;
        if payment.saved != Some(true) {
            // Asking the device again would wait for whatever it syncs next.
            if await_witness(saved, id).await {
                payment.saved = Some(true);
            } else {
                payment = self.describe_signed(id).await?;
            }
        }
        Ok(Payment { payee_unchecked, ..payment })
    }

    /// The payment that this order's key has signed, if any. It signs no payment, and refuses an order that may be
    /// paid already just as [`Phone::pay`] would. It sends the payment's note if a crash has lost that.
    pub async fn find_order(&self, order: Order<'_>) -> Result<Option<Payment>, Error> {
        let (words, time) = (order.words.clone(), seconds_of(&*self.clock));
        let (request, distinct_from, order) = (order.request, order.distinct_from, self.dated(order));
        let find = move |device: &mut Device<Folder>| {
            if let Some(id) = already_paid(device, &order, request)? {
                restore_note(device, Note { send: id, payee: order.to, request, time, words });
                let payee_unchecked = payee_unchecked(device, &order);
                return Ok(Some(Payment { payee_unchecked, ..describe_repeat(device, &id)? }));
            }
            if let Some(request) = request {
                device.check_sale(&order, distinct_from, &Sale { payee: order.to, request })?;
            }
            device.check_distinct(&order, distinct_from)?;
            Ok(None)
        };
        match self.handle.with(find.clone()).await? {
            Err(Error::Refused(refusal)) if may_overlook_refund(&refusal) => self.reviewed(find).await?,
            found => found,
        }
    }

    /// How a payment stands that this call has signed. Every error says that it is signed.
    pub(super) async fn describe_signed(&self, id: BlockId) -> Result<Payment, Error> {
        self.handle.with(move |device| describe_paid(device, &id)).await.map_err(|_| Error::PaidButStopped)?
    }

    /// How any payment stands. None if this device holds no such payment.
    pub async fn payment(&self, id: BlockId) -> Result<Option<Payment>, Error> {
        if self.await_look_up(id).await?.is_some() {
            self.await_other_ledger_processes(id).await?;
        }
        let payment = self.handle.with(move |device| match device.look_up_payment(&id) {
            Lookup::Found(judgement) if device.may_tell_verdict(&id, judgement) => {
                describe(device, &id, judgement).map(Some).ok_or(Error::NotDurable)
            }
            Lookup::Found(_) if device.has_lost_touch() => Err(Error::ClosedBeforeFinal),
            Lookup::Absent if device.may_answer_look_ups() => Ok(None),
            Lookup::Pending if device.may_answer_look_ups() => Err(Error::LookingUp),
            _ => Err(Error::NotCaughtUp),
        });
        payment.await?
    }

    /// A ledger denies no payment that another of its processes may have made final, so it first asks the notaries.
    async fn await_other_ledger_processes(&self, id: BlockId) -> Result<(), Error> {
        let ask =
            |device: &mut Device<Folder>| if device.may_answer_look_ups() { device.ask_whether_level() } else { None };
        let Some(question) = self.handle.with(ask).await? else { return Ok(()) };
        let is_known = move |device: &Device<Folder>| device.is_level_since(question) || device.payment(&id).is_some();
        let news = self.handle.watch(is_known);
        if !self.handle.with(move |device| is_known(device)).await? {
            awake::timeout(WAIT_FOR_LOOK_UP, news).await.and_then(Result::ok).ok_or(Error::NotCaughtUp)?;
        }
        Ok(())
    }

    /// Waits a short while for a light wallet to look up a payment that its history lacks. None if the device holds it.
    pub(super) async fn await_look_up(&self, id: BlockId) -> Result<Option<Lookup>, Error> {
        let look = move |device: &mut Device<Folder>| {
            let lookup = if device.payment(&id).is_some() { None } else { Some(device.look_up_payment(&id)) };
            (lookup, device.may_answer_look_ups() && device.route().is_some())
        };
        let began = Stopwatch::start();
        loop {
            match self.handle.with(look).await? {
                (Some(Lookup::Pending), true) if began.elapsed() < WAIT_FOR_LOOK_UP => awake::sleep(ASK_AGAIN).await,
                (lookup, _) => return Ok(lookup),
            }
        }
    }

    fn dated(&self, Order { key, to, amount, .. }: Order<'_>) -> kestrel_wallet::Order {
        kestrel_wallet::Order { request: hash_of_key(key), to, amount, minute: minute_of(&*self.clock) }
    }
}

/// The system's time of day, in minutes since 1970.
pub fn minute() -> u32 {
    minute_of(&SystemClock)
}

pub(crate) fn minute_of(clock: &dyn Clock) -> u32 {
    u32::try_from(seconds_of(clock) / 60).unwrap_or(u32::MAX)
}

fn seconds_of(clock: &dyn Clock) -> u64 {
    clock.calendar().duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

/// What a device knows a client's key by.
pub fn hash_of_key(key: &[u8]) -> Hash {
    Hash(blake3::hash(key).into())
}

/// The send that an order's key has signed. It must not pass for the payment of a request that it was not signed for.
fn already_paid(
    device: &Device<Folder>,
    order: &kestrel_wallet::Order,
    request: Option<RequestName>,
) -> Result<Option<BlockId>, Refusal> {
    let Some(id) = device.already_paid(order)? else { return Ok(None) };
    // Only its note names the request of a send from before folder format 10.
    let paid = device.owner().and_then(|owner| owner.request_of(&id)).or_else(|| device.note(&id)?.request);
    if request.is_some() && request != paid { Err(Refusal::KeyReused) } else { Ok(Some(id)) }
}

/// Whether a refusal counts earlier payments towards a request. A full node knows their refunds only once it has reviewed its history.
fn may_overlook_refund(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::RequestPaid(_) | Refusal::RequestUnread(_) | Refusal::OverRequest { .. })
}

fn send_note(device: &mut Device<Folder>, note: Note) {
    if note.request.is_some() || !note.words.as_str().is_empty() {
        device.send_note(note);
    }
}

/// A crash can keep a payment and lose its note. Without the PIN, a note names only the request that the payment was signed for.
fn restore_note(device: &mut Device<Folder>, note: Note) {
    if device.owner().is_some_and(|owner| owner.request_of(&note.send) == note.request) {
        send_note(device, note);
    }
}

fn payee_unchecked(device: &Device<Folder>, order: &kestrel_wallet::Order) -> Option<bool> {
    if device.is_paid_unchecked(order) { Some(true) } else { None }
}

/// The payment that a key has signed before. It may have been shown as final on a later disk than this one.
fn describe_repeat(device: &mut Device<Folder>, id: &BlockId) -> Result<Payment, Error> {
    let payment = describe_paid(device, id)?;
    if device.may_tell_verdict(id, device.payment(id).unwrap_or(Judgement::WAITING)) {
        Ok(payment)
    } else {
        Err(Error::PaidButNotCaughtUp)
    }
}

pub(super) fn describe_paid(device: &mut Device<Folder>, id: &BlockId) -> Result<Payment, Error> {
    // A payment of ours is not in the lattice while a damaged log is being repaired.
    describe(device, id, device.payment(id).unwrap_or(Judgement::WAITING)).ok_or(Error::PaidButNotDurable)
}

/// None if it is final, and a full disk keeps that from being durable.
pub(super) fn describe(device: &mut Device<Folder>, id: &BlockId, judgement: Judgement) -> Option<Payment> {
    let Judgement { verdict, is_final, moved } = judgement;
    if is_final && !device.keep_final() {
        return None;
    }
    let (Owing { owed, due, repaid }, repays) = device.debt_of(id);
    Some(Payment {
        id: *id,
        saved: device.is_saved(id),
        verdict,
        shown: device
            .owners_wallet()
            .and_then(|wallet| wallet.confirmed_verdict(id))
            .filter(|_| !is_final)
            .map_or(verdict, |it| it.verdict),
        is_final,
        disputed: !is_final && device.is_in_dispute(id),
        moved,
        owed,
        due,
        repaid,
        repays,
        payee_unchecked: None,
    })
}

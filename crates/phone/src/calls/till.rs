//! A request that is open at the stall, and the payments that answer it.
//!
//! A payment counts towards a request if it is new and its note names that request, until the amount is reached. The owner
//! may count any other new payment by hand. No clock plays a part. Only money that the owner still has pays for a sale, and
//! [`Till::paid_by`] alone adds that up.

use kestrel_device::{Device, Income, Novelty, TillSale};
use kestrel_lattice::{Amount, BlockId};
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use kestrel_wallet::history::{Advice, Stage};
use kestrel_wallet::note::RequestName;
use serde::Serialize;
use utoipa::ToSchema;

use super::serving::check_key;
use crate::text::{optional_text, text};
use crate::view::View;
use crate::{Error, HistoryEntry, Phone};

/// A request that is open, and how far it has been paid.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct OpenRequest {
    /// False on the first call, and on the first after a restart.
    pub was_open: bool,
    /// The payments that count towards it, oldest first. They count towards no other request, across restarts too.
    pub payments: Vec<HistoryEntry>,
    /// The amounts of those that are neither rejected nor refunded, and what was recovered of rejected parts, in cents.
    pub paid: u64,
    /// Once they reach the amount, whether to hand over the goods. It is the worst advice on any of them, and at best
    /// `risky` if they are more than was asked for. It is `refuse` if the payment that completed the amount is rejected,
    /// or if refunds have left less than the amount.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub advice: Option<Advice>,
    /// The payments that do not count, but may be this customer's, oldest first. Point them out to the owner.
    pub arrivals: Vec<Arrival>,
    /// Those of which the wallet can say nothing until it has caught up. While there is one, do not call the request unpaid.
    pub unchecked: Vec<UncheckedArrival>,
}

/// A payment to the owner that may be meant for a request, and that the wallet cannot judge until it has caught up.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct UncheckedArrival {
    /// The id of its send.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// In cents.
    pub amount: u64,
    /// Whether it came before this request was opened, and names another.
    pub is_for_earlier_request: bool,
}

/// A payment to the owner that may be meant for a request, and does not count towards it.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Arrival {
    /// The id of its send.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// In cents.
    pub amount: u64,
    /// The payer's clock, in seconds since 1970.
    pub time: Option<u64>,
    /// The payment as in the history, except that its advice is at best `risky`. While the wallet is catching up, and
    /// cannot tell yet whether the payment is new, that is `wait`.
    pub payment: HistoryEntry,
    /// If so, it only fails to name the request, or `came_after_a_start`, and the owner may count it. If not, it may have
    /// bought something before.
    pub is_new: bool,
    /// Whether only a recent start keeps the wallet from telling that it is new, since its disk may be an old one.
    pub came_after_a_start: bool,
}

impl Phone {
    /// Opens a request under a random key of the caller's, unless it is open, and says how far it has been paid. Call it
    /// before showing [`Phone::request`], and again after each change. Without an amount, any one payment answers it.
    pub async fn open_request(&self, key: &[u8], amount: Option<Amount>) -> Result<OpenRequest, Error> {
        let till = Till::new(key, amount);
        self.follow_till(till, move |device| device.open_request(till.name)).await
    }

    /// [`Phone::open_request`] for a client that calls [`Phone::serve_request`] before it shows an answer. Until one does,
    /// the sale's payments name it as their `unfinished_sale`.
    pub async fn open_sale(&self, key: &str, amount: Option<Amount>) -> Result<OpenRequest, Error> {
        check_key(key.as_bytes())?;
        let sale = TillSale { key: key.into(), amount };
        self.follow_till(Till::new(key.as_bytes(), amount), move |device| device.open_sale(sale.clone())).await
    }

    /// `open` opens the request, and says whether it was open.
    async fn follow_till<F>(&self, till: Till, open: F) -> Result<OpenRequest, Error>
    where
        F: Fn(&mut Device<Folder>) -> Result<bool, Refusal> + Send + 'static,
    {
        let count = move |device: &mut Device<Folder>| {
            let was_open = open(device)?;
            till.count_named_payments(device)?;
            Ok::<_, Refusal>((was_open, device.answers_to(till.name), till.uncounted(device)))
        };
        let (was_open, answers, uncounted) = self.reviewed(count).await??;
        let describe = move |view: View<'_>| {
            let Counted { payments, paid, advice } = till.add_up(&view, &answers)?;
            let (mut arrivals, mut unchecked) = (Vec::new(), Vec::new());
            for income in &uncounted {
                let Some(number) = view.page.number_of(&income.id) else { continue };
                match view.payment(number) {
                    Ok(payment) => arrivals.push(Arrival::of(payment, income.novelty)),
                    Err(_) => {
                        let is_for_earlier_request =
                            !income.is_since_opening && income.names.is_some_and(|name| name != till.name);
                        unchecked.push(UncheckedArrival {
                            id: income.id,
                            amount: income.cents,
                            is_for_earlier_request,
                        });
                    }
                }
            }
            Ok(OpenRequest { was_open, advice, payments, paid, arrivals, unchecked })
        };
        self.look(describe).await?
    }

    /// Counts a new arrival towards a request that it does not name, once the owner knows that it is this customer's.
    pub async fn answer_request(&self, key: &[u8], send: BlockId) -> Result<(), Error> {
        let name = RequestName::of_key(key);
        let is_answer = self.reviewed(move |device| device.answer_request(name, &send)).await??;
        if is_answer { Ok(()) } else { Err(Error::NotAnAnswer) }
    }
}

impl Arrival {
    fn of(mut payment: HistoryEntry, novelty: Novelty) -> Self {
        if matches!(payment.advice, Some(Advice::Accept | Advice::Earlier)) {
            payment.advice = Some(if novelty == Novelty::NotKnownYet { Advice::Wait } else { Advice::Risky });
        }
        let came_after_a_start = novelty == Novelty::ForOwnerToSay;
        let is_new = novelty == Novelty::New || came_after_a_start;
        Self { id: payment.id, amount: payment.amount, time: payment.time, payment, is_new, came_after_a_start }
    }
}

/// The rules for one request.
#[derive(Clone, Copy)]
pub(super) struct Till {
    pub name: RequestName,
    /// In cents.
    asked: Option<u64>,
}

/// The fields of an [`OpenRequest`] that say how far it has been paid.
pub(super) struct Counted {
    payments: Vec<HistoryEntry>,
    paid: u64,
    pub advice: Option<Advice>,
}

/// What a sale's sum needs to know of one payment.
#[derive(Clone, Copy)]
struct Part {
    cents: u64,
    /// If it is rejected, the cents that were recovered.
    recovered: Option<u64>,
    is_refunded: bool,
}

impl From<&Income> for Part {
    fn from(income: &Income) -> Self {
        Self { cents: income.cents, recovered: income.recovered, is_refunded: income.is_refunded }
    }
}

impl From<&HistoryEntry> for Part {
    fn from(payment: &HistoryEntry) -> Self {
        Self { cents: payment.amount, recovered: recovered(payment), is_refunded: payment.refund.is_some() }
    }
}

impl Till {
    pub fn new(key: &[u8], amount: Option<Amount>) -> Self {
        Self { name: RequestName::of_key(key), asked: amount.map(Amount::cents) }
    }

    pub fn add_up(self, view: &View<'_>, answers: &[BlockId]) -> Result<Counted, Error> {
        let mut numbers = Vec::from_iter(answers.iter().filter_map(|send| view.page.number_of(send)));
        if numbers.len() < answers.len() {
            return Err(if view.has_compared() { view.why_unlisted() } else { Error::NotCaughtUp });
        }
        numbers.sort_unstable();
        let payments = numbers.into_iter().map(|number| counted_payment(view, number));
        let payments = payments.collect::<Result<Vec<_>, _>>()?;
        let paid = self.paid_by(&payments);
        Ok(Counted { advice: self.advise(&payments, paid), payments, paid })
    }

    fn is_reached_by(self, paid: u64) -> bool {
        paid >= self.asked.unwrap_or(1)
    }

    /// A refunded payment adds nothing. Nor does a rejected one for the whole sale, which is refused.
    fn paid_by(self, parts: impl IntoIterator<Item = impl Into<Part>>) -> u64 {
        let worth = |Part { cents, recovered, is_refunded }| match recovered {
            _ if is_refunded => 0,
            Some(_) if self.is_reached_by(cents) => 0,
            _ => recovered.unwrap_or(cents),
        };
        parts.into_iter().map(|part| worth(part.into())).fold(0, u64::saturating_add)
    }

    /// Two customers may scan one code. The second payment is left uncounted, so that the next request points it out.
    fn count_named_payments(self, device: &mut Device<Folder>) -> Result<(), Refusal> {
        let incomes = device.incomes_for(self.name);
        let counted = incomes.iter().filter(|income| income.answered == Some(self.name));
        if counted.clone().count() < device.answers_to(self.name).len() {
            // The history lacks a payment of this sale, so the sum is not known.
            return Ok(());
        }
        // A sale that was refused as a whole does not come back when its payment is repaid.
        let is_refused = counted.clone().any(|income| income.recovered.is_some() && self.is_reached_by(income.cents));
        let is_meant =
            |income: &Income| if income.repays_a_part { !is_refused } else { income.names == Some(self.name) };
        let mut paid = self.paid_by(counted);
        for income in incomes.iter().filter(|income| is_meant(income) && income.answered.is_none()) {
            if income.novelty == Novelty::New && !self.is_reached_by(paid) {
                device.answer_request(self.name, &income.id)?;
                paid = paid.saturating_add(self.paid_by([income]));
            }
        }
        Ok(())
    }

    /// The payments that have answered no request, and may be this customer's. Oldest first.
    fn uncounted(self, device: &Device<Folder>) -> Vec<Income> {
        let incomes = device.incomes_for(self.name);
        let last_sale = incomes.iter().rposition(|income| income.answered.is_some_and(|name| name != self.name));
        let mut uncounted = Vec::new();
        for (index, income) in incomes.into_iter().enumerate() {
            // A customer who has paid this stall before needs no code, and may pay before it is shown.
            let may_be_early = Some(index) > last_sale && Some(income.cents) == self.asked;
            let may_matter = income.is_since_opening || income.names.is_some() || may_be_early;
            let is_grant = income.id.account == device.network().agency_address() && !income.is_since_opening;
            if may_matter && income.answered.is_none() && !is_grant && !income.repays_a_part && !income.is_refunded {
                uncounted.push(income);
            }
        }
        uncounted
    }

    fn advise(self, payments: &[HistoryEntry], paid: u64) -> Option<Advice> {
        let has_refund = payments.iter().any(|payment| payment.refund.is_some());
        if !self.is_reached_by(paid) {
            let is_undone = has_refund || payments.last()?.stage == Stage::Rejected;
            return if is_undone && self.is_reached_by(sum(payments)) { Some(Advice::Refuse) } else { None };
        }
        let is_given = |advice: &Advice| payments.iter().any(|payment| advice_on_part(payment) == Some(*advice));
        // If every part was rejected and made good, none has any advice, and the owner decides.
        let worst = [Advice::Risky, Advice::Wait, Advice::Accept].into_iter().find(is_given).unwrap_or(Advice::Risky);
        // With no amount, nothing shows that what a refund has left is the whole price.
        let is_other_amount = self.asked.map_or(has_refund, |asked| asked != paid);
        Some(if is_other_amount && worst == Advice::Accept { Advice::Risky } else { worst })
    }
}

/// After a change of role the history calls her old payments earlier ones. One that is counted was new for this sale.
fn counted_payment(view: &View<'_>, number: u32) -> Result<HistoryEntry, Error> {
    let mut payment = view.payment(number)?;
    if payment.advice == Some(Advice::Earlier) {
        payment.advice = Some(if view.page.may_have_refunded() { Advice::Wait } else { Advice::Accept });
    }
    Ok(payment)
}

fn recovered(payment: &HistoryEntry) -> Option<u64> {
    if payment.stage == Stage::Rejected { Some(payment.confirmed.unwrap_or(payment.moved)) } else { None }
}

/// Nothing has checked the money of a repayment, or what was recovered, so the sale waits until that is final.
fn advice_on_part(payment: &HistoryEntry) -> Option<Advice> {
    let is_unchecked = recovered(payment).map_or(payment.repays.is_some(), |cents| cents > 0);
    if is_unchecked && payment.can_flip { Some(Advice::Wait) } else { payment.advice }
}

fn sum<'a>(payments: impl IntoIterator<Item = &'a HistoryEntry>) -> u64 {
    payments.into_iter().map(|payment| payment.amount).fold(0, u64::saturating_add)
}

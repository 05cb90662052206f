//! What the agency owes stalls, retiring it, and the files for the bank.
//!
//! No disk can show that a file has not gone to the bank, since the disk may be an old one. So only the process that signed a batch
//! gives its file as an original, and only once. Every other request gets a copy, and must say that it wants one.

mod lost_batch;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::Json;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use kestrel_agency::books::Household;
use kestrel_agency::cash_out::{BankFiles, Batch, CashBook, DoubtfulSum, Payout, Redemption, SETTLED};
use kestrel_agency::sure_reserve;
use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Address, BlockId, BlockStore, Lattice};
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::lost_batch::LostBatch;
use super::exports::{CSV, may_export};
use super::jobs::Job;
use super::{Console, SLICE, now, refuse, shown};

const MOST_LISTED: usize = 100;
/// A batch is signed in one turn on the device's thread, so that nothing comes between its blocks.
const LARGEST_BATCH: usize = 10_000;

/// The tags of the batches whose original files this process has yet to give out.
#[derive(Default)]
pub(super) struct Cash {
    /// Each has the stalls that were approved, since older books may be restored before its file is taken.
    originals: Mutex<BTreeMap<u32, Vec<Household>>>,
    filing: tokio::sync::Mutex<()>,
    /// Held from the check of a batch until it is signed.
    retiring: tokio::sync::Mutex<()>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CashOuts {
    /// What the next batch would pay.
    next: NextBatch,
    /// How many stalls are owed money.
    stalls: usize,
    /// Up to 100 of them: those that the bank cannot pay, and then the largest.
    owed: Vec<OwedStall>,
    /// The cents of the batches that are not marked as paid.
    unconfirmed: u64,
    /// Up to 100: those, and then the latest.
    batches: Vec<ListedBatch>,
}

#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
pub(super) struct NextBatch {
    /// It takes the payments that the agency had claimed by this block of its own.
    #[serde(default)]
    through: u32,
    #[serde(default)]
    cents: u64,
    /// Retire nothing, but approve the register's bank accounts for copies of this batch, which the books have no record of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    copy_of: Option<u32>,
    /// Take only this stall's payments that are held back, for the same reason as the one that `through` names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stall: Option<String>,
    /// With `stall`: those have been settled in some other way, so retire them with no file for the bank.
    #[serde(default)]
    settled: bool,
    /// A digest of the payments, their stalls and their bank accounts. If it is given, they must be the same still.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shown: Option<String>,
}

#[derive(Default, Serialize, ToSchema)]
struct OwedStall {
    address: String,
    /// These two are missing if the register lacks it.
    name: Option<String>,
    bank: Option<String>,
    cents: u64,
    /// Whether the next batch pays it.
    payable: bool,
    /// If not, why: `no-bank`, if it has no bank account or is not in order; `flagged`, if it is flagged or closed, and may owe
    /// others; `earlier`, if it paid before the upgrade, and may have had its cash; or `voided`, if the books cannot say whether
    /// the file of the batch with the number `through` has paid this sum.
    held: Option<&'static str>,
    /// For a call that retires what is held back.
    through: u32,
    /// The same.
    shown: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct BatchDryRun {
    /// For the header `Kestrel-Shown` of the call that retires it.
    shown: String,
    /// All that it pays, the largest first.
    stalls: Vec<OwedStall>,
}

#[derive(Serialize, ToSchema)]
struct ListedBatch {
    number: u32,
    /// In seconds since 1970.
    time: u64,
    cents: u64,
    /// `retiring` until it is final, `ready` until its file is taken, `sent` if that may have gone to the bank, and `paid`. One that was `settled` in some other way has no file.
    state: &'static str,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct BankFileRequest {
    /// Take a copy of a file that may have gone to the bank already.
    #[serde(default)]
    copy: bool,
}

/// What an approved request retires: by each payment and the agency's receive, a digest of its sum, its bank account and its hold.
type Mandate = BTreeMap<(BlockId, u32), String>;

/// What is owed, by whom it can be paid.
struct Owed {
    /// In the order in which the agency claimed them.
    redemptions: Vec<Redemption>,
    households: BTreeMap<Address, Household>,
    flagged: BTreeSet<Address>,
    /// The agency's receives of the payments that it may have settled by hand.
    earlier: BTreeSet<u32>,
    /// What is held of each is among the redemptions.
    doubtful: Vec<DoubtfulSum>,
}

/// What the agency owes stalls, and its batches
#[utoipa::path(get, path = "/v1/cash-outs", operation_id = "cash_outs", responses(
    (status = 200, description = "As of now", body = CashOuts),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<CashOuts>, Problem> {
    let owed = console.owed_now().await?;
    let mut listed = owed.by_stall(&owed.redemptions);
    let count = listed.len();
    listed.truncate(MOST_LISTED);
    for held in listed.iter_mut().filter(|stall| !stall.payable) {
        let wanted = NextBatch { through: held.through, stall: Some(held.address.clone()), ..NextBatch::default() };
        held.shown = owed.batch(&wanted).0.shown;
    }

    let (paid, cash) = (console.office.books(|books, _| books.paid_batches()).await?, console.cash.clone());
    let batches = console.with_cash(move |device, book| {
        let listed = |batch: &Batch| {
            let state = match batch {
                _ if batch.tag == SETTLED => "settled",
                _ if paid.contains_key(&(batch.number, batch.tag)) => "paid",
                _ if !batch.is_final(device.lattice()) => "retiring",
                _ if lock(&cash.originals).contains_key(&batch.tag) => "ready",
                _ => "sent",
            };
            ListedBatch { number: batch.number, time: batch.time, cents: batch.cents, state }
        };
        Vec::from_iter(book.batches().iter().rev().map(listed))
    });
    let mut batches = batches.await?;
    let is_done = |batch: &ListedBatch| matches!(batch.state, "paid" | "settled");
    let unconfirmed = batches.iter().filter(|batch| !is_done(batch)).map(|batch| batch.cents).sum();
    batches.sort_by_key(is_done);
    batches.truncate(MOST_LISTED);
    Ok(Json(CashOuts {
        next: owed.batch(&NextBatch { through: u32::MAX, ..NextBatch::default() }).0,
        stalls: count,
        owed: listed,
        unconfirmed,
        batches,
    }))
}

/// A dry run of a batch: its stalls, their bank accounts and their sums
#[utoipa::path(post, path = "/v1/cash-outs/check", operation_id = "check_batch", responses(
    (status = 200, description = "Nothing was signed", body = BatchDryRun),
    (status = 422, description = "What is owed has changed"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn check(
    State(console): State<Arc<Console>>,
    Json(wanted): Json<NextBatch>,
) -> Result<impl IntoResponse, Problem> {
    let dry_run = if let Some(number) = wanted.copy_of {
        LostBatch::of(&console, number).await?.dry_run()
    } else {
        let owed = console.owed_now().await?;
        let (batch, redemptions) = owed.unchanged(&wanted)?;
        BatchDryRun { shown: batch.shown.unwrap_or_default(), stalls: owed.by_stall(&redemptions) }
    };
    Ok(([(shown::HEADER, dry_run.shown.clone())], Json(dry_run)))
}

/// Retire what is owed, as a batch for the bank
///
/// The body is the list's `next`, so that only what a person has seen is retired. A second call retires nothing.
/// For a sum that is held as `voided` it only records the decision: unless that is `settled`, the sum is then owed like any other.
#[utoipa::path(post, path = "/v1/cash-outs", operation_id = "retire", responses(
    (status = 200, description = "It is signed", body = CashOuts),
    (status = 422, description = "Nothing was signed: see `code`"),
    (status = 503, description = "The wallet may not sign yet"),
))]
pub(super) async fn retire(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
    job: Job,
    Json(wanted): Json<NextBatch>,
) -> Result<Json<CashOuts>, Problem> {
    if let Some(number) = wanted.copy_of {
        let (Batch { tag, .. }, _) = console.final_batch(number).await?;
        let is_done = job.is_repeat() && console.office.books(move |books, _| books.has_batch(tag)).await?;
        if !is_done {
            LostBatch::of(&console, number).await?.approve(&console, &headers, wanted.shown.as_deref()).await?;
        }
        return list(State(console)).await;
    }
    let cash = console.cash.clone();
    let _retiring = cash.retiring.lock().await;
    let owed = console.owed_now().await?;
    let (batch, redemptions) = match job.mandate()? {
        Some(mandate) => owed.rest_of(wanted, &mandate)?,
        None => {
            let (batch, redemptions) = owed.unchanged(&wanted)?;
            shown::check(&headers, batch.shown.as_deref().unwrap_or_default())?;
            job.save_mandate(&console, &Mandate::from_iter(redemptions.iter().map(|it| owed.terms(it)))).await?;
            (batch, redemptions)
        }
    };
    if redemptions.is_empty() {
        return list(State(console)).await;
    }
    if let Some(&sum) = owed.doubtful_sum(&redemptions[0]) {
        console.office.books(move |books, _| books.decide_sum(&sum, batch.settled)).await?;
        return list(State(console)).await;
    }
    if !batch.settled && !redemptions.iter().all(|redemption| owed.has_bank(&redemption.send.account)) {
        return Err(refuse("that stall has no bank account in the register, or is not in order", "no-bank"));
    }
    let (tag, cash) =
        (if batch.settled { SETTLED } else { rand::random_range(SETTLED + 1..=u32::MAX) }, console.cash.clone());
    let mut approved = Vec::new();
    if !batch.settled {
        let stalls = BTreeSet::from_iter(redemptions.iter().map(|redemption| redemption.send.account));
        approved.extend(stalls.iter().map(|stall| owed.households[stall].clone()));
        let stalls = approved.clone();
        console.office.books(move |books, _| books.record_batch(tag, &stalls)).await?;
    }
    let signed = console.handle.with(move |device| {
        may_export(device)?;
        let balance = sure_reserve(device.agency_record()?.lattice);
        if batch.cents > balance {
            return Err(Refusal::TooLittle { balance }.into());
        }
        let minute = super::days::sure_minute(device)?;
        let orders = Vec::from_iter(redemptions.iter().map(|it| it.retirement(device.network(), tag, minute)));
        lock(&cash.originals).insert(tag, approved);
        Ok::<_, Problem>(device.pay_named(&orders)?)
    });
    signed.await??;
    list(State(console)).await
}

/// Take a batch's file for the bank
#[utoipa::path(post, path = "/v1/cash-outs/{number}/file", operation_id = "bank_file", responses(
    (status = 200, description = "reference,name,account,amount,currency,address", body = String, content_type = "text/csv"),
    (status = 404, description = "There is no such batch"),
    (status = 409, description = "It may have gone to the bank already, and `copy` is not set"),
    (status = 422, description = "With `no-record`, the books lack its bank accounts: see `copy_of`"),
    (status = 503, description = "It is not final yet"),
))]
pub(super) async fn file(
    State(console): State<Arc<Console>>,
    Path(number): Path<u32>,
    Json(request): Json<BankFileRequest>,
) -> Result<impl IntoResponse, Problem> {
    // One file's withheld sums count in the next.
    let _filing = console.cash.filing.lock().await;
    let (batch, payouts) = console.final_batch(number).await?;
    let (tag, stalls) = (batch.tag, console.checked_households(payouts.keys().copied().collect()).await?);
    // Making the file fixes its rows, so a call that is refused must not get that far.
    let original = lock(&console.cash.originals).remove(&tag);
    if original.is_none() && !request.copy {
        let why = "that file may have gone to the bank already: ask the bank, and take a copy only if it has not";
        return Err(Problem::new(StatusCode::CONFLICT, why).code("maybe-sent"));
    }
    let approved = original.clone();
    let file = console.office.books(move |books, _| {
        if let Some(approved) = approved
            && !books.has_batch(tag)?
        {
            books.record_batch(tag, &approved)?;
        }
        books.bank_file(&batch, &payouts, &stalls)
    });
    let file = file.await;
    if let Some(approved) = original
        && file.is_err()
    {
        lock(&console.cash.originals).insert(tag, approved);
    }
    Ok((CSV, file?))
}

/// Record that the bank has paid a batch
#[utoipa::path(post, path = "/v1/cash-outs/{number}/paid", operation_id = "mark_paid", responses(
    (status = 200, description = "It is in the books", body = CashOuts),
    (status = 404, description = "There is no such batch"),
    (status = 503, description = "It is not final yet"),
))]
pub(super) async fn mark_paid(
    State(console): State<Arc<Console>>,
    Path(number): Path<u32>,
) -> Result<Json<CashOuts>, Problem> {
    let (batch, _) = console.final_batch(number).await?;
    if lock(&console.cash.originals).contains_key(&batch.tag) {
        return Err(refuse("nobody has taken that batch's file yet", "not-sent"));
    }
    // The answer needs this, and must not be refused once the mark is made.
    console.owed_now().await?;
    console.office.books(move |books, _| books.mark_paid(&batch, now())).await?;
    list(State(console)).await
}

impl Owed {
    fn has_bank(&self, stall: &Address) -> bool {
        self.households.get(stall).is_some_and(Household::can_cash_out)
    }

    fn doubtful_sum(&self, redemption: &Redemption) -> Option<&DoubtfulSum> {
        self.doubtful.iter().find(|sum| sum.held == *redemption)
    }

    /// Why a person must decide about it, if so.
    fn held(&self, redemption: &Redemption) -> Option<&'static str> {
        let stall = &redemption.send.account;
        if self.doubtful_sum(redemption).is_some() {
            return Some("voided");
        }
        if self.earlier.contains(&redemption.received) {
            return Some("earlier");
        }
        if self.flagged.contains(stall) {
            return Some("flagged");
        }
        if !self.has_bank(stall) {
            return Some("no-bank");
        }
        None
    }

    /// Those that the bank cannot pay, and then the largest.
    fn by_stall(&self, redemptions: &[Redemption]) -> Vec<OwedStall> {
        let mut stalls = BTreeMap::new();
        for redemption in redemptions {
            let (address, held) = (redemption.send.account, self.held(redemption));
            let details = self.households.get(&address).map(|household| &household.details);
            let stall = stalls.entry((address, held)).or_insert_with(|| OwedStall {
                address: address.to_string(),
                name: details.map(|details| details.name.clone()),
                bank: details.map(|details| details.bank.clone()),
                cents: 0,
                payable: held.is_none(),
                held,
                through: 0,
                shown: None,
            });
            (stall.cents, stall.through) = (stall.cents.saturating_add(redemption.amount.cents()), redemption.received);
        }
        let mut stalls = Vec::from_iter(stalls.into_values());
        stalls.sort_by_key(|stall| (stall.payable, Reverse(stall.cents)));
        stalls
    }

    /// What a request would retire, if that is still as it says.
    fn unchanged(&self, wanted: &NextBatch) -> Result<(NextBatch, Vec<Redemption>), Problem> {
        let (batch, redemptions) = self.batch(wanted);
        let has_other_payees = wanted.shown.is_some() && wanted.shown != batch.shown;
        if (batch.through, batch.cents) != (wanted.through, wanted.cents) || has_other_payees || redemptions.is_empty()
        {
            return Err(refuse("what is owed has changed: look at the list again", "owed-changed"));
        }
        Ok((batch, redemptions))
    }

    /// Its entry in a [`Mandate`].
    fn terms(&self, redemption: &Redemption) -> ((BlockId, u32), String) {
        let bank = self.households.get(&redemption.send.account).map(|household| &household.details.bank);
        ((redemption.send, redemption.received), shown::digest([(redemption.amount, bank, self.held(redemption))]))
    }

    /// What an approved request that was cut short has yet to retire.
    fn rest_of(&self, wanted: NextBatch, mandate: &Mandate) -> Result<(NextBatch, Vec<Redemption>), Problem> {
        let (mut rest, mut cents) = (Vec::new(), 0u64);
        for redemption in &self.redemptions {
            let (key, terms) = self.terms(redemption);
            let Some(approved) = mandate.get(&key) else { continue };
            if *approved != terms {
                return Err(refuse("what is owed has changed: look at the list again", "owed-changed"));
            }
            rest.push(*redemption);
            cents = cents.saturating_add(redemption.amount.cents());
        }
        Ok((NextBatch { cents, ..wanted }, rest))
    }

    /// What a request would retire now.
    fn batch(&self, wanted: &NextBatch) -> (NextBatch, Vec<Redemption>) {
        let reason = self.redemptions.iter().find(|it| it.received == wanted.through).and_then(|last| self.held(last));
        let is_chosen = |it: &&Redemption| match &wanted.stall {
            Some(stall) => reason.is_some() && self.held(it) == reason && it.send.account.to_string() == *stall,
            None => self.held(it).is_none() && !wanted.settled,
        };
        let claimed = self.redemptions.iter().filter(|it| it.received <= wanted.through);
        let chosen = Vec::from_iter(claimed.filter(is_chosen).take(LARGEST_BATCH).copied());
        let cents = chosen.iter().map(|redemption| redemption.amount.cents()).fold(0, u64::saturating_add);
        let bank = |stall| self.households.get(stall).map(|household| &household.details.bank);
        let shown = Some(shown::digest(chosen.iter().map(|it| (it.send, it.amount, bank(&it.send.account)))));
        (NextBatch { through: chosen.last().map_or(0, |last| last.received), cents, shown, ..wanted.clone() }, chosen)
    }
}

impl Console {
    /// Brings the index up to date, a slice in each turn, and then at once does `work`.
    pub(super) async fn with_cash<T, F>(&self, mut work: F) -> Result<T, Problem>
    where
        T: Send + 'static,
        F: FnOnce(&mut Device<Folder>, &CashBook) -> T + Send + 'static,
    {
        loop {
            // These blocks cost far less to read than a row does to judge.
            let turn = self.handle.with(move |device| match device.cash_book(10 * SLICE) {
                Some(book) => Ok(work(device, &book)),
                None => Err(work),
            });
            match turn.await? {
                Ok(done) => return Ok(done),
                Err(unfinished) => work = unfinished,
            }
        }
    }

    /// What the books know of the files for the bank. A file that this process has yet to give out has withheld nothing.
    pub(super) async fn bank_files(&self) -> Result<BankFiles, Problem> {
        let _filing = self.cash.filing.lock().await;
        let mut files = self.office.books(|books, _| books.bank_files()).await?;
        files.originals.extend(lock(&self.cash.originals).keys());
        Ok(files)
    }

    /// The accounts that have handed in money which is in no batch yet, and the tags of the batches that the bank has yet to pay.
    pub(super) async fn cash_due(&self) -> Result<(BTreeSet<Address>, BTreeSet<u32>), Problem> {
        // In this order, a payment that becomes final meanwhile is in one of the two.
        let mut owed = self.handle.with(|device| kestrel_agency::ending::handing_in(device.lattice())).await?;
        owed.extend(self.owed_now().await?.redemptions.iter().map(|redemption| redemption.send.account));
        let paid = self.office.books(|books, _| books.paid_batches()).await?;
        let unpaid = self.with_cash(move |_, book| {
            book.batches()
                .iter()
                .filter(|batch| !paid.contains_key(&(batch.number, batch.tag)))
                .map(|batch| batch.tag)
                .collect()
        });
        Ok((owed, unpaid.await?))
    }

    /// What a person is shown, or decides on, must not come from an old disk.
    async fn owed_now(&self) -> Result<Owed, Problem> {
        self.require_agency()?;
        self.handle.with(|device| super::is_up_to_date(device)).await??;
        let BankFiles { withheld, originals } = self.bank_files().await?;
        let owed = self.with_cash(move |device, book| {
            let owed = book.owed(&withheld);
            super::has_history(device)?;
            if device.awaits_write_off() && !owed.is_empty() {
                let why = "this node has yet to meet the upgraded ledger, which knows what was handed in before";
                return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("not-ready"));
            }
            let mut flagged = BTreeSet::from_iter(device.standings().flagged());
            flagged.extend(owed.iter().map(|it| it.send.account).filter(|stall| device.is_closed(stall)));
            let earlier = owed.iter().filter(|it| it.may_be_settled(device.lattice())).map(|it| it.received).collect();
            Ok((owed, flagged, earlier, book.doubtful_sums(&withheld, &originals)))
        });
        let (mut redemptions, flagged, earlier, doubtful) = owed.await??;
        redemptions.extend(doubtful.iter().map(|sum| sum.held));
        let stalls = redemptions.iter().map(|redemption| redemption.send.account).collect();
        Ok(Owed { households: self.checked_households(stalls).await?, redemptions, flagged, earlier, doubtful })
    }

    /// The records of these accounts, each with the bank account that counts.
    pub(super) async fn checked_households(
        &self,
        stalls: BTreeSet<Address>,
    ) -> Result<BTreeMap<Address, Household>, Problem> {
        self.record_closings().await?;
        let enrolments = self.handle.with(move |device| {
            let (lattice, mut accounts) = (device.lattice(), stalls.clone());
            let debts = Debts::new(lattice);
            let earlier = stalls.iter().filter_map(|it| lattice.account(it)).flat_map(|it| debts.predecessors(it));
            accounts.extend(earlier.map(|account| lattice.address(account)));
            (stalls, BTreeMap::from_iter(accounts.into_iter().map(|it| (it, kiosk_of(lattice, &it)))))
        });
        let ((stalls, enrolments), agency) = (enrolments.await?, self.agency);
        self.office
            .books(move |books, _| books.with_earlier_details(&stalls, &books.stalls(&enrolments, agency)?))
            .await
    }

    async fn final_batch(&self, number: u32) -> Result<(Batch, BTreeMap<Address, Payout>), Problem> {
        self.require_agency()?;
        let withheld = self.office.books(|books, _| books.withheld()).await?;
        let found = self.with_cash(move |device, book| {
            may_export(device)?;
            // Without its whole chain, the node might have only the start of the batch.
            let lattice = device.agency_record()?.lattice;
            let batch = book.batches().iter().find(|batch| batch.number == number && batch.tag != SETTLED);
            let batch = batch.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "there is no such batch"))?;
            match book.payouts(lattice, batch, &withheld) {
                Some(payouts) if batch.is_final(lattice) && !lattice.is_disputed() => Ok((batch.clone(), payouts)),
                _ => {
                    Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "that batch is not final yet").code("not-ready"))
                }
            }
        });
        found.await?
    }
}

/// The kiosk that the chain shows to have enrolled an account.
pub(super) fn kiosk_of(lattice: &Lattice<impl BlockStore>, account: &Address) -> Option<Address> {
    Some(lattice.enrolment(lattice.account(account)?)?.registrar?.key.address())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

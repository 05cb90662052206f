//! Paying a file of grants. Each call takes the whole file, so any of them can be made again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Uri, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use kestrel_agency::grants::{Concern, Fault, Layout, SeenReasons, Warning};
use kestrel_lattice::{Address, Amount};
use kestrel_node::api::Problem;
use kestrel_wallet::Refusal;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::jobs::{Job, LINES, Proposed};
use super::plan::{Agreed, DueRow, Plan};
use super::programmes::is_new;
use super::signing::{EarlierMandate, Mandate, Progress, Run};
use super::{Console, refuse, shown};

/// A million rows, with names.
pub(super) const LARGEST_FILE: usize = 256 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Terms {
    /// The programme's name. A new name starts a programme, unless it looks like an earlier one.
    pub programme: String,
    /// Pay the sound rows even if others have faults or are held back.
    #[serde(default)]
    skip_faults: bool,
    /// The lines to pay even if they would be held back, as in `5,9-12`. A list of thousands does not fit an address, so with
    /// `in-body` it is on a line of its own before the file.
    #[serde(default)]
    pub confirm: String,
    /// Pay a row even if the agency has made payments that could be for it, and has no record of what they were for.
    #[serde(default)]
    pub even_if_doubtful: bool,
    /// This is a new round, although another programme has paid most of its accounts the same amounts within a week.
    #[serde(default)]
    pub even_if_repeated: bool,
    /// Pay ahead: wallets leave these grants unclaimed until this day, such as `2027-06-01`, begins in the time zone of the agency's
    /// notice, or else in UTC. Without it, a programme whose day has not come keeps that day.
    pub due_on: Option<String>,
}

impl Terms {
    /// These with their list of confirmed lines, and the file.
    fn with_body(mut self, mut body: Bytes) -> (Self, Bytes) {
        if self.confirm == "in-body" {
            let end = body.iter().position(|byte| *byte == b'\n').map_or(body.len(), |at| at + 1);
            self.confirm = String::from_utf8_lossy(&body.split_to(end)).trim().to_owned();
        }
        (self, body)
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct DryRun {
    /// For the header `Kestrel-Shown` of the call that pays, which is then refused if the payees or the sums have changed.
    shown: String,
    /// What would be paid now.
    due: Total,
    /// If those would be paid ahead, the day from which their owners can spend them. Those that are `paid` keep their own day.
    due_on: Option<String>,
    /// What this programme has paid of it already.
    paid: Total,
    /// The days of those that were paid ahead and are not due yet, the earliest first. No later call changes them.
    paid_due_on: Vec<String>,
    /// The agency's balance, in cents, less what it has received that is not final, and what it owes stalls.
    reserve: u64,
    /// The rows that would not be paid, by line.
    faults: Vec<BadRow>,
    /// The rows that would be paid now, and that `confirm` names.
    confirmed: Vec<ConfirmedRow>,
    /// What looks like a mistake. The rows of `large` and `repeat` are held back too, and the others would be paid.
    warnings: Vec<Oddity>,
    /// How many of the grants that are due would go to accounts that the register lacks, if it has any.
    strangers: usize,
    /// Whether paying would start a programme.
    new_programme: bool,
    /// Which columns were read.
    columns: Option<Columns>,
    /// Of the amounts that would be paid now, if there are any.
    amounts: Option<Spread>,
}

#[derive(Serialize, ToSchema)]
struct Columns {
    address: String,
    amount: String,
    /// Whether the amounts were read as cents, and not as whole units.
    in_cents: bool,
    reference: Option<String>,
}

/// In cents.
#[derive(Serialize, ToSchema)]
struct Spread {
    smallest: u64,
    median: u64,
    largest: u64,
}

#[derive(Serialize, ToSchema)]
struct Oddity {
    /// `no-rows`, `ignored-column`, `note`, `exponent`, `other-unit`, `large`, `small`, `shared-account` or `repeat`.
    code: &'static str,
    detail: String,
    /// How many rows it is about, or 0 for the whole file.
    rows: usize,
    /// The lines of the first ten.
    lines: Vec<u64>,
    /// For `ignored-column`, its title.
    column: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Total {
    grants: usize,
    cents: u64,
}

#[derive(Serialize, ToSchema)]
struct ConfirmedRow {
    line: u64,
    address: String,
    cents: u64,
    /// The reasons for which it would be held back. The confirmation covers no other.
    overrides: Vec<BadRow>,
}

#[derive(Serialize, ToSchema)]
struct BadRow {
    line: u64,
    /// Its payee, if the row could be read. It is not repeated in `also`.
    address: Option<String>,
    /// A row with `paid-before`, `paid-before-upgrade`, `paid-other-account`, `paid-twin`, `lost-records`, `closed-to-agency`, `closing-waits`,
    /// `closing-lapsed`, `reported-lost`, `paid-by-kiosk`, `unusual-amount`, `repeat` or `heir-listed` is held back, and can be confirmed. The others are `columns`,
    /// `quote`, `address`, `amount`, `ambiguous-amount`, `encoding`, `currency`, `foreign-currency`, `total`, `above-header`, `own-address`, `duplicate`,
    /// `unknown-payee`, `void-voucher`, `doubtful-household`, `excluded-household`, `changed`, `rejected`, `unfunded`, `send-arrived`, `not-lacking` and `too-many-ahead`.
    code: &'static str,
    detail: String,
    /// For `duplicate` and `currency`, the earlier line. For `heir-listed`, the line whose money reaches the same heir.
    first_line: Option<u64>,
    /// For `paid-before`, the cents that the programme has paid that account. For `paid-other-account`, the other one.
    /// For `paid-by-kiosk`, the cents that kiosks have sent it.
    paid: Option<u64>,
    /// The other reasons for which it is held back. `detail` has them too, since confirming the row overrides them all.
    #[schema(no_recursion)]
    also: Vec<BadRow>,
}

/// A dry run of a file of grants
///
/// The body is CSV with a column `address`, a column `amount` or `cents`, and perhaps `reference`.
#[utoipa::path(post, path = "/v1/grants/check", operation_id = "check_grants", params(Terms),
    request_body(content = String, content_type = "text/csv"),
    responses(
        (status = 200, description = "Nothing was signed", body = DryRun),
        (status = 403, description = "This is not the agency's node"),
        (status = 422, description = "The name or the file cannot be used: see `code`"),
        (status = 503, description = "The wallet may not sign yet"),
    ),
)]
pub(super) async fn check(
    State(console): State<Arc<Console>>,
    Query(terms): Query<Terms>,
    proposed: Option<Extension<Proposed>>,
    file: Bytes,
) -> Result<impl IntoResponse, Problem> {
    let (terms, file) = terms.with_body(file);
    let plan = Plan::of(&console, &terms, agreed_in(&console, proposed).await?, file).await?;
    let mut due = Vec::from_iter(plan.due_amounts());
    due.sort_unstable();
    let spread =
        |last: usize| Spread { smallest: due[0].cents(), median: due[last / 2].cents(), largest: due[last].cents() };
    let payees = Vec::from_iter(plan.due.iter().map(|due| due.to));
    let (shown, confirmed, faults) = (plan.digest(), ConfirmedRow::all(&plan), BadRow::all(&plan));
    Ok((
        [(shown::HEADER, shown.clone())],
        Json(DryRun {
            shown,
            due_on: if due.is_empty() { None } else { plan.due_on.map(|(_, day)| day) },
            strangers: console.office.books(move |books, _| books.count_strangers(&payees)).await?,
            due: total(due.iter().copied()),
            paid: total(plan.paid.into_iter()),
            paid_due_on: plan.paid_days.into_iter().flatten().collect(),
            reserve: console.reserve().await?,
            faults,
            confirmed,
            warnings: plan.warnings.iter().map(Oddity::of).collect(),
            new_programme: plan.is_new_programme,
            columns: plan.layout.map(Columns::of),
            amounts: due.len().checked_sub(1).map(spread),
        }),
    ))
}

/// Pay a file of grants
///
/// Hanging up stops it, unless it is an approval. Calling again pays only the rest.
#[utoipa::path(post, path = "/v1/grants", operation_id = "pay_grants", params(Terms),
    request_body(content = String, content_type = "text/csv"),
    responses(
        (status = 200, description = "A line for each batch", body = Progress, content_type = "application/x-ndjson"),
        (status = 403, description = "This is not the agency's node"),
        (status = 422, description = "Nothing was signed: see `code`"),
        (status = 503, description = "The wallet may not sign yet"),
    ),
)]
pub(super) async fn pay(
    State(console): State<Arc<Console>>,
    Query(terms): Query<Terms>,
    headers: HeaderMap,
    proposed: Option<Extension<Proposed>>,
    job: Job,
    file: Bytes,
) -> Result<impl IntoResponse, Problem> {
    console.require_agency()?;
    let (terms, file) = terms.with_body(file);
    console.office.books(|books, _| books.check_register()).await?;
    let paying = console.paying.clone().lock_owned().await;
    let (mandate, plan, held) = match saved_mandate(&console, &job, &terms, &file).await? {
        Some(mandate) => {
            let agreed = Agreed { seen_reasons: Some(mandate.seen_reasons.clone()), due: Some(mandate.due) };
            let mut plan = Plan::of(&console, &terms, agreed, file).await?;
            let held = plan.keep_to(&mandate.lines);
            require_reserve(&console, &plan).await?;
            (mandate, plan, held)
        }
        None => {
            let mut plan = Plan::of(&console, &terms, agreed_in(&console, proposed).await?, file.clone()).await?;
            shown::check(&headers, &plan.digest())?;
            let mandate = begin_round(&console, terms, &file, &mut plan).await?;
            job.save_mandate(&console, &mandate).await?;
            (mandate, plan, 0)
        }
    };
    let run = super::aside(move || Run::new(console, plan, mandate, held, paying)).await?;
    let lines = futures_util::stream::unfold(Some(run), |run| async {
        let mut run = run?;
        let progress = run.step().await?;
        let line = serde_json::to_string(&progress).expect("plain data always serialises") + "\n";
        Some((Ok::<_, Infallible>(line), Some(run).filter(|_| !progress.is_last())))
    });
    Ok(([(header::CONTENT_TYPE, LINES)], Body::from_stream(lines)))
}

/// What an earlier attempt has set out to pay, even if that was before an upgrade.
async fn saved_mandate(console: &Console, job: &Job, terms: &Terms, file: &Bytes) -> Result<Option<Mandate>, Problem> {
    if let Ok(mandate) = job.mandate() {
        return Ok(mandate);
    }
    let Some(earlier) = job.mandate::<EarlierMandate>()? else { return Ok(None) };
    let mandate = earlier.upgrade(&Plan::of(console, terms, Agreed::default(), file.clone()).await?);
    job.save_mandate(console, &mandate).await?;
    Ok(Some(mandate))
}

/// What the confirmed rows of a round that is being proposed override. Its approval covers no reason that comes later.
pub(super) async fn seen_reasons(
    console: &Console,
    uri: &Uri,
    headers: &HeaderMap,
    file: &Bytes,
) -> Result<Option<SeenReasons>, Problem> {
    let Ok(Query(terms)) = Query::<Terms>::try_from_uri(uri) else { return Ok(None) };
    if terms.confirm.is_empty() {
        return Ok(None);
    }
    let (terms, file) = terms.with_body(file.clone());
    let plan = Plan::of(console, &terms, Agreed::default(), file).await?;
    shown::check(headers, &plan.digest())?;
    Ok(Some(SeenReasons::of(&plan.overridden)))
}

async fn agreed_in(console: &Console, proposed: Option<Extension<Proposed>>) -> Result<Agreed, Problem> {
    let Some(Extension(Proposed(id))) = proposed else { return Ok(Agreed::default()) };
    Ok(Agreed { seen_reasons: console.office.books(move |books, _| books.seen_reasons(id)).await?, due: None })
}

/// Running out half way would favour whoever is first in the file.
async fn require_reserve(console: &Console, plan: &Plan) -> Result<(), Problem> {
    let reserve = console.reserve().await?;
    if total(plan.due_amounts()).cents > reserve {
        return Err(Refusal::TooLittle { balance: reserve }.into());
    }
    Ok(())
}

/// Refuses a plan that cannot be paid, or else records its programme, its rows and what confirming them has decided.
async fn begin_round(console: &Console, terms: Terms, file: &Bytes, plan: &mut Plan) -> Result<Mandate, Problem> {
    if !plan.faults.is_empty() && !terms.skip_faults {
        return Err(refuse(
            "some rows have faults, so nothing was paid: correct them, or choose to skip them",
            "faults",
        ));
    }
    if terms.due_on.is_some() {
        plan.check_day_applies()?;
    }
    require_reserve(console, plan).await?;
    if let Some(programme) = plan.programme.clone() {
        let naming = console.naming.lock().await;
        // Somebody else may have started a programme with nearly this name in the meantime.
        let catalogue = console.catalogue().await?;
        is_new(&catalogue, &programme, &console.chain_totals().await?)?;
        console.add_name(catalogue, &programme).await?;
        drop(naming);
        // Its rows would make the books seem to know the accounts that they have lost.
        if !plan.has_lost_records {
            let (file, rows) = (file.clone(), std::mem::take(&mut plan.rows));
            let recorded = console.office.books(move |books, _| {
                books.record_round(&programme, (blake3::hash(&file).into(), &terms.confirm), rows, super::now())
            });
            recorded.await?;
        }
    }
    let sends = std::mem::take(&mut plan.decided_kiosk_payments);
    console.office.books(move |books, _| books.decide_kiosk_payments(&sends)).await?;
    Ok(Mandate::of(plan))
}

impl ConfirmedRow {
    fn all(plan: &Plan) -> Vec<Self> {
        let row = |&DueRow { line, to, amount }| {
            let overridden = plan.overridden.get(&line).into_iter().flatten();
            let overrides = overridden.map(|fault| BadRow::with_one(line, *fault)).collect();
            Self { line, address: to.to_string(), cents: amount.cents(), overrides }
        };
        plan.due.iter().filter(|due| plan.round.confirmed.contains(due.line)).map(row).collect()
    }
}

impl BadRow {
    fn all(plan: &Plan) -> Vec<Self> {
        let left_out = plan.rows.iter().filter(|row| row.fault.is_some());
        let payees = BTreeMap::from_iter(left_out.filter_map(|row| Some((row.line, row.grant?.0))));
        plan.faults.iter().map(|(line, faults)| Self::of(*line, payees.get(line), faults)).collect()
    }

    fn of(line: u64, payee: Option<&Address>, faults: &[Fault]) -> Self {
        let detail = Vec::from_iter(faults.iter().map(Fault::to_string)).join(". It is also ");
        let also = faults[1..].iter().map(|fault| Self::with_one(line, *fault)).collect();
        Self { address: payee.map(Address::to_string), detail, also, ..Self::with_one(line, faults[0]) }
    }

    fn with_one(line: u64, fault: Fault) -> Self {
        let first_line = match fault {
            Fault::Duplicate(first) | Fault::Currency(first) | Fault::HeirListed(first) => Some(first),
            _ => None,
        };
        let paid = fault.cents_paid();
        Self { line, address: None, code: fault.code(), detail: fault.to_string(), first_line, paid, also: Vec::new() }
    }
}

impl Oddity {
    fn of(Warning { concern, rows, lines }: &Warning) -> Self {
        let column = if let Concern::IgnoredColumn(title) = concern { Some(title.clone()) } else { None };
        Self { code: concern.code(), detail: concern.to_string(), rows: *rows, lines: lines.clone(), column }
    }
}

impl Columns {
    fn of(Layout { address, amount, is_in_cents, reference }: Layout) -> Self {
        Self { address, amount, in_cents: is_in_cents, reference }
    }
}

fn total(amounts: impl Iterator<Item = Amount>) -> Total {
    let add =
        |sum: Total, amount: Amount| Total { grants: sum.grants + 1, cents: sum.cents.saturating_add(amount.cents()) };
    amounts.fold(Total { grants: 0, cents: 0 }, add)
}

//! Compensation: what the agency would pay for closed accounts and forfeits, and paying it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use kestrel_agency::compensation::{Mandate, Plan, Terms};
use kestrel_agency::{CapSearch, Caps, returns, sure_reserve};
use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, Verdict};
use kestrel_node::Device;
use kestrel_node::api::{Problem, await_witness};
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use kestrel_wallet::succession::{Stop, StoppedPhones};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::exports::may_export;
use super::jobs::Job;
use super::{Console, SLICE, refuse};

const MOST_LISTED: usize = 100;
/// So many are signed in one turn on the device's thread, under one sync.
const BATCH: usize = 1000;

/// By payee, why it is left out, and its cents.
type Held = BTreeMap<Address, (Stop, u64)>;

#[derive(Deserialize, ToSchema)]
pub(super) struct CompensationTerms {
    /// The most that the agency is ever to pay beyond what it has inherited, in cents. By default, a hundredth of the money issued.
    budget: Option<u64>,
    /// Pay only for this account.
    account: Option<String>,
    /// The ids of closed accounts' sends that are to be repaid in full, whatever the cap and whoever the heir.
    #[serde(default)]
    approve: Vec<String>,
}

/// All figures are in cents.
#[derive(Serialize, ToSchema)]
pub(super) struct CompensationPlan {
    /// For the header `Kestrel-Shown` of the call that pays, which is then refused if the payees or the sums have changed.
    shown: String,
    /// The 100 closed accounts with the most to pay.
    cases: Vec<CompensationCase>,
    /// Everybody who would be paid, the largest sum first.
    payees: Vec<CompensatedPayee>,
    /// Those who would be left out.
    held: Vec<HeldPayee>,
    /// All that would be paid, forfeits included.
    payable: u64,
    /// The part of that which pays out forfeits.
    forfeits: u64,
    /// What would still be due, because of the caps.
    above_caps: u64,
    budget: u64,
    /// How much of the budget is spent.
    spent: u64,
    /// How much more of it paying would spend.
    cost: u64,
    /// Whether paying would be refused for that.
    over_budget: bool,
    /// The agency's balance, less what it has received that is not final, and what it owes stalls.
    reserve: u64,
}

#[derive(Serialize, ToSchema)]
struct CompensatedPayee {
    address: String,
    cents: u64,
}

/// One whose phone a thief may have. Its share stays due.
#[derive(Serialize, ToSchema)]
struct HeldPayee {
    address: String,
    cents: u64,
    /// `closing-waits`, `closing-lapsed` or `reported-lost`.
    code: &'static str,
    detail: String,
}

#[derive(Serialize, ToSchema)]
struct CompensationCase {
    account: String,
    /// What the ledger has forwarded from it to the agency.
    inherited: u64,
    /// What the ledger has forwarded from it in grants that are not due yet.
    not_due: u64,
    /// How much more the agency pays for it without an approval.
    cap: u64,
    paid: u64,
    due: u64,
    payable: u64,
}

#[derive(Default, Serialize, ToSchema)]
pub(super) struct Compensated {
    /// How many payments this call has signed.
    payments: usize,
    /// Those whom it has left out.
    held: Vec<HeldPayee>,
    /// Whether a second device has all of the agency's payments.
    saved: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Debtors {
    /// How many there are in all.
    count: usize,
    /// The 100 who owe most.
    debtors: Vec<Debtor>,
}

#[derive(Serialize, ToSchema)]
struct Debtor {
    account: String,
    /// Missing while it is open.
    heir: Option<String>,
    /// The cents that it owes for lost sends.
    lost: u64,
    /// The cents that are due for short sends. Compensation that has reached it stops there until it passes this on.
    short: u64,
    /// The cents that it cannot pass on until it is closed, if one of its receives goes on waiting.
    stuck: u64,
}

/// The accounts that have not paid what is finally due from them
#[utoipa::path(get, path = "/v1/debtors", responses(
    (status = 200, description = "As of a moment ago", body = Debtors),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn debtors(State(console): State<Arc<Console>>) -> Result<Json<Debtors>, Problem> {
    let mut all = console.search(false).await?.debtors.clone();
    all.sort_by_key(|debtor| Reverse(debtor.lost.saturating_add(debtor.short).saturating_add(debtor.stuck)));
    let debtors = all.iter().take(MOST_LISTED).map(|&kestrel_agency::Debtor { account, heir, lost, short, stuck }| {
        Debtor { account: account.to_string(), heir: heir.map(|heir| heir.to_string()), lost, short, stuck }
    });
    Ok(Json(Debtors { count: all.len(), debtors: debtors.collect() }))
}

/// A dry run of compensation
#[utoipa::path(post, path = "/v1/compensation/check", operation_id = "check_compensation", responses(
    (status = 200, description = "Nothing was signed", body = CompensationPlan),
    (status = 422, description = "The terms cannot be used: see `code`"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn check(
    State(console): State<Arc<Console>>,
    Json(terms): Json<CompensationTerms>,
) -> Result<impl IntoResponse, Problem> {
    let has_approvals = !terms.approve.is_empty();
    let (mut terms, caps) = (terms.parse()?, caps(&console).await?);
    let is_agency = console.require_agency().is_ok();
    let mut reserve = None;
    if is_agency {
        console.share_current_register().await?;
        reserve = Some(console.reserve().await?);
    }
    let planned = console.handle.with(move |device| {
        // After a lost disk, the node may not hold an approved send yet.
        if is_agency {
            match device.agency_record() {
                Ok(record) => terms.given_back = returns::given_back(&record),
                Err(refusal) if has_approvals => return Err(refusal.into()),
                Err(_) => {}
            }
        }
        let (stopped, lattice) = (device.stopped_phones()?, device.lattice());
        let (plan, held) = plan(lattice, &caps, &terms, &stopped)?;
        Ok::<_, Problem>(CompensationPlan::of(plan, held, reserve.unwrap_or_else(|| sure_reserve(lattice))))
    });
    let plan = planned.await??;
    Ok(([(super::shown::HEADER, plan.shown.clone())], Json(plan)))
}

/// Repay the debts of the accounts that have been closed to the agency, and pay out forfeits
///
/// Hanging up stops it, unless it is an approval. Calling again pays only the rest.
#[utoipa::path(post, path = "/v1/compensation", operation_id = "pay_compensation", responses(
    (status = 200, description = "Nothing more is payable", body = Compensated),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "The rest was not paid: see `code`"),
    (status = 503, description = "The wallet may not sign yet"),
))]
pub(super) async fn pay(
    State(console): State<Arc<Console>>,
    headers: axum::http::HeaderMap,
    job: Job,
    Json(terms): Json<CompensationTerms>,
) -> Result<Json<Compensated>, Problem> {
    console.require_agency()?;
    let run = Arc::new(Run { terms: terms.parse()?, caps: caps(&console).await? });
    let _paying = console.paying.lock().await;
    let mut shown = job.mandate::<Shown>()?;
    if shown.is_none() {
        let is_bound = headers.contains_key(super::shown::HEADER);
        let first = run.turn(&console, None, move |device, plan, held| {
            super::shown::check(&headers, &super::shown::digest(&plan.payments))?;
            require_progress(&plan, &held)?;
            let lattice = device.lattice();
            let from = lattice.account(&lattice.network().agency_address()).map_or(0, |it| lattice.winners(it).len());
            Ok(Shown { mandate: Mandate::of(&plan), from, payments: plan.payments.len() })
        });
        let first = first.await?;
        job.save_mandate(&console, &first).await?;
        shown = if is_bound { Some(first) } else { None };
    }
    let (due, mut payments) = (shown.as_ref().map_or(0, |shown| shown.payments), 0);
    loop {
        let saved = console.handle.saved();
        let turn = run.turn(&console, shown.clone(), |device, mut plan, held| {
            let left = plan.payments.drain(BATCH.min(plan.payments.len())..).count();
            Ok((device.pay_for_others(plan.payments)?, left, held, device.unsaved()))
        });
        let (issued, left, held, unsaved) = turn.await?;
        job.report(due, due.saturating_sub(left), held.len(), unsaved);
        let Some(last) = issued.last else {
            return Ok(Json(Compensated { payments, held: HeldPayee::list(held), saved: unsaved == 0 }));
        };
        payments += issued.signed;
        await_witness(saved, last).await;
    }
}

struct Run {
    terms: Terms,
    caps: Caps,
}

/// The plan that a person has seen. It bounds each later plan of her run.
#[derive(Clone, Serialize, Deserialize)]
struct Shown {
    mandate: Mandate,
    /// The length of the agency's chain then.
    from: u32,
    payments: usize,
}

impl Run {
    /// Plans afresh, since another call may have paid, or a peer may have brought back payments from a lost disk. If the budget and
    /// the reserve cover the plan, `work` gets it in the same turn.
    async fn turn<T: Send + 'static>(
        self: &Arc<Self>,
        console: &Console,
        shown: Option<Shown>,
        work: impl FnOnce(&mut Device<Folder>, Plan, Held) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        console.handle.with(|device| super::programmes::record(device).map(drop)).await??;
        console.share_current_register().await?;
        console.reserve().await?;
        let run = self.clone();
        let turn = console.handle.with(move |device| {
            may_export(device)?;
            let (stopped, balance) = (device.stopped_phones()?, device.spendable());
            let record = device.agency_record()?;
            let (lattice, terms) =
                (record.lattice, Terms { given_back: returns::given_back(&record), ..run.terms.clone() });
            let (mut plan, held) = plan(lattice, &run.caps, &terms, &stopped)?;
            if let Some(Shown { mandate, from, .. }) = shown {
                mandate.restrict(&mut plan, lattice, from);
            }
            if plan.is_over_budget() && !plan.payments.is_empty() {
                return Err(refuse("that would take compensation past its budget", "over-budget"));
            }
            // Running out half way would favour whoever comes first.
            if plan.total() > balance {
                return Err(Refusal::TooLittle { balance }.into());
            }
            work(device, plan, held)
        });
        turn.await?
    }
}

/// Refuses a run that can pay nobody now, and could once the ledger has carried out an order.
fn require_progress(plan: &Plan, held: &Held) -> Result<(), Problem> {
    match held.iter().find(|(_, (stop, _))| *stop == Stop::ClosingWaits) {
        Some((payee, (stop, _))) if plan.payments.is_empty() => Err(refuse(format!("{payee}: {stop}"), stop.code())),
        _ => Ok(()),
    }
}

async fn caps(console: &Console) -> Result<Caps, Problem> {
    let start = console.handle.with(|device| may_export(device).map(|()| CapSearch::start(device.lattice())));
    let (mut search, mut is_whole) = (start.await??, false);
    while !is_whole {
        (is_whole, search) = console.handle.with(move |device| (search.step(device.lattice(), SLICE), search)).await?;
    }
    Ok(search.finish())
}

fn plan(
    lattice: &Lattice<impl BlockStore>,
    caps: &Caps,
    terms: &Terms,
    stopped: &StoppedPhones,
) -> Result<(Plan, Held), Problem> {
    for send in &terms.approved {
        let verdict = lattice.find(send).map(|at| lattice.status(at).verdict);
        if !lattice.is_closed(&send.account) || !matches!(verdict, Some(Verdict::Lost | Verdict::Unfunded)) {
            return Err(refuse(
                format!("{send} is not known here as a rejected payment of a closed account"),
                "not-a-debt",
            ));
        }
    }
    let mut plan = Plan::of(lattice, caps, terms);
    let held = plan.hold_back(lattice, stopped);
    Ok((plan, held))
}

impl CompensationTerms {
    fn parse(self) -> Result<Terms, Problem> {
        Ok(Terms {
            budget: self.budget,
            given_back: BTreeMap::new(),
            today: kestrel_node::api::minute(),
            account: self.account.map(|account| account.trim().parse()).transpose()?,
            approved: self.approve.iter().map(|send| send.trim().parse::<BlockId>()).collect::<Result<_, _>>()?,
        })
    }
}

impl HeldPayee {
    fn list(held: Held) -> Vec<Self> {
        let payee = |(address, (stop, cents)): (Address, (Stop, u64))| Self {
            address: address.to_string(),
            cents,
            code: stop.code(),
            detail: stop.to_string(),
        };
        held.into_iter().map(payee).collect()
    }
}

impl CompensationPlan {
    fn of(mut plan: Plan, held: Held, reserve: u64) -> Self {
        plan.cases.sort_by_key(|case| Reverse((case.payable, case.due)));
        let cases = plan.cases.iter().take(MOST_LISTED).map(|case| {
            let kestrel_agency::compensation::Case { account, inherited, not_due, cap, paid, due, payable } = *case;
            CompensationCase { account: account.to_string(), inherited, not_due, cap, paid, due, payable }
        });
        let payees = plan.payees().into_iter();
        let mut payees =
            Vec::from_iter(payees.map(|(payee, cents)| CompensatedPayee { address: payee.to_string(), cents }));
        payees.sort_by_key(|payee| Reverse(payee.cents));
        Self {
            payees,
            held: HeldPayee::list(held),
            shown: super::shown::digest(&plan.payments),
            cases: cases.collect(),
            payable: plan.total(),
            forfeits: plan.forfeits,
            above_caps: plan.cases.iter().map(|case| case.due - case.payable).fold(0, u64::saturating_add),
            budget: plan.budget,
            spent: plan.spent,
            cost: plan.cost,
            over_budget: plan.is_over_budget(),
            reserve,
        }
    }
}

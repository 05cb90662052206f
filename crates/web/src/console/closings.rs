//! Closing an account, and the list of closings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kestrel_agency::ending::{looks_unused, recallable};
use kestrel_lattice::{Address, ClosingTerms, Unclosable};
use kestrel_node::api::Problem;
use kestrel_node::{BookRecordState, ClosingRefusal, ClosingState, Device};
use kestrel_store::Folder;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::jobs::Job;
use super::{Console, has_ever_caught_up, has_history, refuse};

const MOST_LISTED: usize = 100;
/// A call waits so many times so long for the ledger to carry its order out.
const LOOKS: usize = 50;
/// The same for the record of an order that must wait. That outlasts the eleven seconds after a start in which nothing is signed.
const LOOKS_FOR_RECORD: usize = 100;
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Deserialize, ToSchema)]
pub(super) struct ClosingRequest {
    /// The address to close.
    account: String,
    /// The address that gets its money, now and later.
    heir: String,
    /// Whether the two are one household, so that the register merges their records. A later call can change this answer.
    /// Without it the register asks, unless both records name one person.
    same_household: Option<bool>,
    /// Its owner has reported the phone lost or stolen. Without such a report, here or in the register, an unused account is
    /// closed to the agency only after the notice's last day for cashing out.
    #[serde(default)]
    reported_lost: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Closing {
    account: String,
    heir: String,
    /// `closed`; or `sent`, `no-uplink` or `over-quota`, which end by themselves; or `lapsed`, which needs a new order;
    /// or `correcting`, while the ledger may still carry out the order that this one replaces;
    /// or `in-use`, for a recall that is dropped because the account has been used or paid since;
    /// or `withheld`, while the heir's phone, or for a recall the account's own, is reported lost.
    state: &'static str,
    /// The cents that the ledger has forwarded to the heir.
    forwarded: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Closings {
    /// How many accounts are closed.
    closed: usize,
    /// Up to 100: this node's orders that are not carried out yet, and then the latest closings.
    closings: Vec<Closing>,
    /// Up to 100 open accounts that became known only after the kiosk that enrolled them was closed.
    void_vouchers: Vec<String>,
}

/// Close an account for good, and forward its money to an heir
///
/// The same call can be made again. It waits ten seconds for the ledger. If the order must wait, it waits up to twenty until that is safe.
#[utoipa::path(post, path = "/v1/closings", operation_id = "close_account", responses(
    (status = 200, description = "The order is signed and durable: see `state`", body = Closing),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was ordered: see `code`"),
    (status = 503, description = "This node has not caught up"),
    (status = 507, description = "The disk is full, or the order stands but the books cannot record `same_household`"),
))]
pub(super) async fn close(
    State(console): State<Arc<Console>>,
    job: Job,
    Json(request): Json<ClosingRequest>,
) -> Result<Json<Closing>, Problem> {
    console.require_agency()?;
    let (account, heir): (Address, Address) = (request.account.trim().parse()?, request.heir.trim().parse()?);
    job.report_account(account);
    // Damaged books must not keep a stolen phone open. Sound ones must not take this closing for one from before an upgrade.
    _ = console.record_closings().await;
    // An approved order is given once, since a second approval may have corrected its heir before a restart.
    let latest = console.handle.with(move |device| has_ever_caught_up(device).map(|()| device.closing_terms(&account)));
    let latest = latest.await??;
    let before = job.mandate::<Option<ClosingTerms>>()?;
    if before.is_none() {
        job.save_mandate(&console, &latest).await?;
    }
    if before.is_none_or(|before| before == latest) {
        console.share_changed_register().await;
        let is_lost = console.is_reported_lost(&request, account).await;
        let ordered = console.handle.with(move |device| {
            let terms = allowed_terms(device, account, heir, is_lost)?;
            device.order_closing(account, heir, terms).map_err(problem)?;
            device.report_phones_to_close();
            Ok::<_, Problem>(())
        });
        ordered.await??;
    }
    if let Some(is_same) = request.same_household {
        console.say_same_household(account, heir, is_same).await?;
    }
    // An unfinished proposal counts as a report of a lost phone, and would have its own recall withheld.
    if console
        .handle
        .with(move |device| device.closing_terms(&account))
        .await?
        .is_some_and(|it| it.uncollected.is_some())
    {
        job.finish(&console).await?;
        console.share_changed_register().await;
    }
    for _ in 0..LOOKS {
        let closing = console.handle.with(move |device| device.closing(&account)).await?;
        if !matches!(closing, Some((_, ClosingState::Sent | ClosingState::Correcting))) {
            break;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    for _ in 0..LOOKS_FOR_RECORD {
        if !console.handle.with(move |device| is_record_under_way(device, &account)).await? {
            break;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    one(State(console), Path(account.to_string())).await
}

/// Whether an order must wait, and its record has yet to reach all the devices that it can.
fn is_record_under_way(device: &Device<Folder>, account: &Address) -> bool {
    match (device.closing(account).map(|(_, state)| state), device.book_record_state()) {
        (Some(ClosingState::OverQuota), record) => matches!(record, BookRecordState::Saving | BookRecordState::Saved),
        (Some(ClosingState::NoUplink), record) => record == BookRecordState::Saving,
        _ => false,
    }
}

/// Refuses a closing when it is prepared, so that its author is told, and not its approver. A node that is behind takes any.
pub(super) async fn check(console: &Console, body: &[u8]) -> Result<(), Problem> {
    let Ok(request) = serde_json::from_slice::<ClosingRequest>(body) else { return Ok(()) };
    let (Ok(account), Ok(heir)) = (request.account.trim().parse(), request.heir.trim().parse()) else { return Ok(()) };
    if heir != console.agency {
        return Ok(());
    }
    let is_lost = console.is_reported_lost(&request, account).await;
    console.handle.with(move |device| allowed_terms(device, account, heir, is_lost)).await?.map(drop)
}

/// Decides whether an account's money may go to this heir now, and on what terms.
fn allowed_terms(
    device: &mut Device<Folder>,
    account: Address,
    heir: Address,
    is_lost: bool,
) -> Result<ClosingTerms, Problem> {
    if device.lattice().is_closed(&account) || account == heir {
        return Ok(terms(None));
    }
    if heir != device.network().agency_address() {
        if device.lattice().is_closed(&heir) || device.known_stop(&heir).is_none() {
            return Ok(terms(None));
        }
        let why = "the heir's own phone is reported lost or is to be closed, so whoever has it could spend the money: \
                   name the phone that replaces it";
        return Err(refuse(why, "heir-stopped"));
    }
    let is_stopped_already = device.closing_terms(&account).is_some_and(|terms| terms.uncollected.is_none());
    if is_lost || is_stopped_already || !looks_unused(device.lattice(), &account) {
        return Ok(terms(None));
    }
    super::ending::require_ended(device)?;
    Ok(terms(recallable(device.lattice(), u64::MAX, u32::MAX).remove(&account)))
}

impl Console {
    async fn is_reported_lost(&self, request: &ClosingRequest, account: Address) -> bool {
        request.reported_lost
            || self.office.books(move |books, _| books.has_replacement(&account)).await.unwrap_or(false)
    }
}

/// How far the closing of one account has got
#[utoipa::path(get, path = "/v1/closings/{account}", operation_id = "closing", responses(
    (status = 200, description = "As of now", body = Closing),
    (status = 404, description = "It is not closed, and this node has not ordered that"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn one(
    State(console): State<Arc<Console>>,
    Path(account): Path<String>,
) -> Result<Json<Closing>, Problem> {
    let account = account.parse()?;
    let closing = console.handle.with(move |device| match Closing::of(device, account) {
        None => super::is_up_to_date(device).map(|()| None),
        closing => has_ever_caught_up(device).map(|()| closing),
    });
    closing.await??.map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "that account is not closed"))
}

/// The closed accounts, and the orders that wait
#[utoipa::path(get, path = "/v1/closings", operation_id = "closings", responses(
    (status = 200, description = "As of now", body = Closings),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Closings>, Problem> {
    let closings = console.handle.with(|device| {
        has_history(device)?;
        let lattice = device.lattice();
        let closes = BTreeSet::from_iter(lattice.closed_accounts().map(|account| (lattice.close(account), account)));
        let closed = closes.iter().rev().map(|(_, account)| lattice.address(*account));
        // Recalls come by the hundred, and must not hide a stolen phone's order.
        let (agency, mut ordered) = (lattice.network().agency_address(), Vec::from_iter(device.ordered_closings()));
        ordered.sort_by_key(|(_, (heir, _))| *heir == agency);
        let (in_use, ordered): (Vec<_>, Vec<_>) =
            ordered.into_iter().partition(|(_, (_, state))| *state == ClosingState::InUse);
        let all = ordered.into_iter().chain(closed.filter_map(|it| Some((it, device.closing(&it)?))));
        let closings =
            all.chain(in_use).take(MOST_LISTED).map(|(account, order)| Closing::new(device, account, order)).collect();
        let open = lattice.void_vouchers().filter(|account| lattice.heir(*account).is_none());
        let void_vouchers = open.take(MOST_LISTED).map(|account| lattice.address(account).to_string()).collect();
        Ok(Json(Closings { closed: closes.len(), closings, void_vouchers }))
    });
    closings.await?
}

impl Closing {
    fn of(device: &Device<Folder>, account: Address) -> Option<Self> {
        Some(Self::new(device, account, device.closing(&account)?))
    }

    fn new(device: &Device<Folder>, account: Address, (heir, state): (Address, ClosingState)) -> Self {
        let lattice = device.lattice();
        let forwarded = lattice.account(&account).map_or(0, |account| lattice.forwarded(account));
        Self { account: account.to_string(), heir: heir.to_string(), state: state.name(), forwarded }
    }
}

/// A job that has ordered a closing is done, but the account may still be open. So its progress gets the order's present state.
pub(super) fn add_state(device: &Device<Folder>, progress: &mut serde_json::Value) {
    let account = progress["account"].as_str().and_then(|account| account.parse().ok());
    if let Some((_, state)) = account.and_then(|account| device.closing(&account)) {
        progress["closing"] = state.name().into();
    }
}

/// The terms of an order that is given now. A recall states the `uncollected` cents.
pub(super) fn terms(uncollected: Option<u64>) -> ClosingTerms {
    ClosingTerms { given: kestrel_node::api::since_1970().as_millis() as u64, uncollected }
}

pub(super) fn problem(refusal: ClosingRefusal) -> Problem {
    match refusal {
        ClosingRefusal::NotAllowed => refuse(refusal, "own-account"),
        ClosingRefusal::Unclosable(Unclosable::Closed | Unclosable::Lapsed) => refuse(refusal, "already-closed"),
        ClosingRefusal::Unclosable(Unclosable::BadHeir) => refuse(refusal, "bad-heir"),
        ClosingRefusal::Unclosable(Unclosable::NotEnrolled) => refuse(refusal, "not-enrolled"),
        ClosingRefusal::StorageFull => Problem::new(StatusCode::INSUFFICIENT_STORAGE, refusal).code("storage-full"),
    }
}

//! Ending a programme: closing balances, and taking back the grants that nobody has collected.
//!
//! Taking back closes the account, and one that is in use in a cut-off valley looks unused. So it waits until the notice's last
//! day for cashing out is over, by when every valley has had to be in touch.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use kestrel_agency::ending::{balances_report, closing_balances, recallable};
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use kestrel_node::{ClosingState, Device};
use kestrel_store::Folder;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::exports::{CSV, may_export};
use super::jobs::Job;
use super::paid_ahead::surely_passed;
use super::{Console, days, now, refuse};

/// As many as the ledger recalls in a day, unless its operator has allowed more.
const MOST_AT_ONCE: usize = 100;

#[derive(Deserialize, ToSchema)]
pub(super) struct RecallTerms {
    /// Leave every account that has had a grant since this time, in seconds since 1970. One that is paid ahead counts from its due date.
    before: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Recallable {
    /// How many unused accounts have uncollected grants, no order to close them yet, and no phone that is reported lost.
    accounts: usize,
    cents: u64,
    /// Whether the notice's last day for cashing out has yet to pass. Until then nothing is taken back, and `next` is empty.
    too_early: bool,
    /// Up to 100 of them, for one call.
    next: Recall,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct Recall {
    before: u64,
    accounts: Vec<String>,
    cents: u64,
}

/// Every account's balance and uncollected grants, at one moment
#[utoipa::path(get, path = "/v1/export/balances.csv", operation_id = "balances", responses(
    (status = 200, description = "As of now", body = String, content_type = "text/csv"),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn balances(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    console.require_agency()?;
    let balances = console.handle.with(|device| {
        super::is_up_to_date(device)?;
        may_export(device).map(|()| closing_balances(device.lattice(), surely_passed(device)))
    });
    let balances = balances.await??;
    Ok((CSV, console.office.books(move |books, _| balances_report(books, &balances, now())).await?))
}

/// Which uncollected grants could be taken back
#[utoipa::path(post, path = "/v1/recalls/check", operation_id = "check_recall", responses(
    (status = 200, description = "Nothing was ordered", body = Recallable),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn check(
    State(console): State<Arc<Console>>,
    Json(RecallTerms { before }): Json<RecallTerms>,
) -> Result<Json<Recallable>, Problem> {
    console.require_agency()?;
    console.share_current_register().await?;
    let found = console.handle.with(move |device| Ok::<_, Problem>((unordered(device, before)?, has_ended(device)?)));
    let (all, has_ended) = found.await??;
    let first = if has_ended { &all[..all.len().min(MOST_AT_ONCE)] } else { &[] };
    let next = Recall { before, accounts: first.iter().map(|(it, _)| it.to_string()).collect(), cents: total(first) };
    Ok(Json(Recallable { accounts: all.len(), cents: total(&all), too_early: !has_ended, next }))
}

/// Close unused accounts to the agency, which gets their grants back
///
/// The body is the `next` of a check. An account that has been used or paid since is left out, and the ledger
/// checks that again when it closes.
#[utoipa::path(post, path = "/v1/recalls", operation_id = "recall", responses(
    (status = 200, description = "These are ordered: see `GET /v1/closings`", body = Recall),
    (status = 422, description = "Cashing out has not ended, earlier orders wait for the ledger, these are too many, or they hold more than `cents`"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn recall(
    State(console): State<Arc<Console>>,
    job: Job,
    Json(wanted): Json<Recall>,
) -> Result<Json<Recall>, Problem> {
    console.require_agency()?;
    let (before, shown, agency) = (wanted.before, wanted.cents, console.agency);
    let wanted = wanted.accounts.iter().map(|it| it.parse()).collect::<Result<Vec<Address>, _>>()?;
    console.share_current_register().await?;
    let ordered = console.handle.with(move |device| {
        require_ended(device)?;
        if job.is_repeat() && device.halt().is_some() {
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the ledger is not in reach").code("not-ready"));
        }
        let mut waiting = device.ordered_closings();
        waiting.retain(|_, (_, state)| !state.is_dropped() && *state != ClosingState::Withheld);
        if job.is_repeat() {
            waiting.retain(|account, _| !wanted.contains(account));
        }
        if device.halt().is_some() || waiting.len() + wanted.len() > MOST_AT_ONCE {
            return Err(refuse("the ledger must be in reach, and first carry out the orders that wait", "orders-wait"));
        }
        let mut ordered = Recall { before, accounts: Vec::new(), cents: 0 };
        let mut due = unordered(device, before)?;
        due.retain(|(account, _)| wanted.contains(account));
        if total(&due) > shown {
            return Err(refuse(
                "these accounts have been granted more since the check, so check again",
                "grants-changed",
            ));
        }
        for (account, cents) in due {
            device
                .order_closing(account, agency, super::closings::terms(Some(cents)))
                .map_err(super::closings::problem)?;
            ordered.accounts.push(account.to_string());
            ordered.cents = ordered.cents.saturating_add(cents);
        }
        Ok(Json(ordered))
    });
    ordered.await?
}

fn has_ended(device: &Device<Folder>) -> Result<bool, Problem> {
    let now = days::sure_minute(device)?;
    Ok(device.end_of_cashing_out().is_some_and(|ends| ends <= now))
}

/// Refuses to close an account that only looks unused, while its owner may still cash out.
pub(super) fn require_ended(device: &Device<Folder>) -> Result<(), Problem> {
    if has_ended(device)? {
        return Ok(());
    }
    let why = "an unused account may be in use in a cut-off valley, so it is closed to the agency only after the notice's last \
               day for cashing out, or if its phone is reported lost";
    Err(refuse(why, "too-early"))
}

fn unordered(device: &mut Device<Folder>, before: u64) -> Result<Vec<(Address, u64)>, Problem> {
    may_export(device)?;
    device.agency_record()?;
    let stopped = device.stopped_phones()?;
    let ordered = std::collections::BTreeSet::from_iter(
        device.unconfirmed_closings().flat_map(|(account, heir)| [account, heir]),
    );
    Ok(recallable(device.lattice(), before, surely_passed(device))
        .into_iter()
        .filter(|(account, _)| !ordered.contains(account) && !stopped.0.contains_key(account))
        .collect())
}

fn total(accounts: &[(Address, u64)]) -> u64 {
    accounts.iter().map(|(_, cents)| *cents).fold(0, u64::saturating_add)
}

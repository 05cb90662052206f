//! Grants that are paid ahead: which day a round falls due, and what an account has yet to claim.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use kestrel_agency::grants::Name;
use kestrel_agency::paid_ahead::{MOST_PROGRAMMES, NotDue, day_of};
use kestrel_lattice::Address;
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute};
use kestrel_store::Folder;
use serde::Serialize;
use utoipa::ToSchema;

use super::days::{self, Day};
use super::programmes::record;
use super::{Console, has_ever_caught_up, refuse};

/// A mistyped year would lock the money away.
const FURTHEST_MINUTES: u32 = 366 * 24 * 60;

#[derive(Serialize, ToSchema)]
pub(super) struct PaidAhead {
    /// The earliest first.
    grants: Vec<GrantNotDue>,
}

#[derive(Serialize, ToSchema)]
struct GrantNotDue {
    cents: u64,
    /// As `2027-06-01`.
    due_on: String,
}

/// The grants to an account that are not due yet, those that it has inherited included
#[utoipa::path(get, path = "/v1/paid-ahead/{address}", operation_id = "paid_ahead", responses(
    (status = 200, description = "As far as this node knows", body = PaidAhead),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn list(
    State(console): State<Arc<Console>>,
    Path(address): Path<String>,
) -> Result<Json<PaidAhead>, Problem> {
    let address: Address = address.trim().parse()?;
    let turn = console.handle.with(move |device| {
        has_ever_caught_up(device)?;
        let (lattice, zone) = (device.lattice(), days::time_zone(device));
        let grants = lattice.account(&address).map(|payee| NotDue::unclaimed_by(lattice, payee, surely_passed(device)));
        let grant = |NotDue { date, cents }| GrantNotDue { cents, due_on: day_of(date, &zone) };
        Ok(Json(PaidAhead { grants: grants.into_iter().flatten().map(grant).collect() }))
    });
    turn.await?
}

/// A minute that both this node's clock and the ledger's have reached. So one clock that is ahead makes no grant seem due.
pub(super) fn surely_passed(device: &Device<Folder>) -> u32 {
    device.state_root().map_or(u32::MAX, |root| root.minute).min(minute())
}

/// When the grants of a round are to fall due, if not at once.
///
/// With no day `asked`, a programme keeps its own, so that a round that is run again or for newcomers is not paid early.
pub(super) fn due_date(
    device: &mut Device<Folder>,
    programme: &Name,
    asked: Option<&str>,
) -> Result<Option<u32>, Problem> {
    let (passed, zone) = (surely_passed(device), days::time_zone(device));
    let mut totals = record(device)?.totals();
    let own = totals.remove(&programme.series()).and_then(|total| total.last_due);
    let Some(asked) = asked else { return Ok(own.filter(|date| *date > passed)) };

    let (day, now) = (Day::parse(asked, &zone)?, days::sure_minute(device)?);
    if own == Some(day.begins) {
        return Ok(own);
    }
    if day.ends <= now {
        return Err(refuse(format!("{asked} is over: to pay at once, give today"), "due-day-over"));
    }
    if day.begins <= now {
        return Ok(None);
    }
    if day.begins - now > FURTHEST_MINUTES {
        return Err(refuse(format!("{asked} is over a year from now, by this node's clock"), "due-day-far"));
    }
    if totals.values().filter(|total| total.last_due > Some(passed)).count() >= MOST_PROGRAMMES {
        let why = format!("{MOST_PROGRAMMES} programmes are paid ahead already: wait until one is due");
        return Err(refuse(why, "too-many-ahead").number(MOST_PROGRAMMES as u64));
    }
    Ok(Some(day.begins))
}

/// Refuses to pay ahead for a day on which no stall will take the money.
pub(super) fn require_selling(device: &Device<Folder>, due: Option<u32>) -> Result<(), Problem> {
    let last_selling_day = device.notice().and_then(|notice| notice.terms().last_selling_day);
    match due.zip(last_selling_day) {
        Some((due, last)) if due >= last.ends => {
            let day = day_of(due, &days::time_zone(device));
            Err(refuse(format!("{day} is after the notice's last day for selling"), "due-day-after-end"))
        }
        _ => Ok(()),
    }
}

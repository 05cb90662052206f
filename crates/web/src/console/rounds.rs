//! The files that have been paid, and what has become of each row.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_agency::books::RoundSummary;
use kestrel_agency::grants::{Kind, Name, Outcome};
use kestrel_agency::{PaidGrant, Statement, round_report};
use kestrel_node::Stopped;
use kestrel_node::api::Problem;
use serde::Deserialize;
use utoipa::IntoParams;

use super::days::{self, Day};
use super::exports::{CSV, may_export, parts};
use super::plan::Judge;
use super::{Console, SLICE};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Period {
    /// In seconds since 1970.
    #[serde(default)]
    from: u64,
    /// The first second that is left out.
    until: Option<u64>,
    /// In place of `from`, a day such as `2027-06-01` in the time zone of the agency's notice, or else in UTC.
    first_day: Option<String>,
    /// The same in place of `until`. That day is included.
    last_day: Option<String>,
}

/// The last hundred files that programmes have been asked to pay
#[utoipa::path(get, path = "/v1/rounds", operation_id = "rounds", responses(
    (status = 200, description = "The latest first", body = Vec<RoundSummary>),
    (status = 403, description = "This is not the agency's node"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Vec<RoundSummary>>, Problem> {
    console.require_agency()?;
    let mut rounds = console.office.books(|books, _| books.rounds()).await?;
    if let Ok((totals, _)) = console.net_totals().await {
        for round in &mut rounds {
            let total = totals.get(&Name::new(Kind::Programme, &round.programme).series());
            round.programme_paid = Some(total.map_or(0, |total| total.cents));
        }
    }
    Ok(Json(rounds))
}

/// One of those, with each row's payment, date and state
#[utoipa::path(get, path = "/v1/rounds/{id}/report.csv", operation_id = "round_report", responses(
    (status = 200, description = "As of now", body = String, content_type = "text/csv"),
    (status = 404, description = "The books have no such round"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn report(
    State(console): State<Arc<Console>>,
    Path(id): Path<u32>,
) -> Result<impl IntoResponse, Problem> {
    console.require_agency()?;
    let in_books = console.office.books(move |books, _| {
        let (round, rows) = books.round(id)?;
        Ok((books.grants_of_round(&round, &rows)?, round, rows))
    });
    let (grants, round, rows) = in_books.await?;
    let programme = Name::new(Kind::Programme, &round.programme);
    let mut judge = Judge::new(&console, programme, (&round.confirmed, false), grants).await?;
    let mut states = BTreeMap::new();
    while let Some(slice) = judge
        .next_slice(&console, |record, _, outcome| match outcome {
            Outcome::Paid(payment) => Ok(PaidGrant::of(record, &payment)),
            unpaid => Err(unpaid.faults().first().copied()),
        })
        .await?
    {
        states.extend(slice.into_iter().map(|(grant, state)| (grant.line, state)));
    }
    let zone = console.handle.with(|device| days::time_zone(device)).await?;
    let state_of = move |line| states.get(&line).copied().unwrap_or(Err(None));
    Ok((
        CSV,
        console.office.books(move |books, _| round_report(books, &round.programme, &rows, &zone, state_of)).await?,
    ))
}

/// Every final grant of a period, with its date, programme and household
#[utoipa::path(get, path = "/v1/export/statement.csv", operation_id = "statement", params(Period), responses(
    (status = 200, description = "It is broken off if it cannot be whole", body = String, content_type = "text/csv"),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "`until` is not after `from`"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn statement(
    State(console): State<Arc<Console>>,
    Query(Period { mut from, mut until, first_day, last_day }): Query<Period>,
) -> Result<impl IntoResponse, Problem> {
    console.record_closings().await?;
    let zone = console.handle.with(|device| days::time_zone(device)).await?;
    if let Some(day) = first_day {
        from = u64::from(Day::parse(&day, &zone)?.begins) * 60;
    }
    if let Some(day) = last_day {
        until = Some(u64::from(Day::parse(&day, &zone)?.ends) * 60);
    }
    let period = from..until.unwrap_or(u64::MAX);
    if period.is_empty() {
        return Err(super::refuse("the period must end after it begins", "bad-period"));
    }
    let start = console.handle.with(|device| {
        may_export(device)?;
        Ok::<_, Problem>(Statement::start(&device.agency_record()?, period))
    });
    let rows =
        parts(console.handle.clone(), start.await??, |statement, device| statement.step(device.lattice(), SLICE));
    let lines = rows.try_filter(|rows| std::future::ready(!rows.is_empty())).and_then(move |rows| {
        let (office, zone) = (console.office.clone(), zone.clone());
        async move { office.books(move |books, _| Statement::lines(books, &rows, &zone)).await.map_err(|_| Stopped) }
    });
    Ok((CSV, Body::from_stream(stream::iter([Ok(Statement::header())]).chain(lines))))
}

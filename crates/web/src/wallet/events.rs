//! What has changed, as a stream or by polling.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use futures_util::{StreamExt, stream};
use kestrel_node::api::{Problem, seconds_to_wait};
use kestrel_phone::{Changes, Summary};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::Wallet;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A client that hears nothing for much longer knows that what it shows is stale.
const HEARTBEAT: Duration = Duration::from_millis(1500);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// The `cursor` of the last answer.
    since: Option<String>,
    /// If nothing has changed, wait up to so many seconds for that. At most 60.
    seconds: Option<u64>,
}

/// What one stream has been told.
#[derive(Default)]
struct Told {
    summary: Option<Summary>,
    cursor: Option<String>,
    at: Option<Instant>,
}

/// What has changed since the last call
///
/// The wallet's page polls this. A browser opens only six connections to one host, so six tabs with a stream each could
/// make no other call.
#[utoipa::path(get, path = "/v1/changes", operation_id = "changes", params(Since), responses(
    (status = 200, description = "As of now", body = Changes),
    (status = 422, description = "The wait is too long"),
))]
pub async fn changes(State(wallet): State<Arc<Wallet>>, Query(query): Query<Since>) -> Result<Json<Changes>, Problem> {
    Ok(Json(wallet.phone.await_changes(query.since, seconds_to_wait(query.seconds.unwrap_or(0))?).await?))
}

/// Changes as they happen, as server-sent events
///
/// `reset` comes first, and again once the wallet has caught up, or too much has changed to list: fetch the history
/// afresh. `wallet` carries a
/// `Wallet`, and follows each `reset`. `payment` carries a `HistoryEntry` that is new or has changed, and
/// `flip` one that has gone from applied to rejected or back. Something, if only a comment, comes at least
/// every 2 s, unless the device is stuck.
#[utoipa::path(get, path = "/v1/events", operation_id = "events", responses(
    (status = 200, description = "The stream", content_type = "text/event-stream", body = String),
    (status = 429, description = "Too many streams are open"),
))]
pub async fn stream(State(wallet): State<Arc<Wallet>>) -> Result<impl IntoResponse, Problem> {
    let place = wallet.streams.clone().try_acquire_owned();
    let place = place.map_err(|_| Problem::new(StatusCode::TOO_MANY_REQUESTS, "too many event streams are open"))?;
    let batches = stream::unfold((wallet, Told::default(), place), |(wallet, mut told, place)| async move {
        if told.summary.is_some() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let changes = wallet.phone.changes(told.cursor.take()).await.ok()?;
        Some((stream::iter(told.news(changes)), (wallet, told, place)))
    });
    Ok(Sse::new(batches.flatten().map(Ok::<_, Infallible>)))
}

impl Told {
    fn news(&mut self, changes: Changes) -> Vec<Event> {
        let mut news = Vec::new();
        if changes.reset {
            news.push(event("reset", &()));
        }
        if changes.reset || self.summary.as_ref() != Some(&changes.wallet) {
            news.push(event("wallet", &changes.wallet));
        }
        news.extend(changes.changed.iter().map(|change| event(change.event, &change.payment)));
        // The heartbeat follows an answer of the device's, so it stops when the device does.
        if news.is_empty() && self.at.is_none_or(|at| at.elapsed() >= HEARTBEAT) {
            news.push(Event::default().comment(""));
        }
        if !news.is_empty() {
            self.at = Some(Instant::now());
        }
        (self.summary, self.cursor) = (Some(changes.wallet), Some(changes.cursor));
        news
    }
}

fn event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("plain data always serialises")
}

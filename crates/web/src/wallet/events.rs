//! What has changed, as a stream or by polling.
//!
//! Each client has a cursor, which has the versions of the history and the advice that it has been told, and asks for what is newer. So
//! there is no queue for a slow client to overflow, and a device that nobody watches does no work for this.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use futures_util::{StreamExt, stream};
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Wallet;
use super::advice_changes::AdviceChanges;
use super::view::{Payment, Summary, View};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A client that hears nothing for much longer knows that what it shows is stale.
const HEARTBEAT: Duration = Duration::from_millis(1500);
const MOST_AT_ONCE: usize = 200;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// The `cursor` of the last answer.
    since: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Changes {
    /// For the next call.
    cursor: String,
    /// Set on the first call, after a restart, once the wallet has caught up, and when too much has changed to list:
    /// fetch the history afresh.
    reset: bool,
    wallet: Summary,
    /// The payments that are new or have changed. Until the wallet has caught up, only those that are final.
    changed: Vec<Change>,
}

#[derive(Serialize, ToSchema)]
struct Change {
    /// `flip` if it has gone from applied to rejected or back, and otherwise `payment`.
    event: &'static str,
    payment: Payment,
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
))]
pub async fn changes(State(wallet): State<Arc<Wallet>>, Query(query): Query<Since>) -> Result<Json<Changes>, Problem> {
    wallet.changes(query.since).await.map(Json)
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
        let changes = wallet.changes(told.cursor.take()).await.ok()?;
        Some((stream::iter(told.news(changes)), (wallet, told, place)))
    });
    Ok(Sse::new(batches.flatten().map(Ok::<_, Infallible>)))
}

impl Wallet {
    async fn changes(&self, cursor: Option<String>) -> Result<Changes, Problem> {
        let (run, advice) = (self.run, self.advice.clone());
        self.look(move |view| {
            let mut advice = advice.lock().expect("a panic ends the process");
            Changes::since(&view, run, &mut advice, cursor.as_deref().unwrap_or_default())
        })
        .await
    }
}

impl Changes {
    fn since(view: &View<'_>, run: u128, advice: &mut AdviceChanges, cursor: &str) -> Self {
        let (wallet, version) = (view.summary(), view.history().version());
        // A device that restarts, or changes its kind or its owner's store, starts a new history.
        // So does the owner's first comparison, since what is not final has been left out until then.
        // An equivocation changes the advice on every payment, and no event tells of one that a new ledger key has dropped.
        let kind = if wallet.light.is_some() { "light" } else { "full" };
        let compared = if view.has_compared() { "compared" } else { "early" };
        let (stores, void) = (view.store_changes(), view.void_blocks());
        let history = format!("{run:x}-{kind}{stores}-{void}-{compared}-{}-", wallet.equivocation);
        let since = cursor.strip_prefix(&history).and_then(parse_versions).filter(|(since, _)| *since <= version);

        advice.look(view);
        let changed = since.and_then(|since| changed_since(view, advice, since));
        let cursor = format!("{history}{version}-{}", advice.version());
        Self { cursor, reset: changed.is_none(), wallet, changed: changed.unwrap_or_default() }
    }
}

fn parse_versions(text: &str) -> Option<(u64, u64)> {
    let (history, advice) = text.split_once('-')?;
    Some((history.parse().ok()?, advice.parse().ok()?))
}

/// What has changed since these versions of the history and of the advice. None if that is too much to list.
fn changed_since(
    view: &View<'_>,
    advice: &mut AdviceChanges,
    (since, advice_since): (u64, u64),
) -> Option<Vec<Change>> {
    let entries = view.history().entries();
    let mut numbers = BTreeSet::from_iter(advice.since(advice_since).filter(|number| entries.contains_key(number)));
    if since < view.history().version() {
        let changed = entries.iter().filter(|(_, entry)| entry.changed > since);
        numbers.extend(changed.take(MOST_AT_ONCE).map(|(number, _)| *number));
    }
    if numbers.len() >= MOST_AT_ONCE {
        return None;
    }
    let mut changed = Vec::new();
    for number in numbers {
        advice.note(view, number);
        let is_flip = entries[&number].flipped > since || advice.has_released_flip(number, advice_since);
        match view.payment(number) {
            Ok(payment) => changed.push(Change { event: if is_flip { "flip" } else { "payment" }, payment }),
            Err(_) if is_flip => advice.note_withheld_flip(number),
            Err(_) => {}
        }
    }
    Some(changed)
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

//! The event stream.
//!
//! Each stream remembers the version of the history that it has told, and asks for what is newer. So there is no
//! queue for a slow client to overflow, and a device that nobody watches does no work for this.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{StreamExt, stream};
use kestrel_node::api::Problem;
use serde::Serialize;

use super::Wallet;
use super::view::{Summary, View};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A client that hears nothing for much longer knows that what it shows is stale.
const HEARTBEAT: Duration = Duration::from_secs(2);
const MOST_AT_ONCE: usize = 200;

/// What one client has been told.
#[derive(Default)]
struct Told {
    summary: Option<Summary>,
    version: u64,
}

/// Changes as they happen, as server-sent events
///
/// `reset` comes first, and again when too much has changed to list: fetch the history afresh. `wallet` carries a
/// `Wallet`, and follows each `reset`. `payment` carries a `HistoryEntry` that is new or has changed, and
/// `flip` one that has gone from applied to rejected or back. A comment comes at least every 2 s.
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
        let (news, told) = wallet.look(move |view| (told.news(&view), told)).await.ok()?;
        Some((stream::iter(news), (wallet, told, place)))
    });
    Ok(Sse::new(batches.flatten().map(Ok::<_, Infallible>)).keep_alive(KeepAlive::new().interval(HEARTBEAT)))
}

impl Told {
    fn news(&mut self, view: &View<'_>) -> Vec<Event> {
        let (summary, since, mut news) = (view.summary(), self.version, Vec::new());
        let entries = (view.history().version() > since).then(|| view.history().entries()).into_iter().flatten();
        let changed: Vec<_> = entries.filter(|(_, entry)| entry.changed > since).take(MOST_AT_ONCE).collect();
        // A device that changes its kind starts a new history.
        let is_same = self.summary.as_ref().is_some_and(|told| told.light.is_some() == summary.light.is_some());
        let is_reset = !is_same || view.history().version() < since || changed.len() == MOST_AT_ONCE;
        if is_reset {
            news.push(event("reset", &()));
        }
        if is_reset || self.summary.as_ref() != Some(&summary) {
            news.push(event("wallet", &summary));
        }
        if !is_reset {
            news.extend(changed.into_iter().map(|(number, entry)| {
                event(if entry.flipped > since { "flip" } else { "payment" }, &view.payment(*number))
            }));
        }
        *self = Self { summary: Some(summary), version: view.history().version() };
        news
    }
}

fn event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("plain data always serialises")
}

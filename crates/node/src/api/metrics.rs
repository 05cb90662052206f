//! `/metrics`, for Prometheus. It needs no token, and so says nothing of anybody's money.

use std::time::Instant;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::header;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};
use utoipa_axum::router::OpenApiRouter;

use super::reports::Counts;
use super::{Problem, Site};
use crate::{Handle, SettlementState};

/// By route and status. A payment that answers 201 was saved, so its time is the time to save.
type Timings = Family<[(&'static str, String); 2], Histogram, fn() -> Histogram>;

/// Times these calls, and serves the figures.
pub fn measure(calls: OpenApiRouter, handle: Handle) -> Site {
    let timings = Timings::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 13)));
    Site {
        gate: None,
        calls: calls.route_layer(middleware::from_fn_with_state(timings.clone(), time)),
        open: Router::new().route("/metrics", get(scrape)).with_state((handle, timings)),
    }
}

#[expect(clippy::disallowed_methods, reason = "a call is not slow because the phone slept")]
async fn time(State(timings): State<Timings>, route: MatchedPath, request: Request, next: Next) -> Response {
    let began = Instant::now();
    let response = next.run(request).await;
    let labels = [("route", route.as_str().into()), ("status", response.status().as_str().into())];
    timings.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
    response
}

async fn scrape(State((handle, timings)): State<(Handle, Timings)>) -> Result<impl IntoResponse, Problem> {
    let gauges = handle.with(|device| {
        let (light, counts) = (device.light_wallet(), Counts::of(device));
        let of_node = [
            ("blocks", "Blocks held, checkpoints aside", i64::from(counts.blocks)),
            ("provisional_blocks", "Blocks that are not final", counts.provisional.into()),
            ("waiting_blocks", "Blocks that cannot be decided until more arrive", counts.waiting as i64),
            (
                "known_cheats",
                "Accounts that have a bad standing, or a conflict that is not cleared",
                counts.cheats as i64,
            ),
            ("light", "1 on a light wallet", light.is_some().into()),
            ("state_root", "The number of the newest state root", device.state_root().map_or(0, |it| it.number as i64)),
            ("peers", "Links that are up", device.peers().len() as i64),
            ("older_peers", "Peers too old to link to", device.incompatible_peers().older as i64),
            ("newer_peers", "Peers that this node is too old to link to", device.incompatible_peers().newer as i64),
            ("unsaved_payments", "Own payments that no witness has yet", device.unsaved() as i64),
            ("caught_up", "1 once it has had all that a peer had", device.is_caught_up().into()),
            (
                "uncounted_checkpoint",
                "The number of a checkpoint that cannot be counted, or 0",
                device.uncounted_checkpoint().unwrap_or(0) as i64,
            ),
            ("may_sign", "1 while the wallet may sign", device.may_sign().into()),
            ("storage_full", "1 while the log cannot be written", device.is_storage_full().into()),
            ("equivocation", "1 if the ledger has signed one number twice", device.equivocation().is_some().into()),
        ];
        let of_kind = match light {
            None => vec![(
                "checkpoint",
                "The number of the last checkpoint that counts",
                device.lattice().last_checkpoint().0 as i64,
            )],
            Some(light) => vec![
                ("full_node_in_reach", "1 while there is a path to a full node", device.route().is_some().into()),
                ("witnessed_payers", "Payers whose blocks it keeps as a witness", light.witnessed().len() as i64),
            ],
        };
        let of_ledger = device.settlement().map(|report| {
            [
                ("signing", "1 while the ledger signs", (report.state == SettlementState::Signing).into()),
                ("awaited_gateways", "Gateways to be heard before it signs", report.awaited_gateways.len() as i64),
                ("absent_notaries", "Notaries that do not answer", report.absent_notaries().count() as i64),
                ("waiting_sends", "Sends that wait for their money, or for the deadline", report.waiting_sends as i64),
                ("longest_wait_seconds", "How long the oldest of those has", report.longest_wait.as_secs() as i64),
            ]
        });
        of_node.into_iter().chain(of_kind).chain(of_ledger.into_iter().flatten())
    });
    let mut registry = Registry::with_prefix("kestrel");
    for (name, help, value) in gauges.await? {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register_with_unit("http_request_duration", "Time to answer a call", Unit::Seconds, timings);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

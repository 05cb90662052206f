//! The HTTP API. Handlers parse, ask the device, and print.
//!
//! Other crates add their routes and pages as a [`Site`], and get the same guard, errors and description.

mod describe;
mod guard;
mod metrics;
mod payments;
mod problem;
mod reports;

use std::io;
use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Json, Router, middleware};
pub use payments::{await_witness, hash_of_key, minute};
pub use problem::Problem;
use tokio::net::TcpListener;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::reports::Counts;

use crate::Handle;

const LARGEST_BODY: usize = 16 << 10;

/// What is served on one HTTP port.
#[derive(Default)]
pub struct Site {
    /// Calls that need the token. `/openapi.json` describes them.
    pub calls: OpenApiRouter,
    /// What anybody may fetch, so nothing about anybody's money: pages, and their scripts.
    pub open: Router,
}

impl Site {
    /// The routes of both.
    pub fn merge(self, other: Self) -> Self {
        Self { calls: self.calls.merge(other.calls), open: self.open.merge(other.open) }
    }

    /// Serves for ever.
    pub async fn serve(self, listener: TcpListener, token: &str) -> io::Result<()> {
        let (calls, description) = self.calls.split_for_parts();
        let description = Arc::new(description);
        let description = get(move || std::future::ready(Json(describe::complete(&description))));
        let routes = calls
            .route_layer(middleware::from_fn_with_state(blake3::hash(token.as_bytes()), guard::authorise))
            .merge(self.open)
            .route("/openapi.json", description)
            .layer(DefaultBodyLimit::max(LARGEST_BODY))
            .layer(middleware::from_fn_with_state(listener.local_addr()?.ip().is_loopback(), guard::surround));
        // A bare router would be copied for each connection, description and all, on the thread that carries the links.
        axum::serve(listener.tap_io(|stream| _ = stream.set_nodelay(true)), routes.into_make_service()).await
    }
}

/// What every node answers.
pub(crate) fn of_node(handle: Handle) -> Site {
    let calls = OpenApiRouter::new()
        .routes(routes!(reports::status))
        .routes(routes!(reports::account))
        .routes(routes!(payments::pay))
        .routes(routes!(payments::find_order))
        .routes(routes!(payments::look_up));
    metrics::measure(calls.with_state(handle.clone()), handle)
}

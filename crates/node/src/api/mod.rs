//! The HTTP API. Handlers parse, call the [`Phone`], and print.
//!
//! Other crates add their routes and pages as a [`Site`], and get the same guard, errors and description.

mod connections;
mod describe;
mod guard;
mod metrics;
mod page_origin;
pub(crate) mod page_storage;
mod payments;
mod peers;
mod port;
mod problem;
mod reports;
mod standings;
mod token;
mod waiting_payer;

use std::io;
use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use axum::{Json, Router, middleware};
use kestrel_phone::{Peers, Phone};
pub use kestrel_phone::{await_witness, hash_of_key, minute, since_1970};
pub use kestrel_wallet::date::EARLIEST_MINUTE;
pub use page_origin::page_host;
pub use payments::seconds_to_wait;
pub use port::Port;
pub use problem::Problem;
pub use token::Token;
use tokio::net::TcpListener;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
pub use waiting_payer::WaitingPayerView;

pub(crate) use self::reports::Counts;

const LARGEST_BODY: usize = 16 << 10;

/// What is served on one HTTP port.
#[derive(Default)]
pub struct Site {
    /// Calls that need the token. `/openapi.json` describes them.
    pub calls: OpenApiRouter,
    /// What anybody may fetch, so nothing about anybody's money: pages, and their scripts.
    pub open: Router,
    /// Puts a further check before all the calls of the sites that this one is merged with. It comes after the token's.
    pub gate: Option<Box<dyn FnOnce(Router) -> Router + Send>>,
}

impl Site {
    /// The routes of both.
    pub fn merge(self, other: Self) -> Self {
        assert!(self.gate.is_none() || other.gate.is_none(), "one port has one gate");
        Self { calls: self.calls.merge(other.calls), open: self.open.merge(other.open), gate: self.gate.or(other.gate) }
    }

    /// Serves for ever.
    pub async fn serve(self, listener: TcpListener, token: Token) -> io::Result<()> {
        self.serve_all(listener, Vec::new(), token).await
    }

    /// The same, on the page's listeners too.
    async fn serve_all(self, listener: TcpListener, mut others: Vec<TcpListener>, token: Token) -> io::Result<()> {
        let token = Arc::new(token);
        let (calls, description) = self.calls.split_for_parts();
        let calls = if let Some(gate) = self.gate { gate(calls) } else { calls };
        let description = Arc::new(description);
        let description = get(move || std::future::ready(Json(describe::complete(&description))));
        let authorise = middleware::from_fn_with_state(token.clone(), guard::authorise);
        let routes = if calls.has_routes() { calls.route_layer(authorise) } else { calls }
            .merge(self.open)
            .route("/openapi.json", description)
            .layer(DefaultBodyLimit::max(LARGEST_BODY))
            .layer(middleware::from_fn_with_state(listener.local_addr()?.ip().is_loopback(), guard::surround));
        others.push(listener);
        // This builds every route once, where each request would otherwise do so on the thread that carries the links.
        connections::serve(others, routes.with_state(()), token).await
    }
}

/// What every node answers.
pub(crate) fn of_node(phone: &Phone, peers: &Peers) -> Site {
    let peers = OpenApiRouter::new().routes(routes!(peers::add, peers::remove)).with_state(peers.clone());
    let calls = OpenApiRouter::new()
        .routes(routes!(reports::status))
        .routes(routes!(standings::standing))
        .routes(routes!(standings::flagged))
        .routes(routes!(reports::account))
        .routes(routes!(payments::pay))
        .routes(routes!(payments::find_order))
        .routes(routes!(payments::wait))
        .routes(routes!(payments::look_up));
    metrics::measure(calls.with_state(phone.clone()).merge(peers), phone.handle().clone())
}

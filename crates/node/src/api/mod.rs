//! The HTTP API. Handlers parse, ask the device, and print.

mod payments;
mod problem;
mod reports;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use problem::Problem;
use tokio::net::TcpListener;

use crate::Handle;

const LARGEST_BODY: usize = 16 << 10;

pub async fn serve(listener: TcpListener, handle: Handle, token: String) -> std::io::Result<()> {
    let routes = Router::new()
        .route("/v1/status", get(reports::status))
        .route("/v1/accounts/{address}", get(reports::account))
        .route("/v1/payments", post(payments::pay))
        .route("/v1/payments/{id}", get(payments::look_up))
        .route_layer(middleware::from_fn_with_state(blake3::hash(token.as_bytes()), authorise))
        .layer(DefaultBodyLimit::max(LARGEST_BODY))
        .with_state(handle);
    axum::serve(listener.tap_io(|stream| _ = stream.set_nodelay(true)), routes).await
}

/// Compares hashes, whose equality takes constant time.
async fn authorise(State(token): State<blake3::Hash>, request: Request, next: Next) -> Result<Response, Problem> {
    let offered =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if offered.is_none_or(|offered| blake3::hash(offered) != token) {
        return Err(Problem::new(
            StatusCode::UNAUTHORIZED,
            "send `Authorization: Bearer` and the text of the node's api-token file",
        ));
    }
    Ok(next.run(request).await)
}

//! A request that is open at the stall, and the payment that answers it.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use kestrel_lattice::BlockId;
use kestrel_node::api::{Problem, hash_of_key};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Wallet;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Opening {
    /// List the latest payments from before it was opened too.
    #[serde(default)]
    with_earlier: bool,
}

#[derive(Serialize, ToSchema)]
pub struct OpenRequest {
    /// False on the first call, and on the first after a restart, which forgets every request.
    was_open: bool,
    /// The minute in which the node started, in seconds since 1970.
    node_started: u64,
    /// The latest 50 payments to the owner since it was opened, oldest first.
    arrivals: Vec<Arrival>,
}

#[derive(Serialize, ToSchema)]
struct Arrival {
    id: String,
    amount: u64,
    /// The payer's clock, in seconds since 1970.
    time: u64,
    /// False if it has answered another request, or if the owner may have had it before on another disk.
    is_new: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[schema(as = RequestAnswer)]
pub struct Answer {
    /// The payment.
    id: String,
}

/// Open a request under a random key of your own, unless it is open, and list the payments that have come since
#[utoipa::path(put, path = "/v1/requests/{key}", operation_id = "open_request", params(Opening), responses(
    (status = 200, description = "It is open", body = OpenRequest),
))]
pub async fn open(
    State(wallet): State<Arc<Wallet>>,
    Path(key): Path<String>,
    Query(opening): Query<Opening>,
) -> Result<Json<OpenRequest>, Problem> {
    let key = hash_of_key(key.as_bytes());
    let opened = wallet.reviewed(move |device| (device.open_request(key), device.arrivals(&key, opening.with_earlier)));
    let (was_open, arrivals) = opened.await?;
    let seconds = |minute| u64::from(minute) * 60;
    let arrivals = arrivals.into_iter().map(|it| Arrival {
        id: it.id.to_string(),
        amount: it.cents,
        time: seconds(it.minute),
        is_new: it.is_new,
    });
    Ok(Json(OpenRequest { was_open, node_started: seconds(wallet.started_minute), arrivals: arrivals.collect() }))
}

/// Take a payment as the answer to a request, so that it answers no other
#[utoipa::path(put, path = "/v1/requests/{key}/answer", operation_id = "answer_request", responses(
    (status = 200, description = "It is this request's", body = Answer),
    (status = 409, description = "It is not among the request's new arrivals"),
    (status = 422, description = "That is no block id"),
))]
pub async fn answer(
    State(wallet): State<Arc<Wallet>>,
    Path(key): Path<String>,
    Json(answer): Json<Answer>,
) -> Result<Json<Answer>, Problem> {
    let (key, send): (_, BlockId) = (hash_of_key(key.as_bytes()), answer.id.parse()?);
    if wallet.reviewed(move |device| device.answer_request(key, &send)).await? {
        Ok(Json(answer))
    } else {
        Err(Problem::new(StatusCode::CONFLICT, "that payment may be an old one, or has answered another request"))
    }
}

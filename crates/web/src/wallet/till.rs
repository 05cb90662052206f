//! A request that is open at the stall, and the payments that answer it.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use kestrel_lattice::Amount;
use kestrel_node::api::Problem;
use kestrel_phone::OpenRequest;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Wallet;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Opening {
    /// The cents that are asked for. Without it, any one payment answers the request.
    amount: Option<u64>,
    /// Say so at the first call if you will call `PUT /v1/requests/{key}/served`. Until you do, the wallet's page can
    /// finish the sale. Otherwise the page takes it that you have served it.
    #[serde(default)]
    will_serve: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[schema(as = RequestAnswer)]
pub struct Answer {
    /// The payment.
    id: String,
}

/// Open a request under a random key of your own, unless it is open, and say how far it has been paid
///
/// Then show the code of `GET /v1/request` with the same key. A new payment that names it counts by itself.
#[utoipa::path(put, path = "/v1/requests/{key}", operation_id = "open_request", params(Opening), responses(
    (status = 200, description = "It is open", body = OpenRequest),
    (status = 422, description = "That is no amount, or with `will_serve` the key has over 128 bytes"),
    (status = 507, description = "The disk is full, so it was not opened, or a payment could not be counted"),
))]
pub async fn open(
    State(wallet): State<Arc<Wallet>>,
    Path(key): Path<String>,
    Query(opening): Query<Opening>,
) -> Result<Json<OpenRequest>, Problem> {
    let amount = opening.amount.map(Amount::try_from).transpose()?;
    if opening.will_serve {
        return Ok(Json(wallet.phone.open_sale(&key, amount).await?));
    }
    Ok(Json(wallet.phone.open_request(key.as_bytes(), amount).await?))
}

/// Count a payment towards a request that it does not name, so that it answers no other
#[utoipa::path(put, path = "/v1/requests/{key}/answer", operation_id = "answer_request", responses(
    (status = 200, description = "It is this request's", body = Answer),
    (status = 409, description = "It is not among the request's new arrivals"),
    (status = 422, description = "That is no block id"),
    (status = 507, description = "The disk is full, and it was not counted"),
))]
pub async fn answer(
    State(wallet): State<Arc<Wallet>>,
    Path(key): Path<String>,
    Json(answer): Json<Answer>,
) -> Result<Json<Answer>, Problem> {
    wallet.phone.answer_request(key.as_bytes(), answer.id.parse()?).await?;
    Ok(Json(answer))
}

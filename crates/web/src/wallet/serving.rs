//! Recording that a screen is about to show advice, so that "Hand it over" is said once.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use kestrel_lattice::Amount;
use kestrel_node::api::Problem;
use kestrel_phone::Serving;
use serde::Deserialize;
use utoipa::ToSchema;

use super::Wallet;
use super::history::no_such_payment;

/// A repeat with the same `screen` gets the present advice. Any other is also told of the `earlier` answer.
#[derive(Deserialize, ToSchema)]
pub struct Screen {
    /// A random text of your own, of up to 128 bytes, that lasts as long as your screen does.
    screen: String,
    /// For a request, the cents that are asked for, as when it was opened. After `will_serve` it may be left out.
    amount: Option<u64>,
    /// For one payment, whether your screen has a doubt of its own, as of a request's arrival.
    #[serde(default)]
    at_best_risky: bool,
}

/// Record that a screen is about to show a request's advice, so that "Hand it over" is said once
#[utoipa::path(put, path = "/v1/requests/{key}/served", operation_id = "serve_request", responses(
    (status = 200, description = "As of now. An advice of `accept` or `risky` is on the disk", body = Serving),
    (status = 422, description = "That is no amount, or `screen` is empty or too long"),
    (status = 507, description = "The disk is full"),
))]
pub async fn request(
    State(wallet): State<Arc<Wallet>>,
    Path(key): Path<String>,
    Json(Screen { screen, amount, .. }): Json<Screen>,
) -> Result<Json<Serving>, Problem> {
    let amount = amount.map(Amount::try_from).transpose()?;
    Ok(Json(wallet.phone.serve_request(key.as_bytes(), amount, screen.as_bytes()).await?))
}

/// Record that a screen is about to show the advice on one payment
#[utoipa::path(put, path = "/v1/history/{id}/served", operation_id = "serve_payment", responses(
    (status = 200, description = "As for a request", body = Serving),
    (status = 404, description = "It is not held here, or is not the owner's"),
    (status = 422, description = "That is no block id, or `screen` is empty or too long"),
    (status = 503, description = "The wallet may not show that payment yet"),
    (status = 507, description = "The disk is full"),
))]
pub async fn payment(
    State(wallet): State<Arc<Wallet>>,
    Path(id): Path<String>,
    Json(Screen { screen, at_best_risky, .. }): Json<Screen>,
) -> Result<Json<Serving>, Problem> {
    let serving = wallet.phone.serve_payment(id.parse()?, screen.as_bytes(), at_best_risky).await?;
    serving.map(Json).ok_or_else(no_such_payment)
}

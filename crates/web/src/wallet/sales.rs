//! A stall's past sales: her takings, and refunds.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use kestrel_node::api::Problem;
use kestrel_phone::{Error, Payment, TakingsReport};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Wallet;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Periods {
    /// Where each period starts, and where the last one ends: 2 to 32 rising times with commas between them, such as local
    /// midnights. Each is a whole minute, in seconds since 1970.
    bounds: String,
}

/// What customers have paid the owner in each period, and what she has refunded
#[utoipa::path(get, path = "/v1/takings", operation_id = "takings", params(Periods), responses(
    (status = 200, description = "As of now", body = TakingsReport),
    (status = 422, description = "Those are no such times"),
    (status = 503, description = "The wallet has not caught up since it started"),
))]
pub async fn takings(
    State(wallet): State<Arc<Wallet>>,
    Query(periods): Query<Periods>,
) -> Result<Json<TakingsReport>, Problem> {
    let bounds = periods.bounds.split(',').map(str::parse).collect::<Result<_, _>>().map_err(|_| Error::BadPeriods)?;
    Ok(Json(wallet.phone.takings(bounds).await?))
}

/// Give a customer back the whole price of a final sale
///
/// It needs no idempotency key: every further call gets 409 `already-refunded`, across restores too.
#[utoipa::path(post, path = "/v1/history/{id}/refund", operation_id = "refund", responses(
    (status = 200, description = "The refund is signed", body = Payment),
    (status = 409, description = "It is refunded already, is not final, or is no purchase from the owner"),
    (status = 410, description = "The sale has left a light wallet's history"),
    (status = 422, description = "That is no block id, or there is too little money"),
    (status = 503, description = "The wallet may not sign yet, or an earlier payment of its is waiting"),
    (status = 507, description = "The disk is full"),
))]
pub async fn refund(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<Payment>, Problem> {
    Ok(Json(wallet.phone.refund(id.parse()?).await?))
}

//! Paying by QR codes alone.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use kestrel_node::api::Problem;
use kestrel_phone::Scanned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Wallet;

/// Room for all the frames of the largest code, twice.
pub(super) const LARGEST_BODY: usize = 700 << 10;

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct Frames {
    /// Each is the text of one QR code, and a part of a Uniform Resource.
    frames: Vec<String>,
}

/// One of the owner's payments and its proof, for its payee to scan
#[utoipa::path(get, path = "/v1/history/{id}/code", operation_id = "payment_code", params(("id" = String, Path)), responses(
    (status = 200, description = "Show them in turn, over and over", body = Frames),
    (status = 422, description = "It is no payment of hers, or its proof is too large"),
    (status = 503, description = "The device has not caught up"),
))]
pub(super) async fn payment(
    State(wallet): State<Arc<Wallet>>,
    Path(id): Path<String>,
) -> Result<Json<Frames>, Problem> {
    Ok(Json(Frames { frames: wallet.phone.payment_code(id.parse()?).await? }))
}

/// The question that a wallet with no link must show to another after each start
#[utoipa::path(get, path = "/v1/wallet/code", operation_id = "catch_up_code", responses(
    (status = 200, description = "Show them in turn, over and over", body = Frames),
))]
pub(super) async fn catch_up(State(wallet): State<Arc<Wallet>>) -> Result<Json<Frames>, Problem> {
    Ok(Json(Frames { frames: wallet.phone.catch_up_code().await? }))
}

/// Take another phone's code
///
/// Give all the frames that have been seen, with the latest last, until the answer is no longer `partly`.
#[utoipa::path(post, path = "/v1/codes", operation_id = "take_code", responses(
    (status = 200, description = "What has come of it", body = inline(Scanned)),
    (status = 422, description = "It is damaged, too large, or not meant for this phone"),
    (status = 503, description = "It is a question, and this device has not caught up itself"),
    (status = 507, description = "The disk is full. Free some room, and scan it again"),
))]
pub(super) async fn take(
    State(wallet): State<Arc<Wallet>>,
    Json(seen): Json<Frames>,
) -> Result<Json<Scanned>, Problem> {
    Ok(Json(wallet.phone.take_code(seen.frames).await?))
}

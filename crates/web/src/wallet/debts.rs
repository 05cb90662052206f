//! What the owner owes for rejected payments, and what she says of those that others owe her.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use kestrel_node::api::Problem;
use kestrel_phone::{Debt, HistoryEntry, Payment};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Wallet;
use crate::qr::Text;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Answer {
    /// The debt's `paid_alike` when the owner was asked. If that has grown since, nothing is paid.
    paid_alike: Option<usize>,
}

/// The rejected payments that the owner owes money for, or is asked about
#[utoipa::path(get, path = "/v1/debts", operation_id = "debts", responses(
    (status = 200, description = "In the order in which they are paid", body = Vec<Debt>),
    (status = 503, description = "The wallet has not caught up since it started"),
))]
pub async fn list(State(wallet): State<Arc<Wallet>>) -> Result<Json<Vec<Debt>>, Problem> {
    Ok(Json(wallet.phone.debts().await?))
}

/// Pay all of one debt now, from final money
///
/// It needs no idempotency key: once the debt is paid, every further call gets 409, across restores too.
#[utoipa::path(post, path = "/v1/debts/{id}/pay", operation_id = "repay", params(Answer), responses(
    (status = 200, description = "The repayment is signed", body = Payment),
    (status = 409, description = "Nothing is owed for that payment that could be paid now"),
    (status = 422, description = "That is no block id, or there is too little final money"),
    (status = 503, description = "The wallet may not sign yet, or an earlier payment of its is waiting"),
    (status = 507, description = "The disk is full"),
))]
pub async fn pay(
    State(wallet): State<Arc<Wallet>>,
    Path(id): Path<String>,
    Query(answer): Query<Answer>,
) -> Result<Json<Payment>, Problem> {
    Ok(Json(wallet.phone.repay_beyond(id.parse()?, answer.paid_alike).await?))
}

/// Say that a lost payment was no second purchase, or was not the owner's
#[utoipa::path(post, path = "/v1/debts/{id}/decline", operation_id = "decline_debt", responses(
    (status = 200, description = "The debts that are left", body = Vec<Debt>),
    (status = 409, description = "The owner is not being asked about that payment"),
    (status = 422, description = "That is no block id"),
    (status = 507, description = "The disk is full"),
))]
pub async fn decline(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<Vec<Debt>>, Problem> {
    wallet.phone.decline_debt(id.parse()?).await?;
    list(State(wallet)).await
}

/// Say that nothing is owed for a lost payment to the owner
///
/// That counts once it is final, and cannot be undone. The same call can be made again.
#[utoipa::path(post, path = "/v1/history/{id}/waive", operation_id = "waive", responses(
    (status = 200, description = "The waiver is signed", body = HistoryEntry),
    (status = 409, description = "It is no purchase from her that has lost for good, or nothing is owed for it"),
    (status = 422, description = "That is no block id"),
    (status = 503, description = "The wallet may not sign yet, or an earlier payment of its is waiting"),
    (status = 507, description = "The disk is full"),
))]
pub async fn waive(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<HistoryEntry>, Problem> {
    wallet.phone.waive(id.parse()?).await?;
    super::history::one(State(wallet), Path(id)).await
}

/// The text by which the owner asks the agency to rule that a lost payment to her is still owed
///
/// It has the payer's signed notes for that payment, and for others at its price.
#[utoipa::path(get, path = "/v1/history/{id}/contest", operation_id = "contest", responses(
    (status = 200, description = "For the agency's `POST /v1/contests`", body = Text),
    (status = 409, description = "It is no purchase from her that has lost for good"),
    (status = 422, description = "That is no block id"),
    (status = 503, description = "The wallet has not caught up since it started"),
))]
pub async fn contest(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<Text>, Problem> {
    Ok(Json(Text { text: wallet.phone.contest(id.parse()?).await?.to_string() }))
}

//! The owner's payments, a page at a time.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use kestrel_node::api::Problem;
use kestrel_phone::{DIRECTIONS, HistoryEntry, HistoryFilter, HistoryPage, PaymentsToPayee, STAGES, Text};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Wallet;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// The `next` of the page before.
    before: Option<String>,
    /// How many: 50 if not given, and at most 500.
    limit: Option<usize>,
    /// Only payments at this stage.
    stage: Option<String>,
    /// Only `in`, `out` or `mint`.
    direction: Option<String>,
    /// Only payments to or from this address.
    with: Option<String>,
}

/// The payments made by and to the owner, whether claimed, unclaimed or rejected
#[utoipa::path(get, path = "/v1/history", operation_id = "history", params(Filter), responses(
    (status = 200, description = "One page", body = HistoryPage),
    (status = 422, description = "A filter names nothing"),
    (status = 503, description = "The page would be empty or has a payment that is not final, and the wallet has not caught up since it started"),
))]
pub async fn list(
    State(wallet): State<Arc<Wallet>>,
    Query(filter): Query<Filter>,
) -> Result<Json<HistoryPage>, Problem> {
    let (stage, direction) = (one_of(&STAGES, filter.stage)?, one_of(&DIRECTIONS, filter.direction)?);
    let with = filter.with.map(|text| text.parse()).transpose()?;
    let filter = HistoryFilter { before: filter.before, limit: filter.limit, stage, direction, with };
    Ok(Json(wallet.phone.history(filter).await?))
}

/// One of the owner's payments, with advice on it
#[utoipa::path(get, path = "/v1/history/{id}", operation_id = "history_entry", responses(
    (status = 200, description = "As of now", body = HistoryEntry),
    (status = 404, description = "It is not held here, or is not the owner's"),
    (status = 410, description = "It is final, and has left a light wallet's history. `/v1/payments/{id}` has its verdict"),
    (status = 422, description = "That is no block id"),
    (status = 503, description = "It is not final here, and the wallet has not caught up since it started. \
        Or a light wallet may have forgotten it, and has yet to hear from a full node"),
))]
pub async fn one(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<HistoryEntry>, Problem> {
    let entry = wallet.phone.history_entry(id.parse()?).await?;
    entry.map(Json).ok_or_else(no_such_payment)
}

pub fn no_such_payment() -> Problem {
    Problem::new(StatusCode::NOT_FOUND, "this wallet has no such payment")
}

/// Claim a payment that the wallet has left unclaimed until it is final
///
/// Its money then counts against the owner's limit, and if it flips, so do the payments that she makes with it.
#[utoipa::path(post, path = "/v1/history/{id}/claim", operation_id = "claim", responses(
    (status = 200, description = "It is claimed", body = HistoryEntry),
    (status = 422, description = "It is not hers, is claimed already, brings no money, or may be an old payment"),
    (status = 503, description = "The wallet may not sign yet, or may not show that payment yet"),
    (status = 507, description = "The disk is full"),
))]
pub async fn claim(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<HistoryEntry>, Problem> {
    wallet.phone.claim(id.parse()?).await?;
    one(State(wallet), Path(id)).await
}

/// The owner's last payment to each of her latest payees
#[utoipa::path(get, path = "/v1/payees", responses(
    (status = 200, description = "Newest first", body = Vec<HistoryEntry>),
    (status = 503, description = "The wallet has not caught up since it started, and may not sign, or one is not final"),
))]
pub async fn payees(State(wallet): State<Arc<Wallet>>) -> Result<Json<Vec<HistoryEntry>>, Problem> {
    Ok(Json(wallet.phone.payees().await?))
}

/// The owner's payments to one payee, as far as the wallet knows them
#[utoipa::path(get, path = "/v1/payees/{address}", operation_id = "payments_to_payee", responses(
    (status = 200, description = "As of now. There is an answer whenever she may sign", body = PaymentsToPayee),
    (status = 422, description = "That is no address"),
    (status = 503, description = "The wallet has not caught up since it started, and may not sign"),
))]
pub async fn payments_to_payee(
    State(wallet): State<Arc<Wallet>>,
    Path(address): Path<String>,
) -> Result<Json<PaymentsToPayee>, Problem> {
    Ok(Json(wallet.phone.payments_to(address.parse()?).await?))
}

fn one_of<T: Text + Copy>(choices: &[T], given: Option<String>) -> Result<Option<T>, Problem> {
    let Some(given) = given else { return Ok(None) };
    if let Some(choice) = choices.iter().find(|choice| choice.text() == given) {
        return Ok(Some(*choice));
    }
    let names = Vec::from_iter(choices.iter().map(Text::text));
    Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, format!("`{given}` is not one of {}", names.join(", "))))
}

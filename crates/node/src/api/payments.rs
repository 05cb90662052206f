//! Making a payment, and asking after one.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use kestrel_lattice::BadText;
use kestrel_phone::{Awaited, Order, Payment, Phone};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::Problem;

const MOST_SECONDS: u64 = 60;
const RETRY_AFTER_SECONDS: &str = "2";

#[derive(Deserialize, ToSchema)]
#[schema(as = Order)]
struct Request {
    /// The payee's address.
    to: String,
    /// In cents.
    #[schema(value_type = u64, minimum = 1)]
    amount: serde_json::Value,
    /// After a 409: its `earlier`, if you know that this is a different payment.
    distinct_from: Option<String>,
    /// The name of the request that this answers, from `POST /v1/request/read`. The payee's till matches by it.
    /// The wallet pays no more towards it than the amount that it has read. With no such amount, it pays once.
    request: Option<String>,
    /// One line of at most 100 characters for the payee. Phones that relay it can read it.
    words: Option<String>,
}

/// Pay from this device's account
#[utoipa::path(post, path = "/v1/payments", request_body = Request,
    params(("Idempotency-Key" = String, Header, description = "One key never signs two payments, across crashes too")),
    responses(
        (status = 201, description = "Saved", body = Payment),
        (status = 202, description = "Signed, and not saved within 2 s. It cannot be taken back", body = Payment),
        (status = 400, description = "No idempotency key, or no JSON"),
        (status = 409, description = "Nothing was signed. The key is unknown, but the wallet has lost the key of \
            `earlier`, which has the same payee and amount. Look that up, or call again with `distinct_from`"),
        (status = 422, description = "Nothing was signed: see `code`"),
        (status = 503, description = "The wallet may not sign yet, is asking whether the payee is enrolled, is behind with other orders, \
            or an earlier payment of its is waiting. \
            An earlier call with this key may have paid. With `signed`, that or this one has"),
        (status = 507, description = "The disk is full"),
    ),
)]
pub async fn pay(State(phone): State<Phone>, headers: HeaderMap, body: Bytes) -> Result<Response, Problem> {
    if phone.handle().is_behind_with_orders() {
        let advice = "this wallet is behind with other orders; call again later with the same key";
        let refusal = Problem::new(StatusCode::SERVICE_UNAVAILABLE, advice).code("not-ready");
        return Ok(([(header::RETRY_AFTER, RETRY_AFTER_SECONDS)], refusal).into_response());
    }
    let payment = phone.pay(order(&headers, &body)?).await?;
    let status = if payment.saved == Some(true) { StatusCode::CREATED } else { StatusCode::ACCEPTED };
    Ok((status, Json(payment)).into_response())
}

/// Find out whether an order was paid, and sign nothing
#[utoipa::path(post, path = "/v1/orders/find", request_body = Request,
    params(("Idempotency-Key" = String, Header, description = "The key that the order was sent with")),
    responses(
        (status = 200, description = "The key has signed this payment", body = Payment),
        (status = 400, description = "No idempotency key, or no JSON"),
        (status = 404, description = "The key has signed nothing so far"),
        (status = 409, description = "The key is unknown, but may be the lost key of `earlier`"),
        (status = 422, description = "It is no order, the key has signed another, or less is left of its request"),
        (status = 503, description = "The key is unknown or its payment is not final, and the wallet has not yet caught up"),
    ),
)]
pub async fn find_order(State(phone): State<Phone>, headers: HeaderMap, body: Bytes) -> Result<Json<Payment>, Problem> {
    let payment = phone.find_order(order(&headers, &body)?).await?;
    payment.map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "this key has signed no payment"))
}

/// How any payment stands
#[utoipa::path(get, path = "/v1/payments/{id}", responses(
    (status = 200, description = "It is held here", body = Payment),
    (status = 404, description = "It is not held here"),
    (status = 422, description = "That is no block id"),
    (status = 503, description = "It is not final here, and this node has not caught up since it started. \
        Or a light wallet may have forgotten it, and has yet to hear from a full node"),
    (status = 507, description = "The disk is full, and its verdict might not outlast a crash"),
))]
pub async fn look_up(State(phone): State<Phone>, Path(id): Path<String>) -> Result<Json<Payment>, Problem> {
    let payment = phone.payment(id.parse()?).await?;
    payment.map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "this device holds no such payment"))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// `verdict`, which is any but `waiting` and is the default, `shown`, which may be only confirmed, or `final`.
    #[param(value_type = Option<String>)]
    until: Option<Awaited>,
    /// At most 60, which is the default.
    seconds: Option<u64>,
}

/// Wait for a payment
///
/// Unlike a look-up, this never makes a light wallet use its radio.
#[utoipa::path(get, path = "/v1/payments/{id}/wait", operation_id = "await_payment", params(Wait), responses(
    (status = 200, description = "It has got that far here", body = Payment),
    (status = 204, description = "It has not yet, as far as this node may say"),
    (status = 422, description = "That is no block id, or the wait is too long"),
    (status = 507, description = "The disk is full, and its verdict might not outlast a crash"),
))]
pub async fn wait(
    State(phone): State<Phone>,
    Path(id): Path<String>,
    Query(Wait { until, seconds }): Query<Wait>,
) -> Result<Response, Problem> {
    let limit = seconds_to_wait(seconds.unwrap_or(MOST_SECONDS))?;
    let payment = phone.await_payment(id.parse()?, until.unwrap_or_default(), limit).await?;
    Ok(payment.map_or(StatusCode::NO_CONTENT.into_response(), |payment| Json(payment).into_response()))
}

/// How long a call may be asked to wait.
pub fn seconds_to_wait(seconds: u64) -> Result<Duration, Problem> {
    if seconds > MOST_SECONDS {
        return Err(Problem::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            format!("a call waits at most {MOST_SECONDS} seconds"),
        ));
    }
    Ok(Duration::from_secs(seconds))
}

fn order<'a>(headers: &'a HeaderMap, body: &[u8]) -> Result<Order<'a>, Problem> {
    let key = headers.get("idempotency-key").filter(|key| !key.is_empty());
    let key = key.ok_or_else(|| {
        Problem::new(StatusCode::BAD_REQUEST, "send an Idempotency-Key, so that a retry cannot pay twice")
    })?;
    let request: Request = serde_json::from_slice(body).map_err(|error| {
        let status = if error.is_data() { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::BAD_REQUEST };
        Problem::new(status, format!("the body must be JSON with `to` and `amount`: {error}"))
    })?;
    Ok(Order {
        key: key.as_bytes(),
        to: request.to.parse()?,
        amount: request.amount.as_u64().ok_or(BadText::Amount)?.try_into()?,
        distinct_from: request.distinct_from.map(|id| id.parse()).transpose()?,
        request: request.request.map(|name| name.parse()).transpose()?,
        words: request.words.unwrap_or_default().try_into()?,
    })
}

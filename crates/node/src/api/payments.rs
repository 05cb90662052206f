//! Making a payment, and asking after one.

use std::time::{Duration, Instant, SystemTime};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use kestrel_device::Lookup;
use kestrel_lattice::{BadText, BlockId, Hash};
use kestrel_proof::Judgement;
use kestrel_store::Folder;
use kestrel_wallet::{Order, Refusal};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast;
use utoipa::ToSchema;

use super::Problem;
use crate::{Device, Handle};

/// After this long with no witness, the client is told that its payment is not saved yet.
const WAIT_FOR_WITNESS: Duration = Duration::from_secs(2);
/// A light wallet that is waiting for a neighbour's answer is asked again this often, for as long.
const ASK_AGAIN: Duration = Duration::from_millis(25);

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
}

#[derive(Serialize, ToSchema)]
pub struct Payment {
    /// `ADDRESS.SEQ.HASH`.
    id: String,
    /// Whether a second device has it on its disk. Known only to the payer's device.
    #[serde(skip_serializing_if = "Option::is_none")]
    saved: Option<bool>,
    /// `waiting`, `applied`, or one of the rejections: `lost` and `unfunded`.
    verdict: &'static str,
    /// The verdict that the owner's page shows.
    shown: &'static str,
    /// Whether the verdict can no longer flip.
    #[serde(rename = "final")]
    is_final: bool,
    /// The cents that it took from the payer for the payee: all of it if `applied`, and what was recovered if `unfunded`.
    moved: u64,
    /// Set in every answer about an order, if a light wallet could ask nobody whether the payee is enrolled, and has
    /// not learnt that since.
    #[serde(skip_serializing_if = "Option::is_none")]
    payee_unchecked: Option<bool>,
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
        (status = 503, description = "The wallet may not sign yet, is asking whether the payee is enrolled, or an earlier payment of its is waiting. \
            An earlier call with this key may have paid. With `signed`, that or this one has"),
        (status = 507, description = "The disk is full"),
    ),
)]
pub async fn pay(
    State(handle): State<Handle>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, Json<Payment>), Problem> {
    let (order, earlier) = order(&headers, &body)?;
    let saved = handle.saved();
    let pay = move |device: &mut Device<Folder>| {
        let is_repeat = device.already_paid(&order)?.is_some();
        let id = device.pay_distinct(&order, earlier)?;
        let payment = if is_repeat {
            recall(device, &id)
        } else {
            describe(device, &id).ok_or_else(Problem::paid_and_not_durable)
        };
        Ok((id, payment, payee_unchecked(device, &order)))
    };
    let began = Instant::now();
    let (id, payment, payee_unchecked) = loop {
        match handle.with(pay).await? {
            Err(Refusal::Checking | Refusal::CheckingPayee) if began.elapsed() < WAIT_FOR_WITNESS => {
                tokio::time::sleep(ASK_AGAIN).await
            }
            paid => break paid?,
        }
    };
    let mut payment = payment?;
    if payment.saved != Some(true) {
        await_witness(saved, id).await;
        payment = handle.with(move |device| describe(device, &id)).await?.ok_or_else(Problem::paid_and_not_durable)?;
    }
    payment.payee_unchecked = payee_unchecked;
    Ok((if payment.saved == Some(true) { StatusCode::CREATED } else { StatusCode::ACCEPTED }, Json(payment)))
}

/// Find out whether an order was paid, and sign nothing
#[utoipa::path(post, path = "/v1/orders/find", request_body = Request,
    params(("Idempotency-Key" = String, Header, description = "The key that the order was sent with")),
    responses(
        (status = 200, description = "The key has signed this payment", body = Payment),
        (status = 400, description = "No idempotency key, or no JSON"),
        (status = 404, description = "The key has signed nothing so far"),
        (status = 409, description = "The key is unknown, but may be the lost key of `earlier`"),
        (status = 422, description = "It is no order, or the key has signed another"),
        (status = 503, description = "The key is unknown or its payment is not final, and the wallet has not yet caught up"),
    ),
)]
pub async fn find_order(
    State(handle): State<Handle>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Payment>, Problem> {
    let (order, _) = order(&headers, &body)?;
    let find = move |device: &mut Device<Folder>| {
        if let Some(id) = device.already_paid(&order)? {
            return Ok(Json(Payment { payee_unchecked: payee_unchecked(device, &order), ..recall(device, &id)? }));
        }
        match device.maybe_paid(&order)? {
            Some(earlier) => Err(Refusal::MaybePaid(earlier).into()),
            None => Err(Problem::new(StatusCode::NOT_FOUND, "this key has signed no payment")),
        }
    };
    handle.with(find).await?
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
pub async fn look_up(State(handle): State<Handle>, Path(id): Path<String>) -> Result<Json<Payment>, Problem> {
    let id: BlockId = id.parse()?;
    await_look_up(&handle, id).await?;
    let payment = handle.with(move |device| match device.look_up_payment(&id) {
        Lookup::Found(judgement) if judgement.is_final || device.may_show_provisional(&id) => {
            describe_as(device, &id, judgement).ok_or_else(Problem::not_durable)
        }
        Lookup::Absent if device.has_compared() => {
            Err(Problem::new(StatusCode::NOT_FOUND, "this device holds no such payment"))
        }
        Lookup::Pending if device.has_compared() => Err(Problem::looking_up()),
        _ => Err(Problem::not_caught_up()),
    });
    payment.await?.map(Json)
}

/// Waits a short while for a light wallet to look up a payment that its history lacks. None if the device holds it.
pub async fn await_look_up(handle: &Handle, id: BlockId) -> Result<Option<Lookup>, Problem> {
    let look = move |device: &mut Device<Folder>| {
        let lookup = if device.payment(&id).is_some() { None } else { Some(device.look_up_payment(&id)) };
        (lookup, device.has_compared() && device.route().is_some())
    };
    let began = Instant::now();
    loop {
        match handle.with(look).await? {
            (Some(Lookup::Pending), true) if began.elapsed() < WAIT_FOR_WITNESS => tokio::time::sleep(ASK_AGAIN).await,
            (lookup, _) => return Ok(lookup),
        }
    }
}

/// Waits a short while for a payment to be saved. Take `saved` from [`Handle::saved`] before it is signed.
pub async fn await_witness(mut saved: broadcast::Receiver<BlockId>, id: BlockId) {
    _ = tokio::time::timeout(WAIT_FOR_WITNESS, async { while saved.recv().await != Ok(id) {} }).await;
}

/// This device's clock, for an [`Order`].
pub fn minute() -> u32 {
    let minutes = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() / 60);
    u32::try_from(minutes).unwrap_or(u32::MAX)
}

/// What a device knows a client's key by.
pub fn hash_of_key(key: &[u8]) -> Hash {
    Hash(blake3::hash(key).into())
}

fn order(headers: &HeaderMap, body: &[u8]) -> Result<(Order, Option<BlockId>), Problem> {
    let key = headers.get("idempotency-key").filter(|key| !key.is_empty());
    let key = key.ok_or_else(|| {
        Problem::new(StatusCode::BAD_REQUEST, "send an Idempotency-Key, so that a retry cannot pay twice")
    })?;
    let request: Request = serde_json::from_slice(body).map_err(|error| {
        let status = if error.is_data() { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::BAD_REQUEST };
        Problem::new(status, format!("the body must be JSON with `to` and `amount`: {error}"))
    })?;
    let order = Order {
        request: hash_of_key(key.as_bytes()),
        to: request.to.parse()?,
        amount: request.amount.as_u64().ok_or(BadText::Amount)?.try_into()?,
        minute: minute(),
    };
    Ok((order, request.distinct_from.map(|id| id.parse()).transpose()?))
}

fn payee_unchecked(device: &Device<Folder>, order: &Order) -> Option<bool> {
    if device.is_paid_unchecked(order) { Some(true) } else { None }
}

/// The payment that a key has signed before. It may have been shown as final on a later disk than this one.
fn recall(device: &mut Device<Folder>, id: &BlockId) -> Result<Payment, Problem> {
    let payment = describe(device, id).ok_or_else(Problem::paid_and_not_durable)?;
    if payment.is_final || device.may_show_provisional(id) {
        Ok(payment)
    } else {
        Err(Problem::paid_and_not_caught_up())
    }
}

/// None if it is final, and a full disk keeps that from being durable.
fn describe(device: &mut Device<Folder>, id: &BlockId) -> Option<Payment> {
    // A payment of ours is not in the lattice while a damaged log is being repaired.
    describe_as(device, id, device.payment(id).unwrap_or(Judgement::WAITING))
}

fn describe_as(device: &mut Device<Folder>, id: &BlockId, judgement: Judgement) -> Option<Payment> {
    let Judgement { verdict, is_final, moved } = judgement;
    if is_final && !device.keep_final() {
        return None;
    }
    Some(Payment {
        id: id.to_string(),
        saved: device.is_saved(id),
        verdict: verdict.name(),
        shown: verdict.name(),
        is_final,
        moved,
        payee_unchecked: None,
    })
}

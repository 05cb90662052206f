//! Making a payment, and asking after one.

use std::time::{Duration, SystemTime};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use kestrel_lattice::{BadText, BlockId, Body, Hash, Standing, Verdict};
use kestrel_store::Folder;
use kestrel_wallet::Order;
use serde::{Deserialize, Serialize};

use super::Problem;
use crate::{Device, Handle};

/// After this long with no witness, the client is told that its payment is not saved yet.
const WAIT_FOR_WITNESS: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
struct Request {
    to: String,
    amount: serde_json::Value,
}

#[derive(Serialize)]
pub struct Payment {
    id: String,
    /// Known only to the payer's device.
    #[serde(skip_serializing_if = "Option::is_none")]
    saved: Option<bool>,
    verdict: &'static str,
    #[serde(rename = "final")]
    is_final: bool,
}

pub async fn pay(
    State(handle): State<Handle>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, Json<Payment>), Problem> {
    let order = order(&headers, &body)?;
    let mut saved = handle.saved();
    let (id, mut payment) =
        handle.with(move |device| device.pay(&order).map(|id| (id, describe(device, &id)))).await??;
    if payment.saved != Some(true) {
        let witnessed = async { while saved.recv().await != Ok(id) {} };
        _ = tokio::time::timeout(WAIT_FOR_WITNESS, witnessed).await;
        payment = handle.with(move |device| describe(device, &id)).await?;
    }
    Ok((if payment.saved == Some(true) { StatusCode::CREATED } else { StatusCode::ACCEPTED }, Json(payment)))
}

pub async fn look_up(State(handle): State<Handle>, Path(id): Path<String>) -> Result<Json<Payment>, Problem> {
    let id: BlockId = id.parse()?;
    let payment = handle.with(move |device| {
        let send =
            device.lattice().find(&id).filter(|at| matches!(device.lattice().block(*at).body, Body::Send { .. }));
        send.map(|_| describe(device, &id))
    });
    payment.await?.map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "this device holds no such payment"))
}

fn order(headers: &HeaderMap, body: &[u8]) -> Result<Order, Problem> {
    let key = headers.get("idempotency-key").filter(|key| !key.is_empty());
    let key = key.ok_or_else(|| {
        Problem::new(StatusCode::BAD_REQUEST, "send an Idempotency-Key, so that a retry cannot pay twice")
    })?;
    let request: Request = serde_json::from_slice(body).map_err(|error| {
        let status = if error.is_data() { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::BAD_REQUEST };
        Problem::new(status, format!("the body must be JSON with `to` and `amount`: {error}"))
    })?;
    let minutes = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() / 60);
    Ok(Order {
        request: Hash(blake3::hash(key.as_bytes()).into()),
        to: request.to.parse()?,
        amount: request.amount.as_u64().ok_or(BadText::Amount)?.try_into()?,
        minute: u32::try_from(minutes).unwrap_or(u32::MAX),
    })
}

fn describe(device: &Device<Folder>, id: &BlockId) -> Payment {
    // A payment of ours is not in the lattice while a damaged log is being repaired.
    let unplaced = Standing { verdict: Verdict::Waiting, is_final: false };
    let Standing { verdict, is_final } = device.lattice().find(id).map_or(unplaced, |at| device.lattice().standing(at));
    Payment { id: id.to_string(), saved: device.is_saved(id), verdict: verdict.name(), is_final }
}

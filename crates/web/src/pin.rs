//! The PIN that a wallet may need for each payment.

use axum::Json;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use kestrel_node::api::{Problem, Site};
use kestrel_phone::{LockedOrder, Phone, PinAuthority};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// Its calls.
pub fn site(phone: Phone) -> Site {
    let calls = OpenApiRouter::new().routes(routes!(show, set)).routes(routes!(unlock));
    Site { calls: calls.with_state(phone), ..Site::default() }
}

/// Passes a call on unless the wallet has a PIN that was not given for exactly this call.
pub(crate) async fn require(phone: Option<&Phone>, request: Request, most_bytes: usize) -> Result<Request, Problem> {
    let Some(phone) = phone.filter(|phone| phone.has_pin()) else { return Ok(request) };
    let (parts, body) = request.into_parts();
    let body = axum::body::to_bytes(body, most_bytes).await;
    let body = body.map_err(|error| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, error))?;
    let proposal = parts.headers.get("kestrel-proposal").map(|id| id.as_bytes());
    phone.spend_unlock(LockedOrder::new(parts.method.as_str(), &(parts.uri.to_string(), proposal, &body[..])))?;
    Ok(Request::from_parts(parts, Body::from(body)))
}

#[derive(Serialize, ToSchema)]
struct PinState {
    /// Whether paying needs a PIN.
    set: bool,
}

#[derive(Deserialize, ToSchema)]
struct NewPin {
    /// 4 to 12 digits. Leave it out to remove the PIN.
    pin: Option<String>,
    /// The present PIN, if there is one.
    #[serde(default)]
    present: String,
    /// The recovery phrase, in place of a forgotten PIN.
    phrase: Option<String>,
}

#[derive(Deserialize, ToSchema)]
struct Pin {
    pin: String,
    /// As in the `pin-needed` answer. Without it, the unlock is for the last order that got that answer, or else for the next.
    order: Option<String>,
}

/// Whether paying needs a PIN
#[utoipa::path(get, path = "/v1/wallet/pin", operation_id = "pin", responses(
    (status = 200, description = "As of now", body = PinState),
))]
async fn show(State(phone): State<Phone>) -> Json<PinState> {
    Json(PinState { set: phone.has_pin() })
}

/// Set, change or remove the PIN
#[utoipa::path(put, path = "/v1/wallet/pin", operation_id = "set_pin", responses(
    (status = 200, description = "It is on the disk", body = PinState),
    (status = 403, description = "The present PIN or the phrase is wrong, or too many PINs have been"),
    (status = 422, description = "That is no PIN"),
))]
async fn set(State(phone): State<Phone>, Json(new): Json<NewPin>) -> Result<Json<PinState>, Problem> {
    phone.set_pin(new.phrase.map_or(PinAuthority::Pin(new.present), PinAuthority::Phrase), new.pin).await?;
    Ok(show(State(phone)).await)
}

/// Allow the order that has got `pin-needed`, once and within a minute
#[utoipa::path(post, path = "/v1/wallet/unlock", responses(
    (status = 200, description = "Send the order again", body = PinState),
    (status = 403, description = "That PIN is wrong, or too many have been"),
    (status = 422, description = "That is no order's name"),
))]
async fn unlock(State(phone): State<Phone>, Json(Pin { pin, order }): Json<Pin>) -> Result<Json<PinState>, Problem> {
    match order.map(|order| order.parse()) {
        Some(Ok(order)) => phone.unlock_order(pin, order).await?,
        Some(Err(_)) => {
            return Err(Problem::new(
                StatusCode::UNPROCESSABLE_ENTITY,
                "`order` must be that of a `pin-needed` answer",
            ));
        }
        None => phone.unlock(pin).await?,
    }
    Ok(show(State(phone)).await)
}

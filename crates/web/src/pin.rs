//! The PIN that a wallet may need for each payment.

use axum::Json;
use axum::extract::State;
use kestrel_node::api::{Problem, Site};
use kestrel_phone::{Phone, PinAuthority};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// Its calls.
pub fn site(phone: Phone) -> Site {
    let calls = OpenApiRouter::new().routes(routes!(show, set)).routes(routes!(unlock));
    Site { calls: calls.with_state(phone), ..Site::default() }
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

/// Allow one payment within a minute, after an order has got `pin-needed`
#[utoipa::path(post, path = "/v1/wallet/unlock", responses(
    (status = 200, description = "Send the order again", body = PinState),
    (status = 403, description = "That PIN is wrong, or too many have been"),
))]
async fn unlock(State(phone): State<Phone>, Json(Pin { pin }): Json<Pin>) -> Result<Json<PinState>, Problem> {
    phone.unlock(pin).await?;
    Ok(show(State(phone)).await)
}

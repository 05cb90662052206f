//! A request for payment: as text and as a QR code.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use kestrel_lattice::Amount;
use kestrel_node::api::Problem;
use kestrel_phone::{PayeeCheck, Request};
use qrcode::EcLevel;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Wallet;
use crate::qr::{Code, Text};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Asking {
    /// In cents. Without it, the payer says how much.
    amount: Option<u64>,
    /// The key of `PUT /v1/requests/{key}`. Without it, the code names no request.
    key: Option<String>,
}

/// A request for payment to the owner
#[utoipa::path(get, path = "/v1/request", operation_id = "request", params(Asking), responses(
    (status = 200, description = "The text is `kestrel:ADDRESS?amount=CENTS&request=NAME&voucher=HEX`", body = Code),
    (status = 422, description = "That is no amount"),
))]
pub(super) async fn make(
    State(wallet): State<Arc<Wallet>>,
    Query(asking): Query<Asking>,
) -> Result<Json<Code>, Problem> {
    let key = asking.key.as_deref().map(str::as_bytes);
    let request = wallet.phone.request(key, asking.amount.map(Amount::try_from).transpose()?).await?;
    // A code with no name may be printed, and get dirty.
    Code::new(request.to_string(), if key.is_some() { EcLevel::L } else { EcLevel::M }).map(Json)
}

#[derive(Serialize, ToSchema)]
pub(super) struct Asked {
    to: String,
    /// In cents.
    amount: Option<u64>,
    /// The request's name, for the order that pays it.
    request: Option<String>,
    /// The cents that this wallet may still pay towards it. Missing if the payer may choose any amount.
    left: Option<u64>,
    /// The ids of this wallet's payments towards it, oldest first. A rejected one counts, since it is repaid as a debt.
    payments: Vec<String>,
    /// Whether the payee is this wallet's owner.
    is_own: bool,
    /// Whether the payee is known to be enrolled. If not, an order to pay her gets 503.
    payee_checked: bool,
    /// Whether the wallet is still asking a certified node.
    checking_payee: bool,
}

/// Read a request or an address, and check its payee
///
/// Unless the request has a voucher, a light wallet asks about a payee that it does not know, and waits up to 2 s for the answer.
#[utoipa::path(post, path = "/v1/request/read", operation_id = "read_request", responses(
    (status = 200, description = "The payee can be paid, if `payee_checked`", body = Asked),
    (status = 422, description = "It is no request, or the payee is not known here"),
    (status = 503, description = "The payee is not known, and this node, or the one that it has asked, is behind"),
    (status = 507, description = "The disk is full"),
))]
pub(super) async fn read(State(wallet): State<Arc<Wallet>>, Json(body): Json<Text>) -> Result<Json<Asked>, Problem> {
    let request: Request = body.text.parse()?;
    let Request { to, amount, name, .. } = request;
    let PayeeCheck { is_enrolled: payee_checked, is_asking: checking_payee } =
        wallet.phone.read_request(&request).await?;
    let paid = wallet.phone.request_paid(&request).await?;
    Ok(Json(Asked {
        to: to.to_string(),
        amount: amount.map(Amount::cents),
        request: name.map(|name| name.to_string()),
        left: paid.left(),
        payments: paid.sends.keys().map(ToString::to_string).collect(),
        is_own: to == wallet.phone.address(),
        payee_checked,
        checking_payee,
    }))
}

//! The owner's decision to stop waiting for what may never come.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_node::api::Problem;
use kestrel_phone::LastKnownPayment;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Wallet;

#[derive(Deserialize, ToSchema)]
#[schema(as = Overrule)]
struct Request {
    /// Must be true: the owner has seen her last known payment, and has made none since.
    confirm: bool,
    /// The wait that she was shown: `income`, or the status's `waits_for`. If the wallet now waits for something else, no
    /// wait is ended. Without it, the present wait is ended, whichever that is.
    wait: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Overruled {
    /// The wait that has ended, `ledger`, `neighbours`, `own_blocks` or `income`. Null if there was none to overrule, or
    /// it was not the one named.
    overruled: Option<&'static str>,
}

#[derive(Serialize, ToSchema)]
pub struct LastKnown {
    /// Null if the wallet knows of none.
    last_known_payment: Option<LastKnownPayment>,
}

/// The last payment of the owner's that the wallet knows of, even if it has not caught up
#[utoipa::path(get, path = "/v1/wallet/overrule", responses((status = 200, description = "As of now", body = LastKnown)))]
pub async fn last_known(State(wallet): State<Arc<Wallet>>) -> Result<Json<LastKnown>, Problem> {
    Ok(Json(LastKnown { last_known_payment: wallet.phone.last_known_payment().await? }))
}

/// Stop waiting for the ledger, for a peer, or else for a later block of the owner's or the signature of her last
///
/// Show her her last known payment first. If she has signed any block since, the next one forks her account, and one of
/// the two is rejected. She is then flagged until she has repaid that. Each call ends one wait. She still signs only after
/// a peer has answered, unless her only links are to closed phones: after two minutes she can then end that wait too.
///
/// If she may sign already, this ends the wait for a payment that she had claimed on a lost disk, or for what was settled
/// there. That risks no money: her balance and her earlier payments are shown as they are known, and may be out of date.
/// With the status's `has_lost_warnings`, the wait `income` is for those. A later payment may then be accepted though its
/// money has been spent elsewhere.
#[utoipa::path(post, path = "/v1/wallet/overrule", request_body = Request, responses(
    (status = 200, description = "The wait is over, or there was none", body = Overruled),
    (status = 422, description = "It was not confirmed"),
    (status = 507, description = "It could not be written, and may not outlast a restart"),
))]
pub async fn overrule(State(wallet): State<Arc<Wallet>>, body: Bytes) -> Result<Json<Overruled>, Problem> {
    let Ok(Request { confirm: true, wait: shown }) = serde_json::from_slice(&body) else {
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, r#"the body must be {"confirm": true}"#));
    };
    Ok(Json(Overruled { overruled: wallet.phone.overrule(shown).await? }))
}

//! The owner's decision to stop waiting for what may never come.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Wallet;

#[derive(Deserialize, ToSchema)]
#[schema(as = Overrule)]
struct Request {
    /// Must be true: the owner has seen her last known payment, and has made none since.
    confirm: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Overruled {
    /// The wait that has ended, `ledger` or `own_blocks`. Null if there was none to overrule.
    overruled: Option<&'static str>,
}

/// Stop waiting for the ledger, or else for a later block of the owner's
///
/// Show her the last payment in her history first. If she has signed any block since, the next one makes her a cheat for
/// good, and one of the two is rejected. Each call ends one wait. She still signs only after a peer has answered.
#[utoipa::path(post, path = "/v1/wallet/overrule", request_body = Request, responses(
    (status = 200, description = "The wait is over, or there was none", body = Overruled),
    (status = 422, description = "It was not confirmed"),
    (status = 507, description = "It could not be written, and may not outlast a restart"),
))]
pub async fn overrule(State(wallet): State<Arc<Wallet>>, body: Bytes) -> Result<Json<Overruled>, Problem> {
    if !serde_json::from_slice(&body).is_ok_and(|request: Request| request.confirm) {
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, r#"the body must be {"confirm": true}"#));
    }
    let overruled = wallet.handle.with(|device| {
        let wait = device.readiness().and_then(|readiness| readiness.waits_for());
        device.overrule_wait().map(|has_ended| if has_ended { wait } else { None })
    });
    match overruled.await? {
        Ok(overruled) => Ok(Json(Overruled { overruled })),
        Err(error) => Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, error).code("storage-full")),
    }
}

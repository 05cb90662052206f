//! A kiosk enrols a phone. It needs no link, and never sees the phone's secret.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_node::api::Problem;
use kestrel_phone::enrolment::EnrolmentText;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Console;

#[derive(Deserialize, ToSchema)]
pub(super) struct Applicant {
    /// `kestrel-key:...`, as `kestrel key public` prints it on the phone.
    key: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Enrolled {
    address: String,
    /// `kestrel-voucher:...`, for `kestrel key accept` on the phone.
    voucher: String,
    /// False if this node knew the account already. The voucher is good all the same.
    new: bool,
}

/// Enrol a phone's key
#[utoipa::path(post, path = "/v1/enrolments", responses(
    (status = 200, description = "Its account is open", body = Enrolled),
    (status = 403, description = "The agency has not certified this node's key"),
    (status = 422, description = "That is no key"),
))]
pub(super) async fn enrol(
    State(console): State<Arc<Console>>,
    Json(applicant): Json<Applicant>,
) -> Result<Json<Enrolled>, Problem> {
    let Ok(EnrolmentText::Key(key)) = applicant.key.parse() else {
        let advice = "that is not a whole kestrel-key: copy all that `kestrel key public` prints on the phone";
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, advice).code("bad-key"));
    };
    let enrolled = console.handle.with(move |device| {
        let before = device.lattice().len();
        let voucher = EnrolmentText::Voucher(device.enrol(key)?.into()).to_string();
        Some(Enrolled { address: key.address().to_string(), voucher, new: device.lattice().len() > before })
    });
    let advice = "this node's key is not a registrar's, or has been closed: the agency must certify a key, with `kestrel certify`";
    enrolled.await?.map(Json).ok_or_else(|| Problem::new(StatusCode::FORBIDDEN, advice))
}

//! The names that the console shows in place of addresses.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_agency::books::AccountName;
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use serde::Deserialize;
use utoipa::ToSchema;

use super::{Console, refuse};

/// They fit the largest body of a call.
const MOST_AT_ONCE: usize = 200;

#[derive(Deserialize, ToSchema)]
pub(super) struct NameRequest {
    /// 200 at most. A text that is no address has no name.
    addresses: Vec<String>,
}

/// Whose some accounts are
#[utoipa::path(post, path = "/v1/names", operation_id = "account_names", responses(
    (status = 200, description = "By address, those that the books have", body = BTreeMap<String, AccountName>),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "There are too many"),
))]
pub(super) async fn look_up(
    State(console): State<Arc<Console>>,
    Json(request): Json<NameRequest>,
) -> Result<Json<BTreeMap<String, AccountName>>, Problem> {
    console.require_agency()?;
    if request.addresses.len() > MOST_AT_ONCE {
        return Err(refuse(format!("name at most {MOST_AT_ONCE} accounts"), "bad-accounts"));
    }
    let addresses = Vec::from_iter(request.addresses.iter().filter_map(|text| text.trim().parse::<Address>().ok()));
    // An heir with no record of its own has the closed account's.
    console.record_closings().await?;
    Ok(Json(console.office.books(move |books, _| books.account_names(&addresses)).await?))
}

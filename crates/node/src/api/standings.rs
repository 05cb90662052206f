//! Which accounts' provisional money is risky. Light wallets answer too, since every device hears the ledger's standings.

use axum::Json;
use axum::extract::{Path, Query, State};
use kestrel_phone::{FlaggedAccounts, Phone, Standing};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Problem;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the page before.
    after: Option<String>,
}

/// Any account's standing
#[utoipa::path(get, path = "/v1/standings/{address}", responses(
    (status = 200, description = "As far as this device knows. An account that it has never heard of is `good`", body = Standing),
    (status = 422, description = "That is no address"),
    (status = 503, description = "This device has not caught up since it started"),
))]
pub async fn standing(State(phone): State<Phone>, Path(address): Path<String>) -> Result<Json<Standing>, Problem> {
    Ok(Json(phone.standing(address.parse()?).await?))
}

/// The flagged accounts
#[utoipa::path(get, path = "/v1/standings", params(Paging), responses(
    (status = 200, description = "As far as this device knows", body = FlaggedAccounts),
    (status = 422, description = "`after` is no address"),
    (status = 503, description = "This device has not caught up since it started"),
))]
pub async fn flagged(
    State(phone): State<Phone>,
    Query(paging): Query<Paging>,
) -> Result<Json<FlaggedAccounts>, Problem> {
    let after = paging.after.map(|address| address.parse()).transpose()?;
    Ok(Json(phone.flagged_accounts(after).await?))
}

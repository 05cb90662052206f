//! The money that the lien has taken.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_node::api::Problem;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Console, has_history};

const MOST_LISTED: usize = 50;

#[derive(Serialize, ToSchema)]
pub(super) struct Forfeits {
    /// How many there are in all.
    count: usize,
    /// The 50 largest, those that are payable first.
    forfeits: Vec<Forfeit>,
}

#[derive(Serialize, ToSchema)]
struct Forfeit {
    /// The send's id.
    id: String,
    payer: String,
    payee: String,
    /// What it has forfeited so far.
    cents: u64,
    /// The part of that which the agency has yet to pay the payee.
    payable: u64,
}

/// The sends whose money reached the payer only after the ledger had rejected them
#[utoipa::path(get, path = "/v1/forfeits", operation_id = "forfeits", responses(
    (status = 200, description = "As of a moment ago", body = Forfeits),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Forfeits>, Problem> {
    let found =
        console.handle.with(|device| has_history(device).map(|()| kestrel_agency::Forfeit::all(device.lattice())));
    let mut all = found.await??;
    all.sort_by_key(|forfeit| Reverse((forfeit.payable, forfeit.cents)));
    let forfeits = all.iter().take(MOST_LISTED).map(|forfeit| Forfeit {
        id: forfeit.send.to_string(),
        payer: forfeit.send.account.to_string(),
        payee: forfeit.payee.to_string(),
        cents: forfeit.cents,
        payable: forfeit.payable,
    });
    Ok(Json(Forfeits { count: all.len(), forfeits: forfeits.collect() }))
}

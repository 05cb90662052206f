//! Deciding about the grants that earlier versions made for missing sends. See [`EarlierGrant`].

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_agency::books::EarlierGrant;
use kestrel_lattice::BlockId;
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, refuse};

#[derive(Serialize, ToSchema)]
pub(super) struct Overpayments {
    grants: Vec<UndecidedGrant>,
}

#[derive(Serialize, ToSchema)]
struct UndecidedGrant {
    /// The send that it made good.
    send: String,
    payee: String,
    cents: u64,
    /// Whether that send has come since.
    arrived: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OverpaymentDecisions {
    /// The sends whose grants their payees' wallets are to return, as far as those sends pay them.
    #[serde(default)]
    ask_back: Vec<String>,
    /// The sends whose grants have been taken off or handed back.
    #[serde(default)]
    settled: Vec<String>,
}

/// The grants that an earlier version made for missing sends, and that await a decision
#[utoipa::path(get, path = "/v1/overpayments", operation_id = "overpayments", responses(
    (status = 200, description = "As of now", body = Overpayments),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Overpayments>, Problem> {
    let grants = undecided(&console).await?;
    let rows = console.handle.with(move |device| {
        let row = |EarlierGrant { send, payee, cents, .. }| UndecidedGrant {
            send: send.to_string(),
            payee: payee.to_string(),
            cents,
            arrived: device.lattice().find(&send).is_some(),
        };
        grants.into_iter().map(row).collect()
    });
    Ok(Json(Overpayments { grants: rows.await? }))
}

/// Ask some of those back, or say that they are settled
///
/// That cannot be undone.
#[utoipa::path(post, path = "/v1/overpayments", operation_id = "decide_overpayments", responses(
    (status = 200, description = "Those that are left", body = Overpayments),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was changed: see `code`"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn decide(
    State(console): State<Arc<Console>>,
    Json(decisions): Json<OverpaymentDecisions>,
) -> Result<Json<Overpayments>, Problem> {
    let paying = console.paying.lock().await;
    let mut grants = undecided(&console).await?;
    let (asked_back, settled) = (take(&mut grants, &decisions.ask_back)?, take(&mut grants, &decisions.settled)?);
    let minute = console.handle.with(|device| super::days::sure_minute(device)).await??;
    let orders = Vec::from_iter(asked_back.iter().filter_map(|grant| grant.tying_order(minute)));
    // A thief who has a payee's phone gains a cent.
    let payees = asked_back.iter().map(|grant| grant.payee).collect();
    console.handle.with(move |device| device.pay_confirmed(&orders, payees)).await??;
    console.office.books(move |books, _| books.decide_overpayments(&settled)).await?;
    drop(paying);
    list(State(console)).await
}

/// Takes out the grants for these sends, each of which must have one.
fn take(grants: &mut Vec<EarlierGrant>, sends: &[String]) -> Result<Vec<EarlierGrant>, Problem> {
    let mut taken = Vec::new();
    for text in sends {
        let (send, before): (BlockId, _) = (text.trim().parse()?, taken.len());
        taken.extend(grants.extract_if(.., |grant| grant.send == send));
        if taken.len() == before {
            return Err(refuse(format!("no grant for {send} awaits a decision"), "not-undecided"));
        }
    }
    Ok(taken)
}

async fn undecided(console: &Console) -> Result<Vec<EarlierGrant>, Problem> {
    console.require_agency()?;
    let mut grants = console.office.books(|books, _| books.grants_for_sends()).await?;
    // A file that was paid again has a round for each run.
    grants.sort_by_key(|grant| (grant.payee, grant.send));
    let untied = console.handle.with(move |device| {
        let record = device.agency_record()?;
        grants.retain(|grant| grant.is_untied(&record));
        grants.dedup_by_key(|grant| (grant.payee, grant.send));
        Ok(grants)
    });
    untied.await?
}

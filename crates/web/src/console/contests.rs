//! A payee contests a discharge, and a person rules whether the payment is still owed.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_lattice::Purpose;
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_phone::PaymentNote;
use kestrel_phone::contest::ContestText;
use kestrel_store::Folder;
use kestrel_wallet::contest::{Contest, DebtState};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, has_history, refuse};

#[derive(Deserialize, ToSchema)]
pub(super) struct ContestOrder {
    /// The text from the payee's `GET /v1/history/{id}/contest`.
    contest: String,
    /// Rule that it is owed though the notes do not prove that.
    #[serde(default)]
    even_if_unproved: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ContestedPayment {
    send: String,
    payer: String,
    payee: String,
    cents: u64,
    /// `discharged`: only a ruling can make it a debt. `signed`: the ruling is not final yet. `upheld`: it is.
    /// `owed`: it needs no ruling. `settled`: it is repaid, waived or written off.
    state: &'static str,
    /// For how many different requests at that price the payer has signed notes.
    sales: usize,
    /// How many payments at that price have gone through since the fork, or are owed already.
    payments: usize,
    /// Whether `sales` exceeds `payments`.
    proved: bool,
    /// The notes that were counted.
    notes: Vec<PaymentNote>,
}

/// What the blocks and a payee's notes show of a payment that she says is still owed
#[utoipa::path(post, path = "/v1/contests/check", operation_id = "check_contest", responses(
    (status = 200, description = "Nothing was changed", body = ContestedPayment),
    (status = 422, description = "The text is damaged, a note is false, or the payment has not lost for good"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn check(
    State(console): State<Arc<Console>>,
    Json(order): Json<ContestOrder>,
) -> Result<Json<ContestedPayment>, Problem> {
    let contest = order.parse()?;
    Ok(Json(console.handle.with(move |device| judge(device, &contest)).await??))
}

/// Rule that a discharged payment is still owed
///
/// Its payer is then in arrears until it is repaid. That cannot be undone. The same call can be made again.
#[utoipa::path(post, path = "/v1/contests", operation_id = "uphold_contest", responses(
    (status = 200, description = "The ruling is signed, unless the payment was not `discharged`", body = ContestedPayment),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was changed"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn uphold(
    State(console): State<Arc<Console>>,
    Json(order): Json<ContestOrder>,
) -> Result<Json<ContestedPayment>, Problem> {
    console.require_agency()?;
    let contest = order.parse()?;
    let ruled = console.handle.with(move |device| {
        let found = judge(device, &contest)?;
        if found.state != DISCHARGED {
            return Ok(found);
        }
        if !found.proved && !order.even_if_unproved {
            return Err(refuse("the notes do not show more sales than payments", "unproved"));
        }
        device.uphold(&contest.loser)?;
        judge(device, &contest)
    });
    Ok(Json(ruled.await??))
}

const DISCHARGED: &str = "discharged";

fn judge(device: &Device<Folder>, contest: &Contest) -> Result<ContestedPayment, Problem> {
    has_history(device)?;
    let found = contest.judge(device.lattice()).map_err(|error| refuse(error, "bad-contest"))?;
    let state = match found.state {
        DebtState::Discharged if device.has_declared(Purpose::Upholds(contest.loser)) => "signed",
        DebtState::Discharged => DISCHARGED,
        DebtState::Owed => "owed",
        DebtState::Upheld => "upheld",
        DebtState::Settled => "settled",
    };
    Ok(ContestedPayment {
        send: contest.loser.to_string(),
        payer: contest.loser.account.to_string(),
        payee: found.payee.to_string(),
        cents: found.amount.cents(),
        state,
        sales: found.sales,
        payments: found.payments,
        proved: found.is_proved(),
        notes: found.notes.iter().map(PaymentNote::from).collect(),
    })
}

impl ContestOrder {
    fn parse(&self) -> Result<Contest, Problem> {
        let ContestText(contest) = self.contest.parse().map_err(|error| refuse(error, "damaged-contest"))?;
        Ok(contest)
    }
}

//! What the owner must know before she pays somebody. She may sign long before her wallet can list its history.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use kestrel_wallet::history::{Direction, History, Stage};
use serde::Serialize;
use utoipa::ToSchema;

use super::Wallet;
use super::view::STAGES;

const LATEST: usize = 50;

#[derive(Serialize, ToSchema)]
#[schema(as = PaymentsToPayee)]
pub struct Paid {
    /// False while the wallet has not caught up since it started. Some payments may then be missing.
    complete: bool,
    /// Her latest payments to this payee, latest first.
    payments: Vec<Made>,
    /// The amount of the latest one that was rejected, and is not known to be final.
    may_flip: Option<u64>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = PaymentToPayee)]
struct Made {
    id: String,
    amount: u64,
    /// Her clock, in seconds since 1970.
    time: Option<u64>,
    /// As in the history. Missing if the wallet cannot say yet, since it may have shown this payment as final before.
    stage: Option<&'static str>,
}

/// The owner's payments to one payee, as far as the wallet knows them
#[utoipa::path(get, path = "/v1/payees/{address}", operation_id = "payments_to_payee", responses(
    (status = 200, description = "As of now. There is an answer whenever she may sign", body = Paid),
    (status = 422, description = "That is no address"),
    (status = 503, description = "The wallet has not caught up since it started, and may not sign"),
))]
pub async fn paid(State(wallet): State<Arc<Wallet>>, Path(address): Path<String>) -> Result<Json<Paid>, Problem> {
    let payee: Address = address.parse()?;
    let paid = wallet.look(move |view| {
        if !view.has_compared() && !view.may_sign() {
            return Err(Problem::not_caught_up());
        }
        let mut paid = Paid { complete: view.has_compared(), payments: Vec::new(), may_flip: None };
        for (number, entry) in view.history().before(History::END) {
            if entry.direction != Direction::Out || view.page.other_party(number) != payee {
                continue;
            }
            if entry.state.stage() == Stage::Rejected && !entry.state.status.is_final {
                paid.may_flip.get_or_insert(entry.cents);
            }
            if paid.payments.len() < LATEST {
                let row = view.page.row(number);
                let stage = if view.may_show(&row) { Some(STAGES[row.state.stage() as usize]) } else { None };
                let time = row.minute.map(|minute| u64::from(minute) * 60);
                paid.payments.push(Made { id: row.id.to_string(), amount: row.cents, time, stage });
            }
        }
        Ok(paid)
    });
    paid.await?.map(Json)
}

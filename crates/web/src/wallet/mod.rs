//! The wallet's page, and its calls over HTTP. Each handler parses, calls the [`Phone`], and prints.

mod codes;
mod debts;
mod events;
mod history;
mod overrule;
mod request;
mod sales;
mod serving;
mod till;

use std::sync::Arc;

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use kestrel_node::api::{Problem, Site};
pub use kestrel_phone::Request;
use kestrel_phone::{Phone, Summary};
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use crate::qr::scan;

const MOST_STREAMS: usize = 64;

/// The page and its calls.
pub fn site(phone: Phone) -> Site {
    let wallet = Wallet { phone, streams: Arc::new(Semaphore::new(MOST_STREAMS)) };
    let calls = OpenApiRouter::new()
        .routes(routes!(codes::take))
        .layer(DefaultBodyLimit::max(codes::LARGEST_BODY))
        .routes(routes!(codes::payment))
        .routes(routes!(codes::catch_up))
        .routes(routes!(request::make))
        .routes(routes!(request::read))
        .routes(routes!(till::open))
        .routes(routes!(till::answer))
        .routes(routes!(serving::request))
        .routes(routes!(summary))
        .routes(routes!(set_limit))
        .routes(routes!(overrule::last_known, overrule::overrule))
        .routes(routes!(history::list))
        .routes(routes!(history::one))
        .routes(routes!(history::claim))
        .routes(routes!(serving::payment))
        .routes(routes!(history::payees))
        .routes(routes!(history::payments_to_payee))
        .routes(routes!(sales::takings))
        .routes(routes!(sales::refund))
        .routes(routes!(debts::list))
        .routes(routes!(debts::pay))
        .routes(routes!(debts::decline))
        .routes(routes!(debts::waive))
        .routes(routes!(debts::contest))
        .routes(routes!(events::changes))
        .routes(routes!(events::stream));
    crate::page("wallet").merge(crate::qr::site()).merge(Site {
        calls: calls.with_state(Arc::new(wallet)),
        open: crate::assets::index("/move", "move"),
        gate: None,
    })
}

struct Wallet {
    phone: Phone,
    streams: Arc<Semaphore>,
}

/// The owner's money, and whether she can pay
#[utoipa::path(get, path = "/v1/wallet", responses((status = 200, description = "As of now", body = Summary)))]
async fn summary(State(wallet): State<Arc<Wallet>>) -> Result<Json<Summary>, Problem> {
    Ok(Json(wallet.phone.summary().await?))
}

#[derive(Deserialize, ToSchema)]
#[schema(as = Limit)]
struct NewLimit {
    /// In cents. With 0, only a final payment is good enough.
    limit: u64,
}

/// Set how much provisional money the owner will hold, and write off her final losses so far
#[utoipa::path(put, path = "/v1/wallet/limit", operation_id = "set_limit", responses(
    (status = 200, description = "It is set, and on the disk", body = Summary),
    (status = 507, description = "It could not be written, and the old limit stands"),
))]
async fn set_limit(State(wallet): State<Arc<Wallet>>, Json(new): Json<NewLimit>) -> Result<Json<Summary>, Problem> {
    wallet.phone.set_limit(new.limit).await?;
    summary(State(wallet)).await
}

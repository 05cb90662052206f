//! Erasing households' details. See `docs/books.md`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use kestrel_agency::books::{ErasureProgress, Error};
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use serde::Deserialize;
use utoipa::ToSchema;

use super::books::Office;
use super::{Console, now, refuse};

const MOST_AT_ONCE: usize = 200;
const WIPE_AGAIN_AFTER: Duration = Duration::from_secs(60);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ErasureRequest {
    /// An address of each household, 200 at most. Its earlier and later phones are erased with it.
    accounts: Vec<String>,
    /// Erase a bank account although its owner still holds money, whose cash-out must then be settled in some other way.
    #[serde(default)]
    even_if_money_left: bool,
}

/// How far the erasures have got
#[utoipa::path(get, path = "/v1/erasures", operation_id = "erasures", responses(
    (status = 200, description = "As of now", body = ErasureProgress),
    (status = 403, description = "This is not the agency's node"),
))]
pub(super) async fn progress(State(console): State<Arc<Console>>) -> Result<Json<ErasureProgress>, Problem> {
    console.require_agency()?;
    Ok(Json(console.office.books(|books, office| books.erasure_progress(&office.folder)).await?))
}

/// Erase households' details for good
///
/// They get no more grants, and keep their money. The same call can be made again.
#[utoipa::path(post, path = "/v1/erasures", operation_id = "erase_households", responses(
    (status = 200, description = "The register has them no longer", body = ErasureProgress),
    (status = 403, description = "This is not the agency's node"),
    (status = 404, description = "The register lacks one of the accounts, and nothing was erased"),
    (status = 422, description = "Nothing was erased: see `code`"),
    (status = 503, description = "This node has not caught up, and nothing was erased"),
))]
pub(super) async fn erase(
    State(console): State<Arc<Console>>,
    Json(request): Json<ErasureRequest>,
) -> Result<Json<ErasureProgress>, Problem> {
    console.require_agency()?;
    if request.accounts.is_empty() || request.accounts.len() > MOST_AT_ONCE {
        return Err(refuse(format!("name 1 to {MOST_AT_ONCE} accounts"), "bad-accounts"));
    }
    let households = request.accounts.iter().map(|text| text.trim().parse()).collect::<Result<Vec<Address>, _>>()?;
    let (owed, unpaid_batches) = console.cash_due().await?;
    console.record_closings().await?;
    if !request.even_if_money_left && !households.iter().any(|it| owed.contains(it)) {
        refuse_if_money_left(&console, households.clone()).await?;
    }
    let erased = console.office.books(move |books, _| {
        let accounts = books.accounts_to_erase(&households)?;
        if !accounts.is_disjoint(&owed) {
            return Err(Error::Refused(
                "cash-due",
                "that account has handed in money that is not cashed out yet: finish that first",
            ));
        }
        books.erase(&accounts, &unpaid_batches, now())
    });
    erased.await?;
    console.save_changed_register().await;
    console.kiosk_watch.fetch_now();
    console.office.wipe().await;
    progress(State(console)).await
}

/// Asks whoever prepares an erasure about money that is left. Any other fault is for its approval to find.
pub(super) async fn check(console: &Console, body: &[u8]) -> Result<(), Problem> {
    let Ok(ErasureRequest { accounts, even_if_money_left: false }) = serde_json::from_slice(body) else {
        return Ok(());
    };
    refuse_if_money_left(console, accounts.iter().filter_map(|text| text.trim().parse().ok()).collect()).await
}

/// A stall that is erased has no bank account for the money that she still holds.
async fn refuse_if_money_left(console: &Console, households: Vec<Address>) -> Result<(), Problem> {
    let accounts = console.office.books(move |books, _| books.accounts_to_erase(&households)).await.unwrap_or_default();
    let mut stalls = console.checked_households(accounts).await?;
    stalls.retain(|_, stall| stall.can_cash_out());
    let cents = console.handle.with(move |device| {
        let lattice = device.lattice();
        stalls.keys().filter_map(|stall| lattice.account(stall)).map(|stall| lattice.balance(stall)).sum::<u64>()
    });
    match cents.await? {
        0 => Ok(()),
        cents => {
            let why = "that account still holds money, and could not cash it out with its bank account erased";
            Err(refuse(why, "money-left").number(cents))
        }
    }
}

impl Office {
    /// Call it after a change that may have erased something. A failure is no refusal, since [`keep_wiping`] tries again.
    pub async fn wipe(self: &Arc<Self>) {
        _ = self.books(|books, office| books.wipe(&office.folder)).await;
    }

    /// At a kiosk. It blocks, and returns how many of this kiosk's records the order names.
    pub fn obey_erasure_order(&self, order: &[u8]) -> Result<usize, Error> {
        self.blocking_books(|books| {
            let erased = books.obey_erasure_order(&self.network, &self.identity.address(), order, now())?;
            _ = books.wipe(&self.folder);
            Ok(erased)
        })
    }
}

/// Finishes a wipe that a crash or a full disk has interrupted, or that a page of a kiosk's list has made necessary.
pub(super) fn keep_wiping(office: &Arc<Office>) {
    let office = Arc::downgrade(office);
    std::thread::spawn(move || {
        while let Some(office) = office.upgrade() {
            office.if_readable(|books| books.wipe(&office.folder));
            drop(office);
            std::thread::sleep(WIPE_AGAIN_AFTER);
        }
    });
}

//! New money.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_agency::grants::RequestKeys;
use kestrel_node::api::{Problem, await_witness};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, plan};

#[derive(Deserialize, ToSchema)]
pub(super) struct Mint {
    /// Any text, such as a donor's reference. One name never mints twice.
    name: String,
    /// In cents.
    #[schema(minimum = 1)]
    amount: u64,
    /// Mint even if money has been minted under a name that this data folder does not know.
    #[serde(default)]
    even_if_doubtful: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Minted {
    id: String,
    /// False if this name had minted already, so that nothing was signed now.
    new: bool,
    /// Whether a second device has it on its disk.
    saved: bool,
    /// The agency's balance, in cents.
    reserve: u64,
}

/// Mint money into the agency's account
#[utoipa::path(post, path = "/v1/mints", responses(
    (status = 200, description = "It is signed, now or before", body = Minted),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was signed: see `code`"),
    (status = 503, description = "The wallet may not sign yet"),
))]
pub(super) async fn mint(State(console): State<Arc<Console>>, Json(mint): Json<Mint>) -> Result<Json<Minted>, Problem> {
    console.require_agency()?;
    let (to, amount) = (console.agency, mint.amount.try_into()?);
    let (keys, forged_blocks) = (RequestKeys::of_mint(plan::named(&mint.name)?, &to), console.forged_blocks);
    let saved = console.handle.saved();
    let signed = console.handle.with(move |device| {
        plan::is_ready(device)?;
        let order = plan::order_for(device, &keys, to, amount);
        let earlier =
            device.already_paid(&order).map_err(|_| refuse("that name has minted another amount", "name-used"))?;
        if earlier.is_some_and(|id| plan::rejection(device, &id).is_some()) {
            let why = "that name's mint was rejected, because the agency's key has signed on two machines";
            return Err(refuse(why, "mint-rejected"));
        }
        let is_new = earlier.is_none();
        if is_new && !mint.even_if_doubtful && device.has_unrecorded_payment(Some(to), forged_blocks)? {
            let why = "money has been minted before, and this data folder has no record of under what name";
            return Err(refuse(why, "doubtful"));
        }
        plan::prevent_downgrade(device, std::iter::once(&keys))?;
        Ok((device.mint(&order)?, is_new))
    });
    let (id, new) = signed.await??;
    if new {
        await_witness(saved, id).await;
    }
    let minted = console.handle.with(move |device| Minted {
        id: id.to_string(),
        new,
        saved: device.is_saved(&id) == Some(true),
        reserve: device.lattice().account(&to).map_or(0, |agency| device.lattice().balance(agency)),
    });
    Ok(Json(minted.await?))
}

fn refuse(why: &str, code: &'static str) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code(code)
}

//! New money.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_agency::grants::{Fault, Kind};
use kestrel_node::api::{Problem, await_witness, minute};
use kestrel_wallet::names::{NamedOrder, PaymentName};
use kestrel_wallet::{Order, Refusal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::programmes::{is_new, parse_name, record};
use super::{Console, refuse};

#[derive(Deserialize, ToSchema)]
pub(super) struct Mint {
    /// Any text, such as a donor's reference. One name never mints twice.
    name: String,
    /// In cents.
    #[schema(minimum = 1)]
    amount: u64,
    /// Mint even if the name looks like an earlier one, or an earlier version may have made this mint.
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
    let (name, forged_blocks) = (parse_name(Kind::Mint, &mint.name)?, console.forged_blocks);
    let (keys, series) = (name.keys(&to, ""), name.series());
    let naming = console.naming.lock().await;
    let catalogue = console.catalogue().await?;
    if !mint.even_if_doubtful {
        is_new(&catalogue, &name, &console.chain_totals().await?)?;
    }
    let saved = console.handle.saved();
    let signed = console.handle.with(move |device| {
        let (record, name) = (record(device)?, PaymentName { series, ordinal: 0, approved: 1 });
        let unnamed = keys.all().filter_map(|key| record.signed_for(key)).find(|earlier| earlier.name.is_none());
        if let Some(earlier) = record.find(&name, &to).or(unnamed) {
            if earlier.amount != amount {
                return Err(refuse("that name has minted another amount", "name-used"));
            }
            if Fault::of_verdict(record.lattice.status(earlier.at).verdict).is_some() {
                let why = "that name's mint was rejected, because the agency's key has signed on two machines";
                return Err(refuse(why, "mint-rejected"));
            }
            return Ok((record.lattice.id(earlier.at), false));
        }

        // An unnamed mint of the same amount may be this one in another spelling. A forgotten one may be anything.
        let is_doubtful = record.unnamed_payments(&to).any(|earlier| {
            earlier.seq >= forged_blocks && (earlier.amount == amount || !record.knows_request(&earlier))
        });
        if is_doubtful && !mint.even_if_doubtful {
            return Err(refuse(
                "an earlier version made a mint that could be this one, and left no record of its name",
                "doubtful",
            ));
        }
        device.pay_named(&[NamedOrder::new(name, Order { request: keys.current, to, amount, minute: minute() })])?;
        let id = device.owner().and_then(|owner| owner.signed_for(&keys.current));
        Ok((id.ok_or(Refusal::NotReady)?, true))
    });
    let (id, new) = signed.await??;
    console.add_name(catalogue, &name).await?;
    drop(naming);
    if new {
        await_witness(saved, id).await;
    }
    let minted = console.handle.with(move |device| Minted {
        id: id.to_string(),
        new,
        // A mint that the wallet log lacks has come back from another device.
        saved: device.is_saved(&id).unwrap_or(true),
        reserve: device.lattice().account(&to).map_or(0, |agency| device.lattice().balance(agency)),
    });
    Ok(Json(minted.await?))
}

/// Refuses the body of a mint whose name looks like an earlier one, so that whoever prepares it is asked, and not its approver.
pub(super) async fn check_name(console: &Console, body: &[u8]) -> Result<(), Problem> {
    if let Ok(Mint { name, even_if_doubtful: false, .. }) = serde_json::from_slice(body) {
        // A node that is behind still takes proposals, and the approval checks again.
        let chain = console.chain_totals().await.unwrap_or_default();
        is_new(&console.catalogue().await?, &parse_name(Kind::Mint, &name)?, &chain)?;
    }
    Ok(())
}

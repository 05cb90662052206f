//! The recalled accounts that were in use after all, and giving their balances back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_agency::returns::UsedAccount;
use kestrel_lattice::Address;
use kestrel_node::Device;
use kestrel_node::api::{Problem, await_witness};
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::exports::may_export;
use super::{Console, days, refuse};

const MOST_LISTED: usize = 100;

#[derive(Serialize, ToSchema)]
pub(super) struct Returns {
    /// How many have a balance to give back.
    count: usize,
    /// Up to 100, the largest balance first.
    accounts: Vec<RecalledAccount>,
}

/// In cents.
#[derive(Serialize, ToSchema)]
struct RecalledAccount {
    account: String,
    /// What the ledger has forwarded from it to the agency.
    taken: u64,
    /// What its owner had spent of that. Compensation pays her payees.
    spent: u64,
    returned: u64,
    /// What is left to give back.
    balance: u64,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct Return {
    /// The recalled address.
    account: String,
    /// Its owner's new address.
    heir: String,
    /// The list's `balance`.
    cents: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Returned {
    /// False if it had been given back already, so that nothing was signed now.
    new: bool,
    /// Whether a second device has all of the agency's payments.
    saved: bool,
}

/// The accounts that a recall has closed, and whose own blocks have come since
#[utoipa::path(get, path = "/v1/returns", operation_id = "returns", responses(
    (status = 200, description = "As of now", body = Returns),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Returns>, Problem> {
    console.require_agency()?;
    let mut all = Vec::from_iter(console.handle.with(recalled).await??.into_values());
    all.sort_by_key(|used| Reverse(used.balance()));
    let accounts = all.iter().take(MOST_LISTED).map(|used| RecalledAccount {
        account: used.account.to_string(),
        taken: used.taken,
        spent: used.spent,
        returned: used.returned,
        balance: used.balance(),
    });
    Ok(Json(Returns { count: all.iter().filter(|used| used.balance() > 0).count(), accounts: accounts.collect() }))
}

/// Give such an account's balance to its owner's new key
///
/// The same call can be made again.
#[utoipa::path(post, path = "/v1/returns", operation_id = "give_back", responses(
    (status = 200, description = "It is signed, now or before", body = Returned),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was signed: see `code`"),
    (status = 503, description = "The wallet may not sign yet"),
))]
pub(super) async fn give_back(
    State(console): State<Arc<Console>>,
    Json(request): Json<Return>,
) -> Result<Json<Returned>, Problem> {
    console.require_agency()?;
    let (account, heir): (Address, Address) = (request.account.trim().parse()?, request.heir.trim().parse()?);
    console.share_current_register().await?;
    console.reserve().await?;
    let saved = console.handle.saved();
    let signed = console.handle.with(move |device| {
        let used = recalled(device)?.remove(&account);
        let used = used.ok_or_else(|| refuse("that is no recalled account whose blocks have come", "not-recalled"))?;
        if used.balance() == 0 && used.was_returned_to(&device.agency_record()?, &heir) {
            return Ok(None);
        }
        let order =
            used.order(heir, days::sure_minute(device)?).filter(|named| named.order.amount.cents() == request.cents);
        let order = order.ok_or_else(|| refuse("its balance has changed: look at the list again", "owed-changed"))?;
        require_payable(device, &heir)?;
        Ok::<_, Problem>(device.pay_named(&[order])?.last)
    });
    let signed = signed.await??;
    if let Some(id) = signed {
        await_witness(saved, id).await;
    }
    Ok(Json(Returned { new: signed.is_some(), saved: console.handle.with(|device| device.unsaved() == 0).await? }))
}

/// If this node knows that a closing was no recall, the later blocks may be a thief's. After a lost disk it does not know.
fn recalled(device: &mut Device<Folder>) -> Result<BTreeMap<Address, UsedAccount>, Problem> {
    may_export(device)?;
    let mut all = UsedAccount::all(&device.agency_record()?);
    all.retain(|account, _| device.closing_terms(account).is_none_or(|terms| terms.uncollected.is_some()));
    Ok(all)
}

fn require_payable(device: &Device<Folder>, heir: &Address) -> Result<(), Problem> {
    let lattice = device.lattice();
    let account = lattice.enrolled(heir).ok_or(Refusal::UnknownPayee)?;
    if *heir == lattice.network().agency_address() || lattice.is_closed(heir) || lattice.has_void_voucher(account) {
        return Err(refuse("the new address must be a household's, open, and properly enrolled", "bad-heir"));
    }
    match device.stopped_phones()?.of(lattice, heir) {
        Some(stop) => Err(Refusal::PayeeStopped(stop).into()),
        None => Ok(()),
    }
}

//! Deciding the losses from before the upgrade.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_agency::written_off::{WrittenOff, still_owed};
use kestrel_lattice::BlockId;
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, refuse};

#[derive(Serialize, ToSchema)]
pub(super) struct WrittenOffLosses {
    losses: Vec<WrittenOffLoss>,
}

#[derive(Serialize, ToSchema)]
struct WrittenOffLoss {
    send: String,
    payee: String,
    /// The cents that it failed to move.
    lost: u64,
    /// The part of those that nobody repays.
    written_off: u64,
    /// Whether a person has yet to say if that part was made good. Until then it is not written off, and its payee is told so.
    undecided: bool,
    /// What an earlier version has sent the payee since this node got the send, for whatever reason.
    granted_since: u64,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct StillOwed {
    /// Each is the id of a send that is owed in full, or `ID=CENTS` if only so many cents of it are owed in all. The rest was made good.
    #[serde(default)]
    still_owed: Vec<String>,
    /// Whether every other undecided loss was made good.
    #[serde(default)]
    rest_made_good: bool,
}

/// The losses from before the upgrade that nobody repays, since an earlier version may have made them good
#[utoipa::path(get, path = "/v1/write-off", operation_id = "write_off", responses(
    (status = 200, description = "As of a moment ago", body = WrittenOffLosses),
    (status = 503, description = "This node has not caught up, or has yet to get the write-off"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<WrittenOffLosses>, Problem> {
    let losses = rejections(&console).await?;
    let all = console.handle.with(move |device| WrittenOff::all(device.lattice(), &losses)).await?;
    let row = |WrittenOff { send, payee, lost, written_off, is_undecided, granted_since }| WrittenOffLoss {
        send: send.to_string(),
        payee: payee.to_string(),
        lost,
        written_off,
        undecided: is_undecided,
        granted_since,
    };
    Ok(Json(WrittenOffLosses { losses: all.into_iter().map(row).collect() }))
}

/// Say which of those losses are still owed, and which were made good
///
/// A debt cannot be undone. The same call can be made again.
#[utoipa::path(post, path = "/v1/write-off", operation_id = "amend_write_off", responses(
    (status = 200, description = "What stays written off", body = WrittenOffLosses),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was changed"),
    (status = 503, description = "This node has not caught up, or has yet to get the write-off"),
))]
pub(super) async fn amend(
    State(console): State<Arc<Console>>,
    Json(request): Json<StillOwed>,
) -> Result<Json<WrittenOffLosses>, Problem> {
    console.require_agency()?;
    let (mut decisions, losses) = (request.parse()?, rejections(&console).await?);
    let amended = console.handle.with(move |device| {
        let lattice = device.agency_record()?.lattice;
        if request.rest_made_good {
            for loss in WrittenOff::undecided(lattice, &losses) {
                decisions.entry(loss.send).or_insert(Some(0));
            }
        }
        let decided = still_owed(lattice, &losses, &decisions);
        device.amend_write_off(decided.map_err(|refusal| refuse(refusal, "not-written-off"))?);
        Ok::<_, Problem>(())
    });
    amended.await??;
    list(State(console)).await
}

/// The rejected payments, unless nothing is written off.
async fn rejections(console: &Console) -> Result<Vec<kestrel_agency::Loss>, Problem> {
    let look = console.handle.with(|device| (device.awaits_write_off(), device.lattice().write_off().sends()));
    match look.await? {
        (true, _) => {
            Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the agency's node must first meet the upgraded ledger"))
        }
        (false, 0) => Ok(Vec::new()),
        (false, _) => Ok(console.search(false).await?.rejected.clone()),
    }
}

impl StillOwed {
    fn parse(&self) -> Result<BTreeMap<BlockId, Option<u64>>, Problem> {
        let mut decisions = BTreeMap::new();
        for decision in &self.still_owed {
            let bad = |why| refuse(format!("{decision} {why}"), "not-written-off");
            let (send, cents) = match decision.split_once('=') {
                Some((send, cents)) => {
                    (send, Some(cents.trim().parse().map_err(|_| bad("does not end in whole cents"))?))
                }
                None => (decision.as_str(), None),
            };
            if decisions.insert(send.trim().parse()?, cents).is_some() {
                return Err(bad("names a send for the second time"));
            }
        }
        Ok(decisions)
    }
}

//! The calls by which the agency watches its ledger, and tells it to stop waiting. They need the ledger's API token.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_lattice::BlockId;
use kestrel_node::Handle;
use kestrel_node::api::{Problem, Site};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::driver::Shared;

const MOST_LISTED: usize = 1000;

pub(crate) fn site(handle: Handle, settlement: Shared) -> Site {
    let calls = OpenApiRouter::new().routes(routes!(overview)).routes(routes!(overrule)).routes(routes!(force));
    Site { calls: calls.with_state((handle, settlement)), ..Site::default() }
}

#[derive(Serialize, ToSchema)]
struct Overview {
    /// `signing`, or the reason why not.
    state: &'static str,
    /// The gateways that it must hear before it signs.
    awaited_gateways: Vec<String>,
    /// Whether its database is known to have gone back in time, so that it waits for them without a limit.
    restored: bool,
    /// How long a send may wait before it is anchored all the same.
    deadline_seconds: u64,
    /// The thousand sends that have waited longest.
    waiting_sends: Vec<WaitingSend>,
}

#[derive(Serialize, ToSchema)]
struct WaitingSend {
    id: String,
    waited_seconds: u64,
}

#[derive(Serialize, ToSchema)]
struct Overruled {
    /// The gateways that had not been heard. No later start waits for one, unless it links again.
    forgotten_gateways: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Forced {
    /// The id of a send that waits.
    id: String,
}

/// What the ledger waits for
#[utoipa::path(get, path = "/v1/settlement", responses((status = 200, description = "As of now", body = Overview)))]
async fn overview(State((handle, shared)): State<(Handle, Shared)>) -> Result<Json<Overview>, Problem> {
    let overview = handle.with(move |_| {
        let settlement = shared.lock();
        let waiting = settlement.waiting_sends().take(MOST_LISTED);
        Overview {
            state: settlement.state().name(),
            awaited_gateways: settlement.awaited_gateways().iter().map(ToString::to_string).collect(),
            restored: settlement.is_restored(),
            deadline_seconds: settlement.settings().deadline.as_secs(),
            waiting_sends: waiting
                .map(|(id, waited)| WaitingSend { id: id.to_string(), waited_seconds: waited.as_secs() })
                .collect(),
        }
    });
    Ok(Json(overview.await?))
}

/// Sign without hearing the remaining gateways
#[utoipa::path(post, path = "/v1/settlement/overrule", responses(
    (status = 200, description = "It signs from now on", body = Overruled),
    (status = 409, description = "It is not listening for gateways"),
))]
async fn overrule(State((handle, shared)): State<(Handle, Shared)>) -> Result<Json<Overruled>, Problem> {
    let forgotten = handle.with(move |_| shared.lock().overrule()).await?.map_err(|state| {
        Problem::new(StatusCode::CONFLICT, format!("the ledger is not listening for gateways: it is {}", state.name()))
    })?;
    Ok(Json(Overruled { forgotten_gateways: forgotten.iter().map(ToString::to_string).collect() }))
}

/// Anchor a waiting send before its deadline
#[utoipa::path(post, path = "/v1/settlement/forced-sends", responses(
    (status = 202, description = "It will be anchored, and judged by its payer's settled money", body = Forced),
    (status = 409, description = "The ledger holds no such send that waits"),
))]
async fn force(
    State((handle, shared)): State<(Handle, Shared)>,
    Json(forced): Json<Forced>,
) -> Result<(StatusCode, Json<Forced>), Problem> {
    let id: BlockId = forced.id.parse()?;
    if !handle.with(move |device| shared.lock().force(device.lattice(), id)).await? {
        return Err(Problem::new(StatusCode::CONFLICT, "the ledger holds no such send that waits"));
    }
    Ok((StatusCode::ACCEPTED, Json(forced)))
}

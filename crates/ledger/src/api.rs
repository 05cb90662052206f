//! The calls by which the agency watches its ledger, and tells it to stop waiting. They need the ledger's API token.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_lattice::{Address, BlockId};
use kestrel_node::api::{Problem, Site, WaitingPayerView};
use kestrel_node::{Handle, NotaryReport};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Note;
use crate::driver::Shared;

const MOST_LISTED: usize = 1000;
/// How long an order waits to be written to the database.
const SAVE_WITHIN: Duration = Duration::from_secs(20);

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
    /// Whether its database began empty, and it waits for any certified gateway that holds a checkpoint.
    awaits_any_gateway: bool,
    /// Those of them that have answered, each with the number of a checkpoint or state root that the ledger lacks.
    later_numbers: BTreeMap<String, u64>,
    /// Its notaries. With none, its gateways are its witnesses.
    notaries: Vec<NotaryView>,
    /// Whether its database is known to have gone back in time.
    restored: bool,
    /// How long a send may wait before it is anchored all the same. Null unless the operator has set a deadline.
    deadline_seconds: Option<u64>,
    /// The thousand sends that have waited longest.
    waiting_sends: Vec<WaitingSend>,
    /// The thousand payers whose sends have.
    waiting_payers: Vec<WaitingPayerView>,
}

#[derive(Serialize, ToSchema)]
struct NotaryView {
    address: String,
    host: String,
    /// False while the roster that appoints it has yet to take over.
    in_force: bool,
    /// Whether it answers.
    present: bool,
    /// Whether the ledger signs nothing until it, or another that is awaited, has been heard.
    awaited: bool,
    /// The last checkpoint that it knows to be released.
    checkpoint: Option<u64>,
    /// How many earlier entries it has yet to be sent.
    missing_entries: Option<u64>,
}

impl From<NotaryReport> for NotaryView {
    fn from(notary: NotaryReport) -> Self {
        Self {
            address: notary.address.to_string(),
            host: notary.host,
            in_force: notary.is_in_force,
            present: notary.is_present,
            awaited: notary.is_awaited,
            checkpoint: notary.checkpoint,
            missing_entries: notary.missing_entries,
        }
    }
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

/// Give one of the two.
#[derive(Deserialize, ToSchema)]
struct ForceOrder {
    /// The id of a send that waits.
    id: Option<String>,
    /// The address of a payer, for all of that account's sends that wait now.
    account: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Forced {
    /// The last send that the order covers.
    id: String,
}

/// What the ledger waits for
#[utoipa::path(get, path = "/v1/settlement", responses((status = 200, description = "As of now", body = Overview)))]
async fn overview(State((handle, shared)): State<(Handle, Shared)>) -> Result<Json<Overview>, Problem> {
    let overview = handle.with(move |device| {
        let settlement = shared.lock();
        let payers = settlement.waiting_payers(device.lattice());
        let waiting = settlement.waiting_sends().take(MOST_LISTED);
        let awaited = settlement.awaited_gateways();
        Overview {
            state: settlement.state().name(),
            awaited_gateways: awaited.iter().map(ToString::to_string).collect(),
            awaits_any_gateway: settlement.awaits_any_gateway(),
            later_numbers: awaited.iter().filter_map(|it| Some((it.to_string(), settlement.claim_of(it)?))).collect(),
            notaries: settlement.report().notaries.into_iter().map(NotaryView::from).collect(),
            restored: settlement.is_restored(),
            deadline_seconds: settlement.settings().deadline.map(|deadline| deadline.as_secs()),
            waiting_sends: waiting
                .map(|(id, waited)| WaitingSend { id: id.to_string(), waited_seconds: waited.as_secs() })
                .collect(),
            waiting_payers: payers.iter().take(MOST_LISTED).map(WaitingPayerView::from).collect(),
        }
    });
    Ok(Json(overview.await?))
}

/// Sign without hearing the remaining gateways
#[utoipa::path(post, path = "/v1/settlement/overrule", responses(
    (status = 200, description = "It signs from now on", body = Overruled),
    (status = 409, description = "It is not listening for gateways"),
    (status = 503, description = "The database has not recorded the order yet"),
))]
async fn overrule(State((handle, shared)): State<(Handle, Shared)>) -> Result<Json<Overruled>, Problem> {
    let settlement = shared.clone();
    let forgotten = handle.with(move |_| settlement.lock().overrule()).await?.map_err(|state| {
        let why = match state {
            crate::State::Behind => {
                "the ledger has been shown a checkpoint that its database lacks, and must not sign that \
                number again; if no gateway can bring its blocks, go on under a new key with \
                `kestrel replace-ledger --even-if-incomplete`"
                    .into()
            }
            crate::State::Listening => {
                "the ledger waits for its notaries, and that cannot be overruled; start them again, on empty \
                folders if their disks are lost"
                    .into()
            }
            _ => format!("the ledger is not listening for gateways: it is {}", state.name()),
        };
        Problem::new(StatusCode::CONFLICT, why)
    })?;
    saved(&handle, &shared, forgotten.iter().copied().map(Note::Gateway).chain([Note::Restored]).collect()).await?;
    Ok(Json(Overruled { forgotten_gateways: forgotten.iter().map(ToString::to_string).collect() }))
}

/// Anchor a waiting send now, or all of an account's
#[utoipa::path(post, path = "/v1/settlement/forced-sends", responses(
    (status = 202, description = "It will be anchored, and judged by its payer's settled money", body = Forced),
    (status = 409, description = "The ledger holds no such send that waits"),
    (status = 422, description = "The order names neither a send nor an account, or both"),
    (status = 503, description = "The database has not recorded the order yet"),
))]
async fn force(
    State((handle, shared)): State<(Handle, Shared)>,
    Json(order): Json<ForceOrder>,
) -> Result<(StatusCode, Json<Forced>), Problem> {
    let settlement = shared.clone();
    let id = match (order.id, order.account) {
        (Some(id), None) => {
            let id: BlockId = id.parse()?;
            if !handle.with(move |device| settlement.lock().force(device.lattice(), id)).await? {
                return Err(Problem::new(StatusCode::CONFLICT, "the ledger holds no such send that waits"));
            }
            id
        }
        (None, Some(account)) => {
            let payer: Address = account.parse()?;
            let last = handle.with(move |device| settlement.lock().force_account(device.lattice(), payer)).await?;
            last.ok_or_else(|| {
                Problem::new(StatusCode::CONFLICT, "the ledger holds no send of that account that waits")
            })?
        }
        _ => return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "give either `id` or `account`")),
    };
    saved(&handle, &shared, vec![Note::Forced(id)]).await?;
    Ok((StatusCode::ACCEPTED, Json(Forced { id: id.to_string() })))
}

/// Waits until the database has these notes, so that an order that was acknowledged outlives a crash.
async fn saved(handle: &Handle, shared: &Shared, notes: Vec<Note>) -> Result<(), Problem> {
    let began = Instant::now();
    while began.elapsed() < SAVE_WITHIN {
        let (shared, notes) = (shared.clone(), notes.clone());
        if handle.with(move |_| notes.iter().all(|note| shared.lock().is_saved(*note))).await? {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let why =
        "the database has not recorded the order yet; if the ledger restarts before it does, give the order again";
    Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why))
}

//! What a node says of itself, and of an account.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kestrel_lattice::{BlockStore, Hash, Verdict};
use kestrel_phone::{Account, Phone};
use kestrel_store::Folder;
use kestrel_wallet::Readiness;
use serde::Serialize;
use utoipa::ToSchema;

use super::Problem;
use crate::Device;

#[derive(Serialize, ToSchema)]
pub struct Status {
    address: String,
    /// Set on a light wallet. Its other counts are then of the little that it holds, and its digest means nothing.
    light: Option<Light>,
    /// Its way to the ledger, or else to the best full node in reach. It is only its neighbours' word.
    route: Option<Route>,
    /// Whether light wallets can rely on its answers: the agency has certified it, and it has caught up.
    certified: bool,
    /// The number of the newest state root that it has seen.
    state_root: Option<u64>,
    /// The number of a state root that the ledger signed, and that its checkpoints do not give.
    false_state_root: Option<u64>,
    /// Blocks held, checkpoints aside.
    blocks: u32,
    /// Those that are not final.
    provisional: u32,
    /// Those that cannot be decided until more arrive: a receive whose send is missing or waits, and a send that needs
    /// the money of one.
    waiting: usize,
    /// Equal on two nodes that agree.
    digest: String,
    /// The number of the last checkpoint that counts.
    checkpoint: u64,
    /// The size of the log of blocks.
    log_bytes: u64,
    /// Links that are up.
    peers: usize,
    /// Full nodes that it is joined to through light wallets.
    circuits: usize,
    protocol: Protocol,
    /// Whether it has once had all that a peer had, and has no uncounted checkpoint.
    caught_up: bool,
    /// The next checkpoint's number, if it has been known for some seconds and cannot be counted for lack of blocks or
    /// of an earlier one. Nothing more becomes final here until it is.
    uncounted_checkpoint: Option<u64>,
    /// How many checkpoints it has counted in roll-ups, and has yet to fetch. Verdicts do not wait for them, but a dump does.
    missing_checkpoints: u64,
    may_sign: bool,
    /// If its owner may not sign, what she waits for. `ledger`: this device has lost her chain, and only the ledger can say
    /// where that ends. `neighbours`: no device that knows her chain has answered. `answers`: one has, and the others get
    /// some time. `own_blocks`: she has signed a block that this device does not have back yet.
    waits_for: Option<&'static str>,
    /// Whether the owner can end that wait with `POST /v1/wallet/overrule`. If she may sign, it is the wait for a payment
    /// that she had claimed on a lost disk, or for what was settled there, which withholds her balance. Or else it
    /// is that of `has_lost_warnings`.
    can_overrule: bool,
    /// Damage or a full disk may have taken what spoke against payments. It advises accepting none that is provisional
    /// until it has caught up.
    has_lost_warnings: bool,
    storage_full: bool,
    /// Bytes of the log that recovery would not believe.
    dropped_bytes: usize,
    /// Damaged files of the archive that the last start repaired from their parity.
    repaired_files: u32,
    /// How many of the blocks are in the compact archive of settled history.
    archived: u32,
    /// The number that the ledger signed twice, if it has.
    equivocation: Option<u64>,
    /// The address of the key that signs checkpoints. The agency changes it after an equivocation.
    ledger: String,
    /// Whether its verdicts still rest on an earlier key's checkpoints, while it fetches the new key's.
    switching_ledger: bool,
    /// Bytes of messages received since the start, by what they were for.
    heard_bytes: BTreeMap<&'static str, u64>,
    /// Blocks received since the start that were held already.
    repeats: u64,
    /// The large merge that is under way, if one is.
    merge: Option<Merge>,
    /// On a ledger, `signing` or the reason why not.
    settlement: Option<&'static str>,
    /// On a ledger, the gateways that it has yet to hear before it signs.
    awaited_gateways: Option<Vec<String>>,
    /// On a ledger, how many sends wait for their money, or else for the deadline.
    waiting_sends: Option<usize>,
}

/// The versions that this node speaks, and the enrolled peers of the last two minutes that spoke none of them.
#[derive(Serialize, ToSchema)]
struct Protocol {
    oldest: u16,
    newest: u16,
    /// They need an update.
    older_peers: usize,
    /// This node needs an update to link to them.
    newer_peers: usize,
}

#[derive(Serialize, ToSchema)]
struct Route {
    /// What lies at its end: the `ledger`, a `certified` node that is cut off from that, or another `full` node.
    to: &'static str,
    /// How many links it has.
    links: usize,
}

#[derive(Serialize, ToSchema)]
struct Light {
    /// How many payers' blocks it keeps as a witness.
    witnessed: usize,
    /// How many flagged accounts it knows of. `/v1/standings` lists them.
    cheats: usize,
}

#[derive(Serialize, ToSchema)]
struct Merge {
    bytes_held: u64,
    bytes_total: u64,
    /// At the recent rate. Unknown while nothing is arriving.
    seconds_left: Option<u64>,
}

/// How much a device holds. A light wallet judges only its owner's payments, so it counts only those as provisional
/// or waiting.
pub(crate) struct Counts {
    pub blocks: u32,
    pub provisional: u32,
    pub waiting: usize,
    pub cheats: usize,
}

impl Counts {
    pub fn of(device: &Device<Folder>) -> Self {
        let Some(light) = device.light_wallet() else {
            let lattice = device.lattice();
            let (waiting, cheats) = (lattice.waiting().len(), device.flagged_accounts().len());
            let blocks = lattice.len() - lattice.void_blocks();
            return Self { blocks, provisional: lattice.provisional(), waiting, cheats };
        };
        let open = || light.open_entries().map(|(_, entry)| entry.judgement);
        Self {
            blocks: light.held().blocks() as u32,
            provisional: open().filter(|it| !it.is_final).count() as u32,
            waiting: open().filter(|it| it.verdict == Verdict::Waiting).count(),
            cheats: light.flagged().len(),
        }
    }
}

/// What this node holds
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "Cheap to poll", body = Status)))]
pub async fn status(State(phone): State<Phone>) -> Result<Json<Status>, Problem> {
    let status = phone.handle().with(|device| {
        let (lattice, light) = (device.lattice_if_full(), device.light_wallet());
        let store = lattice.map(|lattice| lattice.store());
        let counts = Counts::of(device);
        Status {
            light: light.map(|it| Light { witnessed: it.witnessed().len(), cheats: counts.cheats }),
            route: device.route().map(|route| Route { to: route.destination.name(), links: route.links() }),
            certified: device.is_certified(),
            state_root: device.state_root().map(|root| root.number),
            false_state_root: device.false_state_root(),
            address: device.identity().address().to_string(),
            blocks: counts.blocks,
            provisional: counts.provisional,
            waiting: counts.waiting,
            digest: lattice.map_or(Hash::default(), |it| it.digest()).to_string(),
            checkpoint: lattice.map_or(0, |it| it.last_checkpoint().0),
            log_bytes: store.map_or(0, |it| it.size()),
            peers: device.peers().len(),
            circuits: device.circuits(),
            protocol: Protocol {
                oldest: *device.versions().start(),
                newest: *device.versions().end(),
                older_peers: device.incompatible_peers().older,
                newer_peers: device.incompatible_peers().newer,
            },
            caught_up: device.is_caught_up(),
            uncounted_checkpoint: device.uncounted_checkpoint(),
            missing_checkpoints: lattice.map_or(0, |it| it.missing_checkpoints()),
            may_sign: device.may_sign(),
            waits_for: device.readiness().and_then(Readiness::waits_for),
            can_overrule: device.can_overrule(),
            has_lost_warnings: device.has_lost_warnings(),
            storage_full: device.is_storage_full(),
            dropped_bytes: device.dropped_bytes(),
            repaired_files: store.map_or(0, |it| it.repaired()),
            archived: store.map_or(0, |it| it.archived()),
            equivocation: device.equivocation(),
            ledger: device.network().ledger().address().to_string(),
            switching_ledger: device.is_switching_ledger(),
            heard_bytes: device.heard().clone(),
            repeats: lattice.map_or(0, |it| it.repeats()),
            merge: device.merge_progress().map(|progress| Merge {
                bytes_held: progress.held,
                bytes_total: progress.total,
                seconds_left: progress.left.map(|left| left.as_secs()),
            }),
            settlement: device.settlement().map(|report| report.state.name()),
            awaited_gateways: device
                .settlement()
                .map(|it| it.awaited_gateways.iter().map(ToString::to_string).collect()),
            waiting_sends: device.settlement().map(|report| report.waiting_sends),
        }
    });
    Ok(Json(status.await?))
}

/// Any account's balance
#[utoipa::path(get, path = "/v1/accounts/{address}", responses(
    (status = 200, description = "As far as this node knows", body = Account),
    (status = 404, description = "No such account is known here"),
    (status = 422, description = "That is no address"),
    (status = 503, description = "This node has not caught up since it started, or is behind and does not know the account"),
    (status = 507, description = "The disk is full, and the final balance might not outlast a crash"),
))]
pub async fn account(State(phone): State<Phone>, Path(address): Path<String>) -> Result<Json<Account>, Problem> {
    let account = phone.account(address.parse()?).await?;
    account.map(Json).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "no such account is known here"))
}

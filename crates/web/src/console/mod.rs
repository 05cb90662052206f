//! The console of the agency, the ledger and a kiosk, and the calls behind it.

mod boat;
mod books;
mod cash_out;
mod closings;
mod compensation;
mod contests;
mod days;
mod ending;
mod enrol;
mod erasures;
mod exports;
mod forfeits;
mod gate;
mod gateways;
mod grants;
mod households;
mod jobs;
mod kiosk_answers;
mod kiosk_watch;
mod kiosks;
mod mint;
mod names;
mod notice;
mod overpayments;
mod paid_ahead;
mod periods;
mod plan;
mod programmes;
mod returns;
mod rounds;
mod shown;
mod signing;
mod spends;
mod staff;
mod treasury;
mod vouched;
mod write_off;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::{Json, middleware};
use kestrel_agency::Money;
use kestrel_lattice::Address;
use kestrel_node::api::{Problem, Site, WaitingPayerView};
use kestrel_node::{BookRecordState, Device, Halt, Handle, Options};
use kestrel_phone::Phone;
use kestrel_store::Folder;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// The blocks or rows that one turn on the device's thread may look through, so that links get their turns too.
const SLICE: usize = 5_000;

/// The page at `/console`, and its calls. For `forged_blocks`, see [`kestrel_node::files::read_forged_blocks`].
pub fn site(handle: Handle, phone: Option<Phone>, config: &Options, forged_blocks: u32) -> Site {
    let role = match config.identity.key.public() {
        key if key == *config.network.ledger() => Role::Ledger,
        key if key == *config.network.agency() => Role::Agency,
        _ if config.identity.is_registrar(&config.network) => Role::Registrar,
        _ => Role::Gateway,
    };
    let gateways =
        gateways::Watch::start(handle.clone(), config.data.join(format!("gateways-{}", config.identity.address())));
    let console = Console {
        handle,
        phone,
        role,
        agency: config.network.agency().address(),
        forged_blocks,
        gateways,
        office: books::Office::new(config),
        key_file: config.key_file.clone(),
        kiosk_watch: kiosk_watch::KioskWatch::new(config.data.join(kiosk_watch::FILE)),
        boat: boat::Boat::new(&config.data),
        cash: Arc::default(),
        shelf: periods::Shelf::new(&config.data),
        sessions: staff::Sessions::default(),
        jobs: jobs::Jobs::default(),
        reviews: Mutex::default(),
        shown_twins: shown::ShownTwins::default(),
        naming: Mutex::default(),
        sharing: Mutex::default(),
        register: treasury::SharedRegister::default(),
        paying: Arc::default(),
        recorded_closings: Mutex::default(),
        spends: Mutex::default(),
    };
    let calls = OpenApiRouter::new()
        .routes(routes!(grants::check))
        .routes(routes!(grants::pay))
        .routes(routes!(households::list, households::import))
        .routes(routes!(exports::range))
        .layer(DefaultBodyLimit::max(grants::LARGEST_FILE))
        .routes(routes!(overview))
        .routes(routes!(programmes::list_programmes, programmes::create))
        .routes(routes!(programmes::list_mints, mint::mint))
        .routes(routes!(enrol::list, enrol::enrol))
        .routes(routes!(enrol::kiosk_list))
        .routes(routes!(notice::show, notice::sign))
        .routes(routes!(boat::status))
        .routes(routes!(boat::write))
        .routes(routes!(boat::read))
        .routes(routes!(households::one, households::correct))
        .routes(routes!(households::decide))
        .routes(routes!(households::grants_file))
        .routes(routes!(households::places))
        .routes(routes!(kiosks::list, kiosks::certify))
        .routes(routes!(kiosks::name))
        .routes(routes!(kiosks::renew))
        .routes(routes!(kiosks::fetch_lists))
        .routes(routes!(names::look_up))
        .routes(routes!(erasures::progress, erasures::erase))
        .routes(routes!(cash_out::list, cash_out::retire))
        .routes(routes!(cash_out::check))
        .routes(routes!(cash_out::file))
        .routes(routes!(cash_out::mark_paid))
        .routes(routes!(ending::balances))
        .routes(routes!(ending::check))
        .routes(routes!(ending::recall))
        .routes(routes!(returns::list, returns::give_back))
        .routes(routes!(staff::session, staff::sign_in, staff::sign_out))
        .routes(routes!(staff::list, staff::change))
        .routes(routes!(staff::hash))
        .routes(routes!(staff::file, staff::decline))
        .routes(routes!(staff::log))
        .routes(routes!(rounds::list))
        .routes(routes!(rounds::report))
        .routes(routes!(rounds::statement))
        .routes(routes!(books::settings, books::change_settings))
        .routes(routes!(books::back_up))
        .routes(routes!(books::restore))
        .routes(routes!(closings::list, closings::close))
        .routes(routes!(paid_ahead::list))
        .routes(routes!(closings::one))
        .routes(routes!(compensation::debtors))
        .routes(routes!(compensation::check))
        .routes(routes!(compensation::pay))
        .routes(routes!(contests::check))
        .routes(routes!(contests::uphold))
        .routes(routes!(write_off::list, write_off::amend))
        .routes(routes!(overpayments::list, overpayments::decide))
        .routes(routes!(spends::list))
        .routes(routes!(spends::one))
        .routes(routes!(forfeits::list))
        .routes(routes!(periods::list, periods::export))
        .routes(routes!(periods::payments))
        .routes(routes!(periods::archive))
        .routes(routes!(periods::delete_files))
        .routes(routes!(exports::labels))
        .routes(routes!(exports::postings))
        .routes(routes!(exports::losses))
        .routes(routes!(exports::forfeits))
        .routes(routes!(exports::evidence));
    let (console, open) = (Arc::new(console), crate::assets::index("/console", "console"));
    let mut site = Site { calls: calls.with_state(console.clone()), open, gate: None };
    if matches!(role, Role::Agency | Role::Registrar) {
        erasures::keep_wiping(&console.office);
    }
    if role == Role::Registrar {
        kiosk_answers::start(&console);
    }
    if role == Role::Agency {
        treasury::share_books_at_start(console.clone());
        site.gate = Some(Box::new(|calls| {
            jobs::resume(console.clone(), calls.clone());
            tokio::spawn(kiosk_watch::run(console.clone()));
            tokio::spawn(treasury::follow_chain(console.clone()));
            calls.route_layer(middleware::from_fn_with_state(console, gate::check))
        }));
    }
    site
}

struct Console {
    handle: Handle,
    /// It has the owner's PIN. The ledger has no owner.
    phone: Option<Phone>,
    role: Role,
    agency: Address,
    forged_blocks: u32,
    gateways: gateways::Watch,
    office: Arc<books::Office>,
    kiosk_watch: kiosk_watch::KioskWatch,
    boat: boat::Boat,
    cash: Arc<cash_out::Cash>,
    shelf: Arc<periods::Shelf>,
    sessions: staff::Sessions,
    jobs: jobs::Jobs,
    key_file: Option<PathBuf>,
    /// Held from the check that a name is new until it is in the books.
    naming: Mutex<()>,
    /// Held while the device is told what the books say, so that an earlier reading never replaces a later one.
    sharing: Mutex<()>,
    register: treasury::SharedRegister,
    /// Held from the planning of a round or of compensation until it is signed, so that the next plan knows of its payments.
    paying: Arc<Mutex<()>>,
    /// The closings that the books are known to have, each with its heir.
    recorded_closings: Mutex<Option<BTreeMap<Address, Option<Address>>>>,
    /// By proposal and person, the digest of the last dry run. Like a session, it ends with the process.
    reviews: Mutex<BTreeMap<(u32, String), axum::http::HeaderValue>>,
    shown_twins: shown::ShownTwins,
    spends: Mutex<Option<spends::Kept>>,
}

/// Whose node this is. The agency is a registrar too.
#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Role {
    Ledger,
    Agency,
    Registrar,
    Gateway,
}

#[derive(Serialize, ToSchema)]
struct Overview {
    role: Role,
    address: String,
    agency: String,
    /// Missing until this node has caught up.
    money: Option<Totals>,
    /// Whether it has compared its blocks with a peer's since it started. Until then its disk may be an old one.
    confirmed: bool,
    /// Whether some exclusion, erasure or report of a lost phone is not known to be on another device, and could go with this disk.
    unsaved_changes: bool,
    /// The number of the last checkpoint that counts. The totals are as of that.
    checkpoint: u64,
    /// Its hash, which an audit prints too.
    checkpoint_hash: String,
    /// Whether the ledger has signed one number twice.
    equivocation: bool,
    /// On a ledger, `signing` or the reason why not.
    settlement: Option<&'static str>,
    /// Whether it is a ledger that signs nothing until some gateway has been heard.
    awaits_gateways: bool,
    /// Why nothing can become final, if that is so: `no-uplink`, `awaits-gateways`, `awaits-notaries`, `behind`,
    /// `unavailable`, `disk-full`, `equivocation` or `replaced`.
    halt: Option<&'static str>,
    /// On a ledger, the hosts of the notaries that do not answer.
    absent_notaries: Vec<String>,
    /// On a ledger, the payers whose sends have waited for as long as a cheat's hour.
    waiting_payers: Vec<WaitingPayerView>,
    /// On a ledger, all that it has heard from. On a gateway, itself.
    gateways: Vec<gateways::Gateway>,
    /// This node's clock, in seconds since 1970.
    now: u64,
    /// The day in the time zone of the agency's notice, or else in UTC.
    today: String,
}

/// In cents, as far as this node knows. The six after the first add up to it.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct Totals {
    issued: u64,
    /// Still in the agency's account.
    reserve: u64,
    /// In other accounts, and final.
    settled: u64,
    /// In other accounts, and not final yet.
    provisional: u64,
    /// Sent, and not yet claimed by the payee's phone.
    unclaimed: u64,
    /// Taken from payers by the lien, and in no account.
    forfeited: u64,
    /// Cashed out, and retired.
    redeemed: u64,
    /// The part of `reserve` that has been handed in, and is not retired yet.
    owed: u64,
}

impl From<Money> for Totals {
    fn from(Money { issued, reserve, settled, provisional, unclaimed, forfeited, redeemed, owed }: Money) -> Self {
        Self { issued, reserve, settled, provisional, unclaimed, forfeited, redeemed, owed }
    }
}

/// Where the money is, and how the gateways are doing
#[utoipa::path(get, path = "/v1/console", responses((status = 200, description = "As of now", body = Overview)))]
async fn overview(State(console): State<Arc<Console>>) -> Result<Json<Overview>, Problem> {
    let (role, agency, gateways) = (console.role, console.agency.to_string(), console.gateways.list());
    let overview = console.with_cash(move |device, cash| {
        let lattice = device.lattice();
        Overview {
            role,
            address: device.identity().address().to_string(),
            agency,
            money: has_history(device).is_ok().then_some(Money::with_cash(lattice, cash).into()),
            confirmed: is_up_to_date(device).is_ok(),
            unsaved_changes: matches!(device.book_record_state(), BookRecordState::Saving | BookRecordState::Waiting),
            checkpoint: lattice.last_checkpoint().0,
            checkpoint_hash: lattice.last_checkpoint().1.to_string(),
            equivocation: lattice.equivocation().is_some(),
            settlement: device.settlement().map(|report| report.state.name()),
            awaits_gateways: device.settlement().is_some_and(|report| report.awaits_gateways()),
            halt: device.halt().map(Halt::name),
            absent_notaries: absent_notaries(device),
            waiting_payers: overdue_payers(device),
            gateways,
            now: now(),
            today: days::today(days::time_zone(device)),
        }
    });
    Ok(Json(overview.await?))
}

impl Console {
    fn require_agency(&self) -> Result<(), Problem> {
        let refusal =
            || Problem::new(StatusCode::FORBIDDEN, "only the agency's own node mints, pays and closes accounts");
        (self.role == Role::Agency).then_some(()).ok_or_else(refusal)
    }
}

/// A ledger that has only just started has yet to link to them.
fn absent_notaries(device: &Device<Folder>) -> Vec<String> {
    let Some(report) = device.settlement().filter(|report| report.is_caught_up) else { return Vec::new() };
    report.absent_notaries().map(|notary| notary.host.clone()).collect()
}

fn overdue_payers(device: &Device<Folder>) -> Vec<WaitingPayerView> {
    let Some(report) = device.settlement() else { return Vec::new() };
    report.overdue_payers.iter().map(WaitingPayerView::from).collect()
}

/// A node that knows only part of history must not report that the rest never happened.
fn has_history(device: &Device<Folder>) -> Result<(), Problem> {
    has_ever_caught_up(device)?;
    has_guarded_checkpoint(device)
}

/// An old disk must not take back what the node has shown.
fn has_guarded_checkpoint(device: &Device<Folder>) -> Result<(), Problem> {
    if device.lacks_guarded_checkpoint() {
        let why = "this node's disk is an old one, and has not caught up yet";
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("not-ready"));
    }
    Ok(())
}

/// That is enough to order a closing, which must not wait for a peer.
fn has_ever_caught_up(device: &Device<Folder>) -> Result<(), Problem> {
    if !device.lattice().store().is_caught_up() || device.has_gone_back_in_time() {
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "this node has not caught up yet").code("not-ready"));
    }
    Ok(())
}

/// After a start its disk may be an old one, which lacks closings and payments, until it has compared that with a peer.
fn is_up_to_date(device: &Device<Folder>) -> Result<(), Problem> {
    if !device.may_answer_look_ups() {
        let why = "this node has just started, and has yet to compare its blocks with a peer's";
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("not-ready"));
    }
    has_history(device)
}

/// Refuses a call that has changed nothing.
fn refuse(why: impl ToString, code: &'static str) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code(code)
}

/// Runs long work where it holds up neither the device nor the links.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Problem> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Problem::new(StatusCode::SERVICE_UNAVAILABLE, error))
}

fn now() -> u64 {
    kestrel_node::api::since_1970().as_secs()
}

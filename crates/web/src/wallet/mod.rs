//! The wallet's page, and the calls behind it.

mod events;
mod history;
mod request;
pub mod scan;
mod view;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use kestrel_lattice::Address;
use kestrel_node::api::{Problem, Site};
use kestrel_node::{Device, Handle, files};
use kestrel_store::Folder;
use kestrel_wallet::history::History;
pub use request::Request;
use serde::Deserialize;
use tokio::sync::{Mutex, Semaphore};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use view::{Summary, View};

/// The blocks that one turn on the device's thread may look through, so that payments and links get theirs too.
const SLICE: u32 = 20_000;
/// In cents, until the owner sets her own.
const FIRST_LIMIT: u64 = 10_000;
const MOST_STREAMS: usize = 64;

/// The page and its calls, for the node of `owner` that runs in the folder `data`.
pub fn site(handle: Handle, data: &Path, owner: Address) -> Site {
    let limit_file = data.join(format!("limit-{owner}"));
    // A limit that cannot be read must not pass for a higher one.
    let unreadable = if limit_file.exists() { 0 } else { FIRST_LIMIT };
    let limit = fs::read_to_string(&limit_file).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(unreadable);
    let wallet = Wallet {
        handle,
        owner,
        kept: Arc::default(),
        limit: limit.into(),
        limit_file: Mutex::new(limit_file),
        streams: Arc::new(Semaphore::new(MOST_STREAMS)),
        scanner: Semaphore::new(1),
    };
    let calls = OpenApiRouter::new()
        .routes(routes!(scan::scan))
        .layer(DefaultBodyLimit::max(scan::MOST_PIXELS))
        .routes(routes!(request::make))
        .routes(routes!(request::read))
        .routes(routes!(summary))
        .routes(routes!(set_limit))
        .routes(routes!(history::list))
        .routes(routes!(history::one))
        .routes(routes!(history::payees))
        .routes(routes!(events::stream));
    crate::page("wallet").merge(Site { calls: calls.with_state(Arc::new(wallet)), ..Site::default() })
}

struct Wallet {
    handle: Handle,
    owner: Address,
    kept: Arc<Mutex<Kept>>,
    limit: AtomicU64,
    limit_file: Mutex<PathBuf>,
    streams: Arc<Semaphore>,
    scanner: Semaphore,
}

/// What is kept from one look to the next.
#[derive(Default)]
struct Kept {
    history: Option<History>,
    /// The blocks below this are on the disk.
    durable: u32,
}

impl Wallet {
    /// Brings the history up to date, and lets `read` see it beside the device.
    async fn look<T, F>(&self, read: F) -> Result<T, Problem>
    where
        T: Send + 'static,
        F: FnOnce(View<'_>) -> T + Send + 'static,
    {
        let (mut kept, mut read, owner) = (self.kept.clone().lock_owned().await, read, self.owner);
        loop {
            let limit = self.limit.load(Ordering::Relaxed);
            let turn = self.handle.with(move |device| match kept.catch_up(device, &owner) {
                Some(history) => Ok(read(View { device, history, limit })),
                None => Err((kept, read)),
            });
            match turn.await? {
                Ok(seen) => return Ok(seen),
                Err(unfinished) => (kept, read) = unfinished,
            }
        }
    }
}

impl Kept {
    /// Does one slice of the work. The history is fit to show only after the last.
    fn catch_up(&mut self, device: &mut Device<Folder>, owner: &Address) -> Option<&History> {
        let account = device.lattice().account(owner).expect("a wallet's device holds its open");
        let history = self.history.get_or_insert_with(|| History::new(account));
        let is_whole = history.scan(device.lattice(), SLICE);
        // A payment that came by gossip and cannot be claimed yet has been written, but not synced.
        if history.entries().last().is_some_and(|newest| newest.at.0 >= self.durable) && device.keep_all() {
            self.durable = device.lattice().len();
        }
        history.review(device.lattice(), self.durable, |at| device.is_saved(&device.lattice().id(at)));
        is_whole.then_some(history)
    }
}

/// The owner's money, and whether she can pay
#[utoipa::path(get, path = "/v1/wallet", responses((status = 200, description = "As of now", body = Summary)))]
async fn summary(State(wallet): State<Arc<Wallet>>) -> Result<Json<Summary>, Problem> {
    wallet.look(|view| view.summary()).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
struct Limit {
    /// In cents. With 0, only a final payment is good enough.
    limit: u64,
}

/// Set how much provisional money the owner will hold
#[utoipa::path(put, path = "/v1/wallet/limit", responses(
    (status = 200, description = "It is set, and on the disk", body = Summary),
    (status = 507, description = "It could not be written, and the old limit stands"),
))]
async fn set_limit(State(wallet): State<Arc<Wallet>>, Json(new): Json<Limit>) -> Result<Json<Summary>, Problem> {
    let change = move |wallet: Arc<Wallet>| {
        let file = wallet.limit_file.blocking_lock();
        files::replace(&file, 0o600, new.limit.to_string().as_bytes())
            .map(|()| wallet.limit.store(new.limit, Ordering::Relaxed))
    };
    let changed = tokio::task::spawn_blocking({
        let wallet = wallet.clone();
        move || change(wallet)
    });
    let changed = changed.await.unwrap_or_else(|stopped| Err(stopped.into()));
    changed.map_err(|error| Problem::new(StatusCode::INSUFFICIENT_STORAGE, error).code("storage-full"))?;
    summary(State(wallet)).await
}

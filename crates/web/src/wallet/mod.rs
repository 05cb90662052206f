//! The wallet's page, and the calls behind it.

mod events;
mod history;
mod limit;
mod request;
pub mod scan;
mod view;

use std::path::Path;
use std::sync::Arc;

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use kestrel_lattice::Address;
use kestrel_node::api::{Problem, Site};
use kestrel_node::{Device, Handle};
use kestrel_store::Folder;
use kestrel_wallet::history::History;
use limit::{Limit, LimitFile};
pub use request::Request;
use tokio::sync::{Mutex, Semaphore};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use view::{Summary, View};

/// The blocks that one turn on the device's thread may look through, so that payments and links get theirs too.
const SLICE: u32 = 20_000;
const MOST_STREAMS: usize = 64;

/// The page and its calls, for the node of `owner` that runs in the folder `data`.
pub fn site(handle: Handle, data: &Path, owner: Address) -> Site {
    let wallet = Wallet {
        handle,
        owner,
        kept: Arc::default(),
        limit: LimitFile::read(data.join(format!("limit-{owner}"))),
        streams: Arc::new(Semaphore::new(MOST_STREAMS)),
        scanner: Semaphore::new(1),
    };
    let calls = OpenApiRouter::new()
        .routes(routes!(scan::scan))
        .layer(DefaultBodyLimit::max(scan::MOST_PIXELS))
        .routes(routes!(request::make))
        .routes(routes!(request::read))
        .routes(routes!(summary))
        .routes(routes!(limit::set))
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
    limit: LimitFile,
    streams: Arc<Semaphore>,
    scanner: Semaphore,
}

/// What is kept from one look to the next.
#[derive(Default)]
struct Kept {
    history: Option<History>,
    /// The blocks below this are on the disk.
    durable: u32,
    /// The lattice's revisions when that was last tried.
    revisions: u64,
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
            let limit = self.limit.get();
            let turn = self.handle.with(move |device| match kept.catch_up(device, &owner) {
                Some(history) => Ok(read(View::new(device, history, limit))),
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
        // What came by gossip has been written, but not synced. That may be a new payment, or the money that an old one
        // was waiting for, and the page must not rely on either before it is on the disk.
        let lattice = device.lattice();
        let is_new = history.entries().last().is_some_and(|newest| newest.at.0 >= self.durable);
        if is_new || self.revisions != lattice.revisions() && self.durable < lattice.len() {
            self.revisions = lattice.revisions();
            if device.keep_all() {
                self.durable = device.lattice().len();
            }
        }
        history.review(device.lattice(), self.durable, device.wallet().expect("only a wallet serves this page"));
        is_whole.then_some(history)
    }
}

/// The owner's money, and whether she can pay
#[utoipa::path(get, path = "/v1/wallet", responses((status = 200, description = "As of now", body = Summary)))]
async fn summary(State(wallet): State<Arc<Wallet>>) -> Result<Json<Summary>, Problem> {
    wallet.look(|view| view.summary()).await.map(Json)
}

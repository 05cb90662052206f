//! The wallet's page, and the calls behind it.

mod advice_changes;
mod events;
mod history;
mod limit;
mod overrule;
mod payee;
mod request;
pub mod scan;
mod till;
mod view;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use advice_changes::AdviceChanges;
use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use kestrel_lattice::Address;
use kestrel_node::api::{Problem, Site, minute};
use kestrel_node::{Device, Handle};
use kestrel_store::Folder;
use limit::LimitFile;
pub use request::Request;
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use view::{Summary, View};

const MOST_STREAMS: usize = 64;

/// The page and its calls, for the node of `owner` that runs in the folder `data`.
pub fn site(handle: Handle, data: &Path, owner: Address) -> Site {
    let wallet = Wallet {
        owner,
        handle,
        started_minute: minute(),
        run: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos()),
        limit: LimitFile::read(data.join(format!("limit-{owner}"))),
        advice: Arc::default(),
        streams: Arc::new(Semaphore::new(MOST_STREAMS)),
        scanner: Semaphore::new(1),
    };
    let calls = OpenApiRouter::new()
        .routes(routes!(scan::scan))
        .layer(DefaultBodyLimit::max(scan::MOST_PIXELS))
        .routes(routes!(request::make))
        .routes(routes!(request::read))
        .routes(routes!(till::open))
        .routes(routes!(till::answer))
        .routes(routes!(summary))
        .routes(routes!(limit::set))
        .routes(routes!(overrule::last_known, overrule::overrule))
        .routes(routes!(history::list))
        .routes(routes!(history::one))
        .routes(routes!(history::claim))
        .routes(routes!(history::payees))
        .routes(routes!(payee::paid))
        .routes(routes!(events::changes))
        .routes(routes!(events::stream));
    crate::page("wallet").merge(Site { calls: calls.with_state(Arc::new(wallet)), ..Site::default() })
}

struct Wallet {
    owner: Address,
    handle: Handle,
    started_minute: u32,
    /// Tells this run of the node from every other.
    run: u128,
    limit: LimitFile,
    advice: Arc<Mutex<AdviceChanges>>,
    streams: Arc<Semaphore>,
    scanner: Semaphore,
}

impl Wallet {
    /// Brings the history up to date, and lets `read` see it beside the device.
    async fn look<T, F>(&self, read: F) -> Result<T, Problem>
    where
        T: Send + 'static,
        F: FnOnce(View<'_>) -> T + Send + 'static,
    {
        let limit = self.limit.get();
        let read = move |device: &mut Device<Folder>| {
            if device.keep_final() { Ok(read(View::of(device, &limit))) } else { Err(Problem::not_durable()) }
        };
        self.reviewed(read).await?
    }

    /// Brings the history up to date, a slice at a time, and then at once does `work`.
    async fn reviewed<T, F>(&self, mut work: F) -> Result<T, Problem>
    where
        T: Send + 'static,
        F: FnOnce(&mut Device<Folder>) -> T + Send + 'static,
    {
        loop {
            let turn = self.handle.with(|device| if device.review_history() { Ok(work(device)) } else { Err(work) });
            match turn.await? {
                Ok(done) => return Ok(done),
                Err(unfinished) => work = unfinished,
            }
        }
    }
}

/// The owner's money, and whether she can pay
#[utoipa::path(get, path = "/v1/wallet", responses((status = 200, description = "As of now", body = Summary)))]
async fn summary(State(wallet): State<Arc<Wallet>>) -> Result<Json<Summary>, Problem> {
    wallet.look(|view| view.summary()).await.map(Json)
}

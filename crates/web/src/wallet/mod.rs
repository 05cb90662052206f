//! The wallet's page, and the calls behind it.

mod events;
mod history;
mod limit;
mod overrule;
mod request;
pub mod scan;
mod view;

use std::path::Path;
use std::sync::Arc;

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use kestrel_lattice::Address;
use kestrel_node::Handle;
use kestrel_node::api::{Problem, Site};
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
        .routes(routes!(overrule::overrule))
        .routes(routes!(history::list))
        .routes(routes!(history::one))
        .routes(routes!(history::claim))
        .routes(routes!(history::payees))
        .routes(routes!(events::stream));
    crate::page("wallet").merge(Site { calls: calls.with_state(Arc::new(wallet)), ..Site::default() })
}

struct Wallet {
    owner: Address,
    handle: Handle,
    limit: LimitFile,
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
        let mut read = read;
        loop {
            let limit = self.limit.get();
            let turn = self.handle.with(move |device| match View::of(device, limit) {
                Some(view) => Ok(read(view)),
                None => Err(read),
            });
            match turn.await? {
                Ok(seen) => return Ok(seen),
                Err(unfinished) => read = unfinished,
            }
        }
    }
}

/// The owner's money, and whether she can pay
#[utoipa::path(get, path = "/v1/wallet", responses((status = 200, description = "As of now", body = Summary)))]
async fn summary(State(wallet): State<Arc<Wallet>>) -> Result<Json<Summary>, Problem> {
    wallet.look(|view| view.summary()).await.map(Json)
}

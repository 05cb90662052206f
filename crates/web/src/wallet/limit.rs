//! How much the owner will risk on provisional money.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_lattice::BlockId;
use kestrel_node::api::Problem;
use kestrel_node::files;
use serde::Deserialize;
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

use super::Wallet;
use super::view::Summary;

/// In cents, until the owner sets her own.
const FIRST_LIMIT: u64 = 10_000;

/// What the owner has set.
pub struct Setting {
    pub cents: u64,
    /// The losses that she has written off. They are named, since a total would pass to new losses once these left the history.
    pub written_off: BTreeSet<BlockId>,
}

/// That, and the file that keeps it: the limit, and then those ids.
pub struct LimitFile {
    path: Mutex<PathBuf>,
    current: watch::Sender<Arc<Setting>>,
}

impl LimitFile {
    pub fn read(path: PathBuf) -> Self {
        let parse = |text: String| {
            let mut words = text.split_whitespace();
            let cents = words.next()?.parse().ok()?;
            // Earlier builds wrote a total here. Nothing says which losses that was for, so they count again.
            Some(Setting { cents, written_off: words.filter_map(|word| word.parse().ok()).collect() })
        };
        // A limit that cannot be read must not pass for a higher one.
        let otherwise = Setting { cents: if path.exists() { 0 } else { FIRST_LIMIT }, written_off: BTreeSet::new() };
        let setting = fs::read_to_string(&path).ok().and_then(parse).unwrap_or(otherwise);
        Self { path: Mutex::new(path), current: watch::Sender::new(Arc::new(setting)) }
    }

    pub fn get(&self) -> Arc<Setting> {
        self.current.borrow().clone()
    }

    /// Earlier write-offs stay, since a change of role can bring their payments back.
    fn set(&self, cents: u64, losses: Vec<BlockId>) -> io::Result<()> {
        let path = self.path.blocking_lock();
        let written_off = BTreeSet::from_iter(self.get().written_off.iter().copied().chain(losses));
        let lines = Vec::from_iter([cents.to_string()].into_iter().chain(written_off.iter().map(BlockId::to_string)));
        files::replace(&path, 0o600, lines.join("\n").as_bytes())?;
        self.current.send_replace(Arc::new(Setting { cents, written_off }));
        Ok(())
    }
}

#[derive(Deserialize, ToSchema)]
#[schema(as = Limit)]
pub struct NewLimit {
    /// In cents. With 0, only a final payment is good enough.
    limit: u64,
}

/// Set how much provisional money the owner will hold, and write off her final losses so far
#[utoipa::path(put, path = "/v1/wallet/limit", operation_id = "set_limit", responses(
    (status = 200, description = "It is set, and on the disk", body = Summary),
    (status = 507, description = "It could not be written, and the old limit stands"),
))]
pub async fn set(State(wallet): State<Arc<Wallet>>, Json(new): Json<NewLimit>) -> Result<Json<Summary>, Problem> {
    let (losses, writer) = (wallet.look(|view| view.page.final_losses()).await?, wallet.clone());
    let written = tokio::task::spawn_blocking(move || writer.limit.set(new.limit, losses));
    let written = written.await.unwrap_or_else(|stopped| Err(stopped.into()));
    written.map_err(|error| Problem::new(StatusCode::INSUFFICIENT_STORAGE, error).code("storage-full"))?;
    super::summary(State(wallet)).await
}

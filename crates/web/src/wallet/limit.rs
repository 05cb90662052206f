//! How much the owner will risk on provisional money.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_node::api::Problem;
use kestrel_node::files;
use kestrel_wallet::page::Limit;
use serde::Deserialize;
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

use super::Wallet;
use super::view::Summary;

/// In cents, until the owner sets her own.
const FIRST_LIMIT: u64 = 10_000;

/// The limit, and the file that keeps its two numbers.
pub struct LimitFile {
    path: Mutex<PathBuf>,
    current: watch::Sender<Limit>,
}

impl LimitFile {
    pub fn read(path: PathBuf) -> Self {
        let parse = |text: String| {
            let (cents, written_off) = text.trim().split_once(' ').unwrap_or((text.trim(), "0"));
            Some(Limit { cents: cents.parse().ok()?, written_off: written_off.parse().ok()? })
        };
        // A limit that cannot be read must not pass for a higher one.
        let otherwise = Limit { cents: if path.exists() { 0 } else { FIRST_LIMIT }, written_off: 0 };
        let limit = fs::read_to_string(&path).ok().and_then(parse).unwrap_or(otherwise);
        Self { path: Mutex::new(path), current: watch::Sender::new(limit) }
    }

    pub fn get(&self) -> Limit {
        *self.current.borrow()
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
    let written_off = wallet.look(|view| view.history().money().lost_for_good).await?;
    let (limit, writer) = (Limit { cents: new.limit, written_off }, wallet.clone());
    let written = tokio::task::spawn_blocking(move || {
        let path = writer.limit.path.blocking_lock();
        files::replace(&path, 0o600, format!("{} {written_off}", limit.cents).as_bytes())
            .map(|()| _ = writer.limit.current.send_replace(limit))
    });
    let written = written.await.unwrap_or_else(|stopped| Err(stopped.into()));
    written.map_err(|error| Problem::new(StatusCode::INSUFFICIENT_STORAGE, error).code("storage-full"))?;
    super::summary(State(wallet)).await
}

//! Files to take away. The large ones are read a part at a time, and only as fast as the client takes them.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_agency::range::{RangeEvidence, RangeRequest};
use kestrel_agency::{Evidence, Forfeit, Labels, Postings, forfeits_csv, losses_csv};
use kestrel_lattice::Posting;
use kestrel_node::api::Problem;
use kestrel_node::{Device, Handle, Stopped};
use kestrel_store::Folder;
use tokio::sync::oneshot;

use super::{Console, Role, refuse};

pub(super) const CSV: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "text/csv")];
pub(super) const PART: usize = 256 << 10;
/// An export of evidence pauses compaction, so it is broken off if it takes longer than this.
const LONGEST_EXPORT: Duration = Duration::from_secs(6 * 3600);

/// The postings, through the last checkpoint that counts here
#[utoipa::path(get, path = "/v1/export/postings.csv", responses(
    (status = 200, description = "checkpoint,account,seq,id,change,late,forfeited", body = String, content_type = "text/csv"),
    (status = 503, description = "This node has not caught up, or is changing to a new ledger key"),
))]
pub(super) async fn postings(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    let start = console.handle.with(|device| may_export(device).map(|()| Postings::start(device.lattice())));
    let parts = parts(console.handle.clone(), start.await??, |postings, device| postings.step(device.lattice()));
    let print = |rows: Vec<Posting>| {
        rows.iter().fold(String::new(), |mut text, row| {
            _ = writeln!(text, "{row}");
            text
        })
    };
    let rows = parts.and_then(move |rows| async move { super::aside(move || print(rows)).await.map_err(|_| Stopped) });
    Ok((CSV, Body::from_stream(stream::iter([Ok(format!("{}\n", Posting::HEADER))]).chain(rows))))
}

/// The payments that are rejected for good, with what is owed for each
#[utoipa::path(get, path = "/v1/export/losses.csv", responses(
    (status = 200, description = "send,payee,amount,recovered,repaid,owed,due", body = String, content_type = "text/csv"),
    (status = 503, description = "This node has not caught up, or is changing to a new ledger key"),
))]
pub(super) async fn losses(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    console.handle.with(|device| may_export(device)).await??;
    let losses = console.search(true).await?;
    Ok((CSV, super::aside(move || losses_csv(&losses.rejected)).await?))
}

/// What the lien has taken, and how much of that the agency has yet to pay out
#[utoipa::path(get, path = "/v1/export/forfeits.csv", operation_id = "export_forfeits", responses(
    (status = 200, description = "send,payee,forfeited,payable", body = String, content_type = "text/csv"),
    (status = 503, description = "This node has not caught up, or is changing to a new ledger key"),
))]
pub(super) async fn forfeits(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    let forfeits = console.handle.with(|device| may_export(device).map(|()| Forfeit::all(device.lattice()))).await??;
    Ok((CSV, super::aside(move || forfeits_csv(&forfeits)).await?))
}

/// Every checkpoint and block held here, with their proofs
#[utoipa::path(get, path = "/v1/export/evidence.bin", responses(
    (status = 200, description = "What `kestrel audit` reads", body = Vec<u8>, content_type = "application/octet-stream"),
    (status = 503, description = "This node has not caught up, or is changing to a new ledger key"),
))]
pub(super) async fn evidence(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    let start = console.handle.with(|device| {
        if device.is_admitting() {
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "this node is in a merge").code("not-ready"));
        }
        may_export(device).map(|()| {
            (Evidence::start(device.lattice()).with_write_off(device.signed_write_off()), device.pause_compaction())
        })
    });
    let (evidence, pause) = start.await??;
    // A client that stops reading never runs the stream again, so a task of its own has to end the pause.
    let (reading, ended) = oneshot::channel::<()>();
    tokio::spawn(async move {
        _ = tokio::time::timeout(LONGEST_EXPORT, ended).await;
        drop(pause);
    });
    let parts = parts(console.handle.clone(), evidence, |evidence, device| evidence.step(device.lattice(), PART));
    let parts = parts.map(move |part| if reading.is_closed() { Err(Stopped) } else { part });
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(parts)))
}

/// Some checkpoints, with the blocks that they anchor
#[utoipa::path(post, path = "/v1/export/range", operation_id = "export_range",
    request_body(content = Vec<u8>, content_type = "application/octet-stream", description = "What `kestrel export` sends"),
    responses(
        (status = 200, description = "The range's evidence", body = Vec<u8>, content_type = "application/octet-stream"),
        (status = 422, description = "This node has no such range"),
        (status = 503, description = "This node has not caught up, or is changing to a new ledger key"),
    ),
)]
pub(super) async fn range(State(console): State<Arc<Console>>, body: Bytes) -> Result<impl IntoResponse, Problem> {
    let request = RangeRequest::decode(&body).ok_or_else(|| refuse("that is no request for a range", "bad-file"))?;
    let evidence = console.start_range(request).await?;
    let parts = parts(console.handle.clone(), evidence, |evidence, device| evidence.step(device.lattice(), PART));
    Ok((super::books::BYTES, Body::from_stream(parts)))
}

/// The currency, the names of programmes and mints, and the dates of checkpoints, for an export's table of payments
#[utoipa::path(get, path = "/v1/export/labels", responses(
    (status = 200, description = "Only the agency's node has a currency and names", body = Labels),
))]
pub(super) async fn labels(State(console): State<Arc<Console>>) -> Result<Json<Labels>, Problem> {
    Ok(Json(console.labels().await?))
}

impl Console {
    /// Call it once the evidence is copied, so that all of that has its dates.
    pub(super) async fn labels(&self) -> Result<Labels, Problem> {
        let dates = self.handle.checkpoint_dates().await?.into_iter();
        let settled_by = dates.map(|(number, minute)| (number, minute.map(|minute| u64::from(minute) * 60))).collect();
        Ok(Labels { settled_by: Some(settled_by), ..self.labels_from_books().await? })
    }

    async fn labels_from_books(&self) -> Result<Labels, Problem> {
        // The chain can be exported without the books.
        if self.role != Role::Agency || self.office.is_damaged().await? {
            return Ok(Labels::default());
        }
        let Some(key) = self.handle.with(|device| device.owner().map(|owner| owner.name_key())).await? else {
            return Ok(Labels::default());
        };
        self.office.books(move |books, _| Ok(Labels::new(books.currency()?, &books.catalogue()?, &key))).await
    }

    pub(super) async fn start_range(&self, request: RangeRequest) -> Result<RangeEvidence, Problem> {
        let start = self.handle.with(|device| {
            may_export(device)?;
            RangeEvidence::start(device.lattice(), request).map_err(|why| refuse(why, "no-range"))
        });
        start.await?
    }
}

/// No audit accepts what only a replaced ledger key proves, and it may yet be dropped.
pub(super) fn may_export(device: &Device<Folder>) -> Result<(), Problem> {
    if device.lattice().is_changing_key() {
        let why = "this node is still changing over to the new ledger key";
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("not-ready"));
    }
    if device.lattice().missing_checkpoints() > 0 {
        let why = "this node has yet to fetch some checkpoints that it has counted";
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("not-ready"));
    }
    super::has_history(device)
}

/// One turn on the device's thread for each part. An error breaks the answer off, so it cannot pass for a whole file.
pub(super) fn parts<R: Send + 'static, T: Send + 'static>(
    handle: Handle,
    reader: R,
    step: fn(&mut R, &Device<Folder>) -> Option<T>,
) -> impl stream::Stream<Item = Result<T, Stopped>> {
    stream::try_unfold(reader, move |mut reader| {
        let handle = handle.clone();
        async move { handle.with(move |device| step(&mut reader, device).map(|part| (part, reader))).await }
    })
}

//! Periods: consecutive ranges of checkpoints that the node exports into its own folder in the background.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path as FilePath, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_agency::audit::Failure;
use kestrel_agency::audit::files::{self, EVIDENCE, LABELS, PAYMENTS, POSTINGS};
use kestrel_agency::range::{self, CLOSING, OPENING, RangeSummary};
use kestrel_lattice::{BlockStore, Lattice, Network};
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::books::{BYTES, stream_file};
use super::exports::{CSV, PART};
use super::{Console, Totals, aside, now};

const SUMMARY: &str = "summary.json";
/// The period that is being exported. A start after a crash overwrites it.
const DRAFT: &str = "draft";
/// Deleting a period's files keeps only what the next period needs.
const LARGE_FILES: [&str; 5] = [EVIDENCE, POSTINGS, PAYMENTS, LABELS, OPENING];

/// The folder of the periods, and the job that is running or has run last.
pub(super) struct Shelf {
    folder: PathBuf,
    job: Mutex<Option<Job>>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Periods {
    /// The earliest first.
    periods: Vec<Period>,
    /// Those whose checkpoints a new ledger key has voided. Their files are not offered, and the next period covers their payments.
    voided: Vec<Period>,
    /// The latest export since the node started.
    job: Option<Job>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct Period {
    /// The numbers of its first and last checkpoints.
    first: u64,
    last: u64,
    /// The hash of the last, which an audit prints too.
    hash: String,
    /// The serial number of the latest new ledger key then. Only a later one can void it.
    #[serde(default)]
    handover: Option<u64>,
    /// When it was exported, in seconds since 1970.
    time: u64,
    /// The BLAKE3 hash of its `payments.csv`, unless an earlier version exported it.
    #[serde(default)]
    payments_hash: Option<String>,
    postings: usize,
    /// At its end.
    money: Totals,
    /// False once they have been deleted.
    has_files: bool,
}

/// Auditors get the summary as JSON, so its checksum is one more member.
fn summary_bytes(period: &Period) -> serde_json::Result<Vec<u8>> {
    let mut summary = serde_json::to_value(period)?;
    summary["checksum"] = checksum(&summary);
    serde_json::to_vec(&summary)
}

/// Up to folder format 11 a summary had no checksum.
fn parse_summary(bytes: &[u8]) -> Option<Period> {
    let mut summary: serde_json::Value = serde_json::from_slice(bytes).ok()?;
    if summary.as_object_mut()?.remove("checksum").is_some_and(|stored| stored != checksum(&summary)) {
        return None;
    }
    serde_json::from_value(summary).ok()
}

fn checksum(summary: &serde_json::Value) -> serde_json::Value {
    blake3::hash(summary.to_string().as_bytes()).to_string().into()
}

#[derive(Clone, Serialize, ToSchema)]
#[schema(as = PeriodJob)]
struct Job {
    /// `copying` or `writing` while it runs, and then `exported` or `failed`.
    state: &'static str,
    /// How much of that step is done.
    percent: u64,
    /// Why it has failed.
    failure: Option<String>,
}

/// The periods that have been exported, and how far the running job has got
#[utoipa::path(get, path = "/v1/periods", operation_id = "periods", responses(
    (status = 200, description = "As of now", body = Periods),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Periods>, Problem> {
    let job = console.shelf.job().clone();
    let (periods, voided) = standing_and_voided(&console).await?;
    Ok(Json(Periods { periods, voided, job }))
}

/// Start to export the checkpoints since the last period
#[utoipa::path(post, path = "/v1/periods", operation_id = "export_period", responses(
    (status = 200, description = "It has started", body = Periods),
    (status = 409, description = "Another job is running"),
))]
pub(super) async fn export(State(console): State<Arc<Console>>) -> Result<Json<Periods>, Problem> {
    console.shelf.begin()?;
    let worker = console.clone();
    tokio::spawn(async move { worker.shelf.end(export_next(&worker).await) });
    list(State(console)).await
}

/// A period's payments, with dates, payees and programmes
#[utoipa::path(get, path = "/v1/periods/{last}/payments.csv", operation_id = "period_payments", responses(
    (status = 200, description = "With a row of HXL tags", body = String, content_type = "text/csv"),
    (status = 404, description = "No period with files ends at that checkpoint"),
    (status = 503, description = "This node has not caught up with it"),
))]
pub(super) async fn payments(
    State(console): State<Arc<Console>>,
    Path(last): Path<u64>,
) -> Result<impl IntoResponse, Problem> {
    let file = File::open(offered(&console, last).await?.join(PAYMENTS)).map_err(|error| problem(error.into()))?;
    Ok((CSV, stream_file(file)))
}

/// All of a period's files, for `kestrel audit`
#[utoipa::path(get, path = "/v1/periods/{last}/export.tar", operation_id = "period_files", responses(
    (status = 200, description = "One folder", body = Vec<u8>, content_type = "application/octet-stream"),
    (status = 404, description = "No period with files ends at that checkpoint"),
    (status = 503, description = "This node has not caught up with it"),
))]
pub(super) async fn archive(
    State(console): State<Arc<Console>>,
    Path(last): Path<u64>,
) -> Result<impl IntoResponse, Problem> {
    let dir = offered(&console, last).await?;
    // Once they are open, deleting them does no harm.
    let names = LARGE_FILES.into_iter().chain([CLOSING, SUMMARY]);
    let open = move |name| Ok((format!("period-{last}/{name}"), files::open(&dir, name)?.into_inner()));
    let opened = on_disk(&console, move |_| Ok((names.map(open).collect::<io::Result<Vec<_>>>()?, io::pipe()?)));
    let (files, (reader, writer)) = opened.await?;
    let written = tokio::task::spawn_blocking(move || {
        let mut archive = tar::Builder::new(writer);
        files.into_iter().try_for_each(|(path, mut file)| archive.append_file(path, &mut file))?;
        archive.finish()
    });
    // An error breaks the answer off, so that no client takes a part for the whole.
    let end = stream::once(async { written.await?.map(|()| Bytes::new()) }).map_err(axum::Error::new);
    Ok((BYTES, Body::from_stream(stream_file(reader).into_data_stream().chain(end))))
}

/// Delete a period's large files. The next period can still follow it
#[utoipa::path(delete, path = "/v1/periods/{last}", operation_id = "delete_period_files", responses(
    (status = 200, description = "They are deleted", body = Periods),
    (status = 404, description = "No period with files ends at that checkpoint"),
))]
pub(super) async fn delete_files(
    State(console): State<Arc<Console>>,
    Path(last): Path<u64>,
) -> Result<Json<Periods>, Problem> {
    let dir = console.shelf.with_files(last)?;
    let files = LARGE_FILES.map(|name| dir.join(name));
    on_disk(&console, move |_| Ok(files.iter().filter(|file| file.exists()).try_for_each(fs::remove_file)?)).await?;
    list(State(console)).await
}

/// What this node knows of a period's last checkpoint.
#[derive(Clone, Copy, PartialEq)]
enum Validity {
    Stands,
    Voided,
    /// The node lacks that checkpoint, or the ledger key that signed it.
    Unknown,
}

impl Period {
    fn validity(&self, lattice: &Lattice<impl BlockStore>) -> Validity {
        let (network, is_reached) = (lattice.network(), self.last <= lattice.last_checkpoint().0);
        let counted = lattice.checkpoints_numbered(self.last).next();
        if is_reached && counted.is_some_and(|it| it.hash(network).to_string() == self.hash) {
            return Validity::Stands;
        }
        let may_be_kept = !is_reached && network.is_before_handover(self.last);
        if handover_serial(network) > self.handover && !may_be_kept { Validity::Voided } else { Validity::Unknown }
    }
}

fn handover_serial(network: &Network) -> Option<u64> {
    Some(network.handover()?.handover.as_ref()?.serial)
}

async fn judged(console: &Console) -> Result<Vec<(Validity, Period)>, Problem> {
    let periods = on_disk(console, Shelf::periods).await?.into_iter();
    Ok(console.handle.with(move |device| periods.map(|it| (it.validity(device.lattice()), it)).collect()).await?)
}

async fn standing_and_voided(console: &Console) -> Result<(Vec<Period>, Vec<Period>), Problem> {
    let (mut standing, mut voided) = (Vec::new(), Vec::new());
    for (validity, period) in judged(console).await? {
        if validity == Validity::Voided { voided.push(period) } else { standing.push(period) }
    }
    Ok((standing, voided))
}

/// The folder of a period that stands, and has its files.
async fn offered(console: &Console, last: u64) -> Result<PathBuf, Problem> {
    match judged(console).await?.iter().find(|(_, period)| period.last == last) {
        Some((Validity::Voided, _)) => {
            Err(Problem::new(StatusCode::NOT_FOUND, "a new ledger key has voided that period: export the next"))
        }
        Some((Validity::Unknown, _)) => {
            let why = "this node has not caught up with that period yet";
            Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("not-ready"))
        }
        found => {
            let (dir, written) = (console.shelf.with_files(last)?, found.and_then(|it| it.1.payments_hash.clone()));
            let Some(written) = written else { return Ok(dir) };
            if on_disk(console, move |shelf| Ok(hash_of_payments(&shelf.dir(last))?)).await? != written {
                let why = format!(
                    "{PAYMENTS} is damaged: move periods/{last} and the later ones out of the data folder, and export again"
                );
                return Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, why));
            }
            Ok(dir)
        }
    }
}

/// The audit checks a period's evidence, but people read this file as it is.
fn hash_of_payments(dir: &FilePath) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(dir.join(PAYMENTS))?)?.finalize().to_string())
}

async fn export_next(console: &Arc<Console>) -> Result<(), Problem> {
    let (periods, _) = standing_and_voided(console).await?;
    let previous = periods.last().map(|period| console.shelf.dir(period.last));
    let (draft, after) = (console.shelf.folder.join(DRAFT), previous.clone());
    let (request, mut file) = on_disk(console, {
        let draft = draft.clone();
        move |_| {
            _ = fs::remove_dir_all(&draft);
            fs::create_dir_all(&draft)?;
            Ok((range::request(after.as_deref(), None)?, files::create(&draft, EVIDENCE)?))
        }
    })
    .await?;

    let handover = console.handle.with(|device| handover_serial(device.lattice().network())).await?;
    let (after, mut evidence) = (request.after.0, console.start_range(request).await?);
    loop {
        let part;
        (part, evidence) = console.handle.with(move |device| (evidence.step(device.lattice(), PART), evidence)).await?;
        let Some(part) = part else { break };
        file = on_disk(console, move |_| Ok(file.write_all(&part).map(|()| file)?)).await?;
        let (written, last) = evidence.progress();
        console.shelf.report("copying", written - after, last - after);
    }
    let (network, labels) = (console.office.network.clone(), console.labels().await?);
    on_disk(console, move |shelf| {
        file.sync_all()?;
        let progress = |done, total| shelf.report("writing", done, total);
        shelf.keep(&draft, range::export(&draft, previous.as_deref(), &network, &labels, &progress)?, handover)
    })
    .await
}

impl Shelf {
    pub fn new(data: &FilePath) -> Arc<Self> {
        Arc::new(Self { folder: data.join("periods"), job: Mutex::default() })
    }

    fn dir(&self, last: u64) -> PathBuf {
        self.folder.join(last.to_string())
    }

    fn with_files(&self, last: u64) -> Result<PathBuf, Problem> {
        if !self.dir(last).join(EVIDENCE).exists() {
            return Err(Problem::new(StatusCode::NOT_FOUND, "no period with files ends at that checkpoint"));
        }
        Ok(self.dir(last))
    }

    fn periods(&self) -> Result<Vec<Period>, Failure> {
        let mut periods = Vec::new();
        for entry in fs::read_dir(&self.folder).into_iter().flatten() {
            let dir = entry?.path();
            // One whose summary is lost or damaged is exported again, as a part of the next.
            if !dir.ends_with(DRAFT)
                && let Ok(summary) = fs::read(dir.join(SUMMARY))
                && let Some(period) = parse_summary(&summary)
            {
                periods.push(Period { has_files: dir.join(EVIDENCE).exists(), ..period });
            }
        }
        periods.sort_by_key(|period| period.last);
        Ok(periods)
    }

    fn keep(&self, draft: &FilePath, summary: RangeSummary, handover: Option<u64>) -> Result<(), Failure> {
        let RangeSummary { first, last: (last, hash), postings, money, .. } = summary;
        let (hash, money) = (hash.to_string(), money.into());
        let payments_hash = Some(hash_of_payments(draft)?);
        let period =
            Period { first, last, hash, handover, time: now(), payments_hash, postings, money, has_files: true };
        let mut file = files::create(draft, SUMMARY)?;
        file.write_all(&summary_bytes(&period).map_err(io::Error::from)?)?;
        file.sync_all()?;
        File::open(draft)?.sync_all()?;
        // A period that ends there already has been voided, or has lost its summary.
        _ = fs::remove_dir_all(self.dir(last));
        fs::rename(draft, self.dir(last))?;
        Ok(File::open(&self.folder)?.sync_all()?)
    }

    fn job(&self) -> MutexGuard<'_, Option<Job>> {
        self.job.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn begin(&self) -> Result<(), Problem> {
        let mut job = self.job();
        if job.as_ref().is_some_and(|job| matches!(job.state, "copying" | "writing")) {
            return Err(Problem::new(StatusCode::CONFLICT, "an export is running").code("job-running"));
        }
        *job = Some(Job { state: "copying", percent: 0, failure: None });
        Ok(())
    }

    fn report(&self, state: &'static str, done: u64, total: u64) {
        *self.job() = Some(Job { state, percent: done * 100 / total.max(1), failure: None });
    }

    fn end(&self, outcome: Result<(), Problem>) {
        let state = if outcome.is_ok() { "exported" } else { "failed" };
        let failure = outcome.err().and_then(|problem| serde_json::json!(problem)["detail"].as_str().map(String::from));
        *self.job() = Some(Job { state, percent: 100, failure });
    }
}

async fn on_disk<T: Send + 'static>(
    console: &Console,
    work: impl FnOnce(&Shelf) -> Result<T, Failure> + Send + 'static,
) -> Result<T, Problem> {
    let shelf = console.shelf.clone();
    aside(move || work(&shelf)).await?.map_err(problem)
}

fn problem(failure: Failure) -> Problem {
    Problem::new(StatusCode::INSUFFICIENT_STORAGE, failure)
}

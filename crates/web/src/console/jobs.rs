//! Carrying out what has been approved. That is the node's job, so it outlasts the approver's connection and a restart.
//!
//! The books hold a job from its approval until its call has ended, and a start makes each such call again. So every call that
//! takes two people must be safe to repeat. One that could then do something else first saves a *mandate*, and keeps to that.
//!
//! A call that is refused fails its job, and the proposal waits again. But once a job may have done something, a passing
//! refusal, such as that of a node which is catching up, only puts it off.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{TryStreamExt, stream};
use kestrel_agency::books::{Call, JobOrder, JobReport, JobState, Member, Role};
use kestrel_node::api::Problem;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::{oneshot, watch};
use tower_service::Service;

use super::{Console, aside, now, refuse, shown};

pub(super) const LINES: &str = "application/x-ndjson";
/// A job that is put off is tried again after this long, and then after twice as long each time.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// The jobs of this process.
#[derive(Default)]
pub(super) struct Jobs {
    /// All the node's calls, with no gate before them.
    calls: OnceLock<Router>,
    /// Held while a job begins, so that none is taken for one of the last process.
    starting: Arc<tokio::sync::Mutex<()>>,
    running: Mutex<BTreeMap<u32, Arc<Running>>>,
}

struct Running {
    proposal: u32,
    /// Its call's method and target.
    call: String,
    /// See [`JobReport::progress`].
    progress: watch::Sender<Value>,
    has_mandate: AtomicBool,
    /// Whether an earlier attempt may have done some of it.
    is_repeat: AtomicBool,
}

/// What a handler knows of the job that has made its call. If none has, it has no mandate, and saves none.
#[derive(Clone, Default)]
pub(super) struct Job {
    running: Option<Arc<Running>>,
    mandate: Option<Vec<u8>>,
}

/// The number of the proposal whose body a call has.
#[derive(Clone, Copy)]
pub(super) struct Proposed(pub u32);

/// The approver's connection, until it has been answered.
type Client = Option<oneshot::Sender<Response>>;

/// How one attempt has ended.
struct Ending {
    /// With `done`, or else a `problem`.
    progress: Value,
    /// Unless it was a stream of lines.
    answer: Option<Response>,
}

impl<S: Sync> FromRequestParts<S> for Job {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.remove().unwrap_or_default())
    }
}

impl Job {
    /// What an earlier attempt has saved.
    pub fn mandate<T: DeserializeOwned>(&self) -> Result<Option<T>, Problem> {
        match self.mandate.as_deref().map(postcard::take_from_bytes) {
            None => Ok(None),
            Some(Ok((mandate, []))) => Ok(Some(mandate)),
            Some(_) => {
                Err(refuse("another version has begun this order: check it, and approve it again", "other-version"))
            }
        }
    }

    /// Call it before the first change.
    pub async fn save_mandate(&self, console: &Console, mandate: &impl Serialize) -> Result<(), Problem> {
        let Some(running) = &self.running else { return Ok(()) };
        let (id, bytes) = (running.proposal, postcard::to_stdvec(mandate).expect("plain data always serialises"));
        console.office.books(move |books, _| books.save_mandate(id, &bytes)).await?;
        running.has_mandate.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Whether an earlier attempt may have done some of it.
    pub fn is_repeat(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.is_repeat.load(Ordering::Relaxed))
    }

    /// Ends the job in the books once it has made its last change, and only waits to see the outcome.
    pub async fn finish(&self, console: &Console) -> Result<(), Problem> {
        let Some(running) = &self.running else { return Ok(()) };
        let (id, mut progress) = (running.proposal, running.progress.borrow().clone());
        progress["done"] = true.into();
        console.office.books(move |books, _| books.finish_job(id, &progress)).await
    }

    /// For an order to close an account.
    pub fn report_account(&self, account: kestrel_lattice::Address) {
        if let Some(running) = &self.running {
            running.progress.send_replace(json!({"account": account.to_string()}));
        }
    }

    /// For a call that does not answer with lines of progress.
    pub fn report(&self, due: usize, signed: usize, held: usize, unsaved: usize) {
        if let Some(running) = &self.running {
            running.progress.send_replace(json!({"due": due, "signed": signed, "held": held, "unsaved": unsaved}));
        }
    }
}

impl Jobs {
    pub fn count(&self) -> usize {
        self.running().len()
    }

    /// Adds how far those that run have got.
    pub fn with_progress(&self, mut jobs: Vec<JobReport>) -> Vec<JobReport> {
        for job in jobs.iter_mut().filter(|job| job.state == JobState::Running) {
            if let Some(running) = self.running().get(&job.proposal) {
                job.progress = running.progress.borrow().clone();
            }
        }
        jobs
    }

    fn add(&self, proposal: u32, call: String, is_repeat: bool) -> Arc<Running> {
        let progress = watch::Sender::new(json!({}));
        let running =
            Arc::new(Running { proposal, call, progress, has_mandate: false.into(), is_repeat: is_repeat.into() });
        self.running().insert(proposal, running.clone());
        running
    }

    fn remove(&self, job: &Arc<Running>) {
        self.running().retain(|_, running| !Arc::ptr_eq(running, job));
    }

    fn running(&self) -> MutexGuard<'_, BTreeMap<u32, Arc<Running>>> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Goes on with the jobs of the last process. Call it inside the runtime, before any call is served.
pub(super) fn resume(console: Arc<Console>, calls: Router) {
    _ = console.jobs.calls.set(calls);
    let starting = console.jobs.starting.clone().try_lock_owned();
    tokio::spawn(async move {
        let office = console.office.clone();
        // Books that are damaged must be restored, and no job of a backup runs.
        let jobs = aside(move || office.if_readable(|books| books.jobs())).await.ok().flatten().unwrap_or_default();
        for job in jobs.into_iter().rev().filter(|job| job.state == JobState::Running) {
            let running = console.jobs.add(job.proposal, job.call, true);
            tokio::spawn(run(console.clone(), running, None, None));
        }
        drop(starting);
    });
}

/// Approves a proposal, and answers as its call does. Dropping the future or the answer stops nothing.
pub(super) async fn approve(
    console: Arc<Console>,
    who: Member,
    id: u32,
    call: Call,
    shown: Option<String>,
) -> Response {
    let (client, answer) = oneshot::channel();
    tokio::spawn(async move {
        match begin(&console, who, id, call, shown).await {
            Ok((running, order)) => run(console, running, Some(order), Some(client)).await,
            Err(problem) => _ = client.send(problem.into_response()),
        }
    });
    answer.await.unwrap_or_else(|_| goes_on().into_response())
}

async fn begin(
    console: &Console,
    who: Member,
    id: u32,
    call: Call,
    shown: Option<String>,
) -> Result<(Arc<Running>, JobOrder), Problem> {
    let _starting = console.jobs.starting.lock().await;
    let line = format!("{} {}", call.method, call.target);
    // The earlier one would be made last, and might undo this one.
    let is_ahead = |job: &Arc<Running>| job.call == line && job.proposal != id && job.is_repeat.load(Ordering::Relaxed);
    if console.jobs.running().values().any(is_ahead) {
        let why = "the node is finishing an earlier order of this kind: approve this one once that has ended";
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("earlier-order"));
    }
    let order = console.office.books(move |books, _| books.approve(&who, id, &call, shown, now())).await?;
    Ok((console.jobs.add(id, line, false), order))
}

async fn run(console: Arc<Console>, job: Arc<Running>, mut first_order: Option<JobOrder>, mut client: Client) {
    let (id, mut pause) = (job.proposal, FIRST_PAUSE);
    loop {
        let order = match first_order.take() {
            Some(order) => Ok(Some(order)),
            None => console.office.books(move |books, _| books.running_job(id)).await,
        };
        let ending = match order {
            Ok(Some(order)) => attempt(&console, &job, order, &mut client).await,
            Ok(None) => break,
            Err(problem) => Ending::of(&job, problem.into_response()).await,
        };
        // A node that is stopping may have signed what it was asked to, and not have said so.
        if console.handle.with(|_| ()).await.is_err() {
            return;
        }
        if !ending.is_put_off(&job) {
            end(&console, &job, ending, client).await;
            break;
        }
        job.is_repeat.store(true, Ordering::Relaxed);
        let mut progress = ending.progress;
        progress["waits_for"] = progress["problem"].take();
        job.progress.send_replace(progress);
        answer(&mut client, goes_on().into_response());
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
    console.jobs.remove(&job);
}

/// Makes the call once, and reads its answer to the end.
async fn attempt(console: &Console, job: &Arc<Running>, order: JobOrder, client: &mut Client) -> Ending {
    let JobOrder { call, body, approved_by, shown, mandate } = order;
    let request = Request::builder()
        .method(call.method.as_str())
        .uri(call.target)
        .header(header::CONTENT_TYPE, "application/json")
        .header(shown::HEADER, shown)
        .extension(Member { name: approved_by, role: Role::Approver })
        .extension(Proposed(job.proposal))
        .extension(Job { running: Some(job.clone()), mandate })
        .body(Body::from(body));
    let mut calls = console.jobs.calls.get().expect("no call is served before the jobs are resumed").clone();
    let response = match request {
        Ok(request) => calls.call(request).await.into_response(),
        Err(error) => refuse(error, "bad-call").into_response(),
    };
    if response.headers().get(header::CONTENT_TYPE).is_none_or(|kind| kind != LINES) {
        return Ending::of(job, response).await;
    }

    answer(client, follow(job.progress.subscribe()));
    let mut lines = response.into_body().into_data_stream();
    while let Ok(Some(line)) = lines.try_next().await {
        let progress: Value = serde_json::from_slice(&line).unwrap_or_default();
        if progress["done"] == true || !progress["problem"].is_null() {
            return Ending { progress, answer: None };
        }
        job.progress.send_replace(progress);
    }
    Ending::of(job, goes_on().into_response()).await
}

/// Tells the books before the approver, who may at once approve it again.
async fn end(console: &Console, job: &Running, ending: Ending, mut client: Client) {
    let (id, mut response) = (job.proposal, ending.answer);
    loop {
        let progress = ending.progress.clone();
        let recorded = console.office.books(move |books, _| {
            if progress["done"] == true {
                books.finish_job(id, &progress)
            } else {
                books.fail_job(id, &progress, now())
            }
        });
        let is_recorded = recorded.await.is_ok();
        job.progress.send_replace(ending.progress.clone());
        if let Some(response) = response.take() {
            answer(&mut client, response);
        }
        if is_recorded {
            return;
        }
        tokio::time::sleep(LONGEST_PAUSE).await;
    }
}

impl Ending {
    /// Of an answer that comes in one piece.
    async fn of(job: &Running, response: Response) -> Self {
        let (parts, body) = response.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
        let mut progress = job.progress.borrow().clone();
        (progress["done"], progress["waits_for"]) = (parts.status.is_success().into(), Value::Null);
        if !parts.status.is_success() {
            let plain = || json!({"status": parts.status.as_u16(), "detail": String::from_utf8_lossy(&body)});
            progress["problem"] = serde_json::from_slice(&body).unwrap_or_else(|_| plain());
        }
        Self { progress, answer: Some(Response::from_parts(parts, Body::from(body))) }
    }

    fn is_put_off(&self, job: &Running) -> bool {
        let may_pass = self.progress["problem"]["status"].as_u64().is_some_and(|status| status >= 500);
        may_pass && (job.has_mandate.load(Ordering::Relaxed) || job.is_repeat.load(Ordering::Relaxed))
    }
}

/// A line for each change, until the job has ended. A slow reader misses some, and holds nothing up.
fn follow(progress: watch::Receiver<Value>) -> Response {
    let lines = stream::unfold(progress, |mut progress| async {
        progress.changed().await.ok()?;
        let line = Bytes::from(format!("{}\n", *progress.borrow_and_update()));
        Some((Ok::<_, Infallible>(line), progress))
    });
    ([(header::CONTENT_TYPE, LINES)], Body::from_stream(lines)).into_response()
}

fn answer(client: &mut Client, response: Response) {
    if let Some(client) = client.take() {
        _ = client.send(response);
    }
}

fn goes_on() -> Problem {
    let why = "it is approved, and the node carries it out as soon as it can: see the console's Staff page";
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, why).code("goes-on")
}

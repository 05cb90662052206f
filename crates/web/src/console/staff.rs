//! Signing in, the staff, the proposals that wait, and the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use kestrel_agency::books::{JobReport, LogLine, Member, Proposal, Role, StaffChange, hash_password};
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use utoipa::ToSchema;

use super::books::BYTES;
use super::exports::CSV;
use super::{Console, now};

const SESSION_S: u64 = 12 * 3600;
/// Passwords are judged one at a time, and a wrong one holds the others up this long.
const PAUSE_AFTER_WRONG: Duration = Duration::from_secs(1);
const LOG_LINES: u32 = 100;

/// Who is signed in. A restart signs everybody out.
#[derive(Default)]
pub(super) struct Sessions {
    /// By the hash of their token.
    open: Mutex<BTreeMap<[u8; 32], Session>>,
    judging: Arc<Mutex<()>>,
}

#[derive(Clone)]
struct Session {
    name: String,
    /// A new password ends the session.
    password_hash: String,
    ends: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct SessionState {
    /// Whether the agency has staff, so that one must sign in.
    needed: bool,
    /// Who has made this call.
    member: Option<Member>,
    /// How many proposals wait.
    waiting: usize,
    /// How many have been approved, and are still being carried out.
    running: usize,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct Credentials {
    name: String,
    password: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct NewSession {
    /// For the header `Kestrel-Session`. It lasts 12 hours.
    session: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Staff {
    people: Vec<Member>,
    /// Those that wait, the earliest first.
    proposals: Vec<Proposal>,
    /// Those that are being carried out, and the last ten that were approved. The latest comes first.
    approved: Vec<JobReport>,
    /// The last hundred lines, the latest first.
    log: Vec<LogLine>,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct StaffChanges {
    /// The first call must name two approvers.
    people: Vec<StaffChange>,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct Password {
    password: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct HashedPassword {
    password_hash: String,
}

/// Whether one must sign in, and who has
#[utoipa::path(get, path = "/v1/session", operation_id = "session", responses(
    (status = 200, description = "As of now", body = SessionState),
    (status = 403, description = "This is not the agency's node"),
))]
pub(super) async fn session(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
) -> Result<Json<SessionState>, Problem> {
    console.require_agency()?;
    let (needed, waiting) =
        console.office.books(|books, _| Ok((!books.staff()?.is_empty(), books.proposals()?.len()))).await?;
    Ok(Json(SessionState {
        needed,
        member: console.signed_in(&headers).await?,
        waiting,
        running: console.jobs.count(),
    }))
}

/// Sign in
#[utoipa::path(post, path = "/v1/session", responses(
    (status = 200, description = "The password is right", body = NewSession),
    (status = 403, description = "The name or the password is wrong"),
))]
pub(super) async fn sign_in(
    State(console): State<Arc<Console>>,
    Json(Credentials { name, password }): Json<Credentials>,
) -> Result<Json<NewSession>, Problem> {
    console.require_agency()?;
    let turn = console.sessions.judging.clone().lock_owned().await;
    let judged = console.office.books(move |books, _| {
        // The turn lasts through the pause, even if the client hangs up.
        let (_turn, member) = (turn, books.sign_in(&name, &password)?);
        if member.is_none() {
            std::thread::sleep(PAUSE_AFTER_WRONG);
        }
        Ok(member)
    });
    let wrong = || Problem::new(StatusCode::FORBIDDEN, "that name or password is wrong").code("wrong-password");
    let (Member { name, .. }, password_hash) = judged.await?.ok_or_else(wrong)?;
    let (session, mut open) = (hex::encode(rand::random::<[u8; 32]>()), console.sessions.open.lock().await);
    open.retain(|_, session| session.ends > now());
    open.insert(blake3::hash(session.as_bytes()).into(), Session { name, password_hash, ends: now() + SESSION_S });
    Ok(Json(NewSession { session }))
}

/// Sign out
#[utoipa::path(delete, path = "/v1/session", responses((status = 200, description = "It has ended", body = SessionState)))]
pub(super) async fn sign_out(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
) -> Result<Json<SessionState>, Problem> {
    console.sessions.open.lock().await.remove(&token_hash(&headers));
    session(State(console), headers).await
}

/// The staff, the proposals that wait, and the end of the log
#[utoipa::path(get, path = "/v1/staff", operation_id = "staff", responses(
    (status = 200, description = "As of now", body = Staff),
    (status = 403, description = "This is not the agency's node, or nobody is signed in"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Staff>, Problem> {
    console.require_agency()?;
    let staff = |books: &mut kestrel_agency::books::Books, _: &_| {
        Ok(Staff {
            people: books.staff()?,
            proposals: books.proposals()?,
            approved: books.jobs()?,
            log: books.log(LOG_LINES)?,
        })
    };
    let staff = console.office.books(staff).await?;
    let mut approved = console.jobs.with_progress(staff.approved);
    let approved = console.handle.with(move |device| {
        approved.iter_mut().for_each(|job| super::closings::add_state(device, &mut job.progress));
        approved
    });
    Ok(Json(Staff { approved: approved.await?, ..staff }))
}

/// Add people, or change their roles or passwords
///
/// From the first such call on, minting, paying, closing and this call itself need two people.
#[utoipa::path(post, path = "/v1/staff", operation_id = "change_staff", responses(
    (status = 200, description = "It is done", body = Staff),
    (status = 403, description = "With `proposed`, it waits for an approver"),
    (status = 422, description = "Nothing has changed: see `code`"),
))]
pub(super) async fn change(
    State(console): State<Arc<Console>>,
    who: Option<Extension<Member>>,
    Json(changes): Json<StaffChanges>,
) -> Result<Json<Staff>, Problem> {
    console.require_agency()?;
    console.office.books(move |books, _| books.change_staff(&changes.people, who.is_none())).await?;
    list(State(console)).await
}

/// Hash a password for that call, so that no proposal holds one
#[utoipa::path(post, path = "/v1/staff/password", operation_id = "hash_password", responses(
    (status = 200, description = "Argon2id, with a fresh salt", body = HashedPassword),
    (status = 422, description = "It is too short or too long"),
))]
pub(super) async fn hash(
    State(console): State<Arc<Console>>,
    Json(new): Json<Password>,
) -> Result<Json<HashedPassword>, Problem> {
    console.require_agency()?;
    let password_hash = console.office.books(move |_, _| hash_password(&new.password, rand::random())).await?;
    Ok(Json(HashedPassword { password_hash }))
}

/// Decline a proposal, or withdraw one
#[utoipa::path(delete, path = "/v1/proposals/{id}", operation_id = "decline_proposal", responses(
    (status = 200, description = "It has ended", body = Staff),
    (status = 403, description = "No officer or approver is signed in"),
    (status = 422, description = "It no longer waits"),
))]
pub(super) async fn decline(
    State(console): State<Arc<Console>>,
    who: Option<Extension<Member>>,
    Path(id): Path<u32>,
) -> Result<Json<Staff>, Problem> {
    let Some(Extension(who)) = who.filter(|who| who.role >= Role::Officer) else {
        return Err(Problem::new(StatusCode::FORBIDDEN, "only an officer or an approver declines").code("viewer"));
    };
    let recorded = console.handle.with(|device| device.recorded_lost_phones()).await?;
    let declined = console.office.books(move |books, _| {
        books.decline(&who, id, now())?;
        books.end_lost_reports(id, &recorded)
    });
    declined.await?;
    // It may have been a closing.
    console.share_changed_register().await;
    list(State(console)).await
}

/// The file of a round that waits for approval
#[utoipa::path(get, path = "/v1/proposals/{id}", operation_id = "proposed_file", responses(
    (status = 200, description = "As it was prepared", body = Vec<u8>, content_type = "application/octet-stream"),
    (status = 422, description = "It no longer waits, or is no file"),
))]
pub(super) async fn file(
    State(console): State<Arc<Console>>,
    Path(id): Path<u32>,
) -> Result<impl IntoResponse, Problem> {
    console.require_agency()?;
    Ok((BYTES, console.office.books(move |books, _| books.proposed_body(id, true)).await?))
}

/// The whole log of who did what
#[utoipa::path(get, path = "/v1/export/log.csv", operation_id = "export_log", responses(
    (status = 200, description = "The earliest first", body = String, content_type = "text/csv"),
    (status = 403, description = "This is not the agency's node, or nobody is signed in"),
))]
pub(super) async fn log(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    console.require_agency()?;
    Ok((CSV, console.office.books(|books, _| books.log_report()).await?))
}

impl Console {
    /// Who has made a call, with the role that she has now.
    pub(super) async fn signed_in(&self, headers: &HeaderMap) -> Result<Option<Member>, Problem> {
        let session = self.sessions.open.lock().await.get(&token_hash(headers)).cloned();
        let Some(Session { name, password_hash, .. }) = session.filter(|session| session.ends > now()) else {
            return Ok(None);
        };
        let member = self.office.books(move |books, _| books.member(&name)).await?;
        Ok(member.filter(|(_, hash)| *hash == password_hash).map(|(member, _)| member))
    }
}

fn token_hash(headers: &HeaderMap) -> [u8; 32] {
    blake3::hash(headers.get("kestrel-session").map_or(&[], |token| token.as_bytes())).into()
}

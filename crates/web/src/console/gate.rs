//! Who may make which call on the agency's node, once it has staff. It stands before every call, the wallet's included.
//!
//! A call that needs two people is stored and refused with `proposed`. An approver then makes the same call with the header
//! `Kestrel-Proposal`, and it runs with the stored body, as a [job](super::jobs). So what is approved is exactly what was prepared.
//! It pays what the approver's last dry run showed, or with none, what it would have paid when it was prepared.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kestrel_agency::books::{Call, Member, Role};
use kestrel_node::api::Problem;
use serde_json::Value;

use super::grants::LARGEST_FILE;
use super::{Console, cash_out, compensation, grants, jobs, now, refuse, shown};

const LARGEST_JSON: usize = 16 << 10;

/// What a call needs besides the node's token.
#[derive(Clone, Copy, PartialEq)]
enum Needs {
    Nothing,
    /// Anybody who is signed in.
    Viewer,
    /// The same, and it is logged, since it takes many people's details away.
    LoggedViewer,
    /// The same for a dry run, which may be of a proposal's body.
    DryRun,
    Officer,
    Approver,
    TwoPeople,
    /// It is refused while there is staff.
    NoStaff,
}

/// A call that changes anything and is not listed here is refused, so that a new one cannot become a way round.
fn needs(method: &Method, path: &str) -> Needs {
    match (method.as_str(), path.strip_prefix("/v1/").unwrap_or(path)) {
        (
            "GET" | "HEAD",
            "rounds/{id}/report.csv"
            | "export/balances.csv"
            | "export/grants.csv"
            | "export/statement.csv"
            | "export/log.csv"
            | "proposals/{id}",
        ) => Needs::LoggedViewer,
        (
            "GET" | "HEAD",
            "households" | "households/{address}" | "places" | "cash-outs" | "kiosks" | "rounds" | "staff",
        ) => Needs::Viewer,
        ("GET" | "HEAD", "boat" | "erasures") | (_, "names") => Needs::Viewer,
        ("GET" | "HEAD", _) => Needs::Nothing,
        (_, "session" | "qr" | "request/scan" | "request/read" | "orders/find" | "peers/{address}") => Needs::Nothing,
        (_, "export/range" | "page-storage") => Needs::Nothing,
        (_, "wallet/pin" | "books/restore") => Needs::Approver,
        (_, "periods" | "periods/{last}" | "boat/read" | "boat/write") => Needs::Officer,
        (_, "grants/check" | "compensation/check" | "recalls/check" | "cash-outs/check") => Needs::DryRun,
        (_, "enrolments/fetch") => Needs::Officer,
        (_, "erasures") => Needs::TwoPeople,
        (_, "contests/check") => Needs::DryRun,
        (_, "contests" | "notice") => Needs::TwoPeople,
        (_, "staff/password" | "wallet/unlock" | "proposals/{id}") => Needs::Viewer,
        (_, "enrolments" | "households" | "households/{address}/decision" | "kiosks/{address}" | "programmes")
        | (_, "cash-outs/{number}/file" | "cash-outs/{number}/paid" | "wallet/overrule") => Needs::Officer,
        (_, "mints" | "grants" | "compensation" | "closings" | "recalls" | "write-off" | "cash-outs")
        | (_, "returns" | "overpayments" | "kiosks" | "households/{address}" | "staff" | "books") => Needs::TwoPeople,
        _ => Needs::NoStaff,
    }
}

pub(super) async fn check(
    State(console): State<Arc<Console>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let needs = needs(request.method(), path.as_str());
    if needs == Needs::Nothing {
        return Ok(next.run(request).await);
    }
    // Damaged books may not say who the staff are, or take no line in their log.
    let mends_books = path.as_str() == "/v1/books/restore" && console.office.is_damaged().await?;
    let has_staff = !mends_books && console.office.books(|books, _| Ok(!books.staff()?.is_empty())).await?;
    // A proposal does nothing until it is approved.
    if needs == Needs::TwoPeople && (!has_staff || request.headers().contains_key("kestrel-proposal")) {
        request = crate::pin::require(console.phone.as_ref(), request, LARGEST_FILE).await?;
    }
    if !has_staff {
        return Ok(next.run(request).await);
    }
    if needs == Needs::NoStaff {
        return Err(forbid("the agency has staff, so no one person may do that", "not-with-staff"));
    }
    let advice = "the agency has staff, so this is done on its console, by somebody who has signed in";
    let who = console.signed_in(request.headers()).await?.ok_or_else(|| forbid(advice, "sign-in"))?;
    if matches!(needs, Needs::Officer | Needs::TwoPeople) && who.role < Role::Officer {
        return Err(forbid("a viewer can change nothing", "viewer"));
    }
    if needs == Needs::Approver && who.role < Role::Approver {
        return Err(forbid("only an approver may do that", "approver"));
    }
    request.extensions_mut().insert(who.clone());
    let target = request.uri().path_and_query().map(ToString::to_string).unwrap_or_default();
    let call = Call { method: request.method().to_string(), target };
    let proposal = request.headers().get("kestrel-proposal").and_then(|id| id.to_str().ok()?.parse().ok());

    let (person, made) = (who.clone(), call.clone());
    match (needs, proposal) {
        (Needs::TwoPeople, None) => return Err(propose(&console, who, call, request).await?),
        (Needs::TwoPeople, Some(id)) => {
            let reviewed = console.reviews.lock().await.get(&(id, who.name.clone())).cloned();
            let digest = request.headers().get(shown::HEADER).cloned().or(reviewed);
            let digest = digest.map(|digest| digest.to_str().unwrap_or_default().to_owned());
            return Ok(jobs::approve(console, who, id, call, digest).await);
        }
        (Needs::DryRun, Some(id)) => {
            set_body(&mut request, console.office.books(move |books, _| books.proposed_body(id, false)).await?);
            request.extensions_mut().insert(jobs::Proposed(id));
        }
        (Needs::Officer | Needs::Approver | Needs::LoggedViewer, _) => {
            console.office.books(move |books, _| books.record_call(&person, &made, now())).await?;
        }
        _ => {}
    }
    let review = proposal.map(|id| (id, who.name.clone()));
    let response = next.run(request).await;
    if let (Some(review), Some(digest)) = (review, response.headers().get(shown::HEADER).cloned()) {
        console.reviews.lock().await.insert(review, digest);
    }
    if !response.status().is_success() && matches!(needs, Needs::Officer | Needs::Approver) {
        console.office.books(move |books, _| books.record_failure(&who, &call, now())).await?;
    }
    Ok(response)
}

/// Stores the call, and returns the refusal that says so.
async fn propose(console: &Arc<Console>, who: Member, call: Call, request: Request) -> Result<Problem, Problem> {
    let (Parts { uri, headers, .. }, body) = request.into_parts();
    let is_file = uri.path() == "/v1/grants";
    let body = axum::body::to_bytes(body, if is_file { LARGEST_FILE } else { LARGEST_JSON }).await;
    let body = body.map_err(|error| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, error))?;
    let body = match call.target.strip_prefix("/v1/households/") {
        Some(address) => console.changes_only(address.parse()?, &body).await?.into(),
        None => body,
    };
    if call.target == "/v1/mints" {
        super::mint::check_name(console, &body).await?;
    }
    match uri.path() {
        "/v1/notice" => super::notice::check(console, &body).await?,
        "/v1/closings" => super::closings::check(console, &body).await?,
        "/v1/erasures" => super::erasures::check(console, &body).await?,
        _ => {}
    }
    let summary = if is_file { None } else { Some(summary(&body)?) };
    let seen = if is_file { grants::seen_reasons(console, &uri, &headers, &body).await? } else { None };
    let digest = match headers.get(shown::HEADER) {
        Some(digest) => Some(digest.clone()),
        None => digest_now(console, &uri, &body).await,
    };
    let digest = digest.and_then(|it| it.to_str().ok().map(str::to_owned)).unwrap_or_default();
    let id = console
        .office
        .books(move |books, _| books.propose(&who, &call, (&body, summary.as_deref()), (&digest, seen.as_ref()), now()))
        .await?;
    if uri.path() == "/v1/closings" {
        console.share_changed_register().await;
    }
    Ok(forbid("nothing is done yet: it waits for an approver, on the console's Staff page", "proposed")
        .number(id.into()))
}

/// The digest from a dry run of this call, if it has one and that succeeds. For a notice, it is that of the present one.
async fn digest_now(console: &Arc<Console>, uri: &Uri, body: &Bytes) -> Option<HeaderValue> {
    let console = State(console.clone());
    let dry_run = match uri.path() {
        "/v1/grants" => {
            grants::check(console, Query::try_from_uri(uri).ok()?, None, body.clone()).await.into_response()
        }
        "/v1/compensation" => compensation::check(console, Json::from_bytes(body).ok()?).await.into_response(),
        "/v1/cash-outs" => cash_out::check(console, Json::from_bytes(body).ok()?).await.into_response(),
        "/v1/notice" => return console.handle.with(|device| super::notice::digest(device)).await.ok()?.parse().ok(),
        _ => return None,
    };
    dry_run.headers().get(shown::HEADER).cloned()
}

/// The JSON as the approver is shown it. A handler refuses a field that is repeated, so it cannot read anything else.
fn summary(body: &[u8]) -> Result<String, Problem> {
    // A handler would also read an array, as the fields in their order.
    let mut json: serde_json::Map<String, Value> =
        serde_json::from_slice(body).map_err(|error| refuse(error, "bad-json"))?;
    for person in json.get_mut("people").and_then(Value::as_array_mut).into_iter().flatten() {
        let person = person.as_object_mut().ok_or_else(|| refuse("each person must be an object", "bad-json"))?;
        let has_password = person.remove("password_hash").is_some_and(|hash| !hash.is_null());
        person.insert("new_password".into(), has_password.into());
    }
    Ok(Value::Object(json).to_string())
}

fn set_body(request: &mut Request, body: Vec<u8>) {
    request.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    *request.body_mut() = Body::from(body);
}

fn forbid(why: &str, code: &'static str) -> Problem {
    Problem::new(StatusCode::FORBIDDEN, why).code(code)
}

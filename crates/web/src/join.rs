//! The first-run page, which a node serves until its key has a voucher.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::any;
use axum::{Json, Router};
use kestrel_node::api::{Problem, Site};
use kestrel_node::first_run::{FirstRun, StepError};
use kestrel_phone::JoinError;
use kestrel_wallet::keystore::BadPhrase;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// The page and its calls. A gateway's page asks for the agency's certificate, and a phone's for a kiosk's voucher.
pub fn site(first_run: Arc<FirstRun>, is_gateway: bool) -> Site {
    let calls = OpenApiRouter::new()
        .routes(routes!(progress))
        .routes(routes!(new_key, start_again))
        .routes(routes!(confirm))
        .routes(routes!(restore))
        .routes(routes!(accept))
        .with_state(Joining { first_run, is_gateway });
    let not_joined = async || {
        let advice = "this node's key is not enrolled yet: open the link that `kestrel page` prints";
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, advice).code("not-joined")
    };
    let open = Router::new().route("/v1/{*call}", any(not_joined)).merge(crate::assets::index("/console", "join"));
    crate::page("join").merge(Site { calls, open, gate: None }).merge(crate::qr::site())
}

#[derive(Clone)]
struct Joining {
    first_run: Arc<FirstRun>,
    is_gateway: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = JoinProgress)]
struct Progress {
    /// Whether this node is to be a kiosk, which the agency certifies.
    gateway: bool,
    /// Missing until a key is stored.
    key: Option<StoredKey>,
}

#[derive(Serialize, ToSchema)]
struct StoredKey {
    address: String,
    /// `kestrel-key:...`, to show to a kiosk.
    text: String,
    /// Whether it may have been enrolled before, so that the peers are asked for its voucher.
    restored: bool,
}

#[derive(Serialize, ToSchema)]
struct Phrase {
    words: Vec<&'static str>,
    /// The positions, from 1, of the words that `POST /v1/join/confirm` needs.
    asked: Vec<usize>,
}

#[derive(Deserialize, ToSchema)]
#[schema(as = JoinWords)]
struct Words {
    words: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[schema(as = JoinText)]
struct Text {
    text: String,
}

/// How far joining has got. Once the wallet runs, this call is gone
#[utoipa::path(get, path = "/v1/join", responses((status = 200, description = "As of now", body = Progress)))]
async fn progress(State(joining): State<Joining>) -> Json<Progress> {
    let restored = joining.first_run.is_restoring();
    let key = joining.first_run.applicant(|applicant| StoredKey {
        address: applicant.identity().address().to_string(),
        text: applicant.application().to_string(),
        restored,
    });
    Json(Progress { gateway: joining.is_gateway, key })
}

/// Make a key, and show its recovery phrase. A second call shows the same
#[utoipa::path(post, path = "/v1/join/key", responses(
    (status = 200, description = "It is not stored yet", body = Phrase),
    (status = 409, description = "A key is stored already"),
))]
async fn new_key(State(joining): State<Joining>) -> Result<Json<Phrase>, Problem> {
    let (words, asked) = joining.first_run.new_key().map_err(problem)?;
    Ok(Json(Phrase { words, asked }))
}

/// Set the stored key aside, and go back to the first step
#[utoipa::path(delete, path = "/v1/join/key", responses(
    (status = 200, description = "No key is stored", body = Progress),
    (status = 409, description = "The key has its voucher already"),
))]
async fn start_again(joining: State<Joining>) -> Result<Json<Progress>, Problem> {
    joining.first_run.start_again().map_err(problem)?;
    Ok(progress(joining).await)
}

/// Give back the words that were asked for, and store the key
#[utoipa::path(post, path = "/v1/join/confirm", responses(
    (status = 200, description = "It is stored", body = Progress),
    (status = 422, description = "A word is wrong"),
))]
async fn confirm(joining: State<Joining>, Json(body): Json<Words>) -> Result<Json<Progress>, Problem> {
    joining.first_run.confirm(&body.words).map_err(problem)?;
    Ok(progress(joining).await)
}

/// Store the key of a recovery phrase
#[utoipa::path(post, path = "/v1/join/restore", responses(
    (status = 200, description = "It is stored, and asks its peers for its voucher", body = Progress),
    (status = 422, description = "Those words are no recovery phrase"),
))]
async fn restore(joining: State<Joining>, Json(body): Json<Text>) -> Result<Json<Progress>, Problem> {
    joining.first_run.restore(&body.text).map_err(problem)?;
    Ok(progress(joining).await)
}

/// Take a kiosk's voucher, or the agency's certificate, and start the wallet
#[utoipa::path(post, path = "/v1/join/accept", responses(
    (status = 200, description = "It is stored", body = Progress),
    (status = 422, description = "That is no answer for this key"),
))]
async fn accept(joining: State<Joining>, Json(body): Json<Text>) -> Result<Json<Progress>, Problem> {
    let answer = body.text.parse().map_err(|bad| problem(JoinError::Text(bad).into()))?;
    joining.first_run.accept(answer).map_err(problem)?;
    Ok(progress(joining).await)
}

fn problem(error: StepError) -> Problem {
    let code = match &error {
        StepError::OtherStep => return Problem::new(StatusCode::CONFLICT, error).code("other-step"),
        StepError::File(_) => return Problem::new(StatusCode::INSUFFICIENT_STORAGE, error),
        StepError::Join(JoinError::WrongWord(_)) => "wrong-word",
        StepError::Join(JoinError::Phrase(BadPhrase::Length(_))) => "phrase-length",
        StepError::Join(JoinError::Phrase(BadPhrase::Word(_))) => "phrase-word",
        StepError::Join(JoinError::Phrase(BadPhrase::Checksum)) => "phrase-checksum",
        StepError::Join(JoinError::Text(_) | JoinError::NotAnAnswer) => "not-a-voucher",
        StepError::Join(JoinError::NotOurs) => "not-ours",
        StepError::Join(JoinError::Expired) => "expired",
    };
    let problem = Problem::new(StatusCode::UNPROCESSABLE_ENTITY, &error).code(code);
    match error {
        StepError::Join(
            JoinError::WrongWord(number) | JoinError::Phrase(BadPhrase::Length(number) | BadPhrase::Word(number)),
        ) => problem.number(number as u64),
        _ => problem,
    }
}

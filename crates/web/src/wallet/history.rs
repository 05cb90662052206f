//! The owner's payments, a page at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use kestrel_lattice::{Address, BlockId};
use kestrel_node::Lookup;
use kestrel_node::api::{Problem, await_look_up};
use kestrel_wallet::history::{Direction, Entry, History};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Wallet;
use super::view::{DIRECTIONS, Payment, STAGES};

const USUAL_PAGE: usize = 50;
const LARGEST_PAGE: usize = 500;
const PAYEES: usize = 12;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// The `next` of the page before.
    before: Option<String>,
    /// How many: 50 if not given, and at most 500.
    limit: Option<usize>,
    /// Only payments at this stage.
    stage: Option<String>,
    /// Only `in`, `out` or `mint`.
    direction: Option<String>,
    /// Only payments to or from this address.
    with: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = HistoryPage)]
pub struct Page {
    /// Latest first.
    payments: Vec<Payment>,
    /// If there are older ones, the `before` that gets them.
    next: Option<String>,
    /// The ids of the payments to the owner that no page lists for now, whatever `stage` is asked for. A new ledger key has
    /// voided their proofs, so this light wallet cannot say how they stand.
    undecided: Vec<String>,
}

/// The payments made by and to the owner, whether claimed, unclaimed or rejected
#[utoipa::path(get, path = "/v1/history", operation_id = "history", params(Filter), responses(
    (status = 200, description = "One page", body = Page),
    (status = 422, description = "A filter names nothing"),
    (status = 503, description = "The page would be empty or has a payment that is not final, and the wallet has not caught up since it started"),
))]
pub async fn list(State(wallet): State<Arc<Wallet>>, Query(filter): Query<Filter>) -> Result<Json<Page>, Problem> {
    let (stage, direction) = (one_of(&STAGES, filter.stage)?, one_of(&DIRECTIONS, filter.direction)?);
    let with: Option<Address> = filter.with.map(|text| text.parse()).transpose()?;
    let (end, version, history) = filter
        .before
        .as_deref()
        .map_or(Some((History::END, u64::MAX, None)), cursor)
        .ok_or_else(|| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "`before` must be a page's `next`"))?;
    let limit = filter.limit.unwrap_or(USUAL_PAGE).clamp(1, LARGEST_PAGE);
    let run = wallet.run;
    let page = wallet.look(move |view| {
        let this_history = format!("{run:x}.{}", view.store_changes());
        if history.is_some_and(|history| history != this_history) {
            let detail = "the history has begun again since that page, as after a restart: start from the first page";
            return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
        }
        let is_asked_for = |number: u32, entry: &Entry| {
            direction.is_none_or(|direction| direction == entry.direction as usize)
                && with.is_none_or(|with| with == view.page.other_party(number))
        };
        let left_out = view.undecided();
        let undecided = left_out.iter().filter(|(number, _)| is_asked_for(**number, &view.history().entries()[number]));
        let undecided = undecided.map(|(_, id)| id.to_string()).collect();
        let wanted = |((_, number), entry): &((u32, u32), &Entry)| {
            stage.is_none_or(|stage| stage == entry.state.stage() as usize)
                && is_asked_for(*number, entry)
                && !left_out.contains_key(number)
        };
        let version = version.min(view.history().version());
        let mut wanted = view.history().before_as_of(end, version).filter(wanted).map(|(place, _)| place);
        let places = Vec::from_iter(wanted.by_ref().take(limit));
        let payments = places.iter().map(|(_, number)| view.payment(*number));
        let payments: Vec<Payment> = payments.collect::<Result<_, _>>()?;
        if payments.is_empty() && !view.has_compared() {
            return Err(Problem::not_caught_up());
        }
        let has_more = wanted.next().is_some();
        let next = places
            .last()
            .filter(|_| has_more)
            .map(|(turn, number)| format!("{turn}-{number}-{version}-{this_history}"));
        Ok(Page { payments, next, undecided })
    });
    page.await?.map(Json)
}

/// One of the owner's payments, with advice on it
#[utoipa::path(get, path = "/v1/history/{id}", operation_id = "history_entry", responses(
    (status = 200, description = "As of now", body = Payment),
    (status = 404, description = "It is not held here, or is not the owner's"),
    (status = 410, description = "It is final, and has left a light wallet's history. `/v1/payments/{id}` has its verdict"),
    (status = 422, description = "That is no block id"),
    (status = 503, description = "It is not final here, and the wallet has not caught up since it started. \
        Or a light wallet may have forgotten it, and has yet to hear from a full node"),
))]
pub async fn one(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<Payment>, Problem> {
    let id: BlockId = id.parse()?;
    let lookup = await_look_up(&wallet.handle, id).await?;
    let payment = wallet.look(move |view| match (view.page.number_of(&id), lookup.or(view.behind_stand_in(&id))) {
        (Some(number), _) => view.payment(number),
        (None, _) if !view.has_compared() => Err(Problem::not_caught_up()),
        (None, Some(Lookup::Pending)) => Err(Problem::looking_up()),
        (None, Some(Lookup::Found(_))) => {
            let detail = "that payment is final, and has left this wallet's history; /v1/payments has its verdict";
            Err(Problem::new(StatusCode::GONE, detail).code("left-history"))
        }
        (None, _) => Err(Problem::new(StatusCode::NOT_FOUND, "this wallet has no such payment")),
    });
    payment.await?.map(Json)
}

/// Claim a payment that the wallet has left unclaimed until it is final
///
/// Its money then counts against the owner's limit, and if it flips, so do the payments that she makes with it.
#[utoipa::path(post, path = "/v1/history/{id}/claim", operation_id = "claim", responses(
    (status = 200, description = "It is claimed", body = Payment),
    (status = 422, description = "It is not hers, is claimed already, brings no money, or may be an old payment"),
    (status = 503, description = "The wallet may not sign yet, or may not show that payment yet"),
    (status = 507, description = "The disk is full"),
))]
pub async fn claim(State(wallet): State<Arc<Wallet>>, Path(id): Path<String>) -> Result<Json<Payment>, Problem> {
    let send: BlockId = id.parse()?;
    wallet.handle.with(move |device| device.claim_anyway(send)).await??;
    one(State(wallet), Path(id)).await
}

/// The owner's last payment to each of her latest payees
#[utoipa::path(get, path = "/v1/payees", responses(
    (status = 200, description = "Newest first", body = Vec<Payment>),
    (status = 503, description = "One is not final, and the wallet has not caught up since it started"),
))]
pub async fn payees(State(wallet): State<Arc<Wallet>>) -> Result<Json<Vec<Payment>>, Problem> {
    let payees = wallet.look(|view| {
        let mut seen = BTreeSet::new();
        let made = view.history().before(History::END).filter(|(_, entry)| entry.direction == Direction::Out);
        let to_each = made.filter(|(number, _)| seen.insert(view.page.other_party(*number)));
        to_each.take(PAYEES).map(|(number, _)| view.payment(number)).collect::<Result<_, _>>()
    });
    payees.await?.map(Json)
}

/// The turn and the number of a page's last payment, the history's version at the first page, and which history that was.
fn cursor(text: &str) -> Option<((u32, u32), u64, Option<String>)> {
    let [turn, number, version, history] = Vec::from_iter(text.split('-'))[..] else { return None };
    Some(((turn.parse().ok()?, number.parse().ok()?), version.parse().ok()?, Some(history.into())))
}

fn one_of(names: &[&str], given: Option<String>) -> Result<Option<usize>, Problem> {
    let place = |given: String| {
        names.iter().position(|name| *name == given).ok_or_else(|| {
            Problem::new(StatusCode::UNPROCESSABLE_ENTITY, format!("`{given}` is not one of {}", names.join(", ")))
        })
    };
    given.map(place).transpose()
}

//! Paying a file of grants. Each call takes the whole file and keeps nothing, so any of them can be made again.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use kestrel_agency::grants::{Fault, Grant, Purpose};
use kestrel_lattice::Amount;
use kestrel_node::api::Problem;
use kestrel_node::{Device, Handle};
use kestrel_store::Folder;
use kestrel_wallet::{Order, Refusal};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Console;
use super::plan::{Plan, Rules, prevent_downgrade};

/// A million rows, with names.
pub(super) const LARGEST_FILE: usize = 256 << 20;
/// So many are signed in one turn on the device's thread, under one sync.
const BATCH: usize = 1000;
const LOOK_FOR_RECEIPTS: Duration = Duration::from_millis(250);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Terms {
    /// Any text. One programme pays an account once for each reference.
    programme: String,
    /// Pay the sound rows even if others have faults.
    #[serde(default)]
    skip_faults: bool,
    /// Pay a row even if the agency has made payments that could be for it, and this data folder has no record of them.
    #[serde(default)]
    even_if_doubtful: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct DryRun {
    /// What would be paid now.
    due: Total,
    /// What this programme has paid of it already.
    paid: Total,
    /// The agency's balance, in cents, less what it has received that is not final.
    reserve: u64,
    /// The rows that would not be paid, by line.
    faults: Vec<BadRow>,
}

#[derive(Serialize, ToSchema)]
struct Total {
    grants: usize,
    cents: u64,
}

#[derive(Serialize, ToSchema)]
struct BadRow {
    line: u64,
    /// `columns`, `quote`, `address`, `amount`, `duplicate`, `unknown-payee`, `changed`, `rejected`, `unfunded`,
    /// `over-cap`, `over-loss`, `moved`, `unconfirmed`, `in-export`, `not-payee`, `not-short`, `passed-on`,
    /// `unapproved` or `doubtful`.
    code: &'static str,
    detail: String,
    /// For a duplicate, the line that it repeats.
    first_line: Option<u64>,
}

/// One line of the answer. The last has `done` or a `problem`, unless the node stopped.
#[derive(Serialize, ToSchema)]
pub(super) struct Progress {
    /// How many this call set out to pay, less any that another call has paid since.
    due: usize,
    /// How many of those are signed and on this node's disk.
    signed: usize,
    /// How many of the agency's payments no other device has yet.
    unsaved: usize,
    /// All are signed and saved.
    done: bool,
    problem: Option<Problem>,
}

/// A dry run of a file of grants
///
/// The body is CSV with the columns `address` and `cents`, and perhaps `reference`.
#[utoipa::path(post, path = "/v1/grants/check", operation_id = "check_grants", params(Terms),
    request_body(content = String, content_type = "text/csv"),
    responses(
        (status = 200, description = "Nothing was signed", body = DryRun),
        (status = 403, description = "This is not the agency's node"),
        (status = 422, description = "No name, or no header"),
        (status = 503, description = "The wallet may not sign yet"),
    ),
)]
pub(super) async fn check(
    State(console): State<Arc<Console>>,
    Query(terms): Query<Terms>,
    file: Bytes,
) -> Result<Json<DryRun>, Problem> {
    let Plan { due, paid, faults, .. } = Plan::of(&console, &terms.programme, terms.even_if_doubtful, file).await?;
    let bad_row = |(line, fault): (u64, Fault)| {
        let first_line = if let Fault::Duplicate(first) = fault { Some(first) } else { None };
        BadRow { line, code: fault.code(), detail: fault.to_string(), first_line }
    };
    Ok(Json(DryRun {
        due: total(due.iter().map(|(_, order)| order.amount)),
        paid: total(paid.into_iter()),
        reserve: console.reserve().await?,
        faults: faults.into_iter().map(bad_row).collect(),
    }))
}

/// Pay a file of grants
///
/// Hanging up stops it. Calling again pays only the rest.
#[utoipa::path(post, path = "/v1/grants", operation_id = "pay_grants", params(Terms),
    request_body(content = String, content_type = "text/csv"),
    responses(
        (status = 200, description = "A line for each batch", body = Progress, content_type = "application/x-ndjson"),
        (status = 403, description = "This is not the agency's node"),
        (status = 422, description = "Nothing was signed: see `code`"),
        (status = 503, description = "The wallet may not sign yet"),
    ),
)]
pub(super) async fn pay(
    State(console): State<Arc<Console>>,
    Query(terms): Query<Terms>,
    file: Bytes,
) -> Result<impl IntoResponse, Problem> {
    let plan = Plan::of(&console, &terms.programme, terms.even_if_doubtful, file).await?;
    if !plan.faults.is_empty() && !terms.skip_faults {
        let why = "some rows have faults, so nothing was paid: correct them, or choose to skip them";
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code("faults"));
    }
    let reserve = console.reserve().await?;
    // Running out half way would favour whoever is first in the file.
    if total(plan.due.iter().map(|(_, order)| order.amount)).cents > reserve {
        return Err(Refusal::TooLittle { balance: reserve }.into());
    }
    let left = plan.due.into_iter().map(|(grant, _)| grant).collect();
    let run = Run { handle: console.handle.clone(), rules: plan.rules, left, signed: 0 };
    let lines = futures_util::stream::unfold(Some(run), |run| async {
        let mut run = run?;
        let progress = run.step().await?;
        let line = serde_json::to_string(&progress).expect("plain data always serialises") + "\n";
        Some((Ok::<_, Infallible>(line), Some(run).filter(|_| !progress.done && progress.problem.is_none())))
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)))
}

struct Run {
    handle: Handle,
    rules: Rules,
    left: VecDeque<Grant>,
    signed: usize,
}

impl Run {
    async fn step(&mut self) -> Option<Progress> {
        let batch: Vec<Grant> = self.left.iter().take(BATCH).cloned().collect();
        if batch.is_empty() {
            tokio::time::sleep(LOOK_FOR_RECEIPTS).await;
        }
        let (rules, rows) = (self.rules.clone(), batch.len());
        let turn = self.handle.with(move |device| (pay_batch(device, rules, &batch), device.unsaved()));
        let (outcome, unsaved) = turn.await.ok()?;
        if let Ok(signed) = outcome {
            self.signed += signed;
            self.left.drain(..rows);
        }
        Some(Progress {
            due: self.signed + self.left.len(),
            signed: self.signed,
            unsaved,
            done: self.left.is_empty() && unsaved == 0,
            problem: outcome.err(),
        })
    }
}

/// Decides and signs in one turn, and returns how many it signed. Since the file was planned, another call may have
/// paid, or a peer may have brought back payments from a lost disk.
fn pay_batch(device: &mut Device<Folder>, rules: Rules, batch: &[Grant]) -> Result<usize, Problem> {
    let mut plan = Plan::new(rules);
    plan.add(device, batch)?;
    if let Some((line, fault)) = plan.faults.first() {
        let why = format!("line {line} now has a fault: {fault}");
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code("faults"));
    }
    let orders: Vec<Order> = plan.due.into_iter().map(|(_, order)| order).collect();
    if !orders.is_empty() {
        let reserve = kestrel_agency::sure_reserve(device.lattice());
        if total(orders.iter().map(|order| order.amount)).cents > reserve {
            return Err(Refusal::TooLittle { balance: reserve }.into());
        }
    }
    let keys = batch.iter().filter_map(|grant| match &grant.purpose {
        Purpose::Programme(keys) => Some(keys),
        Purpose::Compensation(_) => None,
    });
    prevent_downgrade(device, keys)?;
    device.grant(&orders)?;
    Ok(orders.len())
}

fn total(amounts: impl ExactSizeIterator<Item = Amount>) -> Total {
    Total { grants: amounts.len(), cents: amounts.fold(0, |sum, amount| sum.saturating_add(amount.cents())) }
}

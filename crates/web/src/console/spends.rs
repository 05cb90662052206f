//! The double spends: the list, and each one's proof and flows.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use kestrel_agency::{DoubleSpend, Loss, LossSearch, Losses};
use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Address, BlockStore, Lattice, LocalBody, Proof, Ref, Verdict};
use kestrel_node::api::Problem;
use kestrel_phone::enrolment::EnrolmentText;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Console, SLICE};

const PAGE: usize = 50;
const MOST_BRANCHES: usize = 8;
const MOST_FLOWS: usize = 500;
/// So many blocks are read to find the payments that fell short after a double spend.
const MOST_READ: usize = 100_000;
/// How far along a branch its signature is looked for.
const FURTHEST_PROOF: usize = 4096;

/// The last search. It stands for a second, or ten times as long as it took, however many pages are asking.
pub(super) struct Kept {
    losses: Arc<Losses>,
    until: Instant,
}

impl Console {
    /// The largest loss first.
    pub(super) async fn search(&self, afresh: bool) -> Result<Arc<Losses>, Problem> {
        let (mut kept, began) = (self.spends.lock().await, Instant::now());
        if let Some(kept) = kept.as_ref().filter(|kept| !afresh && began < kept.until) {
            return Ok(kept.losses.clone());
        }
        let start = self.handle.with(|device| super::has_history(device).map(|()| LossSearch::start(device.lattice())));
        let (mut search, mut is_whole) = (start.await??, false);
        while !is_whole {
            (is_whole, search) = self.handle.with(move |device| (search.step(device.lattice(), SLICE), search)).await?;
        }
        let losses = super::aside(move || {
            let mut losses = search.finish();
            losses.double_spends.sort_by_cached_key(|spend| Reverse(spend.owed()));
            Arc::new(losses)
        });
        let losses = losses.await?;
        *kept = Some(Kept { losses: losses.clone(), until: began + Duration::from_secs(1) + 10 * began.elapsed() });
        Ok(losses)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Paging {
    /// How many to leave out.
    #[serde(default)]
    skip: usize,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Spends {
    /// How many there are in all.
    count: usize,
    /// The cents that are still owed for their lost payments.
    lost: u64,
    /// The cents that have been paid again.
    repaid: u64,
    /// Up to 50, the largest loss first.
    spends: Vec<Spend>,
}

#[derive(Serialize, ToSchema)]
struct Spend {
    account: String,
    seq: u32,
    /// Whether the ledger has chosen the winner.
    #[serde(rename = "final")]
    is_final: bool,
    /// How many payments lost with it.
    rejected: usize,
    /// The cents that are still owed for those.
    lost: u64,
    /// The cents that have been paid again.
    repaid: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Case {
    spend: Spend,
    /// The key that signed twice.
    key: Option<String>,
    /// The registrar that enrolled it, unless the agency did.
    registrar: Option<String>,
    /// The winner first.
    branches: Vec<Branch>,
    /// Up to 500: its lost payments, their payees' later payments that fell short, and so on.
    flows: Vec<Flow>,
}

/// One of the blocks that have the same place.
#[derive(Serialize, ToSchema)]
struct Branch {
    id: String,
    verdict: &'static str,
    /// The payee, if it is a send.
    to: Option<String>,
    cents: Option<u64>,
    /// The signer's clock, in seconds since 1970.
    time: Option<u64>,
    /// `signature`, `aggregate` or `checkpoint`.
    proof: Option<&'static str>,
    /// The block that the signature or aggregate is on: this one, or a later one whose hash covers it.
    signed: Option<String>,
    /// In hex.
    signature: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Flow {
    id: String,
    to: String,
    cents: u64,
    /// How much of it was recovered for the payee.
    recovered: u64,
    /// The place in `flows` of a rejected payment that its payer had claimed before.
    parent: Option<usize>,
    /// How much of the rest has been paid again.
    repaid: u64,
    /// How much the payee has yet to get.
    owed: u64,
    #[serde(rename = "final")]
    is_final: bool,
}

/// The double spends that this node knows of
#[utoipa::path(get, path = "/v1/double-spends", operation_id = "double_spends", params(Paging), responses(
    (status = 200, description = "As of a moment ago", body = Spends),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn list(
    State(console): State<Arc<Console>>,
    Query(Paging { skip }): Query<Paging>,
) -> Result<Json<Spends>, Problem> {
    let losses = console.search(false).await?;
    let spends = &losses.double_spends;
    Ok(Json(Spends {
        count: spends.len(),
        lost: spends.iter().map(DoubleSpend::owed).fold(0, u64::saturating_add),
        repaid: spends.iter().map(DoubleSpend::repaid).fold(0, u64::saturating_add),
        spends: spends.iter().skip(skip).take(PAGE).map(Spend::of).collect(),
    }))
}

/// One double spend: its proof, where the money went, and who lost it
#[utoipa::path(get, path = "/v1/double-spends/{account}/{seq}", operation_id = "double_spend", responses(
    (status = 200, description = "As of a moment ago", body = Case),
    (status = 404, description = "None is known there"),
    (status = 503, description = "This node has not caught up"),
))]
pub(super) async fn one(
    State(console): State<Arc<Console>>,
    Path((account, seq)): Path<(String, u32)>,
) -> Result<Json<Case>, Problem> {
    let (address, all): (Address, _) = (account.parse()?, console.search(false).await?);
    let spend = all.double_spends.iter().find(|spend| (spend.account, spend.seq) == (address, seq));
    let spend = spend.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "no such double spend is known here"))?;
    let sends = Vec::from_iter(spend.sends.iter().take(MOST_FLOWS).copied());

    let proof = console.handle.with(move |device| {
        let (lattice, account) = (device.lattice(), device.lattice().account(&address));
        let rivals = account.into_iter().flat_map(|account| lattice.at_seq(account, seq)).take(MOST_BRANCHES);
        let branches = rivals.map(|at| Branch::of(lattice, at)).collect();
        (account.and_then(|account| lattice.enrolment(account)), branches, flows(lattice, sends))
    });
    let (enrolment, branches, flows) = proof.await?;
    Ok(Json(Case {
        spend: Spend::of(spend),
        key: enrolment.as_ref().map(|enrolment| EnrolmentText::Key(enrolment.key).to_string()),
        registrar: enrolment.and_then(|enrolment| Some(enrolment.registrar?.key.address().to_string())),
        branches,
        flows,
    }))
}

/// These lost payments, and breadth first the payments that fell short after a claim of one that is listed.
fn flows(lattice: &Lattice<impl BlockStore>, lost: Vec<Loss>) -> Vec<Flow> {
    let mut flows = Vec::from_iter(lost.into_iter().map(|loss| (loss, None)));
    let (debts, mut read_from, mut reads_left, mut next) = (Debts::new(lattice), BTreeMap::new(), MOST_READ, 0);
    while next < flows.len() && flows.len() < MOST_FLOWS {
        let Loss { send, payee, .. } = flows[next].0;
        if let (Some(send), Some(payee)) = (lattice.find(&send), lattice.account(&payee))
            && let Some(claim) = lattice.claim(send).or_else(|| lattice.claim_while_dead(send, payee))
        {
            let (from, end) = (lattice.fields(claim).seq, read_from.entry(payee).or_insert(lattice.height(payee)));
            let count = reads_left.min(end.saturating_sub(from) as usize);
            let short =
                lattice.winners(payee).iter_from(from).take(count).filter_map(|at| Loss::of(lattice, &debts, at));
            flows.extend(short.take(MOST_FLOWS - flows.len()).map(|loss| (loss, Some(next))));
            (*end, reads_left) = (from.min(*end), reads_left - count);
        }
        next += 1;
    }
    flows.into_iter().map(|(loss, parent)| Flow::of(loss, parent)).collect()
}

impl Spend {
    fn of(spend: &DoubleSpend) -> Self {
        let DoubleSpend { account, seq, is_final, ref sends } = *spend;
        Self {
            account: account.to_string(),
            seq,
            is_final,
            rejected: sends.len(),
            lost: spend.owed(),
            repaid: spend.repaid(),
        }
    }
}

impl Flow {
    fn of(Loss { send, payee, cents, recovered, owing, is_final }: Loss, parent: Option<usize>) -> Self {
        let (id, to) = (send.to_string(), payee.to_string());
        Self { id, to, cents, recovered, parent, repaid: owing.repaid, owed: owing.owed, is_final }
    }
}

impl Branch {
    fn of(lattice: &Lattice<impl BlockStore>, at: Ref) -> Self {
        let (record, status) = (lattice.record(at), lattice.status(at));
        let child = |parent: &Ref| {
            let mut next = lattice.at_seq(record.account, lattice.record(*parent).seq + 1).take(MOST_BRANCHES);
            next.find(|child| lattice.prev(*child, &lattice.record(*child)) == Some(*parent))
        };
        let mut branch = std::iter::successors(Some(at), child).take(FURTHEST_PROOF);
        let signed = branch.find_map(|at| Some((lattice.id(at), lattice.proof(at)?)));
        let (proof, signature) = match &signed {
            Some((_, Proof::Signed(own))) => (Some("signature"), Some(hex::encode(own.signature.0))),
            Some((_, Proof::Aggregated(aggregate))) => (Some("aggregate"), Some(hex::encode(aggregate.sum.0))),
            None => ((status.is_final && status.verdict != Verdict::Lost).then_some("checkpoint"), None),
        };
        let (to, cents, time) = match record.body {
            LocalBody::Send { to, amount, minute } => {
                let time =
                    if minute == kestrel_lattice::FORWARDING_MINUTE { None } else { Some(60 * u64::from(minute)) };
                (Some(lattice.address(to).to_string()), Some(amount.cents()), time)
            }
            _ => (None, None, None),
        };
        let (id, signed) = (lattice.id(at).to_string(), signed.map(|(id, _)| id.to_string()));
        Self { id, verdict: status.verdict.name(), to, cents, time, proof, signed, signature }
    }
}

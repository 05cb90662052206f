//! The mesh at one moment. Every node is asked afresh through its API, so the page shows what they say and no guess.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_sim::history::{Reach, Verdict};
use kestrel_sim::mesh::Mesh;
use kestrel_sim::plan::Role;
use kestrel_sim::stage::Branch;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Sim, Spend};

#[derive(Serialize, ToSchema)]
pub struct View {
    /// The ledger comes first.
    nodes: Vec<Node>,
    links: Vec<Link>,
    /// Whether every link has an extra delay.
    slow: bool,
    /// The node whose owner the next double spend is staged for.
    cheat: Option<usize>,
    spend: SpendView,
}

#[derive(Serialize, ToSchema)]
struct Node {
    name: String,
    /// What the story calls its owner.
    person: Option<&'static str>,
    /// Its owner's address, by which the wallets and the console know that person.
    address: Option<String>,
    /// `ledger`, `gateway`, `phone` or `cheat`.
    #[schema(value_type = String)]
    role: Role,
    /// Whether it is a light wallet, which judges only the payments from and to its owner.
    light: bool,
    valley: Option<usize>,
    village: Option<usize>,
    running: bool,
    /// The link to its own page.
    page: Option<String>,
    /// Absent while it does not answer.
    holds: Option<Holds>,
}

#[derive(Serialize, ToSchema)]
struct Holds {
    blocks: usize,
    provisional: usize,
    digest: String,
    /// Its own, in cents.
    balance: Option<i64>,
    /// Which payment of the double spend it has applied: 0 or 1.
    winner: Option<usize>,
    /// Whether that is final.
    is_final: bool,
    /// Whether it holds both, and so proof of the fraud. A light wallet is asked only about its owner's payments.
    has_proof: bool,
}

#[derive(Serialize, ToSchema)]
struct Link {
    ends: [usize; 2],
    cut: bool,
    /// Carried so far, both ways.
    bytes: u64,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "stage", rename_all = "kebab-case")]
enum SpendView {
    None,
    Staging,
    Staged { payments: Vec<Payment>, was_known: bool },
    Failed { why: String },
}

#[derive(Serialize, ToSchema)]
struct Payment {
    phone: usize,
    payee: usize,
    amount: u64,
    id: String,
}

/// Every node and link, and how the latest double spend stands on each node
#[utoipa::path(get, path = "/v1/mesh", responses((status = 200, description = "As it is now", body = View)))]
pub async fn look(State(sim): State<Arc<Sim>>) -> Json<View> {
    let (mesh, spend) = (&sim.mesh, sim.spend.lock().await.clone());
    mesh.notice_deaths();
    let branches = if let Spend::Staged { branches, .. } = &spend { branches.to_vec() } else { Vec::new() };
    let nodes = mesh.ask_each(mesh.plan.all(|_| true), |mesh, node| describe(mesh, node, branches.clone())).await;
    let links = mesh.plan.links.iter().enumerate().map(|(link, planned)| Link {
        ends: planned.ends,
        cut: mesh.is_open(link) != [true; 2],
        bytes: mesh.bytes(link).iter().sum(),
    });
    let payment = |Branch { phone, payee, amount, paid }| Payment { phone, payee, amount, id: paid.id };
    let spend = match spend {
        Spend::None => SpendView::None,
        Spend::Staging => SpendView::Staging,
        Spend::Staged { branches, was_known } => {
            SpendView::Staged { payments: branches.map(payment).into(), was_known }
        }
        Spend::Failed(why) => SpendView::Failed { why },
    };
    let slow = *sim.is_slow.lock().await;
    Json(View { nodes: nodes.into_values().collect(), links: links.collect(), slow, cheat: sim.cheat(), spend })
}

async fn describe(mesh: Arc<Mesh>, node: usize, branches: Vec<Branch>) -> Node {
    let planned = &mesh.plan.nodes[node];
    Node {
        name: planned.name.clone(),
        person: mesh.plan.person(node),
        address: planned.account.map(|_| mesh.address(node).to_owned()),
        role: planned.role,
        light: planned.light,
        valley: planned.valley,
        village: planned.village,
        running: mesh.reach(node) != Reach::Down,
        page: super::page_of(&mesh, node),
        holds: ask(&mesh, node, &branches).await,
    }
}

async fn ask(mesh: &Mesh, node: usize, branches: &[Branch]) -> Option<Holds> {
    let status = mesh.status(node).await.told?;
    let mut statuses = Vec::new();
    for branch in branches {
        let is_party = branch.payee == node || mesh.address(branch.phone) == mesh.address(node);
        let answers = is_party || status.light.is_none();
        statuses.push(if answers { mesh.payment(node, &branch.paid.id).await } else { None });
    }
    let winner = statuses.iter().position(|told| told.is_some_and(|told| told.verdict == Verdict::Applied));
    let has_account = mesh.plan.nodes[node].account.is_some();
    Some(Holds {
        blocks: status.blocks,
        provisional: status.provisional,
        digest: status.digest,
        balance: if has_account { mesh.account(node, node).await.map(|account| account.balance) } else { None },
        winner,
        is_final: winner.and_then(|winner| statuses[winner]).is_some_and(|told| told.is_final),
        has_proof: statuses.iter().flatten().count() == 2,
    })
}

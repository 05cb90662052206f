//! The simulator's page: what a visitor can do to a running mesh. What she sees of it is in `view`.

mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kestrel_node::api::{Problem, Site};
use kestrel_sim::mesh::{Cut, Mesh};
use kestrel_sim::plan::Role;
use kestrel_sim::stage::Branch;
use serde::Deserialize;
use tokio::sync::Mutex;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// On real links agreement spreads in a blink. With this on each hop, one can watch it.
const SLOW_MS: u64 = 700;

struct Sim {
    mesh: Arc<Mesh>,
    /// The links that are cut. Each has a cut of its own, so that each can be healed alone.
    cuts: Mutex<BTreeMap<usize, Cut>>,
    is_slow: Mutex<bool>,
    spend: Mutex<Spend>,
}

/// The latest double spend.
#[derive(Clone)]
enum Spend {
    None,
    Staging,
    /// `was_known` says that the cheat had been exposed before.
    Staged {
        branches: Box<[Branch; 2]>,
        was_known: bool,
    },
    Failed(String),
}

/// The page and its calls, for a mesh that runs on this machine and has no cuts.
pub fn site(mesh: Arc<Mesh>) -> Site {
    let sim = Arc::new(Sim { mesh, cuts: Mutex::default(), is_slow: Mutex::default(), spend: Mutex::new(Spend::None) });
    let calls = OpenApiRouter::new()
        .routes(routes!(view::look))
        .routes(routes!(switch_links))
        .routes(routes!(switch_pace))
        .routes(routes!(switch_node))
        .routes(routes!(double_spend));
    crate::page("sim").merge(Site { calls: calls.with_state(sim), ..Site::default() })
}

/// The link to a node's wallet, or to the ledger's console.
pub fn page_of(mesh: &Mesh, node: usize) -> Option<String> {
    Some(crate::link(mesh.api(node), &mesh.token(node)?))
}

#[derive(Deserialize, ToSchema)]
struct LinkSwitch {
    /// By their place in the mesh's list.
    links: Vec<usize>,
    cut: bool,
}

/// Cut or heal links
#[utoipa::path(put, path = "/v1/links", responses((status = 204, description = "Done")))]
async fn switch_links(State(sim): State<Arc<Sim>>, Json(switch): Json<LinkSwitch>) -> Result<StatusCode, Problem> {
    if switch.links.iter().any(|&link| link >= sim.mesh.plan.links.len()) {
        return Err(Problem::new(StatusCode::NOT_FOUND, "there is no such link"));
    }
    sim.switch(switch.links, switch.cut).await;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, ToSchema)]
struct PaceSwitch {
    slow: bool,
}

/// Add a delay to every link, or take it away
#[utoipa::path(put, path = "/v1/pace", responses((status = 204, description = "Done")))]
async fn switch_pace(State(sim): State<Arc<Sim>>, Json(switch): Json<PaceSwitch>) -> StatusCode {
    sim.slow_down(switch.slow).await;
    StatusCode::NO_CONTENT
}

#[derive(Deserialize, ToSchema)]
struct NodeSwitch {
    running: bool,
}

/// Kill a node with SIGKILL, or start it again from its disk
#[utoipa::path(put, path = "/v1/nodes/{node}", responses((status = 204, description = "Done")))]
async fn switch_node(
    State(sim): State<Arc<Sim>>,
    Path(node): Path<usize>,
    Json(NodeSwitch { running }): Json<NodeSwitch>,
) -> Result<StatusCode, Problem> {
    if node >= sim.mesh.plan.nodes.len() {
        return Err(Problem::new(StatusCode::NOT_FOUND, "there is no such node"));
    }
    let done = if running { sim.mesh.restart(node) } else { sim.mesh.kill(node) };
    done.map_err(|error| Problem::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    Ok(StatusCode::NO_CONTENT)
}

/// Heal everything, give a cheat money, cut the valleys off, slow the links, and have him spend it in two of them
#[utoipa::path(post, path = "/v1/double-spend", responses(
    (status = 202, description = "It has begun, and the mesh's `spend` tells how it goes"),
    (status = 409, description = "One is being staged, or this mesh has no cheat"),
))]
async fn double_spend(State(sim): State<Arc<Sim>>) -> Result<StatusCode, Problem> {
    let cheat = sim.cheat().ok_or_else(|| Problem::new(StatusCode::CONFLICT, "this mesh has no cheat"))?;
    if let Spend::Staging = std::mem::replace(&mut *sim.spend.lock().await, Spend::Staging) {
        return Err(Problem::new(StatusCode::CONFLICT, "a double spend is being staged already"));
    }
    // A task of its own, so that a page that is closed leaves nothing half done.
    tokio::spawn(async move {
        let outcome = match sim.stage(cheat).await {
            Ok(staged) => staged,
            Err(error) => Spend::Failed(format!("{error:#}")),
        };
        *sim.spend.lock().await = outcome;
    });
    Ok(StatusCode::ACCEPTED)
}

impl Sim {
    /// The first phone of the last cheat. The story has exposed the first cheat, whose payments would fool nobody.
    fn cheat(&self) -> Option<usize> {
        let last_phone = self.mesh.plan.all(|node| node.role == Role::Cheat).pop()?;
        self.mesh.plan.twin(last_phone)
    }

    async fn switch(&self, links: impl IntoIterator<Item = usize>, cut: bool) {
        let cuts = &mut *self.cuts.lock().await;
        for link in links {
            let [a, b] = self.mesh.plan.links[link].ends;
            if cut {
                cuts.entry(link).or_insert_with(|| self.mesh.cut(|from, to| [[a, b], [b, a]].contains(&[from, to])));
            } else if let Some(cut) = cuts.remove(&link) {
                self.mesh.heal(cut);
            }
        }
    }

    async fn slow_down(&self, slow: bool) {
        let is_slow = &mut *self.is_slow.lock().await;
        self.mesh.slow_down(if slow { SLOW_MS } else { 0 });
        *is_slow = slow;
    }

    async fn stage(&self, cheat: usize) -> anyhow::Result<Spend> {
        let plan = &self.mesh.plan;
        self.switch(0..plan.links.len(), false).await;
        self.slow_down(false).await;
        self.mesh.heal_all()?;
        self.mesh.fund(cheat).await?;
        let was_known = self.mesh.account(cheat, cheat).await.is_some_and(|account| account.forked);
        let valleys = |link: usize| plan.links[link].ends.map(|node| plan.nodes[node].valley);
        self.switch((0..plan.links.len()).filter(|&link| valleys(link)[0] != valleys(link)[1]), true).await;
        self.slow_down(true).await;
        Ok(Spend::Staged { branches: Box::new(self.mesh.double_spend(cheat).await?), was_known })
    }
}

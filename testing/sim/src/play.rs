//! One run of a scenario on a mesh that has started: settle, pay under faults, heal, settle, and ask.

use std::sync::Arc;

use anyhow::{Context, Result};

use crate::faults::{self, Step};
use crate::load::People;
use crate::mesh::Mesh;
use crate::scenario::Scenario;
use crate::{report, story};

/// `begin` is called as the load and the timeline start.
pub(crate) async fn play(
    mesh: &Arc<Mesh>,
    scenario: &Scenario,
    steps: Vec<Step>,
    seed: u64,
    begin: impl FnOnce(),
) -> Result<()> {
    let say = |line: &str| println!("{line}");
    mesh.settle(scenario.settle_seconds).await.context("before the first payment")?;
    let before = mesh.carried();
    if scenario.story {
        story::tell(mesh, &say).await?;
    } else {
        say(&format!("The grants are settled after {:.1} s. Paying for {} s.", mesh.history.now(), scenario.seconds));
        let people = People::new(mesh);
        begin();
        let busy = async {
            tokio::join!(people.pay(&scenario.load, scenario.seconds, seed), faults::inflict(mesh, steps, say))
        };
        let settled = async {
            busy.await;
            mesh.notice_deaths();
            mesh.heal_all()?;
            let began = mesh.history.now();
            mesh.settle(scenario.settle_seconds).await?;
            say(&format!("Settled {:.1} s after the last answer and the last fault.", mesh.history.now() - began));
            anyhow::Ok(())
        };
        tokio::select! { outcome = settled => outcome?, () = people.clone().ask_around(seed) => {} }
        people.finish(report::PATIENCE_SECONDS).await;
    }
    mesh.record_traffic(&before);
    mesh.ask_last_questions().await;
    Ok(())
}

pub(crate) fn runtime() -> Result<tokio::runtime::Runtime> {
    let workers = std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 8));
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?)
}

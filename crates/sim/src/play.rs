//! One run of a scenario on a mesh that has started: settle, pay under faults, heal, settle, and ask.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::{Context, Result};
use tokio::task::block_in_place;

use crate::client::sleep;
use crate::faults::{self, Step};
use crate::history::Event;
use crate::load::Clients;
use crate::mesh::{Mesh, UsageMeter};
use crate::scenario::Scenario;
use crate::{aimed, report, story};

const SECONDS_BETWEEN_SAMPLES: f64 = 1.0;

/// `begin` is called as the load and the timeline start.
pub(crate) async fn play(mesh: &Arc<Mesh>, scenario: &Scenario, steps: Vec<Step>, begin: impl FnOnce()) -> Result<()> {
    let ready = match scenario.backlog {
        Some(_) => mesh.await_blocks(0, scenario.settle_seconds).await,
        None => mesh.settle(scenario.settle_seconds).await,
    };
    ready.context("before the first payment")?;
    let (before, clients) = (mesh.carried(), Clients::new(mesh));
    if scenario.story {
        story::tell(mesh, &|line| println!("{line}")).await?;
    } else {
        println!("The mesh is ready after {:.1} s. Paying for {} s.", mesh.history.now(), scenario.seconds);
        begin();
        let mut meter = block_in_place(|| UsageMeter::start(mesh));
        let outcome = tokio::select! {
            outcome = pay_and_settle(mesh, scenario, steps, &clients) => outcome,
            () = clients.clone().ask_around() => Ok(()),
            () = measure(&mut meter) => Ok(()),
        };
        block_in_place(|| meter.record());
        if outcome.is_err() {
            // The figures of a run that failed are wanted too.
            mesh.record_traffic(&before);
            let tell = |mesh: Arc<Mesh>, node| async move { mesh.record(node, Event::Status(mesh.status(node).await)) };
            mesh.ask_each(mesh.here(), tell).await;
            return outcome;
        }
        clients.finish(report::PATIENCE_SECONDS).await;
    }
    mesh.record_traffic(&before);
    mesh.history.record("", Event::Settled);
    clients.ask_last_questions().await;
    Ok(())
}

async fn pay_and_settle(mesh: &Arc<Mesh>, scenario: &Scenario, steps: Vec<Step>, clients: &Arc<Clients>) -> Result<()> {
    let is_over = Arc::new(AtomicBool::new(false));
    // People pay on until every node holds the backlog. That time comes off the limit for settling.
    let overtime = async {
        tokio::join!(mesh.open_links(0.3), sleep(scenario.seconds));
        let (began, blocks) = (mesh.history.now(), scenario.backlog.as_ref().map(|_| mesh.forged.blocks));
        let merged = async { mesh.await_blocks(blocks?, scenario.settle_seconds).await.err() }.await;
        is_over.store(true, SeqCst);
        merged.map_or(Ok(mesh.history.now() - began), Err)
    };
    let aimed = Vec::from_iter(scenario.aimed.iter().map(|aim| aim.get_ref().clone()));
    let (overtime, missed, paid, (), ()) = tokio::join!(
        overtime,
        aimed::strike(mesh, &aimed, 0.0, mesh.seed, &is_over),
        clients.pay(&scenario.load, scenario.seconds, &is_over),
        faults::inflict(mesh, steps),
        clients.hold_to(scenario.load.must_be_final),
    );
    paid.and(missed)?.into_iter().for_each(|what| mesh.history.record("", Event::Trouble { what }));
    mesh.notice_deaths();
    mesh.heal_all()?;
    let began = mesh.history.now();
    mesh.settle(scenario.settle_seconds - overtime?).await?;
    mesh.history.record("", Event::AtRest);
    println!("Settled {:.1} s after the last answer and the last fault.", mesh.history.now() - began);
    Ok(())
}

/// Samples every process, and records their usage each minute, until it is dropped.
async fn measure(meter: &mut UsageMeter<'_>) {
    loop {
        sleep(SECONDS_BETWEEN_SAMPLES).await;
        block_in_place(|| if meter.seconds() >= 60.0 { meter.record() } else { meter.sample() });
    }
}

pub(crate) fn runtime() -> Result<tokio::runtime::Runtime> {
    let workers = std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 8));
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?)
}

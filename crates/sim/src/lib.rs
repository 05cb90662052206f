//! `kestrel sim`: a whole mesh of real processes on shaped links, under load and faults, held to the promises.
//!
//! This crate was written from the promises and the contract alone. It shares no code with the system that it checks,
//! and knows it only as a binary to run and an HTTP API to call.
//!
//! A [`scenario`] gives a [`plan`], from which a [`mesh::Mesh`] is started. All that clients send to it and are told
//! goes into a [`history`]. When it has settled and stopped, [`check`] judges that record, whoever made it.

// Unlike the standard ones, these do not panic once their reader has gone, as `head` soon has.
#[macro_use(eprintln, println)]
extern crate anstream;

mod aimed;
pub mod check;
mod client;
mod contacts;
mod faults;
mod grants;
pub mod history;
mod hosts;
mod load;
mod machine;
pub mod mesh;
pub mod plan;
mod play;
mod relay;
mod report;
pub mod scenario;
mod settle;
pub mod shape;
mod source;
mod spread;
pub mod stage;
mod story;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};

use crate::history::Event;
use crate::mesh::Mesh;
use crate::play::{play, runtime};
use crate::report::judge;
use crate::scenario::Scenario;
use crate::source::{BUILT_IN, Source};

/// Starts a ledger, gateways and phones, loads them, lets them settle, and checks the promises.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A built-in scenario's name, or a TOML file [default: story, or steady if a size is given]
    scenario: Option<String>,
    /// Run this many phones, whatever the scenario says
    #[arg(long, value_name = "N")]
    phones: Option<usize>,
    /// Only so many of the phones are full nodes, and the rest are light wallets
    #[arg(long, value_name = "N")]
    full_nodes: Option<usize>,
    /// Run this many gateways
    #[arg(long, value_name = "N")]
    gateways: Option<usize>,
    /// Pay for this long; the timeline of faults is stretched to fit
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// Make this many payments a second
    #[arg(long, value_name = "N")]
    rate: Option<u16>,
    /// Draws the links, the load and the faults [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Keep the history, dumps, postings, logs and disks in this empty folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
    /// Run this `kestrel` binary instead of the present one
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Run nothing, and check the record in this folder
    #[arg(long, value_name = "DIR", conflicts_with_all = ["scenario", "out"])]
    check: Option<PathBuf>,
    #[command(flatten)]
    hosts: hosts::Args,
    /// List the built-in scenarios
    #[arg(long, exclusive = true)]
    list: bool,
}

/// Runs the command. Fails if a promise broke. If all held, `afterwards` gets the stopped mesh, and may start it again.
pub fn run(args: Args, afterwards: impl FnOnce(Arc<Mesh>) -> Result<()>) -> Result<()> {
    if args.list {
        for (name, _) in BUILT_IN {
            println!("{name:<16}{}", Source::find(name)?.plan(0, |_| {})?.0.about);
        }
        return Ok(());
    }
    if let Some(folder) = &args.check {
        return judge(folder, args.json);
    }
    let is_sized = args.phones.or(args.gateways).is_some() || args.seconds.is_some() || args.rate.is_some();
    let name = args.scenario.as_deref().unwrap_or(if is_sized { "steady" } else { "story" });
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let (scenario, plan) = Source::find(name)?.plan(seed, |scenario| args.adjust(scenario))?;
    let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;

    if args.hosts.are_given() {
        return hosts::run(&args, &binary, scenario, plan, seed);
    }

    let steps = faults::timeline(&scenario, &plan, seed)?;
    let scratch = tempfile::Builder::new().prefix("kestrel-sim-").tempdir()?;
    let folder = args.out.clone().unwrap_or_else(|| scratch.path().to_owned());
    println!(
        "Scenario {name}, seed {seed}: {} processes and four notaries, {} links.",
        plan.nodes.len(),
        plan.links.len()
    );
    let runtime = runtime()?;
    let played = runtime.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mesh = Arc::new(Mesh::start(&binary, &folder, plan, scenario.load.grant.into(), seed)?);
        tokio::select! {
            outcome = play(&mesh, &scenario, steps, || {}) => {
                if let Err(error) = outcome {
                    mesh.history.record("", Event::Trouble { what: format!("{error:#}") });
                }
                anyhow::Ok(Some(mesh))
            }
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    });
    // Ends every client, so that nothing is asked of a node that is stopping.
    drop(runtime);
    let Some(mesh) = played? else { bail!("interrupted") };
    let outcome = mesh.stop().and_then(|()| judge(&folder, args.json));
    if outcome.is_err() && args.out.is_none() {
        let _ = scratch.keep();
    }
    outcome
        .with_context(|| format!("scenario {name} failed with seed {seed}; its record is in {}", folder.display()))?;
    afterwards(mesh)
}

impl Args {
    fn adjust(&self, scenario: &mut Scenario) {
        let topology = &mut scenario.topology;
        topology.phones = self.phones.unwrap_or(topology.phones);
        topology.full_nodes = self.full_nodes.or(topology.full_nodes);
        topology.gateways = self.gateways.unwrap_or(topology.gateways);
        scenario.load.rate = self.rate.map_or(scenario.load.rate, f64::from);
        if let Some(seconds) = self.seconds {
            scenario.stretch(seconds.into());
        }
    }
}

/// No lock here guards an invariant that a panic could leave half made.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

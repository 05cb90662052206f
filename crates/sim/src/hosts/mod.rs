//! One scenario on many machines. Each runs a [`share`] of the nodes, and one more, the [`driver`], is every client.
//!
//! All lay out the same plan from the same seed, so little has to be said between them. The driver tells the time and
//! how far the run has come, and each share answers with its news. The record is the driver's alone: it is on one
//! clock, and no machine that fails can take any of it along.

mod driver;
mod forge;
mod share;

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::faults::{self, Step};
use crate::history::Entry;
use crate::mesh::{Mesh, Site};
use crate::plan::Plan;
use crate::scenario::{Action, Scenario};

/// The flags for a run on many machines.
#[derive(Debug, clap::Args)]
#[group(id = "many")]
#[command(next_help_heading = "On many machines")]
pub(crate) struct Args {
    /// Run nothing, and forge the scenario's network in this empty folder, to be copied to every machine
    #[arg(long, value_name = "DIR", conflicts_with_all = ["hosts", "out"])]
    forge: Option<PathBuf>,
    /// The machines that run the nodes, which take the ports after PORT. Without --share, be their clients
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires_all = ["forged", "seed", "out"])]
    hosts: Vec<String>,
    /// Run the nodes of this host, counted from 1. After a power cut, run it again with the same --out
    #[arg(long, value_name = "K", requires = "hosts")]
    share: Option<usize>,
    /// The copy of what --forge made
    #[arg(long, value_name = "DIR", requires = "hosts")]
    forged: Option<PathBuf>,
}

impl Args {
    pub fn are_given(&self) -> bool {
        self.forge.is_some() || !self.hosts.is_empty()
    }
}

/// One machine, and the nodes that it runs.
#[derive(Clone, Debug)]
struct Host {
    address: SocketAddr,
    nodes: Vec<usize>,
}

/// How far a run has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Stage {
    Starting,
    /// The timeline began at this time.
    Paying(f64),
    Over,
    /// The driver has all that it needs from this share.
    Collected,
}

/// What the driver tells a share, several times a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tick {
    /// A hash of all that the machines must agree on.
    run: String,
    now: f64,
    stage: Stage,
    /// The share's start that the driver has recorded. No node runs before then.
    start: Option<u64>,
    /// How many entries of that start the driver has.
    entries: usize,
    /// The hash of the tokens that it has.
    tokens: String,
}

/// What a share answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct News {
    /// Drawn anew each time that the share starts.
    start: u64,
    /// Whether it found no disks.
    is_new: bool,
    /// Its nodes' tokens, if they have changed.
    tokens: Option<Vec<Option<String>>>,
    /// What only it can see: trouble, traffic and dumps.
    entries: Vec<Entry>,
    is_stopped: bool,
}

/// Forges, runs a share, or drives.
pub(crate) fn run(args: &crate::Args, binary: &Path, scenario: Scenario, plan: Plan, seed: u64) -> Result<()> {
    let (many, grant) = (&args.hosts, scenario.load.grant.into());
    let steps = faults::timeline(&scenario, &plan, seed)?;
    let is_possible = |step: &Step| matches!(step.fault.action, Action::Cut | Action::DoubleSpend);
    let aimed = Vec::from_iter(scenario.aimed.iter().map(|aim| aim.get_ref().clone()));
    let only_pauses = aimed.iter().flat_map(|aim| &aim.strikes).all(|strike| strike.actions == [Action::Pause]);
    ensure!(plan.postgres.is_none(), "`postgres` runs on one machine only");
    ensure!(
        !scenario.story && steps.iter().all(is_possible) && only_pauses,
        "on many machines the timeline may only `cut` and `double-spend`, and aimed faults `pause`: other faults are done to the machines"
    );
    if let Some(folder) = &many.forge {
        return forge::settled(binary, folder, &plan, grant, seed);
    }
    let (forged, folder) = many.forged.clone().zip(args.out.as_ref()).context("--forged and --out are needed")?;
    let hosts = deal(&many.hosts, &plan, &scenario.topology.apart)?;
    let own = many.share.map(|share| hosts.get(share.wrapping_sub(1)).context("--share names no host")).transpose()?;
    let (mut sockets, mut here) = (vec![hosts[0].address; plan.nodes.len()], vec![false; plan.nodes.len()]);
    for host in &hosts {
        for (&node, port) in host.nodes.iter().zip(host.address.port() + 1..) {
            sockets[node] = SocketAddr::new(host.address.ip(), port);
            here[node] = own.is_some_and(|own| own.address == host.address);
        }
    }
    let network = std::fs::read_to_string(forged.join("forged/network.json")).context("reading --forged")?;
    let run = blake3::hash(format!("{network}{scenario:?}{seed}{:?}", many.hosts).as_bytes()).to_string();
    let site = Site { forged, sockets, here };
    let lay_out = || Mesh::lay_out(binary, folder, plan, grant, seed, &site);
    if let Some(host) = own {
        return share::run(folder, lay_out, host.address, run, steps, aimed);
    }
    crate::machine::empty_folder(folder)?;
    std::fs::copy(site.forged.join(crate::check::record::BEFORE), folder.join(crate::check::record::BEFORE))?;
    driver::run(lay_out()?, hosts, &run, &scenario, steps)?;
    crate::report::judge(folder, args.json)
}

/// The targets that stand apart get the first hosts. The rest are dealt out in turn, so that neighbours, and with them
/// a phone and its witness, are on different machines.
fn deal(names: &[String], plan: &Plan, apart: &[String]) -> Result<Vec<Host>> {
    ensure!(names.len() > apart.len(), "this scenario needs at least {} hosts", apart.len() + 1);
    let mut hosts = Vec::new();
    for name in names {
        let address = name.to_socket_addrs().with_context(|| format!("finding {name}"))?.find(SocketAddr::is_ipv4);
        hosts.push(Host { address: address.with_context(|| format!("{name} has no IPv4 address"))?, nodes: vec![] });
    }
    let (apart, mut turn) = (apart.iter().map(|target| plan.select(target)).collect::<Result<Vec<_>>>()?, 0);
    for node in 0..plan.nodes.len() {
        let host = apart.iter().position(|nodes| nodes.contains(&node)).unwrap_or_else(|| {
            turn += 1;
            apart.len() + (turn - 1) % (names.len() - apart.len())
        });
        hosts[host].nodes.push(node);
    }
    let fits = |host: &Host| usize::from(host.address.port()) + host.nodes.len() < usize::from(u16::MAX);
    ensure!(hosts.iter().all(fits), "a host has too few ports after its own");
    Ok(hosts)
}

fn hash_of(tokens: &[Option<String>]) -> String {
    blake3::hash(format!("{tokens:?}").as_bytes()).to_string()
}

/// Whether a name that came over the network is that of a dump or the postings, inside the record's folder.
fn is_export(file: &str) -> bool {
    let stem = file.strip_prefix("dumps/").unwrap_or(file).strip_suffix(".csv");
    stem.is_some_and(|stem| stem.bytes().all(|byte| byte.is_ascii_alphanumeric()))
}

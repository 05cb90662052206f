//! A running mesh of real processes, and all that can be done to it.

mod database;
mod disks;
mod export;
mod forge;
mod network;
mod notaries;
mod processes;
mod suspend;
mod usage;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use anyhow::{Result, ensure};
use rayon::prelude::*;

use self::database::Database;
pub(crate) use self::disks::{Disk, DiskImage, MOST_IMAGES};
pub(crate) use self::forge::{Forged, forge};
pub use self::network::Cut;
use self::network::Network;
pub(crate) use self::notaries::{NOTARIES, Notaries};
pub(crate) use self::usage::UsageMeter;
use crate::history::{Event, Recorder};
use crate::locked;
use crate::machine::{self, Launcher};
use crate::plan::{Link, Plan};
use crate::relay::Relays;

/// A ledger, gateways and phones, with shaped links between them. Dropping it ends every process.
///
/// Nodes and links are known by their place in the [`Plan`]. Methods that touch processes or disks block briefly.
pub struct Mesh {
    /// The map.
    pub plan: Plan,
    /// Where every call and every fault is written.
    pub history: Recorder,
    /// The cents that each account started with.
    pub grant: u64,
    pub(crate) http: reqwest::Client,
    pub(crate) keys_used: AtomicUsize,
    pub(crate) folder: PathBuf,
    pub(crate) seed: u64,
    /// By account number.
    pub(crate) addresses: Vec<String>,
    pub(crate) forged: Forged,
    /// What `kestrel forge` wrote.
    pub(crate) forge_folder: PathBuf,
    /// With a backlog, every link is down until the load begins.
    first_cut: Option<Cut>,
    devices: Vec<Device>,
    network: Mutex<Network>,
    pub(crate) images: Mutex<Vec<DiskImage>>,
    copies: AtomicUsize,
    relays: Relays,
    launcher: Launcher,
    clocks: Option<suspend::Clocks>,
    /// Whether the ledger has been given an old database on purpose, which it then rightly logs.
    pub(crate) was_taken_back: AtomicBool,
    pub(crate) database: Option<Database>,
    notaries: Option<Notaries>,
}

/// Where the nodes of a mesh are, seen from one machine.
pub(crate) struct Site {
    /// The folder that [`forge()`] filled.
    pub forged: PathBuf,
    pub sockets: Vec<SocketAddr>,
    /// Which nodes run on this machine.
    pub here: Vec<bool>,
}

struct Device {
    address: String,
    /// UDP for links, and TCP for the API.
    socket: SocketAddr,
    is_here: bool,
    /// Of a node on another machine.
    token: Mutex<Option<String>>,
    process: Mutex<Option<Child>>,
    disks_lost: AtomicUsize,
}

impl Mesh {
    /// Forges a network in an empty folder, with a grant for each account, and starts every process.
    pub fn start(binary: &Path, folder: &Path, plan: Plan, grant: u64, seed: u64) -> Result<Self> {
        forge(binary, folder, &plan, grant, seed)?;
        let sockets = machine::free_addresses(plan.nodes.len())?;
        let site = Site { forged: folder.to_owned(), here: vec![true; sockets.len()], sockets };
        let mut mesh = Self::lay_out(binary, folder, plan, grant, seed, &site)?;
        mesh.database = mesh.plan.postgres.as_deref().map(Database::start).transpose()?;
        if let Some(database) = &mesh.database {
            let mut create = mesh.launcher.command("create-ledger");
            machine::output(create.arg("--network").arg(mesh.network_file()).args(["--database", &database.url]))?;
        }
        mesh.start_notaries()?;
        mesh.here().into_par_iter().try_for_each(|node| mesh.install(node).and_then(|()| mesh.restart(node)))?;
        Ok(mesh)
    }

    /// Opens the history, and the links that this machine's nodes dial. It starts no node.
    pub(crate) fn lay_out(
        binary: &Path,
        folder: &Path,
        plan: Plan,
        grant: u64,
        seed: u64,
        site: &Site,
    ) -> Result<Self> {
        machine::raise_open_file_limit();
        for part in ["data", "logs", "dumps"] {
            fs::create_dir_all(folder.join(part))?;
        }
        let (Site { sockets, here, .. }, forged) = (site, site.forged.join("forged"));
        let addresses = forge::addresses(&forged)?;
        ensure!(addresses.len() == plan.accounts + 1, "{} was forged for another scenario", forged.display());
        let dials = |link: &Link| here[link.ends[0]].then(|| (sockets[link.ends[1]], link.profile));
        let links: Vec<_> = plan.links.iter().map(dials).collect();
        let own = sockets[here.iter().position(|&is_here| is_here).unwrap_or(0)].ip();
        let devices = plan.nodes.iter().zip(sockets).zip(here).map(|((node, &socket), &is_here)| Device {
            address: node.account.and_then(|number| addresses.get(number)).cloned().unwrap_or_default(),
            socket,
            is_here,
            token: Mutex::new(None),
            process: Mutex::new(None),
            disks_lost: AtomicUsize::new(0),
        });
        // Each kept connection is an open file, and a process may have few more than it has nodes.
        let idle = if sockets.len() > 4000 { 1 } else { 2 };
        let mut mesh = Self {
            history: Recorder::create(folder)?,
            grant,
            http: reqwest::Client::builder().no_proxy().pool_max_idle_per_host(idle).build()?,
            keys_used: AtomicUsize::new(0),
            folder: folder.to_owned(),
            seed,
            devices: devices.collect(),
            addresses,
            forged: Forged::read(&site.forged)?,
            forge_folder: forged,
            first_cut: None,
            database: None,
            notaries: None,
            was_taken_back: AtomicBool::new(false),
            network: Mutex::new(Network::whole(sockets.len())),
            images: Mutex::default(),
            copies: AtomicUsize::new(0),
            relays: Relays::start(own, &links, seed)?,
            launcher: Launcher::new(binary, plan.nodes.len())?,
            clocks: if plan.suspends { Some(suspend::Clocks::build(&folder.join("clocks"))?) } else { None },
            plan,
        };
        if here[Plan::LEDGER] {
            mesh.notaries = Some(Notaries::appoint(&mesh.launcher, &mesh.forge_folder, mesh.plan.notary_link, seed)?);
        }
        for (node, planned) in mesh.plan.nodes.iter().enumerate() {
            mesh.record(
                node,
                Event::Node { role: planned.role, address: mesh.address(node).to_owned(), light: planned.light },
            );
            if planned.is_newcomer() {
                mesh.note_lost_disk(node, Disk::Main, true);
                mesh.record(node, Event::NoExcuse);
            }
        }
        mesh.first_cut = mesh.plan.backlog.is_some().then(|| mesh.cut(|_, _| true));
        Ok(mesh)
    }

    /// The nodes that run on this machine.
    pub(crate) fn here(&self) -> Vec<usize> {
        (0..self.devices.len()).filter(|&node| self.devices[node].is_here).collect()
    }

    /// Such as `phone-7`.
    pub fn name(&self, node: usize) -> &str {
        &self.plan.nodes[node].name
    }

    /// The node's account; empty for the ledger.
    pub fn address(&self, node: usize) -> &str {
        &self.devices[node].address
    }

    /// Where the node serves HTTP.
    pub fn api(&self, node: usize) -> SocketAddr {
        self.devices[node].socket
    }

    /// The node's API token, once it has written one.
    pub fn token(&self, node: usize) -> Option<String> {
        if !self.devices[node].is_here {
            return locked(&self.devices[node].token).clone();
        }
        Some(fs::read_to_string(self.disk(node, Disk::Main).join("api-token")).ok()?.trim().to_owned())
    }

    /// A `kestrel` command on the node's data folder.
    pub(crate) fn command_on(&self, subcommand: &str, node: usize) -> Command {
        let mut command = self.launcher.command(subcommand);
        command.arg("--data").arg(self.disk(node, Disk::Main));
        command
    }

    pub(crate) fn network_file(&self) -> PathBuf {
        self.forge_folder.join("network.json")
    }

    fn key_file(&self, node: usize) -> PathBuf {
        let name = self.plan.nodes[node].account.map_or("ledger.key".into(), |number| format!("{number}.key"));
        self.forge_folder.join("keys").join(name)
    }

    /// The flag that names the ledgers' database, if this node is one of them.
    fn database_flag(&self, node: usize) -> impl Iterator<Item = &str> {
        let database = self.database.as_ref().filter(|_| self.plan.nodes[node].account.is_none());
        database.into_iter().flat_map(|database| ["--database", &database.url])
    }

    pub(crate) fn record(&self, node: usize, event: Event) {
        self.history.record(self.name(node), event);
    }
}

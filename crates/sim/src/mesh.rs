//! A running mesh of real processes, and all that can be done to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs::{self, OpenOptions};
use std::mem::replace;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};

use crate::check::record::{BEFORE, DUMP, POSTINGS};
use crate::history::{Event, Reach, Recorder};
use crate::host::{self, Launcher};
use crate::locked;
use crate::plan::{Link, Plan, Role};
use crate::relay::Relays;

/// The disks that the first crashes leave are kept, and checked at the end.
pub(crate) const MOST_WRECKS: usize = 24;
const STOP_WITHIN: Duration = Duration::from_secs(60);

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
    forged: PathBuf,
    devices: Vec<Device>,
    network: Mutex<Network>,
    pub(crate) wrecks: Mutex<Vec<Wreck>>,
    copies: AtomicUsize,
    relays: Relays,
    launcher: Launcher,
}

/// Where the nodes of a mesh are, seen from one machine.
pub(crate) struct Site {
    /// The folder that [`forge`] filled.
    pub forged: PathBuf,
    pub sockets: Vec<SocketAddr>,
    /// Which nodes run on this machine.
    pub here: Vec<bool>,
}

/// A copy of the disk that a crash left.
pub(crate) struct Wreck {
    pub node: usize,
    pub disk: PathBuf,
    /// After a power cut, a time when the node was still down.
    pub down_at: Option<f64>,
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

struct Network {
    running: Vec<bool>,
    reach: Vec<Reach>,
    /// The (link, direction) pairs that each cut closes. Cuts may overlap.
    cuts: BTreeMap<Cut, Vec<(usize, usize)>>,
    cuts_made: u64,
}

/// Names a cut, so that it can be healed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut(u64);

/// Which of a node's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Its data folder.
    Main,
    /// The ledger's second copy of its log.
    Mirror,
}

impl Mesh {
    /// Forges a network in an empty folder, with a grant for each account, and starts every process.
    pub fn start(binary: &Path, folder: &Path, plan: Plan, grant: u64, seed: u64) -> Result<Self> {
        forge(binary, folder, &plan, grant)?;
        let sockets = host::free_addresses(plan.nodes.len())?;
        let site = Site { forged: folder.to_owned(), here: vec![true; sockets.len()], sockets };
        let mesh = Self::lay_out(binary, folder, plan, grant, seed, &site)?;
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
        host::raise_open_file_limit();
        for part in ["data", "logs", "dumps"] {
            fs::create_dir_all(folder.join(part))?;
        }
        let (Site { sockets, here, .. }, forged) = (site, site.forged.join("forged"));
        let addresses: BTreeMap<usize, String> =
            csv::Reader::from_path(forged.join("accounts.csv"))?.deserialize().collect::<Result<_, _>>()?;
        ensure!(addresses.len() == plan.accounts + 1, "{} was forged for another scenario", forged.display());
        let dials = |link: &Link| here[link.ends[0]].then(|| (sockets[link.ends[1]], link.profile));
        let links: Vec<_> = plan.links.iter().map(dials).collect();
        let own = sockets[here.iter().position(|&is_here| is_here).unwrap_or(0)].ip();
        let devices = plan.nodes.iter().zip(sockets).zip(here).map(|((node, &socket), &is_here)| Device {
            address: node.account.and_then(|number| addresses.get(&number)).cloned().unwrap_or_default(),
            socket,
            is_here,
            token: Mutex::new(None),
            process: Mutex::new(None),
            disks_lost: AtomicUsize::new(0),
        });
        let (running, reach) = (vec![true; sockets.len()], vec![Reach::All; sockets.len()]);
        // Each kept connection is an open file, and a process may have few more than it has nodes.
        let idle = if sockets.len() > 4000 { 1 } else { 2 };
        let mesh = Self {
            history: Recorder::create(folder)?,
            grant,
            http: reqwest::Client::builder().no_proxy().pool_max_idle_per_host(idle).build()?,
            keys_used: AtomicUsize::new(0),
            folder: folder.to_owned(),
            forged,
            devices: devices.collect(),
            network: Mutex::new(Network { running, reach, cuts: BTreeMap::new(), cuts_made: 0 }),
            wrecks: Mutex::default(),
            copies: AtomicUsize::new(0),
            relays: Relays::start(own, &links, seed)?,
            launcher: Launcher::new(binary, plan.nodes.len())?,
            plan,
        };
        for (node, planned) in mesh.plan.nodes.iter().enumerate() {
            mesh.record(node, Event::Node { role: planned.role, address: mesh.address(node).to_owned() });
        }
        Ok(mesh)
    }

    /// The nodes that run on this machine.
    pub(crate) fn here(&self) -> Vec<usize> {
        (0..self.devices.len()).filter(|&node| self.devices[node].is_here).collect()
    }

    /// Gives the node the forged history.
    pub(crate) fn install(&self, node: usize) -> Result<()> {
        let forged = self.forged.join(if node == Plan::LEDGER { "ledger" } else { "all" });
        host::replace_folder(&self.disk(node, Disk::Main), Some(&forged))
    }

    /// Notes whether these nodes of another machine run, and the tokens of those that do.
    pub(crate) fn hear_of(&self, nodes: &[usize], tokens: Option<&[Option<String>]>) {
        let network = &mut *locked(&self.network);
        let changed =
            nodes.iter().filter(|&&node| replace(&mut network.running[node], tokens.is_some()) != tokens.is_some());
        if changed.count() > 0 {
            self.record_reach(network);
        }
        for (place, &node) in nodes.iter().enumerate() {
            *locked(&self.devices[node].token) = tokens.and_then(|tokens| tokens.get(place)?.clone());
        }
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

    /// Whom the node can talk to now.
    pub fn reach(&self, node: usize) -> Reach {
        locked(&self.network).reach[node]
    }

    /// Whether the link carries packets from its dialler, and back to it.
    pub fn is_open(&self, link: usize) -> [bool; 2] {
        self.relays.wires[link].open.each_ref().map(|open| open.load(SeqCst))
    }

    /// The bytes that the link has carried from its dialler, and back to it.
    pub fn bytes(&self, link: usize) -> [u64; 2] {
        self.relays.wires[link].bytes.each_ref().map(|bytes| bytes.load(SeqCst))
    }

    /// The bytes so far in each direction of each link.
    pub(crate) fn carried(&self) -> Vec<u64> {
        (0..self.plan.links.len()).flat_map(|link| self.bytes(link)).collect()
    }

    /// Records what this machine's links have carried since `before`.
    pub(crate) fn record_traffic(&self, before: &[u64]) {
        let bytes: Vec<u64> = self.carried().iter().zip(before).map(|(after, before)| after - before).collect();
        let (links, busiest) = (self.plan.links.len(), bytes.iter().copied().max().unwrap_or(0));
        self.history.record("", Event::Traffic { links, bytes: bytes.iter().sum(), busiest });
    }

    /// Changes whenever the node's disk, and with it its memory of idempotency keys, is lost.
    pub(crate) fn disks_lost(&self, node: usize) -> usize {
        self.devices[node].disks_lost.load(SeqCst)
    }

    pub(crate) fn record(&self, node: usize, event: Event) {
        self.history.record(self.name(node), event);
    }

    pub(crate) fn disk(&self, node: usize, disk: Disk) -> PathBuf {
        self.folder.join("data").join(if disk == Disk::Mirror { "mirror" } else { self.name(node) })
    }

    /// Drops every packet for which `closes(sender, receiver)` holds, until the cut is healed.
    pub fn cut(&self, closes: impl Fn(usize, usize) -> bool) -> Cut {
        let lanes = self.plan.links.iter().enumerate().flat_map(|(number, link)| [0, 1].map(|way| (number, way, link)));
        let lanes = lanes.filter(|(_, way, link)| closes(link.ends[*way], link.ends[1 - way]));
        let network = &mut *locked(&self.network);
        network.cuts_made += 1;
        let cut = Cut(network.cuts_made);
        network.cuts.insert(cut, lanes.map(|(number, way, _)| (number, way)).collect());
        self.switch(network);
        self.record_reach(network);
        cut
    }

    /// Cuts these nodes off from all others, both ways.
    pub fn cut_off(&self, nodes: &[usize]) -> Cut {
        self.cut(|from, to| nodes.contains(&from) != nodes.contains(&to))
    }

    /// Undoes a cut. A link that another cut closes too stays closed.
    pub fn heal(&self, cut: Cut) {
        let network = &mut *locked(&self.network);
        network.cuts.remove(&cut);
        self.record_reach(network);
        self.switch(network);
    }

    /// Makes every link take this much longer each way than its profile says.
    pub fn slow_down(&self, milliseconds: u64) {
        self.relays.wires.iter().for_each(|wire| wire.extra_delay_ms.store(milliseconds, SeqCst));
    }

    /// Heals every cut, wakes every paused node, and starts every stopped one.
    pub fn heal_all(&self) -> Result<()> {
        let cuts: Vec<_> = locked(&self.network).cuts.keys().copied().collect();
        cuts.into_iter().for_each(|cut| self.heal(cut));
        self.here().into_iter().try_for_each(|node| self.restart(node))
    }

    fn open_lanes(&self, network: &Network) -> Vec<[bool; 2]> {
        let mut open = vec![[true; 2]; self.plan.links.len()];
        network.cuts.values().flatten().for_each(|&(link, way)| open[link][way] = false);
        open
    }

    fn switch(&self, network: &Network) {
        for (wire, open) in self.relays.wires.iter().zip(self.open_lanes(network)) {
            wire.open.iter().zip(open).for_each(|(switch, open)| switch.store(open, SeqCst));
        }
    }

    fn record_reach(&self, network: &mut Network) {
        let mut nodes = vec![(false, false, true); self.devices.len()];
        for (link, open) in self.plan.links.iter().zip(self.open_lanes(network)) {
            for way in [0, 1] {
                let (is_heard, hears, whole) = &mut nodes[link.ends[way]];
                let awake = network.running[link.ends[1 - way]];
                *is_heard |= awake && open[way];
                *hears |= awake && open[1 - way];
                *whole &= awake && open == [true; 2];
            }
        }
        for (node, state) in nodes.into_iter().enumerate() {
            let reach = match state {
                _ if !network.running[node] => Reach::Down,
                (true, true, true) => Reach::All,
                (true, true, false) => Reach::Some,
                _ => Reach::Alone,
            };
            if replace(&mut network.reach[node], reach) != reach {
                self.record(node, Event::Reach { reach });
            }
        }
    }

    fn set_running(&self, node: usize, running: bool) {
        let network = &mut *locked(&self.network);
        if replace(&mut network.running[node], running) != running {
            self.record_reach(network);
        }
    }

    /// Starts the node if it is stopped, and wakes it if it is paused.
    pub fn restart(&self, node: usize) -> Result<()> {
        let process = &mut *locked(&self.devices[node].process);
        self.set_running(node, true);
        if let Some(child) = process {
            return signal(child, Signal::CONT);
        }
        let (forged, socket) = (&self.forged, self.api(node).to_string());
        let account = self.plan.nodes[node].account;
        let key = account.map_or("ledger.key".into(), |number| format!("{number}.key"));
        let mut command = self.launcher.command(if account.is_some() { "node" } else { "ledger" });
        command.arg("--network").arg(forged.join("network.json")).arg("--key").arg(forged.join("keys").join(key));
        command.arg("--data").arg(self.disk(node, Disk::Main)).args(["--listen", &socket, "--api", &socket]);
        if node == Plan::LEDGER && self.plan.mirror {
            command.arg("--mirror").arg(self.disk(node, Disk::Mirror));
        }
        for (link, wire) in self.plan.links.iter().zip(&self.relays.wires).filter(|(link, _)| link.ends[0] == node) {
            command.arg(if link.ends[1] == Plan::LEDGER { "--ledger" } else { "--peer" }).arg(wire.address.to_string());
        }
        let log = OpenOptions::new().create(true).append(true).open(self.log(node))?;
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        *process = Some(child.with_context(|| format!("starting {}", self.name(node)))?);
        Ok(())
    }

    fn log(&self, node: usize) -> PathBuf {
        self.folder.join("logs").join(format!("{}.log", self.name(node)))
    }

    /// Freezes the node until [`Self::restart`].
    pub fn pause(&self, node: usize) -> Result<()> {
        if let Some(child) = &*locked(&self.devices[node].process) {
            signal(child, Signal::STOP)?;
            self.set_running(node, false);
        }
        Ok(())
    }

    /// Ends the node with SIGKILL.
    pub fn kill(&self, node: usize) -> Result<()> {
        self.crash(node, &mut locked(&self.devices[node].process))
    }

    fn crash(&self, node: usize, process: &mut Option<Child>) -> Result<()> {
        self.notice_death(node, process);
        let Some(mut child) = process.take() else { return Ok(()) };
        child.kill()?;
        child.wait()?;
        self.record(node, Event::Crash);
        self.set_running(node, false);
        // A node that has not yet written its token may have been killed before it had a store to dump.
        if node != Plan::LEDGER && self.token(node).is_some() && locked(&self.wrecks).len() < MOST_WRECKS {
            let wreck = self.copy(node, Disk::Main)?;
            locked(&self.wrecks).push(Wreck { node, disk: wreck, down_at: None });
        }
        Ok(())
    }

    /// Records as trouble every process that has ended by itself, and says whether there was one.
    pub fn notice_deaths(&self) -> bool {
        let devices = self.devices.iter().enumerate();
        devices.filter(|(node, device)| self.notice_death(*node, &mut locked(&device.process))).count() > 0
    }

    fn notice_death(&self, node: usize, process: &mut Option<Child>) -> bool {
        let Some(Ok(Some(status))) = process.as_mut().map(Child::try_wait) else { return false };
        *process = None;
        let log = fs::read_to_string(self.log(node)).unwrap_or_default();
        let last: Vec<_> = log.lines().rev().take(3).collect();
        self.record(
            node,
            Event::Trouble { what: format!("it ended by itself ({status}); its log, last first: {last:?}") },
        );
        self.record(node, Event::Crash);
        self.set_running(node, false);
        true
    }

    fn copy(&self, node: usize, disk: Disk) -> Result<PathBuf> {
        let name = format!("{}-copy-{}", self.name(node), self.copies.fetch_add(1, SeqCst));
        let copy = self.folder.join("data").join(name);
        host::replace_folder(&copy, Some(&self.disk(node, disk)))?;
        Ok(copy)
    }

    /// Copies a disk as it is at one instant, for [`Self::replace_disk`].
    pub fn back_up(&self, node: usize, disk: Disk) -> Result<PathBuf> {
        let process = locked(&self.devices[node].process);
        let running = process.as_ref().filter(|_| self.reach(node) != Reach::Down);
        running.map(|child| signal(child, Signal::STOP)).transpose()?;
        // A thread stops only when its system call returns.
        std::thread::sleep(Duration::from_millis(50));
        let copy = self.copy(node, disk);
        running.map(|child| signal(child, Signal::CONT)).transpose()?;
        copy
    }

    /// Kills the node, and gives it an old copy of its disk, or an empty one.
    pub fn replace_disk(&self, node: usize, disk: Disk, old: Option<&Path>) -> Result<()> {
        let process = &mut *locked(&self.devices[node].process);
        self.crash(node, process)?;
        self.note_lost_disk(node, old.is_none());
        host::replace_folder(&self.disk(node, disk), old)
    }

    pub(crate) fn note_lost_disk(&self, node: usize, empty: bool) {
        self.devices[node].disks_lost.fetch_add(1, SeqCst);
        self.record(node, Event::DiskLost { empty });
    }

    /// Stops every node with SIGTERM, and leaves the dumps and the postings beside the history.
    pub fn stop(&self) -> Result<()> {
        self.notice_deaths();
        let mut processes: Vec<_> = self.devices.iter().map(|device| locked(&device.process)).collect();
        processes.iter().flat_map(|process| &**process).try_for_each(|child| signal(child, Signal::TERM))?;
        let deadline = Instant::now() + STOP_WITHIN;
        for (node, process) in processes.iter_mut().enumerate() {
            let Some(mut child) = process.take() else { continue };
            while child.try_wait()?.is_none() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
            child.kill()?;
            let status = child.wait()?;
            if !status.success() {
                self.record(node, Event::Trouble { what: format!("SIGTERM did not stop it cleanly ({status})") });
            }
        }
        if self.relays.wires.iter().any(|wire| wire.saw_oversize.load(SeqCst)) {
            self.history.record("", Event::Trouble { what: "a datagram did not fit a 1,500-byte MTU".into() });
        }
        self.export()?;
        self.history.finish()
    }

    fn export(&self) -> Result<()> {
        let print = |what, data: &Path| host::output(self.launcher.command(what).arg("--data").arg(data));
        // A thousand equal dumps would fill the disk, so each different one is kept once.
        let files = Mutex::new(BTreeMap::new());
        if self.devices[Plan::LEDGER].is_here {
            let ledger = self.disk(Plan::LEDGER, Disk::Main);
            fs::write(self.folder.join(POSTINGS), print("postings", &ledger)?)?;
            let dump = print("dump", &ledger)?;
            fs::write(self.folder.join(DUMP), &dump)?;
            locked(&files).insert(fingerprint(&dump), DUMP.to_owned());
        }
        let last = |node| (Wreck { node, disk: self.disk(node, Disk::Main), down_at: None }, true);
        let mut disks: Vec<_> = self.here().into_iter().map(last).collect();
        disks.extend(locked(&self.wrecks).drain(..).map(|wreck| (wreck, false)));
        disks.into_par_iter().try_for_each(|(Wreck { node, disk, down_at }, last)| {
            let event = match print("dump", &disk) {
                Ok(dump) => {
                    let (print, mut is_new) = (fingerprint(&dump), false);
                    let name = || {
                        is_new = true;
                        format!("dumps/{print}.csv")
                    };
                    let file = locked(&files).entry(print.clone()).or_insert_with(name).clone();
                    if is_new {
                        fs::write(self.folder.join(&file), dump)?;
                    }
                    Event::Dump { file, last, down_at }
                }
                Err(error) => Event::Trouble { what: format!("{error:#}") },
            };
            self.record(node, event);
            Ok(())
        })
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        // The launcher would end them too, but nobody would wait for them.
        let mut children: Vec<_> = self.devices.iter().filter_map(|device| locked(&device.process).take()).collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

fn signal(child: &Child, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_child(child), signal)?)
}

/// Equal for dumps that have the same rows in any order.
fn fingerprint(dump: &str) -> String {
    let (mut rows, mut hasher) = (dump.lines().collect::<Vec<_>>(), blake3::Hasher::new());
    rows.sort_unstable();
    for row in rows {
        hasher.update(row.as_bytes()).update(b"\n");
    }
    hasher.finalize().to_hex()[..32].to_owned()
}

/// Enrols and funds every account, in an empty folder.
pub(crate) fn forge(binary: &Path, folder: &Path, plan: &Plan, grant: u64) -> Result<()> {
    host::empty_folder(folder)?;
    let launcher = Launcher::new(binary, 1)?;
    let mut trace = String::from("time,side,payer,payee,amount,received\n");
    for account in 1..=plan.accounts {
        writeln!(trace, "0,all,0,{account},{grant},1")?;
    }
    let (grants, forged) = (folder.join("grants.csv"), folder.join("forged"));
    fs::write(&grants, trace)?;
    let live = plan.nodes.iter().filter(|node| node.role != Role::Ledger);
    let keys: BTreeSet<_> = live.filter_map(|node| node.account).map(|number| number.to_string()).collect();
    host::output(launcher.command("forge").arg(grants).arg(&forged).arg("--keys").arg(Vec::from_iter(keys).join(",")))?;
    fs::write(folder.join(BEFORE), host::output(launcher.command("dump").arg("--data").arg(forged.join("all")))?)?;
    Ok(())
}

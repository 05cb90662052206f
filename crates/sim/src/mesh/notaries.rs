//! The ledger's four notaries. They have no clients, so they are not among the nodes that the check judges.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use tokio::task::block_in_place;

use super::Mesh;
use super::processes::signal;
use crate::client::sleep;
use crate::history::Event;
use crate::machine::Launcher;
use crate::relay::Relays;
use crate::scenario::{Action, Fault};
use crate::shape::Profile;
use crate::{locked, machine};

pub(crate) const NOTARIES: usize = 4;
/// Where the ledger looks for the roster, beside the network's file.
const ROSTER: &str = "notaries.json";
/// Where they listen. The roster has the addresses of their relays, if their links are shaped.
const SOCKETS: &str = "notary-sockets.json";

/// Dropping it ends their processes.
pub(crate) struct Notaries {
    sockets: Vec<SocketAddr>,
    processes: [Mutex<Option<Child>>; NOTARIES],
    _relays: Option<Relays>,
}

impl Drop for Notaries {
    fn drop(&mut self) {
        for mut child in self.processes.iter().filter_map(|process| locked(process).take()) {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Notaries {
    /// Has the agency of a forged network appoint them, unless it has already. None is started.
    ///
    /// They listen on loopback, so in a run on many machines they are on the ledger's.
    pub(crate) fn appoint(launcher: &Launcher, forged: &Path, link: Option<Profile>, seed: u64) -> Result<Self> {
        if forged.join(ROSTER).exists() {
            let sockets = serde_json::from_slice(&fs::read(forged.join(SOCKETS))?)?;
            return Ok(Self { sockets, processes: Default::default(), _relays: None });
        }
        let sockets = machine::free_addresses(NOTARIES)?;
        fs::write(forged.join(SOCKETS), serde_json::to_vec(&sockets)?)?;
        let (mut dialled, mut relays) = (sockets.clone(), None);
        if let Some(profile) = link {
            let links = Vec::from_iter(sockets.iter().map(|socket| Some((*socket, profile))));
            let shaped = relays.insert(Relays::start(sockets[0].ip(), &links, seed)?);
            dialled = shaped.wires.iter().map(|wire| wire.address).collect();
        }
        let mut appoint = launcher.command("appoint-notaries");
        appoint.arg(forged.join(ROSTER)).arg("--network").arg(forged.join("network.json"));
        appoint.arg("--key").arg(forged.join("keys/0.key"));
        for (notary, socket) in dialled.iter().enumerate() {
            let mut new_key = launcher.command("key");
            let address = machine::output(new_key.args(["new", "--key"]).arg(key_file(forged, notary)))?;
            appoint.arg(format!("{}@{socket}", address.trim()));
        }
        machine::output(&mut appoint)?;
        Ok(Self { sockets, processes: Default::default(), _relays: relays })
    }
}

impl Mesh {
    /// Does a fault to one notary, counted from 0, and undoes it.
    pub(crate) async fn strike_notary(&self, notary: usize, fault: &Fault) -> Result<()> {
        let disk = self.notary_disk(notary);
        match fault.action {
            Action::Pause => {
                self.signal_notary(notary, Signal::STOP)?;
                sleep(fault.lasts).await;
                return self.signal_notary(notary, Signal::CONT);
            }
            Action::Kill => {
                block_in_place(|| self.end_notary(notary, Signal::KILL))?;
                sleep(fault.lasts).await;
            }
            Action::Wipe => {
                block_in_place(|| self.end_notary(notary, Signal::KILL))?;
                block_in_place(|| machine::replace_folder(&disk, None))?;
                sleep(fault.lasts).await;
            }
            Action::RollBack => {
                let old = disk.with_extension("old");
                self.signal_notary(notary, Signal::STOP)?;
                // A thread stops only when its system call returns.
                tokio::time::sleep(Duration::from_millis(50)).await;
                block_in_place(|| machine::replace_folder(&old, Some(&disk)))?;
                self.signal_notary(notary, Signal::CONT)?;
                sleep(fault.lasts).await;
                block_in_place(|| self.end_notary(notary, Signal::KILL))?;
                block_in_place(|| machine::replace_folder(&disk, Some(&old)))?;
            }
            other => bail!("{other:?} cannot be done to a notary"),
        }
        block_in_place(|| self.start_notary(notary))
    }

    /// Starts those that are stopped.
    pub(crate) fn start_notaries(&self) -> Result<()> {
        (0..self.notary_count()).try_for_each(|notary| self.start_notary(notary))
    }

    pub(super) fn stop_notaries(&self) -> Result<()> {
        (0..self.notary_count()).try_for_each(|notary| self.end_notary(notary, Signal::TERM))
    }

    fn notary_count(&self) -> usize {
        if self.notaries.is_some() { NOTARIES } else { 0 }
    }

    fn running_notaries(&self) -> Result<&Notaries> {
        self.notaries.as_ref().context("the notaries are on the ledger's machine")
    }

    fn start_notary(&self, notary: usize) -> Result<()> {
        let notaries = self.running_notaries()?;
        let process = &mut *locked(&notaries.processes[notary]);
        if process.is_none() {
            let (mut command, log) = (self.launcher.command("notary"), self.open_log(&name(notary))?);
            command.arg("--network").arg(self.network_file()).arg("--key").arg(key_file(&self.forge_folder, notary));
            command.arg("--data").arg(self.notary_disk(notary));
            command.arg("--listen").arg(notaries.sockets[notary].to_string());
            *process = Some(command.stdout(log.try_clone()?).stderr(log).spawn().context("starting a notary")?);
        }
        Ok(())
    }

    fn signal_notary(&self, notary: usize, which: Signal) -> Result<()> {
        locked(&self.running_notaries()?.processes[notary]).as_ref().map_or(Ok(()), |child| signal(child, which))
    }

    /// Records as trouble a notary that had ended by itself, or that SIGTERM does not stop cleanly.
    fn end_notary(&self, notary: usize, how: Signal) -> Result<()> {
        let Some(mut child) = locked(&self.running_notaries()?.processes[notary]).take() else { return Ok(()) };
        let had_ended = child.try_wait()?.is_some();
        if !had_ended {
            signal(&child, Signal::CONT).and_then(|()| signal(&child, how))?;
        }
        let status = child.wait()?;
        if had_ended || how == Signal::TERM && !status.success() {
            let log = fs::read_to_string(self.log(&name(notary))).unwrap_or_default();
            let what = format!("{} ended with {status}; its log ends: {:?}", name(notary), log.lines().last());
            self.history.record("", Event::Trouble { what });
        }
        Ok(())
    }

    fn notary_disk(&self, notary: usize) -> PathBuf {
        self.folder.join("data").join(name(notary))
    }
}

fn key_file(forged: &Path, notary: usize) -> PathBuf {
    forged.join("keys").join(format!("{}.key", name(notary)))
}

fn name(notary: usize) -> String {
    format!("notary-{}", notary + 1)
}

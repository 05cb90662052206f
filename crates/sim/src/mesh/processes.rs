//! Starting, pausing, killing and stopping the nodes' processes.

use std::fs::{self, File, OpenOptions};
use std::path::PathBuf;
use std::process::Child;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::{Disk, DiskImage, MOST_IMAGES, Mesh};
use crate::history::Event;
use crate::locked;
use crate::plan::{Plan, Role};

const ALARMS: [&str; 2] = ["ALARM", "panicked"];
/// A ledger makes good what its database has lost, so only its log shows that.
const LOST_CHECKPOINTS: &str = "the database lacks";
const STOP_WITHIN: Duration = Duration::from_secs(60);

impl Mesh {
    /// Starts the node if it is stopped, and wakes it if it is paused.
    pub fn restart(&self, node: usize) -> Result<()> {
        let process = &mut *locked(&self.devices[node].process);
        self.set_running(node, true);
        if let Some(clocks) = &self.clocks {
            clocks.wake(node)?;
        }
        if let Some(child) = process {
            return signal(child, Signal::CONT);
        }
        let is_ledger = |node: usize| self.plan.nodes[node].role == Role::Ledger;
        let (mut command, socket) =
            (self.launcher.command(if is_ledger(node) { "ledger" } else { "node" }), self.api(node).to_string());
        command.arg("--network").arg(self.network_file()).arg("--key").arg(self.key_file(node));
        command.args(self.database_flag(node)).args(&self.plan.flags);
        command.args(self.plan.nodes[node].light.then_some("--light"));
        command.arg("--data").arg(self.disk(node, Disk::Main)).args(["--listen", &socket, "--api", &socket]);
        if !is_ledger(node) {
            command.arg("--guard").arg(self.guard(node));
        }
        if node == Plan::LEDGER && self.plan.mirror {
            command.arg("--mirror").arg(self.disk(node, Disk::Mirror));
        }
        for (link, wire) in self.plan.links.iter().zip(&self.relays.wires).filter(|(link, _)| link.ends[0] == node) {
            command.arg(if is_ledger(link.ends[1]) { "--ledger" } else { "--peer" }).arg(wire.address.to_string());
        }
        if let Some(clocks) = &self.clocks {
            clocks.preload(node, &mut command);
        }
        let log = self.open_log(self.name(node))?;
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        *process = Some(child.with_context(|| format!("starting {}", self.name(node)))?);
        Ok(())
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

    pub(super) fn crash(&self, node: usize, process: &mut Option<Child>) -> Result<()> {
        self.notice_death(node, process);
        let Some(mut child) = process.take() else { return Ok(()) };
        child.kill()?;
        child.wait()?;
        self.record(node, Event::Crash);
        self.set_running(node, false);
        // Of two ledgers, neither has a disk that must hold all that is final.
        let is_one_of_two = self.plan.has_two_ledgers() && self.plan.nodes[node].role == Role::Ledger;
        // A node that has not yet written its token may have been killed before it had a store to dump.
        if !is_one_of_two && self.token(node).is_some() && locked(&self.images).len() < MOST_IMAGES {
            let down_at = Some(self.history.now());
            let image = self.copy(node, Disk::Main)?;
            locked(&self.images).push(DiskImage { node, disk: image, down_at });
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
        let log = fs::read_to_string(self.log(self.name(node))).unwrap_or_default();
        let last: Vec<_> = log.lines().rev().take(3).collect();
        self.record(
            node,
            Event::Trouble { what: format!("it ended by itself ({status}); its log, last first: {last:?}") },
        );
        self.record(node, Event::Crash);
        self.set_running(node, false);
        true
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
        self.stop_notaries()?;
        let may_lack_checkpoints = self.was_taken_back.load(SeqCst) || self.plan.has_rival_ledger;
        let alarms = Vec::from_iter(ALARMS.into_iter().chain((!may_lack_checkpoints).then_some(LOST_CHECKPOINTS)));
        for node in self.here() {
            let log = String::from_utf8_lossy(&fs::read(self.log(self.name(node))).unwrap_or_default()).into_owned();
            if let Some(line) = log.lines().find(|line| alarms.iter().any(|words| line.contains(words))) {
                self.record(node, Event::Trouble { what: format!("logged: {line}") });
            }
        }
        if self.relays.wires.iter().any(|wire| wire.saw_oversize.load(SeqCst)) {
            self.history.record("", Event::Trouble { what: "a datagram did not fit a 1,500-byte MTU".into() });
        }
        self.export()?;
        self.history.finish()
    }

    pub(crate) fn open_log(&self, name: &str) -> Result<File> {
        Ok(OpenOptions::new().create(true).append(true).open(self.log(name))?)
    }

    pub(super) fn log(&self, name: &str) -> PathBuf {
        self.folder.join("logs").join(format!("{name}.log"))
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

pub(super) fn signal(child: &Child, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_child(child), signal)?)
}

//! The nodes' disks: copies of them, and their loss.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::Mesh;
use super::processes::signal;
use crate::history::{Event, Reach};
use crate::plan::Plan;
use crate::{locked, machine};

/// The disks that the first crashes leave are kept, and checked at the end.
pub(crate) const MOST_WRECKS: usize = 24;

/// Which of a node's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    /// Its data folder.
    Main,
    /// The ledger's second copy of its log.
    Mirror,
}

/// A copy of the disk that a crash left.
pub(crate) struct Wreck {
    pub node: usize,
    pub disk: PathBuf,
    /// After a power cut, a time when the node was still down.
    pub down_at: Option<f64>,
}

impl Mesh {
    pub(crate) fn disk(&self, node: usize, disk: Disk) -> PathBuf {
        self.folder.join("data").join(if disk == Disk::Mirror { "mirror" } else { self.name(node) })
    }

    /// Gives the node the forged history.
    pub(crate) fn install(&self, node: usize) -> Result<()> {
        let forged = self.forged.join(if node == Plan::LEDGER { "ledger" } else { "all" });
        machine::replace_folder(&self.disk(node, Disk::Main), Some(&forged))
    }

    /// Copies a disk as it is at one instant, for [`Self::replace_disk`].
    pub(crate) fn back_up(&self, node: usize, disk: Disk) -> Result<PathBuf> {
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
    pub(crate) fn replace_disk(&self, node: usize, disk: Disk, old: Option<&Path>) -> Result<()> {
        let process = &mut *locked(&self.devices[node].process);
        self.crash(node, process)?;
        self.note_lost_disk(node, old.is_none());
        machine::replace_folder(&self.disk(node, disk), old)
    }

    pub(crate) fn note_lost_disk(&self, node: usize, empty: bool) {
        self.devices[node].disks_lost.fetch_add(1, SeqCst);
        self.record(node, Event::DiskLost { empty });
    }

    /// Changes whenever the node's disk, and with it its memory of idempotency keys, is lost.
    pub(crate) fn disks_lost(&self, node: usize) -> usize {
        self.devices[node].disks_lost.load(SeqCst)
    }

    pub(super) fn copy(&self, node: usize, disk: Disk) -> Result<PathBuf> {
        let name = format!("{}-copy-{}", self.name(node), self.copies.fetch_add(1, SeqCst));
        let copy = self.folder.join("data").join(name);
        machine::replace_folder(&copy, Some(&self.disk(node, disk)))?;
        Ok(copy)
    }
}

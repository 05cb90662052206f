//! The nodes' disks: copies of them, and their loss.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rustix::process::Signal;

use super::Mesh;
use super::processes::signal;
use crate::history::{Event, Reach};
use crate::{locked, machine};

/// The disks that the first crashes leave are kept, and checked at the end. No built-in scenario has as many.
pub(crate) const MOST_IMAGES: usize = 512;

/// Which of a node's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    /// Its data folder.
    Main,
    /// The ledger's second copy of its log.
    Mirror,
}

/// A copy of the disk that a crash left.
pub(crate) struct DiskImage {
    pub node: usize,
    pub disk: PathBuf,
    /// After a crash, a time when the node was still down.
    pub down_at: Option<f64>,
}

impl Mesh {
    pub(crate) fn disk(&self, node: usize, disk: Disk) -> PathBuf {
        self.folder.join("data").join(if disk == Disk::Mirror { "mirror" } else { self.name(node) })
    }

    /// A cheat's two phones share a key file, so neither can have the default guard beside it.
    pub(super) fn guard(&self, node: usize) -> PathBuf {
        self.folder.join("guards").join(self.name(node))
    }

    /// Gives the node the forged history. A light wallet starts with only its key.
    pub(crate) fn install(&self, node: usize) -> Result<()> {
        machine::replace_folder(&self.disk(node, Disk::Main), self.first_disk(node).as_deref())
    }

    fn first_disk(&self, node: usize) -> Option<PathBuf> {
        let planned = &self.plan.nodes[node];
        let side = match planned.valley {
            None => self.database.is_none().then(|| "ledger".to_owned())?,
            Some(_) if planned.is_newcomer() || planned.light => return None,
            Some(valley) if self.plan.backlog.is_some() => format!("valley-{valley}"),
            Some(_) => "all".to_owned(),
        };
        Some(self.forge_folder.join(side))
    }

    /// The disk that the node started with, and those that its crashes left.
    pub(crate) fn earlier_disks(&self, node: usize) -> Vec<PathBuf> {
        let images = locked(&self.images);
        images
            .iter()
            .filter(|image| image.node == node)
            .map(|image| image.disk.clone())
            .chain(self.first_disk(node))
            .collect()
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
        self.note_lost_disk(node, disk, old.is_none());
        machine::replace_folder(&self.disk(node, disk), old)
    }

    /// Kills the node, and flips one bit in one of its files.
    pub(crate) fn flip_a_bit(&self, node: usize) -> Result<()> {
        let process = &mut *locked(&self.devices[node].process);
        self.crash(node, process)?;
        self.note_lost_disk(node, Disk::Main, false);
        let mut files = machine::files_in(&self.disk(node, Disk::Main))?;
        files.retain(|file| !file.ends_with("api-token") && file.metadata().is_ok_and(|file| file.len() > 0));
        let Some(file) = files.choose(&mut rand::rng()) else { return Ok(()) };
        let mut bytes = fs::read(file)?;
        let bit = rand::random_range(0..8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        self.record(node, Event::Note { what: format!("bit {bit} of {} is flipped", file.display()) });
        Ok(fs::write(file, bytes)?)
    }

    /// Destroys a stopped node's key, and makes it again from its phrase and a neighbour's copy of its voucher.
    pub(crate) fn restore_key(&self, node: usize) -> Result<()> {
        let (key, phrase) = (self.key_file(node), self.folder.join(format!("{}.phrase", self.name(node))));
        fs::write(&phrase, machine::output(self.launcher.command("key").args(["phrase", "--key"]).arg(&key))?)?;
        fs::remove_file(&key)?;
        let mut restore = self.launcher.command("key");
        restore.args(["restore", "--key"]).arg(key).arg("--network").arg(self.network_file());
        for neighbour in self.plan.neighbours(node) {
            restore.arg("--peer").arg(self.api(neighbour).to_string());
        }
        machine::output(restore.stdin(fs::File::open(phrase)?)).map(drop)
    }

    /// The guard is lost too, since it would hide every other defence against an old disk.
    pub(crate) fn note_lost_disk(&self, node: usize, disk: Disk, empty: bool) {
        _ = fs::remove_dir_all(self.guard(node));
        self.devices[node].disks_lost.fetch_add(1, SeqCst);
        self.record(node, Event::DiskLost { empty, mirror: disk == Disk::Mirror });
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

//! A phone's sleep. Unlike a pause, it stops the process's monotonic clock, which takes a preloaded library.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::Mesh;
use crate::{locked, machine};

/// A process may run for this long after SIGSTOP is sent, and its clock must never go back.
const STOPS_WITHIN: Duration = Duration::from_millis(200);

/// The clocks of the nodes of a mesh.
pub(super) struct Clocks {
    folder: PathBuf,
    sleepers: Mutex<BTreeMap<usize, Sleeper>>,
}

#[derive(Default)]
struct Sleeper {
    asleep_since: Option<Instant>,
    slept_seconds: i64,
}

impl Clocks {
    /// Compiles the library in a new folder.
    pub fn build(folder: &Path) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("clock.c"), include_str!("clock.c"))?;
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-O1", "clock.c", "-o", "clock.so"]).current_dir(&folder);
        machine::output(&mut compile).context("`suspend` needs a C compiler")?;
        Ok(Self { folder, sleepers: Mutex::default() })
    }

    /// Makes a node's process use the library.
    pub fn preload(&self, node: usize, command: &mut Command) {
        command.env("LD_PRELOAD", self.folder.join("clock.so")).env("CLOCK_FILE", self.file(node));
    }

    /// Call it before a node starts or continues. It hides the node's sleep from its monotonic clock, but not from its calendar.
    pub fn wake(&self, node: usize) -> Result<()> {
        let mut sleepers = locked(&self.sleepers);
        let sleeper = sleepers.entry(node).or_default();
        if let Some(since) = sleeper.asleep_since.take() {
            sleeper.slept_seconds += since.elapsed().saturating_sub(STOPS_WITHIN).as_secs() as i64;
        }
        let offsets = [-sleeper.slept_seconds, sleeper.slept_seconds].map(i64::to_ne_bytes).concat();
        // The process has the file mapped, so it must not be truncated.
        let file = fs::File::options().write(true).create(true).truncate(false).open(self.file(node))?;
        Ok(file.write_all_at(&offsets, 0)?)
    }

    fn file(&self, node: usize) -> PathBuf {
        self.folder.join(node.to_string())
    }
}

impl Mesh {
    /// Freezes the node and its monotonic clock until [`Self::restart`].
    pub(crate) fn suspend(&self, node: usize) -> Result<()> {
        let clocks = self.clocks.as_ref().context("this mesh was not started for `suspend`")?;
        self.pause(node)?;
        locked(&clocks.sleepers).entry(node).or_default().asleep_since.get_or_insert_with(Instant::now);
        Ok(())
    }
}

//! The network that every machine starts from.

use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;

use crate::machine::{self, Launcher};
use crate::mesh::{self, Disk, Mesh, NOTARIES, Notaries, Site};
use crate::plan::{Node, Plan, Role};
use crate::scenario::{Links, Topology};
use crate::shape::Profile;

const SETTLE_SECONDS: f64 = 600.0;

/// Forges the plan's network, and has a tiny mesh on fast links settle the grants, unless there is a backlog.
///
/// Ten thousand enrolments take minutes to cross the real uplinks, while a hall of machines would wait.
pub(super) fn settled(binary: &Path, folder: &Path, plan: &Plan, grant: u64, seed: u64) -> Result<()> {
    mesh::forge(binary, folder, plan, grant, seed)?;
    Notaries::appoint(&Launcher::new(binary, NOTARIES)?, &folder.join("forged"), None, seed)?;
    if plan.backlog.is_some() {
        return Ok(());
    }
    let fast = Profile { rate: NonZeroU32::MAX, delay_ms: 1.0, loss: 0.0, burst: 1.0 };
    let idle_accounts = plan.accounts - 3;
    let tiny = Topology { phones: 2, gateways: 1, valleys: 1, idle_accounts, mirror: false, ..Topology::default() };
    let mut tiny = Plan::new(&tiny, &Links { village: fast, uplink: fast, ..Links::default() }, 0)?;
    // A ledger whose notaries are empty waits for every gateway that it has met, so this must be one of the plan's.
    let is_gateway = |node: &&mut Node| node.role == Role::Gateway;
    let account = plan.nodes.iter().find(|node| node.role == Role::Gateway).and_then(|node| node.account);
    tiny.nodes.iter_mut().filter(is_gateway).for_each(|gateway| gateway.account = account);
    let (sockets, scratch) = (machine::free_addresses(tiny.nodes.len())?, tempfile::tempdir()?);
    let site = Site { forged: folder.to_owned(), here: vec![true; sockets.len()], sockets };
    let mesh = Arc::new(Mesh::lay_out(binary, scratch.path(), tiny, grant, 0, &site)?);
    mesh.start_notaries()?;
    mesh.here().into_iter().try_for_each(|node| mesh.install(node).and_then(|()| mesh.restart(node)))?;
    crate::play::runtime()?.block_on(mesh.settle(SETTLE_SECONDS))?;
    mesh.stop()?;
    for (node, name) in [(Plan::LEDGER, "ledger"), (1, "all")] {
        let disk = mesh.disk(node, Disk::Main);
        std::fs::remove_file(disk.join("api-token"))?;
        machine::replace_folder(&folder.join("forged").join(name), Some(&disk))?;
    }
    Ok(())
}

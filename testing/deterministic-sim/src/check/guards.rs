//! A wallet that keeps its guard never forks, whatever becomes of its disk and whoever is in reach, unless its owner has
//! overruled the wait for a block of hers.

use std::collections::BTreeSet;

use kestrel_lattice::BlockId;
use kestrel_node::Device;
use kestrel_store::MemoryDisk;

use crate::world::World;
use crate::{Checked, Event};

/// A wallet's second disk, which no fault strikes.
#[derive(Default)]
pub struct Guard {
    disk: MemoryDisk,
    /// The blocks that its owner has signed since she last chose not to wait for one.
    pub signed: BTreeSet<BlockId>,
}

impl World {
    pub fn open_guard(&mut self, host: usize, device: &mut Device<MemoryDisk>) {
        if !self.plan.guarded.contains(&host) {
            return;
        }
        let awaited = |device: &Device<MemoryDisk>| device.owner().and_then(|owner| owner.later_block());
        let before = awaited(device);
        let opened = device.open_guard(self.hosts[host].guard.disk.clone(), &[]);
        assert!(opened.is_ok() || self.hosts[host].disk.has_failed(), "only the wallet log's disk can fail");
        self.coverage.note_if(awaited(device) != before, Event::GuardNamedBlock);
    }

    /// A wallet has signed `id` after `prev`. It `is_fresh` unless a crash had kept it from leaving.
    pub(super) fn check_guard(&mut self, host: usize, id: BlockId, prev: &BlockId, is_fresh: bool) -> Checked {
        if !self.plan.guarded.contains(&host) {
            return Ok(());
        }
        let host = &mut self.hosts[host];
        let rival = self.oracle.children(prev).find(|rival| host.guard.signed.contains(rival));
        ensure!(!is_fresh || rival.is_none(), "{} signed {id:?} over {rival:?}, though it had a guard", host.name);
        host.guard.signed.insert(id);
        Ok(())
    }
}

//! Blocks below the roots that this phone cannot judge stay on its disk until the ledger has ruled on them.
//! Those that have lost then go into the lattice, and travel on as strays.

use std::io;

use kestrel_lattice::{Hash, Snapshot};
use kestrel_store::Disk;
use kestrel_sync::doubt::{Docket, Ruling};

use super::Device;

/// Others' doubtful blocks are taken while the file is smaller than this. Their holders keep them meanwhile.
const MOST_CARRIED: u64 = 8 << 20;
/// So many questions are out at a time.
const MOST_ASKED: usize = 512;

impl<D: Disk> Device<D> {
    /// How many blocks wait for a ruling. They are outside the lattice, and have no verdict.
    pub fn doubtful(&self) -> u32 {
        self.dockets.blocks()
    }

    pub(super) fn has_room_for_doubts(&self) -> bool {
        self.dockets.size() < MOST_CARRIED
    }

    /// Whether another snapshot may be adopted. Doubts are never dropped, so they must not pile up.
    pub(super) fn has_few_doubts(&self, budget: u64) -> bool {
        self.lattice.floor() == 0 || self.dockets.size() <= budget.max(2 * MOST_CARRIED)
    }

    /// Writes down all that adopting this snapshot would leave in doubt.
    pub(super) fn set_doubts_aside(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        self.close_needless_dockets()?;
        Docket::below(&self.lattice, snapshot).try_for_each(|docket| self.dockets.add(self.lattice.network(), &docket))
    }

    /// An adoption that did not come about leaves dockets whose blocks are all still in the lattice.
    pub(super) fn close_needless_dockets(&mut self) -> io::Result<()> {
        let (lattice, dockets) = (&self.lattice, &self.dockets);
        let is_held = |docket: Docket| docket.ids(lattice.network()).all(|id| lattice.find(&id).is_some());
        let later = dockets.names().filter(|(_, checkpoint)| *checkpoint > lattice.floor()).map(|(name, _)| name);
        let needless: Vec<Hash> = later.filter(|name| dockets.docket(*name).is_none_or(is_held)).collect();
        needless.into_iter().try_for_each(|name| self.dockets.close(name))
    }

    /// Takes in what peers have brought, asks about it all, and acts on one ruling.
    pub(super) fn resolve_doubts(&mut self) -> io::Result<()> {
        for docket in Docket::of_runs(&self.lattice, &self.merge.take_doubted()) {
            // Its bringer offers it again.
            _ = self.dockets.add(self.lattice.network(), &docket);
        }
        if self.dockets.size() == 0 {
            self.merge.forget_doubted();
        }
        let counted = self.lattice.last_checkpoint().0;
        let names = self.dockets.names().filter(|(_, checkpoint)| *checkpoint <= counted).map(|(name, _)| name);
        for name in names.take(MOST_ASKED).collect::<Vec<_>>() {
            if let Some(ruling) = self.merge.ruling(name) {
                return if self.storage_full { Ok(()) } else { self.follow_ruling(name, &ruling) };
            } else if !self.merge.seeks_ruling(name) {
                let Some(question) = self.dockets.question(name) else { return self.give_up_docket(name) };
                self.merge.seek_ruling(name, question);
            }
        }
        Ok(())
    }

    fn follow_ruling(&mut self, name: Hash, ruling: &Ruling) -> io::Result<()> {
        let Some(docket) = self.dockets.docket(name) else { return self.give_up_docket(name) };
        let suspects = docket.decide(&mut self.lattice, ruling);
        if suspects.iter().any(|docket| self.dockets.add(self.lattice.network(), docket).is_err()) {
            return Ok(());
        }
        self.dockets.sync()?;
        self.keep_all();
        if self.storage_full || self.failure.is_some() { Ok(()) } else { self.dockets.close(name) }
    }

    fn give_up_docket(&mut self, name: Hash) -> io::Result<()> {
        tracing::error!("the disk has corrupted some doubtful blocks, which are lost here");
        self.dockets.close(name)
    }
}

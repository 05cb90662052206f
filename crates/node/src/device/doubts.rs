//! Blocks below the roots that this phone cannot judge stay on its disk until the ledger has ruled on them.
//! Those that have lost then go into the lattice, and travel on as strays.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kestrel_lattice::{Block, BlockId, Hash, Snapshot};
use kestrel_store::{Disk, Dockets};
use kestrel_sync::doubt::{Docket, Question, Ruling};

use super::Device;

/// Others' doubtful blocks are taken while the dockets are smaller than this. Their holders keep them meanwhile.
const MOST_CARRIED: u64 = 8 << 20;
/// So many questions are out at a time.
const MOST_ASKED: usize = 512;
/// The wait after the disk has refused something.
const RETRY: Duration = Duration::from_secs(1);

pub(super) struct Doubts {
    dockets: Dockets,
    /// The last docket that the disk had no room to finish, and when to go on with the one after it.
    setback: Option<(Hash, Duration)>,
}

impl Doubts {
    pub fn new(dockets: Dockets) -> Self {
        Self { dockets, setback: None }
    }

    pub fn payments(&self) -> impl Iterator<Item = (&BlockId, &Block)> {
        self.dockets.payments()
    }

    pub fn has_payment(&self, id: &BlockId) -> bool {
        self.dockets.payment(id).is_some()
    }
}

impl<D: Disk> Device<D> {
    /// How many blocks wait for a ruling. They are outside the lattice, and have no verdict.
    pub fn doubtful(&self) -> u32 {
        self.doubts.dockets.blocks()
    }

    pub(super) fn has_room_for_doubts(&self) -> bool {
        self.doubts.dockets.size() < MOST_CARRIED
    }

    /// Makes durable all that adopting this snapshot would leave in doubt. Doubts are never dropped, so it fails
    /// rather than let them pile up.
    pub(super) fn set_doubts_aside(&mut self, snapshot: &Snapshot, budget: u64) -> io::Result<()> {
        if self.lattice.floor() > 0 && self.doubts.dockets.size() > budget.max(2 * MOST_CARRIED) {
            return Err(io::Error::other("too much still waits for the ledger's ruling"));
        }
        let added =
            Docket::below(&self.lattice, snapshot).try_for_each(|it| self.doubts.dockets.add(&mut self.disk, &it));
        added.or_else(|error| self.close_needless_dockets().and(Err(error)))
    }

    /// An adoption that did not come about leaves dockets whose blocks are all still in the lattice.
    pub(super) fn close_needless_dockets(&mut self) -> io::Result<()> {
        let later = self.doubts.dockets.names().filter(|(_, checkpoint)| *checkpoint > self.lattice.floor());
        for (name, _) in later.collect::<Vec<_>>() {
            let Some((_, docket)) = self.read_docket(name)? else { continue };
            if docket.contents(self.lattice.network()).all(|(id, _)| self.lattice.find(&id).is_some()) {
                self.doubts.dockets.close(&mut self.disk, name);
            }
        }
        Ok(())
    }

    /// A stallholder must go on being warned of a cheat while the evidence is in doubt.
    pub(super) fn recall_forks(&mut self) {
        self.doubts.dockets.forked().for_each(|cheat| self.lattice.note_fork(cheat));
    }

    /// Takes in what peers have brought, and then asks about one docket or acts on its ruling.
    pub(super) fn resolve_doubts(&mut self) {
        for docket in Docket::of_runs(&self.lattice, &self.merge.take_doubted()) {
            // Its proof may be on a later block, in the log. If there is no room, its bringer offers it again.
            if self.keep_all() {
                _ = self.doubts.dockets.add(&mut self.disk, &docket);
            }
        }
        if self.doubtful() == 0 {
            self.doubts.setback = None;
            return self.merge.forget_doubted();
        }
        if self.doubts.setback.is_some_and(|(_, at)| self.now < at) {
            return;
        }
        let counted = self.lattice.last_checkpoint().0;
        let ripe = self.doubts.dockets.names().filter(|(_, checkpoint)| *checkpoint <= counted).take(MOST_ASKED);
        let due = ripe.map(|(name, _)| name).filter(|name| !self.merge.seeks_ruling(*name));
        let failed = self.doubts.setback.map(|(name, _)| name);
        let Some(name) = due.min_by_key(|name| Some(*name) <= failed) else { return };
        let is_done = match (self.read_docket(name), self.merge.ruling(name)) {
            (Ok(Some((_, docket))), Some(ruling)) => self.follow_ruling(name, &docket, &ruling),
            (Ok(Some((question, _))), None) => {
                self.merge.seek_ruling(name, question);
                true
            }
            (read, _) => read.is_ok(),
        };
        if !is_done {
            self.doubts.setback = Some((name, self.now + RETRY));
        }
    }

    /// False if the docket must stay open, because what takes its place cannot be made durable.
    fn follow_ruling(&mut self, name: Hash, docket: &Docket, ruling: &Ruling) -> bool {
        let has_losers = docket.insert_losers(&mut self.lattice, ruling);
        let hers = self.anchored_payments(docket, ruling);
        let is_kept = self.keep_counterfoils(hers).is_ok()
            && docket.suspects(ruling).all(|suspects| self.doubts.dockets.add(&mut self.disk, &suspects).is_ok())
            && (!has_losers || self.keep_all());
        if is_kept {
            self.doubts.dockets.close(&mut self.disk, name);
        }
        is_kept
    }

    fn anchored_payments(&self, docket: &Docket, ruling: &Ruling) -> BTreeMap<BlockId, Block> {
        let (network, owner) = (self.lattice.network(), self.identity.address());
        let hers: BTreeMap<_, _> = docket.payments(network, owner).collect();
        let anchored = (!hers.is_empty()).then(|| docket.anchored(network, ruling));
        anchored.into_iter().flatten().filter(|(id, _)| hers.contains_key(id)).collect()
    }

    fn read_docket(&mut self, name: Hash) -> io::Result<Option<(Question, Docket)>> {
        let read = self.doubts.dockets.read(&mut self.disk, name)?;
        if read.is_none() {
            tracing::error!("the disk has corrupted some doubtful blocks, which are lost here");
            self.doubts.dockets.close(&mut self.disk, name);
        }
        Ok(read)
    }
}

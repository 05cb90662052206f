//! Keeping the log within its budget. A new log is written beside the old, a little at each flush, and then takes its
//! place in one step. A crash at any moment leaves one or the other, whole.

use std::io;
use std::time::Duration;

use kestrel_lattice::{Pruning, Snapshot, Stamp};
use kestrel_store::{Disk, Log};
use kestrel_sync::merge::Retention;

use super::{Action, Device};

/// The most blocks copied in one flush: some tens of milliseconds.
const MOST_WORK: u64 = 1 << 15;
/// The wait after a pruning has failed, as it does on a full disk.
const RETRY: Duration = Duration::from_secs(30);

pub(super) struct Pruner<F> {
    /// The pruning under way, and if its snapshot is a peer's, the last checkpoint that counted when it began.
    under_way: Option<(Pruning<Log<F>>, Option<u64>)>,
    /// The size of the log after the last, or at the start.
    last_size: u64,
    retry_at: Duration,
}

impl<F> Pruner<F> {
    pub fn new(last_size: u64) -> Self {
        Self { under_way: None, last_size, retry_at: Duration::ZERO }
    }
}

impl<D: Disk> Device<D> {
    /// Changes how much history is kept. At first it is [`Retention::KEEP_ALL`].
    pub fn set_retention(&mut self, retention: Retention) {
        self.merge.set_retention(retention);
    }

    /// Takes a step, if there is one to take. The diary is synced. After an error the device must not be used again.
    pub(super) fn prune(&mut self) -> io::Result<()> {
        let Some(budget) = self.merge.retention().budget else { return Ok(()) };
        match self.copy_some(budget) {
            Ok(false) => Ok(()),
            Ok(true) => self.start_over(),
            Err(error) => {
                tracing::error!("cannot prune the log for now: {error}");
                self.abandon();
                self.pruner.retry_at = self.now + RETRY;
                Ok(())
            }
        }
    }

    /// True once the new log has all that it should, and is durable.
    fn copy_some(&mut self, budget: u64) -> io::Result<bool> {
        if self.now >= self.pruner.retry_at {
            self.begin(budget)?;
        }
        let Some((pruning, counted)) = &mut self.pruner.under_way else { return Ok(false) };
        if counted.is_some_and(|counted| counted != self.lattice.last_checkpoint().0) {
            // History is coming after all, and may have more of the owner's.
            self.abandon();
            return Ok(false);
        }
        if self.lattice.schism().is_some() {
            return Err(io::Error::other("it holds the evidence of a schism"));
        }
        let has_all = pruning.step(&mut self.lattice, (budget / 1024).clamp(32, MOST_WORK) as usize);
        let log = pruning.shelf_mut();
        // A job that is out speaks of blocks by their old numbers.
        if !has_all || self.jobs_out > 0 || counted.is_none() && self.merge.is_labouring() {
            return log.write_tail().map(|()| false);
        }
        log.set_caught_up(self.lattice.shelf().is_caught_up());
        log.commit()?;
        log.sync().map(|()| true)
    }

    /// A peer's snapshot goes before any pruning of our own.
    fn begin(&mut self, budget: u64) -> io::Result<()> {
        let counted = self.lattice.last_checkpoint().0;
        if let Some(fetched) = self.merge.take_snapshot() {
            self.abandon();
            let began = (fetched.stamp().number > counted).then(|| self.begin_with(fetched, Some(counted)));
            if !matches!(began, Some(Ok(()))) {
                self.merge.decline_snapshot();
            }
            began.unwrap_or(Ok(()))
        } else if let (None, Some(stamp)) = (&self.pruner.under_way, self.stamp_to_prune_to(budget)) {
            let differs = || io::Error::other("ALARM: the settled state here is not the one that the ledger stamped");
            self.begin_with(Snapshot::take(&self.lattice, &stamp).ok_or_else(differs)?, None)
        } else {
            Ok(())
        }
    }

    fn begin_with(&mut self, snapshot: Snapshot, counted: Option<u64>) -> io::Result<()> {
        let log = Log::successor(&mut self.disk, self.lattice.network())?;
        let owner = self.owner.as_ref().map(|owner| owner.wallet.account());
        self.pruner.under_way = Some((Pruning::begin(&self.lattice, snapshot, owner, log), counted));
        Ok(())
    }

    fn abandon(&mut self) {
        if self.pruner.under_way.take().is_some_and(|(_, counted)| counted.is_some()) {
            self.merge.decline_snapshot();
        }
        Log::abandon(&mut self.disk);
    }

    /// Half of the settled history is kept, and if possible all since the last stamp but one. Otherwise a neighbour that
    /// had been away for a minute would need a whole snapshot.
    fn stamp_to_prune_to(&self, budget: u64) -> Option<Stamp> {
        let (size, floor) = (self.lattice.shelf().size(), self.lattice.stamp());
        // What is not settled may alone be over the budget, and must not be copied again and again.
        let has_grown_by = |part: u64| size > self.pruner.last_size + self.pruner.last_size / part;
        if size <= budget || !has_grown_by(8) && self.lattice.era() > 0 || self.lattice.schism().is_some() {
            return None;
        }
        let stamps: Vec<&Stamp> = self.merge.stamps().filter(|stamp| stamp.number > self.lattice.floor()).collect();
        let earlier = &stamps[..stamps.len().saturating_sub(1)];
        let middle = floor.map_or(0, |floor| floor.blocks).midpoint(self.lattice.settled());
        let chosen = earlier.iter().find(|stamp| stamp.blocks >= middle).or(earlier.last());
        let is_pressing = size > budget.saturating_add(budget / 8);
        // While settlement stalls, there are still signatures to drop.
        chosen
            .or(stamps.last().filter(|_| is_pressing))
            .map(|stamp| **stamp)
            .or(floor.filter(|_| is_pressing && has_grown_by(4)))
    }

    /// Every block gets a new number, so every link ends, as at a restart.
    fn start_over(&mut self) -> io::Result<()> {
        let (pruning, _) = self.pruner.under_way.take().expect("a pruning has just ended");
        let before = self.lattice.shelf().size();
        self.lattice.start_over(pruning.into_shelf().succeed(&mut self.disk)?);
        (self.grounded, self.pruner.last_size) = (self.lattice.len(), self.lattice.shelf().size());
        tracing::info!(checkpoint = self.lattice.floor(), before, after = self.pruner.last_size, "pruned");

        // A receipt among these may be for a block that has just been pruned.
        self.actions.retain(|action| !matches!(action, Action::Send(..)));
        for peer in self.neighbours.keys().copied().collect::<Vec<_>>() {
            self.hang_up(peer);
        }
        self.jobs.clear();
        self.merge.start_over(self.now, &self.lattice);
        self.owner.iter_mut().for_each(|owner| owner.wallet.start_over());
        Ok(())
    }
}

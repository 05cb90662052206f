//! Keeping the log within its budget, a little at each flush. Raising the floor makes blocks needless, and sweeping
//! gives their bytes up. The device goes on working meanwhile, and its links stay up.

use std::io;
use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::{Acct, Pruning, Snapshot, Stamp};
use kestrel_store::{Disk, Guesses, Plan, Sweep};
use kestrel_sync::merge::Retention;

use super::{Action, Device, Message};

/// A segment is one part in so many of the budget, unless the log is far over that. The disk needs that much room beside the log.
const SEGMENTS: u64 = 64;
const SMALLEST_SEGMENT: u64 = 1024;
/// The most bytes of records looked at in one flush: some tens of milliseconds.
const MOST_WORK: u64 = 1 << 20;
/// An account takes about as long to prune as this many bytes to sweep.
const ACCOUNT_WORK: usize = 256;
/// Sweeping wears the flash, so it must free this many hundredths of a segment,
const WORTHWHILE: u64 = 40;
/// or less and less as the log goes from so many thousandths over its budget to so many,
const PRESSING: Range<u64> = 100..155;
/// but never fewer than this.
const LEAST_GAIN: u64 = 5;
/// The wait after a pruning has failed, as it does on a full disk.
const RETRY: Duration = Duration::from_secs(30);

pub(super) struct Pruner<F> {
    task: Option<Task<F>>,
    /// The size of the log, and its latest usable stamp, when there was last nothing to do.
    idle: Option<(u64, Option<u64>)>,
    guesses: Guesses,
    retry_at: Duration,
}

enum Task<F> {
    Raising(Box<Pruning>),
    Sweeping(Box<Sweep<F>>),
    Adopting(Box<Snapshot>),
}

impl<F> Default for Pruner<F> {
    fn default() -> Self {
        Self { task: None, idle: None, guesses: Guesses::default(), retry_at: Duration::ZERO }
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
        let segment = (budget.max(self.lattice.shelf().size() / 2) / SEGMENTS).max(SMALLEST_SEGMENT);
        self.lattice.shelf_mut().roll(&mut self.disk, segment)?;
        // A peer's snapshot goes before any pruning of our own.
        if let Some(fetched) = self.merge.take_snapshot() {
            Sweep::abandon(&mut self.disk);
            self.pruner.task = Some(Task::Adopting(Box::new(fetched)));
        } else if self.pruner.task.is_none() && self.now >= self.pruner.retry_at {
            self.pruner.task = self.next_task(budget, segment).unwrap_or_else(|error| self.give_up(&error));
        }
        let work = (budget / 16).clamp(2048, MOST_WORK) as usize;
        self.pruner.task = match self.pruner.task.take() {
            None => None,
            Some(Task::Raising(pruning)) => self.raise(pruning, work)?,
            Some(Task::Adopting(snapshot)) => self.adopt(snapshot, budget)?,
            Some(Task::Sweeping(mut sweep)) => match sweep.step(&self.lattice, work) {
                // A bundle that is being packed must find the proofs that it began with.
                Ok(true) if !self.merge.is_labouring() || self.merge.is_admitting() => {
                    sweep.finish(&mut self.disk, self.lattice.shelf_mut()).map(|()| None)?
                }
                Ok(_) => Some(Task::Sweeping(sweep)),
                Err(error) => self.give_up(&error),
            },
        };
        Ok(())
    }

    fn next_task(&mut self, budget: u64, segment: u64) -> io::Result<Option<Task<D::File>>> {
        let (size, latest) = (self.lattice.shelf().size(), self.usable_stamps().next_back().map(|stamp| stamp.number));
        // What is not settled may alone be over the budget, and must not be looked through again and again.
        let has_changed = self.pruner.idle.is_none_or(|idle| size > idle.0 + segment / 4 || latest != idle.1);
        // The evidence of a schism is kept.
        if size <= budget || !has_changed || self.lattice.schism().is_some() {
            return Ok(None);
        }
        let excess = (size - budget) * 1000 / budget.max(1);
        let slack = PRESSING.end - excess.clamp(PRESSING.start, PRESSING.end);
        let least_gain = LEAST_GAIN + (WORTHWHILE - LEAST_GAIN) * slack / (PRESSING.end - PRESSING.start);
        let mark = self.merge.oldest_mark().unwrap_or(u32::MAX);
        let plan = Plan::best(&self.lattice, self.owners_account(), mark, segment, &mut self.pruner.guesses);
        let gain = plan.as_ref().map_or(0, |plan| plan.gain);
        self.pruner.idle = None;
        if let Some(stamp) = self.stamp_to_prune_to(excess).filter(|_| gain < WORTHWHILE && !self.storage_full) {
            Ok(Some(Task::Raising(Box::new(Pruning::begin(&self.lattice, stamp, self.owners_account())))))
        } else if let Some(plan) = plan.filter(|_| gain >= least_gain) {
            Ok(Some(Task::Sweeping(Box::new(Sweep::begin(&mut self.disk, &self.lattice, plan)?))))
        } else {
            self.pruner.idle = Some((size, latest));
            Ok(None)
        }
    }

    fn give_up(&mut self, error: &io::Error) -> Option<Task<D::File>> {
        tracing::error!("cannot prune the log for now: {error}");
        Sweep::abandon(&mut self.disk);
        self.pruner.retry_at = self.now + RETRY;
        None
    }

    fn usable_stamps(&self) -> impl DoubleEndedIterator<Item = &Stamp> {
        let allowed = self.lattice.floor() + 1..=self.merge.oldest_loan(self.now).unwrap_or(u64::MAX);
        self.merge.stamps().filter(move |stamp| allowed.contains(&stamp.number))
    }

    /// Half of the settled history is kept, and if possible all since the last stamp but one. Otherwise a neighbour that
    /// had been away for a minute would need a whole snapshot. `excess` is in thousandths of the budget.
    fn stamp_to_prune_to(&self, excess: u64) -> Option<Stamp> {
        let stamps: Vec<&Stamp> = self.usable_stamps().collect();
        let earlier = &stamps[..stamps.len().saturating_sub(1)];
        let (floor, settled) = (self.lattice.stamp().map_or(0, |floor| floor.blocks), self.lattice.settled());
        let chosen = earlier.iter().find(|stamp| stamp.blocks >= floor.midpoint(settled)).or(earlier.last());
        let has_spread = |stamp: &Stamp| settled - stamp.blocks >= (stamp.blocks - floor) / 8;
        chosen
            .or(stamps
                .last()
                .filter(|stamp| excess > 2 * PRESSING.start || excess > PRESSING.start && has_spread(stamp)))
            .map(|stamp| **stamp)
    }

    fn raise(&mut self, mut pruning: Box<Pruning>, work: usize) -> io::Result<Option<Task<D::File>>> {
        if self.lattice.schism().is_some() || self.storage_full {
            return Ok(None);
        }
        let is_ready = pruning.step(&mut self.lattice, work / ACCOUNT_WORK);
        // A bundle that is being unpacked may build on any block that is held.
        if !is_ready || self.jobs_out > 0 || !self.jobs.is_empty() || self.merge.has_bundle_in_hand() {
            return Ok(Some(Task::Raising(pruning)));
        }
        if let Err(error) = pruning.finish(&mut self.lattice) {
            return Ok(self.give_up(&io::Error::other(format!("ALARM: {error}"))));
        }
        self.merge.follow_floor(&self.lattice);
        // A receipt says that its block is held here.
        let is_void = |action: &Action| matches!(action, Action::Send(_, Message::Receipt(receipt)) if self.lattice.is_pruned(&receipt.id));
        self.actions.retain(|action| !is_void(action));
        self.keep_floor().map(|()| None)
    }

    /// Every verdict may change, so every link ends, as at a restart.
    fn adopt(&mut self, snapshot: Box<Snapshot>, budget: u64) -> io::Result<Option<Task<D::File>>> {
        // History may have come after all, and has more of the owner's.
        let is_needed = snapshot.stamp().number > self.lattice.last_checkpoint().0;
        if !is_needed || self.storage_full || self.lattice.schism().is_some() {
            self.merge.decline_snapshot();
            return Ok(None);
        }
        if self.jobs_out > 0 {
            return Ok(Some(Task::Adopting(snapshot)));
        }
        if let Err(error) = self.set_doubts_aside(&snapshot, budget) {
            self.merge.decline_snapshot();
            return Ok(self.give_up(&error));
        }
        let (owner, mut payments) = (self.owners_account(), self.payments_held());
        Pruning::adopt(&mut self.lattice, *snapshot, owner);
        // What has left the lattice and is in no docket is anchored.
        self.doubts.payments().for_each(|(id, _)| _ = payments.remove(id));
        if let Err(error) = self.keep_counterfoils(payments) {
            tracing::error!("some settled payments will be missing from the owner's history: {error}");
        }
        self.recall_forks();
        self.actions.retain(|action| !matches!(action, Action::Send(..)));
        for peer in self.neighbours.keys().copied().collect::<Vec<_>>() {
            self.hang_up(peer);
        }
        self.jobs.clear();
        self.merge.start_over(self.now, &self.lattice);
        self.owner.iter_mut().for_each(|owner| owner.wallet.start_over());
        self.keep_floor().map(|()| None)
    }

    fn keep_floor(&mut self) -> io::Result<()> {
        tracing::info!(checkpoint = self.lattice.floor(), held = self.lattice.held(), "pruned");
        self.commit();
        self.sync_log();
        self.failure.take().map_or(Ok(()), Err)
    }

    pub(super) fn owners_account(&self) -> Option<Acct> {
        self.owner.as_ref().map(|owner| owner.wallet.account())
    }
}

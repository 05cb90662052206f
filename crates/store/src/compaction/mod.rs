//! Keeping a long history small, in the background.
//!
//! There are four jobs: to close the active segment, to write a snapshot of the lattice, to rewrite a closed segment
//! as an archive file, and to let the lattice take archived blocks off the heap. Each goes in slices. A new file is
//! written as a draft, synced, and then renamed, and it means the same as what it replaces, so a crash at any point
//! leaves nothing to recover.
//!
//! Compaction pauses while a large bundle goes in. Closing a segment takes two renames, and a start finishes the second.
//! If the disk is full, the draft is deleted and tried later.

mod rewrite;

use std::io;

use kestrel_lattice::{BlockStore, Lattice};
use kestrel_sync::Config;
use rewrite::Rewrite;

use crate::checksum::Writer;
use crate::format::{DRAFT, LOG_DRAFT, List};
use crate::log::Closed;
use crate::{Disk, Error, File, Log, snapshot};

/// Does the upkeep of one log and its lattice.
pub struct Compactor<F> {
    job: Option<Job<F>>,
    /// How many blocks were final when the last snapshot was begun, or at the first step.
    final_at_snapshot: Option<u32>,
    /// After a write has failed, no job begins until there are this many blocks.
    retry_at: u32,
    /// Whether each account's last block keeps its signature when it is settled, so that its owner can be shown that.
    pub keeps_last_signatures: bool,
}

enum Job<F> {
    Snapshot(Writer<F>),
    Rewrite(Box<Rewrite<F>>),
}

/// What is most urgent.
enum Due {
    Rotation,
    Snapshot,
    Rewrite { id: usize, is_settled: bool },
}

/// Why a job ended early.
enum Failure {
    /// A draft could not be written, most likely for lack of room. Nothing depends on it.
    Draft(Error),
    /// The log itself may have changed in an unknown way.
    Log(Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Draft(error.into())
    }
}

impl<F> Default for Compactor<F> {
    fn default() -> Self {
        Self { job: None, final_at_snapshot: None, retry_at: 0, keeps_last_signatures: false }
    }
}

impl<F: File> Compactor<F> {
    /// Whether [`Compactor::step`] has anything to do.
    pub fn has_work(&self, lattice: &Lattice<Log<F>>, config: &Config) -> bool {
        self.job.is_some() || lattice.can_evict() || self.due(lattice, config).is_some()
    }

    /// Does one slice of work. The lattice must be up to date. After an error the caller must stop.
    pub fn step(
        &mut self,
        disk: &mut impl Disk<File = F>,
        lattice: &mut Lattice<Log<F>>,
        config: &Config,
    ) -> io::Result<()> {
        self.final_at_snapshot.get_or_insert(final_blocks(lattice));
        let stepped = match self.job.take() {
            Some(job) => advance(job, disk, lattice, config.slice_blocks),
            None if lattice.can_evict() => {
                lattice.evict(config.slice_blocks);
                Ok(None)
            }
            None => self.due(lattice, config).map_or(Ok(None), |due| self.begin(due, disk, lattice)),
        };
        match stepped {
            Ok(job) => self.job = job,
            Err(Failure::Draft(error)) => {
                tracing::warn!("cannot compact the log for now: {error}");
                lattice.cancel_snapshot();
                [DRAFT, LOG_DRAFT].into_iter().for_each(|name| disk.remove(name));
                self.retry_at = lattice.len().saturating_add(config.segment_blocks.div_ceil(8));
            }
            Err(Failure::Log(error)) => return Err(io::Error::other(error)),
        }
        Ok(())
    }

    /// Writes a snapshot at once, unless the last is recent. That makes the start after a clean stop quick.
    pub fn save(
        &mut self,
        disk: &mut impl Disk<File = F>,
        lattice: &mut Lattice<Log<F>>,
        config: &Config,
    ) -> io::Result<()> {
        let config = Config { snapshot_blocks: config.snapshot_blocks.div_ceil(4), ..*config };
        let is_due = |this: &Self, lattice: &_| matches!(this.due(lattice, &config), Some(Due::Snapshot));
        if is_due(self, lattice) && !matches!(self.job, Some(Job::Snapshot(_))) {
            self.job = None;
        }
        while matches!(self.job, Some(Job::Snapshot(_))) || is_due(self, lattice) {
            self.step(disk, lattice, &config)?;
        }
        Ok(())
    }

    fn due(&self, lattice: &Lattice<Log<F>>, config: &Config) -> Option<Due> {
        let (log, blocks) = (lattice.store(), lattice.len());
        if blocks < self.retry_at || !log.is_committed() {
            return None;
        }
        // A start replays the anchoring of blocks as well as their arrival, and either can come without the other.
        let arrived = blocks - log.snapshot_header().map_or(0, |header| header.first(List::Blocks));
        let settled = self.final_at_snapshot.map_or(0, |before| final_blocks(lattice).saturating_sub(before));
        if arrived >= config.snapshot_blocks || settled / 2 >= config.snapshot_blocks {
            return Some(Due::Snapshot);
        }
        if blocks - log.active_header().first(List::Blocks) >= config.segment_blocks {
            return Some(Due::Rotation);
        }

        // Blocks settle roughly in order of arrival. Counting them is cheap, and a few that never settle block nothing.
        let settled_below = final_blocks(lattice).saturating_sub(config.segment_blocks / 4);
        let old_below = settled_below.min(blocks.saturating_sub(config.recent_blocks));
        let end = |segment: &Closed<F>| segment.next_header().first(List::Blocks);
        let id = log.settled_segments();
        // Not every peer takes a roll-up for proof, so blocks keep their signatures while there is a gap.
        if lattice.missing_checkpoints() == 0 && log.closed().get(id).is_some_and(|segment| end(segment) <= old_below) {
            return Some(Due::Rewrite { id, is_settled: true });
        }
        // A bundle can end only where every head has its proof. So a segment that is too large for one bundle keeps
        // all its signatures until it is settled. Such a segment mostly holds a bundle, which brings few.
        let is_small = |segment| end(segment) - segment.header().first(List::Blocks) <= 2 * config.segment_blocks;
        let fresh =
            log.closed()[id..].iter().position(|segment| matches!(segment, Closed::Log(_)) && is_small(segment));
        fresh.map(|offset| Due::Rewrite { id: id + offset, is_settled: false })
    }

    fn begin(
        &mut self,
        due: Due,
        disk: &mut impl Disk<File = F>,
        lattice: &mut Lattice<Log<F>>,
    ) -> Result<Option<Job<F>>, Failure> {
        if let Due::Rewrite { id, is_settled } = due {
            let rewrite = Rewrite::begin(disk, lattice.store(), id, is_settled, self.keeps_last_signatures)?;
            return Ok(Some(Job::Rewrite(Box::new(rewrite))));
        }
        lattice.store().draft_next_segment(disk).map_err(Failure::Draft)?;
        lattice.store_mut().rotate(disk).map_err(Failure::Log)?;
        if let Due::Rotation = due {
            return Ok(None);
        }
        let mut writer = snapshot::create(disk, lattice.store().active_header())?;
        writer.write(&lattice.begin_snapshot())?;
        self.final_at_snapshot = Some(final_blocks(lattice));
        Ok(Some(Job::Snapshot(writer)))
    }
}

/// Returns the job unless it is over.
fn advance<F: File>(
    job: Job<F>,
    disk: &mut impl Disk<File = F>,
    lattice: &mut Lattice<Log<F>>,
    slice: usize,
) -> Result<Option<Job<F>>, Failure> {
    match job {
        Job::Snapshot(mut writer) => {
            let Some((bytes, is_last)) = lattice.continue_snapshot(slice) else {
                // The lattice has been rebuilt meanwhile.
                disk.remove(DRAFT);
                return Ok(None);
            };
            writer.write(&bytes)?;
            if !is_last {
                return Ok(Some(Job::Snapshot(writer)));
            }
            writer.finish()?;
            lattice.store_mut().install_snapshot(disk)?;
        }
        Job::Rewrite(mut rewrite) => {
            if !rewrite.step(lattice, slice)? {
                return Ok(Some(Job::Rewrite(rewrite)));
            }
            // The checkpoints that stand in for its signatures must be in the log, and a full disk may have kept them out.
            if !lattice.store().is_written() {
                return Err(io::Error::from(io::ErrorKind::StorageFull).into());
            }
            let id = rewrite.finish()?;
            lattice.store_mut().install_archive(disk, id).map_err(Failure::Log)?;
        }
    }
    Ok(None)
}

fn final_blocks(lattice: &Lattice<impl BlockStore>) -> u32 {
    lattice.len() - lattice.provisional()
}

//! The log of blocks: the lattice's block store, on a disk.
//!
//! It is a row of segments. Only the last, the active segment, is written. [`crate::Compactor`] closes that now and
//! then, and replaces closed segments by archive files. Every item keeps its number through all of this.

mod closed;
mod entry;
mod hashes;
pub mod pending;
mod read;
mod segment;

use std::io;

pub use closed::Closed;
pub use entry::UNIT;
pub(crate) use hashes::cost_if_left_out;
use kestrel_lattice::{Network, StoredWinners};
use kestrel_sync::transfer::HEAVY;
pub use segment::{COMMIT_MARKS, Segment};

use crate::archive::Archive;
use crate::format::{self, ACTIVE_LOG, CUT_MARKER, DRAFT, Header, LOG_DRAFT, List, Numbers, SNAPSHOT};
use crate::recovery::{self, Damage, Found};
use crate::{Disk, Error, File, WinnersFile, set_aside};

/// A [`kestrel_lattice::BlockStore`] that outlasts a crash. Reads panic if a file changes underneath.
pub struct Log<F> {
    network: Network,
    closed: Vec<Closed<F>>,
    /// The numbers at which each of those ends, close together for a quick search.
    ends: Vec<Numbers>,
    active: Segment<F>,
    snapshot: Option<F>,
    hashes: hashes::Cache,
    /// How many segments have been compacted since it was opened.
    compactions: u64,
    /// Commits are partial for now.
    is_in_parts: bool,
    /// What recovery found of a bundle whose last part was never committed.
    rest: Option<Vec<u8>>,
    damage: Damage,
    named_winners: Vec<StoredWinners>,
}

impl<F: File> Log<F> {
    /// Opens or starts the log of `network`, and repairs or cuts off whatever a crash or the disk has damaged.
    /// A folder of another format or network is refused, and left as it was.
    pub fn open(disk: &mut impl Disk<File = F>, network: &Network) -> Result<Self, Error> {
        let mut found = recovery::find(disk, true)?;
        let first = Header::first_of(network);
        if found.first_header().is_some_and(|header| header != first) {
            return Err(Error::OtherNetwork);
        }
        let is_corrupt = found.is_corrupt;
        if is_corrupt {
            let dropped = found.damage.dropped_bytes;
            tracing::error!(dropped, "the log of blocks is corrupt; repairing it from peers");
            // The cut removes the evidence, and a crash just after it would leave a short log that passes for a whole one.
            disk.open(CUT_MARKER)?.sync()?;
        }
        found.misfits.iter().try_for_each(|name| set_aside::rename(disk, name))?;
        found.leftovers.iter().map(String::as_str).chain([DRAFT, LOG_DRAFT]).for_each(|name| disk.remove(name));
        if disk.names()?.iter().any(|name| found.leftovers.contains(name)) {
            return Err(io::Error::other("a superseded part of the log cannot be deleted").into());
        }
        let mut active = found.active.take().map_or_else(|| Segment::recover(disk.open(ACTIVE_LOG)?, 0), Ok)?;
        if is_corrupt && !active.garbage().is_empty() {
            set_aside::copy(disk, ACTIVE_LOG, active.garbage());
        }
        active.cut_garbage()?;
        let mut log = Self::new(first, active, found, WinnersFile::read(disk));
        if is_corrupt {
            log.set_caught_up(false);
            if log.commit().is_ok() {
                log.sync()?;
                disk.remove(CUT_MARKER);
            }
        }
        Ok(log)
    }

    /// Opens a log in order to read it, and changes nothing in it.
    pub fn inspect(disk: &mut impl Disk<File = F>) -> Result<(Network, Self), Error> {
        let mut found = recovery::find(disk, false)?;
        let first = found.first_header().ok_or(Error::NoLog)?;
        let active = found.active.take().map_or_else(|| Segment::recover(disk.open(ACTIVE_LOG)?, 0), Ok)?;
        Ok((first.network(), Self::new(first, active, found, WinnersFile::read(disk))))
    }

    fn new(first: Header, mut active: Segment<F>, found: Found<F>, named_winners: Vec<StoredWinners>) -> Self {
        let Found { closed, snapshot, pending, damage, .. } = found;
        if active.written == 0 {
            active.start(closed.last().map_or(first, Closed::next_header));
        }
        let mut log = Self {
            network: first.network(),
            ends: closed.iter().map(|segment| segment.next_header().firsts).collect(),
            closed,
            active,
            snapshot,
            hashes: hashes::Cache::default(),
            compactions: 0,
            is_in_parts: pending.is_some(),
            rest: pending,
            damage,
            named_winners,
        };
        log.hashes.fit(log.settled_blocks());
        log
    }

    /// How many bytes it takes.
    pub fn size(&self) -> u64 {
        let snapshot = self.snapshot.as_ref().map_or(0, |file| file.bytes().len());
        (self.closed.iter().map(Closed::size).sum::<usize>() + self.active.size() + snapshot) as u64
    }

    /// Writes all that was pushed, as one group. If that fails it stays in memory, for the next try.
    pub fn commit(&mut self) -> io::Result<()> {
        self.active.commit(self.is_in_parts)
    }

    /// Lets a large bundle be committed a part at a time. `rest` is what it takes to finish that after a crash, and is
    /// durable when this returns. The log must be synced. After an error, the bundle must go in as one group.
    pub fn begin_parts(&mut self, disk: &mut impl Disk, rest: &[u8]) -> io::Result<()> {
        if !self.is_durably_whole() {
            return Err(io::Error::other("the end of the last bundle is not durable yet"));
        }
        pending::write(disk, self.active.whole, rest).inspect_err(|_| pending::remove(disk))?;
        self.is_in_parts = true;
        Ok(())
    }

    /// A start calls this before it reads the blocks. If the last three died before [`Log::end_resuming`], the rest of the
    /// bundle may be more than the device has memory for. It is then given up, and all that is in the log stays.
    /// Says whether it was.
    pub fn begin_resuming(&mut self, disk: &mut impl Disk) -> bool {
        if self.rest.as_ref().is_none_or(|rest| rest.len() < HEAVY) {
            return false;
        }
        if pending::begin_resuming(disk) {
            return false;
        }
        self.give_up_rest()
    }

    /// Gives up the rest of a bundle that a crash cut short, and says whether there was one.
    pub fn give_up_rest(&mut self) -> bool {
        self.end_parts();
        self.rest.take().is_some()
    }

    /// The start has survived the bundle. If it has given that up, so must every start until the log says so.
    pub fn end_resuming(&mut self, disk: &mut impl Disk, has_given_up: bool) -> io::Result<()> {
        if !pending::is_resuming(disk) {
            return Ok(());
        }
        if !self.is_in_parts && self.commit().is_ok() {
            self.sync()?;
            self.forget_rest(disk);
        } else if has_given_up {
            return Ok(());
        }
        pending::end_resuming(disk);
        Ok(())
    }

    /// What [`Log::begin_parts`] was given, if a crash came before the end. Push that, and end the parts.
    pub fn take_rest(&mut self) -> Option<Vec<u8>> {
        self.rest.take()
    }

    /// All of the bundle has been pushed, so the next commit is whole.
    pub fn end_parts(&mut self) {
        self.is_in_parts = false;
    }

    /// Deletes the rest of the last bundle, if no recovery can need it.
    pub fn forget_rest(&self, disk: &mut impl Disk) {
        if self.is_durably_whole() {
            pending::remove(disk);
        }
    }

    /// See [`File::begin_sync`].
    pub fn begin_sync(&mut self) {
        self.active.begin_sync();
    }

    /// Makes all that was written durable. After an error the caller must stop.
    pub fn sync(&mut self) -> io::Result<()> {
        self.active.sync()
    }

    /// Whether the node has once had all that a peer had, since it was empty or damaged.
    pub fn is_caught_up(&self) -> bool {
        self.active.caught_up
    }

    /// Changes that, as of the next commit.
    pub fn set_caught_up(&mut self, caught_up: bool) {
        self.active.set_caught_up(caught_up);
    }

    /// The version that began the active segment.
    pub fn format(&self) -> u32 {
        self.active.format()
    }

    /// How many bytes recovery would not believe.
    pub fn dropped(&self) -> usize {
        self.damage.dropped_bytes
    }

    /// How many damaged files recovery repaired from their parity.
    pub fn repaired(&self) -> u32 {
        self.damage.repaired_files
    }

    fn is_durably_whole(&self) -> bool {
        !self.is_in_parts && self.active.whole == self.active.committed && self.active.synced >= self.active.whole.0
    }
}

/// What compaction needs.
impl<F: File> Log<F> {
    pub(crate) fn closed(&self) -> &[Closed<F>] {
        &self.closed
    }

    pub(crate) fn active_header(&self) -> Header {
        self.active.header
    }

    /// The header of the segment at whose start the snapshot was taken.
    pub(crate) fn snapshot_header(&self) -> Option<Header> {
        Some(crate::snapshot::read(self.snapshot.as_ref()?)?.0)
    }

    /// Whether all that was pushed is committed and in the file.
    pub(crate) fn is_written(&self) -> bool {
        self.active.size() == self.active.written && self.active.written == self.active.committed.0
    }

    /// Whether that is so, and no bundle is only partly there.
    pub(crate) fn is_committed(&self) -> bool {
        self.is_written() && !self.is_in_parts && self.active.whole == self.active.committed
    }

    /// How many segments have had their settled blocks compacted. They are always the oldest.
    pub(crate) fn settled_segments(&self) -> usize {
        self.closed.partition_point(Closed::is_settled)
    }

    /// How many blocks those have.
    fn settled_blocks(&self) -> u32 {
        self.settled_segments().checked_sub(1).map_or(0, |last| self.ends[last][List::Blocks as usize])
    }

    /// Writes the start of the next segment under the name [`LOG_DRAFT`], durably. An error does no harm.
    pub(crate) fn draft_next_segment(&self, disk: &mut impl Disk<File = F>) -> Result<(), Error> {
        let mut next = Segment::recover(disk.open(LOG_DRAFT)?, 0)?;
        next.cut_garbage()?;
        next.start(self.active.next_header());
        next.set_caught_up(self.active.caught_up);
        next.commit(false)?;
        Ok(next.sync()?)
    }

    /// Closes the active segment, and goes on in that draft. After an error the caller must stop.
    pub(crate) fn rotate(&mut self, disk: &mut impl Disk<File = F>) -> Result<(), Error> {
        self.sync()?;
        let name = format::log_name(self.active.header.id);
        if disk.names()?.contains(&name) {
            set_aside::rename(disk, &name)?;
        }
        disk.rename(ACTIVE_LOG, &name)?;
        disk.rename(LOG_DRAFT, ACTIVE_LOG)?;
        let mut next = Segment::recover(disk.open(ACTIVE_LOG)?, usize::MAX)?;
        if next.header != self.active.next_header() || !next.garbage().is_empty() {
            return Err(io::Error::other("a new segment does not read back").into());
        }
        next.synced = next.written;
        let mut old = std::mem::replace(&mut self.active, next);
        old.file.close();
        self.ends.push(self.active.header.firsts);
        self.closed.push(Closed::Log(old));
        Ok(())
    }

    /// Puts the durable [`DRAFT`] in the place of a closed segment. After an error the caller must stop.
    pub(crate) fn install_archive(&mut self, disk: &mut impl Disk<File = F>, id: u32) -> Result<(), Error> {
        // The checkpoints that stand in for its signatures must be durable first.
        self.sync()?;
        disk.rename(DRAFT, &format::archive_name(id))?;
        self.closed[id as usize] = Closed::Archive(Archive::open(disk.open(&format::archive_name(id))?)?);
        disk.remove(&format::log_name(id));
        self.compactions += 1;
        self.hashes.fit(self.settled_blocks());
        Ok(())
    }

    /// Puts the durable [`DRAFT`] in the place of the snapshot.
    pub(crate) fn install_snapshot(&mut self, disk: &mut impl Disk<File = F>) -> io::Result<()> {
        disk.rename(DRAFT, SNAPSHOT)?;
        self.snapshot = Some(disk.open(SNAPSHOT)?);
        Ok(())
    }
}

//! Keeps a full node's doubts of a backlog on its disk, so that a restart ends none. Its owner's advice goes by them, and so
//! do its answers to light wallets.

use std::io;
use std::time::Duration;

use kestrel_lattice::{BlockId, BlockStore, CountedDisputes, Disputes, Lattice, Ref};
use kestrel_store::{Disk, File, Stored, ValueFile};
use kestrel_sync::Timer;
use kestrel_wallet::advice::Warnings;
use kestrel_wallet::full::Lag;

use super::Full;
use crate::{Context, Node};

const FILE: &str = "disputes.log";
/// This empty file says that the disk had no room for a doubt.
const UNSAVED: &str = "disputes.unsaved";
/// Up to this format, a backlog was stored with a count of its blocks and no heads.
const LAST_COUNTED_FORMAT: u32 = 10;

/// See [`Lag::in_doubt`].
type InDoubt = Option<(Ref, Ref)>;

/// The file has one record: the disputes, and the blocks in doubt. There is no file while there are neither.
#[derive(Default)]
pub(super) struct DoubtsFile {
    /// The [`Lattice::dispute_revision`] that it has, and its blocks in doubt.
    saved: (Option<u64>, InDoubt),
    /// Its [`Disputes::additions`].
    additions: u64,
    written_at: Option<Duration>,
    /// Whether [`UNSAVED`] exists.
    has_marker: bool,
}

fn read(disk: &mut impl Disk) -> Stored<(Disputes, InDoubt)> {
    let file = ValueFile::named(FILE);
    if file.format(disk) > LAST_COUNTED_FORMAT {
        return file.read(disk);
    }
    let counted = ValueFile::<(CountedDisputes, InDoubt)>::named(FILE).read(disk);
    counted.map(|(disputes, in_doubt)| (disputes.into(), in_doubt))
}

impl DoubtsFile {
    /// Gives a lattice the disputes of the last run. If any are lost, every provisional payment is in doubt, later ones too,
    /// until the node has caught up with a peer, or its owner overrules.
    pub fn resume(disk: &mut impl Disk, lattice: &mut Lattice<impl BlockStore>) -> (Self, Lag) {
        let stored = read(disk);
        let has_marker = disk.names().is_ok_and(|names| names.iter().any(|name| name == UNSAVED));
        let has_lost_any = has_marker || stored.is_damaged();
        let mut saved_doubts = None;
        if let Some((disputes, in_doubt)) = stored.readable() {
            lattice.resume_disputes(disputes);
            saved_doubts = in_doubt;
        }
        let lag = if has_lost_any || saved_doubts == Some(Lag::EVERY_BLOCK) {
            Lag::resumed(Some(Lag::EVERY_BLOCK))
        } else {
            Lag::resumed(saved_doubts.map(|(first, end)| (first, end.min(Ref(lattice.len())))))
        };
        let (saved, additions) = ((lattice.dispute_revision(), saved_doubts), lattice.disputes().additions);
        (Self { saved, additions, has_marker, written_at: None }, lag)
    }

    fn remove_marker(&mut self, disk: &mut impl Disk) {
        if self.has_marker {
            disk.remove(UNSAVED);
            self.has_marker = false;
        }
    }
}

impl<D: Disk> Node<D> {
    /// Of these new payments to the owner, doubts those that a leaf has passed or contradicts, until the lattice has the
    /// checkpoint of its newest root. Light wallets have shown it those leaves, and it warns light payees by them too.
    pub(crate) fn doubt_replays(&mut self, cx: &mut Context<D>, sends: &[BlockId]) {
        let (Some(full), owner) = (self.full(), cx.identity.address()) else { return };
        let root = full.roots.newest().map_or(0, |root| root.number);
        if root <= full.lattice.last_checkpoint().0 {
            return;
        }
        let replays = sends.iter().filter(|send| full.serving.server.is_replay_to(&full.lattice, send, &owner));
        let outdated = replays.map(|send| (*send, root)).collect();
        self.add_warnings(cx, Warnings { outdated, ..Warnings::default() });
    }

    /// Whether it doubts every provisional payment, since damage or a full disk has taken the record of its disputes.
    pub(crate) fn has_lost_disputes(&self) -> bool {
        self.full().is_some_and(|full| full.lag().doubts_every_block())
    }
}

impl<D: Disk> Full<D> {
    /// How many anchored waivers and rulings name a lost send of the owner's.
    pub(crate) fn declarations_about_owner(&self) -> usize {
        self.account.as_ref().map_or(0, |owner| self.lattice.declaration_count(owner.account()) as usize)
    }

    /// They count beside what the lattice shows.
    pub(crate) fn heed(&mut self, warnings: Warnings) {
        if let Some(account) = &mut self.account {
            account.warnings.extend(warnings);
        }
    }

    /// The owner goes on without the lost disputes. All blocks must be durable by now.
    pub(crate) fn overrule_lost_disputes(&mut self, cx: &mut Context<D>) -> io::Result<()> {
        if !self.lag().doubts_every_block() {
            return Ok(());
        }
        self.stop_doubting_later_blocks();
        self.save_doubts(cx);
        if self.has_new_doubts() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn held_doubts(&self) -> (Option<u64>, InDoubt) {
        // A wait that is running covers every block until the node stops.
        (self.lattice.dispute_revision(), self.lag().in_doubt(Ref(u32::MAX)))
    }

    fn has_new_doubts(&self) -> bool {
        self.lattice.disputes().additions != self.doubts.additions || self.held_doubts().1 != self.doubts.saved.1
    }

    /// A merge decides disputes all the time, so that is written at most once in [`Timer::Retry`]. A new doubt is due at once.
    pub(crate) fn are_doubts_due(&self, cx: &Context<D>) -> bool {
        let (doubts, file) = (self.held_doubts(), &self.doubts);
        let is_urgent = self.has_new_doubts() || doubts == (None, None);
        let has_changed = doubts != file.saved || file.has_marker;
        has_changed && (is_urgent || file.written_at.is_none_or(|at| cx.clock.expired(Timer::Retry, at)))
    }

    /// Leaves word for the next start if a new doubt is not on the disk. That takes no room.
    pub(crate) fn mark_unsaved_doubts(&mut self, cx: &mut Context<D>) {
        let is_unsaved = self.has_new_doubts() && self.held_doubts() != (None, None);
        if is_unsaved
            && !self.doubts.has_marker
            && let Ok(mut marker) = cx.disk.open(UNSAVED)
        {
            cx.note_sync(marker.sync());
            self.doubts.has_marker = true;
        }
    }

    /// The blocks that have ended any doubt must be durable by now.
    pub(crate) fn save_doubts(&mut self, cx: &mut Context<D>) {
        let (doubts, additions, file) = (self.held_doubts(), self.lattice.disputes().additions, &mut self.doubts);
        if doubts == (None, None) {
            cx.disk.remove(FILE);
            file.remove_marker(&mut cx.disk);
            *file = DoubtsFile { additions, ..DoubtsFile::default() };
            return;
        }
        file.written_at = Some(cx.clock.now());
        let written = ValueFile::named(FILE).write(&mut cx.disk, &(self.lattice.disputes(), doubts.1));
        if cx.note_written(written) {
            (file.saved, file.additions) = (doubts, additions);
            file.remove_marker(&mut cx.disk);
        }
    }
}

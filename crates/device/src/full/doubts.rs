//! Keeps a full node's doubts of a backlog on its disk, so that a restart ends none. Its owner's advice goes by them, and so
//! do its answers to light wallets.

use std::time::Duration;

use kestrel_lattice::{BlockStore, CountedDisputes, Disputes, Lattice, Ref};
use kestrel_store::{Disk, Error, RecordLog, ReplaceError};
use kestrel_sync::Timer;
use kestrel_wallet::full::Lag;

use super::Full;
use crate::Context;

const FILE: &str = "disputes.log";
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
}

fn read(disk: &mut impl Disk) -> Result<Option<(Disputes, InDoubt)>, Error> {
    let mut records = RecordLog::read(disk, FILE)?;
    if records.format > LAST_COUNTED_FORMAT {
        return Ok(records.sound.pop());
    }
    let counted = RecordLog::read::<(CountedDisputes, InDoubt)>(disk, FILE)?.sound.pop();
    Ok(counted.map(|(disputes, in_doubt)| (disputes.into(), in_doubt)))
}

impl DoubtsFile {
    /// Gives a lattice the disputes of the last run. A file that cannot be read must not stop the start.
    pub fn resume(disk: &mut impl Disk, lattice: &mut Lattice<impl BlockStore>) -> (Self, Lag) {
        let Ok(Some((disputes, in_doubt))) = read(disk) else { return Default::default() };
        lattice.resume_disputes(disputes);
        let lag = Lag::resumed(in_doubt.map(|(first, end)| (first, end.min(Ref(lattice.len())))));
        (Self { saved: (lattice.dispute_revision(), in_doubt), ..Self::default() }, lag)
    }
}

impl<D: Disk> Full<D> {
    fn held_doubts(&self) -> (Option<u64>, InDoubt) {
        // A wait that is running covers every block until the node stops.
        (self.lattice.dispute_revision(), self.lag().in_doubt(Ref(u32::MAX)))
    }

    /// A merge decides disputes all the time, so that is written at most once in [`Timer::Retry`]. A new doubt is due at once.
    pub(crate) fn are_doubts_due(&self, cx: &Context<D>) -> bool {
        let (doubts, file) = (self.held_doubts(), &self.doubts);
        let has_new = self.lattice.disputes().additions != file.additions || doubts.1 != file.saved.1;
        let is_urgent = has_new || doubts == (None, None);
        doubts != file.saved && (is_urgent || file.written_at.is_none_or(|at| cx.clock.expired(Timer::Retry, at)))
    }

    /// The blocks that have ended any doubt must be durable by now.
    pub(crate) fn save_doubts(&mut self, cx: &mut Context<D>) {
        let (doubts, additions, file) = (self.held_doubts(), self.lattice.disputes().additions, &mut self.doubts);
        if doubts == (None, None) {
            cx.disk.remove(FILE);
            *file = DoubtsFile::default();
            return;
        }
        file.written_at = Some(cx.clock.now());
        let Ok((mut log, _)) = RecordLog::open::<(Disputes, InDoubt)>(&mut cx.disk, FILE.to_owned()) else { return };
        match log.replace(&mut cx.disk, &[(self.lattice.disputes(), doubts.1)]) {
            Ok(()) => (file.saved, file.additions) = (doubts, additions),
            Err(ReplaceError::Harmless(_)) => cx.clock.wake_after(Timer::Retry),
            Err(ReplaceError::Fatal(error)) => cx.note_sync(Err(error)),
        }
    }
}

//! What the device's thread gets of the processor, and how long it waits for it.
//!
//! Late timers show a shortage only on the links' thread, and only once it is severe. The kernel counts the time for which any
//! thread was ready to run and had no core. That leaves out slow disks, sleep and pauses, so a much shorter wait is evidence.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use kestrel_link::Delays;
use rustix::time::{ClockId, clock_gettime};

/// A thread waits about 1 ms for its turn on a machine that has room, and 20 ms on one that has just none.
const LONG_WAIT: Duration = Duration::from_millis(15);
/// The counters are read at most this often.
const PERIOD: Duration = Duration::from_millis(100);

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's processor time is not negative")
}

/// One thread's waits for a core. On a system that does not count them, it never finds a shortage.
pub struct CoreWaits {
    file: Option<File>,
    read_at: Duration,
    counts: Counts,
    waits: Delays,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    waited_nanos: u64,
    turns: u64,
}

impl CoreWaits {
    /// Those of the thread that calls this.
    pub fn of_this_thread() -> Self {
        let file = File::open("/proc/thread-self/schedstat").ok();
        let counts = file.as_ref().and_then(Counts::read).unwrap_or_default();
        Self { file, read_at: Duration::ZERO, counts, waits: Delays::new(LONG_WAIT) }
    }

    /// Takes in the waits since the last call. Says whether they are long, as they have been for a while.
    pub fn poll(&mut self, now: Duration) -> bool {
        if now < self.read_at + PERIOD {
            return false;
        }
        let Some(counts) = self.file.as_ref().and_then(Counts::read) else { return false };
        let waited = counts.waited_nanos.saturating_sub(self.counts.waited_nanos);
        let turns = counts.turns.saturating_sub(self.counts.turns);
        let wait = Duration::from_nanos(waited / turns.max(1));
        self.waits.note(wait);
        (self.read_at, self.counts) = (now, counts);
        wait > LONG_WAIT && self.are_long()
    }

    /// Whether they have lately been long.
    pub fn are_long(&self) -> bool {
        self.waits.are_long()
    }
}

impl Counts {
    /// The file has three numbers: the nanoseconds on a core, those spent waiting for one, and the turns.
    fn read(file: &File) -> Option<Self> {
        let mut bytes = [0; 64];
        let length = file.read_at(&mut bytes, 0).ok()?;
        let mut numbers = str::from_utf8(&bytes[..length]).ok()?.split_whitespace().skip(1);
        Some(Self { waited_nanos: numbers.next()?.parse().ok()?, turns: numbers.next()?.parse().ok()? })
    }
}

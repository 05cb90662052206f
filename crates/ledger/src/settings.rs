//! Every size and time that settlement depends on.

use std::time::Duration;

/// How often and how much the ledger settles, and how long it waits.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// The time between checkpoints, unless there is a backlog.
    pub interval: Duration,
    /// The blocks in a checkpoint. A head takes 68 bytes, and the device's thread is held for each block.
    pub most: usize,
    /// How long after its start the ledger signs nothing, so that even a gateway that it does not know can speak.
    pub listen: Duration,
    /// How long a send may wait for its money before it is anchored all the same. With none, only the agency's word
    /// ends the wait of an account that has not cheated.
    pub deadline: Option<Duration>,
    /// The same for an account that has claimed twice, and for a send that keeps a double spend undecided. Long
    /// enough for money that is merely on its way to arrive.
    pub cheat_deadline: Duration,
    /// The most accounts that it closes in any 24 hours. It bounds what a thief of the agency's key can take.
    pub daily_closings: usize,
}

impl Settings {
    /// What `kestrel ledger` runs with, unless it is told otherwise.
    pub const DEFAULT: Self = Self {
        interval: Duration::from_secs(1),
        most: 20_000,
        // A gateway finds a restored link within five seconds.
        listen: Duration::from_secs(6),
        // The flag of this name, in kestrel/src/ledger/mod.rs, says what it gains, why it is off and when to set it.
        // See journal/b12-deadline.md.
        deadline: None,
        cheat_deadline: Duration::from_secs(3600),
        // One account in 2,000, at the size that Kestrel is built for.
        daily_closings: 200,
    };
}

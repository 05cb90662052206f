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
    /// The operator's waiver: how long after a start it waits for the gateways that it knows. With none there is no
    /// limit, and nor is there for a database that is known to have gone back in time.
    pub wait_for_gateways: Option<Duration>,
    /// How long a send may wait for its money before it is anchored all the same. With none, only the agency's word
    /// ends the wait of an account that has not cheated.
    pub deadline: Option<Duration>,
    /// The same for a proven cheat's own send. Long enough for money that is merely on its way to arrive.
    pub cheat_deadline: Duration,
}

impl Settings {
    /// What `kestrel ledger` runs with, unless it is told otherwise.
    pub const DEFAULT: Self = Self {
        interval: Duration::from_secs(1),
        most: 20_000,
        // A gateway finds a restored link within five seconds.
        listen: Duration::from_secs(6),
        // The flags of these two names, in kestrel/src/ledger/mod.rs, say what each gains, why it is off and when to
        // set it. See journal/b05-ledger-signs-twice.md and journal/b12-deadline.md.
        wait_for_gateways: None,
        deadline: None,
        cheat_deadline: Duration::from_secs(3600),
    };
}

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
    /// How long after an ordinary start it waits for the gateways that it knows. A restored ledger has no such limit.
    pub wait_for_gateways: Duration,
    /// How long a send may wait for its money before it is anchored all the same. Longer than any partition.
    pub deadline: Duration,
    /// The same for a proven cheat's own send. Long enough for money that is merely on its way to arrive.
    pub cheat_deadline: Duration,
}

impl Settings {
    /// For a database that is in two places, where one old copy is noticed without anybody's help.
    pub const REDUNDANT: Self = Self {
        interval: Duration::from_secs(1),
        most: 20_000,
        listen: Duration::ZERO,
        wait_for_gateways: Duration::from_secs(30),
        deadline: Duration::from_secs(14 * 24 * 3600),
        cheat_deadline: Duration::from_secs(3600),
    };
    /// For a single copy. A gateway finds a restored link within five seconds.
    pub const ALONE: Self = Self { listen: Duration::from_secs(6), ..Self::REDUNDANT };
}

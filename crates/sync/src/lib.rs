//! How two devices come to hold the same blocks. No sockets, files, clocks or threads.
//!
//! A node takes a block only if it holds the one before it in its account. So each account is a tree that goes back
//! to its `open`, and its heads say all there is to say about it.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod budget;
pub mod bundle;
pub mod cap;
mod config;
pub mod feed;
pub mod gossip;
mod meter;
mod missing_set;
mod parallel;
pub mod reconcile;
mod request;
pub mod series;
pub mod session;
mod timer;
pub mod transfer;

pub use budget::Budgets;
pub use config::{Config, Role};
pub use kestrel_lattice::{BadRun, Run, VerifiedRun};
pub use meter::Meter;
pub use missing_set::MissingSet;
pub use request::Requests;
pub use timer::{x, Clock, Relinking, Timer};

/// The other end of one link. A device that comes back is a new peer, so nothing is assumed of what it remembers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Peer(pub u64);

impl Peer {
    /// Circuits are numbered from here, far above the numbers of real links.
    pub const FIRST_CIRCUIT: Self = Self(1 << 63);

    /// Whether light wallets relay this link. Sessions are then all that moves blocks on it.
    pub fn is_circuit(self) -> bool {
        self >= Self::FIRST_CIRCUIT
    }
}

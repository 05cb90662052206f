//! How two devices come to hold the same blocks. No sockets, files, clocks or threads.
//!
//! A node takes a block only if it holds the one before it in its account. So each account is a tree that goes back
//! to its `open`, and its heads say all there is to say about it.

mod bounded;
mod budget;
pub mod bundle;
pub mod difference;
pub mod feed;
pub mod gossip;
mod lack;
pub mod merge;
mod meter;
mod policy;
mod run;
mod scale;
pub mod swarm;

pub use budget::Budgets;
pub use lack::Lack;
pub use meter::Meter;
pub use policy::Policy;
pub use run::{BadRun, Run};
pub use scale::Scale;

/// The other end of one link. A device that comes back is a new peer, so nothing is assumed of what it remembers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Peer(pub u64);

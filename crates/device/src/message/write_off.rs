//! How the write-off of an upgraded network spreads.

use kestrel_lattice::Signature;
use kestrel_lattice::debts::WriteOff;
use serde::{Deserialize, Serialize};

/// What devices tell each other of the write-off.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOffMessage {
    /// The sender has the one with this signature.
    Have(Signature),
    /// Send it.
    Want,
    /// Here it is, under the agency's signature.
    Supply(WriteOff, Signature),
    /// From the ledger to the agency's node: the ledger's list.
    Anchored(WriteOff),
}

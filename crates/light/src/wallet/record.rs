//! A light wallet's log.

use kestrel_lattice::{Address, BlockId, Checkpoint, Network, PublicKey};
use kestrel_proof::{Evidence, StateRoot};
use serde::{Deserialize, Serialize};

use super::Entry;
use crate::SignedConfirmation;

/// One entry of a light wallet's log. Whatever a record rests on comes before it, so any prefix of the log is sound.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    /// The agency's key and the first ledger key. They come first, so that a tool can read the log with no other file.
    Network(Box<[PublicKey; 2]>),
    /// Evidence that it holds.
    Evidence(Evidence),
    /// The same, but the next record goes on with it.
    EvidencePart(Evidence),
    /// A payment from or to the owner, as it stands now.
    Entry(BlockId, Entry),
    /// The owner's last block that her history reflects, and the root since which she remembers all her claims.
    Memory(BlockId, u64),
    /// It has signed a receipt for this block, whose chain takes so many bytes.
    Witnessed(BlockId, usize),
    /// It no longer keeps that block as a witness.
    Released(BlockId),
    /// The proof of a cheat, whose two blocks need not be rooted. It is empty if there was no room for it.
    Cheat(Address, Evidence),
    /// A certified node's word on payments to the owner.
    Confirmation(Box<SignedConfirmation>),
    /// The newest state root that it has seen.
    Root(StateRoot),
    /// It knows the owner's chain: her key was new, or a certified node has confirmed her head.
    Restored,
    /// The checkpoint by which the agency has named a new ledger key. The records before it may be of the old one.
    Handover(Checkpoint),
    /// The ledger has signed this number twice, as these checkpoints prove.
    Equivocation(u64, Vec<Checkpoint>),
}

impl Record {
    /// Whether a log that starts with this record is of this network.
    pub fn is_of(&self, network: &Network) -> bool {
        matches!(self, Self::Network(keys) if **keys == [*network.agency(), *network.ledger_for(0)])
    }

    pub(super) fn of_network(network: &Network) -> Self {
        Self::Network(Box::new([*network.agency(), *network.ledger_for(0)]))
    }

    /// The records for evidence of any size.
    pub(super) fn of_evidence(evidence: Evidence) -> Vec<Self> {
        let mut parts = evidence.into_parts();
        let last = parts.pop().map(Self::Evidence);
        parts.into_iter().map(Self::EvidencePart).chain(last).collect()
    }
}

//! What the ledger signs for light wallets.

use kestrel_lattice::{Domain, Hash, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};

/// The root of the Merkle tree of all accounts, as one checkpoint left them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateRoot {
    /// That checkpoint's number.
    pub number: u64,
    /// The root.
    pub hash: Hash,
    /// The ledger's clock, in minutes since 1970. It tells people how old a proof is; no verdict depends on it.
    pub minute: u32,
    /// The ledger's signature on the rest.
    pub signature: Signature,
}

impl StateRoot {
    /// Signs the root of a checkpoint that has been released.
    pub fn sign(network: &Network, ledger: &SecretKey, number: u64, hash: Hash, minute: u32) -> Self {
        let unsigned = Self { number, hash, minute, signature: Signature::default() };
        Self { signature: ledger.sign(Domain::StateRoot, &unsigned.subject(network)), ..unsigned }
    }

    /// Whether this network's ledger signed it. A replaced key's root is not: no hash ties it to the checkpoints that
    /// stand, and a thief of that key could show any balance with it.
    pub fn is_authentic(&self, network: &Network) -> bool {
        !network.is_before_handover(self.number) && self.stands(network)
    }

    /// Whether the key that had its number signed it, so that no handover has voided its checkpoint.
    pub fn stands(&self, network: &Network) -> bool {
        self.number > 0
            && network.ledger_for(self.number).signed(Domain::StateRoot, &self.subject(network), &self.signature)
    }

    fn subject(&self, network: &Network) -> Hash {
        network.subject(&[&self.number.to_le_bytes()[..], &self.hash.0, &self.minute.to_le_bytes()].concat())
    }
}

//! A witness's word.

use kestrel_lattice::{BlockId, Domain, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

/// Says that a block, and all before it in its account, are durable on the witness's disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The block.
    pub id: BlockId,
    signature: Signature,
}

impl Receipt {
    /// Signs a receipt. It must not leave the device before it is true.
    pub fn sign(witness: &SecretKey, id: BlockId) -> Self {
        Self { id, signature: witness.sign(Domain::Receipt, &id.hash) }
    }

    /// Whether `witness` signed it, and is somebody other than the payer.
    pub fn is_from(&self, witness: &PublicKey) -> bool {
        witness.address() != self.id.account && witness.signed(Domain::Receipt, &self.id.hash, &self.signature)
    }
}

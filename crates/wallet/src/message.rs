//! What an owner says to her neighbours, and they to her. These messages are the same on every link.

use kestrel_lattice::{BlockId, Checkpoint, Domain, PublicKey, SecretKey, Signature};
use kestrel_proof::Evidence;
use serde::{Deserialize, Serialize};

/// One message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Be the witness of this block of mine.
    Keep(Keep),
    /// It is on my disk.
    Receipt(Receipt),
    /// What do you hold of my account? I hold a chain this long.
    HeadRequest(u32),
    /// The answer. If the sender has not caught up, it answers again when it has.
    HeadReply(HeadReply),
    /// I have no room to be your witness now.
    NoRoom,
}

/// A request for a receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// The block.
    pub id: BlockId,
    /// What the witness is likely to lack of its chain. A payee that is a light wallet gets its proof of funds.
    pub evidence: Evidence,
}

/// What a neighbour holds of an owner's account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadReply {
    /// False if it is a full node that has not caught up since it was last empty. Its not knowing then means nothing.
    pub is_caught_up: bool,
    /// Her highest block there, if it holds any.
    pub head: Option<BlockId>,
    /// If that is beyond her chain: a signed block or a leaf that shows it.
    pub evidence: Evidence,
    /// Or else a checkpoint that names it, and those after that as far as one that is signed. If the ledger's key has been
    /// replaced, and these or a leaf may rest on the new one, the checkpoint that names that key goes before them.
    pub checkpoints: Vec<Checkpoint>,
}

/// Says that a block, and all before it in its account that are not anchored, are durable on the witness's disk.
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

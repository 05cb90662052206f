//! What the ledger signs.

use serde::{Deserialize, Serialize};

use crate::{BlockId, Domain, Handover, Hash, Network, SecretKey, Signature};

const HEADS_HASHED_AT_ONCE: usize = 1024;

/// Anchors some heads, and the blocks before them in their accounts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Its place in the chain of checkpoints, from 1.
    pub number: u64,
    /// The hash of the one before; all zeros for the first.
    pub prev: Hash,
    /// The new head of each account that it advances, in order of address.
    pub heads: Vec<BlockId>,
    /// The ledger's signature on [`Checkpoint::hash`]; or all zeros, if a later one stands for it in a [`crate::Chain`].
    pub signature: Signature,
    /// On a new ledger key's first checkpoint, the agency's statement. A node that has that takes the checkpoint without.
    #[serde(with = "crate::handover::encoding")]
    pub handover: Option<Box<Handover>>,
}

impl Checkpoint {
    /// Signs a checkpoint. Whoever calls this must never do so twice for one number.
    pub fn sign(network: &Network, ledger: &SecretKey, number: u64, prev: Hash, heads: Vec<BlockId>) -> Self {
        let unsigned = Self { number, prev, heads, signature: Signature([0; 64]), handover: None };
        Self { signature: ledger.sign(Domain::Checkpoint, &unsigned.hash(network)), ..unsigned }
    }

    /// What a store gives as the checkpoint at a place that has a [`crate::RollUp`]: its heads, and the number 0.
    pub fn for_roll_up(heads: &[BlockId]) -> Self {
        Self {
            number: 0,
            prev: Hash::default(),
            heads: heads.to_vec(),
            signature: Signature::default(),
            handover: None,
        }
    }

    /// Whether it is one of [`Checkpoint::for_roll_up`].
    pub fn is_roll_up(&self) -> bool {
        self.number == 0
    }

    /// Covers everything but the signature, and the handover, which has a signature of its own.
    pub fn hash(&self, network: &Network) -> Hash {
        let mut hasher = network.hasher(b'c');
        hasher.update(&self.number.to_le_bytes()).update(&self.prev.0);
        // BLAKE3 is several times as quick when it is given many kilobytes at once.
        let mut bytes = Vec::new();
        for heads in self.heads.chunks(HEADS_HASHED_AT_ONCE) {
            bytes.clear();
            for head in heads {
                [&head.account.0[..], &head.seq.to_le_bytes(), &head.hash.0]
                    .into_iter()
                    .for_each(|it| bytes.extend(it));
            }
            hasher.update(&bytes);
        }
        Hash(hasher.finalize().into())
    }

    /// Whether it has a number, and at most one head for an account, in order.
    pub fn is_well_formed(&self) -> bool {
        self.number > 0 && self.heads.is_sorted_by(|a, b| a.account < b.account)
    }

    /// Whether it has a signature of its own, true or not.
    pub fn is_signed(&self) -> bool {
        self.signature != Signature::default()
    }

    /// Whether it has one, or a handover, and is not authentic.
    pub fn is_forged(&self, network: &Network) -> bool {
        (self.is_signed() || self.handover.is_some()) && !self.is_authentic(network)
    }

    /// Whether it is well formed, and is signed by the ledger key whose number it has.
    pub fn is_authentic(&self, network: &Network) -> bool {
        self.is_well_formed()
            && match &self.handover {
                Some(handover) => handover.is_authentic(network, self),
                None => {
                    network.ledger_for(self.number).signed(Domain::Checkpoint, &self.hash(network), &self.signature)
                }
            }
    }
}

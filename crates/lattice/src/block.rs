//! What a block says.

use serde::{Deserialize, Serialize};

use crate::{Address, Amount, BlockId, Hash, PublicKey, Signature};

/// One link in an account's chain. It carries no balance and no signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Whose chain it is in.
    pub account: Address,
    /// Its place there, from 0.
    pub seq: u32,
    /// The hash of the block before it; all zeros for an `open`.
    pub prev: Hash,
    /// What it does.
    pub body: Body,
}

/// The four kinds of block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Starts an account. The voucher is outside the hash, so an account has one `open`.
    Open(Box<Enrolment>),
    /// New money, in the agency's account.
    Mint {
        /// How much.
        amount: Amount,
    },
    /// A payment.
    Send {
        /// The payee.
        to: Address,
        /// How much.
        amount: Amount,
        /// The signer's clock, in minutes since 1970. For people to read; the rule never uses it.
        minute: u32,
    },
    /// Claims a payment.
    Receive {
        /// The send.
        source: BlockId,
    },
}

/// A key, and the word of the agency or a registrar that it may hold an account.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The account's key.
    pub key: PublicKey,
    /// Who vouched, unless the agency did.
    pub registrar: Option<Certificate>,
    /// Their signature on the account's address.
    pub voucher: Signature,
}

/// The agency's word that a kiosk may enrol people.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The registrar's key.
    pub key: PublicKey,
    /// The agency's signature on its address.
    pub signature: Signature,
}

impl Block {
    /// The first block of the enrolled account.
    pub fn open(enrolment: Enrolment) -> Self {
        Self { account: enrolment.key.address(), seq: 0, prev: Hash::default(), body: Body::Open(Box::new(enrolment)) }
    }

    /// The block that says `body` straight after `prev`.
    pub fn after(prev: &BlockId, body: Body) -> Self {
        Self { account: prev.account, seq: prev.seq + 1, prev: prev.hash, body }
    }

    /// The block before it in its account.
    pub fn prev_id(&self) -> Option<BlockId> {
        Some(BlockId { account: self.account, seq: self.seq.checked_sub(1)?, hash: self.prev })
    }

    /// The send that it claims, if it is a receive.
    pub fn source_id(&self) -> Option<BlockId> {
        if let Body::Receive { source } = self.body { Some(source) } else { None }
    }
}

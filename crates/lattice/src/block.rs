//! What a block says.

use serde::{Deserialize, Serialize};

use crate::{Address, Amount, BlockId, Certificate, ClosingOrder, Hash, PublicKey, Signature};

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

/// The five kinds of block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedBody", into = "EncodedBody")]
pub enum Body {
    /// Starts an account. The voucher is outside the hash, so an account has one `open`.
    Open(Box<Enrolment>),
    /// New money, in the agency's account.
    Mint {
        /// How much.
        amount: Amount,
        /// Its name, if it has one.
        purpose: Option<Box<Purpose>>,
    },
    /// A payment.
    Send {
        /// The payee.
        to: Address,
        /// How much.
        amount: Amount,
        /// The signer's clock, in minutes since 1970. For people to read; the rule never uses it.
        minute: u32,
        /// What it is for. An ordinary payment does not say.
        purpose: Option<Box<Purpose>>,
    },
    /// Claims a payment.
    Receive {
        /// The send.
        source: BlockId,
    },
    /// Takes the account from its key, and moves nothing. Only a checkpoint proves it, or any block after it.
    Close(Box<ClosingOrder>),
}

/// What a send or a mint is for. Its block's hash covers it, and the rule never reads it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// It pays all or part of what a rejected send failed to move.
    Repays {
        /// The rejected send.
        send: BlockId,
        /// The amount of the original order.
        face: Amount,
    },
    /// The agency's name for a grant or a mint, by which its chain shows what it has paid.
    Name(Hash),
    /// It is a send to its own account, and is signed only to say this.
    Discharges(Discharge),
}

/// A payer's word that a lost send is not owed, because a winner has paid the same order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Discharge {
    /// The lost send.
    pub loser: BlockId,
    /// That winner's sequence number.
    pub retry: u32,
}

/// A [`Body`] as it is stored and sent. Blocks with a purpose are variants of their own, so that the others take no
/// extra byte, and read the same in every format.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Body")]
enum EncodedBody {
    Open(Box<Enrolment>),
    Mint { amount: Amount },
    Send { to: Address, amount: Amount, minute: u32 },
    Receive { source: BlockId },
    MintWithPurpose { amount: Amount, purpose: Box<Purpose> },
    SendWithPurpose { to: Address, amount: Amount, minute: u32, purpose: Box<Purpose> },
    Close(Box<ClosingOrder>),
}

impl From<Body> for EncodedBody {
    fn from(body: Body) -> Self {
        match body {
            Body::Open(enrolment) => Self::Open(enrolment),
            Body::Mint { amount, purpose: None } => Self::Mint { amount },
            Body::Mint { amount, purpose: Some(purpose) } => Self::MintWithPurpose { amount, purpose },
            Body::Send { to, amount, minute, purpose: None } => Self::Send { to, amount, minute },
            Body::Send { to, amount, minute, purpose: Some(purpose) } => {
                Self::SendWithPurpose { to, amount, minute, purpose }
            }
            Body::Receive { source } => Self::Receive { source },
            Body::Close(order) => Self::Close(order),
        }
    }
}

impl From<EncodedBody> for Body {
    fn from(body: EncodedBody) -> Self {
        match body {
            EncodedBody::Open(enrolment) => Self::Open(enrolment),
            EncodedBody::Mint { amount } => Self::mint(amount),
            EncodedBody::MintWithPurpose { amount, purpose } => Self::Mint { amount, purpose: Some(purpose) },
            EncodedBody::Send { to, amount, minute } => Self::send(to, amount, minute),
            EncodedBody::SendWithPurpose { to, amount, minute, purpose } => {
                Self::Send { to, amount, minute, purpose: Some(purpose) }
            }
            EncodedBody::Receive { source } => Self::Receive { source },
            EncodedBody::Close(order) => Self::Close(order),
        }
    }
}

impl Body {
    /// An ordinary payment.
    pub fn send(to: Address, amount: Amount, minute: u32) -> Self {
        Self::Send { to, amount, minute, purpose: None }
    }

    /// A mint with no name.
    pub fn mint(amount: Amount) -> Self {
        Self::Mint { amount, purpose: None }
    }

    /// The send that carries a discharge. It has no date, so two phones with one key sign the same block.
    pub fn discharge(discharge: Discharge) -> Self {
        let purpose = Some(Box::new(Purpose::Discharges(discharge)));
        let amount = Amount::try_from(1).expect("a cent is an amount");
        Self::Send { to: discharge.loser.account, amount, minute: 0, purpose }
    }

    /// Whether it carries a discharge, and so is no payment.
    pub fn is_discharge(&self) -> bool {
        matches!(self.purpose(), Some(Purpose::Discharges(_)))
    }

    /// What it is for, if it says.
    pub fn purpose(&self) -> Option<Purpose> {
        match self {
            Self::Mint { purpose, .. } | Self::Send { purpose, .. } => purpose.as_deref().copied(),
            Self::Open(_) | Self::Receive { .. } | Self::Close(_) => None,
        }
    }
}

/// A key, and the word of the agency or a registrar that it may hold an account.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The account's key.
    pub key: PublicKey,
    /// Who vouched, unless the agency did.
    #[serde(with = "crate::registrar::encoded")]
    pub registrar: Option<Certificate>,
    /// Their signature on the account's address.
    pub voucher: Signature,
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

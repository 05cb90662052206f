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
        /// Eight bytes of its order's key, so that another order with the same payee and amount is another block. As bytes
        /// they fit in a body's padding. [`Body::tag`] gives them as a number.
        tag: Option<[u8; 8]>,
        /// When a grant that is paid ahead falls due, in minutes since 1970. The rule never uses it.
        due: Option<u32>,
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
    /// It is a send to its own account, and is signed only to say this. The loser's payer signs it, or its payee.
    Discharges(Discharge),
    /// Like a discharge it is no payment. The payee of this lost send says that its payer does not owe it.
    Waives(BlockId),
    /// It gives back the price of this sale. In all else it is an ordinary payment.
    Refunds(BlockId),
    /// Like a discharge it is no payment. The agency rules that this lost send is still owed, whoever has discharged it.
    Upholds(BlockId),
}

impl Purpose {
    /// Whether a send with this purpose, or with none, is a payment that its payer ordered.
    pub fn is_ordinary(purpose: Option<Self>) -> bool {
        matches!(purpose, None | Some(Self::Refunds(_)))
    }

    /// The sale that a refund names.
    pub fn refunded_sale(self) -> Option<BlockId> {
        if let Self::Refunds(sale) = self { Some(sale) } else { None }
    }

    /// The lost send that a discharge, a waiver or a ruling is about.
    pub fn declared_loser(&self) -> Option<BlockId> {
        match self {
            Self::Discharges(Discharge { loser, .. }) | Self::Waives(loser) | Self::Upholds(loser) => Some(*loser),
            _ => None,
        }
    }
}

/// A payer's word that a lost send is not owed, because a winner has paid the same order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Discharge {
    /// The lost send.
    pub loser: BlockId,
    /// That winner's sequence number.
    pub retry: u32,
}

/// A [`Body`] as it is stored and sent. Blocks with an optional field are variants of their own, so that the others take no
/// extra byte, and read the same in every format.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Body")]
enum EncodedBody {
    Open(Box<Enrolment>),
    Mint {
        amount: Amount,
    },
    Send {
        to: Address,
        amount: Amount,
        minute: u32,
    },
    Receive {
        source: BlockId,
    },
    MintWithPurpose {
        amount: Amount,
        purpose: Box<Purpose>,
    },
    SendWithPurpose {
        to: Address,
        amount: Amount,
        minute: u32,
        purpose: Box<Purpose>,
    },
    Close(Box<ClosingOrder>),
    /// Tags had 16 bits up to folder format 11.
    TaggedSend {
        to: Address,
        amount: Amount,
        minute: u32,
        tag: [u8; 2],
    },
    AnySend {
        to: Address,
        amount: Amount,
        minute: u32,
        purpose: Option<Box<Purpose>>,
        tag: Option<u64>,
        due: Option<u32>,
    },
    LongTaggedSend {
        to: Address,
        amount: Amount,
        minute: u32,
        tag: [u8; 8],
    },
}

impl From<Body> for EncodedBody {
    fn from(body: Body) -> Self {
        match body {
            Body::Open(enrolment) => Self::Open(enrolment),
            Body::Mint { amount, purpose: None } => Self::Mint { amount },
            Body::Mint { amount, purpose: Some(purpose) } => Self::MintWithPurpose { amount, purpose },
            Body::Send { to, amount, minute, purpose, tag, due } => match (purpose, tag, due) {
                (None, None, None) => Self::Send { to, amount, minute },
                (Some(purpose), None, None) => Self::SendWithPurpose { to, amount, minute, purpose },
                (None, Some([low, high, 0, 0, 0, 0, 0, 0]), None) => {
                    Self::TaggedSend { to, amount, minute, tag: [low, high] }
                }
                (None, Some(tag), None) => Self::LongTaggedSend { to, amount, minute, tag },
                (purpose, tag, due) => {
                    Self::AnySend { to, amount, minute, purpose, tag: tag.map(u64::from_le_bytes), due }
                }
            },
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
                Self::Send { to, amount, minute, purpose: Some(purpose), tag: None, due: None }
            }
            EncodedBody::TaggedSend { to, amount, minute, tag } => {
                Self::send(to, amount, minute).with_tag(Some(u16::from_le_bytes(tag).into()))
            }
            EncodedBody::LongTaggedSend { to, amount, minute, tag } => {
                Self::send(to, amount, minute).with_tag(Some(u64::from_le_bytes(tag)))
            }
            EncodedBody::AnySend { to, amount, minute, purpose, tag, due } => {
                Self::Send { to, amount, minute, purpose, tag: tag.map(u64::to_le_bytes), due }
            }
            EncodedBody::Receive { source } => Self::Receive { source },
            EncodedBody::Close(order) => Self::Close(order),
        }
    }
}

impl Body {
    /// An ordinary payment.
    pub fn send(to: Address, amount: Amount, minute: u32) -> Self {
        Self::Send { to, amount, minute, purpose: None, tag: None, due: None }
    }

    /// The same send or mint with this purpose. Any other body stays as it is.
    pub fn with_purpose(mut self, new: Purpose) -> Self {
        if let Self::Mint { purpose, .. } | Self::Send { purpose, .. } = &mut self {
            *purpose = Some(Box::new(new));
        }
        self
    }

    /// The same send with this order tag. Any other body stays as it is.
    pub fn with_tag(mut self, new: Option<u64>) -> Self {
        if let Self::Send { tag, .. } = &mut self {
            *tag = new.map(u64::to_le_bytes);
        }
        self
    }

    /// The same send with this due date. Any other body stays as it is.
    pub fn with_due(mut self, new: Option<u32>) -> Self {
        if let Self::Send { due, .. } = &mut self {
            *due = new;
        }
        self
    }

    /// A mint with no name.
    pub fn mint(amount: Amount) -> Self {
        Self::Mint { amount, purpose: None }
    }

    /// The send that carries a discharge. It has no date, so two phones with one key sign the same block.
    pub fn discharge(discharge: Discharge) -> Self {
        Self::declaration(discharge.loser.account, Purpose::Discharges(discharge))
    }

    /// The send by which `payee` waives a lost send. It has no date either.
    pub fn waiver(payee: Address, loser: BlockId) -> Self {
        Self::declaration(payee, Purpose::Waives(loser))
    }

    /// The send by which an account declares something of a lost send: a cent to itself.
    pub fn declaration(account: Address, purpose: Purpose) -> Self {
        Self::send(account, Amount::try_from(1).expect("a cent is an amount"), 0).with_purpose(purpose)
    }

    /// Whether it carries a discharge, a waiver or a ruling, and so is no payment.
    pub fn is_declaration(&self) -> bool {
        self.purpose().is_some_and(|purpose| purpose.declared_loser().is_some())
    }

    /// Its order tag, if it is a send that has one.
    pub fn tag(&self) -> Option<u64> {
        if let Self::Send { tag, .. } = self { tag.map(u64::from_le_bytes) } else { None }
    }

    /// Its due date, if it is a send that has one.
    pub fn due(&self) -> Option<u32> {
        if let Self::Send { due, .. } = self { *due } else { None }
    }

    /// Whether it has a purpose, an order tag or a due date, for which a [`crate::Record`] has no room.
    pub fn has_optional_fields(&self) -> bool {
        self.purpose().is_some() || self.tag().is_some() || self.due().is_some()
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

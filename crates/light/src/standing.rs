//! What a full node says of one block.

use kestrel_lattice::{BlockId, Verdict};
use kestrel_proof::Judgement;
use serde::{Deserialize, Serialize};

/// A block at a full node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Encoded", try_from = "Encoded")]
pub struct Standing {
    /// The block.
    pub id: BlockId,
    /// Its verdict, if the node holds it.
    pub judgement: Option<Judgement>,
    /// Whether the node knows something against the account of this provisional block, or against the money of a payment to the asker.
    pub is_risky: bool,
    /// Whether a backlog that the node has heard of may reject the block, or the money of a payment to the asker.
    pub dispute: DisputeState,
    /// The last winner of its account, if the node lacks the block. A node that is cut off also gives it with a `waiting`
    /// verdict, to say that it lacks blocks which the send rests on.
    pub head: Option<BlockId>,
}

/// See [`Standing::dispute`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DisputeState {
    /// The node knows of none. A node that has lost its disk says that too, so it ends no dispute.
    #[default]
    Unknown,
    /// It is waiting for that backlog.
    Open,
    /// It has given up waiting.
    Overdue,
    /// It has reported a dispute of this block, and has since got what that was about.
    Resolved,
}

impl DisputeState {
    /// Whether the backlog has yet to come.
    pub fn is_unresolved(self) -> bool {
        matches!(self, Self::Open | Self::Overdue)
    }
}

impl Standing {
    /// Whether a backlog may reject this block.
    pub fn is_disputed(&self) -> bool {
        // The signed reports in a wallet log of format 11 say so by a `waiting` verdict that moves money.
        self.dispute.is_unresolved() || self.judgement.is_some_and(|it| it.verdict == Verdict::Waiting && it.moved > 0)
    }

    /// Whether the node's only warning is that it saw this payment after a leaf which had passed it. It then names the send
    /// itself as the head. That is so of a replay, but also of a traveller's payment whose payee asks late.
    pub fn is_overtaken(&self) -> bool {
        self.is_risky && self.head == Some(self.id)
    }
}

/// Wallet logs keep signed reports, whose bytes cannot change. So the dispute shares the byte of `is_risky`.
#[derive(Serialize, Deserialize)]
struct Encoded {
    id: BlockId,
    judgement: Option<Judgement>,
    flags: u8,
    head: Option<BlockId>,
}

impl From<Standing> for Encoded {
    fn from(Standing { id, judgement, is_risky, dispute, head }: Standing) -> Self {
        Self { id, judgement, flags: (dispute as u8) << 1 | u8::from(is_risky), head }
    }
}

impl TryFrom<Encoded> for Standing {
    type Error = &'static str;

    fn try_from(Encoded { id, judgement, flags, head }: Encoded) -> Result<Self, Self::Error> {
        let dispute = match flags >> 1 {
            0 => DisputeState::Unknown,
            1 => DisputeState::Open,
            2 => DisputeState::Overdue,
            3 => DisputeState::Resolved,
            _ => return Err("a standing has unknown flags"),
        };
        Ok(Self { id, judgement, is_risky: flags & 1 == 1, dispute, head })
    }
}

//! What is said on a link that has a light wallet at one end or both.

use kestrel_lattice::{Address, BlockId};
use kestrel_proof::{Evidence, StateRoot};
use serde::{Deserialize, Serialize};

/// One message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// A light wallet's first message, and a full node's answer to it. It is sent again when the distance changes.
    Hello(Hello),
    /// The newest state root that the sender has. Full nodes pass it among themselves too.
    Root(StateRoot),
    /// Evidence, and what the sender holds now.
    Update(Box<Update>),
    /// I have read your last update of carried accounts, and you may send the next.
    Next,
    /// I can prove these payments to an account that you watch for its owner, and these cheats.
    Offer {
        /// Each with whether it is rejected.
        payments: Vec<(BlockId, bool)>,
        /// All that you are not known to have.
        cheats: Vec<CheatTag>,
    },
    /// Prove this. The answer is one update.
    Want(Request),
    /// From a gateway that is far behind, to the ledger: send me these accounts' leaves too, whenever their heads
    /// advance. Each goes by the first eight bytes of its address. An empty list ends that for all.
    WatchLeaves(Vec<[u8; 8]>),
}

/// Who the sender is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Whether it is a light wallet.
    pub is_light: bool,
    /// How many links lie between it and a full node that can prove accounts, if it knows of a path.
    pub distance: Option<u8>,
    /// Keys the tags in its positions. It is fresh for each link, so nobody can grind two blocks with one tag.
    pub salt: u64,
    /// A hash of the tags of all the cheats that it knew when the link came up.
    pub cheats: CheatTag,
}

/// Names a cheat, and the best proof of it that is known: for a fork, the place and its lowest hash.
pub type CheatTag = [u8; 16];

/// What a device can be asked to prove.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// A page of the proofs of funds of these sends, and of those that were asked for before.
    Payments {
        /// The sends.
        sends: Vec<BlockId>,
        /// The asker's own head. It holds that chain.
        head: BlockId,
        /// Whether it still holds all earlier pages.
        continues: bool,
    },
    /// These cheats.
    Cheats(Vec<CheatTag>),
    /// That this account is enrolled.
    Enrolment(Address),
    /// This anchored block, and the last ones before it. Their owner has lost them.
    Past(BlockId),
}

/// Evidence, and positions that take it into account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// Why it was sent.
    pub purpose: Purpose,
    /// The evidence.
    pub evidence: Evidence,
    /// The positions.
    pub positions: Vec<Position>,
}

/// Why an update was sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It is about accounts whose owners are waiting.
    Owners,
    /// It is about other accounts. The next such update waits for [`Message::Next`].
    Carried,
    /// Be the witness of this payment of mine.
    Keep(BlockId),
    /// It answers [`Request::Payments`], and says whether there is another page.
    Payments(bool),
    /// It answers [`Request::Cheats`].
    Cheats,
    /// It answers [`Request::Enrolment`]. If it is empty, the sender knows of no such account.
    Enrolment(Address),
}

/// What a device holds of one account, and what more it wants. As in Scuttlebutt's epidemic broadcast trees, whoever
/// hears one sends the difference, now and whenever it has more.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The first eight bytes of the address.
    pub account: [u8; 8],
    /// Counts the sender's updates on this link. They go by two lanes, so one may overtake another.
    pub serial: u64,
    /// What it wants.
    pub interest: Interest,
    /// Its newest base, unless it has none: the root's number, the head's sequence number, and a tag of the leaf.
    pub base: Option<(u64, u32, [u8; 8])>,
    /// The sequence numbers and tags of its heads, and of those of the reader's heads that it holds.
    pub heads: Vec<(u32, [u8; 8])>,
    /// How many of those are its own, which come first. Only they are echoed, or an echo could circle for ever.
    pub own_heads: u8,
    /// The blocks that it lacks just before those that it holds, where a branch does not reach back to its base.
    pub gaps: Vec<(u32, [u8; 8])>,
    /// Whether it has heard the reader's position. If so, it lacks any head of the reader's that it does not list.
    pub is_answer: bool,
    /// Whether a full node that has caught up holds no more than this. It is only the sender's word.
    pub is_confirmed: bool,
    /// Whether its own path to a full node has long failed to settle these blocks, so that others should try theirs.
    pub is_overdue: bool,
    /// Whether it knows the account to be a cheat's. The proof of that may come later, by another lane.
    pub is_cheat: bool,
}

/// What a device wants of an account.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interest {
    /// Nothing.
    #[default]
    None,
    /// What becomes of the blocks that it holds: a rival that beats them, or a leaf that covers them.
    Fate,
    /// That, and all later blocks.
    Blocks,
    /// That, every change of the leaf, and offers of payments to the account. It is its owner, or relays for her.
    Owner,
}

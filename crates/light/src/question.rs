//! What a wallet can ask a full node.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, BlockId, BlockStore, Hash, Lattice, Proof};
use serde::{Deserialize, Serialize};

use crate::Want;
use crate::query::{MOST_BLOCKS, MOST_WANTS};

/// A request, and who makes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Fresh and unguessable.
    pub challenge: [u8; 16],
    /// The wallet's owner.
    pub asker: Address,
    /// What the owner wants to know.
    pub request: Request,
}

/// The kinds of request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// News of the asker's account. It gets a report at once, and one for each change.
    Watch(WatchRequest),
    /// Whether some payments are good, and some payees enrolled. The first certified node answers, once, even if it
    /// is cut off.
    Check {
        /// The payments.
        #[serde(deserialize_with = "at_most::<_, _, MOST_BLOCKS>")]
        blocks: Vec<BlockId>,
        /// The addresses that the asker is about to pay.
        #[serde(deserialize_with = "at_most::<_, _, MOST_WANTS>")]
        payees: Vec<Address>,
    },
    /// A *head query*, which asks only where the asker's chain ends, and gets one report. A gateway passes it on to
    /// the ledger. The node that has answered closes it on getting a later block of the asker's.
    Head {
        /// The last block that the asker has. There is none while she waits for that block's signature.
        held: Option<BlockId>,
        /// Whether the asker has lost her chain and will go by what light wallets give back, so that all must hear.
        is_chain_lost: bool,
    },
    /// The check of a payment for which the asker waits at her till. A gateway also sends her leaf once that settles it, which
    /// is quicker than the feed's way down the tree of circuits.
    Sale(BlockId),
}

/// What a wallet follows at a full node, besides its owner's head and the payments to her.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchRequest {
    /// The least time between two reports. The wallet sets it by how congested its route is, which the node cannot see.
    pub pause_seconds: u8,
    /// Whether the asker has put off her blocks for the node's backlog, and waits to be told that it is over.
    pub awaits_backlog: bool,
    /// The digest of the asker's newest leaf. Any other is sent to her.
    pub leaf: Option<Hash>,
    /// The [digest](crate::Statement::digest) of her statement of debts. Any other is sent to her.
    pub statement: Option<[u8; 8]>,
    /// The blocks whose verdicts she wants.
    #[serde(deserialize_with = "at_most::<_, _, MOST_BLOCKS>")]
    pub blocks: Vec<BlockId>,
    /// What she wants proved.
    #[serde(deserialize_with = "at_most::<_, _, MOST_WANTS>")]
    pub wants: Vec<Want>,
    /// The addresses that she is about to pay.
    #[serde(deserialize_with = "at_most::<_, _, MOST_WANTS>")]
    pub payees: Vec<Address>,
}

impl Question {
    /// The head query of an owner whose last block is `held`.
    pub fn for_head(challenge: [u8; 16], held: BlockId) -> Self {
        Self { challenge, asker: held.account, request: Request::Head { held: Some(held), is_chain_lost: false } }
    }

    /// A watch of some blocks, which wants no proofs.
    pub fn watching(challenge: [u8; 16], asker: Address, blocks: Vec<BlockId>) -> Self {
        Self { challenge, asker, request: Request::Watch(WatchRequest { blocks, ..WatchRequest::default() }) }
    }

    /// Whether it is a [`Request::Check`] or a [`Request::Sale`].
    pub fn is_check(&self) -> bool {
        matches!(self.request, Request::Check { .. } | Request::Sale(_))
    }

    /// Whether it is a [`Request::Head`].
    pub fn is_head_query(&self) -> bool {
        matches!(self.request, Request::Head { .. })
    }

    /// Whether it is a head query, or the watch of a wallet that has no recent leaf.
    pub(crate) fn follows_start(&self) -> bool {
        matches!(self.request, Request::Head { .. } | Request::Watch(WatchRequest { leaf: None, .. }))
    }

    /// Whether it is the head query of an asker who waits for the signature of her last block.
    pub fn is_for_signature(&self) -> bool {
        matches!(self.request, Request::Head { held: None, .. })
    }

    /// Whether it is the head query of an asker who has lost her chain.
    pub fn is_for_lost_chain(&self) -> bool {
        matches!(self.request, Request::Head { is_chain_lost: true, .. })
    }

    /// The blocks that it names.
    pub fn blocks(&self) -> &[BlockId] {
        match &self.request {
            Request::Watch(WatchRequest { blocks, .. }) | Request::Check { blocks, .. } => blocks,
            Request::Head { held, .. } => held.as_slice(),
            Request::Sale(send) => std::slice::from_ref(send),
        }
    }

    /// What it wants proved.
    pub fn wants(&self) -> &[Want] {
        match &self.request {
            Request::Watch(watch) => &watch.wants,
            Request::Check { .. } | Request::Head { .. } | Request::Sale(_) => &[],
        }
    }

    /// The payees that it asks about.
    pub fn payees(&self) -> &[Address] {
        match &self.request {
            Request::Watch(WatchRequest { payees, .. }) | Request::Check { payees, .. } => payees,
            Request::Head { .. } | Request::Sale(_) => &[],
        }
    }

    /// The least time between two of its reports, in seconds.
    pub fn pause_seconds(&self) -> u8 {
        if let Request::Watch(watch) = &self.request { watch.pause_seconds } else { 0 }
    }

    /// Whether it should get the lattice's signature of `head`. An asker with no block or no leaf may have lost that. An
    /// aggregate is large, so it goes only to an asker who waits for it.
    pub fn wants_signature(&self, lattice: &Lattice<impl BlockStore>, head: &BlockId) -> bool {
        let held = match &self.request {
            Request::Head { held, .. } => held.map(|held| held.seq),
            Request::Watch(WatchRequest { leaf: None, .. }) => Some(0),
            _ => return false,
        };
        match lattice.find(head).and_then(|at| lattice.proof(at)) {
            Some(Proof::Signed(_)) => held.is_none_or(|seq| seq == 0),
            Some(Proof::Aggregated(_)) => held.is_none(),
            None => false,
        }
    }
}

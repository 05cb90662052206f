//! What two devices say to each other in order to catch up. `docs/messages-and-timers.md` has the table of all messages.

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, RollUp};
use serde::{Deserialize, Serialize};

use super::carry::{Advert, Path};
use super::disputes::DisputeList;
use super::heads::HeadList;
use super::roll_ups::MOST_ROLL_UPS;
use crate::cap::Capped;
use crate::transfer::{self, Manifest};
use crate::{bundle, reconcile};

/// One message. The numbers of sessions grow with each one on a link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// How I am. Sent when the link comes up, and when it changes.
    Status(Status),
    /// One step of the session with this number.
    Frame(u32, Frame),
    /// A small bundle of blocks that rival some of yours, ahead of the large one that has them too.
    Forks(Vec<u8>),
    /// Some aggregate signatures of a bundle do not hold. The number tells this request from others.
    WantRepair(u32, bundle::RepairRequest),
    /// The answer, or `None` if those heads are not held here.
    Repair(u32, Option<bundle::Repair>),
    /// About large bundles.
    Transfer(transfer::Message),
    /// What a full node holds and wants. It goes only on links that have a light wallet at one end or both.
    Advert(Box<Advert>, Path),
    /// These accounts have no room under their caps here, so pack only what is anchored of them. Sent when it changes.
    Capped(#[serde(deserialize_with = "at_most::<_, _, { Capped::MOST }>")] Vec<Address>),
    /// These blocks may be rejected by a backlog that I have, or have heard of.
    Disputes(DisputeList),
    /// Send the next part of your heads, in the accounts of which the session with this number has found me to lack blocks.
    WantHeads(u32),
    /// That part.
    Heads(u32, HeadList),
    /// To the ledger: send me each roll-up that ends after this checkpoint, now and from now on.
    WantRollUps(u64),
    /// Some of those, in order.
    RollUps(#[serde(deserialize_with = "at_most::<_, _, MOST_ROLL_UPS>")] Vec<RollUp>),
    /// I have counted the roll-up with this first and last checkpoint. Send them singly.
    WantSingles(u64, u64),
    /// Those from this one on, or `None` if they are not held here.
    Singles(u64, Option<Vec<u8>>),
    /// They are now.
    HasSingles,
}

/// What a peer needs to know in order to tell when a session is due.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Of all that I hold.
    pub(super) digest: [u8; 8],
    /// I have once had all that a caught-up peer had.
    pub(super) caught_up: bool,
    /// Backpressure: I am catching up with you in bulk, so hold your gossip.
    pub(super) pause_gossip: bool,
    /// Backpressure from the ledger: start no session, and do not give up on this one.
    pub(super) busy: bool,
    /// From a gateway to the ledger, for the agency's console: I hold this many blocks that are not final.
    pub(super) backlog: Option<u32>,
}

impl Status {
    /// Whether it has nothing to say but its digest and its backlog.
    pub fn is_calm(&self) -> bool {
        self.caught_up && !self.busy && !self.pause_gossip
    }
}

/// A session is a reconciliation, and then each end's request and the other's answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    /// Part of the reconciliation. The first starts the session.
    Reconcile(reconcile::Message),
    /// Whether to send me what I lack, or the next bundle of that.
    Request(Request),
    /// What you lack.
    Answer {
        /// I was caught up when the session started, and have left nothing out.
        caught_up: bool,
        /// It did not all fit, so request a continuation once this is in.
        has_more: bool,
        /// How it comes.
        bundle: Delivery,
    },
    /// I have left this session: it timed out, or made no sense.
    Abort,
    /// So many of the blocks that you lack will not come, since their accounts are capped at either end, or you have counted their checkpoints since.
    Withheld(u32),
}

/// What an end asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Send nothing.
    Nothing,
    /// Send it the quickest way.
    Bundle,
    /// Send a manifest if it is many blocks, however few bytes: I will pass it on, or compare it with others.
    Manifest,
}

/// How a bundle comes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    /// There is nothing to send.
    Empty,
    /// Here it is.
    Inline(Vec<u8>),
    /// Fetch its pieces.
    Transfer(Box<Manifest>),
    /// It does not. Start another session later.
    Refused,
}

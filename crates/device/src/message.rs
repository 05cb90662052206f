//! All that one device can say to another. `docs/protocol.md` has the table.

use kestrel_lattice::{BlockId, Checkpoint, PublicKey};
use kestrel_light::Purpose;
use kestrel_sync::gossip::{self, Answer, Name};
use kestrel_sync::{Run, feed, session, transfer};
use kestrel_wallet::Receipt;
use serde::{Deserialize, Serialize};

/// One message on a link, in postcard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// An addition that a peer can do without. One of an unknown kind is skipped, and this version knows of none.
    /// It stays first, so that it has the same bytes in every version.
    Optional {
        /// What it is. A number is never used for two things.
        kind: u32,
        /// What it says.
        body: Vec<u8>,
    },
    /// Be the witness of these blocks of mine.
    Keep(Run),
    /// They are on my disk.
    Receipt(Receipt),
    /// What do you hold of my account? I hold a chain this long.
    Recall(u32),
    /// The answer. If the sender has not caught up, it answers again when it has.
    Recalled {
        /// Whether I have caught up since I was last empty. If not, my not knowing of a block means nothing.
        caught_up: bool,
        /// Your highest head, if I hold any block of yours.
        head: Option<BlockId>,
        /// Why you should believe me, if it is beyond your chain.
        evidence: Option<Box<Evidence>>,
    },
    /// Announcing and fetching blocks and checkpoints.
    Gossip(gossip::Message),
    /// Checkpoints, as they start to count.
    Feed(feed::Message),
    /// Catching up in bulk.
    Session(session::Message),
    /// Between a light wallet and any device.
    Light(kestrel_light::Message),
}

/// Shows a wallet that it signed a block which it has forgotten.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The block, under the wallet's own signature. Any blocks before it that the sender cannot make durable come too.
    Signed(Run),
    /// A checkpoint that names it, since settled blocks travel without their signatures; and those after that as far as
    /// one that is signed.
    Anchored(Vec<Checkpoint>),
    /// The same under an aggregate, and the keys in that aggregate, which a wallet with an empty disk does not know.
    Aggregated(Run, Vec<PublicKey>),
}

/// A link's three streams, most urgent first. Each is reliable and ordered for as long as the link is up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Somebody is waiting for this.
    Urgent,
    /// Small, fresh things.
    News,
    /// Whatever room is left.
    Bulk,
}

impl Message {
    /// The bytes for the link.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always serialises")
    }

    /// Reads a peer's bytes. Any that follow the message are ignored, so that a later build can append optional fields.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// What it is for, in a word, to account for bytes.
    pub fn purpose(&self) -> &'static str {
        match self {
            Self::Gossip(gossip::Message::Have(_) | gossip::Message::Want(_)) => "news",
            Self::Gossip(gossip::Message::Runs(_)) => "runs",
            Self::Optional { .. } => "skipped",
            Self::Gossip(_) | Self::Feed(_) => "feed",
            Self::Session(session::Message::Transfer(_)) => "transfer",
            Self::Session(_) => "session",
            Self::Light(kestrel_light::Message::Root(_)) => "feed",
            Self::Light(_) => "light",
            _ => "wallet",
        }
    }

    /// Whether it brings blocks under their owners' signatures, which the sender's budget may have to pay for.
    pub(super) fn has_runs(&self) -> bool {
        matches!(
            self,
            Self::Light(kestrel_light::Message::Update(_))
                | Self::Keep(_)
                | Self::Gossip(gossip::Message::Runs(_))
                | Self::Session(session::Message::Forks(_))
        )
    }

    /// Whether, while checkpoints flow, it may lie unread for a tenth of a second.
    pub fn can_wait(&self) -> bool {
        matches!(
            self,
            Self::Gossip(gossip::Message::Have(_) | gossip::Message::Runs(_) | gossip::Message::Tip { .. })
                | Self::Session(session::Message::Status(_))
        )
    }

    /// The payment at hand goes first, then news, then the rest. Questions are small, and go ahead of answers.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Keep(_) | Self::Receipt(_) | Self::Recall(_) | Self::Recalled { .. } => Lane::Urgent,
            Self::Optional { .. } => Lane::Bulk,
            Self::Light(kestrel_light::Message::Update(update)) => match update.purpose {
                Purpose::Owners | Purpose::Keep(_) | Purpose::Enrolment(_) => Lane::Urgent,
                Purpose::Payments(_) | Purpose::Cheats => Lane::News,
                Purpose::Carried => Lane::Bulk,
            },
            // It follows the push of its checkpoint.
            Self::Light(kestrel_light::Message::Root(_)) => Lane::News,
            Self::Light(_) => Lane::Urgent,
            Self::Feed(feed::Message::Push(..)) => Lane::News,
            Self::Gossip(gossip::Message::Want(_) | gossip::Message::Tip { .. }) | Self::Feed(_) => Lane::Urgent,
            Self::Session(session::Message::Transfer(transfer::Message::Want(..))) => Lane::Urgent,
            Self::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Lane::Bulk,
            // They go before their bundle's pieces, and what is said about that bundle goes past them.
            Self::Session(session::Message::Forks(_)) => Lane::Bulk,
            // A witness or a checkpoint may be waiting for a block that was asked for by its whole id.
            Self::Gossip(gossip::Message::Runs(answers)) if answers.iter().any(is_needed) && is_short(answers) => {
                Lane::News
            }
            // On a full link these pile up, and the session that would put an end to that must not wait behind them.
            Self::Gossip(gossip::Message::Runs(_) | gossip::Message::Checkpoints(_)) => Lane::Bulk,
            Self::Gossip(_) | Self::Session(_) => Lane::News,
        }
    }
}

fn is_needed((name, _): &(Name, Answer)) -> bool {
    matches!(name, Name::Whole(_))
}

/// A long run would hold up a session that may be about to bring the same blocks far more cheaply.
fn is_short(answers: &[(Name, Answer)]) -> bool {
    answers.iter().all(|(_, answer)| !matches!(answer, Answer::Full(run) if run.bodies.len() > 16))
}

//! Who may send each kind of message, and what bounds the work that it starts.
//!
//! **Invariant.** The table has no wildcard, so a new kind does not compile until both have been decided.

use kestrel_light::Message as Light;
use kestrel_wallet::Message as Owner;

use super::Message;
use crate::{AgeMessage, TagMessage};

/// From anybody else the message is ignored. A handler may narrow that further, as to the ledger's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Senders {
    /// Whoever is at the other end of a link.
    Neighbours,
    /// Those, and the full node at the far end of a circuit.
    Anybody,
    /// The same, except light wallets.
    FullNodes,
}

/// What keeps one sender from making a device, or the mesh behind it, do any amount of work.
#[derive(Clone, Copy)]
pub(crate) enum Budget {
    /// It starts no more than one answer on its own link, or is an answer itself. The driver's fair queue is enough.
    Turn,
    /// Its handler spends a meter of its own, or passes on only what the ledger or the agency has signed, and that once.
    Handler,
    /// It costs its sender so many askers before it is handled. See [`crate::Node::meter_asks`].
    Askers(usize),
}

impl Message {
    pub(crate) fn admission(&self) -> (Senders, Budget) {
        use Budget::{Askers, Handler, Turn};
        use Senders::{Anybody, FullNodes, Neighbours};
        match self {
            Self::Light(message) => admission_for_light_wallets(message),
            // `Budgets` pays for the blocks.
            Self::Owner(Owner::Keep(_)) => (Anybody, Handler),
            Self::Owner(Owner::Receipt(_) | Owner::HeadRequest(_) | Owner::HeadReply(_)) => (Anybody, Turn),
            Self::Owner(Owner::NoRoom) => (Neighbours, Turn),
            // `Budgets`. A light wallet asks for vouchers, and carries checkpoints of a new key and bundles.
            Self::Gossip(_) | Self::Session(_) => (Anybody, Handler),
            Self::Feed(_) => (FullNodes, Handler),
            Self::Depth(_) => (FullNodes, Turn),
            Self::Age(AgeMessage::Challenge(challenge)) => (FullNodes, Askers(challenge.weight())),
            Self::Age(AgeMessage::Response(_) | AgeMessage::Outdated(_)) => (FullNodes, Turn),
            // The book of tags has a cap for each payer, and searches have a meter.
            Self::Tags(TagMessage::Keep(_)) => (Anybody, Handler),
            Self::Tags(TagMessage::Search { .. } | TagMessage::Found(..)) | Self::Note(_) => (Neighbours, Handler),
            // It counts as a new link.
            Self::Restart { .. } => (Neighbours, Handler),
            Self::Expedited(_) | Self::Gateway(_) | Self::Closing(_) | Self::Dispatch(_) => (Neighbours, Handler),
            Self::Standings(_) | Self::Winners(_) | Self::WriteOff(_) | Self::Notice(_) => (Neighbours, Handler),
            Self::JustStarted(_) => (Neighbours, Turn),
        }
    }

    /// Whether it may cross a circuit. The rest is for neighbours only.
    pub(crate) fn is_between_full_nodes(&self) -> bool {
        self.admission().0 != Senders::Neighbours
    }
}

fn admission_for_light_wallets(message: &Light) -> (Senders, Budget) {
    use Budget::{Handler, Turn};
    use Senders::{Anybody, Neighbours};
    match message {
        Light::Root(_) => (Anybody, Handler),
        Light::Heartbeat(_) => (Neighbours, Handler),
        // What they change is passed on at the pace of each link's own meter.
        Light::Route(_) | Light::Shortcut(_) | Light::BrokenLink(_) | Light::Distances(_) => (Neighbours, Handler),
        Light::Overloaded { .. } => (Neighbours, Handler),
        // The relay, the server and the switch charge the neighbour, and the floor charges the asker.
        Light::Query { .. } | Light::Renewal(..) | Light::Circuit(..) => (Neighbours, Handler),
        Light::FloodedQuery(_) | Light::FloodedReport(..) => (Neighbours, Handler),
        Light::Report(..) | Light::ShortReport(_) | Light::Cancel(_) | Light::Closed(_) => (Neighbours, Turn),
        // The exchange meters what it supplies, and the wallet what it fetches and checks.
        Light::Offer(_) | Light::Want(_) | Light::Supply(..) | Light::Errands(..) => (Neighbours, Handler),
        Light::Hello(_) | Light::Room(_) | Light::Holding(_) => (Neighbours, Turn),
    }
}

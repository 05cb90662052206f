//! The last of the disk is kept for the owner, if a stand-in can serve her.
//!
//! The lattice stops fetching other people's blocks before the disk is full, so the node is merely far behind. Every log can
//! still be written, and no rule on what must be durable changes. Once a write fails, the node waits for room like any other.

use kestrel_light::Destination;
use kestrel_store::Disk;
use kestrel_sync::{Timer, feed, gossip, session, transfer};

use super::Full;
use crate::{Context, Message};

/// Which blocks a full node fetches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intake {
    All,
    /// None in bulk. The gossip goes on, since the owner may hear of a double spend in no other way.
    NoBundles,
    /// Only what neighbours hand it. A certified node checks the owner's payments meanwhile.
    Nothing,
}

impl Intake {
    pub fn refuses(self, message: &Message) -> bool {
        match message {
            Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => self != Self::All,
            Message::Feed(feed::Message::Push(..)) | Message::Gossip(gossip::Message::Runs(_)) => self == Self::Nothing,
            _ => false,
        }
    }
}

pub(super) fn is_short_of_room(disk: &impl Disk, reserve_bytes: u64) -> bool {
    disk.room().is_some_and(|room| room < reserve_bytes)
}

impl<D: Disk> Full<D> {
    pub(super) fn review_intake(&mut self, cx: &Context<D>) {
        let intake = self.choose_intake(cx);
        if intake != Intake::All {
            cx.clock.wake_after(Timer::Retry);
        }
        if self.intake == Intake::All && intake != Intake::All {
            tracing::warn!("the disk is nearly full, so this node keeps the rest for its owner and falls behind");
        }
        self.intake = intake;
    }

    fn choose_intake(&self, cx: &Context<D>) -> Intake {
        // Others depend on a gateway or a certified node, so it uses all its room. So does a node that can have no stand-in.
        let is_gateway = cx.neighbours.values().any(|neighbour| neighbour.key == *self.lattice.network().ledger());
        let needs_lattice = is_gateway || self.has_certificate() || !self.may_have_stand_in(cx);
        if needs_lattice || !is_short_of_room(&cx.disk, cx.config.reserve_bytes) {
            return Intake::All;
        }
        match (self.serving_stand_in(), cx.best_node_in_reach()) {
            (Some(_), Some(best)) if best.is_trusted() => Intake::Nothing,
            (Some(_), _) | (None, Some(Destination::Ledger)) => Intake::NoBundles,
            (None, _) => Intake::All,
        }
    }
}

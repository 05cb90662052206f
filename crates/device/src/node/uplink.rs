//! The links between gateways and the ledger: what the agency's console shows of them, and what may wait on them.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_store::Disk;
use kestrel_sync::gossip;

use crate::message::is_short;
use crate::node::full::Full;
use crate::{Action, Context, GatewayMessage, Halt, Message, Node, SettlementReport, SettlementState};

/// A link between a gateway and the ledger, seen from either end.
#[derive(Debug, Clone, Copy)]
pub struct Uplink {
    /// The gateway.
    pub gateway: Address,
    /// How long ago the other end last said anything.
    pub silent_for: Duration,
    /// How many blocks the gateway holds that are not final there, by its own word.
    pub backlog: Option<u32>,
}

impl Halt {
    /// Its name over HTTP.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoUplink => "no-uplink",
            Self::AwaitsGateways => "awaits-gateways",
            Self::AwaitsNotaries => "awaits-notaries",
            Self::Behind => "behind",
            Self::Unavailable => "unavailable",
            Self::DiskFull => "disk-full",
            Self::Equivocation => "equivocation",
            Self::Replaced => "replaced",
        }
    }

    /// The few seconds that every start takes are no halt.
    fn of_ledger(report: &SettlementReport, is_storage_full: bool) -> Option<Self> {
        match report.state {
            SettlementState::Equivocation(_) => Some(Self::Equivocation),
            SettlementState::Replaced => Some(Self::Replaced),
            SettlementState::Unavailable => Some(Self::Unavailable),
            SettlementState::Behind => Some(Self::Behind),
            _ if is_storage_full => Some(Self::DiskFull),
            _ if !report.is_caught_up => None,
            _ if report.awaits_notaries() => Some(Self::AwaitsNotaries),
            _ if report.awaits_gateways() => Some(Self::AwaitsGateways),
            _ => None,
        }
    }
}

/// A gateway that is uploading keeps about ten seconds of pieces queued in the bulk lane. New payments must not wait behind those.
pub(crate) fn put_runs_ahead_of_pieces<D: Disk>(full: &Full<D>, cx: &mut Context<D>) {
    for action in &mut cx.actions {
        if let Action::Send(peer, message) = action
            && let Message::Gossip(gossip::Message::Runs(answers)) = message
            && cx.neighbours.get(peer).is_some_and(|neighbour| neighbour.key == *full.lattice.network().ledger())
            && full.sessions.is_uploading_to(*peer)
            && is_short(answers)
        {
            *message = GatewayMessage::Runs(std::mem::take(answers)).into();
        }
    }
}

impl<D: Disk> Node<D> {
    /// Why nothing can become final, if that is so. A gateway may be linked to two ledger processes, and one is enough.
    pub fn halt(&self, cx: &Context<D>) -> Option<Halt> {
        if let Some(report) = self.settlement() {
            return Halt::of_ledger(report, cx.storage_full);
        }
        if self.equivocation().is_some() {
            return Some(Halt::Equivocation);
        }
        let mut halt = Halt::NoUplink;
        for neighbour in cx.neighbours.values().filter(|neighbour| neighbour.key == *self.network().ledger()) {
            halt = neighbour.gateway.halt?;
        }
        Some(halt)
    }

    /// On a ledger, whether it is anchoring a backlog faster than some gateway that holds it can be sent the checkpoints.
    pub fn is_feed_congested(&self) -> bool {
        self.full().is_some_and(|full| full.feed.is_congested(full.lattice.last_checkpoint().0, &full.gossip))
    }

    /// The uplinks that are up.
    pub fn uplinks(&self, cx: &Context<D>) -> impl Iterator<Item = Uplink> {
        let (ledger, me) = (self.network().ledger(), &cx.identity);
        cx.neighbours.iter().filter_map(move |(peer, neighbour)| {
            let (full, silent_for) = (self.full()?, cx.clock.now().saturating_sub(neighbour.heard_at?));
            if neighbour.key == *ledger {
                Some(Uplink { gateway: me.address(), silent_for, backlog: Some(full.lattice.provisional()) })
            } else if me.key.public() == *ledger {
                Some(Uplink { gateway: neighbour.address, silent_for, backlog: full.sessions.backlog_of(*peer) })
            } else {
                None
            }
        })
    }
}

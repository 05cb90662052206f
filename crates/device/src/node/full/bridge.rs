//! A full node whose route to the ledger starts on a link that a large bundle is crossing: the *bridge*.
//!
//! What the bridge carries must not grow with the number of wallets behind it. So their queries get a tenth of it. If they
//! want more, the node stays the end of their shortcuts, answers from what it holds, and says that it has a backlog. They
//! then send only their checks across. That lasts until the backlog is settled, since nobody further on could settle their
//! blocks any sooner. See `journal/merge-with-phones.md`.

use std::time::Duration;

use kestrel_light::{Destination, Ration};
use kestrel_store::Disk;
use kestrel_sync::transfer::Progress;
use kestrel_sync::{Peer, Timer};

use super::Full;
use crate::Context;

/// The bytes a second of reports for which a lagging gateway asks the ledger. After an outage, a catchment's queries would
/// otherwise fill the satellite link that the gateway needs to catch up. See `journal/whole-valley.md`.
const UPLINK_RATE: u32 = 3 << 10;
/// A tenth of the standard link, for when no download shows what the bridge carries.
const USUAL_RATE: u32 = 2_000;
/// However slow the bridge is, it passes about one check in two seconds.
const LEAST_RATE: u32 = 500;

#[derive(Default)]
pub(super) struct Bridge {
    /// When a bundle was last crossing, if the node has since been saying that it has a backlog.
    crossing_at: Option<Duration>,
    /// See [`kestrel_light::Answerer::backlog_blocks`].
    pub backlog_blocks: u32,
}

impl Bridge {
    /// See [`kestrel_light::Report::has_backlog`].
    pub fn has_backlog(&self) -> bool {
        self.crossing_at.is_some()
    }
}

impl<D: Disk> Full<D> {
    /// Whether it tells its wallets that it has a backlog.
    pub(crate) fn has_backlog(&self) -> bool {
        self.bridge.has_backlog()
    }

    /// Sets the ration, and decides whether wallets are told of a backlog.
    pub(super) fn review_bridge(&mut self, cx: &mut Context<D>) {
        let route = cx.transport.router.route().filter(|route| route.destination == Destination::Ledger);
        let Some((route, next_hop)) = route.zip(cx.transport.router.next_hop()) else {
            self.bridge.crossing_at = None;
            return cx.transport.relay.set_ration(None);
        };
        if route.gateway() == route.path.last().copied() {
            self.bridge.crossing_at = None;
            let is_lagging = self.is_certified() && !cx.transport.router.answers();
            return cx.transport.relay.set_ration(if is_lagging { Some(Ration::Uplink(UPLINK_RATE)) } else { None });
        }

        let is_crossing = self.is_bundle_crossing(cx, next_hop);
        let is_unsettled = self.lag().is_behind || self.lattice.provisional() as usize > cx.config.large_blocks;
        if is_crossing && (self.bridge.has_backlog() || cx.clock.is_overloaded()) {
            if !self.bridge.has_backlog() {
                self.bridge.backlog_blocks = self.lattice.len();
            }
            self.bridge.crossing_at = Some(cx.clock.now());
        } else if self.bridge.crossing_at.is_some_and(|at| cx.clock.expired(Timer::ClaimedCheckpoints, at))
            || !is_unsettled
        {
            self.bridge.crossing_at = None;
        }
        let ration = if is_crossing { Some(Ration::Bridge(self.tenth_of_bridge(cx))) } else { None };
        cx.transport.relay.set_ration(ration);
    }

    /// It counts from the reconciliation on, whose messages would otherwise wait behind the queries.
    fn is_bundle_crossing(&self, cx: &Context<D>, link: Peer) -> bool {
        self.sessions.is_bringing(&cx.clock, link)
            || !self.sessions.uploads_to(link).is_empty()
            || self.lag().is_behind && self.sessions.is_catching_up(&cx.clock, link)
    }

    fn tenth_of_bridge(&self, cx: &Context<D>) -> u32 {
        let Some(Progress { held, total, left: Some(left) }) = self.sessions.progress(cx.clock.now()) else {
            return USUAL_RATE;
        };
        if left.is_zero() {
            return USUAL_RATE;
        }
        let download_rate = (total - held) as f64 / left.as_secs_f64();
        ((download_rate / 9.0) as u32).max(LEAST_RATE)
    }
}

//! The ledger's admission control, for when a backlog comes in through many gateways.
//!
//! Left to themselves, gateways would reconcile with the ledger after each bundle that it admits, and fetch each part
//! of the backlog as it arrived. So the ledger *holds*: it tells all of them that it is busy, starts sessions only with
//! those that may have news for it, and gives nobody a large bundle. Once the backlog is anchored, each gets what it
//! lacks under the ledger's signature alone.
//!
//! A hold is earned by the blocks admitted, at less than the time that a gateway takes to download them. So a gateway
//! that stalls or lies cannot prolong one much. The gossip and the feed are never held.

use std::time::Duration;

use kestrel_lattice::BlockStore;

use super::Context;
use crate::Timer;

/// No session starts while so many large uploads wait to be packed, since each keeps its missing set in memory.
const MOST_QUEUED: usize = 12;
/// Nor while so many reconciliations of a whole valley are open. Each holds 26 MB, and all share one thread.
pub(super) const MOST_RECONCILING: usize = 12;
/// During a hold, so many gateways are asked for the rest of a bundle that they share: one to spare, for a crash.
pub(super) const SOURCES: usize = 2;
/// A reconciliation that spans a backlog reads its blocks too. So many take about as long as one account.
const BLOCKS_AN_ACCOUNT: u32 = 3;

#[derive(Default)]
pub(super) struct AdmissionControl {
    hold_until: Duration,
    pub is_holding: bool,
    pub is_crowded: bool,
    next_session_at: Duration,
    /// The same for gateways with a backlog, which so delay no other's.
    next_long_session_at: Duration,
}

impl AdmissionControl {
    /// A large bundle has brought so many new blocks.
    pub fn earn<S: BlockStore>(&mut self, cx: &Context<S>, blocks: u32) {
        let earned = Timer::LedgerHold.period() * (blocks / cx.config.large_blocks.max(1) as u32);
        self.hold_until = self.hold_until.max(cx.clock.now()) + earned;
    }

    /// Begins or ends a hold. `expects_more` says whether any gateway may still have part of the backlog.
    pub fn update<S: BlockStore>(&mut self, cx: &Context<S>, queued: usize, expects_more: impl FnOnce() -> bool) {
        let is_unanchored = cx.lattice.provisional() as usize > cx.config.large_blocks;
        self.is_holding = !cx.clock.reached(self.hold_until) && (is_unanchored || expects_more());
        if !self.is_holding {
            self.hold_until = cx.clock.now();
        }
        self.is_crowded = queued >= MOST_QUEUED;
    }

    /// Whether a reconciliation may begin now. If so, it is taken that one does. `backlog` is the gateway's own count of
    /// its blocks that are not final.
    pub fn take_turn<S: BlockStore>(&mut self, cx: &Context<S>, backlog: u32) -> bool {
        let is_long = backlog as usize > cx.config.large_blocks;
        if !cx.clock.reached(self.next_session_at) || is_long && !cx.clock.reached(self.next_long_session_at) {
            return false;
        }
        let after = |accounts| cx.clock.now() + Timer::LedgerSessionGap.period() * accounts / 100_000;
        self.next_session_at = after(cx.lattice.store().addresses());
        if is_long {
            self.next_long_session_at = after((cx.lattice.len() - cx.lattice.evicted()) / BLOCKS_AN_ACCOUNT);
        }
        true
    }
}

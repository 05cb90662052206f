//! What a wallet leaves out of its watch while its certified node has a backlog.
//!
//! Nothing can become final there, and the node reports a new or rejected payment unasked. So the wallet names no block that the
//! node has already applied, and keeps its old leaf. A thousand wallets share a road, and each named block takes 140 bytes of it.
//! It asks about every block again when the backlog is over. See `journal/merge-on-the-roads.md`.

use std::cmp::Reverse;
use std::time::Duration;

use kestrel_lattice::{BlockId, Keyring, Verdict};
use kestrel_proof::Evidence;
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use super::watches::{IDLE_BLOCKS, Watch};
use crate::{Destination, Relay, Request, Router, Way};

/// How far the wallet's certified node is known to be behind.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum NodeBacklog {
    #[default]
    None,
    /// The ledger came in reach at this time, and the node has yet to say.
    Possible(Duration),
    Reported,
}

impl LightWallet {
    /// Whether the certified node at the end of its shortcut says that it has a backlog.
    pub fn has_node_with_backlog(&self, clock: &Clock) -> bool {
        self.queries.shortcut.awaits_backlog(clock)
    }

    /// Asks about all blocks afresh if the route `is_new` in kind, or as soon afterwards as no backlog stands in the way.
    pub(super) fn follow_backlog(&mut self, clock: &Clock, is_new: bool) {
        let (before, has_kiosk) =
            (self.node_backlog, self.queries.shortcut.way_to_certified_node(clock) == Way::Shortcut);
        self.node_backlog = match before {
            _ if self.has_node_with_backlog(clock) => NodeBacklog::Reported,
            _ if is_new && has_kiosk && self.routed_to == Some(Destination::Certified) => {
                NodeBacklog::Possible(clock.now())
            }
            NodeBacklog::Possible(since) if has_kiosk && !self.queries.is_answered_since(since) => before,
            _ => NodeBacklog::None,
        };
        if before == NodeBacklog::Reported && self.node_backlog == NodeBacklog::None {
            self.queries.shortcut.is_just_released = true;
        }
        match self.node_backlog {
            NodeBacklog::None if is_new || before != NodeBacklog::None => self.watches.restart(clock.now()),
            NodeBacklog::Reported if before != NodeBacklog::Reported => self.put_off_applied_blocks(clock),
            _ => {}
        }
    }

    fn put_off_applied_blocks(&mut self, clock: &Clock) {
        for id in Vec::from_iter(self.watches.ids()) {
            let watch = *self.watches.get(&id).expect("it was just listed");
            // The last report may have listed it as rejected.
            let has_news = self.watches.is_due(clock.now(), &id) || self.watches.incoming.contains(&id);
            if !has_news && self.can_wait_for_backlog(&id, &watch) {
                self.watches.set(id, watch, clock.now() + Timer::ClaimedCheckpoints.period());
            }
        }
    }

    /// Asks the gateway again about the payments that it could not yet judge. No watch reaches it meanwhile.
    /// The pause is as long as the newest has waited, within limits.
    pub(super) fn repeat_delayed_checks(&mut self, clock: &Clock, router: &Router, relay: &mut Relay) {
        let Some(next_hop) = router.next_hop() else { return };
        if !self.has_node_with_backlog(clock) {
            return;
        }
        let is_from_gateway = |send: &BlockId| matches!(self.checks.word(send), Some((_, Destination::Ledger)));
        let mut delayed = Vec::from_iter(self.delays.iter().filter(|(send, _)| is_from_gateway(send)));
        delayed.sort_by_key(|(_, since)| Reverse(*since));
        let due_at = match delayed.first() {
            None => return,
            Some((_, None)) => self.checks_repeated_at + Timer::IdleQuery.period(),
            Some((_, Some(since))) => {
                let waited = self.checks_repeated_at.saturating_sub(*since);
                *since + waited + waited.clamp(Timer::Check.period(), Timer::SettlementStall.period())
            }
        };
        if !clock.reached(due_at) || !self.queries.free_for_retry(clock, router).contains(&next_hop) {
            return;
        }
        self.checks_repeated_at = clock.now();
        // The gateway has their chains by now, or the node with the backlog sends them.
        let blocks = delayed.into_iter().map(|(send, _)| send).take(IDLE_BLOCKS).collect();
        let query = self.sign_query(Request::Check { blocks, payees: Vec::new() }, Evidence::default());
        self.queries.retry(clock, self.holdings.held.network(), relay, &[next_hop], &query);
    }

    /// Whether a certified node has applied a block, and it is no payment that the owner has yet to claim.
    pub(super) fn can_wait_for_backlog(&self, id: &BlockId, watch: &Watch) -> bool {
        let is_applied = watch.theirs().is_some_and(|theirs| theirs.verdict == Verdict::Applied);
        is_applied && watch.confirmed_at.is_some() && !self.is_unclaimed_income(id)
    }

    /// The blocks to name beside those that are `due`. The node would send the proof of any other unclaimed payment again.
    pub(super) fn idle_blocks_in_backlog(&self, due: &[BlockId]) -> Vec<BlockId> {
        let unclaimed = self.watches.ids().filter(|id| self.is_unclaimed_income(id) && !due.contains(id));
        unclaimed.take(IDLE_BLOCKS.saturating_sub(due.len())).collect()
    }

    fn is_unclaimed_income(&self, id: &BlockId) -> bool {
        id.account != self.me && self.open_entry(id).is_some_and(|entry| entry.claim.is_none())
    }
}

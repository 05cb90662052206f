//! Blocks that cannot be [sent ahead](crate::delivery) at once are announced to the ledger instead. So are those that a
//! light wallet has witnessed and is late in delivering.
//!
//! A road carries only so many blocks in a second, but a filter of their accounts has one size for any crowd. It goes along
//! the route every few seconds while they wait, and each full node on the way remembers it for a little longer than that. A light
//! wallet only passes it on. A node that answers a head query says whether the asker is in it. That is hearsay, so it holds her up only for a bounded time.

use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_light::AccountFilter;
use kestrel_store::Disk;
use kestrel_sync::{Clock, Peer, Timer};

use crate::{Device, Message};

/// The accounts whose blocks wait on their way to the ledger, here or further from it.
#[derive(Default)]
pub(crate) struct WaitingBlocks {
    /// Those of which it has been told.
    heard: ExpiringFilter,
    /// Those that this node has no room to queue, and leaves to the batches.
    left_to_batch: ExpiringFilter,
    /// Those of which it has been told since its last message.
    unsent: AccountFilter,
    /// Its own that it last announced, and when.
    announced: Option<(AccountFilter, Duration)>,
    sent_at: Option<Duration>,
}

/// Keeps each account for between one and two periods.
#[derive(Default)]
struct ExpiringFilter {
    newer: AccountFilter,
    older: AccountFilter,
    /// When the newer was begun, unless both are empty.
    since: Option<Duration>,
}

impl ExpiringFilter {
    fn newer_mut(&mut self, now: Duration) -> &mut AccountFilter {
        self.since.get_or_insert(now);
        &mut self.newer
    }

    fn expire(&mut self, clock: &Clock, period: Timer) {
        if self.since.is_some_and(|since| clock.expired(period, since)) {
            self.older = std::mem::take(&mut self.newer);
            self.since = None;
            if !self.older.is_empty() {
                self.since = Some(clock.now());
                clock.wake_after(period);
            }
        }
    }

    fn accounts(&self) -> AccountFilter {
        self.newer.union(&self.older)
    }
}

impl WaitingBlocks {
    /// The accounts of which this node's answers must say that it may lack a block.
    pub fn heard(&self) -> AccountFilter {
        self.heard.accounts()
    }

    pub fn leave_to_batch(&mut self, now: Duration, account: &Address) {
        self.left_to_batch.newer_mut(now).insert(account);
    }

    /// The filter to send on now, if any. `queued` are the accounts that wait their turn here.
    fn poll(&mut self, clock: &Clock, queued: AccountFilter) -> Option<AccountFilter> {
        let own = queued.union(&self.left_to_batch.accounts());
        let is_announced =
            |(told, at): (AccountFilter, _)| told.union(&own) == told && !clock.expired(Timer::WaitingBlocks, at);
        if self.unsent.is_empty() && (own.is_empty() || self.announced.is_some_and(is_announced)) {
            return None;
        }
        if self.sent_at.is_some_and(|at| !clock.expired(Timer::DeliveryGap, at)) {
            return None;
        }
        (self.announced, self.sent_at) = (Some((own, clock.now())), Some(clock.now()));
        clock.wake_after(Timer::WaitingBlocks);
        Some(own.union(&std::mem::take(&mut self.unsent)))
    }
}

impl<D: Disk> Device<D> {
    pub(crate) fn hear_waiting_blocks(&mut self, body: &[u8]) {
        let Some(accounts) = AccountFilter::from_bytes(body) else { return };
        let is_full_node = self.full().is_some();
        let waiting = &mut self.cx.waiting_blocks;
        waiting.unsent = waiting.unsent.union(&accounts);
        if is_full_node {
            let heard = waiting.heard.newer_mut(self.cx.clock.now());
            *heard = heard.union(&accounts);
        }
    }

    /// `next` is the next node on the route. `queued` is None if no block can wait here, as on a route of full nodes alone.
    pub(crate) fn announce_waiting_blocks(&mut self, next: Option<Peer>, queued: Option<AccountFilter>) {
        let (waiting, clock) = (&mut self.cx.waiting_blocks, &self.cx.clock);
        waiting.heard.expire(clock, Timer::WaitingBlocksKept);
        waiting.left_to_batch.expire(clock, Timer::Hearsay);
        if queued.is_none() {
            waiting.left_to_batch = ExpiringFilter::default();
        }
        let Some(next) = next else {
            waiting.unsent = AccountFilter::default();
            return;
        };
        if let Some(accounts) = waiting.poll(clock, queued.unwrap_or_default()) {
            let body = accounts.as_bytes().to_vec();
            self.cx.send(next, Message::Optional { kind: Message::WAITING_BLOCKS, body });
        }
    }
}

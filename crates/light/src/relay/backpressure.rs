//! A relay tells those who wait for it that it is overloaded, as a SIP proxy does with "100 Trying".
//!
//! Behind a full road a wallet hears nothing for minutes, just as behind a liar. If each then changed its route, asked afresh and
//! flooded, the road would stay full for good. Only a relay at the queue's head can see that answers keep coming. So that relay
//! counts as [overloaded](Clock::is_overloaded), and so does every device whose query waits at one that is.
//! That costs a link a few bytes in each [`Timer::OverloadNotice`], however many wait. See `journal/backpressure.md`.

use std::collections::BTreeSet;

use kestrel_sync::{Clock, Peer, Timer};

use super::flow::Flow;
use super::{Relay, Routers};
use crate::{Message, Router};

/// The slow queries of so many owners are a congestion, if they wait on links that answer earlier ones, or for this node to catch up.
const CROWD: usize = 16;
/// So many are one even if no answer comes. A gateway stalls for a while under load, and their floods would prolong that.
const LARGE_CROWD: usize = 128;

impl Relay {
    /// Whether a crowd of queries wait their turn here, or any wait for a bridge.
    pub fn is_congested(&mut self, clock: &Clock, routers: Routers) -> bool {
        if self.is_ration_short(clock) {
            return true;
        }
        if self.open.len() < CROWD {
            return false;
        }
        clock.wake_after(Timer::QueryTimeout);
        // A search reads every open query, so it is not made for each message.
        if clock.now() >= self.crowd.1 {
            self.crowd = (self.has_crowd(clock, routers), clock.now() + Timer::Retry.period());
        }
        self.crowd.0
    }

    fn has_crowd(&self, clock: &Clock, mut routers: Routers) -> bool {
        let (mut slow, mut in_queues) = (BTreeSet::new(), BTreeSet::new());
        for flow in self.open.keys().map(|label| &self.flows[label]) {
            let Some(unanswered) = flow.unanswered() else { continue };
            if clock.now() < unanswered.since + Timer::QueryTimeout.period() {
                continue;
            }
            let owner = unanswered.held.query.question.asker;
            slow.insert(owner);
            if is_in_queue(clock, routers.of(flow.way), flow) {
                in_queues.insert(owner);
            }
            if slow.len() == LARGE_CROWD || in_queues.len() == CROWD {
                return true;
            }
        }
        false
    }

    /// Whether a query waits for its answer on this link. No other neighbour's overload holds this device up.
    pub fn waits_for(&self, peer: Peer) -> bool {
        let mut flows = self.open.keys().map(|label| &self.flows[label]);
        flows.any(|flow| flow.unanswered().is_some() && flow.links().any(|link| link == peer))
    }

    /// A notice says how long the overload has left, so those that go round a loop do not prolong it.
    pub(super) fn tell_of_overload(&mut self, clock: &Clock) {
        let until = clock.overloaded_until();
        let left = until.saturating_sub(clock.now());
        if left < Timer::OverloadNotice.period() {
            return;
        }
        for (peer, link) in self.links.iter_mut().filter(|(_, link)| link.is_waiting()) {
            if until >= link.told_overloaded_until + Timer::OverloadNotice.period() {
                link.told_overloaded_until = until;
                self.out.push((*peer, Message::Overloaded { millis: left.as_millis().try_into().unwrap_or(u16::MAX) }));
            }
        }
    }
}

fn is_in_queue(clock: &Clock, router: &Router, flow: &Flow) -> bool {
    // At a relay with no shortcut they are in a dead end, and word of an overload would only keep them there.
    let is_held = flow.attempts.is_empty() && router.is_holding();
    is_held || flow.attempts.iter().any(|(peer, attempt)| router.is_moving(clock, *peer, attempt.sent_at))
}

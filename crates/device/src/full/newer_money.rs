//! How the owner of a full node that is cut off takes money that has been settled elsewhere since.
//!
//! A lattice can do nothing with a leaf, so it cannot judge such a payment. The node then starts a [stand-in](super::stand_in),
//! and is itself the server that restores it. The owner goes over to that wallet, which judges the payment from its leaves,
//! claims it and can spend it. Two things bring that about:
//!
//! 1. A payer in range asks for it before she signs, and is answered once the owner has gone over.
//! 2. The node is shown a send to its owner that the lattice leaves undecided. She goes over if the wallet can prove it.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockId, Body, Verdict};
use kestrel_light::{Destination, Item};
use kestrel_proof::{BLOCK_BYTES, Judgement, Verified};
use kestrel_store::Disk;
use kestrel_sync::{Clock, Timer};
use kestrel_wallet::View;

use super::Full;
use crate::{Context, Device};

/// So many undecided sends are followed at a time. The neighbours are asked so many times for the proof of each.
const MOST_SENDS: usize = 64;
const MOST_REQUESTS: u32 = 5;
/// The lattice's provisional blocks may fill one in so many parts of a wallet's room for proofs. In a busier place, the owner
/// would soon have to refuse her neighbours' money, which the lattice judges with no such limit.
const ROOM_PARTS: usize = 4;

/// The payments to the owner that may need leaves.
#[derive(Default)]
pub(super) struct NewerMoney {
    /// When a payer in range last asked for her next payment to be judged from leaves.
    asked_at: Option<Duration>,
    undecided: BTreeMap<BlockId, Undecided>,
}

/// A send to the owner that the store which she reads has not decided.
struct Undecided {
    next_request_at: Duration,
    requests: u32,
}

impl NewerMoney {
    /// Whether a payer has asked so lately that her payment may be yet to come.
    pub fn is_expected(&self, clock: &Clock) -> bool {
        self.asked_at.is_some_and(|at| !clock.expired(Timer::StandIn, at))
    }

    /// Whether a wallet should run. A send first gets a moment in which its sources may reach the lattice.
    pub fn needs_wallet(&self, clock: &Clock) -> bool {
        self.is_expected(clock) || self.undecided.values().any(|send| send.requests > 0)
    }
}

impl<D: Disk> Device<D> {
    /// Whether it is a full node that is cut off and behind, and whose owner would lose nothing by reading a light wallet.
    pub(crate) fn can_turn_to_leaves(&self) -> bool {
        let Some(full) = self.full().filter(|full| full.may_have_stand_in(&self.cx)) else { return false };
        let is_behind = self.state_root().is_some_and(|root| root.number > full.lattice.last_checkpoint().0);
        let is_cut_off = self.cx.best_node_in_reach() != Some(Destination::Ledger) && !self.awaits_backlog();
        let has_room =
            full.lattice.provisional() as usize * BLOCK_BYTES * ROOM_PARTS < self.cx.config.light_proved_bytes;
        is_behind && is_cut_off && has_room && self.is_level() && full.lattice.equivocation().is_none()
    }

    /// A payer in range has asked for her next payment to be judged from leaves.
    pub(crate) fn expect_newer_money(&mut self) {
        let now = self.cx.clock.now();
        if let Some(full) = self.full_mut() {
            full.newer_money.asked_at = Some(now);
        }
    }
}

impl<D: Disk> Full<D> {
    /// Looks for sends to the owner in evidence that a light wallet has brought.
    pub(super) fn note_sends_to_owner(&mut self, cx: &Context<D>, evidence: &Verified) {
        if !self.lag().is_behind {
            return;
        }
        let (owner, next_request_at) = (cx.identity.address(), cx.clock.now() + Timer::SourceSearch.period());
        let pays_owner = |body: &Body| matches!(body, Body::Send { to, .. } if *to == owner);
        for run in evidence.runs().iter().filter(|run| run.run().bodies.iter().any(pays_owner)) {
            for (id, block) in run.run().blocks(self.lattice.network()) {
                if pays_owner(&block.body) && self.newer_money.undecided.len() < MOST_SENDS && !self.is_decided(&id) {
                    self.newer_money.undecided.entry(id).or_insert(Undecided { next_request_at, requests: 0 });
                }
            }
        }
    }

    /// Asks the light neighbours for the proofs of the sends that are still undecided.
    pub(super) fn fetch_newer_proofs(&mut self, cx: &mut Context<D>) {
        let mut undecided = std::mem::take(&mut self.newer_money.undecided);
        undecided.retain(|id, send| !self.is_decided(id) && send.requests <= MOST_REQUESTS);
        for (id, send) in &mut undecided {
            if !cx.clock.reached(send.next_request_at) {
                continue;
            }
            send.next_request_at =
                cx.clock.now() + Timer::SourceSearch.backoff(Timer::LongestSourceSearch, send.requests);
            send.requests += 1;
            cx.clock.wake_by(send.next_request_at);
            let has_payer = cx.exchange.light_links().any(|(_, neighbour)| neighbour == id.account);
            for (peer, neighbour) in Vec::from_iter(cx.exchange.light_links()) {
                if neighbour == id.account || !has_payer {
                    cx.exchange.fetch(peer, Item::Payment(*id));
                }
            }
        }
        self.newer_money.undecided = undecided;
    }

    /// Whether the stand-in would let the owner take a payment that the lattice cannot judge.
    pub(super) fn stand_in_takes_newer_money(&self, clock: &Clock) -> bool {
        let Some(stand_in) = &self.stand_in else { return false };
        let is_proved =
            |id| stand_in.light.wallet.view().payment(id).is_some_and(|payment| payment.judgement.moved > 0);
        self.newer_money.is_expected(clock) || self.newer_money.undecided.keys().any(is_proved)
    }

    fn is_decided(&self, send: &BlockId) -> bool {
        let in_wallet = self.serving_stand_in().and_then(|light| light.wallet.view().payment(send));
        let is_decided = |judgement: Judgement| judgement.verdict != Verdict::Waiting;
        self.payment(send).is_some_and(is_decided) || in_wallet.is_some_and(|payment| is_decided(payment.judgement))
    }
}

//! Whether a wallet that has just started has caught up on its owner's payments. Its disk may be an old one, on which some
//! are open that it has since shown as final.

use std::collections::BTreeSet;

use kestrel_lattice::BlockId;
use kestrel_sync::{Clock, Timer};

use super::LightWallet;

impl LightWallet {
    /// Whether a certified node has reported in this run, and has been asked for all that could settle an open payment
    /// with a number below `first_new`, or one that it calls final.
    pub fn has_first_verdicts(&self, clock: &Clock, first_new: u32) -> bool {
        if !self.own_head.has_certified_report() {
            return false;
        }
        let is_awaited = |send: &BlockId| {
            let is_unasked = self.watches.get(send).is_some_and(|watch| watch.standing.is_none());
            is_unasked && self.watches.is_due(clock.now(), send) || self.has_untried_wants(clock, send)
        };
        let open = self.payments.open_entries();
        let mut earlier = open.filter(|(send, entry)| entry.number < first_new || self.is_called_final(send));
        let mut unknown = self.watches.incoming.iter().filter(|send| self.payments.get(send).is_none());
        !earlier.any(|(send, _)| is_awaited(send)) && !unknown.any(is_awaited)
    }

    /// The newest state root of any certified node that has reported.
    pub fn certified_root(&self) -> u64 {
        self.own_head.certified_root
    }

    /// The first verdicts must come from a node with this state root, or a later one. Zero if none are awaited.
    pub fn await_root(&mut self, number: u64) {
        self.own_head.awaited_root = number;
    }

    /// Whether to ask again if the node has that root by now. A newer root alone is no news that it would report.
    pub(super) fn is_root_query_due(&self, clock: &Clock) -> bool {
        if self.own_head.certified_root >= self.own_head.awaited_root {
            return false;
        }
        let pause = Timer::ProofRetry.backoff(Timer::IdleQuery, self.own_head.root_queries.saturating_sub(1));
        self.queries.sent_at().is_none_or(|at| clock.reached(at + pause + self.queries.congestion()))
    }

    /// Whether the nearest node has been asked for that root, and lacked it. Its circuit may be broken, and the gateway has the root.
    pub(super) fn has_asked_in_vain_for_root(&self, clock: &Clock) -> bool {
        // Under overload the root most likely waits for the same road as the gateway's answer would. Seven tries take a minute.
        let tries = if clock.is_overloaded() { 7 } else { 1 };
        self.own_head.certified_root < self.own_head.awaited_root && self.own_head.root_queries > tries
    }

    /// [`Self::has_first_verdicts`], if that node had a state root from this number on, and each of those payments is final here or was not there.
    pub fn has_verdicts_from(&self, clock: &Clock, root: u64, first_new: u32) -> bool {
        let unproved = self.payments.open_entries().filter(|(_, entry)| !entry.judgement.is_final);
        let mut earlier = unproved.filter(|(send, entry)| entry.number < first_new || self.is_called_final(send));
        self.own_head.certified_root >= root
            && self.has_first_verdicts(clock, first_new)
            && earlier.all(|(send, _)| self.is_called_provisional(send, root))
    }

    /// The payments that the node which last reported on them called final, and whose proofs have not come.
    pub fn unproved_finals(&self) -> BTreeSet<BlockId> {
        let unproved = self.payments.open_entries().filter(|(_, entry)| !entry.judgement.is_final);
        unproved.map(|(send, _)| *send).filter(|send| self.is_called_final(send)).collect()
    }

    /// Whether a payment was final until a new ledger key reopened it, in this run or an earlier one, and is not final again yet.
    pub fn is_reopened(&self, send: &BlockId) -> bool {
        self.payments.reopened.contains(send)
    }

    /// Whether it has got back what void checkpoints had settled, which takes a state root with at least this number. It has
    /// if it holds the owner's leaf of such a root, or if a node has called none of her other payments final.
    pub fn has_settled_again(&self, last_repeat: u64) -> bool {
        if self.own_leaf_number() >= last_repeat {
            return true;
        }
        let mut unproved = self.payments.open_entries().filter(|(_, entry)| !entry.judgement.is_final);
        let has_root = self.root.is_some_and(|root| root.number >= last_repeat);
        has_root && unproved.all(|(send, _)| self.is_called_provisional(send, last_repeat))
    }

    /// Whether it holds the owner's leaf of a state root from this number on, and every payment is final that has a number
    /// below `first_new`, or that a node calls so.
    pub fn has_settled_to(&self, root: u64, first_new: u32) -> bool {
        let mut unproved = self.payments.open_entries().filter(|(_, entry)| !entry.judgement.is_final);
        self.own_leaf_number() >= root
            && unproved.all(|(send, entry)| entry.number >= first_new && !self.is_called_final(send))
    }

    /// The number of the state root of the owner's newest leaf, or zero if none is held.
    pub fn own_leaf_number(&self) -> u64 {
        self.held().leaves(&self.me).next().map_or(0, |leaf| leaf.number)
    }

    /// Whether a node with a state root from this number on has reported on a payment, and has not called it final.
    pub fn is_called_provisional(&self, send: &BlockId, root: u64) -> bool {
        self.watches.get(send).is_some_and(|watch| watch.standing.is_some() && watch.root >= root)
            && !self.is_called_final(send)
    }

    /// Whether the node that last reported on a payment called it final.
    pub fn is_called_final(&self, send: &BlockId) -> bool {
        let standing = self.watches.get(send).and_then(|watch| watch.standing);
        standing.and_then(|standing| standing.judgement).is_some_and(|judgement| judgement.is_final)
    }
}

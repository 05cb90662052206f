//! Taking archived blocks off the heap.
//!
//! Nearly every old block is applied, anchored and final, and nearly every old send was claimed soon after it arrived.
//! Such a block needs no status and no claim of its own, and its place in its chain can be read from the store.
//! Eviction changes no answer, only what it costs.
//!
//! The heap lists the exceptions: rejected blocks, unclaimed sends, and claims that are over 256 blocks along the payee's
//! chain. Every sixteenth winner of an account stays there too, and the others are found by walking back.

use super::Lattice;
use super::chain::STRIDE;
use crate::{BlockStore, LocalBody, Ref};

/// A claim is searched for among about this many of the payee's blocks. One that came later stays on the heap.
const LONGEST_SEARCH: u32 = 256;
/// A replay meets blocks long before their checkpoints, so it evicts only when so many later ones are final too.
const REPLAY_MARGIN: u32 = 1 << 18;
/// A replay leaves up to this many to be evicted after the start, which is then quicker.
const REPLAY_BACKLOG: u32 = 1 << 22;
/// It evicts at least this many at a time, since it must first bring every verdict up to date.
const REPLAY_BATCH: usize = 1 << 16;

impl<S: BlockStore> Lattice<S> {
    /// Whether the store has archived blocks that [`Lattice::evict`] has yet to look at.
    pub fn can_evict(&self) -> bool {
        self.evicted() < self.evictable(0)
    }

    /// Takes up to `most` archived blocks off the heap. The lattice must be up to date.
    pub fn evict(&mut self, most: usize) {
        (self.evicted()..self.evictable(0)).take(most).for_each(|at| self.evict_next(Ref(at)));
    }

    /// How many blocks have been evicted. They are the first to have arrived.
    pub fn evicted(&self) -> u32 {
        self.statuses.evicted()
    }

    pub(super) fn evict_during_replay(&mut self) {
        let due = self.evicted()..self.evictable(REPLAY_MARGIN).saturating_sub(REPLAY_BACKLOG);
        if due.len() >= REPLAY_BATCH {
            self.take_effect();
            due.for_each(|at| self.evict_next(Ref(at)));
        }
    }

    fn evictable(&self, margin: u32) -> u32 {
        self.store.archived().min((self.len() - self.provisional()).saturating_sub(margin))
    }

    fn evict_next(&mut self, at: Ref) {
        let fields = self.fields(at);
        if fields.seq.is_multiple_of(STRIDE) && self.is_anchored(at) {
            self.of_mut(fields.account).chain.thin_below(fields.seq);
        }
        let is_usual = match fields.body {
            LocalBody::Send { .. } => self.claim(at).is_some_and(|claim| self.is_easy_to_find(at, claim)),
            _ => true,
        };
        self.claims.evict(is_usual);
        self.statuses.evict();
    }

    /// Whether [`Lattice::search_for_claim`] would find this claim soon, now and for good.
    fn is_easy_to_find(&self, send: Ref, claim: Ref) -> bool {
        let fields = self.fields(claim);
        let far_before = fields.seq.checked_sub(LONGEST_SEARCH).map(|seq| seq - seq % STRIDE);
        let is_near = || far_before.is_none_or(|seq| self.winner(fields.account, seq) < Some(send));
        send < claim
            && self.status(claim).is_final
            && fields.seq < self.of(fields.account).chain.in_order
            && (claim.0 - send.0 <= LONGEST_SEARCH || is_near())
    }

    /// The claim of an evicted block whose claim is not on the heap: the payee's first later receive of it.
    pub(super) fn search_for_claim(&self, block: Ref) -> Option<Ref> {
        let LocalBody::Send { to, .. } = self.fields(block).body else { return None };
        let winners = self.winners(to).take(self.of(to).chain.in_order);
        let is_claim =
            |at: &Ref| matches!(self.fields(*at).body, LocalBody::Receive { source, .. } if source == Some(block));
        let claim = winners.iter_from(winners.partition_point(|at| at <= block)).find(is_claim);
        Some(claim.expect("a send that is not claimed stays on the heap"))
    }
}

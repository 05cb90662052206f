//! Which payments the owner has claimed on this disk, and in what order.
//!
//! A receive that she did not sign here comes from a lost disk or another phone, and she may have served its sale there.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockId, Hash};

use super::Owner;
use crate::{Check, View};

/// The sends that the wallet log has a receive of, or has accepted for a batch.
#[derive(Default)]
pub struct OwnClaims {
    ranks: BTreeMap<Hash, usize>,
    /// See [`Owner::note_unsettled`].
    unsettled: BTreeSet<BlockId>,
}

impl OwnClaims {
    pub(super) fn note(&mut self, send: &BlockId) {
        let rank = self.count();
        self.ranks.entry(send.hash).or_insert(rank);
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.ranks.len()
    }

    /// How many there were when this one was first claimed.
    pub fn rank(&self, send: &BlockId) -> Option<usize> {
        self.ranks.get(&send.hash).copied()
    }
}

impl Owner {
    /// What her wallet log says that she has claimed.
    pub fn own_claims(&self) -> &OwnClaims {
        &self.own_claims
    }

    /// Whether this disk has claimed a send, and nothing then suggested that another had.
    pub(crate) fn has_claimed_as_new(&self, send: &BlockId) -> bool {
        self.own_claims.rank(send).is_some() && !self.claims.doubts.is_maybe_claimed(send)
    }

    /// Tells her which payments her other store has not shown as final. Their customers may still be waiting.
    pub fn note_unsettled(&mut self, sends: BTreeSet<BlockId>) {
        self.own_claims.unsettled = sends;
    }

    /// Whether she had claimed and settled a sale before her present store listed it.
    pub(crate) fn is_earlier_sale(&self, view: &dyn View, send: &BlockId) -> bool {
        let is_open_sale = self.is_sale(view, send) && self.own_claims.unsettled.contains(send);
        self.has_claimed_as_new(send) && !is_open_sale && view.trace(send).check == Check::MaybeClaimed
    }

    /// A grant or her own send buys nothing.
    pub(super) fn is_sale(&self, view: &dyn View, send: &BlockId) -> bool {
        send.account != self.address && send.account != view.network().agency_address()
    }

    /// Whether a send that she has a receive of may have been served on another disk.
    pub(super) fn may_be_served_elsewhere(&self, view: &dyn View, send: &BlockId) -> bool {
        self.is_sale(view, send) && self.own_claims.rank(send).is_none()
    }
}

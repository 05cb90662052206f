//! Which blocks are a `close` or follow one.
//!
//! The rule treats them like any others. But only a checkpoint proves them, since the account's key may be stolen.

use super::Lattice;
use crate::{Acct, Address, BlockStore, Body, ClosingOrder, LocalBody, Record, Ref};

impl<S: BlockStore> Lattice<S> {
    /// Whether a block is a `close`, or follows one in its account.
    pub fn is_past_close(&self, at: Ref) -> bool {
        !self.past_close.is_empty() && self.past_close.contains(&(self.fields(at).account, at))
    }

    /// An account's `close`, if that is anchored.
    pub fn close(&self, account: Acct) -> Option<Ref> {
        // A block arrives after the one before it, so the first that is anchored is the `close` itself.
        let blocks = self.past_close.range((account, Ref(0))..=(account, Ref(u32::MAX)));
        blocks.map(|(_, at)| *at).find(|at| self.is_anchored(*at))
    }

    /// The heir of an account whose `close` is anchored.
    pub fn heir(&self, account: Acct) -> Option<Acct> {
        match self.fields(self.close(account)?).body {
            LocalBody::Close { heir } => Some(heir),
            _ => None,
        }
    }

    /// The heir in the `close` that a block is or follows, whether or not that is anchored.
    pub fn heir_on_branch(&self, at: Ref) -> Option<Acct> {
        self.lineage(at).take_while(|at| self.is_past_close(*at)).find_map(|at| match self.fields(at).body {
            LocalBody::Close { heir } => Some(heir),
            _ => None,
        })
    }

    /// The accounts whose `close` is anchored.
    pub fn closed_accounts(&self) -> impl Iterator<Item = Acct> {
        self.past_close.iter().filter(|(account, at)| self.close(*account) == Some(*at)).map(|(account, _)| *account)
    }

    /// Whether the `close` of the account with this address is anchored.
    pub fn is_closed(&self, address: &Address) -> bool {
        !self.past_close.is_empty() && self.account(address).is_some_and(|account| self.close(account).is_some())
    }

    /// The cents that the ledger has sent from a closed account to its heir.
    pub fn forwarded(&self, account: Acct) -> u64 {
        let blocks = self.past_close.range((account, Ref(0))..=(account, Ref(u32::MAX))).map(|(_, at)| *at);
        let sends =
            blocks.filter(|at| self.is_anchored(*at) && matches!(self.fields(*at).body, LocalBody::Send { .. }));
        sends.map(|send| self.moved(send)).fold(0, u64::saturating_add)
    }

    /// The order that a block carries, if it is a `close`.
    pub fn closing_order(&self, at: Ref) -> Option<ClosingOrder> {
        match self.store.whole(at)?.body {
            Body::Close(order) => Some(*order),
            _ => None,
        }
    }

    /// The orders of the closings that a new ledger key has voided, or may be about to.
    ///
    /// One that may be a recall is left to the agency's node, since a `close` does not keep its condition.
    pub fn closings_to_repeat(&self) -> impl Iterator<Item = (Address, ClosingOrder)> {
        let held = self.past_close.iter().map(|(_, at)| *at);
        let in_doubt =
            held.filter(|at| self.is_changing_key() || !self.is_anchored(*at)).chain(self.void.iter().copied());
        let may_be_recall = |at: Ref| {
            let fields = self.fields(at);
            fields.seq == 1 && matches!(fields.body, LocalBody::Close { heir } if Some(heir) == self.succession.agency)
        };
        in_doubt
            .filter(move |at| !may_be_recall(*at))
            .filter_map(|at| Some((self.address(self.fields(at).account), self.closing_order(at)?)))
    }

    /// [`Lattice::is_past_close`] for a block that is about to arrive.
    pub(super) fn will_be_past_close(&self, record: &Record) -> bool {
        matches!(record.body, LocalBody::Close { .. })
            || record.prev.is_some_and(|prev| self.past_close.contains(&(record.account, prev)))
    }
}

//! Each account's key. It comes with the `open`; but a snapshot gives only addresses, and those keys are learned later.
//!
//! An address is the hash of its key, so a key proves itself, and it does not matter who brings it.

use super::Lattice;
use crate::{Acct, Body, Deed, Enrolment, PublicKey, Shelf};

impl<S: Shelf> Lattice<S> {
    /// An account's key and voucher, if its `open` is held whole.
    pub fn enrolment(&self, account: Acct) -> Option<Enrolment> {
        match self.shelf.whole(self.winner(account, 0)?)?.body {
            Body::Open(enrolment) => Some(*enrolment),
            _ => None,
        }
    }

    /// An account's key. Whoever holds a proof holds the keys that check it.
    pub fn key(&self, account: Acct) -> Option<PublicKey> {
        match self.of(account).key {
            Some(index) => Some(self.shelf.key(index).1),
            None => Some(self.enrolment(account)?.key),
        }
    }

    /// Whether only a snapshot has told of this account, and its key is still to be learned.
    pub fn lacks_key(&self, account: Acct) -> bool {
        self.stamp.is_some()
            && self.of(account).key.is_none()
            && self.winner(account, 0).is_some_and(|open| self.record(open).deed == Deed::Pruned)
    }

    /// Keeps a key if it is lacked, and says whether it was. It is sound, since the ledger has anchored its `open`.
    pub fn learn_key(&mut self, key: &PublicKey) -> bool {
        let Some(account) = self.account(&key.address()).filter(|account| self.lacks_key(*account)) else {
            return false;
        };
        self.of_mut(account).key = Some(self.shelf.keys());
        self.shelf.push_key(account, key);
        true
    }

    pub(super) fn replay_keys(&mut self) {
        for index in 0..self.shelf.keys() {
            self.of_mut(self.shelf.key(index).0).key = Some(index);
        }
    }
}

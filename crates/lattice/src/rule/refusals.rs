//! The accounts of which the caller keeps authentic blocks out. No verdict depends on them, and a start forgets them.

use std::collections::BTreeMap;

use super::Lattice;
use crate::{Acct, Address, BlockStore};

/// A refusal lapses once so many more of the account's blocks are anchored. A hostile neighbour can make a merchant's long
/// history look like a flood, by leaving out its sources or its checkpoints, and that ends when honest ones bring them.
const ANCHORED_TO_LAPSE: u32 = 1 << 16;

#[derive(Default)]
pub(super) struct Refusals {
    /// How many of each account's blocks were anchored at its latest refusal.
    anchored_then: BTreeMap<Acct, u32>,
    begun: usize,
}

impl<S: BlockStore> Lattice<S> {
    /// Notes that authentic blocks of an account are being kept out. They may be rivals of those that are held, so its
    /// provisional sends are not to be trusted.
    pub fn note_refusal(&mut self, address: &Address) {
        let account = self.intern(address);
        if !self.is_refused(account) {
            self.refusals.begun += 1;
            self.statuses.revisions += 1;
        }
        self.refusals.anchored_then.insert(account, self.anchored(account));
    }

    /// Whether [`Lattice::note_refusal`] has been told of this account, and that has not lapsed.
    pub fn is_refused(&self, account: Acct) -> bool {
        let then = self.refusals.anchored_then.get(&account);
        then.is_some_and(|then| self.anchored(account).saturating_sub(*then) < ANCHORED_TO_LAPSE)
    }

    /// The accounts for which [`Lattice::is_refused`] holds.
    pub fn refused(&self) -> impl Iterator<Item = Acct> {
        self.refusals.anchored_then.keys().copied().filter(|account| self.is_refused(*account))
    }

    /// How often an account has become one of those.
    pub fn refusals(&self) -> usize {
        self.refusals.begun
    }
}

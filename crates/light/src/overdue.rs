//! Notices blocks that have gone up a path to a full node, and stay unsettled.
//!
//! That node may be lying, or cut off from the ledger while another is not. So the blocks to which some wallet has a duty
//! then spread to every neighbour who has room, as they do when there is no path.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_proof::Prover;
use kestrel_sync::{Clock, Timer};

use crate::holdings::Holdings;

/// The most accounts that are remembered to be overdue at a neighbour.
const MOST_ADOPTED: usize = 4096;

#[derive(Default)]
pub(crate) struct Overdue {
    /// By [`Address::prefix`].
    pub accounts: BTreeSet<u64>,
    adopted: BTreeSet<u64>,
    /// The heads that were unsettled at the last look, and when that was.
    unsettled: Vec<BlockId>,
    looked_at: Duration,
}

impl Overdue {
    /// A neighbour says that this account is overdue there.
    pub fn adopt(&mut self, prefix: u64) {
        self.adopted.extend((self.adopted.len() < MOST_ADOPTED).then_some(prefix));
    }

    /// Returns the accounts that have become overdue, or have ceased to be. The owner's own is overdue too if the path
    /// has not `answered` for it.
    pub fn poll(&mut self, clock: &Clock, holdings: &Holdings, me: Address, answered: bool) -> Vec<u64> {
        let is_duty = |account: &Address| *account == me || holdings.has_witnessed(account);
        let is_idle = self.unsettled.is_empty() && self.adopted.is_empty() && holdings.witnessed() == 0;
        if is_idle && answered && self.accounts.is_empty() && !holdings.has_unsettled(&me)
            || !clock.expired(Timer::OverdueDuty, self.looked_at)
        {
            return Vec::new();
        }
        self.looked_at = clock.now();
        clock.expired(Timer::OverdueDuty, self.looked_at);
        let held = &holdings.held;
        let is_open = |head: &BlockId| head.seq > 0 && held.block(head).is_some() && !holdings.is_settled(head);
        let overdue = self.unsettled.iter().filter(|head| is_open(head)).map(|head| head.account);
        let overdue = overdue.chain((!answered).then_some(me)).map(|account| account.prefix()).collect();
        let is_adopted = |it: &Address| self.adopted.contains(&it.prefix()) && holdings.times_handed_over(it) < 2;
        let accounts = held.addresses().filter(|account| is_duty(account) || is_adopted(account));
        self.unsettled = accounts.flat_map(|account| held.heads(&account)).filter(is_open).collect();
        let unsettled: BTreeSet<u64> = self.unsettled.iter().map(|head| head.account.prefix()).collect();
        self.adopted.retain(|prefix| unsettled.contains(prefix));
        let before = std::mem::replace(&mut self.accounts, overdue);
        before.symmetric_difference(&self.accounts).copied().collect()
    }
}

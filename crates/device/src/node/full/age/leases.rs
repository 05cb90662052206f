//! The askers for whom a stamp has been asked here, and who must be told when it is out of date.
//!
//! Each node that an ask passes, the ledger included, keeps a lease on each asker in it for as long as a head query may stand.
//! The lease ends with a notice when the node gets a later block of that account, or a notice from the next node up. A notice
//! only sends a wallet to the gateway, so it needs no signature.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_sync::{Peer, Timer};

use crate::message::age::{Asker, MOST_ACCOUNTS};

/// One holder may have so many, which is a catchment's and all that one key's budget allows. Any further one ends at once.
const MOST_A_HOLDER: usize = 1 << 15;

/// Who is told when a lease ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Holder {
    /// This node, for the head queries that end here.
    Own,
    Child(Peer),
}

#[derive(Default)]
pub(super) struct Leases {
    /// When each expires.
    held: BTreeMap<Asker, BTreeMap<Holder, Duration>>,
    /// Each holder's askers, in the order in which they expire.
    by_holder: BTreeMap<Holder, BTreeSet<(Duration, Asker)>>,
    /// The next node towards the ledger, and the askers that it has not been sent.
    upstream: Option<Peer>,
    unsent: BTreeSet<Asker>,
    ended: BTreeMap<Holder, BTreeSet<Asker>>,
}

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// A query may wait for its answer until the stamp is stale, and stands for its lifetime after that. A repeat renews the lease.
    pub fn grant(&mut self, now: Duration, holder: Holder, asker: Asker) {
        let old = self.expiry(holder, asker);
        let leases = self.by_holder.entry(holder).or_default();
        if let Some(old) = old {
            leases.remove(&(old, asker));
        }
        if leases.len() == MOST_A_HOLDER {
            return self.refuse(holder, asker);
        }
        let until = now + Timer::StaleAge.period() + Timer::QueryLifetime.period();
        leases.insert((until, asker));
        self.held.entry(asker).or_default().insert(holder, until);
        self.unsent.insert(asker);
    }

    /// When a holder's lease on an asker expires, if it has one.
    pub fn expiry(&self, holder: Holder, asker: Asker) -> Option<Duration> {
        self.held.get(&asker)?.get(&holder).copied()
    }

    /// Gives notice in place of a lease.
    pub fn refuse(&mut self, holder: Holder, asker: Asker) {
        self.ended.entry(holder).or_default().insert(asker);
    }

    pub fn end(&mut self, asker: Asker) {
        self.unsent.remove(&asker);
        for (holder, until) in self.held.remove(&asker).unwrap_or_default() {
            self.by_holder.entry(holder).or_default().remove(&(until, asker));
            self.refuse(holder, asker);
        }
    }

    /// Ends the leases of those who know nothing of this account's block with this sequence number.
    pub fn note_block(&mut self, account: &Address, seq: u32) {
        let outdated = self.held.range(Asker::new(account, 0)..Asker::new(account, seq));
        for asker in Vec::from_iter(outdated.map(|(asker, _)| *asker)) {
            self.end(asker);
        }
    }

    /// The notices that are due.
    pub fn take_ended(&mut self) -> BTreeMap<Holder, BTreeSet<Asker>> {
        std::mem::take(&mut self.ended)
    }

    pub fn expire(&mut self, now: Duration) {
        for holder in Vec::from_iter(self.by_holder.keys().copied()) {
            self.drop_until(holder, now);
        }
    }

    /// A child that comes back is a new one, and sends its askers again.
    pub fn link_down(&mut self, peer: Peer) {
        self.drop_until(Holder::Child(peer), Duration::MAX);
    }

    fn drop_until(&mut self, holder: Holder, now: Duration) {
        let Some(leases) = self.by_holder.get_mut(&holder) else { return };
        while let Some(&(_, asker)) = leases.first().filter(|(until, _)| *until <= now) {
            leases.pop_first();
            let holders = self.held.get_mut(&asker).expect("both lists have each lease");
            holders.remove(&holder);
            if holders.is_empty() {
                self.held.remove(&asker);
                self.unsent.remove(&asker);
            }
        }
        if leases.is_empty() {
            self.by_holder.remove(&holder);
        }
    }

    /// A new next node knows of none of them.
    pub fn set_upstream(&mut self, peer: Peer) {
        if self.upstream != Some(peer) {
            self.upstream = Some(peer);
            self.unsent = self.held.keys().copied().collect();
        }
    }

    pub fn is_upstream(&self, peer: Peer) -> bool {
        self.upstream == Some(peer)
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn note_sent(&mut self, asker: &Asker) {
        self.unsent.remove(asker);
    }

    /// As many of those as one ask holds.
    pub fn take_unsent(&mut self) -> Vec<Asker> {
        std::iter::from_fn(|| self.unsent.pop_first()).take(MOST_ACCOUNTS).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catchment_that_keeps_asking_keeps_its_leases() {
        let (mut leases, gateway) = (Leases::default(), Holder::Child(Peer(1)));
        let askers = Vec::from_iter((0..6_667).map(|seq| Asker::new(&Address([1; 32]), seq)));
        for round in 0..20 {
            let now = Timer::StaleAge.period() * round;
            leases.expire(now);
            askers.iter().for_each(|asker| leases.grant(now, gateway, *asker));
            assert!(leases.take_ended().is_empty(), "some were refused in round {round}");
        }
        leases.expire(Duration::MAX);
        assert!(leases.is_empty() && leases.by_holder.is_empty());
    }
}

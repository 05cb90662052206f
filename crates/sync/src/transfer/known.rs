//! Which bundles a device keeps in mind, so that no packer can crowd out another's.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice};

use super::message::Interest;
use super::schedule::Transfer;
use super::stock::Stock;
use super::{Depot, EXPLANATION, Manifest, Message, Name, REMEMBERED, Swarm};
use crate::Peer;

/// How many bundles of one packer are taken on hearsay.
const MOST_A_PACKER: usize = 4;

impl<D: Depot> Swarm<D> {
    pub(super) fn hear_of_unknown(&mut self, now: Duration, link: Peer, message: &Message) {
        match *message {
            Message::Stance(name, stance, _) if stance.role != Interest::Ignore => self.enquire(now, link, name),
            Message::Which(name) | Message::Ask(name, _) => self.out.push((link, Message::Gone(name))),
            _ => {}
        }
    }

    pub(super) fn enquire(&mut self, now: Duration, link: Peer, name: Name) {
        if !self.is_refused(now, name) {
            self.out.push((link, Message::Which(name)));
            self.peers.entry(link).and_modify(|peer| peer.unexplained_until = now + EXPLANATION);
        }
    }

    pub(super) fn learn<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        sender: Address,
        manifest: &Manifest,
        insisted: bool,
    ) -> Name {
        let (name, packer) = (manifest.name(), manifest.packer());
        let is_theirs = |one: &&Transfer| one.stock.manifest.packer() == packer && one.role != Interest::Serve;
        let has_room = packer.is_none_or(|packer| packer == sender)
            || self.transfers.values().filter(is_theirs).count() < MOST_A_PACKER;
        let is_declined = packer.is_some_and(|packer| self.declined.left(now, &packer) == 0);
        let is_new = !self.transfers.contains_key(&name) && !is_declined && !self.is_refused(now, name);
        // Or else, with more bundles about than can be known, each would push out another for ever.
        let is_worth_a_place =
            self.transfers.len() < self.policy.most_bundles() || manifest.sample.lacking(lattice) > 0;
        if is_new && (insisted || has_room && is_worth_a_place) && manifest.is_authentic(lattice.network()) {
            self.know(now, Stock::empty(manifest.clone()));
        }
        self.transfers.entry(name).and_modify(|transfer| transfer.insisted |= insisted);
        name
    }

    fn is_refused(&self, now: Duration, name: Name) -> bool {
        self.failures.iter().any(|(failed, _, at)| *failed == Some(name) && now < *at + REMEMBERED)
    }

    pub(super) fn know(&mut self, now: Duration, stock: Stock) {
        if self.transfers.len() == self.policy.most_bundles() {
            self.evict(now, |_| 1);
        }
        let mut transfer = Transfer::new(now, stock, self.seed, self.policy);
        transfer.neighbours.extend(self.peers.keys().map(|link| (*link, Default::default())));
        self.transfers.insert(transfer.stock.name, transfer);
    }

    /// Drops one bundle of the packer who takes up most, so that nobody can crowd out another's.
    pub(super) fn evict(&mut self, now: Duration, weight: impl Fn(&Transfer) -> u32) {
        let mut shares = BTreeMap::<Option<Address>, u32>::new();
        self.transfers.values().for_each(|one| *shares.entry(one.stock.manifest.packer()).or_default() += weight(one));
        let victim = self.transfers.values().filter(|one| weight(one) > 0).min_by_key(|one| {
            let is_wanted = one.role.needs() || one.neighbours.values().any(|them| them.is_fellow());
            let is_moving =
                is_wanted && (one.insisted || one.stock.held.count() > 1) && now < one.moved_at + REMEMBERED;
            (is_moving || one.is_awaited(now), Reverse(shares[&one.stock.manifest.packer()]), one.moved_at)
        });
        if let Some(name) = victim.map(|one| one.stock.name) {
            self.forget(name);
        }
    }

    pub(super) fn forget(&mut self, name: Name) {
        if let Some(transfer) = self.transfers.remove(&name) {
            transfer.withdraw(&mut self.out);
            self.depot.remove(name);
        }
    }
}

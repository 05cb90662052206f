//! Which of the known bundles are worth fetching.

use std::cmp::Reverse;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::message::Interest;
use super::schedule::Transfer;
use super::stock::Memo;
use super::{Depot, Name, Swarm};

impl<D: Depot> Swarm<D> {
    /// Gives each bundle its role. Of those that hold the same news, neighbours all prefer the same one.
    pub(super) fn review<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) {
        self.follow_series();
        let mut ranked: Vec<_> = self.transfers.iter().map(|(name, one)| (Reverse(one.lead()), *name)).collect();
        ranked.sort();
        let mut fetched: Vec<Name> = Vec::new();
        for (_, name) in ranked {
            let transfer = &self.transfers[&name];
            let has_stand_in = || fetched.iter().any(|better| self.stands_in(now, &self.transfers[better], transfer));
            // What is left of it is best asked for once, when all that overlaps it has come.
            let has_rest = || self.policy.shuns_overlap() && !transfer.is_held(lattice);
            let role = match judge(transfer, lattice) {
                Interest::Fetch if has_stand_in() => Interest::Wait,
                Interest::Serve if has_rest() && has_stand_in() => Interest::Wait,
                role => role,
            };
            fetched.extend((role == Interest::Fetch).then_some(name));
            let transfer = self.transfers.get_mut(&name).expect("it was just ranked");
            let is_due = role.needs() || transfer.stock.memo.is_due && transfer.stock.is_complete();
            transfer.stock.remember(&mut self.depot, Memo { is_due, ..transfer.stock.memo });
            transfer.role = role;
        }
        self.transfers.values_mut().for_each(|transfer| transfer.advance(now, &self.depot, &mut self.out));
    }

    pub(super) fn is_relied_on(&self, now: Duration, transfer: &Transfer) -> bool {
        let packer = transfer.stock.manifest.packer();
        transfer.is_brisk(now) && !self.failures.iter().any(|(_, failed, _)| *failed == packer)
    }

    /// Whether `other` need not be fetched while `better` is.
    fn stands_in(&self, now: Duration, better: &Transfer, other: &Transfer) -> bool {
        let (ours, theirs) = (&better.stock.manifest, &other.stock.manifest);
        // On a link too slow or too crowded ever to be brisk, the two would only take turns.
        let links = || other.neighbours.keys().copied();
        let same_links = if links().any(|link| other.is_whole_at(link)) {
            links().all(|link| !other.is_whole_at(link) || better.is_whole_at(link))
        } else {
            let relays = || links().filter(|link| other.has_more_at(*link));
            relays().next().is_some() && relays().all(|link| better.is_coming_over(now, link))
        };
        (ours.sample.covers(&theirs.sample) || self.policy.shuns_overlap() && ours.sample.overlaps(&theirs.sample))
            && ours.size / 4 <= theirs.size
            && (self.is_relied_on(now, better) || same_links)
    }
}

/// What a bundle is to this device, taken by itself.
fn judge<S: BlockStore>(transfer: &Transfer, lattice: &Lattice<S>) -> Interest {
    let manifest = &transfer.stock.manifest;
    if transfer.admitted || transfer.insisted || transfer.stock.memo.is_due && transfer.stock.is_complete() {
        return if transfer.admitted { Interest::Serve } else { Interest::Fetch };
    }
    // A fresh bundle of just what is lacking would be about `lacking` hundredths of this one.
    let (lacking, missing) = (manifest.sample.lacking(lattice), manifest.pieces() - transfer.stock.held.count());
    if lacking == 0 || lacking * manifest.pieces() < 75 * missing {
        Interest::Serve
    } else if transfer.is_within_reach() && manifest.sample.is_usable(lattice) {
        Interest::Fetch
    } else {
        Interest::Ignore
    }
}
